"""Known issues of damaged database files. Each test states the right behavior."""

import shutil

import pytest

from swarmledger.site.directory import Site
from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from tests.ledger.builders import Study
from tests.storage import test_unreadable_sectors
from tests.storage.test_damaged_header import open_site
from tests.storage.test_damaged_log import (
    FRAME_BYTES,
    LOG_NAME,
    create_crashed_site,
    garble_salts,
    read_database_error,
)
from tests.storage.test_unreadable_sectors import inject_page_error, inject_read_error

skip_retry_delays = test_unreadable_sectors.skip_retry_delays


def assert_start_with_lost_state(site, study):
    stored = open_site(site, study)
    stored.database.close()
    assert stored.voter.has_lost_state


@pytest.mark.xfail(strict=True, raises=OSError, reason="a transient error looks the same, and must discard nothing")
@pytest.mark.parametrize(("name", "offset"), [(DATABASE_NAME, 0), (LOG_NAME, 0), (LOG_NAME, 8192)])
def test_unreadable_sector_counts_as_lost_state(tmp_path, monkeypatch, name, offset):
    site = create_crashed_site(tmp_path / "site", study := Study(), bytes)
    inject_read_error(monkeypatch, site.data_path / name, offset)
    assert_start_with_lost_state(site, study)


@pytest.mark.xfail(strict=True, raises=OSError, reason="nothing shows that another member can supply the ledger")
def test_permanent_page_error_counts_as_lost_state_without_the_flag(tmp_path, monkeypatch):
    """A directory of release 0.3.0 or of a finished study lacks `other-members`."""
    site = create_crashed_site(tmp_path / "site", study := Study(), bytes)
    LocalDisk(site.data_path).clear_other_members_flag()
    inject_read_error(monkeypatch, site.data_path / DATABASE_NAME, 8192)
    inject_page_error(monkeypatch, 100)
    assert_start_with_lost_state(site, study)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only votes are recorded outside the database")
def test_log_that_is_truncated_after_the_last_vote_is_damage(tmp_path):
    site = create_crashed_site(tmp_path / "site", Study(), lambda log: log[:-FRAME_BYTES])
    assert read_database_error(site) is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a backup of a running peer can have such a frame")
def test_garbled_salts_are_damage_in_a_copy(tmp_path):
    site = create_crashed_site(tmp_path / "site", Study(), garble_salts)
    assert read_database_error(Site(shutil.copytree(site.path, tmp_path / "copy"))) is not None
