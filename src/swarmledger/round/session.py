"""This peer's part in one round: submit, scatter, seal, reduce, gather.

The session owns the round's tasks and buffers, and `close` ends them. It takes the leader's directive and the other
sites' announcements as arguments of `advance`, and tells its results through `announcement`, `update` and
`merge_result`, which the peer puts into its status.
"""

import contextlib
import operator
from collections.abc import Callable, Iterator, Mapping
from typing import NamedTuple

from swarmledger.archive.differences import Difference, Differences
from swarmledger.archive.download import Download, Downloader
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.entry import Entry, UpdateHeader, compute_merge_id
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.state import StudyState
from swarmledger.merge.codecs import Codec
from swarmledger.merge.schema import Buffer
from swarmledger.protocol.messages import (
    Announcement,
    Directive,
    MergeProgress,
    MergeResult,
    ModelId,
    RoundChunkRequest,
    SeedRequest,
)
from swarmledger.protocol.phases import log_phase
from swarmledger.round.assignment import Assignment
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.round.progress import describe_merge_progress
from swarmledger.round.reduce import Reducer
from swarmledger.round.submit import Submission
from swarmledger.round.upload import Upload
from swarmledger.round.workspace import Workspace
from swarmledger.runtime.tasks import RETRY_SECONDS, Job, Tasks
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.disk import Disk
from swarmledger.storage.scratch import Scratch
from swarmledger.transfer.bandwidth import BandwidthEstimator
from swarmledger.transfer.chunks import ChunkSet, create_reply
from swarmledger.transfer.client import DataClient
from swarmledger.transfer.pacer import Pacer
from swarmledger.transfer.scheduler import Priority, TransferScheduler
from swarmledger.transport.rpc import BulkReply, RpcError

_get_id = operator.attrgetter("update_id")


class RoundServices(NamedTuple):
    """What a session uses and does not own. `on_change` is called when one of its results has changed."""

    signer: Signer
    disk: Disk
    store: ModelStore
    workspace: Workspace
    differences: Differences
    downloader: Downloader
    scheduler: TransferScheduler
    client: DataClient
    pacer: Pacer
    bandwidth: BandwidthEstimator
    tasks: Tasks
    runtime: Runtime
    on_change: Callable[[], None]


