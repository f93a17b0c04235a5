"""The Paxos acceptor.

Each transition returns a new `VoterState`, or None if the message must be ignored. The caller stores the new state
durably before it reveals it, and calls `accept_value` only when the value is valid and an entry's model is on the disk.
"""

from typing import Protocol

import msgspec

from swarmledger.ledger.encoding import Record
from swarmledger.ledger.entry import Ballot, Decision, Entry, Position
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState


class Prepare(Record, frozen=True):
    """Phase 1a. An all-member ballot names the current incarnation of each untrusted member."""

    position: Position
    ballot: Ballot
    named_incarnations: dict[Key, bytes]


class VoterState(Record, frozen=True):
    """All persistent consensus state of a peer.

    `sequence` counts the stored promises and accepts, so that other peers can witness a rollback.
    `has_lost_state` and `is_copy` are meaningful while the ledger has not recorded `incarnation`. Until then, the
    directory also votes as `confirmed_incarnation`, whose every vote it holds according to the operator.
    """

    incarnation: bytes
    has_lost_state: bool = False
    sequence: int = 0
    round: int = 0
    promised: Ballot | None = None
    accepted_ballot: Ballot | None = None
    accepted_entry: Entry | None = None
    has_promised_all_member_ballot: bool = False
    decision_count: int = 0
    accepted_decision: Decision | None = None
    confirmed_incarnation: bytes = b""
    unnamed_members: tuple[int, ...] = ()
    """The indices of the members that took part in every promised all-member ballot with their recorded incarnation."""
    is_copy: bool = False
    """Whether the files were copied, so that they may be a backup of any age."""
    has_earlier_promise: bool = False
    """Whether a ballot below `promised` was promised in this instance."""
    lacks_last_vote: bool = False
    """Whether the copy's database is older than its `last-vote`, as after a truncation or a backup during a vote."""

    @property
    def position(self) -> Position:
        return self.round, self.decision_count

    @property
    def accepted_value(self) -> Entry | Decision | None:
        return self.accepted_entry or self.accepted_decision

    def for_position(self, position: Position) -> "VoterState":
        """Return this state without the promise and the vote of any other instance."""
        if position == self.position:
            return self
        return VoterState(
            self.incarnation,
            self.has_lost_state,
            self.sequence,
            round=position[0],
            decision_count=position[1],
            confirmed_incarnation=self.confirmed_incarnation,
            is_copy=self.is_copy,
            lacks_last_vote=self.lacks_last_vote,
        )


class Incarnations(Protocol):
    """A voter's own state, or its report."""

    @property
    def incarnation(self) -> bytes: ...
    @property
    def confirmed_incarnation(self) -> bytes: ...


def is_trusted_voter(state: StudyState, key: Key, voter: Incarnations) -> bool:
    """Return whether the data directory `voter` of `key` takes part in the open instance's ordinary ballots."""
    return state.is_trusted(key, voter.incarnation) or state.is_trusted(key, voter.confirmed_incarnation)


def is_voter(state: StudyState, prepare: Prepare, key: Key, voter: Incarnations) -> bool:
    """Return whether the data directory `voter` of `key` takes part in the ballot of `prepare`.

    A prepare that names an incarnation was created after that incarnation, and so after every vote that the
    previous data directory forgot.
    """
    if key in prepare.named_incarnations:
        return key in state.members and prepare.named_incarnations[key] == voter.incarnation
    return is_trusted_voter(state, key, voter)


def promise_ballot(voter: VoterState, state: StudyState, key: Key, prepare: Prepare) -> VoterState | None:
    current = _admit_ballot(voter, state, key, prepare)
    if current is None or current.promised == prepare.ballot:
        return None
    promised = msgspec.structs.replace(current, sequence=current.sequence + 1, promised=prepare.ballot)
    if not (named := prepare.named_incarnations):
        return promised
    keys = state.members.keys
    indices = current.unnamed_members if current.has_promised_all_member_ballot else range(len(keys))
    unnamed = tuple(i for i in indices if keys[i] not in named or state.is_trusted(keys[i], named[keys[i]]))
    return msgspec.structs.replace(promised, has_promised_all_member_ballot=True, unnamed_members=unnamed)


def accept_value(
    voter: VoterState, state: StudyState, key: Key, prepare: Prepare, value: Entry | Decision
) -> VoterState | None:
    current = _admit_ballot(voter, state, key, prepare)
    if current is None or current.accepted_ballot == prepare.ballot or value.position != prepare.position:
        return None
    return msgspec.structs.replace(
        current,
        sequence=current.sequence + 1,
        promised=prepare.ballot,
        accepted_ballot=prepare.ballot,
        accepted_entry=value if isinstance(value, Entry) else None,
        accepted_decision=value if isinstance(value, Decision) else None,
    )


def _admit_ballot(voter: VoterState, state: StudyState, key: Key, prepare: Prepare) -> VoterState | None:
    if prepare.position != state.position or prepare.position < voter.position:
        return None
    if not is_voter(state, prepare, key, voter):
        return None
    current = voter.for_position(prepare.position)
    if current.promised is None or current.promised == prepare.ballot:
        return current
    return None if current.promised > prepare.ballot else msgspec.structs.replace(current, has_earlier_promise=True)
