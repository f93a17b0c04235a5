"""Temporary chunks of one round. They can be recomputed, so they are never synced.

Chunks go to one memory mapping up to a budget, and to an unnamed file beyond it. Their space is reference-counted: it
is reused only when the chunk is freed and no view of it is left, so a reply or a worker thread needs no copy.

In a virtual machine the first write to a page can be a hundred times slower than later ones, so the pages are touched
while the site trains (`prepare_space`) and then pass from round to round (`reuse_buffers`).
"""

import contextlib
import dataclasses
import itertools
import mmap
import threading
import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger import tuning
from swarmledger.errors import TransientError
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import Disk, File
from swarmledger.storage.extents import ExtentAllocator
from swarmledger.storage.ranges import copy_ranges, load_page_cache, read_ranges, write_ranges

_ALIGNMENT_BYTES = 8
# Chunks that are stored together share an extent of up to this part of the memory, because allocating one takes longer
# than copying a chunk, and holds the GIL.
_MIN_EXTENT_COUNT = 32
_HUGE_PAGE_BYTES = 2 * 1024 * 1024


class ScratchReleasedError(TransientError):
    """Work on a round's chunks was overtaken by their release, or by the end of that round."""


@dataclasses.dataclass(eq=False)
class FileChunk:
    """A chunk in a file. `digest` is that of its bytes. Its space stays allocated while `extent` is referenced."""

    file: File
    offset: int
    byte_count: int
    digest: bytes
    extent: "_FileExtent | None" = None


@dataclasses.dataclass(eq=False)
class _FileExtent:
    file: File
    offset: int


StoredChunk = Buffer | FileChunk


class ChunkHandle(NamedTuple):
    """Names a chunk of a scratch, without keeping its space allocated."""

    number: int
    byte_count: int
    is_spilled: bool


class _Space:
    """The memory and the file that successive scratches share. `lock` guards all other fields."""

    def __init__(self, disk: Disk, memory_budget_bytes: int) -> None:
        self.lock = threading.Lock()
        self.memory_budget_bytes = memory_budget_bytes
        self.memory_extents = ExtentAllocator(memory_budget_bytes)
        self.file_extents = ExtentAllocator()
        self._disk = disk
        self._mapping: mmap.mmap | None = None
        self._file: File | None = None
        self._touched_offset = 0
        """The end of the pages that `touch_pages` has written, or that chunks of earlier scratches have used."""

    def get_file(self) -> File:
        if self._file is None:
            name = f"scratch/{id(self)}"
            self._file = self._disk.open_file(name, create=True)
            self._disk.remove_file(name)
        return self._file

    def discard_unused_file(self) -> None:
        """Call in a worker thread without the lock, because closing the file frees its pages and blocks."""
        with self.lock:
            file = self._file
            if self.file_extents.is_empty:
                self._file = None
        del file

    def allocate_memory(self, byte_count: int) -> memoryview | None:
        if (offset := self.memory_extents.allocate_extent(byte_count)) is None:
            return None
        # Every view of the result refers to this array.
        array = self._view_memory(offset, byte_count)
        self.memory_extents.free_with_owner(array, offset, byte_count)
        return array.data

    def allocate_file_extent(self, byte_count: int) -> _FileExtent:
        file = self.get_file()
        offset = self.file_extents.allocate_extent(byte_count)
        assert offset is not None
        extent = _FileExtent(file, offset)
        self.file_extents.free_with_owner(extent, offset, byte_count)
        return extent

    def touch_pages(self, end_offset: int) -> bool:
        """Fault in the next batch of pages that no chunk has used. Return whether any was left below `end_offset`."""
        offset = max(self._touched_offset, self.memory_extents.peak_offset)
        if offset >= end_offset:
            return False
        self._touched_offset = min(offset + tuning.WORK_BATCH_BYTES, end_offset)
        # NumPy releases the GIL while the pages fault.
        self._view_memory(offset, self._touched_offset - offset)[:: mmap.PAGESIZE] = 0
        return True

    def release_unused_pages(self) -> None:
        """Free the pages above the chunks so far, because a first round prepares for an update of the model's size."""
        peak_offset = self.memory_extents.peak_offset
        self._touched_offset = peak_offset + -peak_offset % _HUGE_PAGE_BYTES
        if self._mapping is not None and self._touched_offset < self.memory_budget_bytes:
            self._mapping.madvise(mmap.MADV_DONTNEED, self._touched_offset)
        self.memory_extents.reset_peak()
        self.file_extents.reset_peak()

    def _view_memory(self, offset: int, byte_count: int) -> NDArray[np.uint8]:
        if self._mapping is None:
            self._mapping = mmap.mmap(-1, max(1, self.memory_budget_bytes), flags=mmap.MAP_PRIVATE)
            if hasattr(mmap, "MADV_HUGEPAGE") and self.memory_budget_bytes >= 2 * _HUGE_PAGE_BYTES:
                with contextlib.suppress(OSError):
                    self._mapping.madvise(mmap.MADV_HUGEPAGE)
        return np.frombuffer(self._mapping, np.uint8, byte_count, offset)


