"""Reaching a recent state without the entries before it.

Each entry of format 2 has the hash of the state that it applies to: its checkpoint. The entry's certificate proves that
state to anybody who knows the members of its round, and those follow from the certified entries that changed them.
Each of these names all earlier ones by `membership_hash`, so a source can neither omit nor reorder one.
An entry of format 1 has no such hash, so it is never a part of a proof.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from swarmledger.ledger.encoding import LedgerError, Record, hash_value
from swarmledger.ledger.entry import CommittedEntry, Entry, check_certificate
from swarmledger.ledger.governance import MembershipChange, apply_membership_change
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import Checkpoint, StudyState, compute_membership_hash, restore_state
from swarmledger.ledger.validation import validate_entry


class Departure(NamedTuple):
    """The last round of a former member, and that round's model."""

    name: str
    round: int
    model_hash: bytes


class VerifiedCheckpoint(Record, frozen=True):
    """A proven state, the entry that follows it, and the members that left before it.

    `skipped_keys` are the members of the rounds whose certificates the proof omits.
    """

    checkpoint: Checkpoint
    committed: CommittedEntry
    departures: tuple[tuple[Key, Departure], ...]
    skipped_keys: tuple[Key, ...]

    def restore_state(self) -> StudyState:
        return restore_state(self.checkpoint, self.committed.entry.decisions)


class MemberChain:
    """Follows only the membership changes after `state`. It is unusable after an error."""

    def __init__(self, state: StudyState, departures: Mapping[Key, Departure]) -> None:
        self.round = state.round
        self._skipped_keys = set(state.members.keys)
        self._study_id = state.study_id
        self._members = state.members
        self._membership_hash = state.membership_hash
        self._departures = dict(departures)

    def apply_changes(self, changes: Iterable[CommittedEntry]) -> None:
        for committed in changes:
            entry, members = committed.entry, list(self._members)
            entry_hash = self._check_link(committed)
            if not entry.changes_members:
                raise LedgerError(f"entry {entry.round} changes no member")
            for proposal in entry.proposals:
                if isinstance(proposal.change, MembershipChange):
                    apply_membership_change(members, proposal.change)
            previous_members, self._members = self._members, MemberSet(members, len(members))
            record_departures(self._departures, entry, previous_members, self._members)
            self._skipped_keys.update(self._members.keys)
            self._membership_hash = compute_membership_hash(self._membership_hash, entry_hash)
            self.round = entry.round

    def verify_checkpoint(self, entries: Sequence[CommittedEntry], checkpoint: Checkpoint) -> VerifiedCheckpoint:
        """`entries` are the remaining membership changes, and then the entry that follows `checkpoint`."""
        *changes, committed = entries
        self.apply_changes(changes)
        self._check_link(committed)
        entry = committed.entry
        if entry.checkpoint_hash != hash_value(checkpoint):
            raise LedgerError(f"entry {entry.round} does not have the hash of the checkpoint")
        state = restore_state(checkpoint, entry.decisions)
        if (state.study_id, state.members.keys) != (self._study_id, self._members.keys):
            raise LedgerError(f"the checkpoint of entry {entry.round} has other members than its membership changes")
        validate_entry(state, entry)
        return VerifiedCheckpoint(
            checkpoint, committed, tuple(self._departures.items()), tuple(sorted(self._skipped_keys))
        )

    def _check_link(self, committed: CommittedEntry) -> bytes:
        """Require that the current members certified the entry, and return its hash."""
        entry, entry_hash = committed.entry, hash_value(committed.entry)
        if entry.round <= self.round or entry.membership_hash != self._membership_hash:
            raise LedgerError(f"entry {entry.round} does not follow the membership changes up to round {self.round}")
        check_certificate(self._study_id, self._members, entry_hash, committed.certificate)
        return entry_hash


def record_departures(
    departures: dict[Key, Departure], entry: Entry, previous_members: MemberSet, members: MemberSet
) -> None:
    for member in previous_members:
        if member.key not in members:
            departures[member.key] = Departure(member.name, entry.round, entry.model_hash)
    for key in members.keys:
        departures.pop(key, None)
