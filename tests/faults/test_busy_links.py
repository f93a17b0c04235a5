"""Heartbeats stay timely on links that chunks keep full."""

import itertools

import pytest

from tests.support.cluster import create_weights
from tests.support.invariants import check_invariants

LINK_BYTES_PER_SECOND = 30e6 / 8


@pytest.mark.slow
def test_leaders_on_busy_30_megabit_links_are_not_late(create_study):
    """The short interval gives the lowest failure timeout, 2 s. A round moves 10 s of traffic over each link."""
    cluster = create_study(5, has_proxy=True, weights=create_weights(6 * 1024 * 1024), retention={"keep_last": 1})
    for source, destination in itertools.permutations(range(len(cluster)), 2):
        cluster.proxy.limit_link_rate(source, destination, LINK_BYTES_PER_SECOND / (len(cluster) - 1))
    cluster.wait_for_round(cluster.get_committed_round() + 4, timeout_seconds=180)
    assert "s late" not in cluster.format_logs(line_count=100_000)
    check_invariants(cluster)
