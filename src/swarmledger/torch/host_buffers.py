"""Moves a tensor's bytes through small CPU buffers, a range of rows at a time. Those for a CUDA tensor are pinned.

Pinning whole copies instead would make the kernel copy them at each fork of a data loader's worker. See
journal/trainer-memory.md.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from types import EllipsisType

import numpy as np
import torch

# The most that one step of a transfer holds in temporary buffers, unless a single row is larger.
BATCH_BYTES = 32 * 1024**2
_RANGES_PER_BATCH = 4
# CUDA's own pinned buffer is as fast for a smaller copy.
_MIN_PINNED_BYTES = 1024**2
_MIN_HUGE_PAGE_BYTES = 4 * 1024**2

Rows = slice | EllipsisType
"""An index into a tensor: a range of its first dimension, or all of it."""


def split_rows(shape: Sequence[int], item_bytes: int) -> list[Rows]:
    byte_count, max_bytes = math.prod(shape) * item_bytes, BATCH_BYTES // _RANGES_PER_BATCH
    if byte_count <= max_bytes or not shape:
        return [...]
    row_count = max(1, max_bytes * shape[0] // byte_count)
    return [slice(begin, min(begin + row_count, shape[0])) for begin in range(0, shape[0], row_count)]


def compute_rows_shape(shape: Sequence[int], rows: Rows) -> tuple[int, ...]:
    return tuple(shape) if rows is ... else (rows.stop - rows.start, *shape[1:])


def is_host_buffer(tensor: torch.Tensor) -> bool:
    """Return whether the tensor's memory has the bytes that a model file has for it."""
    return tensor.is_cpu and tensor.is_contiguous() and not (tensor.is_conj() or tensor.is_neg())


def view_bytes(tensor: torch.Tensor) -> torch.Tensor:
    """Return the bytes of a contiguous tensor. Below two elements it may have any stride, which `view` refuses."""
    return tensor.as_strided((tensor.numel(),), (1,)).view(torch.uint8)


def allocate_tensor(shape: Iterable[int], dtype: torch.dtype) -> torch.Tensor:
    """NumPy requests huge pages for a large array, so that its first write takes a fifth of the time."""
    size = torch.Size(tuple(shape))
    if (byte_count := size.numel() * dtype.itemsize) < _MIN_HUGE_PAGE_BYTES:
        return torch.empty(size, dtype=dtype, device="cpu")
    return torch.from_numpy(np.empty(byte_count, np.uint8)).view(dtype).view(size)


def allocate_buffer_for(tensor: torch.Tensor, shape: Sequence[int]) -> torch.Tensor:
    """Return a temporary buffer for a transfer of `tensor`. PyTorch reuses pinned ones, and never frees them."""
    if tensor.is_cuda and _MIN_PINNED_BYTES <= math.prod(shape) * tensor.itemsize <= BATCH_BYTES:
        return torch.empty(tuple(shape), dtype=tensor.dtype, device="cpu", pin_memory=True)
    return allocate_tensor(shape, tensor.dtype)


def read_to_host(tensor: torch.Tensor) -> torch.Tensor:
    """Return `tensor` if it is a host buffer, or else a temporary copy that is one."""
    return tensor if is_host_buffer(tensor) else allocate_buffer_for(tensor, tensor.shape).copy_(tensor.detach())


def iterate_bytes(tensor: torch.Tensor) -> Iterator[memoryview]:
    """Yield the bytes that a model file has for `tensor`, in parts."""
    for rows in split_rows(tensor.shape, tensor.itemsize):
        yield view_bytes(read_to_host(tensor.detach()[rows])).numpy().data


def copy_values(destination: torch.Tensor, source: torch.Tensor) -> torch.Tensor:
    """Like `destination.copy_(source)` for equal shapes, which is several times slower between CUDA and the CPU."""
    if destination.is_cuda == source.is_cuda or source.nbytes < _MIN_PINNED_BYTES:
        return destination.copy_(source)
    device_tensor, host_tensor = (source, destination) if source.is_cuda else (destination, source)
    if not host_tensor.is_cpu or host_tensor.is_pinned():
        return destination.copy_(source)
    for rows in split_rows(source.shape, source.itemsize):
        destination[rows].copy_(allocate_buffer_for(device_tensor, source[rows].shape).copy_(source[rows]))
    return destination
