"""This peer's part in one round: submit, scatter, seal, reduce, gather.

The session owns the round's tasks and buffers, and `close` ends them. It takes the leader's directive and the other
sites' announcements as arguments of `advance_round`, and tells its results through `own_update` and `gather`,
which the peer puts into its status. Its `Aggregation` has all that differs between a plain and a masked round.
"""

import itertools
import math
from collections.abc import Iterable, Mapping

import msgspec

from swarmledger import tuning
from swarmledger.archive.download import Download
from swarmledger.ledger.entry import Entry, UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.merge.codecs import estimate_update_size
from swarmledger.protocol.list_ids import compute_list_id
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.progress_marks import ProgressMarks
from swarmledger.protocol.reports import MergeProgress, PredictedUpdate, compute_attempt_id
from swarmledger.protocol.requests import RoundChunkRequest, SeedRequest
from swarmledger.round.aggregation import Aggregation, Announcements
from swarmledger.round.assignment import Assignment
from swarmledger.round.differences import Difference
from swarmledger.round.gather import Gather
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.round.merge import Merge, estimate_sum_bytes
from swarmledger.round.own_update import OwnUpdate
from swarmledger.round.progress import describe_merge_progress
from swarmledger.round.reduce import Reducer
from swarmledger.round.services import RoundServices
from swarmledger.round.workspace import BufferSizes
from swarmledger.storage.differences import compute_difference_capacity
from swarmledger.transfer.chunks import ChunkSet, create_reply
from swarmledger.transfer.scheduler import Priority
from swarmledger.transport.rpc import BulkReply


