"""A round with secure aggregation: the plain steps on masked updates, with the list's decision before the gather.

| Step | What changes |
|---|---|
| Submit | The update is staged at the site, and its header has the amplitudes that the leader's scale follows |
| Scatter | Owners pull masked codes, and every member of the group pulls its shares of the site's seeds |
| Reduce | Owners add the masked chunks, and copy and save the sums. After the decision they unmask them |
"""

import logging
from collections.abc import Hashable, Iterable

import msgspec
from nacl.public import PrivateKey

from swarmledger.ledger.entry import MaskedList, UpdateHeader
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.masking.ring import RoundRing, has_format_2_scale
from swarmledger.masking.seeds import Keyring
from swarmledger.masking.sketches import apply_sketch_pad
from swarmledger.merge.ring.scale import decode_scale
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.requests import SeedRequest, SharesRequest
from swarmledger.round.aggregation import Announcements
from swarmledger.round.inputs import Inputs
from swarmledger.round.merge import Merge
from swarmledger.round.secure.backup import MaskedSumBackup
from swarmledger.round.secure.reduce import MaskedReducer, MaskedRound
from swarmledger.round.secure.seeds import SeedExchange, compute_masked_id
from swarmledger.round.secure.site_masks import MaskCheck, PairMasks
from swarmledger.round.secure.update import StagedSubmission, UpdatePublisher, is_staged_as_delta
from swarmledger.round.services import RoundServices
from swarmledger.round.submit import Submission
from swarmledger.round.workspace import BufferSizes
from swarmledger.storage.scratch import Scratch

logger = logging.getLogger(__name__)


