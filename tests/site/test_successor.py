"""Which settings a successor study may change without `--allow-setting-changes`."""

import pytest

from swarmledger.errors import SwarmLedgerError
from swarmledger.site.successor import check_successor_settings
from tests.ledger.builders import Study


def check_tables(*tables, member_count=12, successor_member_count=12):
    counts = member_count, member_count, successor_member_count
    founded, latest, successor = (
        Study(count, **{"min_updates": None} | table).state for count, table in zip(counts, tables, strict=True)
    )
    check_successor_settings([founded.settings], latest, successor)


@pytest.mark.parametrize(
    ("founded", "latest", "successor", "message"),
    [
        ({}, {"secure_aggregation": True}, {}, "secure_aggregation from true to false"),
        ({"secure_aggregation": True}, {"secure_aggregation": True}, {}, "secure_aggregation from true to false"),
        ({"min_updates": 6}, {"min_updates": 6}, {}, "min_updates from 6 to 3"),
        ({}, {"retention": {"keep_every": 5}}, {}, "retention.keep_every from 5 to unset"),
        ({"training": {"rate": 1}}, {"training": {"rate": 2}}, {"training": {"rate": 1}}, "training.rate from 2 to 1"),
    ],
)
def test_undone_or_weaker_setting_is_refused(founded, latest, successor, message):
    with pytest.raises(SwarmLedgerError, match=f"agreed on: {message}. "):
        check_tables(founded, latest, successor)
    check_tables(founded, latest, latest | {"name": "successor", "max_rounds": 9})


def test_default_min_updates_of_fewer_members_is_refused():
    with pytest.raises(SwarmLedgerError, match="min_updates from 3 to 2"):
        check_tables({}, {}, {}, member_count=5, successor_member_count=3)
    check_tables({}, {}, {"min_updates": 3}, member_count=5, successor_member_count=3)


def test_smaller_masked_sums_are_refused():
    table = {"secure_aggregation": True, "min_updates": 6}
    with pytest.raises(SwarmLedgerError, match="a group's sum from 6 to 3"):
        check_tables(table, table, table | {"max_group_size": 8})


def test_value_that_a_second_change_replaced_is_refused():
    founded, first, latest = (Study(retention={"keep_last": count}).state for count in (2, 6, 1000))
    with pytest.raises(SwarmLedgerError, match="keep_last from 1000 to 6"):
        check_successor_settings([founded.settings, first.settings], latest, first)


@pytest.mark.parametrize(("old_value", "new_value"), [(1, True), (1, 1.0), ([0], [False])])
def test_undone_change_of_a_type_is_refused(old_value, new_value):
    founded, latest = ({"training": {"option": value}} for value in (old_value, new_value))
    with pytest.raises(SwarmLedgerError, match=r"agreed on: training\.option from"):
        check_tables(founded, latest, founded)


@pytest.mark.parametrize(
    ("founded", "latest", "successor"),
    [
        ({"training": {"decay": 0}}, {"training": {"decay": 0.01}}, {"training": {"decay": 0.0}}),
        # The default of 0.1.0 was 0, so its unchanged study.toml has another value now.
        ({"max_distance_ratio": 0}, {"max_distance_ratio": 20}, {}),
    ],
)
def test_change_is_not_undone_by_another_spelling_or_default(founded, latest, successor):
    with pytest.raises(SwarmLedgerError, match="would change what the members agreed on"):
        check_tables(founded, latest, successor)
