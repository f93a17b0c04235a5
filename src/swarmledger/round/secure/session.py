"""A round with secure aggregation: the plain steps on masked updates, with the list's decision before the gather.

| Step | What changes |
|---|---|
| Submit | The update is staged at the site, and its header has the amplitudes that the leader's scale follows |
| Scatter | Owners pull masked codes, and every member of the group pulls its shares of the site's seeds |
| Reduce | Owners add the masked chunks, and copy and save the sums. After the decision they unmask them |
"""

import functools
from collections.abc import Mapping

import msgspec

from swarmledger.archive.differences import Difference
from swarmledger.archive.download import Download
from swarmledger.ledger.entry import Entry, MaskedList, UpdateHeader
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.secret_sharing import SECRET_SIZE
from swarmledger.masking.seeds import Keyring
from swarmledger.merge.codecs import create_codec
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import (
    Announcement,
    Directive,
    MergeProgress,
    SeedRequest,
    SharesRequest,
    compute_plan_id,
)
from swarmledger.round.assignment import Assignment
from swarmledger.round.secure.backup import MaskedSumBackup
from swarmledger.round.secure.masks import PairMasks
from swarmledger.round.secure.reduce import MaskedReducer
from swarmledger.round.secure.seeds import SeedExchange, compute_masked_id
from swarmledger.round.secure.update import MaskedChunks, StagedSubmission
from swarmledger.round.session import RoundServices, RoundSession
from swarmledger.round.submit import Submission
from swarmledger.runtime.tasks import Job
from swarmledger.storage.scratch import Scratch