class MaskedAggregation:
    """A member's `Aggregation`. It serves its update only masked, and each scale under a self seed of its own."""

    def __init__(
        self,
        history: History,
        detector: FailureDetector,
        masking_key: PrivateKey | None,
        inputs: Inputs,
        services: RoundServices,
    ) -> None:
        self._state = state = history.state
        self._history = history
        self._detector = detector
        self._services = services
        layout = services.store.files.layout
        key = services.signer.key
        self._ring = ring = RoundRing(state, layout)
        self.update_bytes = ring.codec.payload_bytes
        self.merged_encoding = state.settings.merged_encoding
        self.scale = b""
        keyring = Keyring(services.signer, state, services.context.runtime.create_token, masking_key)
        self._seeds = SeedExchange(
            key, state.round + 1, keyring, self._get_decided_list, services.client, services.context
        )
        self._round = MaskedRound(
            state=state,
            key=key,
            ring=ring,
            inputs=inputs,
            seeds=self._seeds,
            get_decided_list=self._get_decided_list,
            get_stored_plan_id=self._get_stored_plan_id,
        )
        mask_check = MaskCheck(key, history, layout.chunk_count, services.kernel_health)
        mask_scratch = services.workspace.get_mask_scratch(ring.narrowest_codec.payload_bytes)
        self._pair_masks = PairMasks(keyring, mask_scratch, ring, mask_check)
        self._can_mask = masking_key is not None or key not in state.masking_keys_by_member
        self._mask_job = services.context.create_job()
        self._publisher = UpdatePublisher(ring, keyring, self._pair_masks, self._seeds, inputs, services)
        self._backup = MaskedSumBackup(state.round + 1, inputs, self._seeds, services)
        self._reducer: MaskedReducer | None = None
        """The last reducer that was created at the current scale."""
        self._lagging_since: dict[bytes, float] = {}
        """By plan ID, since when the other members' files have sufficed while this peer's save was pending."""
        self._unsaved_plan_ids: set[bytes] = set()
        """The plans that this peer reports as stored, although it holds them only in memory so far."""

    @property
    def is_encoding_known(self) -> bool:
        return bool(self.scale)

    @property
    def can_gather(self) -> bool:
        return self._get_decided_list() is not None

    @property
    def stored_plan_id(self) -> bytes | None:
        if (reducer := self._reducer) is None or not reducer.has_masked_sums:
            return None
        is_stored = reducer.plan_id in self._backup.saved_plan_ids or reducer.plan_id in self._unsaved_plan_ids
        return reducer.plan_id if is_stored else None

    def apply_directive(self, directive: Directive) -> Directive:
        """A decided list overrides the directive of a leader that has not learned of it."""
        if (decided := self._get_decided_list()) is not None:
            if has_format_2_scale(decided):
                # No member stores a sum for this list, so the leader finds it unrecoverable.
                return msgspec.structs.replace(directive, updates=(), predicted_updates=(), scale=self.scale)
            directive = msgspec.structs.replace(directive, updates=decided.updates, scale=decided.scale)
        if directive.scale and directive.scale != self.scale:
            self.scale = directive.scale
            self.update_bytes = self._ring.get_codec(decode_scale(self.scale)).payload_bytes
            self._reducer = None
        return directive if self.scale else msgspec.structs.replace(directive, predicted_updates=())

    def create_submission(self, member_name: str, sample_count: int, scratch: Scratch) -> Submission:
        services = self._services
        return StagedSubmission(member_name, sample_count, scratch, self._ring, services)

    def get_object_id(self, update_id: bytes) -> bytes:
        return compute_masked_id(update_id, self.scale)

    def publish_update(self, submission: Submission) -> None:
        assert isinstance(submission, StagedSubmission) and self._can_mask
        if self.scale:
            object_id = self.get_object_id(submission.update_id)
            self._publisher.publish_update(submission, object_id, self._ring.decode_scale(self.scale))

    def finish_update(self, submission: Submission, header: UpdateHeader) -> UpdateHeader:
        """Blind the hashes and the sketch, which would let a member confirm a guess of the update."""
        signer = self._services.signer
        return msgspec.structs.replace(
            header,
            update_hash=signer.blind_hash(header.round, header.update_hash),
            manifest_hash=signer.blind_hash(header.round, header.manifest_hash),
            sketch=apply_sketch_pad(signer, header),
        )

    def create_reducer(self, merge: Merge) -> MaskedReducer:
        self._reducer = MaskedReducer(merge, self.scale, self._round)
        return self._reducer

    def advance_round(self, announcements: Announcements) -> None:
        sites = {self.get_object_id(item.update_id): key for key, item in announcements.items() if item}
        reducer = self._reducer
        self._publisher.require_chunks(reducer.list_unadded_chunks() if reducer else [])
        if reducer is not None:
            self._publisher.free_chunks(reducer.list_summed_chunks)
        self._publisher.advance_upload()
        self._seeds.fetch_shares(sites | (reducer.listed_sites if reducer else {}))
        if reducer is not None:
            self._backup.save_plan(reducer.plan_id, reducer.listed_sites, reducer.masked_sum_id, reducer.held_chunks)
            self._review_pending_save(reducer)
            if reducer.free_inputs():
                context = self._services.context
                for scratch in (self._services.workspace.input_scratch, self._pair_masks.scratch):
                    context.tasks.start_task(context.runtime.run_blocking(scratch.discard_unused_file))

    def list_incomplete_sites(self) -> list[Key]:
        """An update has not arrived until its shares have."""
        listed_sites = self._reducer.listed_sites if self._reducer else {}
        return [key for object_id, key in listed_sites.items() if object_id not in self._seeds.held]

    def list_chunk_counts(self) -> Iterable[tuple[Hashable, int]]:
        return self._backup.list_chunk_counts()

    def prepare_round(self, expected_sizes: BufferSizes) -> BufferSizes:
        """This site's update is staged without loss. The delta of a typical step has a third of its size."""
        if self._can_mask:
            self._mask_job.start(self._pair_masks.precompute_masks(self._services.context.runtime))
        layout = self._services.store.files.layout
        staged_bytes = layout.data_size // (3 if is_staged_as_delta(layout) else 1)
        return expected_sizes._replace(update_bytes=staged_bytes if expected_sizes.update_bytes else 0)

    async def serve_seeds(self, source: Key, request: SeedRequest, timeout_seconds: float) -> object:
        if isinstance(request, SharesRequest):
            return await self._seeds.serve_shares(source, request, timeout_seconds)
        return await self._seeds.serve_release(request, timeout_seconds)

    def close(self, *, is_committed: bool) -> None:
        self._mask_job.cancel()
        self._publisher.close()
        self._backup.close(is_committed=is_committed)
        self._seeds.fetch_shares({})

    def _review_pending_save(self, reducer: MaskedReducer) -> None:
        """A slow disk holds the decision for one failure timeout after the other members' files suffice.

        The first holder of a sum that reports an unsaved plan has seen the report of one that saved it. So every sum
        and enough shares survive a power loss of all members.
        """
        plan_id, now = reducer.plan_id, self._services.context.get_time()
        if plan_id in self._backup.saved_plan_ids or plan_id in self._unsaved_plan_ids:
            return
        if not (reducer.has_masked_sums and not self.list_incomplete_sites() and reducer.is_stored_by_others()):
            self._lagging_since.pop(plan_id, None)
        elif now > self._lagging_since.setdefault(plan_id, now) + self._detector.timeout_seconds:
            logger.warning("round %d proceeds without the masked sums on this site's slow disk", self._state.round + 1)
            self._unsaved_plan_ids.add(plan_id)

    def _get_decided_list(self) -> MaskedList | None:
        state = self._history.state
        return state.masked_list if state.round == self._state.round else None

    def _get_stored_plan_id(self, member: Key) -> bytes | None:
        seen = self._detector.online.get(member)
        return seen.status.stored_plan_id if seen else None
