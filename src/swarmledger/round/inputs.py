"""The chunks that an owner pulls: of updates, of other groups' partial sums, and merged ones for its group.

They are kept by object, so a shorter update list, a new owner or a new leader repeats no transfer whose result is still
valid. All else is released, so that no site can fill this peer's memory or disk, however often it restarts:

| Object | Kept |
|---|---|
| Update | Each site's newest one, and the one in the current merge |
| Partial or masked sum | Those of the last `KEPT_PLAN_COUNT` merges |
| Merged chunks | Those of the current merge, and of one superseded merge (`patches.py`) |
"""

import collections
import functools
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.ledger.signing import Key
from swarmledger.merge.manifest import hash_chunks
from swarmledger.protocol.requests import ChunkRequest, ModelChunkRequest, RoundChunkRequest
from swarmledger.round.services import RoundServices
from swarmledger.runtime.tasks import Signal
from swarmledger.transfer.chunks import ChunkSet
from swarmledger.transfer.scheduler import Priority, Transfer
from swarmledger.transport.rpc import RpcError


class FetchSpec(NamedTuple):
    """Pull the chunks of `sources` into `chunks`."""

    priority: Priority
    chunks: ChunkSet
    sources: Mapping[int, Key]
    chunk_bytes: float

    def is_same_as(self, other: "FetchSpec | None") -> bool:
        """The order of `sources` counts: an input backup moves from their end to its index when it is inherited."""
        return self is other or (self == other and list(self.sources) == list(other.sources))


