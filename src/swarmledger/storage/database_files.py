"""Finds the damage to SQLite's files that SQLite does not report, by reading them without a connection.

Closing a descriptor of the database or of the log's index releases this process's POSIX locks on that file. So no
connection of this process may be open. Another process may be writing.
"""

from pathlib import Path

_DATABASE_HEADER_BYTES = 100
_WRITE_VERSION_OFFSET = 18
_MAX_WRITE_VERSION = 2


def find_header_damage(path: Path) -> str | None:
    """SQLite opens a database with an unknown write version read-only, and treats it as intact."""
    header = _read_range(path, 0, _DATABASE_HEADER_BYTES)
    if len(header) > _WRITE_VERSION_OFFSET and header[_WRITE_VERSION_OFFSET] > _MAX_WRITE_VERSION:
        return f"its header has the write version {header[_WRITE_VERSION_OFFSET]}"
    return None


def _read_range(path: Path, offset: int, byte_count: int) -> bytes:
    """Return b"" for a file that is missing, or that the connection will fail to open too."""
    try:
        with path.open("rb", buffering=0) as file:
            file.seek(offset)
            return file.read(byte_count)
    except (FileNotFoundError, PermissionError, IsADirectoryError, NotADirectoryError):
        return b""