class RoundSession:
    """The round after `state`. `update_bytes` is the expected size of an encoded update."""

    def __init__(self, state: StudyState, codec: Codec, update_bytes: int, services: RoundServices) -> None:
        self.round_number = state.round + 1
        self.update_bytes = update_bytes
        self.update: UpdateHeader | None = None
        """This site's signed update."""
        self.receiving_count = 0
        """The number of trainer requests whose body is being read."""
        self.download: Download | None = None
        """The gather, or the download of a proposed model that this peer did not merge."""
        self._state = state
        self._codec = codec
        self._services = services
        self._key = services.signer.key
        self._store = services.store
        self._chunk_count = services.store.files.layout.chunk_count
        self._upload = Upload(self._key, self._chunk_count, services.bandwidth)
        self._inputs = Inputs(
            services.workspace.input_scratch, state.model_hash, services.scheduler, services.client, services.runtime
        )
        self._submission: Submission | None = None
        self._has_streamed_update = False
        self._scale = b""
        self._assignment: Assignment | None = None
        self._scattered_ids: Mapping[Key, bytes] | None = None
        self._reducer: Reducer | None = None
        self._reduce_job = Job(services.tasks, services.on_change)
        self._prepare_job = Job(services.tasks, services.on_change)
        self._is_prepared = False
        self._download_retry_at = 0.0

    @property
    def announcement(self) -> Announcement | None:
        return Announcement(self._submission.update_id, self._submission.sample_count) if self._submission else None

    @property
    def stored_plan_id(self) -> bytes | None:
        """With secure aggregation, the plan whose shares and masked sums this peer holds."""
        return None

    @property
    def upload_remaining_fraction(self) -> float:
        return self._upload.remaining_fraction if self._submission else 0.0

    def estimate_upload_seconds(self) -> float:
        """Return the time until the owners have the announced update."""
        now = self._services.tasks.loop.time()
        return self._upload.estimate_remaining_seconds(self.update_bytes, now) if self._submission else 0.0

    @property
    def merge_result(self) -> MergeResult | None:
        if (download := self.download) is None or download.difference is None or download.result is None:
            return None
        return MergeResult(download.difference.merge_id, download.result)

    @contextlib.contextmanager
    def open_submission(self, sample_count: int) -> Iterator[Submission]:
        """Step 1, submit. Unless `sign_update` takes the submission, it is withdrawn at the end of the block.

        Only the round's first attempt is announced while it is read, so that a trainer which keeps failing does not
        fill the owners' disks.
        """
        services, name = self._services, self._state.members.get_member(self._key).name
        submission = self._create_submission(name, sample_count, services.workspace.take_update_scratch())
        self.receiving_count += 1
        if not self._has_streamed_update:
            self._announce_submission(submission)
        services.on_change()
        try:
            yield submission
        finally:
            self.receiving_count -= 1
            if self.update is None or self._submission is not submission:
                self._withdraw_submission(submission)
            services.on_change()

    def sign_update(self, submission: Submission, header: UpdateHeader) -> None:
        if self._submission is not submission:
            self._announce_submission(submission)
        self.update = self._services.signer.sign_record(header)
        self.update_bytes = self._count_update_bytes(submission)
        self._upload.start_measurement()
        log_phase(self.round_number, "submitted")

    def advance(
        self, directive: Directive | None, announcements: Mapping[Key, Announcement | None], is_catching_up: bool
    ) -> None:
        """Steps 2 to 5. `announcements` has an item for each online member of this peer's group."""
        if self._key in self._state.members:
            assignment = self._assign_owners(directive)
            if directive is not None and directive.updates and directive.model is None:
                self._seal_updates(directive.updates, assignment)
            elif directive is not None and directive.model is None and self._reducer is None:
                self._seal_updates(self._predict_updates(announcements), assignment)
            self._scatter_updates({} if directive and directive.sealed_updates else announcements, assignment)
            self._reduce_chunks()
            self._prepare_buffers(assignment)
        self._gather_model(directive, is_catching_up)

    def close(self, entry: Entry | None, *, has_next_merge: bool) -> Download | None:
        """End the round. Return the unfinished download of the committed `entry`'s model, which is left running."""
        for job in (self._reduce_job, self._prepare_job):
            job.cancel()
        self._inputs.close()
        if self._submission is not None and self.update is not None:
            self._withdraw_submission(self._submission)
        self._services.workspace.close_round(was_file_used=self._reducer is not None, has_next_merge=has_next_merge)
        if entry and self._bind_download(ModelId(entry.model_hash, entry.manifest_hash), entry.updates):
            return self.download
        self._replace_download(None)
        return None

    async def serve_chunks(self, recipient: Key, request: RoundChunkRequest, timeout_seconds: float) -> BulkReply:
        """Serve this site's update or a partial sum, as soon as the requested chunks exist."""
        chunks, indices, services = self._inputs.get_served_chunks(request.object_id), request.indices, self._services
        if not await chunks.wait_for_chunks(indices, timeout_seconds):
            raise RpcError(f"the chunks {indices} of the object {request.object_id.hex()} are not held")
        reply, upload = create_reply(chunks, indices, self._store.run_with_models), self._upload
        if self._submission is None or request.object_id != self._get_object_id(self._submission.update_id):
            return reply
        await services.pacer.acquire_send_budget(indices[0], chunks.count_bytes(indices))

        async def send_update_chunks() -> tuple[object, Buffer]:
            header, payload = await reply.produce()
            upload.record_sent_chunks(indices, recipient, len(payload), services.tasks.loop.time())
            return header, payload

        return BulkReply(send_update_chunks)

    async def serve_seeds(self, source: Key, request: SeedRequest, timeout_seconds: float) -> object:
        raise RpcError(f"this peer has no masks in round {self.round_number}")

    def describe_progress(self) -> MergeProgress | None:
        if self._reducer is None or self._assignment is None:
            return None
        members, difference = self._state.members, self._reducer.difference
        return describe_merge_progress(members, self._key, self._assignment, self._inputs, difference, self.download)

    def _create_submission(self, name: str, sample_count: int, scratch: Scratch) -> Submission:
        return Submission(name, sample_count, scratch, self._codec.encode_update, self._store, self._services.runtime)

    def _get_object_id(self, update_id: bytes) -> bytes:
        return update_id

    def _publish_update(self, submission: Submission) -> None:
        assert not self._state.settings.secure_aggregation, "an unmasked update must not be served"
        self._inputs.add_object(submission.update_id, submission.chunks)

    def _count_update_bytes(self, submission: Submission) -> int:
        return submission.chunks.count_bytes(range(self._chunk_count))

    def _announce_submission(self, submission: Submission) -> None:
        self._submission, self._has_streamed_update = submission, True
        self._publish_update(submission)
        self._upload = Upload(self._key, self._chunk_count, self._services.bandwidth)
        self._upload.set_owners(self._assignment.owners if self._assignment else {})

    def _withdraw_submission(self, submission: Submission) -> None:
        if self._submission is submission:
            self._upload.finish_measurement()
            self._submission = self.update = None
        submission.chunks.mark_final()
        self._services.workspace.return_update_scratch(submission.scratch)

    def _assign_owners(self, directive: Directive | None) -> Assignment:
        plan = (directive.owner_weights, directive.excluded_owners) if directive else (self._state.owner_weights, ())
        if self._assignment is None or self._assignment.plan_inputs != plan:
            self._assignment = Assignment(self._state.members, self._key, self._chunk_count, *plan)
            self._scattered_ids = None
            self._upload.set_owners(self._assignment.owners)
            if self._reducer is not None:
                self._reducer.set_assignment(self._assignment)
            if self.download is not None and self.download.difference is not None:
                self._services.downloader.assign_sources(self.download, self._assignment.gather_sources)
        return self._assignment

    def _scatter_updates(self, announcements: Mapping[Key, Announcement | None], assignment: Assignment) -> None:
        """Step 2, scatter: pull the owned chunks of every announced update, and after the seal of every listed one."""
        if self._submission is not None and self.update is not None and self._submission.chunks.has_lost_chunks:
            self._withdraw_submission(self._submission)
        update_ids = (
            {update.signer: update.update_id for update in self._reducer.group_updates} if self._reducer else {}
        )
        update_ids |= {key: item.update_id for key, item in announcements.items() if item}
        fetch_specs = self._inputs.fetch_specs
        if update_ids != self._scattered_ids:
            self._scattered_ids, chunk_bytes = update_ids, self.update_bytes / self._chunk_count
            sites = {self._get_object_id(update_id): key for key, update_id in update_ids.items() if key != self._key}
            indices, get_chunks = self._list_input_chunks(assignment, not announcements), self._inputs.get_chunks
            fetch_specs = {
                object_id: FetchSpec(Priority.UPDATES, get_chunks(object_id), dict.fromkeys(indices, key), chunk_bytes)
                for object_id, key in sites.items()
            } | (self._reducer.fetch_specs if self._reducer else {})
        self._inputs.set_fetch_specs(fetch_specs)

    def _list_input_chunks(self, assignment: Assignment, is_sealed: bool) -> list[int]:
        """An inherited chunk that this peer has already gathered needs no inputs, except for a partial sum."""
        is_final = is_sealed and self._state.members.group_count == 1
        merged_chunks = self._reducer.difference.chunks if self._reducer and is_final else ()
        return [index for index in assignment.owned_chunks if index not in merged_chunks]

    def _seal_updates(self, updates: tuple[UpdateHeader, ...], assignment: Assignment) -> None:
        """Step 3, seal: another list is another merge, which reuses the inputs and partial sums that it shares."""
        if not updates or self._is_merging(updates):
            return
        services, state = self._services, self._state
        chunks, chunk_bytes = (
            ChunkSet(services.workspace.get_difference_scratch()),
            self.update_bytes / self._chunk_count,
        )
        merge_id = compute_merge_id(state.entry_hash, updates, self._scale)
        difference = Difference(merge_id, state.model_hash, chunks, chunk_bytes)
        services.differences.add_difference(self.round_number, difference)
        self._reduce_job.cancel()
        self._reducer = self._create_reducer(updates, difference)
        self._reducer.set_assignment(assignment)
        self._scattered_ids = None

    def _predict_updates(self, announcements: Mapping[Key, Announcement | None]) -> tuple[UpdateHeader, ...]:
        """Return the list that the leader will seal if every announced update gets signed, or () while that is open.

        Merging it at once overlaps the gather with the slowest submission. `clipped_mean` needs the signed distances.
        """
        state, announced = self._state, {key: item for key, item in announcements.items() if item}
        is_complete = len(announced) == len(announcements if state.settings.close_early else state.members)
        is_predictable = state.members.group_count == 1 and state.settings.merge != "clipped_mean"
        if not (is_complete and is_predictable and len(announced) >= state.min_updates):
            return ()
        return tuple(
            UpdateHeader(
                key, b"", self.round_number, b"", b"", b"", item.sample_count, None, {}, {}, 0.0, item.update_id
            )
            for key, item in announced.items()
        )

    def _is_merging(self, updates: tuple[UpdateHeader, ...]) -> bool:
        if self._reducer is None:
            return False
        return self._reducer.updates is updates or [*map(_get_id, self._reducer.updates)] == [*map(_get_id, updates)]

    def _create_reducer(self, updates: tuple[UpdateHeader, ...], difference: Difference) -> Reducer:
        runtime = self._services.runtime
        return Reducer(self._state, self._key, updates, difference, self._inputs, self._codec, self._store, runtime)

    def _reduce_chunks(self) -> None:
        """Step 4, reduce. A peer without the base model catches up first."""
        if self._reducer and self._reduce_job.is_idle and (base := self._store.get_model(self._state.model_hash)):
            self._reduce_job.start(self._reducer.reduce_chunks(base))

    def _gather_model(self, directive: Directive | None, is_catching_up: bool) -> None:
        """Step 5, gather: build the merged model. If the leader proposes one that this peer did not merge, fetch it."""
        store, download, now = self._store, self.download, self._services.tasks.loop.time()
        if download and download.task is None and not (download.result and download.result.model_hash in store.held):
            self.download, self._download_retry_at = None, now + RETRY_SECONDS
        if now < self._download_retry_at:
            return
        if directive is None or (target := directive.model) is None:
            self._start_gather()
        elif target.model_hash in store.held:
            store.pin_model(target.model_hash, self.round_number)
            if not store.holds_model(target):
                store.verify_model(target.model_hash)
        elif not self._bind_download(target, directive.sealed_updates):
            if not is_catching_up and target.model_hash != self._state.model_hash:
                self._replace_download(Download(self.round_number, target.model_hash.hex(), target))

    def _start_gather(self) -> None:
        if self._reducer is None or self._assignment is None or not self._store.get_model(self._state.model_hash):
            return
        # While the round waits for this site's submission, the gather must not take the processor from it.
        is_submitting = self._submission is not None and self.update is None
        if not is_submitting and (self.download is None or self.download.difference is not self._reducer.difference):
            name, sources = self._services.workspace.get_file_name(), self._assignment.gather_sources
            self._replace_download(Download(self.round_number, name, None, self._reducer.difference, sources=sources))

    def _bind_download(self, target: ModelId, updates: tuple[UpdateHeader, ...]) -> bool:
        """Return whether the running download gives `target`, the merge of `updates`, and let it use its holders."""
        if (download := self.download) is None or download.task is None or download.result not in (None, target):
            return False
        if download.target is None and self._reducer is not None and self._is_merging(updates):
            download.target = target if download.difference is self._reducer.difference else None
        return download.target == target

    def _replace_download(self, download: Download | None) -> None:
        if self.download is not None:
            self.download.cancel()
        self.download = download and self._services.downloader.start_download(download)

    def _prepare_buffers(self, assignment: Assignment) -> None:
        """Wait until the base model is held, so that a catch-up gets the disk space first."""
        state, members = self._state, self._state.members
        if self._is_prepared or self._reducer or not state.is_training or not self._store.get_model(state.model_hash):
            return
        self._is_prepared, owned_bytes = True, self.update_bytes * len(assignment.owned_chunks) // self._chunk_count
        self._start_preparation(
            0 if self._has_streamed_update else self.update_bytes,
            owned_bytes * (len(members.get_group(members.get_group_index(self._key))) - 1),
            owned_bytes if state.settings.compression == "lossless" else self.update_bytes,
        )

    def _start_preparation(self, update_bytes: int, input_bytes: int, difference_bytes: int) -> None:
        self._prepare_job.start(self._services.workspace.prepare_round(update_bytes, input_bytes, difference_bytes))
