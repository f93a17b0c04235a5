"""The hashes of a module's frozen local tensors: recorded by `save_model`, and compared at every site.

The shared tensors are trained to fit the frozen ones, so they are worthless with any other values.
"""

from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import torch

from swarmledger.ledger.tensor_catalog import LocalTensor, TensorCatalog, hash_tensor_bytes
from swarmledger.merge.schema import SchemaError, describe_tensor
from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.state import get_state, is_dense_tensor

_HASH_THREAD_COUNT = 4
_OPT_OUT_ADVICE = "if each site is meant to have its own values, append '~{name}' to local_tensors"


def create_catalog(module: torch.nn.Module, selection: TensorSelection, file_names: Collection[str]) -> TensorCatalog:
    """Describe what a model file with `file_names` omits.

    Trainable parameters get a hash too, because a training script may freeze what the founder's script did not.
    """
    state, frozen_names = get_state(module), list_frozen_names(selection)
    study_names = {name: file_name for file_name, name in selection.resolve_names(file_names).items()}
    local_names = []
    for aliases in selection.groups:
        if study_names.keys().isdisjoint(aliases) and is_dense_tensor(state[aliases[0]]):
            local_names.append(aliases[0])
        study_name = next((study_names[name] for name in aliases if name in study_names), aliases[0])
        study_names = {name: study_name for name in aliases if name not in study_names} | study_names
    hashed_names = frozen_names | (selection.matched_names & selection.parameter_names) - selection.site_specific_names
    digests = _hash_tensors(state, hashed_names.intersection(local_names))
    local_tensors = [
        LocalTensor(name, *_get_type(state[name]), digests.get(name), name in frozen_names) for name in local_names
    ]
    study_names |= {saved_name: study_names[name] for saved_name, name in selection.saved_names.items()}
    aliases_by_name = {alias: name for alias, name in study_names.items() if alias != name and alias not in file_names}
    return TensorCatalog(tuple(local_tensors), tuple(sorted(aliases_by_name.items())))


def list_frozen_names(selection: TensorSelection) -> set[str]:
    """Return the local parameters that are not trained, and the running statistics of their layers."""
    local_names = selection.matched_names - selection.site_specific_names
    names = (local_names & selection.parameter_names) - selection.trainable_names
    buffer_names = local_names - selection.parameter_names
    is_wholly_frozen = bool(names) and local_names.isdisjoint(selection.trainable_names)
    for prefix in [name.removesuffix("running_mean") for name in buffer_names if name.endswith("running_mean")]:
        # The weight of torchvision's `FrozenBatchNorm2d` is a buffer, and a layer with `affine=False` has none.
        has_frozen_weight = f"{prefix}weight" in names or f"{prefix}weight" in buffer_names
        if has_frozen_weight or (is_wholly_frozen and f"{prefix}weight" not in selection.parameter_names):
            names |= buffer_names & {f"{prefix}{name}" for name in ("weight", "bias", "running_mean", "running_var")}
    return names


def check_frozen_tensors(
    module: torch.nn.Module, selection: TensorSelection, catalog: TensorCatalog, trained_names: Collection[str] = ()
) -> None:
    """Raise SchemaError unless the module's frozen local tensors have the values that `catalog` records."""
    state, frozen_names = get_state(module), list_frozen_names(selection)
    present_names = {tensor.name for tensor in catalog.local_tensors} & state.keys()
    required_names = {tensor.name for tensor in catalog.list_frozen_tensors()}
    names = selection.resolve_names(present_names | required_names, "the study's frozen backbone")
    records = {names[tensor.name]: tensor for tensor in catalog.local_tensors if tensor.name in names and tensor.sha256}
    digests = _hash_tensors(state, frozen_names.intersection(records).difference(trained_names))
    differing_names = [
        name
        for name, digest in sorted(digests.items())
        if (*_get_type(state[name]), digest) != (records[name].dtype, records[name].shape, records[name].sha256)
    ]
    if differing_names:
        name = differing_names[0]
        (dtype, shape), record = _get_type(state[name]), records[name]
        difference = "has other values than"
        if (dtype, shape) != (record.dtype, record.shape):
            difference = f"is {dtype} {list(shape)}, but {record.dtype} {list(record.shape)}"
        raise SchemaError(
            f"frozen local {describe_tensor(name)} {difference} in the study ({len(differing_names)} of "
            f"{len(digests)} frozen tensors differ), so the shared tensors do not fit this module. Load the same "
            "checkpoint, revision and dtype as the founder. If the tensor is initialized at random, load the "
            f"founder's state_dict, or found the study with '!{name}' appended to local_tensors; "
            + _OPT_OUT_ADVICE.format(name=name)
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


def _get_type(tensor: torch.Tensor) -> tuple[str, tuple[int, ...]]:
    return str(tensor.dtype).removeprefix("torch."), tuple(tensor.shape)


def _hash_tensors(state: dict[str, Any], names: Collection[str]) -> dict[str, str]:
    def hash_tensor(name: str) -> str:
        content = state[name].detach().cpu().contiguous().reshape(-1).view(torch.uint8)
        return hash_tensor_bytes([content.numpy().data])

    dense_names = [name for name in names if is_dense_tensor(state[name])]
    with ThreadPoolExecutor(_HASH_THREAD_COUNT) as executor:
        return dict(zip(dense_names, executor.map(hash_tensor, dense_names), strict=True))