class SecureSession(RoundSession):
    """A member's session. It serves its update only masked, and each scale under a self seed of its own."""

    _reducer: MaskedReducer | None

    def __init__(self, history: History, detector: FailureDetector, services: RoundServices) -> None:
        state, layout = history.state, services.store.files.layout
        self._ring = ring = RoundRing(state, layout)
        super().__init__(state, create_codec(layout, "int8", "mean", None, b""), ring.payload_bytes, services)
        keyring = Keyring(services.signer, state, services.runtime.create_token)
        self._history = history
        self._detector = detector
        self._seeds = SeedExchange(
            self._key,
            self.round_number,
            keyring,
            self._get_decided_list,
            services.client,
            services.tasks,
            services.on_change,
        )
        self._mask_scratch = services.workspace.get_mask_scratch()
        self._pair_masks = PairMasks(keyring, self._mask_scratch, ring)
        self._mask_job = Job(services.tasks, services.on_change)
        self._backup = MaskedSumBackup(self.round_number, self._inputs, self._seeds, services)
        self._listed_ids: dict[bytes, Key] = {}
        self._plan_id = b""

    @property
    def stored_plan_id(self) -> bytes | None:
        has_sums = self._reducer is not None and self._reducer.has_masked_sums
        is_saved = self._plan_id in self._backup.saved_plan_ids
        return self._plan_id if has_sums and is_saved else None

    def sign_update(self, submission: Submission, header: UpdateHeader) -> None:
        """The hashes of the plain bytes would let a member confirm a guess of the update."""
        blind_hash = functools.partial(self._services.signer.blind_hash, self.round_number)
        hashes = {"update_hash": blind_hash(header.update_hash), "manifest_hash": blind_hash(header.manifest_hash)}
        super().sign_update(submission, msgspec.structs.replace(header, **hashes))

    def advance(
        self, directive: Directive | None, announcements: Mapping[Key, Announcement | None], is_catching_up: bool
    ) -> None:
        """A decided list overrides the directive of a leader that has not learned of it."""
        if directive is not None:
            if (decided := self._get_decided_list()) is not None:
                directive = msgspec.structs.replace(directive, updates=decided.updates, scale=decided.scale)
            self._set_scale(directive.scale or self._scale)
        announcements = announcements if self._scale else {}
        super().advance(directive, announcements, is_catching_up)
        announced_ids = {self._get_object_id(item.update_id): key for key, item in announcements.items() if item}
        self._seeds.fetch_shares(announced_ids | self._listed_ids)
        if (reducer := self._reducer) is not None:
            self._backup.save_plan(self._plan_id, self._listed_ids, reducer.masked_sum_id, reducer.held_chunks)

    def close(self, entry: Entry | None, *, has_next_merge: bool) -> Download | None:
        self._mask_job.cancel()
        self._backup.close(is_committed=entry is not None)
        self._seeds.fetch_shares({})
        return super().close(entry, has_next_merge=has_next_merge)

    async def serve_seeds(self, source: Key, request: SeedRequest, timeout_seconds: float) -> object:
        if isinstance(request, SharesRequest):
            return await self._seeds.serve_shares(source, request, timeout_seconds)
        return await self._seeds.serve_release(request, timeout_seconds)

    def describe_progress(self) -> MergeProgress | None:
        """An update has not arrived until its shares have."""
        if (progress := super().describe_progress()) is None:
            return None
        indices = self._state.members.indices
        missing = {indices[key]: 1 for object_id, key in self._listed_ids.items() if object_id not in self._seeds.held}
        inputs = missing | {index: max(percent, missing.get(index, 0)) for index, percent in progress.inputs.items()}
        return msgspec.structs.replace(progress, inputs=inputs)

    def _get_decided_list(self) -> MaskedList | None:
        state = self._history.state
        return state.masked_list if state.round == self._state.round else None

    def _set_scale(self, scale: bytes) -> None:
        if scale != self._scale:
            self._reduce_job.cancel()
            self._scale, self._reducer, self._scattered_ids, self._listed_ids = scale, None, None, {}
            if self._submission is not None:
                self._announce_submission(self._submission)
                if self.update is not None:
                    self._upload.start_measurement()

    def _create_submission(self, name: str, sample_count: int, scratch: Scratch) -> Submission:
        return StagedSubmission(
            name,
            sample_count,
            scratch,
            self._ring,
            self._scale,
            self._mask_scratch,
            self._store,
            self._services.runtime,
        )

    def _get_object_id(self, update_id: bytes) -> bytes:
        return compute_masked_id(update_id, self._scale)

    def _publish_update(self, submission: Submission) -> None:
        assert isinstance(submission, StagedSubmission)
        if self._scale and (object_id := self._get_object_id(submission.update_id)) not in self._seeds.held:
            self_seed, scale = self._services.runtime.create_token(SECRET_SIZE), self._ring.decode_scale(self._scale)
            self._seeds.share_seeds(object_id, self_seed)
            self._inputs.add_object(object_id, MaskedChunks(submission, scale, self_seed, self._pair_masks))

    def _count_update_bytes(self, submission: Submission) -> int:
        return self._ring.payload_bytes

    def _create_reducer(self, updates: tuple[UpdateHeader, ...], difference: Difference) -> MaskedReducer:
        reducer = MaskedReducer(
            self._state,
            self._key,
            updates,
            difference,
            self._inputs,
            self._codec,
            self._store,
            self._services.runtime,
            self._ring,
            self._scale,
            self._seeds,
        )
        self._listed_ids = {self._get_object_id(update.update_id): update.signer for update in reducer.group_updates}
        return reducer

    def _scatter_updates(self, announcements: Mapping[Key, Announcement | None], assignment: Assignment) -> None:
        if (reducer := self._reducer) is not None:
            decided, online = self._get_decided_list(), self._detector.online
            plan_inputs = (decided.owner_weights, decided.excluded_owners) if decided else assignment.plan_inputs
            self._plan_id = compute_plan_id(reducer.difference.merge_id, *plan_inputs)
            if decided is not None:
                reducer.find_missing_sums(
                    decided, lambda key: key in online and online[key].status.stored_plan_id == self._plan_id
                )
                self._scattered_ids = None
        super()._scatter_updates(announcements, assignment)

    def _predict_updates(self, announcements: Mapping[Key, Announcement | None]) -> tuple[UpdateHeader, ...]:
        """The gather waits for the list's decision, so a predicted list would gain nothing."""
        return ()

    def _list_input_chunks(self, assignment: Assignment, is_sealed: bool) -> list[int]:
        return self._reducer.added_chunks if self._reducer and self._get_decided_list() else assignment.owned_chunks

    def _start_gather(self) -> None:
        if self._get_decided_list() is not None:
            super()._start_gather()

    def _start_preparation(self, update_bytes: int, input_bytes: int, difference_bytes: int) -> None:
        staged_bytes = self._store.files.layout.data_size if update_bytes else 0
        super()._start_preparation(staged_bytes, input_bytes, self.update_bytes * 2 // 3)
        self._mask_job.start(self._pair_masks.precompute_masks(self._services.runtime))
