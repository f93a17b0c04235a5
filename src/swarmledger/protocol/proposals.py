"""The signed records that wait for an entry: proposals, approvals, addresses, evaluations and reservations.

Each member signs one approval record with all that it approves. The evaluations of a finished study get no entry, and
stay here. Peers compare `digest` in their heartbeats, and pull the records that they lack.
"""

import functools
from collections.abc import Collection, Iterable, Mapping

import msgspec

from swarmledger.ledger.entry import MAX_ENTRY_EVALUATION_COUNT, Entry, Evaluation
from swarmledger.ledger.formats.format_3_proposals import is_leftover, may_precede_change, needs_entries
from swarmledger.ledger.governance import (
    Change,
    JoinChange,
    Proposal,
    SignedApprovals,
    compute_proposal_id,
    is_approved,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.members import Member, MemberSet
from swarmledger.ledger.reports import create_report, is_superseded
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import ProposalRecords, ProposalSyncRequest, SequenceReservation

PendingRecord = SignedApprovals | Proposal | Evaluation | SequenceReservation

_RECORD_ID_SIZE = 8
_MAX_ENDED_PROPOSAL_COUNT = 1024


class PendingProposals:
    """The members' newest approval records, the proposals that those approve, and the unrecorded evaluations.

    Adding records costs time in proportion to their number and to that of the pending proposals.
    """

    def __init__(self, history: History, records: Collection[PendingRecord] = ()) -> None:
        self.approval_records: dict[Key, SignedApprovals] = {}
        self.proposals: dict[bytes, Proposal] = {}
        self.approvers: dict[bytes, set[Key]] = {}
        self.approved: dict[bytes, Proposal] = {}
        self.learners: dict[Key, Member] = {}
        self.ended: dict[bytes, Proposal] = {}
        """The proposals that were last applied, superseded or withdrawn by all, since this peer's start."""
        self.lapsed_ids: set[bytes] = set()
        """The pending proposals that lost their majority through a change of the members, since this peer's start."""
        self.reservations: dict[Key, SequenceReservation] = {}
        self.digest = 0
        """The XOR of the records' IDs."""
        self.approval_digest = 0
        """The same for the approval records and the proposals alone."""
        self.sequence_sum = 0
        """Grows with each newer record, so the peer with the highest one is the best source."""
        self.discarded: list[PendingRecord] = []
        """The superseded proposals and evaluations, and the approval records of former members. Callers clear it."""
        self._history = history
        self._records: dict[bytes, PendingRecord] = {}
        self._evaluations: dict[tuple[int, Key], list[Evaluation]] = {}
        """By round and signer. Each has a metric that no newer one names."""
        self.add_records(self.select_new_records(records))
        self.discarded += [item for item in records if self._get_record_id(item) not in self._records]

    @property
    def evaluations(self) -> dict[bytes, Evaluation]:
        """By ID, the oldest round first."""
        return {get_evaluation_id(item): item for slot in sorted(self._evaluations) for item in self._evaluations[slot]}

    def select_new_records(self, records: Iterable[PendingRecord]) -> list[PendingRecord]:
        """Return the newest versions of `records` that are unknown, without the proposals that nobody approves."""
        approval_records: dict[Key, SignedApprovals] = {}
        reservations: dict[Key, SequenceReservation] = {}
        evaluations: dict[bytes, Evaluation] = {}
        proposals: dict[bytes, Proposal] = {}
        state = self._history.state
        for record in filter(self.is_newer, records):
            if isinstance(record, Proposal):
                proposals[compute_proposal_id(state.study_id, record)] = record
            elif isinstance(record, SignedApprovals):
                if _supersedes(record, approval_records.get(record.signer)):
                    approval_records[record.signer] = record
            elif isinstance(record, SequenceReservation):
                if _supersedes(record, reservations.get(record.signer)):
                    reservations[record.signer] = record
            else:
                evaluations[get_evaluation_id(record)] = record
        all_approval_records = (self.approval_records | approval_records).values() if proposals else ()
        approved_ids = [key for key in proposals if any(key in item.proposal_ids for item in all_approval_records)]
        approved = map(proposals.__getitem__, approved_ids)
        return [*approval_records.values(), *approved, *evaluations.values(), *reservations.values()]

    def is_newer(self, record: PendingRecord) -> bool:
        state = self._history.state
        if isinstance(record, SignedApprovals):
            return self._is_of_member(record) and _supersedes(record, self.approval_records.get(record.signer))
        if isinstance(record, SequenceReservation):
            return _supersedes(record, self.reservations.get(record.signer))
        if isinstance(record, Evaluation):
            return self._has_new_metric(record, self._evaluations.get((record.round, record.signer), ()))
        return compute_proposal_id(state.study_id, record) not in self.proposals and self._is_applicable(record)

    def add_records(self, records: Collection[PendingRecord]) -> None:
        """Add the verified result of `select_new_records`. A commit since that call may have made a part obsolete."""
        for record in records:
            if not self.is_newer(record):
                self.discarded.append(record)
            elif isinstance(record, SignedApprovals):
                self._add_approval_record(record)
            elif isinstance(record, SequenceReservation):
                if previous := self.reservations.get(record.signer):
                    self._index_record(previous, -1)
                self.reservations[record.signer] = record
                self._index_record(record, 1)
            elif isinstance(record, Evaluation):
                self._evaluations.setdefault((record.round, record.signer), []).append(record)
                self._index_record(record, 1)
                self._discard_evaluations((record.round, record.signer))
            else:
                proposal_id = compute_proposal_id(self._history.state.study_id, record)
                self.proposals[proposal_id] = record
                self.approvers[proposal_id] = {
                    key
                    for key, approval_record in self.approval_records.items()
                    if proposal_id in approval_record.proposal_ids
                }
                self._index_record(record, 1)
        if not all(isinstance(record, Evaluation | SequenceReservation) for record in records):
            self._count_approvals()

    def handle_commit(self) -> None:
        """Discard what the history's newest entry has recorded or made obsolete."""
        for key in [key for key, record in self.approval_records.items() if not self._is_of_member(record)]:
            self._discard_record(self.approval_records.pop(key))
            for approvers in self.approvers.values():
                approvers.discard(key)
        for slot in list(self._evaluations):
            self._discard_evaluations(slot)
        for proposal_id, proposal in self.proposals.items():
            if not self._is_applicable(proposal):
                self.approvers[proposal_id].clear()
        self.lapsed_ids.update(self.approved)
        self._count_approvals()
        if (entry := self._history.last_entry) is not None and entry.changes_members:
            self.add_entry_records(entry)

    def add_entry_records(self, entry: Entry) -> None:
        """Add the records of the newest entry that has changed the members, which also keeps them on the disk.

        A majority of the next members may include nobody who has stored them otherwise.
        """
        self.add_records(self.select_new_records([*entry.approvals, *entry.pending_proposals]))

    def select_proposal(self, change: Change) -> Proposal:
        """Return the applicable proposal of `change` that format 3 has left pending, or else a new one."""
        proposal = create_proposal(self._history, change)
        unmarked = Proposal(change, proposal.generation)
        if needs_repetition(self._history, unmarked):
            return proposal
        return self.proposals.get(compute_proposal_id(self._history.state.study_id, unmarked), proposal)

    def select_approved_by(self, key: Key) -> dict[bytes, Proposal]:
        return {proposal_id: item for proposal_id, item in self.proposals.items() if key in self.approvers[proposal_id]}

    def select_unmarked_duplicates(self, key: Key) -> dict[bytes, Proposal]:
        """Return the pending proposals of format 3 that `key` approves only under their marked ID.

        The reverse would revive an unmarked proposal that has ended in an entry which this peer still lacks.
        """
        history = self._history
        return {
            proposal_id: proposal
            for proposal_id, proposal in self.proposals.items()
            if not proposal.is_deliberate and needs_entries(history.genesis, proposal.change)
            if key not in self.approvers[proposal_id]
            and not needs_repetition(history, proposal)
            and any(key in self.approvers.get(item, ()) for item in list_proposal_ids(history, proposal))
        }

    def has_majority(self, proposal_id: bytes) -> bool:
        """A member's own removal is in `approved` without one."""
        return len(self.approvers[proposal_id]) >= self._history.state.members.majority

    def get_last_sequence(self, key: Key) -> int:
        """Return the highest sequence number that `key` has reserved, or has used for its approval record."""
        records = self.reservations.get(key), self.approval_records.get(key)
        return max((record.sequence for record in records if record is not None), default=0)

    def get_address(self, key: Key) -> str | None:
        """Return where a member can be dialed."""
        if approval_record := self.approval_records.get(key):
            return approval_record.address
        members = self._history.state.members
        return members.get_member(key).address if key in members else None

    def has_address(self, key: Key) -> bool:
        """Return whether a member or a learner accepts connections."""
        return (self.learners[key].address if key in self.learners else self.get_address(key)) is not None

    def create_sync_request(self, *, is_approvals_only: bool = False) -> ProposalSyncRequest:
        return ProposalSyncRequest(tuple(self._select_records(is_approvals_only)), is_approvals_only)

    def select_missing_records(self, request: ProposalSyncRequest) -> ProposalRecords:
        known_ids, selected = set(request.record_ids), self._select_records(request.is_approvals_only)
        records = [record for record_id, record in selected.items() if record_id not in known_ids]
        return ProposalRecords(
            tuple(record for record in records if isinstance(record, SignedApprovals)),
            tuple(record for record in records if isinstance(record, Proposal)),
            tuple(record for record in records if isinstance(record, Evaluation))[:MAX_ENTRY_EVALUATION_COUNT],
            tuple(record for record in records if isinstance(record, SequenceReservation)),
        )

    def _select_records(self, is_approvals_only: bool) -> dict[bytes, PendingRecord]:
        if not is_approvals_only:
            return self._records
        return {key: item for key, item in self._records.items() if isinstance(item, SignedApprovals | Proposal)}

    def _is_of_member(self, record: SignedApprovals) -> bool:
        state, key = self._history.state, record.signer
        return key in state.members and record.key_generation >= state.configuration.get_key_generation(key)

    def _is_applicable(self, proposal: Proposal) -> bool:
        """A higher generation follows entries that this peer lacks."""
        history, change = self._history, proposal.change
        generation = history.state.configuration.get_generation(change)
        if proposal.generation != generation or proposal.is_deliberate:
            return proposal.generation >= generation
        return not _is_leftover(history, change)

    def _has_new_metric(self, evaluation: Evaluation, others: Iterable[Evaluation]) -> bool:
        is_redundant = is_superseded(create_report(evaluation), map(create_report, others))
        return not (is_redundant or self._history.is_recorded(evaluation))

    def _discard_evaluations(self, slot: tuple[int, Key]) -> None:
        """Discard those that an entry has recorded, or whose metrics are all in newer ones."""
        evaluations = self._evaluations.pop(slot)
        for evaluation in evaluations:
            if self._has_new_metric(evaluation, (other for other in evaluations if other is not evaluation)):
                self._evaluations.setdefault(slot, []).append(evaluation)
            else:
                self._discard_record(evaluation)

    def _add_approval_record(self, approval_record: SignedApprovals) -> None:
        approval_record = msgspec.structs.replace(
            approval_record, proposal_ids=_intern_ids(approval_record.proposal_ids)
        )
        if previous := self.approval_records.get(approval_record.signer):
            self._index_record(previous, -1)
            for proposal_id in self.approvers.keys() & previous.proposal_ids:
                self.approvers[proposal_id].discard(approval_record.signer)
        self.approval_records[approval_record.signer] = approval_record
        self._index_record(approval_record, 1)
        for proposal_id in self.approvers.keys() & approval_record.proposal_ids:
            self.approvers[proposal_id].add(approval_record.signer)

    def _count_approvals(self) -> None:
        for proposal_id in [key for key, approvers in self.approvers.items() if not approvers]:
            del self.approvers[proposal_id]
            self.ended[proposal_id] = self.proposals.pop(proposal_id)
            self._discard_record(self.ended[proposal_id])
        while len(self.ended) > _MAX_ENDED_PROPOSAL_COUNT:
            del self.ended[next(iter(self.ended))]
        members, self.proposals = self._history.state.members, dict(sorted(self.proposals.items()))
        self.approved = {
            proposal_id: proposal
            for proposal_id, proposal in self.proposals.items()
            if is_approved(proposal.change, self.approvers[proposal_id], members)
        }
        self.lapsed_ids &= self.proposals.keys() - self.approved.keys()
        changes = [proposal.change for proposal in self.approved.values()]
        self.learners = {change.member.key: change.member for change in changes if isinstance(change, JoinChange)}

    def _discard_record(self, record: PendingRecord) -> None:
        self._index_record(record, -1)
        self.discarded.append(record)

    def _index_record(self, record: PendingRecord, sign: int) -> None:
        """Add `record` to the index and the summaries if `sign` is 1, and remove it if `sign` is -1."""
        record_id = self._get_record_id(record)
        self.digest ^= int.from_bytes(record_id)
        if isinstance(record, SignedApprovals | Proposal):
            self.approval_digest ^= int.from_bytes(record_id)
        self.sequence_sum += sign * (1 if isinstance(record, Proposal) else record.sequence)
        if sign > 0:
            self._records[record_id] = record
        else:
            self._records.pop(record_id, None)

    def _get_record_id(self, record: PendingRecord) -> bytes:
        if isinstance(record, Proposal):
            return compute_proposal_id(self._history.state.study_id, record)[:_RECORD_ID_SIZE]
        return record.signature[:_RECORD_ID_SIZE]


def create_proposal(history: History, change: Change) -> Proposal:
    """Return the proposal that every site creates for `change` until an entry changes one of its subjects.

    It depends on no entry that a checkpoint skips.
    """
    generation = history.state.configuration.get_generation(change)
    return Proposal(change, generation, needs_entries(history.genesis, change) or _is_leftover(history, change))


def needs_repetition(history: History, proposal: Proposal) -> bool:
    """Return whether `proposal` is of format 3, and may precede an entry that has changed one of its subjects.

    It may as well be the members' last decision. So it stays pending, but only its marked duplicate can be applied.
    """
    if proposal.is_deliberate or not needs_entries(history.genesis, proposal.change):
        return False
    return not history.is_complete or may_precede_change(proposal.change, history.format_3_changes)


def list_proposal_ids(history: History, proposal: Proposal) -> list[bytes]:
    """Return the unmarked and the marked ID of the proposal's change and generation. At most one is ever applied."""
    proposals = (Proposal(proposal.change, proposal.generation, is_deliberate) for is_deliberate in (False, True))
    return [compute_proposal_id(history.state.study_id, item) for item in proposals]


def has_read_quorum(members: MemberSet, has_records: Mapping[Key, bool]) -> bool:
    """Return whether the members of `has_records` together hold every record that a majority has stored.

    The value is False for a disk that may have lost records. Fewer than a majority have lost any.
    """
    return len(has_records) == len(members) or sum(has_records.values()) > len(members) - members.majority


def list_records(records: ProposalRecords) -> list[PendingRecord]:
    return [*records.approval_records, *records.proposals, *records.evaluations, *records.reservations]


def get_evaluation_id(evaluation: Evaluation) -> bytes:
    return evaluation.signature[:_RECORD_ID_SIZE]


def _is_leftover(history: History, change: Change) -> bool:
    return is_leftover(history.state.configuration, history.state.model_hash, history.departures, change)


def _supersedes(
    record: SignedApprovals | SequenceReservation, other: SignedApprovals | SequenceReservation | None
) -> bool:
    return other is None or (record.sequence, record.signature) > (other.sequence, other.signature)


@functools.lru_cache(maxsize=64)
def _intern_ids(proposal_ids: tuple[bytes, ...]) -> tuple[bytes, ...]:
    """Return the first equal tuple. Most members approve the same proposals, and one copy then serves them all."""
    return proposal_ids
