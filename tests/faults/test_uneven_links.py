"""Sites on slow or stalling links get merged."""

import pytest

from tests.support.cluster import create_weights
from tests.support.invariants import check_invariants


def test_first_seconds_left_allows_for_a_slow_uplink(create_study):
    weights = create_weights(2 * 1024 * 1024)
    cluster = create_study(3, start=False, has_proxy=True, weights=weights, round_interval_seconds=600)
    for destination in range(2):
        cluster.proxy.limit_link_rate(2, destination, 200_000)
    cluster.start()
    cluster[2].wait_for_state("ready")
    status = cluster[2].get_status()
    # The upload of 8 MB takes 21 s.
    assert status["seconds_to_deadline"] - status["seconds_left"] > 10


@pytest.mark.slow
def test_site_is_merged_while_its_connection_to_the_leader_stalls(create_study):
    settings = {"round_interval_seconds": 86400, "close_early": True}
    cluster = create_study(3, has_proxy=True, **settings)
    first_round = cluster.get_committed_round() + 2
    cluster.wait_for_round(first_round)
    cluster.proxy.partition([2], [0], is_one_way=True)
    cluster.wait_for_more_rounds(6)
    entries = check_invariants(cluster)[first_round:]
    assert [entry["excluded"] for entry in entries if entry["excluded"]] == []
