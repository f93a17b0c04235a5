"""Before a vote that changes the members, stores the evaluations that the entry lacks on a majority of the next ones.

A member that sees such an entry no longer counts as a holder (`RecordQuorum.has_majority`). So each acknowledged
evaluation is among those that one of the entry's voters held when it saw the entry. Voters send them to the leader,
which has routes to the next members, and calls those once for all voters.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable

from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import MAX_ENTRY_EVALUATION_COUNT, Entry, Evaluation
from swarmledger.ledger.governance import MembershipChange, apply_membership_change
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.messages import EvaluationTransferRequest, ProposalRecords, RecordReport, StoreRequest
from swarmledger.protocol.proposals import PendingProposals, get_evaluation_id
from swarmledger.replica.replica import Replica
from swarmledger.runtime.context import TaskContext
from swarmledger.transport.rpc import Rpc, RpcError


class _Transfer:
    """The state for one valid entry, which lasts while this peer's directive has that entry."""

    def __init__(self, state: StudyState, entry: Entry, pending: PendingProposals) -> None:
        self.entry = entry
        members = list(state.members)
        for proposal in entry.proposals:
            if isinstance(proposal.change, MembershipChange):
                apply_membership_change(members, proposal.change)
        self.next_members = MemberSet(members, state.settings.max_group_size)
        self.stored_ids = set(map(get_evaluation_id, entry.evaluations))
        """Of the evaluations that the entry or a majority of `next_members` has."""
        self.required = self.select_missing(pending.evaluations)
        """The evaluations that this peer's vote waits for."""
        self.lock = asyncio.Lock()

    @functools.cached_property
    def entry_hash(self) -> bytes:
        return hash_value(self.entry)

    def select_missing(self, evaluations: dict[bytes, Evaluation]) -> list[Evaluation]:
        return [item for evaluation_id, item in evaluations.items() if evaluation_id not in self.stored_ids]


class EvaluationTransfer:
    """`on_next_members_changed` follows each change of the result of `is_next_member`."""

    def __init__(
        self,
        replica: Replica,
        pending: PendingProposals,
        rpc: Rpc,
        context: TaskContext,
        store_records: Callable[[ProposalRecords], Awaitable[None]],
        on_next_members_changed: Callable[[], None],
    ) -> None:
        self._replica = replica
        self._pending = pending
        self._rpc = rpc
        self._context = context
        self._store_records = store_records
        self._on_next_members_changed = on_next_members_changed
        self._job = context.create_job()
        self._transfer: _Transfer | None = None
        self._leader: Key | None = None

    @property
    def is_due(self) -> bool:
        return self._transfer is not None and bool(self._transfer.required)

    def is_complete(self, entry: Entry) -> bool:
        return self._transfer is not None and self._transfer.entry is entry and not self._transfer.required

    def is_next_member(self, key: Key) -> bool:
        return self._transfer is not None and key in self._transfer.next_members

    def follow_directive(self) -> None:
        """Call this in each step, and before each report that may count this peer as a holder."""
        replica, previous = self._replica, self._transfer
        state, directive = replica.history.state, replica.election.directive
        entry, leader = (directive.entry, directive.prepare.ballot.proposer) if directive else (None, None)
        if entry is None or entry.position != state.position or replica.key not in state.members:
            self._transfer = None
        elif previous is not None and (previous.entry is entry or previous.entry == entry):
            previous.entry = entry
        elif entry.changes_members and replica.voter.is_validated(entry):
            self._transfer = _Transfer(state, entry, self._pending)
        else:
            self._transfer = None
        if self._transfer is not previous or leader != self._leader:
            self._job.cancel()
            self._leader = leader
        if self._transfer is not previous:
            self._on_next_members_changed()
        if self._transfer is not None and leader is not None and self.is_due and self._job.is_idle:
            self._job.start(self._send_batch(self._transfer, leader))

    async def serve_request(self, request: EvaluationTransferRequest) -> bool:
        """Return once a majority of the entry's next members has stored the evaluations, or newer ones."""
        transfer = self._transfer
        if transfer is None or transfer.entry_hash != request.entry_hash:
            raise RpcError(f"this peer does not propose entry {request.entry_hash.hex()}")
        requested_ids = set(map(get_evaluation_id, request.evaluations))
        if not requested_ids <= transfer.stored_ids:
            await self._store_records(ProposalRecords((), (), request.evaluations))
        async with transfer.lock:
            if not requested_ids <= transfer.stored_ids:
                missing = transfer.select_missing(self._pending.evaluations)
                for start in range(0, len(missing), MAX_ENTRY_EVALUATION_COUNT):
                    await self._store_on_majority(transfer, tuple(missing[start : start + MAX_ENTRY_EVALUATION_COUNT]))
                transfer.stored_ids |= requested_ids
        return True

    async def _send_batch(self, transfer: _Transfer, leader: Key) -> None:
        request = EvaluationTransferRequest(transfer.entry_hash, tuple(transfer.required[:MAX_ENTRY_EVALUATION_COUNT]))
        if leader == self._replica.key:
            # A cancellation must not interrupt a write between the disk and the peer's memory.
            await asyncio.shield(self._context.tasks.start_task(self.serve_request(request)))
        else:
            await self._rpc.call(leader, request, bool)
        del transfer.required[: len(request.evaluations)]

    async def _store_on_majority(self, transfer: _Transfer, evaluations: tuple[Evaluation, ...]) -> None:
        members, request = transfer.next_members, StoreRequest(ProposalRecords((), (), evaluations))

        async def call_member(key: Key) -> bool:
            """A peer that lacks entries discards the evaluations of the signers that it does not know."""
            report, _ = await self._rpc.call(key, request, RecordReport)
            return report.voter.position[0] >= transfer.entry.round

        own_key = self._replica.key
        calls = {self._context.tasks.start_task(call_member(key)) for key in members.keys if key != own_key}
        stored_count = int(own_key in members)
        while stored_count < members.majority:
            if not calls:
                raise RpcError(f"{stored_count} of the {len(members)} next members have stored the evaluations")
            done, calls = await asyncio.wait(calls, return_when=asyncio.FIRST_COMPLETED)
            stored_count += sum(not (call.cancelled() or call.exception()) and call.result() for call in done)
        transfer.stored_ids.update(map(get_evaluation_id, evaluations))
