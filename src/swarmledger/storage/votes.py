"""Durable voter state, and the witness of its last write in the volatile marker.

Each write reaches the disk, then the marker, and is revealed only after both. So a disk that is not behind its marker
holds every revealed promise and vote.

Sequences alone cannot show that, because a lost database restarts at 0. So the database also keeps the last sequence of
each incarnation that it has had, and of each marker that a start has evaluated. Any other marker is *unknown*.

Invariant: a directory that lacks the site's last vote in this boot of this machine is a copy or has lost state, until
the members record it or the operator confirms it. A directory with all of the site's votes is never rolled back.
"""

import os
from collections.abc import Callable, Mapping, Sequence

import msgspec

from swarmledger.consensus.acceptor import VoterState
from swarmledger.consensus.recovery import DistrustCause, VoteWitness
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.encoding import Record, encode_value
from swarmledger.ledger.entry import CommittedEntry
from swarmledger.storage.database import Database
from swarmledger.storage.disk import Disk
from swarmledger.storage.last_vote import is_original_directory, read_last_vote, write_last_vote
from swarmledger.storage.reserve import retry_with_reserve
from swarmledger.storage.vote_witness import WitnessTokens, compute_token, retire_witness

WITNESS_TOKENS_NAME = "vote_witness"
_VALUE_NAME = "voter"
_IDENTITY_NAME = "identity"


class StoredVoter(Record, frozen=True):
    """Data directories of format 1 have two more fields, which decoding ignores."""

    voter: VoterState


def read_voter(database: Database) -> VoterState | None:
    stored = database.read_value(_VALUE_NAME, StoredVoter)
    return stored.voter if stored else None


def read_marker(disk: Disk) -> VoteWitness | None:
    """A marker from another device can show a rollback, but names no incarnation, so it makes no disk trusted."""
    witness = _decode_witness(disk.read_marker())
    return VoteWitness(b"", witness.sequence) if witness and disk.is_marker_displaced() else witness


def check_unknown_markers(disk: Disk, database: Database) -> DistrustCause | None:
    """One unknown marker can be from the trial of a backup. Two show that this very directory lacks a later vote.

    So does the directory's own record of its last vote, except in a copy: a backup may have been taken during a vote.
    """
    cause = (None, DistrustCause.COPIED, DistrustCause.ROLLED_BACK)[len(_list_unknown_markers(disk, database))]
    if cause is not DistrustCause.ROLLED_BACK and lacks_last_vote(disk, database):
        return DistrustCause.ROLLED_BACK if is_original_directory(disk) else DistrustCause.INCOMPLETE_COPY
    return cause


def check_vote_witness(
    disk: Disk, database: Database, record_name: str, cause: DistrustCause | None, create_token: Callable[[int], bytes]
) -> tuple[DistrustCause | None, WitnessTokens | None]:
    """Return `cause` as the `vote_witness` corrects it, and the tokens to store together with its new incarnation.

    A start casts no vote, so it does not advance the record: the trial of a backup leaves the original current.
    """
    witness, stored = disk.vote_witness, database.read_value(WITNESS_TOKENS_NAME, WitnessTokens)
    token = witness.open_record(record_name) if witness else ""
    if stored and stored.is_retired:
        if witness is None:
            return cause, stored
        # The retired record proves nothing, because it has missed votes. It is no sign of a rollback either.
        if token in (stored.previous, stored.current):
            witness.remove_record()
            token = witness.open_record(record_name)
        stored = None
    witness_cause = retired = None
    if witness and token:
        if stored is None or token not in (stored.previous, stored.current):
            witness_cause = DistrustCause.WITNESS_AHEAD
        else:
            # A crash may have interrupted the last write, which this process will reveal.
            witness.advance_record(token := stored.current)
            if stored.previous and cause and not cause.shows_lost_state and not check_unknown_markers(disk, database):
                cause = None
    elif stored and stored.previous:
        if witness and stored.path == os.fsencode(witness.path):
            raise SwarmLedgerError(
                f"the vote_witness {witness.path} lacks this site's record {record_name}; mount it, or, if the record "
                "is lost, start the peer once without vote_witness in peer.toml"
            )
        witness_cause = retire_witness(stored, record_name)
        retired = msgspec.structs.replace(stored, is_retired=True)
    if witness_cause and (cause is None or witness_cause.shows_lost_state > cause.shows_lost_state):
        cause = witness_cause
    return cause, witness.prepare_tokens(token or create_token(16).hex()) if witness else retired


