"""Known issues of the lossy encodings. Each test states the right behavior."""

import numpy as np
import pytest

from tests.merge.test_codecs import run_round
from tests.merge.test_invariants import SAMPLE_COUNTS, SHAPE, create_models, create_moments, merge_updates


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a masked sum has no flag for each element")
@pytest.mark.parametrize("encoding", ["secure-int8"])
def test_weights_that_every_site_prunes_become_zero(encoding):
    generator = np.random.default_rng(0)
    values, is_kept = generator.normal(size=SHAPE), generator.random(SHAPE) < 0.5
    base, *updates = create_models("F32", values, lambda: is_kept * (values + generator.normal(0, 0.1, SHAPE)))
    assert not merge_updates(encoding, base, updates)["w"][~is_kept].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the negative rounding errors are clamped")
@pytest.mark.parametrize("encoding", ["int4", "int2"])
def test_small_elements_of_a_non_negative_matrix_are_unbiased(encoding):
    base, *updates = create_moments("F32")
    expected = np.average([update["w"] for update in updates], axis=0, weights=SAMPLE_COUNTS)
    is_small = (expected > 0) & (expected < 1e-4)
    assert merge_updates(encoding, base, updates)["w"][is_small].mean() < 2 * expected[is_small].mean()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the limit on the noise covers only the whole model")
def test_rows_that_only_a_narrow_update_changes_are_accurate_to_5_percent():
    generator = np.random.default_rng(0)
    base, is_own_row = {"w": np.zeros((64, 256), "f4")}, np.arange(64) < 8
    updates = [{"w": rows[:, None] * generator.standard_normal((64, 256), "f4")} for rows in (is_own_row, ~is_own_row)]
    _, merged, _ = run_round("int8", base, updates, [1, 999], widths=[3])
    expected = updates[0]["w"][is_own_row] / 1000
    assert np.linalg.norm(merged["w"][is_own_row] - expected) < 0.05 * np.linalg.norm(expected)
