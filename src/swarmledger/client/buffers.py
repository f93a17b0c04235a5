"""The private memory behind downloaded models.

In a virtual machine the first write to a page costs more than filling it. So the process keeps one spare buffer: that
of the last model whose arrays have all been freed, or one that was faulted in while the site trained.
"""

import collections
import contextlib
import ctypes
import mmap
import sys
import threading
import weakref

import numpy as np
from numpy.typing import NDArray

_ALIGNMENT_BYTES = 64
_MIN_MAPPED_BYTES = 4 * 1024 * 1024
_POPULATE_BYTES = 4 * 1024 * 1024
_MADV_POPULATE_WRITE = 23

# A finalizer may run in any thread, and inside any function here, so this module uses atomic operations and no lock.
_spare_mappings = collections.deque[mmap.mmap](maxlen=1)
_all_mappings = weakref.WeakSet[mmap.mmap]()


def allocate_buffer(byte_count: int) -> NDArray[np.uint8]:
    """Return aligned, uninitialized memory. It is not reused while any view of the result exists."""
    if byte_count < _MIN_MAPPED_BYTES or sys.platform != "linux":
        allocation = np.empty(byte_count + _ALIGNMENT_BYTES, np.uint8)
        padding = -allocation.ctypes.data % _ALIGNMENT_BYTES
        return allocation[padding : padding + byte_count]
    try:
        spare = _spare_mappings.pop()
    except IndexError:
        spare = None
    mapping = spare if spare is not None and len(spare) == byte_count else _map_memory(byte_count)
    buffer = np.frombuffer(mapping, np.uint8)
    weakref.finalize(buffer, _spare_mappings.append, mapping)
    return buffer


def prepare_spare_buffer(byte_count: int) -> None:
    """Fault in a buffer in the background, unless an earlier model's exists, which will probably become the spare."""
    if len(_all_mappings) == 1 and byte_count >= _MIN_MAPPED_BYTES:
        with contextlib.suppress(OSError):
            mapping = _map_memory(byte_count)
            _spare_mappings.append(mapping)
            threading.Thread(target=_populate_pages, args=(mapping,), name="swarmledger-prefault", daemon=True).start()


def _map_memory(byte_count: int) -> mmap.mmap:
    mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):
        mapping.madvise(mmap.MADV_HUGEPAGE)
    _all_mappings.add(mapping)
    return mapping


def _populate_pages(mapping: mmap.mmap) -> None:
    """This changes no byte, so a download may take the buffer meanwhile. `mmap.madvise` would hold the GIL."""
    advise = ctypes.CDLL(None).madvise
    address = np.frombuffer(mapping, np.uint8).ctypes.data
    for offset in range(0, len(mapping), _POPULATE_BYTES):
        byte_count = min(_POPULATE_BYTES, len(mapping) - offset)
        advise(ctypes.c_void_p(address + offset), ctypes.c_size_t(byte_count), _MADV_POPULATE_WRITE)
