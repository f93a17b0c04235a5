"""The optional native modules, built from csrc/. Without them, libraries give the same models, more slowly."""

import importlib.util
from typing import TypeAlias

from swarmledger.merge.schema import Buffer

IS_AVAILABLE = importlib.util.find_spec("swarmledger.merge._native") is not None
if IS_AVAILABLE:
    from swarmledger.merge import _native as kernels

HAS_BATCH_IO = importlib.util.find_spec("swarmledger.merge._batch") is not None
if HAS_BATCH_IO:
    from swarmledger.merge import _batch as batch

# The digests of `batch` need AVX-512, and its keystreams also VAES.
HAS_BATCH_DIGESTS = HAS_BATCH_IO and hasattr(batch, "hash_buffers")
HAS_BATCH_KERNELS = HAS_BATCH_IO and hasattr(batch, "add_keystreams")

__all__ = [
    "HAS_BATCH_DIGESTS",
    "HAS_BATCH_IO",
    "HAS_BATCH_KERNELS",
    "IS_AVAILABLE",
    "KERNEL_TYPES",
    "KernelInputs",
    "batch",
    "kernels",
]

# A kernel's element type is an index into this tuple.
KERNEL_TYPES = ("F64", "F32", "BF16", "F16", "I32", "I16", "I8")

# For each update: its encoded chunk, its sample count, and its clipping factor or None.
KernelInputs: TypeAlias = tuple[tuple[Buffer, int, float | None], ...]
