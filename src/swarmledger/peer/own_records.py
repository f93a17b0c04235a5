"""Signs this site's approval records and evaluations, each with a higher sequence number than all earlier ones.

A lost disk may have signed records that only a minority holds. So a process uses only sequence numbers whose
reservation a majority has stored, and reserves them above the site's newest reservation on a majority.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from swarmledger.errors import RequestError, TransientError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Evaluation
from swarmledger.ledger.governance import (
    AddMember,
    Change,
    Proposal,
    Revert,
    SignedApprovals,
    apply_proposal,
    compute_proposal_id,
    count_common_subjects,
)
from swarmledger.ledger.signing import Signer
from swarmledger.peer.gossip import Gossip
from swarmledger.peer.record_quorum import NO_RECORDS
from swarmledger.peer.stepper import Stepper
from swarmledger.protocol.conflicts import is_contradiction
from swarmledger.protocol.messages import ProposalRecords, SequenceReservation
from swarmledger.protocol.proposals import create_proposal
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.transport.rpc import RpcError

_RESERVED_SEQUENCE_COUNT = 2**20


class _Correction(NamedTuple):
    """A request of this site, and its earlier proposals that it contradicts, by ID.

    If `is_confirmation`, the change was in effect, and `proposal` was not approved.
    """

    proposal: Proposal
    replaced: dict[bytes, Proposal]
    is_confirmation: bool


class OwnRecords:
    """A signed record is durable at this site. The caller stores it on a majority before it acknowledges it."""

    def __init__(
        self,
        signer: Signer,
        address: str | None,
        gossip: Gossip,
        replica: Replica,
        context: TaskContext,
        stepper: Stepper,
    ) -> None:
        self._signer = signer
        self._address = address
        self._gossip = gossip
        self._pending = gossip.pending
        self._replica = replica
        self._history = replica.history
        self._context = context
        self._stepper = stepper
        self._lock = asyncio.Lock()
        self._job = context.create_job()
        self._sequence = self._sequence_limit = 0
        self._reserved_incarnation = b""
        self._corrections: dict[bytes, _Correction] = {}

    def get_deadline(self) -> float:
        return -math.inf if self._is_approval_record_outdated() else math.inf

    def start_job(self) -> None:
        """Announce a new address, and renew the corrections that an entry has ended."""
        if self._job.is_idle and self._is_approval_record_outdated():
            self._job.start(self._renew_approval_record())

    async def sign_approvals(
        self,
        approve: Collection[Proposal] = (),
        withdraw: Collection[bytes] = (),
        confirm: Collection[Change] = (),
        check_request: Callable[[], None] = lambda: None,
    ) -> dict[bytes, Proposal]:
        """Withdraw also the approvals that contradict `approve` or `confirm`, and return their proposals.

        `check_request` runs once this peer has all of the site's earlier approvals.
        """
        async with self._lock:
            await self._reserve_sequences()
            check_request()
            state = self._history.state
            changes = [*confirm, *(proposal.change for proposal in approve)]
            approved = self._pending.select_approved_by(self._signer.key)
            renewals, corrections = self._select_renewals()
            approved |= renewals
            withdrawn_changes = [item.change for key, item in self._pending.ended.items() if key in withdraw]
            replaced = {
                proposal_id: proposal
                for proposal_id, proposal in approved.items()
                if any(is_contradiction(state.settings, proposal.change, change) for change in changes)
            }
            approved = {
                proposal_id: proposal
                for proposal_id, proposal in approved.items()
                if not (proposal_id in replaced or proposal_id in withdraw or proposal.change in withdrawn_changes)
            }
            approved |= {compute_proposal_id(state.study_id, proposal): proposal for proposal in approve}
            overridden = dict(replaced)
            for key, item in list(corrections.items()):
                if any(is_contradiction(state.settings, item.proposal.change, change) for change in changes):
                    overridden |= corrections.pop(key).replaced
            # A renewal would repeat a revert, or readmit a member whose own removal has the ID of the mistaken one.
            renewable = (change for change in confirm if not isinstance(change, Revert | AddMember))
            confirmed = [create_proposal(self._history, change) for change in renewable]
            for proposal in (*approve, *confirmed):
                proposal_id = compute_proposal_id(state.study_id, proposal)
                earlier = corrections[proposal_id].replaced if proposal_id in corrections else {}
                if earlier or overridden:
                    corrections[proposal_id] = _Correction(proposal, earlier | overridden, proposal_id not in approved)
            self._sequence += 1
            unsigned = SignedApprovals(b"", b"", self._sequence, self._address, tuple(sorted(approved)))
            records = ProposalRecords((self._signer.sign_record(unsigned),), tuple(approved.values()))
            await self._store_records(records)
            self._corrections = {
                key: item for key, item in corrections.items() if key in approved or item.is_confirmation
            }
            return replaced

    def get_approval_records(self) -> ProposalRecords:
        record = self._pending.approval_records.get(self._signer.key)
        proposals = self._pending.select_approved_by(self._signer.key).values()
        return NO_RECORDS if record is None else ProposalRecords((record,), tuple(proposals))

    async def sign_evaluation(
        self,
        round_number: int,
        sample_count: int | None,
        metrics: dict[str, float],
        check_limits: Callable[[], None],
    ) -> ProposalRecords:
        """`check_limits` runs once this peer has all of the site's earlier evaluations."""
        history, key = self._history, self._signer.key
        async with self._lock:
            await self._reserve_sequences()
            # That may have fetched an entry with a record of release 0.3.0, which no reservation covers.
            while (recorded_sequence := self._get_recorded_sequence(round_number)) > self._sequence:
                await self._reserve_sequences(recorded_sequence)
            check_limits()
            self._sequence += 1
            model_hash = history.model_hashes[round_number]
            weight = sample_count or history.sample_counts.get(key, 1)
            unsigned = Evaluation(
                b"", b"", round_number, model_hash, self._sequence, weight, metrics, sample_count is not None
            )
            records = ProposalRecords((), (), (self._signer.sign_record(unsigned),))
            await self._store_records(records)
            return records

    def _get_recorded_sequence(self, round_number: int) -> int:
        reports = self._history.scoreboard.list_site_reports(self._signer.key, round_number)
        return max((report.sequence for report in reports), default=0)

    async def _store_records(self, records: ProposalRecords) -> None:
        try:
            await self._gossip.store_marked_records(records)
        except TransientError as error:
            raise RequestError("recovering", str(error)) from error

    async def _reserve_sequences(self, recorded_sequence: int = 0) -> None:
        """Return once the next sequence number is reserved, and exceeds `recorded_sequence`."""
        gossip, quorum, key = self._gossip, self._gossip.quorum, self._signer.key
        if not await self._stepper.wait_until(lambda: gossip.has_records, self._context.get_timeout_seconds()):
            raise RequestError(
                "recovering",
                "this data directory may have lost approvals and scores, and has not read them from enough members; "
                "start the absent members, or run `swarmledger confirm-disk` where a disk was only rebooted or moved",
            )
        incarnation = self._replica.voter.state.incarnation
        is_newest = self._pending.get_last_sequence(key) == self._sequence_limit
        if is_newest and incarnation == self._reserved_incarnation:
            if recorded_sequence <= self._sequence < self._sequence_limit:
                return
        # Another copy of this data directory may have run since, of which the ledger has no record.
        reports = await quorum.collect_reports(NO_RECORDS, quorum.has_majority)
        if not quorum.has_majority(reports):
            raise RequestError("no_quorum", "this peer does not reach a majority of the members; repeat the request")
        source = max(reports, key=lambda key: reports[key].caller_sequence)
        if reports[source].caller_sequence > self._pending.get_last_sequence(key):
            with contextlib.suppress(RpcError, TimeoutError):
                async with asyncio.timeout(self._context.get_timeout_seconds()):
                    await gossip.pull_all_records(source)
        last_round = max(report.voter.position[0] for report in reports.values()) - 1
        has_entries = await self._stepper.wait_until(
            lambda: self._history.state.round >= last_round, self._context.get_timeout_seconds()
        )
        if not has_entries or reports[source].caller_sequence > self._pending.get_last_sequence(key):
            raise RequestError("recovering", "this peer is still fetching entries, or this site's earlier records")
        # Release 0.3.0 reserved no sequence numbers.
        unreserved = (item.sequence for item in self._pending.evaluations.values() if item.signer == key)
        sequence = max(self._pending.get_last_sequence(key), recorded_sequence, *unreserved)
        reservation = self._signer.sign_record(SequenceReservation(b"", b"", sequence + _RESERVED_SEQUENCE_COUNT))
        await self._store_records(records := ProposalRecords((), (), (), (reservation,)))
        if not quorum.has_majority(await quorum.collect_reports(records, quorum.has_majority)):
            raise RequestError("no_quorum", "a majority of the members does not store records; repeat the request")
        self._sequence, self._sequence_limit, self._reserved_incarnation = sequence, reservation.sequence, incarnation

    def _is_approval_record_outdated(self) -> bool:
        key, quorum = self._signer.key, self._replica.quorum
        if key not in self._history.state.members or not (quorum.is_recovered and self._gossip.has_records):
            return False
        has_ended_correction = not all(map(self._is_current, self._corrections))
        return self._pending.get_address(key) != self._address or has_ended_correction

    def _is_current(self, correction_id: bytes) -> bool:
        proposal, _, is_confirmation = self._corrections[correction_id]
        if is_confirmation:
            return proposal.generation == self._history.state.configuration.get_generation(proposal.change)
        return correction_id in self._pending.proposals

    async def _renew_approval_record(self) -> None:
        try:
            async with self._lock:
                renewals, corrections = self._select_renewals()
                if not renewals and self._pending.get_address(self._signer.key) == self._address:
                    self._corrections = corrections
                    return
            await self.sign_approvals()
        except RequestError:
            self._job.delay(self._context.get_timeout_seconds() / 2)
        else:
            await self._gossip.quorum.collect_reports(self.get_approval_records(), self._gossip.quorum.has_majority)

    def _select_renewals(self) -> tuple[Mapping[bytes, Proposal], dict[bytes, _Correction]]:
        """Return new proposals for the ended corrections, and the corrections that are still pending.

        The other sites' approvals may apply a change that this site has already corrected. That alone does not end the
        correction, which is the site's newer request. Any other change of its subjects does.
        """
        history, renewals, corrections = self._history, {}, {}
        for proposal_id, (proposal, replaced, _) in self._corrections.items():
            if self._is_current(proposal_id):
                corrections[proposal_id] = self._corrections[proposal_id]
            elif not (proposal_id in history.applied_proposal_rounds or history.state.is_finished):
                applied = [item.change for key, item in replaced.items() if key in history.applied_proposal_rounds]
                increment = sum(count_common_subjects(change, proposal.change) for change in applied)
                renewal = create_proposal(history, proposal.change)
                if increment and renewal.generation == proposal.generation + increment:
                    with contextlib.suppress(LedgerError):
                        apply_proposal(history.state.configuration, renewal)
                        renewals[compute_proposal_id(history.state.study_id, renewal)] = renewal
        return renewals, corrections
