"""Release 0.5.0 ignores the shrunk tensors of a header, and accepts that a later leader withholds them."""

import numpy as np
import pytest

from tests.consortium.test_previous_release import old_command  # noqa: F401
from tests.peer.test_contributions import SETTINGS, load_model
from tests.peer.test_repeated_matrices import BASE, create_steps
from tests.peer.test_sum_combinations import submit_steps


@pytest.mark.slow
def test_both_releases_commit_rounds_with_shrunk_matrices(create_cluster, old_command):  # noqa: F811
    cluster = create_cluster(
        4, start=False, weights=BASE, founder_command=old_command, secure_aggregation=True, **SETTINGS
    )
    for peer in cluster[:2]:
        peer.command = old_command
    cluster.start()
    outcomes = set()
    # The leadership rotates, and only a new leader withholds the matrix.
    for round_number in range(1, 13):
        steps, base = create_steps(4, round_number), load_model(cluster[0], round_number - 1)
        for index, step in steps.items():
            step["weight"] = step["head"] if index < 2 else -1e-3 * np.sign(base["weight"])
        sums = submit_steps(cluster, steps)
        assert sums["head"].any()
        outcomes.add(bool(sums["weight"].any()))
        if len(outcomes) == 2:
            break
    assert outcomes == {False, True}
    cluster.assert_agreement()
