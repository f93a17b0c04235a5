"""Temporary chunks of one round. They can be recomputed, so they are never synced.

Chunks go to one memory mapping up to a budget, and to an unnamed file beyond it. Both reuse the space of freed chunks.

In a virtual machine the first write to a page can be a hundred times slower than later ones, so the pages are touched
while the site trains (`prepare_space`) and then pass from round to round (`reuse_buffers`).
"""

import contextlib
import mmap
import threading
import time
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from swarmledger.errors import TransientError
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import Disk, File, load_page_cache
from swarmledger.storage.extents import ExtentAllocator
from swarmledger.storage.models import CorruptModelError
from swarmledger.tuning import WORK_BATCH_BYTES

_ALIGNMENT_BYTES = 8
_HUGE_PAGE_BYTES = 2 * 1024 * 1024


class ScratchReleasedError(TransientError):
    """Work on a round's chunks was overtaken by their release, or by the end of that round."""


class ChunkHandle(NamedTuple):
    """`digest` is empty for a chunk in memory. `shared_index` is set for one in a file from `share_chunk`."""

    offset: int
    byte_count: int
    digest: bytes = b""
    shared_index: int | None = None


class Scratch:
    """Safe to call from several threads."""

    def __init__(self, disk: Disk, memory_budget_bytes: int) -> None:
        self._disk = disk
        self._memory_budget_bytes = memory_budget_bytes
        self._lock = threading.Lock()
        self.is_released = False
        self._memory: memoryview | None = None
        self._file: File | None = None
        self._shared_files: list[File] = []
        self._memory_extents = ExtentAllocator(memory_budget_bytes)
        self._file_extents = ExtentAllocator()

    def prepare_space(self, byte_count: int) -> None:
        """Fault in the memory and the page cache for `byte_count` bytes. This stops when the first chunk is stored."""
        memory_byte_count = min(byte_count, self._memory_budget_bytes)
        for offset in range(0, memory_byte_count, WORK_BATCH_BYTES):
            with self._lock:
                if self.is_released or self._memory_extents.peak_offset:
                    return
                pages = self._get_memory()[offset : min(offset + WORK_BATCH_BYTES, memory_byte_count)]
                # NumPy releases the GIL while the pages fault.
                np.frombuffer(pages, np.uint8)[:: mmap.PAGESIZE] = 0
            time.sleep(0)
        with self._lock:
            if self.is_released or self._memory_extents.peak_offset or byte_count == memory_byte_count:
                return
            file = self._get_file()
            if file.get_size() >= byte_count - memory_byte_count:
                return
            file.resize(byte_count - memory_byte_count)
        load_page_cache(file, lambda: not self.is_released and not self._file_extents.peak_offset)

    def has_memory_for(self, byte_count: int) -> bool:
        return self._memory_extents.end_offset + byte_count <= self._memory_budget_bytes

    def store_chunk(self, data: Buffer, digest: bytes = b"", is_rarely_read: bool = False) -> ChunkHandle:
        """`digest` is that of `data`, if the caller has it. A rarely read chunk leaves the memory to the others."""
        with self._lock:
            self.check_usable()
            offset = None if is_rarely_read else self._memory_extents.allocate_extent(_align_size(len(data)))
            if offset is not None:
                self._get_memory()[offset : offset + len(data)] = data
                return ChunkHandle(offset, len(data))
            file = self._get_file()
            offset = self._file_extents.allocate_extent(len(data))
            assert offset is not None
        handle = ChunkHandle(offset, len(data), digest or hash_chunk(data))
        try:
            file.write(offset, data)
        except OSError:
            self.free_chunks([handle])
            raise
        return handle

    def share_chunk(self, data: Buffer, file: File, offset: int) -> ChunkHandle:
        """Return a handle for `data`, which the caller has written to `file`. That stays open until `reuse_buffers`."""
        digest = hash_chunk(data)
        with self._lock:
            self.check_usable()
            if file not in self._shared_files:
                self._shared_files.append(file)
            return ChunkHandle(offset, len(data), digest, self._shared_files.index(file))

    def free_chunks(self, handles: Iterable[ChunkHandle]) -> None:
        """Let later chunks overwrite these, also while a reader still holds a view of them."""
        with self._lock:
            for handle in handles:
                if handle.shared_index is not None:
                    continue
                if handle.digest:
                    self._file_extents.free_extent(handle.offset, handle.byte_count)
                else:
                    self._memory_extents.free_extent(handle.offset, _align_size(handle.byte_count))

    def load_chunk(self, handle: ChunkHandle) -> Buffer:
        with self._lock:
            self.check_usable()
            memory = self._memory
            file = self._file if handle.shared_index is None else self._shared_files[handle.shared_index]
        if handle.digest:
            assert file is not None
            if hash_chunk(data := file.read(handle.offset, handle.byte_count)) != handle.digest:
                raise CorruptModelError(None, f"the chunk at offset {handle.offset} changed after it was written")
            return data
        assert memory is not None
        return memory[handle.offset : handle.offset + handle.byte_count]

    def reuse_buffers(self) -> "Scratch":
        """Return an empty scratch with this one's memory and file. This one becomes unusable.

        Chunks that were loaded earlier may be overwritten, so cancel all work that uses them first.
        """
        successor = Scratch(self._disk, self._memory_budget_bytes)
        with self._lock:
            self.is_released = True
            if self._memory is not None and self._memory_extents.peak_offset:
                _release_pages(self._memory, self._memory_extents.peak_offset)
            successor._memory, successor._file = self._memory, self._file
            self._memory = self._file = None
            self._shared_files = []
        return successor

    def check_usable(self) -> None:
        if self.is_released:
            raise ScratchReleasedError("the round's temporary chunks were discarded")

    def _get_memory(self) -> memoryview:
        if self._memory is None:
            self._memory = _map_memory(self._memory_budget_bytes)
        return self._memory

    def _get_file(self) -> File:
        if self._file is None:
            name = f"scratch/{id(self)}"
            self._file = self._disk.open_file(name, create=True)
            self._disk.remove_file(name)
        return self._file


def _align_size(byte_count: int) -> int:
    return byte_count + -byte_count % _ALIGNMENT_BYTES


def _map_memory(byte_count: int) -> memoryview:
    mapping = mmap.mmap(-1, byte_count, flags=mmap.MAP_PRIVATE)
    if hasattr(mmap, "MADV_HUGEPAGE") and byte_count >= 2 * _HUGE_PAGE_BYTES:
        with contextlib.suppress(OSError):
            mapping.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(mapping)


def _release_pages(memory: memoryview, used_byte_count: int) -> None:
    """Free the unused pages, because the first round prepares for an update that does not compress."""
    offset = used_byte_count + -used_byte_count % _HUGE_PAGE_BYTES
    if offset < len(memory) and isinstance(memory.obj, mmap.mmap):
        memory.obj.madvise(mmap.MADV_DONTNEED, offset)


def clear_scratch(disk: Disk) -> None:
    for name in disk.list_files("scratch"):
        disk.remove_file(f"scratch/{name}")
