"""The encoded chunks of the latest merges, from which other peers build the merged models."""

import contextlib
import dataclasses
from collections.abc import Container, Mapping

from swarmledger import tuning
from swarmledger.archive.model_server import ModelServer
from swarmledger.archive.model_store import ModelStore
from swarmledger.protocol.requests import ModelChunkRequest
from swarmledger.round.patches import Patches
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Signal
from swarmledger.storage.differences import DifferenceWriter
from swarmledger.storage.scratch import ScratchReleasedError
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk, create_reply
from swarmledger.transport.rpc import BulkReply


@dataclasses.dataclass(eq=False)
class Difference:
    """What this peer holds of the merge `merge_id`, encoded against the model `base_hash`."""

    merge_id: bytes
    base_hash: bytes
    chunks: ChunkSet
    chunk_bytes: float
    """The expected encoded size of a chunk."""
    file_capacity_bytes: int = 0
    """The size of the difference file on which this peer votes, or 0 if it syncs the full file first."""
    writer: DifferenceWriter | None = None
    """Set once the gather has opened that file."""
    model_hash: bytes | None = None
    """Set once the merged model is stored."""
    backup_indices: Container[int] = ()
    """The chunks that this peer may inherit. It keeps them in any encoding, so that no site uploads them again."""
    patches: Patches | None = None
    """Set while the round is open, if this peer holds chunks of an earlier merge of it."""

    def supersede(self, previous: "Difference", cache: ChunkSet, max_chunk_bytes: int) -> None:
        """Keep the round's earlier merge with the most chunks as the base of patches, and release the other."""
        merges = [(previous.merge_id, previous.chunks)]
        if previous.patches is not None:
            previous.patches.close()
            merges.append((previous.patches.merge_id, previous.patches.superseded))
        merge_id, kept = max(merges, key=lambda merge: merge[1].chunk_count)
        for _, chunks in merges:
            chunks.mark_final() if chunks is kept and kept.chunk_count else chunks.release_chunks()
        self.patches = Patches(merge_id, kept, cache, max_chunk_bytes) if kept.chunk_count else None

    def release_patches(self) -> None:
        if (patches := self.patches) is not None:
            self.patches = None
            patches.close()
            patches.superseded.release_chunks()

    def keep_chunks(self, chunks: Mapping[int, EncodedChunk]) -> None:
        """Keep the quantized chunks, which cannot be computed from the two models. Failing to costs only traffic.

        The difference file gets a chunk in any encoding, and then also serves the kept one.
        """
        writer = self.writer
        offsets = writer.add_chunks({index: chunk[:3] for index, chunk in chunks.items()}) if writer else {}
        kept = {
            index: chunk
            for index, chunk in chunks.items()
            if chunk.encoding not in ("", "lossless") or index in self.backup_indices
        }
        written = {index: kept.pop(index) for index in offsets if index in kept}
        with contextlib.suppress(OSError, ScratchReleasedError):
            if writer and written:
                self.chunks.share_chunks(written, writer.file, offsets)
            if kept:
                self.chunks.store_chunks(kept, is_rarely_read=True)

    def set_model_hash(self, model_hash: bytes) -> None:
        self.model_hash = model_hash
        self.chunks.mark_final()


class Differences:
    """The merges of the last few rounds. A round has one, that of its latest update list."""

    def __init__(self, store: ModelStore, model_server: ModelServer, context: TaskContext) -> None:
        self._store = store
        self._model_server = model_server
        self._context = context
        self._added = Signal()
        self._by_round: dict[int, Difference] = {}

    def add_difference(self, round_number: int, difference: Difference) -> None:
        self._by_round[round_number] = difference
        if len(self._by_round) > tuning.KEPT_DIFFERENCE_COUNT:
            del self._by_round[min(self._by_round)]
        self._added.notify()

    async def serve_chunks(self, request: ModelChunkRequest) -> BulkReply:
        """Serve a merge's own encoding if the requester holds its base, and otherwise the stored model.

        A request for a chunk that is not merged yet waits for it.
        """
        timeout_seconds = self._context.get_timeout_seconds()
        if not request.model_hash:
            # The requester may have got the leader's directive first.
            await self._added.wait_until(lambda: self._find_difference(request), timeout_seconds / 2)
        if (difference := self._find_difference(request)) is not None and difference.base_hash == request.base_hash:
            wait_seconds = 0 if request.model_hash in self._store.held else timeout_seconds
            if await difference.chunks.wait_for_chunks(request.indices, wait_seconds):
                patches, runtime = difference.patches, self._context.runtime
                if patches and patches.merge_id == request.superseded_merge_id:
                    if patches.has_chunks(request.indices):
                        return patches.create_reply(difference.chunks, request.indices, runtime.run_compute)
                return create_reply(difference.chunks, request.indices, runtime.run_read)
        model_hash = request.model_hash or (difference and difference.model_hash) or b""
        return await self._model_server.serve_chunks(model_hash, request.base_hash, request.indices)

    def _find_difference(self, request: ModelChunkRequest) -> Difference | None:
        for difference in reversed(self._by_round.values()):
            if difference.merge_id == request.merge_id or difference.model_hash == request.model_hash:
                return difference
        return None
