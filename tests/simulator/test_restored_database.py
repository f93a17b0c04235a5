"""A restore of only the database keeps the directory's other files, so a renewed stamp or the last vote reveals it."""

import pytest

from simulator.disk import SimulatedDisk
from swarmledger.storage import votes
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds
from tests.simulator.test_outdated_ledgers import SETTINGS, admit_joiners, assert_stall_and_recovery


async def restore_database_of_founder(study):
    (founder,) = study.active_sites
    await wait_for_more_rounds(study, 1)
    database = founder.disk.synced_database
    await admit_joiners(study)
    founder.stop_process(loses_power=True)
    founder.disk.database = founder.disk.synced_database = database
    await assert_stall_and_recovery(study, [founder], [founder.disk])


@pytest.mark.parametrize(("owner", "disabled_name"), [(votes, "read_last_vote"), (SimulatedDisk, "renew_identity")])
def test_database_from_before_a_change_of_the_members_stalls(monkeypatch, owner, disabled_name):
    monkeypatch.setattr(owner, disabled_name, lambda *arguments: None)
    assert_scenario_passes(restore_database_of_founder, 1, 2, **SETTINGS)


def test_the_same_database_forks_without_the_renewal(monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "renew_identity", lambda disk, index: None)
    monkeypatch.setattr(votes, "read_last_vote", lambda disk: None)
    # The outdated founder may answer a client before it commits the second entry.
    monkeypatch.setattr("simulator.checker.Checker.check_latest_round", lambda *arguments: None)
    with pytest.raises(AssertionError, match=r"^agreement: "):
        assert_scenario_passes(restore_database_of_founder, 1, 2, **SETTINGS)
