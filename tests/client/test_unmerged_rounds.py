"""Rounds whose updates the rules refuse count toward `max_rounds`, so the study ends."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmledger import Client

pytestmark = pytest.mark.slow


def test_study_ends_if_only_one_site_changes_its_weights(create_cluster):
    cluster = create_cluster(2, max_rounds=3, min_updates=2, close_early=True, round_interval_seconds=600)

    def train_rounds(step):
        progress_values = []
        for task in itertools.islice(Client(cluster[step].path).iter_tasks(), 4):
            progress_values.append(task.progress)
            task.submit({name: value + value.dtype.type(step) for name, value in task.weights.items()}, 10)
        return progress_values

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(train_rounds, (0, 1))) == [[0, 1 / 3, 2 / 3]] * 2
    assert not any(entry["updates"] for entry in cluster.assert_agreement())
