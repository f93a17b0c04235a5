"""The ledger's position after the last commit, in a file outside the database.

A truncated write-ahead log is an intact database that lacks later commits. The file is written after the database's
sync, and is not synced itself. So it may lag, but it is ahead only of a database that has lost commits, or of a copy
that was taken during one. It affects no vote, and an invalid one counts as absent.
"""

import contextlib
import os
import struct
import zlib
from pathlib import Path

from swarmledger.files import SECRET_MODE
from swarmledger.ledger.entry import Position

LAST_COMMIT_NAME = "last-commit"
_POSITION = struct.Struct(">2Q")


def read_last_commit(data_path: Path) -> Position:
    with contextlib.suppress(OSError, struct.error):
        content = (data_path / LAST_COMMIT_NAME).read_bytes()
        if content == _encode_position(position := _POSITION.unpack_from(content)):
            return position
    return 0, 0


def write_last_commit(data_path: Path, position: Position) -> None:
    """The commit has succeeded, so an error must not fail it."""
    with contextlib.suppress(OSError):
        descriptor = os.open(data_path / LAST_COMMIT_NAME, os.O_WRONLY | os.O_CREAT, SECRET_MODE)
        with open(descriptor, "wb", buffering=0) as file:
            file.write(_encode_position(position))


def _encode_position(position: Position) -> bytes:
    content = _POSITION.pack(*position)
    return content + zlib.crc32(content).to_bytes(4)
