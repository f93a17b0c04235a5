"""This site's update in one round, from the trainer's request until the owners have pulled it."""

import asyncio
import contextlib
from collections.abc import Iterator, Mapping

from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.narrow_updates import FULL_CODE_BITS, allows_narrow_updates
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.merge.codecs.sizes import estimate_code_bit_fraction
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.reports import Announcement, UploadProfile
from swarmledger.round.aggregation import Aggregation
from swarmledger.round.narrow_submission import NarrowSubmission
from swarmledger.round.services import RoundServices
from swarmledger.round.submit import Submission
from swarmledger.round.upload import Upload
from swarmledger.transfer.pacer import compute_rank
from swarmledger.transport.network import Payload
from swarmledger.transport.rpc import BulkReply, RpcError


class OwnUpdate:
    """At most one submission is announced at a time. `header` is set only for the announced one."""

    def __init__(self, state: StudyState, aggregation: Aggregation, services: RoundServices) -> None:
        self.header: UpdateHeader | None = None
        """The signed header."""
        self.receiving_count = 0
        """The number of trainer requests whose body is being read."""
        self.was_announced = False
        """Whether any submission of this round has been announced."""
        self._state = state
        self._aggregation = aggregation
        self._services = services
        self._submission: Submission | None = None
        self._owners: Mapping[int, Key] = {}
        self._upload = self._create_upload()
        self._announced_at: float | None = None
        self._sealed_at: float | None = None

    @property
    def announcement(self) -> Announcement | None:
        if (submission := self._submission) is None:
            return None
        return Announcement(submission.update_id, submission.sample_count, submission.min_matrix_distance)

    @property
    def is_streaming(self) -> bool:
        """Whether the announced update is still arriving from the trainer."""
        return self._submission is not None and self.header is None

    @property
    def upload_remaining_fraction(self) -> float:
        return self._upload.remaining_fraction if self._submission else 0.0

    def estimate_upload_seconds(self) -> float:
        """Return the time until the owners have the announced update."""
        if self._submission is None:
            return 0.0
        byte_count = self._aggregation.update_bytes
        if isinstance(self._submission, NarrowSubmission):
            byte_count -= (FULL_CODE_BITS - self._submission.code_bits) * self._estimate_code_bit_bytes()
        return self._upload.estimate_remaining_seconds(byte_count, self._services.context.get_time())

    def describe_upload(self) -> UploadProfile | None:
        """Return what the next round's allocation of narrow updates needs. Call at the end of the round."""
        bandwidth = self._services.bandwidth
        if not (allows_narrow_updates(self._state) and bandwidth.capacity):
            return None
        lead_seconds = 0.0
        if self._announced_at is not None:
            lead_seconds = max(0.0, (self._sealed_at or self._services.context.get_time()) - self._announced_at)
        rates = bandwidth.upload_rate or bandwidth.capacity, bandwidth.capacity
        return UploadProfile(self._aggregation.update_bytes, self._estimate_code_bit_bytes(), lead_seconds, *rates)

    def apply_directive(self, directive: Directive) -> None:
        """Replace a narrow update that the leader refuses. Its header keeps the `update_hash`."""
        if directive.sealed_updates and self._sealed_at is None:
            self._sealed_at = self._services.context.get_time()
        submission = self._submission
        if directive.refuses_narrow_updates and isinstance(submission, NarrowSubmission) and self.header is not None:
            self.sign_update(submission.fallback, submission.create_fallback_header(self.header))

    @contextlib.contextmanager
    def open_submission(self, sample_count: int) -> Iterator[Submission]:
        """Unless `sign_update` takes the submission, it is withdrawn at the end of the block.

        Only the round's first attempt is announced while it is read, so that a trainer which keeps failing does not
        make the owners pull one update after another.
        """
        services = self._services
        name = self._state.members.get_member(services.signer.key).name
        submission = self._aggregation.create_submission(name, sample_count, services.workspace.take_update_scratch())
        self.receiving_count += 1
        log_phase(self._state.round + 1, "started")
        if not self.was_announced:
            self._announce_submission(submission)
        services.context.on_change()
        try:
            yield submission
        finally:
            self.receiving_count -= 1
            if self.header is None or self._submission is not submission:
                self._withdraw_submission(submission)
            services.context.on_change()

    def sign_update(self, submission: Submission, header: UpdateHeader) -> None:
        if self._submission is not submission:
            self._announce_submission(submission)
        self.header = self._services.signer.sign_record(self._aggregation.finish_update(submission, header))
        self._upload.start_measurement()
        log_phase(self._state.round + 1, "submitted")

    def set_owners(self, owners: Mapping[int, Key]) -> None:
        self._owners = owners
        self._upload.set_owners(owners)

    def restart_upload(self) -> None:
        """Publish the announced update again, after the aggregation's scale has changed."""
        if self._submission is not None:
            self._announce_submission(self._submission)
            if self.header is not None:
                self._upload.start_measurement()

    def withdraw_if_corrupt(self) -> None:
        if self._submission is not None and self.header is not None and self._submission.chunks.has_lost_chunks:
            if self._submission.chunks.has_corrupt_memory:
                self._services.kernel_health.record_mismatch("a chunk of this site's update changed in memory")
            self._withdraw_submission(self._submission)

    def close(self) -> None:
        """A submission that is still being read is withdrawn by its own request."""
        if self._submission is not None and self.header is not None:
            self._withdraw_submission(self._submission)

    def has_object_id(self, object_id: bytes) -> bool:
        return self._submission is not None and object_id == self._aggregation.get_object_id(self._submission.update_id)

    async def pace_reply(self, reply: BulkReply, recipient: Key, indices: list[int], byte_count: int) -> BulkReply:
        """Wait for the link's send budget, and return `reply` so that sending it counts as progress of the upload.

        On a slow link the requests of all owners can queue for longer than a call waits. Such a request is refused,
        and its owner repeats it, because a reply to an abandoned call would use the link in vain.
        """
        upload = self._upload
        timeout_seconds = self._services.context.get_timeout_seconds()
        try:
            async with asyncio.timeout(timeout_seconds):
                rank = compute_rank(indices[0], self._state.members)
                await self._services.pacer.acquire_update_budget(rank, byte_count)
        except TimeoutError:
            raise RpcError(
                f"the link had no capacity for the chunks {indices} within {timeout_seconds:.1f} s"
            ) from None

        async def send_update_chunks() -> tuple[object, Payload]:
            header, payload = await reply.produce()
            was_uploading = bool(upload.remaining_fraction)
            upload.record_sent_chunks(indices, recipient, len(payload), self._services.context.get_time())
            if was_uploading and not upload.remaining_fraction:
                log_phase(self._state.round + 1, "uploaded")
            return header, payload

        return BulkReply(send_update_chunks)

    def _estimate_code_bit_bytes(self) -> int:
        return int(self._aggregation.update_bytes * estimate_code_bit_fraction(self._services.store.files.layout))

    def _create_upload(self) -> Upload:
        services = self._services
        chunk_count = services.store.files.layout.chunk_count
        upload = Upload(services.signer.key, chunk_count, services.bandwidth, services.pacer.count_other_bytes)
        upload.set_owners(self._owners)
        return upload

    def _announce_submission(self, submission: Submission) -> None:
        self._submission = submission
        self._announced_at = self._announced_at or self._services.context.get_time()
        self.was_announced = True
        self._aggregation.publish_update(submission)
        self._upload = self._create_upload()

    def _withdraw_submission(self, submission: Submission) -> None:
        if self._submission is submission:
            self._upload.finish_measurement()
            self._submission = None
            self.header = None
        submission.chunks.mark_final()
        self._services.workspace.return_update_scratch(submission.scratch)
