"""A durable witness of the last vote, outside the database.

A truncated write-ahead log, or an earlier version of SQLite's files, is an intact database that lacks later votes.
After a reboot, only this file shows that. It never makes a directory trusted, so an invalid one counts as absent.
"""

import errno
import hashlib

import msgspec

from swarmledger.consensus.recovery import VoteWitness
from swarmledger.storage.disk import Disk
from swarmledger.storage.reserve import retry_with_reserve

LAST_VOTE_NAME = "last-vote"
_FILE_BYTES = 4096
"""Overwriting a whole page needs no read, so it also repairs an unreadable sector."""
_DIGEST_BYTES = hashlib.sha256().digest_size


def read_last_vote(disk: Disk) -> VoteWitness | None:
    try:
        data = disk.open_file(LAST_VOTE_NAME).read(0, _FILE_BYTES).ljust(_FILE_BYTES, b"\0")
    except OSError as error:
        if error.errno in (errno.ENOENT, errno.EIO):
            return None
        raise
    digest, content = data[:_DIGEST_BYTES], data[_DIGEST_BYTES + 1 :][: data[_DIGEST_BYTES]]
    return msgspec.msgpack.decode(content, type=VoteWitness) if hashlib.sha256(content).digest() == digest else None


def write_last_vote(disk: Disk, content: bytes, *, is_start: bool) -> None:
    """Durably store the encoded witness `content`. The database must have that vote already."""
    data = (hashlib.sha256(content).digest() + bytes([len(content)]) + content).ljust(_FILE_BYTES, b"\0")

    def write_file() -> None:
        file = disk.open_file(LAST_VOTE_NAME, create=True)
        if not file.get_size():
            disk.sync_directory(".")
        file.write(0, data)
        file.sync()

    retry_with_reserve(disk, write_file, is_starting=is_start)