class Scratch:
    """Safe to call from several threads."""

    def __init__(self, disk: Disk, memory_budget_bytes: int) -> None:
        self.is_released = False
        self._disk = disk
        self._space = _Space(disk, memory_budget_bytes)
        self._chunks: dict[int, StoredChunk] = {}
        self._numbers = itertools.count()
        self._is_used = False

    def prepare_space(self, byte_count: int) -> None:
        """Fault in the memory and the page cache for `byte_count` bytes. This stops when the first chunk is stored.

        The kernel writes a file to the disk about 30 s after its first change, and a vote's fsync would queue behind
        that. So each round gets a new file, and the last round's is discarded unwritten.
        """
        space = self._space
        memory_byte_count = min(byte_count, space.memory_budget_bytes)
        file_byte_count = byte_count - memory_byte_count
        space.discard_unused_file()
        while True:
            with space.lock:
                if self.is_released or self._is_used:
                    return
                if not space.touch_pages(memory_byte_count):
                    if not file_byte_count or (file := space.get_file()).get_size() >= file_byte_count:
                        return
                    file.resize(file_byte_count)
                    break
            time.sleep(0)
        load_page_cache(file, lambda: not self.is_released and not space.file_extents.peak_offset)

    def discard_unused_file(self) -> None:
        """If no chunk is left in the file, free its pages before the kernel writes them to the disk. This blocks."""
        self._space.discard_unused_file()

    def has_memory_for(self, byte_count: int) -> bool:
        return self._space.memory_extents.end_offset + byte_count <= self._space.memory_budget_bytes

    def store_chunks(self, chunks: Sequence[tuple[Buffer, bytes]], is_rarely_read: bool = False) -> list[ChunkHandle]:
        """Copy each (data, digest of the data). Rarely read chunks leave the memory to the others."""
        space = self._space
        stored: list[StoredChunk] = []
        spilled: list[tuple[FileChunk, Buffer]] = []
        extent_bytes = space.memory_budget_bytes // _MIN_EXTENT_COUNT
        run_length = max(1, extent_bytes // max([1, *(len(data) for data, _ in chunks)]))
        for start in range(0, len(chunks), run_length):
            run = chunks[start : start + run_length]
            offsets = [0, *itertools.accumulate(len(data) + -len(data) % _ALIGNMENT_BYTES for data, _ in run)]
            with space.lock:
                self._check_usable()
                self._is_used = True
                if is_rarely_read or (memory := space.allocate_memory(offsets[-1])) is None:
                    extent = space.allocate_file_extent(offsets[-1])
                    for offset, (data, digest) in zip(offsets, run, strict=False):
                        chunk = FileChunk(extent.file, extent.offset + offset, len(data), digest, extent)
                        stored.append(chunk)
                        spilled.append((chunk, data))
                    continue
            ranges = [(offset, data) for offset, (data, _) in zip(offsets, run, strict=False)]
            copy_ranges(memory, ranges)
            view = memory.toreadonly()
            stored += [view[offset : offset + len(data)] for offset, data in ranges]
        if spilled:
            write_ranges(spilled[0][0].file, [(chunk.offset, data) for chunk, data in spilled])
        return self.add_chunks(stored)

    def get_chunk(self, handle: ChunkHandle) -> StoredChunk:
        """The result keeps its bytes for as long as the caller refers to it."""
        if (chunk := self._chunks.get(handle.number)) is None:
            raise ScratchReleasedError("the chunks of an ended round, or of an abandoned update or merge, were freed")
        return chunk

    def replace_chunk(self, handle: ChunkHandle, chunk: FileChunk) -> None:
        """`chunk` has the same bytes in another file."""
        with self._space.lock:
            if handle.number in self._chunks:
                self._chunks[handle.number] = chunk

    def free_chunks(self, handles: Iterable[ChunkHandle]) -> None:
        for handle in handles:
            self._chunks.pop(handle.number, None)

    def reuse_buffers(self) -> "Scratch":
        """Free all chunks, and return an empty scratch with this one's memory and file. This one becomes unusable."""
        successor = Scratch(self._disk, self._space.memory_budget_bytes)
        with self._space.lock:
            self.is_released = True
            self._chunks.clear()
            if self._is_used:
                self._space.release_unused_pages()
        # A reference cycle may keep this scratch, but must not keep the memory and the file.
        successor._space, self._space = self._space, successor._space
        return successor

    def add_chunks(self, chunks: Sequence[StoredChunk]) -> list[ChunkHandle]:
        """Return a handle for each chunk, without a copy. A handle keeps its chunk's file open."""
        handles = []
        with self._space.lock:
            self._check_usable()
            for chunk in chunks:
                byte_count = chunk.byte_count if isinstance(chunk, FileChunk) else len(chunk)
                handles.append(ChunkHandle(next(self._numbers), byte_count, isinstance(chunk, FileChunk)))
                self._chunks[handles[-1].number] = chunk
        return handles

    def _check_usable(self) -> None:
        if self.is_released:
            raise ScratchReleasedError("the round's temporary chunks were discarded")


def get_max_memory_bytes(layout: ModelLayout) -> int:
    """Return the largest memory budget of the scratch for an update, and of that for an owner's inputs."""
    return max(1, tuning.SCRATCH_MEMORY_BYTES // (4 if layout.data_size > tuning.LARGE_MODEL_BYTES else 1))


def read_stored_chunks(chunks: Sequence[StoredChunk], *, is_verified: bool = True) -> list[Buffer | None]:
    """Return the bytes of each chunk, or None for one that is truncated in its file or, if `is_verified`, changed."""
    by_file: dict[File, list[FileChunk]] = {}
    for chunk in chunks:
        if isinstance(chunk, FileChunk):
            by_file.setdefault(chunk.file, []).append(chunk)
    intact: dict[FileChunk, Buffer] = {}
    for file, file_chunks in by_file.items():
        ranges = [(chunk.offset, chunk.byte_count) for chunk in file_chunks]
        buffers, digests, *_ = read_ranges(file, ranges, with_digests=is_verified)
        for index, (chunk, data) in enumerate(zip(file_chunks, buffers, strict=True)):
            if len(data) == chunk.byte_count and (not is_verified or digests[index] == chunk.digest):
                intact[chunk] = data
    return [intact.get(chunk) if isinstance(chunk, FileChunk) else chunk for chunk in chunks]


def clear_scratch(disk: Disk) -> None:
    for name in disk.list_files("scratch"):
        disk.remove_file(f"scratch/{name}")
