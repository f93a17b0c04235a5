"""Sequences of certified decisions and entries, and the proof of a fork."""

from collections.abc import Iterable

from swarmledger.ledger.encoding import LedgerError, Record, hash_value
from swarmledger.ledger.entry import (
    Certificate,
    CommittedDecision,
    CommittedEntry,
    Decision,
    Entry,
    Position,
    check_certificate,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.validation import validate_committed_entry, validate_decision

Committed = CommittedEntry | CommittedDecision


class Segment(Record, frozen=True):
    """Consecutive entries, and the decisions of the round after them. An entry includes its round's decisions."""

    entries: tuple[CommittedEntry, ...] = ()
    decisions: tuple[CommittedDecision, ...] = ()

    def list_records(self) -> list[Committed]:
        return [*self.entries, *self.decisions]


class Fork(Record, frozen=True):
    """`evidence` has two certified records with different values at `position`, whose hashes are `value_hashes`.

    `source` is the key that supplied the other branch's record, if a comparison with it found the fork.
    """

    position: Position
    value_hashes: tuple[bytes, bytes]
    evidence: Segment
    source: bytes = b""

    def describe(self) -> str:
        first_hash, second_hash = (value_hash[:6].hex() for value_hash in self.value_hashes)
        return f"round {self.position[0]} has two certificates, for {first_hash} and {second_hash}"


def create_record(value: Entry | Decision, certificate: Certificate) -> Committed:
    return CommittedEntry(value, certificate) if isinstance(value, Entry) else CommittedDecision(value, certificate)


def create_segment(records: Iterable[Committed]) -> Segment:
    records = list(records)
    return Segment(
        tuple(record for record in records if isinstance(record, CommittedEntry)),
        tuple(record for record in records if isinstance(record, CommittedDecision)),
    )


def validate_records(state: StudyState, records: Iterable[Committed]) -> list[StudyState]:
    """Check the certificates and rules of consecutive records, and return the state after each."""
    states = []
    for record in records:
        if isinstance(record, CommittedEntry):
            state = validate_committed_entry(state, record)
        else:
            check_certificate(state.study_id, state.members, hash_value(record.decision), record.certificate)
            state = validate_decision(state, record.decision)
        states.append(state)
    return states


def find_fork(history: History, records: Iterable[Committed]) -> Fork | None:
    """Return the first conflict between two of `records` that the members of their round in `history` certified."""
    seen: dict[Position, tuple[bytes, Committed]] = {}
    for record in records:
        if not _is_certified(history, record):
            continue
        decisions = record.entry.decisions if isinstance(record, CommittedEntry) else ()
        for value in (*decisions, record.value):
            value_hash = hash_value(value)
            other_hash, other = seen.setdefault(value.position, (value_hash, record))
            if other_hash != value_hash:
                return Fork(value.position, (other_hash, value_hash), create_segment([other, record]))
    return None


def _is_certified(history: History, record: Committed) -> bool:
    if not max(1, history.first_round) <= record.value.round <= history.state.round + 1:
        return False
    members = history.get_members(record.value.round)
    try:
        check_certificate(history.state.study_id, members, hash_value(record.value), record.certificate)
    except LedgerError:
        return False
    return True
