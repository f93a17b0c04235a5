import contextlib
import shutil

import pytest

from swarmledger.storage.database import Database
from swarmledger.storage.disk import LocalDisk
from tests.support.mounts import mount_privately


@pytest.mark.parametrize("omitted_patterns", [[], ["*-shm"]])
def test_reader_sees_the_log_of_a_read_only_backup(tmp_path, omitted_patterns):
    backup_path = tmp_path / "backup"
    with contextlib.closing(Database(LocalDisk(tmp_path / "data"))) as writer:
        writer.write({"name": 1})
        shutil.copytree(tmp_path / "data", backup_path, ignore=shutil.ignore_patterns(*omitted_patterns))
    with (
        mount_privately(backup_path, "--bind", "-o", "ro", backup_path),
        contextlib.closing(Database(LocalDisk(backup_path, read_only=True), read_only=True)) as reader,
    ):
        reader.check_integrity()
        assert reader.read_value("name", int) == 1
        reader.write_rows(1, {"row": b"content"}, {})
        assert reader.read_row("row", 1) == b"content"
