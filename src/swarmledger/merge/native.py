"""The optional native modules, built from csrc/. Without them, libraries give the same models, more slowly."""

import contextlib
import contextvars
import importlib.util
from collections.abc import Iterator
from typing import TypeAlias

from swarmledger.merge.schema import Buffer

IS_AVAILABLE = importlib.util.find_spec("swarmledger.merge._native") is not None
if IS_AVAILABLE:
    from swarmledger.merge import _native as kernels

HAS_BATCH_IO = importlib.util.find_spec("swarmledger.merge._batch") is not None
if HAS_BATCH_IO:
    from swarmledger.merge import _batch as batch

# The digests of `batch` need AVX2, and its keystreams also AES-NI.
HAS_BATCH_DIGESTS = HAS_BATCH_IO and bool(batch.HAS_DIGESTS)
HAS_BATCH_KERNELS = HAS_BATCH_IO and hasattr(batch, "add_keystreams")

__all__ = [
    "HAS_BATCH_DIGESTS",
    "HAS_BATCH_IO",
    "HAS_BATCH_KERNELS",
    "IS_AVAILABLE",
    "KERNEL_TYPES",
    "KernelInputs",
    "allocate_buffer",
    "batch",
    "is_enabled",
    "kernels",
    "use_numpy_kernels",
]

# A kernel's element type is an index into this tuple.
KERNEL_TYPES = ("F64", "F32", "BF16", "F16", "I32", "I16", "I8")

# For each update: its encoded chunk, its sample count, and its clipping factor or None.
KernelInputs: TypeAlias = tuple[tuple[Buffer, int, float | None], ...]

_USES_NUMPY = contextvars.ContextVar("uses_numpy", default=False)


def is_enabled() -> bool:
    """Return whether this thread's arithmetic uses `kernels`."""
    return IS_AVAILABLE and not _USES_NUMPY.get()


@contextlib.contextmanager
def use_numpy_kernels() -> Iterator[None]:
    """Make this thread compute the same bytes with the independent NumPy implementation."""
    token = _USES_NUMPY.set(True)
    try:
        yield
    finally:
        _USES_NUMPY.reset(token)


def allocate_buffer(byte_count: int) -> bytearray:
    """Return a buffer with any contents. `bytearray` would clear it while it holds the GIL."""
    return batch.allocate_buffer(byte_count) if HAS_BATCH_IO else bytearray(byte_count)
