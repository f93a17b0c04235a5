"""Which settings a successor study may change without `--allow-setting-changes`."""

import pytest

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.settings import parse_settings
from swarmledger.site.successor import check_successor_settings


def check_tables(*tables):
    check_successor_settings(*(parse_settings({"name": "trial", **table}) for table in tables))


@pytest.mark.parametrize(
    ("founded", "latest", "successor", "message"),
    [
        ({}, {"secure_aggregation": True}, {}, "secure_aggregation from true to false"),
        ({"secure_aggregation": True}, {"secure_aggregation": True}, {}, "secure_aggregation from true to false"),
        ({"min_updates": 6}, {"min_updates": 6}, {}, "min_updates from 6 to unset"),
        ({}, {"retention": {"keep_every": 5}}, {}, "retention.keep_every from 5 to unset"),
        ({"training": {"rate": 1}}, {"training": {"rate": 2}}, {"training": {"rate": 1}}, "training.rate from 2 to 1"),
    ],
)
def test_undone_or_weaker_setting_is_refused(founded, latest, successor, message):
    with pytest.raises(SwarmLedgerError, match=f"agreed on: {message}. "):
        check_tables(founded, latest, successor)
    check_tables(founded, latest, latest | {"name": "successor", "max_rounds": 9})
