"""Signs this site's approval records and evaluations, each with a higher sequence number than all earlier ones.

A lost disk may have signed records that only a minority holds. So a process uses only sequence numbers whose
reservation a majority has stored, and reserves them above the site's newest reservation on a majority. The next
members may lack the earlier reservations, so each change of the members starts a higher range. The ranges also
order the evaluations of the keys that have had one name.
"""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection

from swarmledger.errors import RequestError, TransientError
from swarmledger.ledger.encoding import encode_value
from swarmledger.ledger.entry import Evaluation
from swarmledger.ledger.governance import Change, Proposal, SignedApprovals, compute_proposal_id
from swarmledger.ledger.reports import FIRST_RESERVED_SEQUENCE
from swarmledger.ledger.signing import Signer
from swarmledger.peer.gossip import Gossip
from swarmledger.peer.record_quorum import NO_RECORDS
from swarmledger.peer.stepper import Stepper
from swarmledger.protocol.conflicts import is_contradiction
from swarmledger.protocol.corrections import Corrections, add_corrections, update_corrections
from swarmledger.protocol.messages import ProposalRecords, SequenceReservation
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.transport.rpc import RpcError

_RESERVED_SEQUENCE_COUNT = 2**20
_MEMBERSHIP_SEQUENCE_COUNT = 2**32
_MAX_CORRECTION_BYTES = 256 * 1024
_MAX_TOTAL_CORRECTION_BYTES = 32 * 1024 * 1024
"""One entry or reply can have every member's approval record, and must fit into a frame."""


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
        self._reserved_identity = b"", 0
        """The incarnation and the key's counter at the reservation. A readmitted key needs a new one."""

    def get_deadline(self) -> float:
        return -math.inf if self._is_approval_record_outdated() else math.inf

    def start_job(self) -> None:
        """Announce a new address, renew or end corrections, and approve format 3's duplicates."""
        if self._job.is_idle and self._is_approval_record_outdated():
            self._job.start(self._renew_approval_record())

    async def require_earlier_records(self) -> None:
        """Wait for up to one failure timeout until this disk holds the site's acknowledged records."""
        if not await self._stepper.wait_until(lambda: self._gossip.may_sign, self._context.get_timeout_seconds()):
            raise RequestError(
                "recovering",
                "this data directory may have lost approvals and scores, and has not read them from enough members; "
                "start the absent members, or run `swarmledger confirm-disk` where a disk was only rebooted or moved",
            )

    async def sign_approvals(
        self,
        select_proposals: Callable[[], Collection[Proposal]] = tuple,
        withdraw: Collection[bytes] = (),
        confirm: Collection[Change] = (),
    ) -> tuple[Collection[Proposal], dict[bytes, Proposal]]:
        """Approve the result of `select_proposals`, which runs once this peer has all of the site's earlier approvals.

        Withdraw also the approvals that contradict it or `confirm`. Return it, and their proposals.
        """
        async with self._lock:
            while True:
                await self._reserve_sequences()
                approved = self._pending.select_approved_by(self._signer.key)
                renewals, corrections = self._update_corrections()
                renewals |= self._pending.select_unmarked_duplicates(self._signer.key)
                if not renewals:
                    break
                await self._sign_approval_record(approved | renewals, corrections)
            state, approve = self._history.state, select_proposals()
            changes = [*confirm, *(proposal.change for proposal in approve)]
            known = self._pending.ended | self._pending.proposals
            withdrawn_changes = [encode_value(known[key].change) for key in withdraw if key in known]
            replaced = {
                proposal_id: proposal
                for proposal_id, proposal in approved.items()
                if any(is_contradiction(state.settings, proposal.change, change) for change in changes)
            }
            approved = {
                proposal_id: proposal
                for proposal_id, proposal in approved.items()
                if not (proposal_id in replaced or encode_value(proposal.change) in withdrawn_changes)
            }
            approved |= {compute_proposal_id(state.study_id, proposal): proposal for proposal in approve}
            extended = add_corrections(self._history, corrections, approved, replaced.values(), approve, confirm)
            self._check_corrections_size(corrections, extended)
            await self._sign_approval_record(approved, extended)
            return approve, replaced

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

    async def _sign_approval_record(self, approved: dict[bytes, Proposal], corrections: Corrections) -> None:
        self._sequence += 1
        key_generation = self._history.state.configuration.get_key_generation(self._signer.key)
        proposal_ids = tuple(sorted(approved))
        unsigned = SignedApprovals(b"", b"", self._sequence, self._address, proposal_ids, key_generation, corrections)
        await self._store_records(ProposalRecords((self._signer.sign_record(unsigned),), tuple(approved.values())))

    def _check_corrections_size(self, previous: Corrections, corrections: Corrections) -> None:
        """A request that does not enlarge the corrections, such as a withdrawal, is always accepted."""
        max_bytes = min(_MAX_CORRECTION_BYTES, _MAX_TOTAL_CORRECTION_BYTES // len(self._history.state.members))
        if (byte_count := len(encode_value(corrections))) > max(max_bytes, len(encode_value(previous))):
            raise RequestError(
                "too_many_requests",
                f"this site's corrections and the proposals that they replace would take {byte_count} bytes, and the "
                f"limit is {max_bytes}; its approvals still count, so first run `swarmledger proposal withdraw`",
            )

    def _get_corrections(self) -> Corrections:
        record = self._pending.approval_records.get(self._signer.key)
        return () if record is None else record.corrections

    def _update_corrections(self) -> tuple[dict[bytes, Proposal], Corrections]:
        return update_corrections(self._history, self._pending, self._signer.key, self._get_corrections())

    async def _store_records(self, records: ProposalRecords) -> None:
        try:
            await self._gossip.store_marked_records(records)
        except TransientError as error:
            raise RequestError("recovering", str(error)) from error

    async def _reserve_sequences(self, recorded_sequence: int = 0) -> None:
        """Return once the next sequence number is reserved, and exceeds `recorded_sequence`."""
        gossip, quorum, key = self._gossip, self._gossip.quorum, self._signer.key
        await self.require_earlier_records()
        identity = self._replica.voter.state.incarnation, self._history.state.configuration.get_key_generation(key)
        is_newest = self._pending.get_last_sequence(key) == self._sequence_limit
        if is_newest and identity == self._reserved_identity:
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
        sequence = max(
            self._pending.get_last_sequence(key), recorded_sequence, self._compute_min_sequence(), *unreserved
        )
        reservation = self._signer.sign_record(SequenceReservation(b"", b"", sequence + _RESERVED_SEQUENCE_COUNT))
        await self._store_records(records := ProposalRecords((), (), (), (reservation,)))
        if not quorum.has_majority(await quorum.collect_reports(records, quorum.has_majority)):
            raise RequestError("no_quorum", "a majority of the members does not store records; repeat the request")
        self._sequence, self._sequence_limit, self._reserved_identity = sequence, reservation.sequence, identity

    def _compute_min_sequence(self) -> int:
        """Every change of the members raises the counter of a member's or a former member's key."""
        history = self._history
        keys = (*history.state.members.keys, *history.departures)
        change_count = sum(map(history.state.configuration.get_key_generation, keys))
        return FIRST_RESERVED_SEQUENCE + _MEMBERSHIP_SEQUENCE_COUNT * change_count

    def _is_approval_record_outdated(self) -> bool:
        key, quorum = self._signer.key, self._replica.quorum
        if key not in self._history.state.members or not (quorum.is_recovered and self._gossip.has_records):
            return False
        if self._pending.get_address(key) != self._address or self._pending.select_unmarked_duplicates(key):
            return True
        return not self._history.state.is_finished and self._update_corrections() != ({}, self._get_corrections())

    async def _renew_approval_record(self) -> None:
        try:
            await self.sign_approvals()
        except RequestError:
            self._job.delay(self._context.get_timeout_seconds() / 2)
        else:
            await self._gossip.quorum.collect_reports(self.get_approval_records(), self._gossip.quorum.has_majority)
