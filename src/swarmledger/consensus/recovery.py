"""When a data directory stops being trusted.

A voter that forgot a vote could fork a round. On any evidence of that, and whenever nothing shows that its disk is
current, it draws a new incarnation. That votes in ordinary ballots only after the ledger has recorded it.
"""

import enum
from collections.abc import Container

import msgspec

from swarmledger.consensus.acceptor import VoterState, is_trusted_voter
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import Record
from swarmledger.ledger.segment import Committed
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState


class DistrustCause(enum.Enum):
    EMPTY = "the data directory is empty"
    CORRUPT = "the database failed an integrity check"
    UNCONFIRMED = "after a reboot, nothing shows that the data directory is current"
    COPIED = "the data directory is a copy, and nothing shows that it is current"
    INCOMPLETE_COPY = "the data directory is a copy whose database lacks the vote in data/last-vote"
    WITNESS_AHEAD = "the vote_witness has a vote that this data directory lacks"
    ROLLED_BACK = "the data directory was rolled back"
    RESTORED = "the peer was started with --restored"
    SUPERSEDED = "the ledger superseded this data directory"
    MISSING_VOTE = "another peer has seen a vote that this data directory lacks"
    SKIPPED_CERTIFICATES = "a checkpoint skips certificates that may have votes of this site"

    @property
    def shows_lost_state(self) -> bool:
        return self is not DistrustCause.UNCONFIRMED and not self.shows_copy

    @property
    def shows_copy(self) -> bool:
        return self in (DistrustCause.COPIED, DistrustCause.INCOMPLETE_COPY)


class VoteWitness(Record, frozen=True):
    """The highest vote sequence that a peer, or the volatile marker, has seen from a data directory."""

    incarnation: bytes
    sequence: int


def renew_incarnation(
    voter: VoterState, state: StudyState, key: Key, cause: DistrustCause, incarnation: bytes
) -> VoterState:
    """Return `voter` under a new incarnation. It keeps its votes, which an all-member ballot needs."""
    has_lost_state = cause.shows_lost_state or is_known_lost(voter, state, key)
    return msgspec.structs.replace(
        voter,
        incarnation=incarnation,
        has_lost_state=has_lost_state,
        confirmed_incarnation=b"",
        is_copy=cause.shows_copy or is_unrecorded_copy(voter, state, key),
        lacks_last_vote=cause is DistrustCause.INCOMPLETE_COPY or is_incomplete_copy(voter, state, key),
    )


def confirm_disk(voter: VoterState, state: StudyState, key: Key, accepts_vote_loss: bool = False) -> VoterState:
    """Return `voter` as a holder of all votes of the recorded incarnation, unless it is known to lack some."""
    if is_trusted_voter(state, key, voter):
        return voter
    if voter.has_lost_state:
        raise RequestError(
            "lost_state",
            "this data directory is known to have lost votes, so it cannot be confirmed; it votes again once the other "
            "members record it",
        )
    if key not in state.members:
        raise RequestError(
            "not_member", f"this site is no member in round {state.round + 1}, so its disk has no votes to confirm"
        )
    if voter.lacks_last_vote and not accepts_vote_loss:
        raise RequestError(
            "lost_state",
            "this copy is known to have lost votes, because its database lacks the vote in data/last-vote. Wait until "
            "the other members record it. If they cannot, pass --accept-vote-loss, which may commit a second model "
            "for a round that no running site has",
        )
    return msgspec.structs.replace(
        voter, confirmed_incarnation=state.members.get_member(key).incarnation, is_copy=False, lacks_last_vote=False
    )


def is_known_lost(voter: VoterState, state: StudyState, key: Key) -> bool:
    return voter.has_lost_state and not state.is_trusted(key, voter.incarnation)


def is_unrecorded_copy(voter: VoterState, state: StudyState, key: Key) -> bool:
    return voter.is_copy and not state.is_trusted(key, voter.incarnation)


def is_incomplete_copy(voter: VoterState, state: StudyState, key: Key) -> bool:
    return voter.lacks_last_vote and is_unrecorded_copy(voter, state, key)


def may_skip_certificates(
    voter: VoterState, state: StudyState, target: StudyState, key: Key, skipped_keys: Container[Key]
) -> bool:
    """Return whether `voter` may go from `state` to `target` without `check_committed_record` for the records between.

    That check finds nothing for a site that is not in `skipped_keys`, the members of those rounds. Any other site must
    assume the worst result, and draw a new incarnation as a disk that lost votes. So it skips only if it has no trust
    to lose, and a returning voter checks every certificate.
    """
    is_expendable = is_known_lost(voter, state, key) and not target.is_trusted(key, voter.incarnation)
    return is_expendable or key not in skipped_keys


def check_marker(voter: VoterState, marker: VoteWitness | None) -> DistrustCause | None:
    """Return the evidence against a stored `voter`. A crash between the writes leaves the marker behind the disk.

    The sequence continues through a directory's incarnations, so it also shows a rollback to an earlier one.
    """
    if marker is not None and marker.sequence > voter.sequence:
        return DistrustCause.ROLLED_BACK
    return DistrustCause.UNCONFIRMED if marker is None or marker.incarnation != voter.incarnation else None


def check_witness(voter: VoterState, state: StudyState, key: Key, witness: VoteWitness) -> DistrustCause | None:
    is_own_incarnation = witness.incarnation == voter.incarnation
    is_copy_source = state.is_trusted(key, witness.incarnation) and not is_known_lost(voter, state, key)
    if witness.sequence > voter.sequence and (is_own_incarnation or is_copy_source):
        return DistrustCause.MISSING_VOTE
    return None


def check_committed_record(
    voter: VoterState, state: StudyState, next_state: StudyState, key: Key, committed: Committed
) -> DistrustCause | None:
    """Return the evidence against `voter` in the record that leads from `state` to `next_state`."""
    if key not in state.members or is_known_lost(voter, state, key):
        return None
    was_trusted = state.is_trusted(key, voter.incarnation)
    if was_trusted and key in next_state.members and not next_state.is_trusted(key, voter.incarnation):
        return DistrustCause.SUPERSEDED
    index, position = state.members.indices[key], committed.value.position
    has_signed = any(voter_index == index for voter_index, _ in committed.certificate.votes)
    has_vote = voter.position > position or voter.for_position(position).accepted_value is not None
    return DistrustCause.MISSING_VOTE if has_signed and not has_vote else None
