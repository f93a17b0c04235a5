"""A voter refuses a list whose narrow updates exceed the limit on the rounding error."""

import math

import pytest

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.validation import check_update_headers, validate_entry
from tests.ledger.builders import Study


@pytest.mark.parametrize(
    ("narrow_update", "other_update", "settings", "is_valid"),
    [
        ((100, 1.0), (10_000, 1.0), {}, True),
        ((100, 1.0), (1000, 1.0), {}, False),
        ((100, 8.0), (10_000, 1.0), {}, False),
        ((100, 8.0), (10_000, 1.0), {"merge": "clipped_mean", "clip_distance": 1.0}, True),
        ((100, 1.0), (1000, 8.0), {}, True),
        ((100, 1.0), (1000, 8.0), {"merge": "clipped_mean", "clip_distance": 1.0}, False),
        ((100, 1e300), (10_000, 1e300), {}, True),
        ((100, 1e-300), (1000, 1e-300), {}, False),
        ((100, 0.0), (100, 0.0), {}, True),
        ((100, math.inf), (10_000, math.inf), {}, False),
    ],
)
def test_limit_follows_the_weighted_steps(narrow_update, other_update, settings, is_valid):
    study = Study(compression="int8", **settings)
    updates = [
        study.create_update(index, sample_count=count, distance=distance, matrix_distance=distance, code_bits=code_bits)
        for index, ((count, distance), code_bits) in enumerate([(narrow_update, 4), (other_update, 0)])
    ]
    entry = study.create_entry(sorted(updates, key=lambda item: study.state.members.get_merge_position(item.signer)))
    if is_valid:
        validate_entry(study.state, entry)
    else:
        with pytest.raises(LedgerError, match="exceed the limit on the rounding error"):
            validate_entry(study.state, entry)


@pytest.mark.parametrize(
    ("code_bits", "settings"),
    [
        *((code_bits, {"compression": "int8"}) for code_bits in (-1, 2, 8)),
        (4, {"compression": "lossless"}),
        (3, {"compression": "int4"}),
        (4, {"compression": "int8", "secure_aggregation": True, "min_updates": 3}),
        (4, {"compression": "int8", "format_version": 4}),
    ],
)
def test_width_is_refused_outside_plain_int8_rounds_of_format_5(code_bits, settings):
    study = Study(**settings)
    with pytest.raises(LedgerError, match=f"does not allow an update with code_bits = {code_bits}"):
        check_update_headers(study.state, [study.create_update(0, code_bits=code_bits)])
