"""Two faulty updates that the outlier rule does not exclude yet."""

from types import SimpleNamespace

import pytest

from swarmledger.ledger.outliers import find_dominant_sites, find_outliers


def create_update(signer, distance=1.0, matrix_distance=0.1, sample_count=100):
    return SimpleNamespace(signer=signer, distance=distance, matrix_distance=matrix_distance, sample_count=sample_count)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="find_outliers ignores matrix_distance")
def test_update_that_makes_all_other_matrix_changes_negligible_is_an_outlier():
    updates = [*map(create_update, range(6)), create_update(6, distance=300.0, matrix_distance=300.0)]
    assert find_outliers(updates, max_ratio=1000, previous_median=1.0) == {6}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="find_dominant_sites ignores updates with distance 0")
def test_unchanged_update_is_subject_to_max_sample_count_ratio():
    updates = [*map(create_update, range(4)), create_update(4, 0.0, 0.0, sample_count=100 * 256**3)]
    assert find_dominant_sites(updates, max_ratio=1_000_000) == {4}
