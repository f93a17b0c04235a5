"""Reads and writes of many ranges of a file, which take one native call on a real file."""

import itertools
import os
import sys
from collections.abc import Callable, Sequence
from typing import NamedTuple

from swarmledger.merge import native
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import File, LocalFile
from swarmledger.tuning import LARGE_MODEL_BATCH_COUNT, MAX_BATCH_BYTES, WORK_BATCH_BYTES

# The batches in flight are then a small part of a small model.
_MIN_BATCH_COUNT = 32


class ReadRanges(NamedTuple):
    """`blocks` has the bytes of `buffers` in fewer parts, unless a range passes the end of the file.

    `checksums` is empty unless the native read has computed them.
    """

    buffers: Sequence[Buffer]
    digests: list[bytes]
    blocks: Sequence[Buffer]
    checksums: list[bytes]


def choose_batch_bytes(layout: ModelLayout) -> int:
    """Return the size of one job's input, in whole chunks."""
    byte_count = min(layout.data_size // _MIN_BATCH_COUNT, get_max_batch_bytes(layout))
    return max(1, byte_count // layout.chunk_size) * layout.chunk_size


def get_max_batch_bytes(layout: ModelLayout) -> int:
    return min(max(layout.data_size // LARGE_MODEL_BATCH_COUNT, WORK_BATCH_BYTES), MAX_BATCH_BYTES)


def allocate_buffer(byte_count: int) -> memoryview:
    """Return a buffer with any contents. From 4 MiB on, NumPy's allocator calls madvise while it holds the GIL."""
    return memoryview(native.allocate_buffer(byte_count))


def copy_ranges(target: memoryview, ranges: Sequence[tuple[int, Buffer]]) -> None:
    """Copy each (offset, data) into `target`."""
    if native.HAS_BATCH_IO:
        native.batch.copy_ranges(target, tuple((data, offset) for offset, data in ranges))
    else:
        for offset, data in ranges:
            target[offset : offset + len(data)] = data


def read_ranges(
    file: File, ranges: Sequence[tuple[int, int]], *, with_digests: bool = False, with_checksums: bool = False
) -> ReadRanges:
    """Read each (offset, byte count). A range that passes the end of the file is shorter."""
    checksums, digests = list[bytes](), list[bytes]()
    buffers: Sequence[Buffer]
    if ranges and native.HAS_BATCH_IO and isinstance(file, LocalFile):
        offsets, byte_counts = zip(*ranges, strict=True)
        bounds = [0, *itertools.accumulate(byte_counts)]
        block = allocate_buffer(bounds[-1])
        buffers = views = [block[start:stop] for start, stop in itertools.pairwise(bounds)]
        targets, is_hashed = tuple(zip(views, offsets, strict=True)), with_digests and native.HAS_BATCH_DIGESTS
        sizes, checksums, digests = native.batch.read_ranges(file.descriptor, targets, with_checksums, is_hashed)
        if sum(sizes) < len(block):
            buffers = [view[:size] for view, size in zip(views, sizes, strict=True)]
        blocks: Sequence[Buffer] = [block]
    else:
        buffers = blocks = [file.read(offset, byte_count) for offset, byte_count in ranges]
    return ReadRanges(buffers, hash_chunks(buffers) if with_digests and not digests else digests, blocks, checksums)


def write_ranges(file: File, ranges: Sequence[tuple[int, Buffer]]) -> None:
    """Write each (offset, data) in order. After an OSError, any prefix may have been written."""
    if native.HAS_BATCH_IO and isinstance(file, LocalFile):
        native.batch.write_ranges(file.descriptor, tuple((data, offset) for offset, data in ranges))
    else:
        for offset, data in ranges:
            file.write(offset, data)


def advance_writeback(file: File, offset: int, window_bytes: int) -> None:
    """Start to write the window at `offset` to the disk, and wait for the previous one."""
    file.start_writeback(offset, window_bytes)
    if offset:
        file.finish_writeback(offset - window_bytes, window_bytes)


def load_page_cache(file: File, should_continue: Callable[[], bool], stale_files: Sequence[File] = ()) -> None:
    """Read a newly reserved file, which gives it cached pages without any disk I/O.

    The same ranges of `stale_files` leave the cache first, so that the kernel reuses their pages. A page that has been
    free for a few seconds costs 15 times as much if a hypervisor has reclaimed it (journal/native-batches.md).
    """
    if not isinstance(file, LocalFile) or sys.platform != "linux":
        return
    with open(os.devnull, "wb", buffering=0) as sink:
        for offset in range(0, file.get_size(), WORK_BATCH_BYTES):
            if not should_continue():
                return
            for stale_file in stale_files:
                if isinstance(stale_file, LocalFile):
                    stale_file.drop_cached_pages(offset, WORK_BATCH_BYTES)
            # This copies nothing. POSIX_FADV_WILLNEED would allocate small folios, which doubles the cost of writing.
            os.sendfile(sink.fileno(), file.descriptor, offset, WORK_BATCH_BYTES)
