"""Pairing the tensors of a user's checkpoint with a study's, when a framework has saved them under other names.

The pairing depends only on names, dtypes and shapes, and the model hash then decides on the contents. So a file in
which values were exchanged between tensors is never accepted, and a pruned model is recognized like a stored one.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping

from swarmledger.ledger.genesis import Genesis
from swarmledger.ledger.tensor_catalog import LocalTensor, hash_tensor_bytes
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError, TensorSpec, describe_tensor
from swarmledger.site.checkpoints import TensorLocation

# Ranking takes quadratic time. Real models have fewer than 20 tensors of one shape in a layer.
_MAX_RANKED_PAIR_COUNT = 1024
_CONVERSION_ADVICE = (
    "if a framework has split, fused or converted tensors, load the file into the model, and pass the result of "
    "swarmledger.torch.save_model with the study's local_tensors, or of save_pretrained(save_original_format=False)"
)


def match_study_tensors(
    locations: Mapping[str, TensorLocation], genesis: Genesis, *, requires_names: bool = False
) -> tuple[dict[str, TensorLocation], list[str]]:
    """Return the location of each shared tensor, and the file's names of the local tensors that cannot be verified.

    Every other tensor of the file must be a frozen local tensor with the recorded hash, or a copy of a shared one.
    A caller that compares no model hash must set `requires_names`, because nothing would reject a wrong pairing.
    """
    try:
        return _match_tensors(locations, genesis, requires_names)
    except SchemaError as error:
        raise SchemaError(f"no round can have these tensors: {error}") from None


def _match_tensors(
    locations: Mapping[str, TensorLocation], genesis: Genesis, requires_names: bool
) -> tuple[dict[str, TensorLocation], list[str]]:
    specs = {name: TensorSpec(name, dtype, shape) for name, dtype, shape in genesis.tensors}
    local_tensors = {tensor.name: tensor for tensor in genesis.tensor_catalog.local_tensors}
    known_names = dict(genesis.tensor_catalog.aliases) | {name: name for name in (*specs, *local_tensors)}
    file_names = defaultdict(list)
    for file_name in sorted(locations.keys() & known_names.keys()):
        file_names[known_names[file_name]].append(file_name)
    if not requires_names:
        unknown_specs = [locations[name].spec for name in sorted(locations.keys() - known_names.keys())]
        missing_specs = [spec for spec in specs.values() if spec.name not in file_names]
        for name, file_name in _pair_by_structure(missing_specs, unknown_specs):
            file_names[name].append(file_name)
        _pair_tied_tensors(specs, locations, file_names)
    shared_locations = {name: _select_location(spec, file_names[name], locations) for name, spec in specs.items()}
    if extra_names := locations.keys() - {file_name for names in file_names.values() for file_name in names}:
        raise SchemaError(
            f"{describe_tensor(min(extra_names))} is not in the study's model ({len(extra_names)} such tensors); "
            f"{_CONVERSION_ADVICE}"
        )
    unverified_names = []
    for name, tensor in local_tensors.items():
        for file_name in file_names[name]:
            if tensor.is_frozen and tensor.sha256 is not None:
                _check_frozen_tensor(tensor, locations[file_name])
            else:
                unverified_names.append(file_name)
    return shared_locations, unverified_names


def _pair_by_structure(specs: list[TensorSpec], file_specs: list[TensorSpec]) -> Iterable[tuple[str, str]]:
    """Pair tensors with the same dtype, shape and layer indices, the most similar names first."""
    file_groups = _group_names(file_specs, _get_structure)
    for key, names in _group_names(specs, _get_structure).items():
        file_names = file_groups[key]
        if len(names) * len(file_names) > _MAX_RANKED_PAIR_COUNT:
            continue
        pairs = sorted(((name, other) for name in names for other in file_names), key=_rank_pair, reverse=True)
        for name, file_name in pairs:
            if name in names and file_name in file_names:
                names.remove(name)
                file_names.remove(file_name)
                yield name, file_name


def _pair_tied_tensors(
    specs: Mapping[str, TensorSpec], locations: Mapping[str, TensorLocation], file_names: dict[str, list[str]]
) -> None:
    """Add the remaining names of a tied tensor, where its dtype and shape leave only one possible partner."""
    paired_names = {file_name for names in file_names.values() for file_name in names}
    local_file_names = {file_name for name in file_names.keys() - specs.keys() for file_name in file_names[name]}
    file_groups = _group_names((locations[name].spec for name in locations.keys() - local_file_names), _get_type)
    for key, names in _group_names(specs.values(), _get_type).items():
        missing_names = [name for name in names if not file_names[name]]
        unpaired_names = sorted(set(file_groups[key]) - paired_names)
        if len(names) == 1 or (len(missing_names) == 1 and unpaired_names):
            file_names[(missing_names or names)[0]] += unpaired_names
        elif len(file_groups[key]) == 1:
            file_names |= {name: list(file_groups[key]) for name in missing_names}


def _select_location(
    spec: TensorSpec, file_names: list[str], locations: Mapping[str, TensorLocation]
) -> TensorLocation:
    if not file_names:
        raise SchemaError(f"{describe_tensor(spec.name)} of the study's model is missing; {_CONVERSION_ADVICE}")
    candidates = [locations[file_name] for file_name in file_names]
    for candidate in candidates:
        if _get_type(candidate.spec) != _get_type(spec):
            raise SchemaError(
                f"{describe_tensor(candidate.spec.name)} is {candidate.spec.dtype} {list(candidate.spec.shape)}, "
                f"but {spec.dtype} {list(spec.shape)} in the study's model"
            )
    if len(candidates) > 1 and len({hash_tensor_bytes(candidate.iterate_blocks()) for candidate in candidates}) > 1:
        raise SchemaError(f"the study's model has only {describe_tensor(spec.name)}, but {file_names[:10]} differ")
    return candidates[0]._replace(spec=spec)


def _check_frozen_tensor(tensor: LocalTensor, location: TensorLocation) -> None:
    has_same_type = (NUMPY_DTYPES[location.spec.dtype].name, location.spec.shape) == (tensor.dtype, tensor.shape)
    if not has_same_type or hash_tensor_bytes(location.iterate_blocks()) != tensor.sha256:
        raise SchemaError(f"{describe_tensor(location.spec.name)} differs from the study's frozen local tensor")


def _group_names(specs: Iterable[TensorSpec], get_key: Callable[[TensorSpec], Hashable]) -> dict[Hashable, list[str]]:
    groups = defaultdict(list)
    for spec in specs:
        groups[get_key(spec)].append(spec.name)
    return groups


def _get_type(spec: TensorSpec) -> Hashable:
    return spec.dtype, spec.shape


def _get_structure(spec: TensorSpec) -> Hashable:
    return spec.dtype, spec.shape, *filter(str.isdecimal, spec.name.split("."))


def _rank_pair(pair: tuple[str, str]) -> tuple[bool, int, int]:
    """Rank by the last component, the common words, and the initials of the other words: `q_proj` suits `query`."""
    words, other_words = (set(re.split(r"[._]", name.lower())) for name in pair)
    initials = {word[:1] for word in words - other_words} & {word[:1] for word in other_words - words}
    return pair[0].rpartition(".")[2] == pair[1].rpartition(".")[2], len(words & other_words), len(initials)