def lacks_last_vote(disk: Disk, database: Database) -> bool:
    """The file is read before the database, so that a vote of a running peer is known."""
    if (last_vote := read_last_vote(disk)) is None:
        return False
    return last_vote.witness.sequence > _read_sequence(database, last_vote.witness.incarnation)


def build_known_sequences(disk: Disk, database: Database) -> dict[str, object]:
    """Return the values that make the stored voter and the current markers known to later starts."""
    voter = read_voter(database)
    witnesses = _list_unknown_markers(disk, database) + (
        [VoteWitness(voter.incarnation, voter.sequence)] if voter else []
    )
    witnesses.sort(key=lambda witness: witness.sequence)
    return {_get_sequence_name(witness.incarnation): witness.sequence for witness in witnesses}


def find_identity_index(disk: Disk, database: Database) -> int | None:
    """Return which of the directory's identities the database names, or None if the files are a copy."""
    # This creates the stamps that a directory of an earlier release lacks.
    identities = retry_with_reserve(disk, disk.read_identities)
    identity = database.read_value(_IDENTITY_NAME, bytes)
    return identities.index(identity) if identity in identities else None


def is_from_earlier_release(database: Database) -> bool:
    """Every start of this release stores an identity."""
    return database.read_value(_IDENTITY_NAME, bytes) is None


def write_voter(
    disk: Disk,
    database: Database,
    voter: VoterState,
    other_values: Mapping[str, object] = {},
    entries: Sequence[CommittedEntry] = (),
    *,
    is_start: bool = False,
) -> None:
    """A start and a vote that changes the members renew the identity, so that every earlier backup is a copy."""
    values = {_VALUE_NAME: StoredVoter(voter), **other_values, _get_sequence_name(voter.incarnation): voter.sequence}
    if is_start or disk.vote_witness is None:
        _write_local_state(disk, database, voter, values, entries, is_start=is_start)
        return
    with disk.vote_witness.record_write(compute_token(voter)) as tokens:
        _write_local_state(disk, database, voter, {**values, WITNESS_TOKENS_NAME: tokens}, entries, is_start=False)


def _write_local_state(
    disk: Disk,
    database: Database,
    voter: VoterState,
    values: Mapping[str, object],
    entries: Sequence[CommittedEntry],
    *,
    is_start: bool,
) -> None:
    if is_start or (voter.accepted_entry is not None and voter.accepted_entry.changes_members):
        index = find_identity_index(disk, database) or 0
        disk.renew_identity(1 - index)
        database.write({**values, _IDENTITY_NAME: disk.read_identities()[1 - index]}, entries)
        disk.renew_identity(index)
    else:
        database.write(values, entries)
    write_last_vote(disk, witness := VoteWitness(voter.incarnation, voter.sequence), is_start=is_start)
    content, marker = encode_value(witness), _decode_witness(disk.read_marker())
    # The site marker is written first, so that a start after a crash between the two writes completes both.
    if marker is not None and marker.incarnation == voter.incarnation and marker.sequence < voter.sequence:
        disk.write_site_marker(content)
    disk.write_marker(content)


def _list_unknown_markers(disk: Disk, database: Database) -> list[VoteWitness]:
    """The markers are read before the database, so that a vote of a running peer is known."""
    markers = _decode_witness(disk.read_marker()), _decode_witness(disk.read_site_marker())
    return [marker for marker in markers if marker and marker.sequence > _read_sequence(database, marker.incarnation)]


def _read_sequence(database: Database, incarnation: bytes) -> int:
    """Return the last known sequence of `incarnation`, or -1. Release 0.3.0 stored only the voter."""
    if (voter := read_voter(database)) is not None and voter.incarnation == incarnation:
        return voter.sequence
    sequence = database.read_value(_get_sequence_name(incarnation), int)
    return -1 if sequence is None else sequence


def _get_sequence_name(incarnation: bytes) -> str:
    return f"sequence/{incarnation.hex()}"


def _decode_witness(content: bytes) -> VoteWitness | None:
    return msgspec.msgpack.decode(content, type=VoteWitness) if content else None
