from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from swarmledger.api.warnings import exclusions
from swarmledger.ledger.entry import ExclusionReason
from tests.ledger.builders import Study


@pytest.fixture
def list_warnings(monkeypatch):
    """Return a function that excludes site 2 for each named reason in turn."""
    monkeypatch.setattr(exclusions, "get_required_link_rate", lambda view: 1.0)

    def list_messages(names, *, is_online=False, state_name="ready"):
        study = Study()
        for name in names:
            entry = study.create_entry([study.create_update(index) for index in range(2)])
            study.commit_entry(replace(entry, excluded=((2, ExclusionReason[name.upper()]),)))
        online = study.keys if is_online else []
        view = SimpleNamespace(history=study.history, state=study.state, state_name=state_name, online=online)
        view.list_names = study.history.list_names
        return [alert.message for alert in exclusions.check_exclusions(view, [])]

    return list_messages


def test_warning_names_the_outage_and_not_the_deadline_missed_on_return(list_warnings):
    (message,) = list_warnings(["offline"] * 4 + ["deadline_missed"], is_online=True)
    assert "5 of the last 5 merges, most often (offline): the peer is online again" in message


def test_warning_names_a_new_cause_that_lasts(list_warnings):
    (message,) = list_warnings(["offline"] * 4 + ["disk_full"] * 2)
    assert "lately (disk_full)" in message


def test_trainer_that_is_lost_again_is_reported_again(list_warnings):
    assert list_warnings(["trainer_lost"] * 25) == []
    (message,) = list_warnings(["trainer_lost"] + ["offline"] * 25 + ["trainer_lost"] * 6)
    assert "(trainer_lost)" in message


def test_old_merges_blame_no_site_for_a_lost_quorum(list_warnings):
    assert list_warnings(["offline"] * 4, is_online=True, state_name="no_quorum") == []
