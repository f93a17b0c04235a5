"""A peer neither releases its own database's locks, nor discards a database without a proof of damage."""

import contextlib
import gc
import secrets
import sqlite3

import pytest

from swarmledger.errors import RestartRequiredError, SwarmLedgerError
from swarmledger.site.reader import SiteReader
from swarmledger.storage import data_directory, database
from swarmledger.storage.database_users import exclude_connections
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from tests.ledger.builders import Study
from tests.storage.test_damaged_header import create_site, open_site, store_entry


@pytest.fixture
def study():
    return Study()


@pytest.fixture
def site(tmp_path, study):
    site = create_site(tmp_path / "site", study)
    with contextlib.closing(open_site(site, study).database) as opened:
        store_entry(opened, study)
    return site


def read_committed_round(site):
    with SiteReader(site) as reader:
        return reader.committed_round


@pytest.mark.parametrize(
    "method_name",
    ["sync_stored_files", "find_header_damage", "find_log_damage", "reset_log_index", "check_database_readable"],
)
def test_open_database_is_not_opened_without_sqlite(site, study, tmp_path, method_name):
    (link_path := tmp_path / "link").symlink_to(site.data_path)
    open_files = getattr(LocalDisk(link_path, read_only=True), method_name)
    with contextlib.closing(open_site(site, study).database), pytest.raises(SwarmLedgerError, match="already using"):
        open_files()
    open_files()


def test_reader_is_refused_in_the_process_of_the_peer(site, study):
    with contextlib.closing(open_site(site, study).database), pytest.raises(SwarmLedgerError, match="already using"):
        SiteReader(site)
    assert read_committed_round(site) == 1


def test_no_connection_opens_while_a_plain_descriptor_may_be_open(site):
    with exclude_connections(site.data_path / DATABASE_NAME), pytest.raises(SwarmLedgerError, match="already using"):
        LocalDisk(site.data_path).connect_database()


def test_collected_connection_and_failed_start_leave_the_database_usable(site, study, monkeypatch):
    LocalDisk(site.data_path).connect_database()
    gc.collect()
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError) as failure:
        patch.setattr(data_directory, "write_voter", lambda *_, **__: 1 / 0)
        open_site(site, study)
    assert failure.traceback
    assert read_committed_round(site) == 1


def test_unsupported_statement_is_no_damage(site, study, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(sqlite3.OperationalError, match="no such table"):
        patch.setattr(database, "_VERSION_QUERY", "SELECT * FROM table_of_a_later_sqlite")
        open_site(site, study)
    assert not list(site.data_path.glob("corrupt-*"))
    assert read_committed_round(site) == 1


def test_old_sqlite_is_refused(site, study, monkeypatch):
    monkeypatch.setattr(sqlite3, "sqlite_version_info", (3, 7, 17))
    with pytest.raises(SwarmLedgerError, match=r"install 3\.22 or later"):
        open_site(site, study)


def test_saved_database_is_never_overwritten(site, study):
    contents = [secrets.token_bytes(4096) for _ in range(3)]
    for content in contents:
        (site.data_path / DATABASE_NAME).write_bytes(content)
        open_site(site, study).database.close()
    assert {path.read_bytes() for path in site.data_path.glob(f"corrupt-*{DATABASE_NAME}")} == set(contents)


def test_new_database_that_counts_as_corrupt_causes_no_restart(site, study, monkeypatch):
    monkeypatch.setattr(LocalDisk, "find_header_damage", lambda _: "every header fails")
    with pytest.raises(SwarmLedgerError, match="a new database fails too") as failure:
        open_site(site, study)
    assert not isinstance(failure.value, RestartRequiredError)