class Inputs:
    """An object's ID is an update ID, the ID of a group's partial sum, or a merge ID."""

    def __init__(self, base_hash: bytes, services: RoundServices) -> None:
        self.changed = Signal()
        """Notified when a chunk may have arrived."""
        self.fetch_specs: Mapping[bytes, FetchSpec] = {}
        self._scratch = services.workspace.input_scratch
        self._base_hash = base_hash
        self._scheduler = services.scheduler
        self._client = services.client
        self._kernel_health = services.kernel_health
        self._runtime = services.context.runtime
        self._objects: dict[bytes, ChunkSet] = {}
        self._fetched_ids: set[bytes] = set()
        """The IDs of other sites' updates, including released ones."""
        self._transfers: dict[bytes, Transfer] = {}
        self._newest_update_ids: dict[Key, bytes] = {}
        self._listed_update_ids: Collection[bytes] = ()
        self._recent_sum_ids = collections.deque[Collection[bytes]](maxlen=tuning.KEPT_PLAN_COUNT)
        self._merged_chunks: ChunkSet | None = None

    def get_chunks(self, object_id: bytes) -> ChunkSet:
        if object_id not in self._objects:
            self._objects[object_id] = ChunkSet(self._scratch)
        return self._objects[object_id]

    def add_object(self, object_id: bytes, chunks: ChunkSet) -> None:
        """A request that came before the object fails, and is repeated."""
        self.get_chunks(object_id).mark_final()
        self._objects[object_id] = chunks

    async def wait_for_served_chunks(self, object_id: bytes, indices: list[int], timeout_seconds: float) -> ChunkSet:
        """Return an object once this peer holds its chunks at `indices`, or raise RpcError."""
        self._check_origin(object_id)
        chunks = self.get_chunks(object_id)
        if not await chunks.wait_for_chunks(indices, timeout_seconds):
            raise RpcError(f"the chunks {indices} of the object {object_id.hex()} are not held")
        # This peer may have learned during the wait that the object is another site's update.
        self._check_origin(object_id)
        return chunks

    def set_merge_objects(self, update_ids: Collection[bytes], sum_ids: Collection[bytes], merged: ChunkSet) -> None:
        """Keep the objects of a new merge, and release the inputs that only earlier merges needed."""
        self._merged_chunks = merged
        previous_update_ids = self._listed_update_ids
        self._listed_update_ids = update_ids
        self._release_updates(previous_update_ids)
        oldest_sum_ids = self._recent_sum_ids[0] if self._recent_sum_ids else ()
        self._recent_sum_ids.append(sum_ids)
        for sum_id in oldest_sum_ids:
            if not any(sum_id in kept_ids for kept_ids in self._recent_sum_ids):
                self._release_object(sum_id)

    def report_corruption(self) -> None:
        """Report each object of which a chunk has changed in memory since the last call."""
        for chunks in (*self._objects.values(), self._merged_chunks):
            if chunks is not None and chunks.has_corrupt_memory:
                chunks.has_corrupt_memory = False
                self._kernel_health.record_mismatch("a stored chunk changed in memory")

    def close(self) -> None:
        self.set_fetch_specs({})
        for chunks in self._objects.values():
            chunks.mark_final()

    def set_fetch_specs(self, fetch_specs: Mapping[bytes, FetchSpec]) -> None:
        """Pull what `fetch_specs` lists, and stop pulling anything else."""
        previous, self.fetch_specs = self.fetch_specs, fetch_specs
        for object_id in [key for key in previous if key not in fetch_specs]:
            self._scheduler.cancel_transfer(self._transfers.pop(object_id))
        for object_id, fetch_spec in fetch_specs.items():
            if object_id not in previous:
                if fetch_spec.priority is Priority.UPDATES:
                    self._fetched_ids.add(object_id)
                fetch_chunks = functools.partial(self._fetch_chunks, object_id)
                self._transfers[object_id] = Transfer(fetch_spec.priority, fetch_spec.chunk_bytes, fetch_chunks)
            if not fetch_spec.is_same_as(previous.get(object_id)) or fetch_spec.chunks.has_lost_chunks:
                if fetch_spec.priority is Priority.UPDATES and fetch_spec.sources:
                    self._set_newest_update(next(iter(fetch_spec.sources.values())), object_id)
                fetch_spec.chunks.has_lost_chunks = False
                missing = {
                    index: fetch_spec.sources[index] for index in fetch_spec.chunks.find_missing(fetch_spec.sources)
                }
                self._scheduler.assign_chunks(self._transfers[object_id], missing)
        self.changed.notify()

    def _check_origin(self, object_id: bytes) -> None:
        """An owner never passes on another site's update."""
        if object_id in self._fetched_ids:
            raise RpcError(f"the object {object_id.hex()} belongs to another member")

    def _set_newest_update(self, site: Key, object_id: bytes) -> None:
        previous_id = self._newest_update_ids.get(site, object_id)
        self._newest_update_ids[site] = object_id
        if previous_id != object_id:
            self._release_updates([previous_id])

    def _release_updates(self, object_ids: Iterable[bytes]) -> None:
        """Release the other sites' updates among `object_ids` that are neither the newest nor listed."""
        kept_ids = {*self._newest_update_ids.values(), *self._listed_update_ids}
        for object_id in object_ids:
            if object_id in self._fetched_ids and object_id not in kept_ids:
                self._release_object(object_id)

    def _release_object(self, object_id: bytes) -> None:
        if (chunks := self._objects.pop(object_id, None)) is not None:
            chunks.release_chunks()

    async def _fetch_chunks(self, object_id: bytes, source: Key, indices: list[int]) -> int:
        fetch_spec = self.fetch_specs[object_id]
        # The digest of a merged chunk covers its decoded bytes, so the gather verifies it.
        is_merged = fetch_spec.priority is Priority.COMBINED_CHUNKS
        request: ChunkRequest = (
            ModelChunkRequest(object_id, b"", indices, self._base_hash)
            if is_merged
            else RoundChunkRequest(object_id, indices)
        )
        chunks = await self._client.fetch_chunks(source, request)

        def store_chunks() -> None:
            digests = [] if is_merged else hash_chunks([chunk.data for chunk in chunks])
            for index, chunk, digest in zip(indices, chunks, digests, strict=not is_merged):
                if digest != chunk.digest:
                    raise RpcError(f"chunk {index} of the object {object_id.hex()} has another digest")
            fetch_spec.chunks.store_chunks(dict(zip(indices, chunks, strict=True)))

        byte_count = sum(len(chunk.data) for chunk in chunks)
        is_inline = byte_count <= tuning.INLINE_WORK_BYTES and fetch_spec.chunks.has_memory_for(byte_count)
        await self._runtime.run_compute(0 if is_inline else byte_count, store_chunks)
        fetch_spec.chunks.changed.notify()
        self.changed.notify()
        return byte_count
