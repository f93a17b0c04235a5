"""This rank's shard of a DTensor. The rest of the package sees a sharded module as its shards, which are plain tensors.

Nothing here communicates. Classes are matched by name, because `torch.distributed` may be unavailable.
"""

import functools
from typing import Any

import torch

Box = tuple[tuple[int, int], ...]
"""A shard's first index and end in each dimension of the whole tensor."""

_SOURCE_ATTRIBUTE = "_swarmledger_dtensor"


@functools.lru_cache(maxsize=1024)
def _get_base_names(value_type: type) -> frozenset[str]:
    return frozenset(base.__name__ for base in value_type.__mro__)


def get_class_names(value: object) -> frozenset[str]:
    return _get_base_names(type(value))  # type: ignore[arg-type]


def is_dtensor(value: object) -> bool:
    return type(value) is not torch.Tensor and "DTensor" in get_class_names(value)


def get_local_tensor(value: Any) -> Any:
    """Return the shard of a DTensor, which shares its memory and has no gradient. Return any other value itself."""
    if not is_dtensor(value):
        return value
    shard = value._local_tensor.detach()
    setattr(shard, _SOURCE_ATTRIBUTE, value)
    return shard


def get_dtensor(shard: object) -> Any:
    """Return the argument of the `get_local_tensor` that has returned `shard`, or None."""
    return getattr(shard, _SOURCE_ATTRIBUTE, None)


def get_whole_shape(shard: torch.Tensor) -> tuple[int, ...]:
    dtensor = get_dtensor(shard)
    return tuple((shard if dtensor is None else dtensor).shape)


def compute_box(shard: torch.Tensor) -> Box:
    """This is the position under which `torch.distributed.checkpoint` saves the shard."""
    (chunk,) = get_dtensor(shard).__create_chunk_list__()
    return tuple((offset, offset + size) for offset, size in zip(chunk.offsets, chunk.sizes, strict=True))


def slice_box(whole: torch.Tensor, box: Box) -> torch.Tensor:
    return whole[tuple(slice(*bounds) for bounds in box)]


def select_shard(value: torch.Tensor, target: Any) -> torch.Tensor:
    """Return the part of `value` that belongs in `target`, if that is a shard and `value` has the whole shape."""
    if get_dtensor(target) is None or value.shape != get_whole_shape(target):
        return value
    return slice_box(value, compute_box(target)) if target.numel() else value.new_empty(target.shape)


def replace_shard(template: Any, shard: torch.Tensor) -> Any:
    """Return `shard`, as a DTensor with the placements of `template` if that is one."""
    if not is_dtensor(template):
        return shard
    layout = {"shape": template.shape, "stride": template.stride()}
    return type(template).from_local(shard, template.device_mesh, template.placements, **layout)
