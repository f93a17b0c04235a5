"""Stores the records that wait for an entry, and exchanges them with the other members.

A site stores its own records on a majority (`peer/own_records.py`). Every peer also pulls from the neighbor that has
the newest records, so they spread along the grid. Those pulls are paced, and each carries all changes since the
previous one. A flood of approvals therefore makes the batches larger, and not more frequent.

Whoever depends on every acknowledged record reads from enough members to meet each majority: a disk before it signs or
votes again, a leader before it builds an entry, and a returning member before it serves a learner.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Iterable

import msgspec

from swarmledger import tuning
from swarmledger.errors import TransientError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import MAX_ENTRY_EVALUATION_COUNT, Evaluation, check_evaluation
from swarmledger.ledger.governance import Proposal, SignedApprovals, compute_proposal_id
from swarmledger.ledger.settings import DEFAULT_MAX_GROUP_SIZE
from swarmledger.ledger.signing import Key, verify_record
from swarmledger.peer.evaluation_handover import EvaluationHandover
from swarmledger.peer.evaluation_transfer import EvaluationTransfer
from swarmledger.peer.record_quorum import NO_RECORDS, RecordQuorum, Reports
from swarmledger.peer.stepper import Stepper
from swarmledger.protocol.changes import select_changes
from swarmledger.protocol.messages import LeaderReport, ProposalRecords, RecordReport, SequenceReservation
from swarmledger.protocol.proposals import (
    PendingProposals,
    PendingRecord,
    get_evaluation_id,
    has_read_quorum,
    list_records,
)
from swarmledger.replica.entry_builder import EntryBuilder
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import TRANSIENT_ERRORS, Job
from swarmledger.storage.data_directory import (
    APPROVALS_PREFIX,
    CONFIRMABLE_INCARNATION_NAME,
    EVALUATION_PREFIX,
    MEMBERSHIP_ROUND_NAME,
    PROPOSAL_PREFIX,
    REBOOTED_INCARNATION_NAME,
    RECOVERED_INCARNATION_NAME,
    UNREAD_RECORDS_NAME,
    StoredState,
)
from swarmledger.storage.disk import is_disk_full
from swarmledger.transport.rpc import Rpc, RpcError

_RESERVATION_PREFIX = "reservation/"


class Gossip:
    """The only writer of `pending`. A record is durable before it is used or acknowledged.

    `on_change` gets whether the learners have changed.
    """

    def __init__(
        self,
        stored: StoredState,
        replica: Replica,
        rpc: Rpc,
        context: TaskContext,
        stepper: Stepper,
        request_link: Callable[[Key, bool], None],
        on_change: Callable[[bool], None],
    ) -> None:
        self._key = key = replica.key
        self._history = stored.history
        self.database = stored.database
        self._replica = replica
        self._detector = replica.detector
        self._rpc = rpc
        self._context = context
        self._stepper = stepper
        self._on_change = on_change
        reservations = stored.database.read_values(_RESERVATION_PREFIX, SequenceReservation)
        self.pending = PendingProposals(
            stored.history, [*stored.approval_records, *stored.proposals, *stored.evaluations, *reservations]
        )
        # A history that has skipped to a checkpoint since does not list that round.
        if membership_round := stored.database.read_value(MEMBERSHIP_ROUND_NAME, int):
            for committed in stored.database.read_entries(membership_round, membership_round):
                self.pending.add_entry_records(committed.entry)
        self.handover = EvaluationHandover(
            key, stored.history, self.pending, rpc, context, lambda: replica.environment.get_linked_keys()
        )
        self.transfer = EvaluationTransfer(
            replica, self.pending, rpc, context, self.store_marked_records, lambda: on_change(True)
        )
        self.quorum = RecordQuorum(replica, rpc, context, request_link, lambda: self.create_report(key))
        self._store_lock = asyncio.Lock()
        self._unstored: dict[object, ProposalRecords] = {}
        self._sync_job, self._read_job = Job(context.tasks), context.create_job()
        self._pulled_at: dict[int, float] = {}
        self._synchronized_inputs: object = None
        """The reports and the digest with which no source had other records."""
        self._recovered_incarnation = stored.database.read_value(RECOVERED_INCARNATION_NAME, bytes)
        """The incarnation for which this disk has read all records."""
        self._confirmable_incarnation = stored.database.read_value(CONFIRMABLE_INCARNATION_NAME, bytes)
        self._rebooted_incarnation = stored.database.read_value(REBOOTED_INCARNATION_NAME, bytes)
        self._has_unread_records = bool(stored.database.read_value(UNREAD_RECORDS_NAME, bool))
        self._approvals_read_at = -math.inf
        self._leader_pull_keys: set[Key] = set()

    @property
    def has_records(self) -> bool:
        """Whether this disk holds every acknowledged record that the site has stored, also on a former disk."""
        return self.may_sign and not self._has_unread_records

    @property
    def may_sign(self) -> bool:
        """Whether this disk holds those of the records that a new one could fail to supersede."""
        voter = self._replica.voter
        is_recovered = voter.is_trusted or voter.state.incarnation == self._recovered_incarnation
        return is_recovered and voter.distrust_cause is None

    @property
    def has_only_rebooted(self) -> bool:
        """Whether only reboots have happened to this disk since it read all records."""
        voter = self._replica.voter
        return voter.state.incarnation == self._rebooted_incarnation and voter.distrust_cause is None

    @property
    def may_serve_learners(self) -> bool:
        """The members may have withdrawn a learner's approval while this peer had no quorum."""
        quorum = self._replica.quorum
        return quorum.has_quorum and self._approvals_read_at >= quorum.gained_at

    def get_deadline(self) -> float:
        is_reading = self._is_read_due() or self._list_leader_sources()
        if is_reading or self._synchronized_inputs != self._get_sync_inputs() or not self.handover.is_complete:
            return -math.inf
        return -math.inf if self.transfer.is_due else math.inf

    def start_jobs(self) -> None:
        now = self._context.get_time()
        if self._synchronized_inputs != (inputs := self._get_sync_inputs()) and self._choose_sync_source(()) is None:
            self._synchronized_inputs = inputs
        if self._synchronized_inputs != inputs and self._sync_job.is_idle:
            expired_at = now - self._detector.timeout_seconds
            self._pulled_at = {digest: time for digest, time in self._pulled_at.items() if time > expired_at}
            if source := self._choose_sync_source(self._pulled_at):
                self._pulled_at[self._detector.online[source].progress.proposal_digest] = now
                self._sync_job.start(self._pull_records(source))
        self.handover.start_job()
        if self._read_job.is_idle and self._is_read_due():
            self._read_job.start(self._read_records(is_approvals_only=self.has_records))
        if leadership := self._replica.election.leadership:
            for key in self._list_leader_sources()[: DEFAULT_MAX_GROUP_SIZE - len(self._leader_pull_keys)]:
                self._leader_pull_keys.add(key)
                self._context.tasks.start_task(self._pull_for_ballot(leadership.builder, key))

    async def confirm_records(self) -> bool:
        """Take the statement that this disk was not rolled back. Return False if it is known to lack records."""
        if (incarnation := self._replica.voter.state.incarnation) == self._confirmable_incarnation:
            await self._store_recovered_incarnation(incarnation, has_unread_records=self._has_unread_records)
        return self.may_sign

    def request_leader_report(self) -> None:
        """A site waits until no entry can ignore its approval record."""
        if (leadership := self._replica.election.leadership) is not None:
            leadership.is_first_ballot_required = True
            self._stepper.wake()

    def create_report(self, caller: Key) -> RecordReport:
        self.transfer.follow_directive()
        leadership, leader_report = self._replica.election.leadership, None
        # An earlier vote for other members would keep its voter from counting as a holder until the instance ends.
        if leadership is not None and leadership.has_earlier_vote:
            self.request_leader_report()
        if leadership is not None and leadership.builder.has_all_approvals and leadership.is_first_ballot:
            directive, entry = leadership.directive, leadership.directive.entry
            leader_report = LeaderReport(
                leadership.prepare.ballot,
                has_value=directive.value is not None,
                proposals=entry.proposals if entry else (),
                pinned_rounds=entry.pinned_rounds if entry else None,
            )
        return RecordReport(
            self._replica.voter.create_report(),
            self.has_records,
            self.pending.digest,
            self.pending.approval_digest,
            self.pending.get_last_sequence(caller),
            leader_report,
            self._find_membership_round(),
        )

    def list_deferred_ids(self) -> list[bytes]:
        """With several groups, only the leader gets enough heartbeats for a correct result."""
        statuses = {key: observation.status for key, observation in self._detector.online.items()}
        return list(select_changes(self._history, self.pending, statuses).deferral_reasons)

    async def pull_all_records(self, source: Key, *, is_approvals_only: bool = False) -> None:
        """Return once this peer has stored what `source` held at the call, or newer records."""
        # `source` may hold evaluations that this peer discards, because its own ledger has them.
        received_ids = tuple[bytes, ...]()
        while True:
            request = self.pending.create_sync_request(is_approvals_only=is_approvals_only)
            request = msgspec.structs.replace(request, record_ids=request.record_ids + received_ids)
            reply, _ = await self._rpc.call(source, request, ProposalRecords)
            # A timeout of the caller must not interrupt a write between the disk and the peer's memory.
            await asyncio.shield(self._context.tasks.start_task(self.store_records(reply)))
            if len(reply.evaluations) < MAX_ENTRY_EVALUATION_COUNT:
                return
            received_ids += tuple(map(get_evaluation_id, reply.evaluations))

    async def store_marked_records(self, records: ProposalRecords) -> None:
        """Store `records`, and then raise the vote sequence, so that the marker exposes a rollback that loses them."""
        if not list_records(records):
            return
        await self.store_records(records)
        if records.approval_records:
            self.request_leader_report()
        # Such a disk counts as no holder anyway, and a higher sequence would hide its lost votes from the witnesses.
        if not self.may_sign:
            return
        voter = self._replica.voter
        sequence = voter.request_sequence_increment()
        self._stepper.wake()
        timeout_seconds = tuning.STALL_TIMEOUTS * self._detector.timeout_seconds
        if not await self._stepper.wait_until(lambda: voter.state.sequence >= sequence, timeout_seconds):
            raise TransientError(f"the disk has not completed a write within {timeout_seconds:.0f} s")

    async def synchronize_records(self) -> None:
        """Pull once, without regard to the pace."""
        if source := self._choose_sync_source(()):
            with contextlib.suppress(RpcError, TimeoutError):
                async with asyncio.timeout(self._detector.timeout_seconds):
                    await asyncio.shield(self._context.tasks.start_task(self._pull_records(source)))

    async def store_records(self, records: ProposalRecords) -> None:
        """Calls that wait for the same write share the next one."""
        self._unstored[token := object()] = records
        try:
            async with self._store_lock:
                if token in self._unstored:
                    batches = dict(self._unstored)
                    await self._store_batches(batches.values())
                    self._unstored = {key: value for key, value in self._unstored.items() if key not in batches}
        finally:
            self._unstored.pop(token, None)

    async def _store_batches(self, batches: Iterable[ProposalRecords]) -> None:
        pending, study_id = self.pending, self._history.state.study_id
        # Duplicates are verified too, so that an invalid record cannot hide a valid one.
        records = [record for batch in batches for record in list_records(batch) if pending.is_newer(record)]
        records = [item for item in records if isinstance(item, Proposal) or self._history.find_name(item.signer)]
        if not records:
            return
        valid = await self._context.runtime.run_blocking(
            lambda: [item for item in records if _is_valid(study_id, item)]
        )
        new_records, discarded_count = pending.select_new_records(valid), len(pending.discarded)
        if not new_records:
            return
        values: dict[str, object | None] = dict.fromkeys(map(self._get_value_name, pending.discarded))
        values |= {self._get_value_name(record): record for record in new_records}
        try:
            await self._context.runtime.run_blocking(lambda: self.database.write(values))
        except TRANSIENT_ERRORS as error:
            if is_disk_full(error):
                self._resign_if_records_are_required(new_records)
            raise
        del pending.discarded[:discarded_count]
        learners = pending.learners
        pending.add_records(new_records)
        self._on_change(pending.learners != learners)

    def _resign_if_records_are_required(self, unstored_records: Iterable[PendingRecord]) -> None:
        """Until it proposes a value, a leader needs every approval, and during a comparison every record."""
        leadership = self._replica.election.leadership
        if leadership is None or leadership.directive.value is not None:
            return
        has_approvals = any(isinstance(record, SignedApprovals | Proposal) for record in unstored_records)
        if has_approvals or leadership.builder.approval_sources:
            leadership.resignation_reason = "the disk has no space for the pending approvals and scores"
            self._replica.election.delay_campaign(self._context.get_time())

    def _find_membership_round(self) -> int:
        history, directive = self._history, self._replica.election.directive
        for entry in (self._replica.voter.current.accepted_entry, directive.entry if directive else None):
            if entry is not None and entry.changes_members:
                return entry.round
        return history.membership_rounds[-1] if history.membership_rounds else history.first_round - 1

    def _is_read_due(self) -> bool:
        quorum = self._replica.quorum
        if not quorum.is_recovered or self._key not in self._history.state.members:
            return False
        return not self.has_records or bool(self.pending.learners and quorum.has_quorum and not self.may_serve_learners)

    async def _read_records(self, *, is_approvals_only: bool) -> None:
        """Pull from one member at a time. Most then have the same digest as this peer, and need no pull."""
        pending, started_at = self.pending, self._context.get_time()
        incarnation = self._replica.voter.state.incarnation

        def is_sufficient(reports: Reports) -> bool:
            has_records = {key: report.has_records for key, report in reports.items()}
            return has_read_quorum(self._history.state.members, has_records)

        reports = await self.quorum.collect_reports(NO_RECORDS, is_sufficient)
        # The entries up to that round hold the records that those members have discarded.
        last_round = max((report.voter.position[0] - 1 for report in reports.values()), default=0)
        timeout_seconds = self._detector.timeout_seconds
        has_entries = await self._stepper.wait_until(lambda: self._history.state.round >= last_round, timeout_seconds)
        if not (has_entries and is_sufficient(reports)):
            self._read_job.delay(timeout_seconds / 4)
            return
        known_digests = set()
        for key, report in reports.items():
            known_digests.add(pending.approval_digest if is_approvals_only else pending.digest)
            digest = report.approval_digest if is_approvals_only else report.digest
            if key != self._key and digest not in known_digests:
                await self.pull_all_records(key, is_approvals_only=is_approvals_only)
                known_digests.add(digest)
        if not is_approvals_only:
            await self._store_recovered_incarnation(incarnation, has_unread_records=False)
        self._approvals_read_at = started_at

    async def _store_recovered_incarnation(self, incarnation: bytes, *, has_unread_records: bool) -> None:
        values = {RECOVERED_INCARNATION_NAME: incarnation, UNREAD_RECORDS_NAME: has_unread_records or None}
        await self._context.runtime.run_blocking(lambda: self.database.write(values))
        self._recovered_incarnation, self._has_unread_records = incarnation, has_unread_records

    def _list_leader_sources(self) -> list[Key]:
        leadership = self._replica.election.leadership
        keys = leadership.builder.approval_sources if leadership else ()
        return [key for key in keys if key not in self._leader_pull_keys]

    async def _pull_for_ballot(self, builder: EntryBuilder, source: Key) -> None:
        try:
            inputs = builder.compared_inputs
            await self.pull_all_records(source, is_approvals_only=not inputs)
            if inputs == builder.compared_inputs:
                builder.record_approval_source(source)
            self._context.on_change()
        finally:
            self._leader_pull_keys.remove(source)

    def _get_sync_inputs(self) -> object:
        return self._detector.report_version, self.pending.digest, tuple(self._replica.environment.get_linked_keys())

    def _get_value_name(self, record: PendingRecord) -> str:
        if isinstance(record, Proposal):
            return PROPOSAL_PREFIX + compute_proposal_id(self._history.state.study_id, record).hex()
        if isinstance(record, SignedApprovals):
            return APPROVALS_PREFIX + record.signer.hex()
        if isinstance(record, SequenceReservation):
            return _RESERVATION_PREFIX + record.signer.hex()
        return EVALUATION_PREFIX + get_evaluation_id(record).hex()

    def _choose_sync_source(self, skipped_digests: Collection[int]) -> Key | None:
        """Return the peer with the newest records that differ. Neighbors come first, or all would ask the leader."""
        online, current = self._detector.online, self._replica.table.current
        linked_keys = [key for key in self._replica.environment.get_linked_keys() if key in current]
        sums = {
            key: progress.proposal_sequence_sum
            for key in linked_keys or current
            if key in online and key != self._key
            if (progress := online[key].progress).proposal_digest != self.pending.digest
            and progress.proposal_digest not in skipped_digests
        }
        highest_sum = max(sums.values(), default=0)
        keys = [key for key, value in sums.items() if value == highest_sum]
        return self._context.runtime.random.choice(keys) if keys else None

    async def _pull_records(self, source: Key) -> None:
        self._sync_job.delay(pause_seconds := self._detector.heartbeat_seconds / 2)
        reply, _ = await self._rpc.call(source, self.pending.create_sync_request(), ProposalRecords)
        await self.store_records(reply)
        self._sync_job.delay(max(pause_seconds, len(list_records(reply)) / tuning.GOSSIP_RECORDS_PER_SECOND))


def _is_valid(study_id: bytes, record: PendingRecord) -> bool:
    """A proposal has no signature. It is kept only if an approval record names its hash."""
    if not isinstance(record, Evaluation):
        return isinstance(record, Proposal) or verify_record(study_id, record)
    try:
        check_evaluation(study_id, record)
    except LedgerError:
        return False
    return True
