"""The hashes of a module's frozen local tensors: recorded by `save_model`, and compared at every site.

The shared tensors are trained to fit the frozen ones, so they are worthless with any other values.
"""

from collections.abc import Collection

import torch

from swarmledger.ledger.tensor_catalog import LocalTensor, TensorCatalog
from swarmledger.merge.schema import SchemaError, describe_tensor
from swarmledger.torch.base_weights import ComparableState
from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.state import Tensors, get_state

_OPT_OUT_ADVICE = "if each site is meant to have its own values, append '~{name}' to local_tensors"
_RESTART_ADVICE = ". If a checkpoint of an unfinished round has changed it, restart without that checkpoint"


def create_catalog(module: torch.nn.Module, selection: TensorSelection, file_names: Collection[str]) -> TensorCatalog:
    """Describe what a model file with `file_names` omits.

    Trainable parameters and buffers get a hash too, because only the training shows which of them stay unchanged.
    """
    state, frozen_names = ComparableState(module), list_frozen_names(selection)
    study_names = {name: file_name for file_name, name in selection.resolve_names(file_names).items()}
    local_names = []
    for aliases in selection.groups:
        if study_names.keys().isdisjoint(aliases) and aliases[0] in state:
            local_names.append(aliases[0])
        study_name = next((study_names[name] for name in aliases if name in study_names), aliases[0])
        study_names = {name: study_name for name in aliases if name not in study_names} | study_names
    hashed_names = frozen_names | (selection.matched_names & selection.parameter_names) - selection.site_specific_names
    hashed_names |= _list_constant_buffers(selection)
    digests = selection.shards.hash_tensors(state, hashed_names.intersection(local_names))
    local_tensors = [
        LocalTensor(name, *state.get_type(name), digests.get(name), name in frozen_names) for name in local_names
    ]
    study_names |= {saved_name: study_names[name] for saved_name, name in selection.saved_names.items()}
    aliases_by_name = {alias: name for alias, name in study_names.items() if alias != name and alias not in file_names}
    return TensorCatalog(tuple(local_tensors), tuple(sorted(aliases_by_name.items())))


def _list_constant_buffers(selection: TensorSelection) -> set[str]:
    """Return the local buffers that may be weights of a backbone, such as those of a quantized layer.

    One that a pattern names in full, or that belongs to a trainable layer, may describe the site's data.
    """
    trainable_paths = {name.rpartition(".")[0] for name in selection.trainable_names}
    names = list_comparable_names(selection) - selection.parameter_names - list_trainable_names(selection)
    return {name for name in names if name.rpartition(".")[0] not in trainable_paths}


def list_comparable_names(selection: TensorSelection) -> set[str]:
    """Return the local tensors that must have the founder's values unless the training changes them."""
    return selection.matched_names - selection.site_specific_names - selection.literal_names


def list_frozen_names(selection: TensorSelection) -> set[str]:
    """Return the local parameters that are not trained, and the running statistics of their layers."""
    local_names = selection.matched_names - selection.site_specific_names
    names = (local_names & selection.parameter_names) - selection.trainable_names
    names |= local_names & selection.quantized_names
    buffer_names = local_names - selection.parameter_names
    is_wholly_frozen = bool(names) and local_names.isdisjoint(selection.trainable_names)
    for prefix in [name.removesuffix("running_mean") for name in buffer_names if name.endswith("running_mean")]:
        # The weight of torchvision's `FrozenBatchNorm2d` is a buffer, and a layer with `affine=False` has none.
        has_frozen_weight = f"{prefix}weight" in names or f"{prefix}weight" in buffer_names
        if has_frozen_weight or (is_wholly_frozen and f"{prefix}weight" not in selection.parameter_names):
            names |= buffer_names & {f"{prefix}{name}" for name in ("weight", "bias", "running_mean", "running_var")}
    return names


def list_trainable_names(selection: TensorSelection) -> set[str]:
    """Return the local parameters that require gradients, and the running statistics of layers that are not frozen.

    These are expected to change. Only their values show which tensors do.
    """
    names = set(selection.trainable_names)
    for name in selection.matched_names - selection.unused_names - list_frozen_names(selection):
        if name.endswith(".running_mean"):
            prefix = name.removesuffix("running_mean")
            names |= {name, f"{prefix}running_var", f"{prefix}num_batches_tracked"}
    return names & selection.matched_names


def list_unused_means(tensors: Tensors) -> list[str]:
    """Return the `running_mean` of each normalization layer that has seen no batch."""
    return [
        name
        for name, value in tensors.items()
        if name.endswith("running_mean")
        and not value.any()
        and not tensors.get(name.removesuffix("running_mean") + "num_batches_tracked", value).any()
    ]


