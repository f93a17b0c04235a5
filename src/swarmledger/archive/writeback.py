"""Models that are durable as a difference, and the paced writeback of their full files."""

import dataclasses
import functools

from swarmledger.runtime.threads import Runtime
from swarmledger.storage.disk import File
from swarmledger.storage.models import ChunkFile
from swarmledger.tuning import WRITEBACK_WINDOW_BYTES


@dataclasses.dataclass
class PendingModel:
    """A model that has a difference file against `base_hash`, and no synced full file yet."""

    base_hash: bytes
    file_name: str = ""
    """The partial file that becomes the full file."""
    content: ChunkFile | None = None
    """That file with all its bytes, or None if it has to be rebuilt from the difference."""
    deferred_until: float = 0.0
    """While the model's round is undecided, the writeback leaves the disk to the votes until this time."""
    retry_at: float = 0.0


async def write_back_file(file: File, byte_count: int, runtime: Runtime) -> None:
    """Write all but the last window of `file` to the disk, so that its fsync is short.

    At most two windows are queued at the disk. An fsync of the whole file would queue all of it ahead of the ledger's.
    """

    def advance_window(offset: int) -> None:
        file.start_writeback(offset + WRITEBACK_WINDOW_BYTES, WRITEBACK_WINDOW_BYTES)
        file.finish_writeback(offset, WRITEBACK_WINDOW_BYTES)

    for offset in range(0, byte_count - WRITEBACK_WINDOW_BYTES, WRITEBACK_WINDOW_BYTES):
        await runtime.run_blocking(functools.partial(advance_window, offset))
