"""Step 5 of a round: this peer gets the round's model, by its own merge or from the peers that have it.

| State | The peer | It leaves the state |
|---|---|---|
| `Idle` | Has no download | When it can merge a sealed list, or the leader proposes a model that it lacks |
| `Merging` | Pulls a difference from its owners, and applies it to the base model | For another list or model |
| `Fetching` | Downloads a proposed model that it did not merge | For another list or model |

A download that fails, or whose stored model is later found corrupt, returns the gather to `Idle`. A merge has its
result as soon as the bytes are hashed, so that the leader's proposal overlaps the sync of the difference or the file.
"""

import collections
import contextlib
import functools
import math
from collections.abc import Container, Hashable, Iterable, Iterator, Mapping
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.archive.download import Download
from swarmledger.ledger.entry import Entry, UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.merge_bounds import MergeBound
from swarmledger.protocol.reports import MergeResult, ModelId
from swarmledger.protocol.requests import ModelChunkRequest
from swarmledger.round.differences import Difference
from swarmledger.round.merge import Merge
from swarmledger.round.services import RoundServices
from swarmledger.runtime.tasks import RETRY_SECONDS, Job
from swarmledger.storage.models import CorruptModelError
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transfer.decoding import ChunkBatch, DistanceMeter
from swarmledger.transport.rpc import RpcError

# A list may return, or a result be disputed. Further downloads of the same content are no progress.
_MAX_COUNTED_ATTEMPT_COUNT = 2


class Idle(NamedTuple):
    retry_at: float = 0.0


class Merging(NamedTuple):
    download: Download
    merge: Merge
    plan: "_MergePlan"


class Fetching(NamedTuple):
    download: Download


class _MergePlan:
    """Knows the model only by its merge ID, until the download has a target. This peer may be a source itself."""

    def __init__(self, difference: Difference, services: RoundServices, study: StudyState) -> None:
        """No other result confirms that of a study's only member, so it hashes the model twice."""
        self._hashes_twice = len(study.members) == 1
        self.distances: dict[int, float | None] = {}
        """The result of `measure_distances` for each decoded chunk."""
        self.result: MergeResult | None = None
        self.is_rejected = False
        """Whether the model is too distant for the signed updates of the leader's proposal."""
        self._meter = DistanceMeter(self.distances, bool(study.settings.secure_aggregation))
        self._has_tested_decoder = False
        self.merge_id: bytes | None = difference.merge_id
        self.chunk_bytes = difference.chunk_bytes
        self._difference = difference
        self._services = services
        self._writeback_job = Job(services.context.tasks)

    async def run_steps(self, download: Download) -> None:
        difference = self._difference
        if difference.patches is not None and not await self._has_space_for_two_merges():
            difference.release_patches()
        if difference.file_capacity_bytes and difference.writer is None:
            # Without a difference file, the full file is synced before the vote.
            with contextlib.suppress(OSError):
                difference.writer = await self._services.store.open_difference(
                    download.file_name,
                    difference.file_capacity_bytes,
                    difference.base_hash,
                    is_new_file=difference.patches is not None,
                )
        writer = difference.writer if difference.writer and difference.writer.is_writable else None
        view = self._services.store.create_view(writer) if writer else None
        try:
            model = await download.assemble_model(
                defers_writeback=writer is not None, view=view, hashes_twice=self._hashes_twice
            )
            await download.store_model(model, writer)
        except (CorruptModelError, OSError):
            # The difference file may be the cause, so the next attempt does without it.
            if writer is not None:
                writer.is_writable = False
            raise
        difference.set_model_hash(model.model_hash)
        # From here on, only the scratch keeps the file open, for as many rounds as it keeps the chunks.
        difference.writer = None
        difference.file_capacity_bytes = 0

    async def fetch_batch(self, download: Download, source: Key, indices: list[int]) -> int:
        difference = self._difference
        base = self._services.store.get_model(difference.base_hash)
        if source == self._services.signer.key:
            if not await difference.chunks.wait_for_chunks(indices, None):
                raise RpcError(f"this peer has not merged the chunks {indices}")
            chunks = await self._services.context.runtime.run_compute(
                difference.chunks.count_spilled_bytes(indices), lambda: difference.chunks.load_chunks(indices)
            )
            byte_count = difference.chunks.count_bytes(indices)
        else:
            chunks, byte_count = await self._fetch_chunks(download, source, indices, base.model_hash if base else b"")
        try:
            await download.add_batch(ChunkBatch(indices, chunks, base, difference.keep_chunks, self._meter))
        except RpcError:
            # A chunk that changed before it was stored must be merged or fetched again.
            for index in indices if source == self._services.signer.key else ():
                difference.chunks.discard_chunk(index)
            if not self._has_tested_decoder:
                self._has_tested_decoder = True
                await self._services.context.runtime.run_blocking(self._services.kernel_health.test_kernels)
            raise
        difference.chunks.changed.notify()
        writer = difference.writer
        if writer and writer.unflushed_bytes >= tuning.WRITEBACK_WINDOW_BYTES and self._writeback_job.is_idle:
            self._writeback_job.start(self._services.context.runtime.run_blocking(writer.start_writeback))
        return byte_count

    async def _fetch_chunks(
        self, download: Download, source: Key, indices: list[int], base_hash: bytes
    ) -> tuple[list[EncodedChunk], int]:
        """Return the chunks, and the size in which they arrived."""
        patches = self._difference.patches
        superseded_id = patches.merge_id if patches and patches.claim_chunks(indices) else b""
        model_hash = download.target.model_hash if download.target else b""
        request = ModelChunkRequest(self._difference.merge_id, model_hash, indices, base_hash, False, superseded_id)
        chunks = await self._services.client.fetch_chunks(source, request)
        byte_count = sum(len(chunk.data) for chunk in chunks)
        if patches and superseded_id:
            apply_patches = functools.partial(patches.apply_patches, indices, chunks)
            chunks = await self._services.context.runtime.run_compute(byte_count, apply_patches)
        return chunks, byte_count

    async def _has_space_for_two_merges(self) -> bool:
        difference, files = self._difference, self._services.store.files
        byte_count = max(difference.file_capacity_bytes, difference.chunk_bytes * files.layout.chunk_count)
        free_bytes = await self._services.context.runtime.run_blocking(files.get_free_bytes)
        return free_bytes >= 2 * byte_count + tuning.FREE_SPACE_MARGIN_BYTES


