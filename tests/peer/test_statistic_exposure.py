"""The check of combined totals against the ranks of all one- and two-column deletions."""

import itertools
from types import SimpleNamespace

import numpy as np

from swarmledger.peer.statistic_exposure import isolates_sites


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
