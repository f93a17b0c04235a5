"""Reads and writes of many ranges of a file, which take one native call on a real file."""

import os
import sys
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from swarmledger.merge import native
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.schema import Buffer
from swarmledger.storage.disk import File, LocalFile
from swarmledger.tuning import WORK_BATCH_BYTES


class HashedRanges(NamedTuple):
    """Use a buffer only if its digest is the expected one. `blocks` has the same bytes in fewer buffers."""

    buffers: Sequence[Buffer]
    digests: list[bytes]
    blocks: Sequence[Buffer]


def read_ranges(file: File, ranges: Sequence[tuple[int, int]]) -> list[Buffer]:
    """Return the bytes of each (offset, byte count). A range that passes the end of the file is shorter."""
    if not (native.HAS_BATCH_IO and isinstance(file, LocalFile)):
        return [file.read(offset, byte_count) for offset, byte_count in ranges]
    # Unlike a bytearray, these buffers are not zeroed first.
    targets = tuple((np.empty(byte_count, np.uint8).data, offset) for offset, byte_count in ranges)
    byte_counts = native.batch.read_ranges(file.descriptor, targets)
    return [buffer[:byte_count] for (buffer, _), byte_count in zip(targets, byte_counts, strict=True)]


def read_and_hash_ranges(file: File, ranges: Sequence[tuple[int, int]]) -> HashedRanges:
    """Read each (offset, byte count). The digest of a range that passes the end of the file covers only what exists."""
    if not (native.HAS_BATCH_IO and isinstance(file, LocalFile)):
        buffers = read_ranges(file, ranges)
        return HashedRanges(buffers, hash_chunks(buffers), buffers)
    block = np.empty(sum(byte_count for _, byte_count in ranges), np.uint8).data
    targets = []
    block_offset = 0
    for offset, byte_count in ranges:
        targets.append((block[block_offset : block_offset + byte_count], offset))
        block_offset += byte_count
    byte_counts = native.batch.read_ranges(file.descriptor, tuple(targets))
    buffers = [buffer[:byte_count] for (buffer, _), byte_count in zip(targets, byte_counts, strict=True)]
    return HashedRanges(buffers, hash_chunks(buffers), [block])


def write_ranges(file: File, ranges: Sequence[tuple[int, Buffer]]) -> None:
    """Write each (offset, data) in order. After an OSError, any prefix may have been written."""
    if native.HAS_BATCH_IO and isinstance(file, LocalFile):
        native.batch.write_ranges(file.descriptor, tuple((data, offset) for offset, data in ranges))
    else:
        for offset, data in ranges:
            file.write(offset, data)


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
