import pytest

from swarmledger.doctor.checks import _describe_measurements
from swarmledger.ledger.settings import parse_settings
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.storage.compression_advice import describe_advice, recommend_compression

MEGABIT_BYTES = 1e6 / 8


def create_study(dtype="F32", shape=(20_000, 10_000), **settings):
    return ModelLayout([TensorSpec("w", dtype, shape)]), parse_settings({"name": "study", **settings})


@pytest.mark.parametrize(
    ("study", "megabits_per_second", "expected"),
    [
        ({}, 1000, "lossless"),
        ({}, 200, "int8"),
        ({}, 100, "int4"),
        ({}, 30, "int2"),
        ({}, 1, "int2"),
        ({"round_interval_seconds": 7200}, 30, "lossless"),
        ({"compression": "int4"}, 1000, "int4"),
        ({"dtype": "BF16"}, 60, "int4"),
        ({"secure_aggregation": True}, 1000, "lossless"),
        ({"secure_aggregation": True}, 30, "int2"),
        ({"merge": "median"}, 30, "lossless"),
        ({"shape": (200_000_000,)}, 30, "lossless"),
    ],
)
def test_the_most_exact_compression_that_fits_is_recommended(study, megabits_per_second, expected):
    layout, settings = create_study(**study)
    assert recommend_compression(layout, settings, megabits_per_second * MEGABIT_BYTES) == expected
    advice = describe_advice(layout, settings, megabits_per_second * MEGABIT_BYTES)
    assert advice is None if expected == settings.compression else f'set compression = "{expected}"' in advice


def test_advice_states_the_share_of_a_round():
    assert describe_advice(*create_study(), 30 * MEGABIT_BYTES) == (
        'at 30 Mbit/s, transfers take about 5 min (50% of a round); set compression = "int2", '
        "with which they take 28 s (5% of a round)"
    )


@pytest.mark.parametrize(
    ("study", "expected"),
    [
        ({}, '299 Mbit/s, and with compression = "int8" from 108 Mbit/s, "int4" from 55.1 Mbit/s, "int2" from 27.6'),
        ({"dtype": "BF16"}, '96 Mbit/s, and with compression = "int4" from'),
        ({"secure_aggregation": True}, '161 Mbit/s, and with compression = "int2" from 120 Mbit/s'),
        ({"compression": "int2"}, None),
        ({"shape": (500, 500)}, None),
    ],
)
def test_advice_without_a_rate_lists_the_options_that_help(study, expected):
    advice = describe_advice(*create_study(**study), None)
    assert advice is None if expected is None else expected in advice


def test_doctor_adds_the_advice_to_a_passing_link_check():
    diagnostics = {
        "free_bytes": 10**12,
        "model_bytes": 8 * 10**8,
        "link_bytes_per_second": 30 * MEGABIT_BYTES,
        "required_link_bytes_per_second": 21 * MEGABIT_BYTES,
        "compression_advice": describe_advice(*create_study(), 30 * MEGABIT_BYTES),
    }
    check = next(check for check in _describe_measurements({}, diagnostics) if check.name == "link")
    assert check.outcome == "ok"
    assert "needs more than 21 Mbit/s; at 30 Mbit/s, transfers take about 5 min" in check.message
