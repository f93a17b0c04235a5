"""Operations on the data directory of a stopped peer. Each takes that directory and the site's backup directory."""

import os
import re
import shutil
from collections.abc import Callable
from pathlib import Path

CORRUPT_BYTE_COUNT = 8192


def copy_durably(source: str, destination: str) -> None:
    """A power loss must not damage a restored file, or the damage would be blamed on the peer."""
    with open(shutil.copy2(source, destination), "rb") as copied_file:
        os.fsync(copied_file.fileno())


def wipe_directory(data_directory: Path, _backup_directory: Path) -> None:
    if data_directory.exists():
        shutil.rmtree(data_directory)


def restore_backup(data_directory: Path, backup_directory: Path) -> None:
    wipe_directory(data_directory, backup_directory)
    shutil.copytree(backup_directory, data_directory, copy_function=copy_durably)


def install_clone(data_directory: Path, backup_directory: Path) -> None:
    """The original becomes the backup, and keeps its inodes."""
    shutil.rmtree(backup_directory, ignore_errors=True)
    backup_directory.parent.mkdir(exist_ok=True)
    data_directory.rename(backup_directory)
    restore_backup(data_directory, backup_directory)


def install_original(data_directory: Path, backup_directory: Path) -> None:
    wipe_directory(data_directory, backup_directory)
    backup_directory.rename(data_directory)


def corrupt_files(data_directory: Path, _backup_directory: Path) -> None:
    """Overwrite the start of every file but the models, whose damage a peer finds only when it reads them."""
    for path in data_directory.rglob("*"):
        if path.is_file() and not re.match("[0-9a-f]{64}", path.name):
            with path.open("r+b") as damaged_file:
                damaged_file.write(b"\xa5" * min(CORRUPT_BYTE_COUNT, path.stat().st_size))
                damaged_file.flush()
                os.fsync(damaged_file.fileno())


OPERATIONS: dict[str, Callable[[Path, Path], None]] = {
    "wipe": wipe_directory,
    "restore": restore_backup,
    "clone": install_clone,
    "original": install_original,
    "corrupt": corrupt_files,
}
