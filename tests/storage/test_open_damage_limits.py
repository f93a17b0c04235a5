"""Known issues of damaged database files. Each test states the right behavior."""

import pytest

from swarmledger.storage.disk import DATABASE_NAME, LocalDisk
from tests.ledger.builders import Study
from tests.storage import test_unreadable_sectors
from tests.storage.test_damaged_header import open_site
from tests.storage.test_damaged_log import (
    create_crashed_site,
)
from tests.storage.test_unreadable_sectors import inject_page_error, inject_read_error

skip_retry_delays = test_unreadable_sectors.skip_retry_delays


def assert_start_with_lost_state(site, study):
    stored = open_site(site, study)
    stored.database.close()
    assert stored.voter.has_lost_state


@pytest.mark.xfail(strict=True, raises=OSError, reason="nothing shows that another member can supply the ledger")
def test_permanent_page_error_counts_as_lost_state_without_the_flag(tmp_path, monkeypatch):
    """A directory of release 0.3.0 or of a finished study lacks `other-members`."""
    site = create_crashed_site(tmp_path / "site", study := Study(), bytes)
    LocalDisk(site.data_path).clear_other_members_flag()
    inject_read_error(monkeypatch, site.data_path / DATABASE_NAME, 8192)
    inject_page_error(monkeypatch, 100)
    assert_start_with_lost_state(site, study)