class RoundSession:
    """The round after `state`. `aggregation` was created with the same `inputs`."""

    def __init__(self, state: StudyState, aggregation: Aggregation, inputs: Inputs, services: RoundServices) -> None:
        self.round_number = state.round + 1
        self.own_update = OwnUpdate(state, aggregation, services)
        """Step 1, submit."""
        self.gather = Gather(state, services)
        """Step 5, gather."""
        self.lost_update_ids: tuple[bytes, ...] = ()
        """The listed updates that their sites no longer announce, and of which this peer lacks a needed part."""
        self._state = state
        self._aggregation = aggregation
        self._inputs = inputs
        self._services = services
        self._key = services.signer.key
        self._store = services.store
        self._chunk_count = services.store.files.layout.chunk_count
        self._difference_capacity = compute_difference_capacity(self._store.files.layout, aggregation.merged_encoding)
        self._assignment: Assignment | None = None
        self._input_backups: Mapping[Key, list[int]] = {}
        self._scattered_ids: Mapping[Key, bytes] | None = None
        """The update of each site that `_inputs` pulls. None forces the next step to list the transfers again."""
        self._predicted_updates: tuple[PredictedUpdate, ...] = ()
        self._reducer: Reducer | None = None
        self._difference: Difference | None = None
        """That of the latest merge, which may have lost its reducer."""
        self._attempt = 0
        self._reduce_job = services.context.create_job()
        self._prepare_job = services.context.create_job()
        self._is_prepared = False
        self._marks = ProgressMarks()

    @property
    def update_bytes(self) -> int:
        """The expected size of an encoded update."""
        return self._aggregation.update_bytes

    @property
    def planned_owner_keys(self) -> set[Key]:
        """The members with a weight in the last plan, even if their chunks have moved."""
        weights = self._assignment.plan_inputs[0] if self._assignment else b""
        return set(itertools.compress(self._state.members.keys, weights))

    @property
    def has_full_share(self) -> bool:
        return self._assignment is not None and self._assignment.has_full_share

    @property
    def stored_plan_id(self) -> bytes | None:
        return self._aggregation.stored_plan_id

    def advance_round(self, directive: Directive | None, announcements: Announcements, is_catching_up: bool) -> None:
        """Start whatever steps 2 to 5 can do now."""
        directive = directive and self._apply_directive(directive)
        self._inputs.report_corruption()
        self._services.kernel_health.schedule_retest()
        if self._key in self._state.members:
            self._advance_merge(directive, announcements if self._aggregation.is_encoding_known else {})
        self._gather_model(directive, is_catching_up)

    def close(self, entry: Entry | None, *, has_next_merge: bool) -> Download | None:
        """End the round. Return the unfinished download of the committed `entry`'s model, which is left running."""
        self._aggregation.close(is_committed=entry is not None)
        for job in (self._reduce_job, self._prepare_job):
            job.cancel()
        self._inputs.close()
        if self._difference is not None:
            self._difference.release_patches()
        self.own_update.close()
        self._services.workspace.close_round(was_file_used=self._reducer is not None, has_next_merge=has_next_merge)
        return self.gather.close(entry)

    async def serve_chunks(self, recipient: Key, request: RoundChunkRequest, timeout_seconds: float) -> BulkReply:
        """Serve this site's update or a partial sum, as soon as the requested chunks exist."""
        indices = request.indices
        chunks = await self._inputs.wait_for_served_chunks(request.object_id, indices, timeout_seconds)
        reply = create_reply(chunks, indices, self._services.context.runtime.run_read)
        if self.own_update.has_object_id(request.object_id):
            return await self.own_update.pace_reply(reply, recipient, indices, chunks.count_bytes(indices))
        return reply

    async def serve_seeds(self, source: Key, request: SeedRequest, timeout_seconds: float) -> object:
        return await self._aggregation.serve_seeds(source, request, timeout_seconds)

    def count_processed_chunks(self, catch_up: Download | None) -> int:
        """Return the high-water mark of the chunks that this peer has fetched, hashed or saved in this round."""
        self._marks.record_counts((key, spec.chunks.chunk_count) for key, spec in self._inputs.fetch_specs.items())
        self._marks.record_counts(self.gather.list_chunk_counts())
        self._marks.record_counts(self._aggregation.list_chunk_counts())
        if catch_up is not None:
            self._marks.record_counts([(catch_up.target, catch_up.received_chunk_count + catch_up.hashed_chunk_count)])
        return self._marks.total

    def describe_progress(self) -> MergeProgress | None:
        if self._reducer is None or self._assignment is None:
            return None
        members = self._state.members
        merge = self._reducer.merge
        progress = describe_merge_progress(members, self._key, self._assignment, self._inputs, merge, self.gather)
        missing_percents = dict(progress.inputs)
        for index in map(members.indices.__getitem__, self._aggregation.list_incomplete_sites()):
            missing_percents[index] = max(1, missing_percents.get(index, 0))
        return msgspec.structs.replace(progress, inputs=missing_percents)

    def _apply_directive(self, directive: Directive) -> Directive:
        """Return the directive to follow. A new scale or attempt discards the merge, and a new scale the upload."""
        previous_scale = self._aggregation.scale
        directive = self._aggregation.apply_directive(directive)
        attempt = directive.merge_attempt if directive.model is None else self._attempt
        if (self._aggregation.scale, attempt) != (previous_scale, self._attempt):
            self._attempt = attempt
            self._replace_reducer(None)
            self._predicted_updates = ()
        if self._aggregation.scale != previous_scale:
            self.own_update.restart_upload()
        self.own_update.apply_directive(directive)
        return directive

    def _advance_merge(self, directive: Directive | None, announcements: Announcements) -> None:
        assignment = self._assign_owners(directive)
        if directive is not None and directive.model is None:
            if directive.updates:
                self._predicted_updates = ()
                self._seal_updates(directive.updates, assignment, math.inf)
            elif directive.predicted_updates not in ((), self._predicted_updates):
                self._predicted_updates = directive.predicted_updates
                headers = (
                    item.create_header(self._state.members, self.round_number) for item in directive.predicted_updates
                )
                self._seal_updates(tuple(headers), assignment, directive.max_predicted_distance)
        self.own_update.withdraw_if_corrupt()
        self._scatter_updates({} if directive and directive.sealed_updates else announcements, assignment)
        self._reduce_chunks()
        self._prepare_buffers(assignment)
        self._aggregation.advance_round(announcements)
        self.lost_update_ids = self._list_lost_updates(announcements)

    def _assign_owners(self, directive: Directive | None) -> Assignment:
        plan = (directive.owner_weights, directive.excluded_owners) if directive else (self._state.owner_weights, ())
        if self._assignment is None or self._assignment.plan_inputs != plan:
            self._assignment = Assignment(self._state.members, self._key, self._chunk_count, *plan)
            self._input_backups = self._assignment.list_input_backups(self._state.settings)
            self._scattered_ids = None
            self.own_update.set_owners(self._assignment.owners)
            if self._reducer is not None:
                self._reducer.set_assignment(self._assignment)
            self.gather.set_sources(self._assignment.gather_sources)
        return self._assignment

    def _scatter_updates(self, announcements: Announcements, assignment: Assignment) -> None:
        """Step 2, scatter: pull the owned chunks of every announced update, and after the seal of every listed one."""
        reducer = self._reducer
        listed_ids = {update.signer: update.update_id for update in reducer.merge.group_updates} if reducer else {}
        update_ids = listed_ids | {key: item.update_id for key, item in announcements.items() if item}
        has_new_sources = reducer is not None and reducer.refresh_sources()
        if update_ids == self._scattered_ids and not has_new_sources:
            self._inputs.set_fetch_specs(self._inputs.fetch_specs)
            return
        self._scattered_ids = update_ids
        listed_indices = reducer.list_input_chunks() if reducer else []
        chunk_bytes = self.update_bytes / self._chunk_count
        fetch_specs = {}
        for site, update_id in update_ids.items():
            if site != self._key:
                object_id = self._aggregation.get_object_id(update_id)
                chunks = self._inputs.get_chunks(object_id)
                indices = listed_indices if listed_ids.get(site) == update_id else assignment.owned_chunks
                backups: Iterable[int] = self._input_backups.get(site, ())
                if reducer and listed_ids.get(site) == update_id and self._state.members.group_count == 1:
                    backups = reducer.merge.difference.chunks.find_missing(backups)
                sources = dict.fromkeys([*indices, *backups], site)
                fetch_specs[object_id] = FetchSpec(Priority.UPDATES, chunks, sources, chunk_bytes)
        if reducer is not None:
            fetch_specs.update(reducer.fetch_specs)
        self._inputs.set_fetch_specs(fetch_specs)

    def _list_lost_updates(self, announcements: Announcements) -> tuple[bytes, ...]:
        if (reducer := self._reducer) is None:
            return ()
        announced_ids = {item.update_id for item in announcements.values() if item}
        if not (updates := [item for item in reducer.merge.group_updates if item.update_id not in announced_ids]):
            return ()
        indices = reducer.list_input_chunks()
        incomplete_sites = self._aggregation.list_incomplete_sites()
        return tuple(
            update.update_id
            for update in updates
            if update.signer in incomplete_sites
            or not self._inputs.get_chunks(self._aggregation.get_object_id(update.update_id)).has_chunks(indices)
        )

    def _seal_updates(self, updates: tuple[UpdateHeader, ...], assignment: Assignment, max_distance: float) -> None:
        """Step 3, seal: another list is another merge, which reuses the inputs and partial sums that it shares."""
        if self._reducer is not None and self._reducer.merge.has_updates(updates):
            self._reducer.merge.set_max_distance(max_distance)
            return
        state = self._state
        services = self._services
        list_id = compute_list_id(state, updates, self._aggregation.scale)
        merge_id = compute_attempt_id(list_id, self._attempt)
        merge = Merge(
            state, updates, list_id, self._attempt, self._replace_difference(merge_id), self._inputs, services
        )
        reducer = self._aggregation.create_reducer(merge)
        reducer.merge.set_max_distance(max_distance)
        reducer.set_assignment(assignment)
        self._replace_reducer(reducer)

    def _replace_difference(self, merge_id: bytes) -> Difference:
        scratch = self._services.workspace.get_difference_scratch()
        chunk_bytes = self.update_bytes / self._chunk_count
        previous = self._difference
        self._difference = difference = Difference(
            merge_id, self._state.model_hash, ChunkSet(scratch), chunk_bytes, self._difference_capacity
        )
        if previous is not None and self._aggregation.merged_encoding == "lossless":
            # Such chunks are not kept, and differ in most of their bits.
            previous.chunks.release_chunks()
        elif previous is not None:
            difference.supersede(previous, ChunkSet(scratch), 2 * self._store.files.layout.chunk_size)
        self._services.differences.add_difference(self.round_number, difference)
        return difference

    def _replace_reducer(self, reducer: Reducer | None) -> None:
        self._reduce_job.cancel()
        self._reducer = reducer
        self._scattered_ids = None

    def _reduce_chunks(self) -> None:
        """Step 4, reduce. A peer without the base model catches up first."""
        if self._reducer and self._reduce_job.is_idle and (base := self._store.get_model(self._state.model_hash)):
            self._reduce_job.start(self._reducer.reduce_chunks(base))

    def _gather_model(self, directive: Directive | None, is_catching_up: bool) -> None:
        self.gather.check_download()
        if directive is not None and directive.model is not None:
            self.gather.obtain_model(directive.model, directive.sealed_updates, is_catching_up=is_catching_up)
        elif self._reducer is not None and self._aggregation.can_gather:
            merge = self._reducer.merge
            # While the merge waits for this site's submission, the gather must not take the only cores from it.
            is_submitting = self.own_update.is_streaming and any(update.signer == self._key for update in merge.updates)
            if not is_submitting or self._services.context.runtime.thread_count > tuning.COMPUTE_THREAD_COUNT_RANGE[0]:
                self.gather.start_merge(merge)

    def _prepare_buffers(self, assignment: Assignment) -> None:
        """Prepare the buffers once the base model is held, so that a catch-up gets the disk space first."""
        state = self._state
        if self._is_prepared or self._reducer or not state.is_training or not self._store.get_model(state.model_hash):
            return
        self._is_prepared = True
        # Until this peer has reported the base model, the leader gives it no chunks.
        if assignment.plan_inputs != (state.owner_weights, ()):
            assignment = Assignment(state.members, self._key, self._chunk_count, state.owner_weights, ())
        group_size = len(state.members.get_group(state.members.get_group_index(self._key)))
        owned_bytes = self.update_bytes * len(assignment.owned_chunks) // self._chunk_count
        # An owner stores its own partial sums, and pulls the other groups' for one in `group_count` of its chunks.
        group_count = state.members.group_count
        sum_count = len(assignment.owned_chunks) + (group_count - 1) * len(assignment.combined_chunks)
        sum_bytes = sum_count * estimate_sum_bytes(self._store.files.layout) if group_count > 1 else 0
        # The scratch keeps the quantized chunks of other owners, unless they are in a difference file.
        encoding = self._aggregation.merged_encoding
        keeps_all_chunks = encoding != "lossless" and not self._difference_capacity
        merged_bytes = estimate_update_size(self._store.files.layout, encoding)
        if state.settings.secure_aggregation:
            merged_owned_bytes = merged_bytes * len(assignment.owned_chunks) // self._chunk_count
        else:
            merged_owned_bytes = owned_bytes
        backup_count = sum(map(len, assignment.list_input_backups(state.settings).values()))
        backup_bytes = self.update_bytes * backup_count // self._chunk_count
        expected_sizes = BufferSizes(
            update_bytes=0 if self.own_update.was_announced else self.update_bytes,
            input_bytes=owned_bytes * (group_size - 1) + backup_bytes + sum_bytes,
            difference_bytes=merged_bytes if keeps_all_chunks else merged_owned_bytes + backup_bytes,
        )
        sizes = self._aggregation.prepare_round(expected_sizes)
        self._prepare_job.start(self._services.workspace.prepare_round(sizes, self._difference_capacity))
