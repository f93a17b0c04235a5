"""A sector of SQLite's files fails with EIO, permanently or once."""

import errno
import io
from pathlib import Path
from unittest import mock

import pytest

from swarmledger.site.reader import SiteReader
from swarmledger.storage import data_directory
from swarmledger.storage.database import CorruptDatabaseError, Database
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from tests.ledger.builders import Study
from tests.storage.test_damaged_header import open_site
from tests.storage.test_damaged_log import INDEX_NAME, LOG_NAME, create_crashed_site


def inject_read_error(monkeypatch, damaged_path, offset):
    """Fail each read of `offset` in Python. SQLite's own reads succeed."""
    open_path, inode_number = Path.open, damaged_path.stat().st_ino

    class DamagedFile(io.FileIO):
        def read(self, byte_count):
            if self.tell() <= offset < self.tell() + byte_count:
                raise OSError(errno.EIO, "Input/output error")
            return super().read(byte_count)

    def open_file(path, *arguments, **options):
        is_damaged = path == damaged_path and path.exists() and path.stat().st_ino == inode_number
        return DamagedFile(path) if is_damaged else open_path(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_file)


@pytest.fixture(autouse=True)
def skip_retry_delays(monkeypatch):
    monkeypatch.setattr(data_directory, "_READ_RETRY_SECONDS", [0] * len(data_directory._READ_RETRY_SECONDS))


def test_unreadable_index_is_replaced(tmp_path, monkeypatch):
    study = Study()
    site = create_crashed_site(tmp_path / "site", study, lambda log: log)
    (tmp_path / INDEX_NAME).hardlink_to(site.data_path / INDEX_NAME)
    inject_read_error(monkeypatch, site.data_path / INDEX_NAME, 0)
    with SiteReader(site) as reader:
        assert (reader.database_error, reader.committed_round) == (None, 3)
    stored = open_site(site, study)
    is_replaced = not (tmp_path / INDEX_NAME).samefile(site.data_path / INDEX_NAME)
    stored.database.close()
    assert (is_replaced, stored.voter.has_lost_state, stored.history.state.round) == (True, False, 3)


at_each_sector = pytest.mark.parametrize(("name", "offset"), [(DATABASE_NAME, 0), (LOG_NAME, 0), (LOG_NAME, 8192)])


@at_each_sector
@pytest.mark.parametrize("reason", ["only_member", "finished", "failed_device"])
def test_read_error_that_may_hide_the_only_ledger_loses_none(tmp_path, monkeypatch, name, offset, reason):
    study = Study(1 if reason == "only_member" else 3)
    site = create_crashed_site(tmp_path / "site", study, lambda log: log)
    if reason == "finished":
        LocalDisk(site.data_path).clear_other_members_flag()
    with monkeypatch.context() as patches, pytest.raises(OSError, match=f"Input/output error.*{name}"):
        inject_read_error(patches, site.data_path / name, offset)
        if reason == "failed_device":
            error = OSError(errno.EIO, "Input/output error", name)
            patches.setattr(LocalDisk, "set_log_damage_flag", mock.Mock(side_effect=error))
        open_site(site, study)
    stored = open_site(site, study)
    stored.database.close()
    assert (stored.voter.has_lost_state, stored.history.state.round) == (False, 3)


@at_each_sector
def test_transient_read_error_loses_no_state(tmp_path, monkeypatch, name, offset):
    site = create_crashed_site(tmp_path / "site", study := Study(), lambda log: log)
    with monkeypatch.context() as patches:
        inject_read_error(patches, site.data_path / name, offset)
        patches.setattr(data_directory.time, "sleep", lambda _: patches.undo())
        stored = open_site(site, study)
    stored.database.close()
    assert (stored.voter.has_lost_state, stored.history.state.round) == (False, 3)


@at_each_sector
def test_unreadable_sector_counts_as_lost_state(tmp_path, monkeypatch, name, offset):
    """The sector stays with its file, which the start keeps under another name."""
    site = create_crashed_site(tmp_path / "site", study := Study(), bytes)
    inject_read_error(monkeypatch, site.data_path / name, offset)
    stored = open_site(site, study)
    stored.database.close()
    assert stored.voter.has_lost_state and (site.data_path / f"corrupt-{name}").exists()


def inject_page_error(monkeypatch, failure_count):
    """Fail `failure_count` integrity checks of a database with entries, as SQLite does for EIO inside a statement."""
    errors = [CorruptDatabaseError("database disk image is malformed")] * failure_count

    def check_integrity(database):
        if errors and database.read_entries(1, 1):
            raise errors.pop()

    monkeypatch.setattr(Database, "check_integrity", check_integrity)


@pytest.mark.parametrize("member_count", [1, 3])
def test_transient_read_error_after_the_header_loses_no_state(tmp_path, monkeypatch, member_count):
    site = create_crashed_site(tmp_path / "site", study := Study(member_count), lambda log: log)
    errors = [OSError(errno.EIO, "Input/output error")] * 3
    monkeypatch.setattr(LocalDisk, "check_database_readable", mock.Mock(side_effect=[*errors, None, *errors, None]))
    inject_page_error(monkeypatch, 2)
    stored = open_site(site, study)
    stored.database.close()
    assert (stored.voter.has_lost_state, stored.history.state.round) == (False, 3)


def test_read_error_that_only_sqlite_gets_loses_no_state(tmp_path, monkeypatch):
    site = create_crashed_site(tmp_path / "site", study := Study(1), lambda log: log)
    inject_page_error(monkeypatch, 1)
    stored = open_site(site, study)
    stored.database.close()
    assert (stored.voter.has_lost_state, stored.history.state.round) == (False, 3)


@pytest.mark.parametrize(("member_count", "is_readable"), [(1, True), (2, False), (3, False)])
def test_permanent_page_error_counts_as_lost_state(tmp_path, monkeypatch, member_count, is_readable):
    site = create_crashed_site(tmp_path / "site", study := Study(member_count), lambda log: log)
    if not is_readable:
        inject_read_error(monkeypatch, site.data_path / DATABASE_NAME, 8192)
    inject_page_error(monkeypatch, 100)
    stored = open_site(site, study)
    stored.database.close()
    assert (stored.voter.has_lost_state, stored.history.state.round) == (True, 0)


@pytest.mark.parametrize("member_count", [1, 3])
def test_lasting_page_error_stops_the_start_without_the_flag(tmp_path, monkeypatch, member_count):
    """A directory of a sole member, of release 0.3.0 or of a finished study lacks `other-members`."""
    site = create_crashed_site(tmp_path / "site", study := Study(member_count), lambda log: log)
    if member_count > 1:
        LocalDisk(site.data_path).clear_other_members_flag()
    with monkeypatch.context() as patches, pytest.raises(OSError, match=f"Input/output error.*{DATABASE_NAME}"):
        inject_read_error(patches, site.data_path / DATABASE_NAME, 8192)
        inject_page_error(patches, 100)
        open_site(site, study).database.close()
    stored = open_site(site, study)
    stored.database.close()
    assert (stored.voter.has_lost_state, stored.history.state.round) == (False, 3)
