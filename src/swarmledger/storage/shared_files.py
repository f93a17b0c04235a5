"""The directory files/, which has each shared file under its SHA-256. A file gets that name once it is durable."""

import hashlib
import re
import secrets
from collections.abc import Callable

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.shared_files import FileId
from swarmledger.storage.disk import Disk

DIRECTORY = "files"
_BLOCK_BYTES = 2**20


def get_file_name(file_id: FileId) -> str:
    return f"{DIRECTORY}/{file_id.content_hash.hex()}"


def get_partial_name(file_id: FileId, token: bytes = b"") -> str:
    """Without a `token`, return the name under which a download continues after a restart."""
    return f"{get_file_name(file_id)}.{token.hex() or file_id.byte_count}.partial"


def install_file(disk: Disk, partial_name: str, file_id: FileId) -> None:
    """Make a verified file durable. After a failed sync it is removed, because the page cache would hide the loss."""
    try:
        disk.open_file(partial_name).sync()
        disk.rename_file(partial_name, get_file_name(file_id))
    except OSError:
        disk.remove_file(partial_name)
        raise
    disk.sync_directory(DIRECTORY)


def store_content(disk: Disk, content: bytes) -> None:
    """Store a small file without a peer. One that is running finds the file by itself."""
    file_id = FileId(hashlib.sha256(content).digest(), len(content))
    partial_name = get_partial_name(file_id, secrets.token_bytes(8))
    disk.open_file(partial_name, create=True).write(0, content)
    install_file(disk, partial_name, file_id)


def list_stored_hashes(disk: Disk) -> list[bytes]:
    return [bytes.fromhex(name) for name in sorted(disk.list_files(DIRECTORY)) if re.fullmatch("[0-9a-f]{64}", name)]


def read_stored_file(disk: Disk, content_hash: bytes, on_block: Callable[[bytes], object]) -> None:
    """Pass all bytes of a file to `on_block`, and then raise if they do not have `content_hash`."""
    name, digest = f"{DIRECTORY}/{content_hash.hex()}", hashlib.sha256()
    file = disk.open_file(name)
    for offset in range(0, file.get_size(), _BLOCK_BYTES):
        digest.update(block := file.read(offset, _BLOCK_BYTES))
        on_block(block)
    if digest.digest() != content_hash:
        raise SwarmLedgerError(f"data/{name} has the SHA-256 {digest.hexdigest()}")
