"""Stores the records that wait for an entry, signs this site's own, and exchanges them with the other members.

A site pushes its own records, and the leader is among the receivers. Every peer pulls from the neighbor that has the
newest records, so they spread from the leader along the grid. Both directions are paced, and a paced exchange carries
all changes since the previous one. A flood of approvals therefore makes the batches larger, and not more frequent.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Iterable
from typing import TypeVar

from swarmledger import tuning
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Evaluation, check_evaluation
from swarmledger.ledger.governance import Proposal, SignedApprovals, compute_proposal_id
from swarmledger.ledger.settings import DEFAULT_MAX_GROUP_SIZE
from swarmledger.ledger.signing import Key, Signer, verify_record
from swarmledger.peer.evaluation_handover import EvaluationHandover
from swarmledger.protocol.messages import ProposalRecords, ProposalRequest, SequenceReport, SequenceRequest
from swarmledger.protocol.proposals import PendingProposals, PendingRecord, get_evaluation_id, list_records
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Job
from swarmledger.storage.data_directory import APPROVALS_PREFIX, EVALUATION_PREFIX, PROPOSAL_PREFIX, StoredState
from swarmledger.transport.rpc import Rpc, RpcError

ReplyT = TypeVar("ReplyT")


class Gossip:
    """The only writer of `pending`. A record is durable before it is used or acknowledged.

    `on_change` gets whether the learners have changed.
    """

    def __init__(
        self,
        signer: Signer,
        address: str | None,
        stored: StoredState,
        replica: Replica,
        rpc: Rpc,
        context: TaskContext,
        on_change: Callable[[bool], None],
    ) -> None:
        self._signer = signer
        self._address = address
        self._history = stored.history
        self._database = stored.database
        self._replica = replica
        self._detector = replica.detector
        self._rpc = rpc
        self._context = context
        self._on_change = on_change
        self.pending = PendingProposals(
            stored.history, [*stored.approval_records, *stored.proposals, *stored.evaluations]
        )
        self.handover = EvaluationHandover(
            signer.key, stored.history, self.pending, rpc, context, lambda: replica.environment.get_linked_keys()
        )
        self._store_lock, self._signing_lock = asyncio.Lock(), asyncio.Lock()
        self._unstored: dict[object, ProposalRecords] = {}
        self._sync_job, self._signing_job = Job(context.tasks), Job(context.tasks)
        self._pulled_at: dict[int, float] = {}
        self._has_synchronized = self._is_push_due = False
        self._next_push_at = 0.0
        self._synchronized_inputs: object = None
        """The reports and the digest with which no source had other records."""
        self._earlier_evaluations: SequenceReport | None = None
        self._signed_approvals: SignedApprovals | None = None
        self._approval_changes: dict[bytes, Proposal | None] = {}
        """By proposal ID, what this process has approved, or None if it has withdrawn the approval."""

    def get_deadline(self) -> float:
        if self._synchronized_inputs != self._get_sync_inputs() or not self.handover.is_complete:
            return -math.inf
        return self._next_push_at if self._is_push_due else math.inf

    def start_jobs(self, is_recovered: bool) -> None:
        """Pull newer records, push deferred approvals, and replace this site's approval record if it is outdated."""
        key, now = self._signer.key, self._context.get_time()
        if self._synchronized_inputs != (inputs := self._get_sync_inputs()) and self._choose_sync_source(()) is None:
            self._synchronized_inputs = inputs
        if self._synchronized_inputs != inputs and self._sync_job.is_idle:
            expired_at = now - self._detector.timeout_seconds
            self._pulled_at = {digest: time for digest, time in self._pulled_at.items() if time > expired_at}
            if source := self._choose_sync_source(self._pulled_at):
                self._pulled_at[self._detector.online[source].progress.proposal_digest] = now
                self._sync_job.start(self._pull_records(source))
        self.handover.start_job()
        if self._is_push_due and now >= self._next_push_at:
            self._context.tasks.start_task(self._push_approval_record(has_new_proposal=False))
        has_moved = key in self._history.state.members and self.pending.get_address(key) != self._address
        if (has_moved or self._is_approval_record_superseded()) and is_recovered and self._signing_job.is_idle:
            self._signing_job.start(self.change_approvals())

    async def change_approvals(self, approve: Collection[Proposal] = (), withdraw: Collection[bytes] = ()) -> None:
        """Sign and store a new approval record, then wait briefly until other members have stored it.

        Further approvals of known proposals that follow soon are pushed later, together.
        """
        async with self._signing_lock:
            if not self._has_synchronized:
                # The new approval record must keep the approvals that a lost disk had signed.
                await self.synchronize_records()
            previous, pending = self.pending.approval_records.get(self._signer.key), self.pending.proposals
            changes = dict(self._approval_changes) if self._is_approval_record_superseded() else {}
            changes |= {compute_proposal_id(self._history.state.study_id, proposal): proposal for proposal in approve}
            changes |= dict.fromkeys(withdraw)
            approved = {proposal_id: proposal for proposal_id, proposal in changes.items() if proposal is not None}
            has_new_proposal = not approved.keys() <= pending.keys()
            kept_ids = (pending.keys() & (previous.proposal_ids if previous else ())) - changes.keys()
            sequence = self._choose_sequence([previous.sequence] if previous else [])
            unsigned = SignedApprovals(b"", b"", sequence, self._address, tuple(sorted(kept_ids | approved.keys())))
            signed = self._signer.sign_record(unsigned)
            await self.store_records(ProposalRecords((signed,), tuple(approved.values())))
            self._signed_approvals = signed
            self._approval_changes |= changes
            for proposal_id in self._approval_changes.keys() & self._history.applied_proposal_rounds.keys():
                del self._approval_changes[proposal_id]
        self._is_push_due = True
        self._context.on_change()
        if has_new_proposal or withdraw or self._context.get_time() >= self._next_push_at:
            await self._push_approval_record(has_new_proposal=has_new_proposal)

    async def read_earlier_evaluations(self) -> SequenceReport | None:
        """Return a report that covers the acknowledged evaluations of this site's earlier processes.

        Return None if so few members reply that all holders of an evaluation could be among the others.
        """
        if self._earlier_evaluations is None:
            keys = self._get_evaluation_replicas()
            reports = await self._call_members(SequenceRequest(), SequenceReport, keys, self._detector.timeout_seconds)
            other_holder_count = len(keys) // 2
            is_holder = len(keys) == 1 or not self._replica.voter.state.has_lost_state
            if len(reports.keys() & keys) >= (other_holder_count if is_holder else len(keys) - other_holder_count):
                self._earlier_evaluations = SequenceReport(
                    max((report.round for report in reports.values()), default=0),
                    max((report.sequence for report in reports.values()), default=0),
                )
        return self._earlier_evaluations

    async def add_evaluation(
        self, round_number: int, sample_count: int | None, metrics: dict[str, float], earlier_sequence: int
    ) -> bool:
        """Sign and store this site's evaluation, and return whether a majority of its replicas has stored it."""
        history = self._history
        async with self._signing_lock:
            pending_sequence = self.create_sequence_report(self._signer.key).sequence
            recorded = history.scoreboard.list_site_reports(self._signer.key, round_number)
            recorded_sequences = [item.sequence for item in recorded]
            sequence = self._choose_sequence([earlier_sequence, pending_sequence, *recorded_sequences])
            model_hash = history.model_hashes[round_number]
            weight = sample_count or history.sample_counts.get(self._signer.key, 1)
            unsigned = Evaluation(
                b"", b"", round_number, model_hash, sequence, weight, metrics, sample_count is not None
            )
            records = ProposalRecords((), (), (self._signer.sign_record(unsigned),))
            await self.store_records(records)
        keys = self._get_evaluation_replicas()
        holders = await self._call_members(records, bool, keys, self._detector.timeout_seconds)
        return 1 + len(holders.keys() & keys) > len(keys) // 2

    def create_sequence_report(self, signer: Key) -> SequenceReport:
        sequences = (item.sequence for item in self.pending.evaluations.values() if item.signer == signer)
        return SequenceReport(self._history.state.round, max(sequences, default=0))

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
        await self._context.runtime.run_blocking(lambda: self._database.write(values))
        del pending.discarded[:discarded_count]
        learners = pending.learners
        pending.add_records(new_records)
        self._on_change(pending.learners != learners)

    def _is_approval_record_superseded(self) -> bool:
        """A record that a lost disk had signed supersedes this process's if the clock was set back in between."""
        signed, current = self._signed_approvals, self.pending.approval_records.get(self._signer.key)
        return signed is not None and current is not None and current.signature != signed.signature

    def _get_sync_inputs(self) -> object:
        return self._detector.report_version, self.pending.digest, tuple(self._replica.environment.get_linked_keys())

    def _get_value_name(self, record: PendingRecord) -> str:
        if isinstance(record, Proposal):
            return PROPOSAL_PREFIX + compute_proposal_id(self._history.state.study_id, record).hex()
        if isinstance(record, SignedApprovals):
            return APPROVALS_PREFIX + record.signer.hex()
        return EVALUATION_PREFIX + get_evaluation_id(record).hex()

    def _get_group(self) -> tuple[Key, ...]:
        members = self._history.state.members
        return members.get_group(members.get_group_index(self._signer.key))

    def _get_evaluation_replicas(self) -> tuple[Key, ...]:
        """Return all members, or this site's group if an evaluation would need more calls than in the largest group."""
        members = self._history.state.members
        return members.keys if len(members) <= DEFAULT_MAX_GROUP_SIZE else self._get_group()

    def _choose_sequence(self, previous_sequences: Iterable[int]) -> int:
        """The wall clock lets a record supersede one that a lost disk signed, even if that one is unseen."""
        return max(max(previous_sequences, default=0) + 1, int(self._context.runtime.get_wall_time() * 1000))

    async def _push_approval_record(self, *, has_new_proposal: bool) -> None:
        """If all members push at the highest pace, each receiver gets `GOSSIP_RECORDS_PER_SECOND` of them."""
        members, pending = self._history.state.members, self.pending
        self._is_push_due = False
        self._next_push_at = self._context.get_time() + len(members) / tuning.GOSSIP_RECORDS_PER_SECOND
        if approval_record := pending.approval_records.get(self._signer.key):
            keys = self._get_group() if has_new_proposal or members.group_count == 1 else ()
            # The leader would hash every member's copy of each known proposal. If it lacks one, it pulls that.
            proposals = tuple(filter(None, map(pending.proposals.get, approval_record.proposal_ids))) if keys else ()
            records = ProposalRecords((approval_record,), proposals)
            await self._call_members(records, bool, keys, self._detector.timeout_seconds / 2)

    async def _call_members(
        self, request: ProposalRequest, reply_type: type[ReplyT], keys: Collection[Key], timeout_seconds: float
    ) -> dict[Key, ReplyT]:
        """Call the online members of `keys` and the leader, and return the replies that arrive in time.

        Most members of other groups send no heartbeats to this peer, so all of those in `keys` are called.
        """
        other_group_keys = set(keys).difference(self._get_group())
        calls = {
            key: self._context.tasks.start_task(self._rpc.call(key, request, reply_type))
            for key in dict.fromkeys((*keys, self._replica.election.expected_leader))
            if key != self._signer.key and (key in self._detector.online or key in other_group_keys)
        }
        if calls:
            await asyncio.wait(calls.values(), timeout=timeout_seconds)
        return {
            key: call.result()[0]
            for key, call in calls.items()
            if call.done() and not (call.cancelled() or call.exception())
        }

    def _choose_sync_source(self, skipped_digests: Collection[int]) -> Key | None:
        """Return the peer with the newest records that differ. Neighbors come first, or all would ask the leader."""
        online, current = self._detector.online, self._replica.table.current
        linked_keys = [key for key in self._replica.environment.get_linked_keys() if key in current]
        sums = {
            key: progress.proposal_sequence_sum
            for key in linked_keys or current
            if key in online and key != self._signer.key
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
        self._has_synchronized = True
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
