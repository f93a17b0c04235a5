"""The rule for first sums relies on no setting of a user, and a damaged study blocks no plain one."""

import pytest

from harness.polling import wait_until
from harness.processes import run_command
from swarmledger.consortium.first_sums import read_first_sum
from swarmledger.storage.disk import DATABASE_NAME
from tests.consortium.test_founding import get_error

pytestmark = pytest.mark.slow


def test_min_first_updates_permits_a_late_switch_only_with_the_same_founders(create_consortium):
    consortium = create_consortium(4)
    first, second = (consortium.create_study(name, min_first_updates=4) for name in ("first", "second"))
    subset = consortium.create_study("subset", consortium[:3], min_first_updates=3, min_updates=3)
    for study in (first, subset):
        assert "the same initial model" in get_error("study", "set", study[0].path, "secure_aggregation=true")
    # That site has only the studies of all four founders.
    run_command("study", "set", second[3].path, "secure_aggregation=true")


def test_later_study_follows_the_actual_first_sum(create_consortium):
    consortium, settings = create_consortium(4), {"secure_aggregation": True, "min_updates": 3}
    study = consortium.create_study("first", min_first_updates=4, **settings)
    for peer in study[:3]:
        run_command("study", "set", peer.path, "min_first_updates=")
    wait_until(lambda: study[0].get_status()["min_updates"] == 3, "the setting")
    arguments = consortium.list_creation_arguments("second", **settings)
    assert "no merge yet" in get_error(*arguments)
    study.start_trainers(study[:3])
    wait_until(lambda: study[0].get_status()["last_merged_round"], "the first merge")
    assert "pass --members" in get_error(*arguments)


def test_damaged_genesis_blocks_no_plain_study(create_consortium):
    consortium = create_consortium(2)
    first = consortium.create_study("first")
    consortium[0].stop()
    (first[0].path / "genesis.json").write_bytes(b"")
    consortium.start(consortium[:1])
    consortium.create_study("second")[0].wait_for_state("ready")


@pytest.mark.parametrize("is_first_secure", [False, True])
def test_late_switch_is_refused_once_the_other_study_has_unset_min_first_updates(create_consortium, is_first_secure):
    consortium, settings = create_consortium(4), {"min_first_updates": 4, "min_updates": 3}
    first = consortium.create_study("first", secure_aggregation=is_first_secure, **settings)
    second = consortium.create_study("second", **settings)
    for peer in first[:3]:
        run_command("study", "set", peer.path, "min_first_updates=")
    wait_until(lambda: first[0].get_status()["min_updates"] == 3, "the setting")
    assert "the same initial model" in get_error("study", "set", second[0].path, "secure_aggregation=true")
    first.start_trainers(first[:3])
    wait_until(lambda: first[0].get_status()["last_merged_round"], "the first merge")
    assert "the same initial model" in get_error("study", "set", second[0].path, "secure_aggregation=true")


@pytest.mark.parametrize("damaged_name", ["genesis.json", f"data/{DATABASE_NAME}"])
def test_unreadable_study_still_counts_as_secure_after_a_late_switch(create_consortium, damaged_name):
    consortium = create_consortium(3)
    first = consortium.create_study("first", min_updates=3)
    for peer in first[:2]:
        run_command("study", "set", peer.path, "secure_aggregation=true")
    wait_until(lambda: first[0].get_status()["secure_aggregation"], "the setting")
    consortium[0].stop()
    for path in first[0].path.glob(f"{damaged_name}*"):
        path.write_bytes(b"")
    assert read_first_sum(first[0].path).is_secure
    if damaged_name == "genesis.json":
        consortium.start(consortium[:1])
        assert "the same initial model" in get_error(*consortium.list_creation_arguments("second"))


def test_late_switch_is_permitted_beside_a_secure_study_with_the_same_first_sum(create_consortium):
    consortium = create_consortium(3)
    first = consortium.create_study("first", secure_aggregation=True, min_updates=3)
    first.start_trainers()
    first.wait_for_round(1)
    second = consortium.create_study("second", min_updates=3)
    second[0].wait_for_state("ready")
    run_command("study", "set", second[0].path, "secure_aggregation=true")
