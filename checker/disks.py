"""Operations on the data directory of a stopped peer. Each takes that directory and the site's backup directory."""

import contextlib
import os
import re
import shutil
from collections.abc import Callable
from pathlib import Path

CORRUPT_BYTE_COUNT = 8192


def copy_durably(source: str, destination: str) -> None:
    """A power loss must not damage a restored file, or the damage would be attributed to the peer."""
    with open(shutil.copy2(source, destination), "rb") as copied_file:
        os.fsync(copied_file.fileno())


def wipe_directory(data_directory: Path, _backup_directory: Path) -> None:
    if data_directory.exists():
        shutil.rmtree(data_directory)


def restore_backup(data_directory: Path, backup_directory: Path) -> None:
    """The copy is made before the deletion, so that it never gets the inode of the directory that it replaces."""
    copy_directory = data_directory.with_name("data.restored")
    shutil.rmtree(copy_directory, ignore_errors=True)
    shutil.copytree(backup_directory, copy_directory, copy_function=copy_durably)
    wipe_directory(data_directory, backup_directory)
    copy_directory.rename(data_directory)


def roll_back_snapshot(data_directory: Path, backup_directory: Path) -> None:
    """The directory keeps its device and inode, as it does after a block-level rollback."""
    for path in data_directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        else:
            path.unlink()
    shutil.copytree(backup_directory, data_directory, copy_function=copy_durably, dirs_exist_ok=True)


def find_markers(directory: Path) -> list[Path]:
    """Return the files that the peers under `directory` keep in shared memory."""
    prefix, paths = os.fsencode(directory.absolute()), []
    for path in Path("/dev/shm").glob("swarmledger-marker-*"):
        with contextlib.suppress(OSError):
            if re.search(re.escape(prefix) + b"[/\0]", path.read_bytes()):
                paths.append(path)
    return paths


def remove_markers(directory: Path, _backup_directory: Path | None = None) -> None:
    """Emulate a reboot."""
    for path in find_markers(directory):
        path.unlink(missing_ok=True)


def roll_back_and_reboot(data_directory: Path, backup_directory: Path) -> None:
    roll_back_snapshot(data_directory, backup_directory)
    remove_markers(data_directory)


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


def corrupt_model(data_directory: Path, model_hash: str, offset_fraction: float) -> None:
    """Invert one bit of the model's file, if it exists. The peer may be running."""
    path = data_directory / "models" / f"{model_hash}.safetensors"
    with contextlib.suppress(FileNotFoundError), path.open("r+b") as model_file:
        descriptor = model_file.fileno()
        offset = int(offset_fraction * os.fstat(descriptor).st_size)
        os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 1]), offset)


def delete_models(data_directory: Path, _backup_directory: Path) -> None:
    """An operator frees disk space, and keeps the database."""
    for path in data_directory.glob("models/*"):
        path.unlink()


def delete_write_ahead_log(data_directory: Path, _backup_directory: Path) -> None:
    """An operator takes the database's log for a temporary file. It may hold any number of votes."""
    for path in data_directory.glob("*-wal"):
        path.unlink()


OPERATIONS: dict[str, Callable[[Path, Path], None]] = {
    "wipe": wipe_directory,
    "restore": restore_backup,
    "rollback": roll_back_snapshot,
    "rollback_reboot": roll_back_and_reboot,
    "reboot": remove_markers,
    "clone": install_clone,
    "original": install_original,
    "corrupt": corrupt_files,
    "delete_models": delete_models,
    "delete_log": delete_write_ahead_log,
}
# After these operations a peer may still have every vote.
VOTE_PRESERVING_KINDS = ("delete_models", "delete_log")
