from types import SimpleNamespace

import pytest

from swarmledger.ledger.lineage import Lineage
from swarmledger.ledger.settings import parse_settings
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.storage.capacity import estimate_lifetime_bytes, estimate_rounds_until_full


@pytest.mark.parametrize(
    ("settings", "free_model_count", "missing_count", "expected"),
    [
        ({}, 102, 0, 100),
        ({}, 102, 30, 70),
        ({}, 1, 0, 0),
        ({}, 1002, 0, None),
        ({"max_rounds": 100}, 102, 0, None),
        ({"max_rounds": 101}, 102, 0, 100),
        ({"round_interval_seconds": 86400}, 12, 0, None),
        ({"retention": {"keep_last": 6}}, 7, 0, None),
        ({"retention": {"keep_last": 60}}, 12, 0, 10),
        ({"retention": {"keep_every": 10}}, 12, 0, 109),
    ],
)
def test_forecast_follows_retention_and_the_study_length(settings, free_model_count, missing_count, expected):
    state = SimpleNamespace(
        round=0, last_round=settings.get("max_rounds"), settings=parse_settings({"name": "study"} | settings)
    )
    history = SimpleNamespace(state=state, retained=SimpleNamespace(model_hashes={0: b""}))
    assert estimate_rounds_until_full(history, free_model_count * 1000, 1000, missing_count) == expected


@pytest.mark.parametrize(
    ("contributor_count", "base_rounds", "free_model_count", "expected"),
    [(0, set(), 11, 9), (0, set(), 12, None), (5, {0, 1, 2}, 4, 2), (5, {0, 1, 2}, 5, None), (4, {0, 1, 2}, 5, 3)],
)
def test_forecast_counts_the_models_before_first_contributions(
    contributor_count, base_rounds, free_model_count, expected
):
    keys = [bytes([index]) for index in range(5)]
    settings = parse_settings({"name": "study", "retention": {"keep_last": 6, "keep_before_first_contribution": True}})
    state = SimpleNamespace(last_round=None, settings=settings, members=SimpleNamespace(keys=keys))
    lineage = Lineage(contributor_keys=set(keys[:contributor_count]), base_rounds=base_rounds)
    retained = SimpleNamespace(model_hashes=dict.fromkeys(range(6 if base_rounds else 1)), lineage=lineage)
    history = SimpleNamespace(state=state, retained=retained)
    assert estimate_rounds_until_full(history, free_model_count * 1000, 1000, 0) == expected


@pytest.mark.parametrize(("max_rounds", "expected"), [(100, 5), (7, 2)])
def test_reservation_has_one_model_before_each_members_first_contribution(max_rounds, expected):
    layout = ModelLayout([TensorSpec("weight", "F32", (1000,))])

    def estimate_bytes(is_enabled):
        retention = {"keep_last": 6, "keep_before_first_contribution": is_enabled}
        settings = parse_settings({"name": "study", "max_rounds": max_rounds, "retention": retention})
        return estimate_lifetime_bytes(layout, settings, 5)

    assert estimate_bytes(True) - estimate_bytes(False) == expected * layout.file_size