class Gather:
    """Owns the download of the model of the round after `state`, until `close` passes it to the catch-up."""

    def __init__(self, state: StudyState, services: RoundServices) -> None:
        self._round_number = state.round + 1
        self._base_hash = state.model_hash
        self._study = state
        self._merge_bound = MergeBound(state)
        self._services = services
        self._store = services.store
        self._downloader = services.downloader
        self._get_time = services.context.get_time
        self._state: Idle | Merging | Fetching = Idle()
        self._sources: Mapping[int, Key] = {}
        self._attempt_counts = collections.Counter[Hashable]()
        self._disputed_results: set[MergeResult] = set()

    @property
    def merge_result(self) -> MergeResult | None:
        if isinstance(state := self._state, Merging) and state.download.result is not None:
            state.plan.result = state.plan.result or self._describe_result(state, state.download.result)
            return state.plan.result
        return None

    def is_model_rejected(self, model: ModelId) -> bool:
        """Return whether this peer must not vote for `model`, because it cannot be the merge of the proposed list."""
        return isinstance(state := self._state, Merging) and state.plan.is_rejected and state.download.result == model

    @property
    def is_running(self) -> bool:
        return not isinstance(self._state, Idle) and self._state.download.is_running

    @property
    def has_file(self) -> bool:
        """Whether the disk space for the model is allocated."""
        return not isinstance(self._state, Idle) and self._state.download.has_file

    def list_chunk_counts(self) -> Iterator[tuple[Hashable, int]]:
        """Yield the download's counter of `ProgressMarks`."""
        if not isinstance(self._state, Idle):
            download = self._state.download
            content_id = download.merge_id or download.target
            attempt_count = min(self._attempt_counts[content_id], _MAX_COUNTED_ATTEMPT_COUNT)
            yield (content_id, attempt_count), download.received_chunk_count + download.hashed_chunk_count

    def get_gathered_indices(self, difference: Difference) -> Container[int] | None:
        """Return the chunks of `difference` that are written, or None if this peer is not gathering it."""
        state = self._state
        return state.download.digests if isinstance(state, Merging) and state.merge.difference is difference else None

    def set_sources(self, sources: Mapping[int, Key]) -> None:
        """Set the member from which a merge pulls each chunk."""
        self._sources = sources
        if isinstance(self._state, Merging):
            self._state.download.assign_sources(sources)

    def check_download(self) -> None:
        """Return to `Idle` if the download has ended and the store lacks its model."""
        if not isinstance(self._state, Idle) and not (download := self._state.download).is_running:
            model = download.result or download.target
            if model is None or model.model_hash not in self._store.held:
                self._enter_state(Idle(self._get_time() + RETRY_SECONDS))

    def repeat_if_disputed(self, other_results: Iterable[MergeResult | None]) -> None:
        """Gather again if no neighbor's result equals this one. With two voters left, no third result can decide."""
        if (result := self.merge_result) is None or self.is_running or result in self._disputed_results:
            return
        models = {other.model for other in other_results if other and other.merge_id == result.merge_id}
        if models and result.model not in models:
            self._disputed_results.add(result)
            self._enter_state(Idle())

    def start_merge(self, merge: Merge) -> None:
        """Gather the difference of `merge`, unless that has begun. A peer without the base model catches up first."""
        is_started = isinstance(self._state, Merging) and self._state.merge is merge
        if not is_started and self._may_start() and self._store.get_model(self._base_hash):
            plan = _MergePlan(merge.difference, self._services, self._study)
            file_name = self._services.workspace.get_file_name()
            download = self._downloader.start_download(self._round_number, file_name, plan)
            download.assign_sources(self._sources)
            self._enter_state(Merging(download, merge, plan))

    def obtain_model(self, target: ModelId, updates: tuple[UpdateHeader, ...], *, is_catching_up: bool) -> None:
        """Make the store hold `target`, which the leader proposes as the merge of `updates`."""
        if isinstance(state := self._state, Merging) and (result := self.merge_result):
            if state.merge.has_updates(updates):
                state.plan.is_rejected = not result.is_within(self._merge_bound.get_max_distance(updates))
        if target.model_hash in self._store.held:
            self._store.pin_model(target.model_hash, self._round_number)
            if not self._store.holds_model(target):
                self._store.verify_model(target.model_hash)
        elif self._bind_download(target, updates) is None and self._may_start():
            # The catch-up fetches the base model.
            if not is_catching_up and target.model_hash != self._base_hash:
                self._enter_state(Fetching(self._downloader.start_model_download(self._round_number, target)))

    def close(self, entry: Entry | None) -> Download | None:
        """Return the unfinished download of the committed `entry`'s model, which keeps running."""
        download = entry and self._bind_download(ModelId(entry.model_hash, entry.manifest_hash), entry.updates)
        if download:
            self._state = Idle()
            return download
        self._enter_state(Idle())
        return None

    def _describe_result(self, state: Merging, model: ModelId) -> MergeResult:
        measured = state.plan.distances
        distances = {index: math.inf if distance is None else distance for index, distance in measured.items()}
        owner = self._sources.get(max(distances, key=distances.__getitem__, default=0), self._services.signer.key)
        distance = None if None in measured.values() else math.hypot(*distances.values())
        return MergeResult(state.merge.difference.merge_id, model, distance, self._study.members.indices[owner])

    def _may_start(self) -> bool:
        return not isinstance(self._state, Idle) or self._get_time() >= self._state.retry_at

    def _bind_download(self, target: ModelId, updates: tuple[UpdateHeader, ...]) -> Download | None:
        """Return the running download if it gives `target`, the merge of `updates`, and make that its target."""
        state = self._state
        if isinstance(state, Idle) or not state.download.is_running or state.download.result not in (None, target):
            return None
        if isinstance(state, Merging) and state.download.target is None and state.merge.has_updates(updates):
            state.download.set_target(target)
        return state.download if state.download.target == target else None

    def _enter_state(self, state: Idle | Merging | Fetching) -> None:
        if not isinstance(self._state, Idle):
            self._state.download.cancel()
        self._state = state
        if not isinstance(state, Idle):
            self._attempt_counts[state.download.merge_id or state.download.target] += 1