def list_new_statistics_names(selection: TensorSelection, state: Tensors) -> set[str]:
    """Return the local statistics of layers without a weight or pretrained values, which each site trains."""
    local_tensors = {name: state[name] for name in (selection.matched_names - selection.unused_names) & state.keys()}
    prefixes = [name.removesuffix("running_mean") for name in list_unused_means(local_tensors)]
    return selection.matched_names & {
        prefix + name
        for prefix in prefixes
        if f"{prefix}weight" not in state
        for name in ("running_mean", "running_var")
    }


def list_founder_trainable_names(selection: TensorSelection, catalog: TensorCatalog) -> set[str]:
    """Return the local parameters and running statistics that were not frozen for the founder, whatever their flags."""
    names = {item.name for item in catalog.local_tensors if not item.is_frozen} & selection.matched_names
    statistics_names = {name for name in names if name.endswith((".running_mean", ".running_var"))}
    return ((names & selection.parameter_names) | statistics_names) - selection.site_specific_names


def compare_with_catalog(
    module: torch.nn.Module, selection: TensorSelection, catalog: TensorCatalog, names: Collection[str]
) -> dict[str, bool]:
    """Return whether each of `names` that has a hash in `catalog` has the recorded values."""
    state, records = ComparableState(module), _index_records(module, selection, catalog)
    digests = selection.shards.hash_tensors(state, records.keys() & set(names) & set(state))
    return {
        name: (*state.get_type(name), digest) == (records[name].dtype, records[name].shape, records[name].sha256)
        for name, digest in digests.items()
    }


def check_frozen_tensors(
    module: torch.nn.Module,
    selection: TensorSelection,
    catalog: TensorCatalog,
    frozen_names: Collection[str],
    advice: str = _RESTART_ADVICE,
) -> None:
    """Raise SchemaError unless the tensors `frozen_names` have the values that `catalog` records."""
    state, records = ComparableState(module), _index_records(module, selection, catalog)
    results = compare_with_catalog(module, selection, catalog, frozen_names)
    differing_names = sorted(name for name, is_equal in results.items() if not is_equal)
    if differing_names:
        name = differing_names[0]
        (dtype, shape), record = state.get_type(name), records[name]
        difference = "has other values than"
        if (dtype, shape) != (record.dtype, record.shape):
            difference = f"is {dtype} {list(shape)}, but {record.dtype} {list(record.shape)}"
        raise SchemaError(
            f"frozen local {describe_tensor(name)} {difference} in the study ({len(differing_names)} of "
            f"{len(results)} frozen tensors differ), so the shared tensors do not fit this module. Load the same "
            "checkpoint, revision, dtype and quantization as the founder. If the tensor is initialized at random, "
            f"load the founder's state_dict, or found the study with '!{name}' appended to local_tensors; "
            + _OPT_OUT_ADVICE.format(name=name)
            + advice
        )


def describe_unrecorded_tensors(
    selection: TensorSelection, catalog: TensorCatalog, file_names: Collection[str]
) -> str | None:
    """Report frozen tensors that `from_pretrained` drew at random, and that the study neither has nor compares."""
    recorded_names = {tensor.name for tensor in catalog.local_tensors} | {alias for alias, _ in catalog.aliases}
    names = selection.random_backbone_names - recorded_names - set(selection.resolve_names(file_names).values())
    if not names:
        return None
    return (
        f"from_pretrained drew the frozen local {describe_tensor(min(names))} at random ({len(names)} such tensors), "
        "and the study does not record its values. With other values at another site or in deployment, the study's "
        "model is wrong. Write the base model once with save_pretrained and load that copy everywhere, or found "
        "the study from the file of swarmledger.torch.save_model"
    )


def _index_records(
    module: torch.nn.Module, selection: TensorSelection, catalog: TensorCatalog
) -> dict[str, LocalTensor]:
    """Return the records that have a hash, under the module's names."""
    present_names = {tensor.name for tensor in catalog.local_tensors} & get_state(module).keys()
    required_names = {tensor.name for tensor in catalog.list_frozen_tensors()}
    if selection.matched_names and selection.matched_names <= selection.site_specific_names:
        # The site has declared its own base, whose quantization may have other names.
        required_names = set()
    names = selection.resolve_names(present_names | required_names, "the study's frozen backbone")
    return {names[tensor.name]: tensor for tensor in catalog.local_tensors if tensor.name in names and tensor.sha256}
