"""A durable witness of the last vote, outside the database.

A truncated write-ahead log, or an earlier version of SQLite's files, is an intact database that lacks later votes.
After a reboot, only this file shows that. It never makes a directory trusted, so an invalid one counts as absent.
"""

import errno
import hashlib
from typing import NamedTuple

import msgspec

from swarmledger.consensus.recovery import VoteWitness
from swarmledger.storage.disk import Disk
from swarmledger.storage.reserve import retry_with_reserve

LAST_VOTE_NAME = "last-vote"
_FILE_BYTES = 4096
"""Overwriting a whole page needs no read, so it also repairs an unreadable sector."""
_DIGEST_BYTES = hashlib.sha256().digest_size


class LastVote(NamedTuple):
    witness: VoteWitness
    identities: set[bytes]
    """Those of the directory that wrote the file."""


def read_last_vote(disk: Disk) -> LastVote | None:
    try:
        data = disk.open_file(LAST_VOTE_NAME).read(0, _FILE_BYTES).ljust(_FILE_BYTES, b"\0")
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.EIO):
            return None
        raise
    digest, content = data[:_DIGEST_BYTES], data[_DIGEST_BYTES + 1 :][: data[_DIGEST_BYTES]]
    if hashlib.sha256(content).digest() != digest:
        return None
    return msgspec.msgpack.decode(content, type=LastVote)


def is_original_directory(disk: Disk) -> bool:
    """Return whether the directory is proven to be no file-level copy. Opening the database reports an OSError."""
    try:
        last_vote = read_last_vote(disk)
        # A start renews one identity before it stores the loss, and the other one afterwards.
        return bool(last_vote and last_vote.identities.intersection(retry_with_reserve(disk, disk.read_identities)))
    except OSError:
        return False


def write_last_vote(disk: Disk, witness: VoteWitness, *, is_start: bool) -> None:
    """Durably store `witness`. The database must have that vote already."""

    def write_file() -> None:
        content = msgspec.msgpack.encode((witness, disk.read_identities()))
        file = disk.open_file(LAST_VOTE_NAME, create=True)
        if not file.get_size():
            disk.sync_directory(".")
        file.write(0, (hashlib.sha256(content).digest() + bytes([len(content)]) + content).ljust(_FILE_BYTES, b"\0"))
        file.sync()

    retry_with_reserve(disk, write_file, is_starting=is_start)
