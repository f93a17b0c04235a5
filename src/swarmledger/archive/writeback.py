"""Models that are durable as a difference, and the paced writeback of their full files."""

import dataclasses
import functools
import math

from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.models import ChunkFile, ModelFiles, StoredModel
from swarmledger.storage.ranges import advance_writeback
from swarmledger.tuning import WRITEBACK_WINDOW_BYTES

# What a peer and its trainer lose by reading a model from its difference. See journal/difference-votes.md.
_DECODING_SECONDS_PER_BYTE = 2e-9
# A gather dirties the model's pages, and others for its difference and its inputs.
_GATHER_MODEL_COUNT = 1.3
# The temporary chunks of a secure round add less than two models to that.
_MAX_ROUND_MODEL_COUNT = 3
_PROBE_BYTES = 8 * WRITEBACK_WINDOW_BYTES
# Other writes may slow one probe down, so the fastest of several counts.
_PROBE_COUNT = 3
# Peers that share a disk store their last votes and entries in this time after the first commit.
_COMMIT_SPREAD_SECONDS = 0.5
# Hundreds of peers also share the cores, and then need this time each to commit and to serve the model.
_COMMIT_SECONDS_PER_PEER = 0.012
# A larger model's writeback takes longer than that, and the next vote may be waiting for it.
_MAX_DELAYED_BYTES = 16 * WRITEBACK_WINDOW_BYTES


@dataclasses.dataclass
class PendingModel:
    """A model that has a difference file against `base_hash`, and no synced full file yet."""

    base_hash: bytes
    file_name: str = ""
    """The partial file that becomes the full file."""
    content: ChunkFile | None = None
    """That file with all its bytes, or None if they have yet to be written."""
    due_at: float = 0.0
    """Until this time the writeback leaves the disk to the votes, unless the next round has begun."""
    retry_at: float = 0.0


def get_writeback_delay(files: ModelFiles) -> float:
    """Return the seconds from a commit to the writeback of its model."""
    if files.layout.file_size > _MAX_DELAYED_BYTES:
        return 0.0
    return max(_COMMIT_SPREAD_SECONDS, _COMMIT_SECONDS_PER_PEER * files.get_dirty_pages().peer_count)


def is_page_cache_crowded(files: ModelFiles) -> bool:
    """Return whether the models of the local peers together exceed the kernel's limit for dirty pages."""
    pages = files.get_dirty_pages()
    return pages.peer_count > 1 and pages.peer_count * files.layout.file_size > pages.limit_bytes


class DirtyPageLimit:
    """Decides whether a gather can leave the full file in the page cache until the commit.

    The kernel writes dirty pages above its limit at once, and queues them ahead of the difference and the vote.
    """

    def __init__(self, files: ModelFiles, context: TaskContext) -> None:
        self._files = files
        self._context = context
        self._may_exceed_limit = _MAX_ROUND_MODEL_COUNT * files.layout.file_size > files.get_dirty_pages().limit_bytes
        self._disk_seconds_per_byte: list[float] = []
        self._probe_job = Job(context.tasks)

    @property
    def is_measured(self) -> bool:
        return bool(self._disk_seconds_per_byte)

    def would_delay_vote(self, is_base_pending: bool) -> bool:
        """Return whether the disk needs longer for the pages above the limit than decoding the model again takes.

        The present dirty pages do not count while they are the base model's, which are being written. Peers that
        exceed the limit together need no measurement, because each gets only its share of the disk's rate.
        """
        if is_page_cache_crowded(self._files):
            return True
        if not self.is_measured:
            return False
        file_size = self._files.layout.file_size
        pages = self._files.get_dirty_pages()
        dirty_bytes = _GATHER_MODEL_COUNT * file_size + (0 if is_base_pending else pages.byte_count)
        delay_seconds = (dirty_bytes - pages.limit_bytes) * min(self._disk_seconds_per_byte)
        return delay_seconds > file_size * _DECODING_SECONDS_PER_BYTE

    def start_probe(self) -> None:
        """Measure the disk's rate if it matters. Call while the peer writes no model."""
        if self._may_exceed_limit and len(self._disk_seconds_per_byte) < _PROBE_COUNT and self._probe_job.is_idle:
            self._probe_job.start(self._probe_disk())

    async def _probe_disk(self) -> None:
        run_blocking = self._context.runtime.run_blocking
        byte_count = min(_PROBE_BYTES, self._files.layout.file_size)
        file = await run_blocking(lambda: self._files.create_probe_file(2 * byte_count))
        # The first half uses up the burst that a rate-limited volume allows.
        await run_blocking(lambda: file.finish_writeback(0, byte_count))
        started_at = self._context.get_time()
        await run_blocking(lambda: file.finish_writeback(byte_count, byte_count))
        self._disk_seconds_per_byte.append((self._context.get_time() - started_at) / byte_count)


async def write_back_file(content: ChunkFile, runtime: Runtime, source: StoredModel | None = None) -> None:
    """Write all but the last window of `content` to the disk, so that its fsync is short. `source` fills it meanwhile.

    At most two windows are queued at the disk. An fsync of the whole file would queue all of it ahead of the ledger's.
    """
    layout = content.layout
    window_chunk_count = math.ceil(WRITEBACK_WINDOW_BYTES / layout.chunk_size)
    window_bytes = window_chunk_count * layout.chunk_size

    def write_window(first_index: int) -> None:
        if source is not None:
            content.write_chunk(first_index, source.read_chunks(first_index, window_chunk_count))
        advance_writeback(content.file, first_index * layout.chunk_size, window_bytes)

    if source is not None or layout.chunk_count > window_chunk_count:
        for first_index in range(0, layout.chunk_count, window_chunk_count):
            await runtime.run_blocking(functools.partial(write_window, first_index))
