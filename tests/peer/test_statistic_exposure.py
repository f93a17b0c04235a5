"""The check of combined totals against the ranks of all one- and two-column deletions."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from swarmledger.peer.statistic_exposure import find_aliases, isolates_sites


def create_statistic(row):
    indices = np.flatnonzero(row).tolist()
    return SimpleNamespace(keys=[bytes([index]) for index in indices], member_names=list(map(str, indices)))


def has_isolated_pair(rows):
    rank = np.linalg.matrix_rank(rows)
    pairs = itertools.combinations(range(rows.shape[1]), 2)
    return any(np.linalg.matrix_rank(np.delete(rows, pair, axis=1)) < rank for pair in pairs)


def test_exactly_the_totals_that_isolate_one_or_two_sites_are_refused():
    results = []
    for seed in range(100):
        generator, accepted = np.random.default_rng(seed), []
        for row in generator.random((8, generator.integers(5, 10))) < 0.6:
            if row.sum() >= 3:
                others = list(map(create_statistic, accepted))
                results.append(isolates_sites(others, create_statistic(row), lambda key: key, 3))
                assert results[-1] == has_isolated_pair(np.array([*accepted, row], float))
                accepted += [] if results[-1] else [row]
    assert 0.2 < np.mean(results) < 0.8


@pytest.mark.parametrize(
    "values",
    [
        [450, 65, 7],
        [0.1],
        [32768],
        pytest.param([522], marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be by chance")),
    ],
)
def test_renamed_values_are_recognized(values):
    assert find_aliases("renamed", values, [{"counts": values, "other": [1]}]) == {"renamed", "counts"}
