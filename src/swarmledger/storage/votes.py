"""Durable voter state, and the witness of its last write in the volatile marker.

Each write reaches the disk, then the marker, and is revealed only after both. So a disk that is not behind its marker
holds every revealed promise and vote.
"""

from collections.abc import Mapping, Sequence

import msgspec

from swarmledger.consensus.acceptor import VoterState
from swarmledger.consensus.recovery import VoteWitness
from swarmledger.ledger.encoding import Record, encode_value
from swarmledger.ledger.entry import CommittedEntry
from swarmledger.storage.database import Database
from swarmledger.storage.disk import Disk
from swarmledger.storage.reserve import retry_with_reserve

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
    if not (content := disk.read_marker()):
        return None
    witness = msgspec.msgpack.decode(content, type=VoteWitness)
    return VoteWitness(b"", witness.sequence) if disk.is_marker_displaced() else witness


def find_identity_index(disk: Disk, database: Database) -> int | None:
    """Return which of the directory's identities the database names, or None if the files are a copy."""
    # This creates the stamps that a directory of an earlier release lacks.
    identities = retry_with_reserve(disk, disk.read_identities)
    identity = database.read_value(_IDENTITY_NAME, bytes)
    return identities.index(identity) if identity in identities else None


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
    values = {_VALUE_NAME: StoredVoter(voter), **other_values}
    if is_start or (voter.accepted_entry is not None and voter.accepted_entry.changes_members):
        index = find_identity_index(disk, database) or 0
        disk.renew_identity(1 - index)
        database.write({**values, _IDENTITY_NAME: disk.read_identities()[1 - index]}, entries)
        disk.renew_identity(index)
    else:
        database.write(values, entries)
    disk.write_marker(encode_value(VoteWitness(voter.incarnation, voter.sequence)))
