import math
import signal
import subprocess
import sys
from contextlib import contextmanager

import psutil
import pytest

from benchmarks.resources import is_running
from swarmledger.demo.model import create_initial_weights
from swarmledger.demo.worker import PooledSite, is_straggler, select_polled_sites
from tests.support.cluster import wait_until

POOL_COMMAND = [sys.executable, "-m", "swarmledger.demo.pool"]


@contextmanager
def start_pool(*arguments, wrapper=()):
    process = subprocess.Popen([*wrapper, *POOL_COMMAND, *arguments], stderr=subprocess.PIPE, text=True)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def test_one_worker_trains_all_sites_through_a_restart(create_cluster):
    settings = {"round_interval_seconds": 120, "close_early": True, "min_updates": 3, "max_rounds": 6}
    cluster = create_cluster(3, weights=create_initial_weights(hidden_size=128), **settings)
    with start_pool("--processes=1", *(peer.path for peer in cluster)) as pool:
        cluster.wait_for_round(1)
        cluster[1].kill()
        cluster[1].start()
        assert pool.wait(180) == 0, pool.stderr.read()
    entries = cluster.assert_agreement()
    first_auc, last_auc = (sum(u["base_model_metrics"]["auc"] for u in entries[r]["updates"]) / 3 for r in (1, 6))
    assert first_auc < 0.8 < last_auc


def test_stragglers_miss_the_deadline(create_cluster):
    cluster = create_cluster(5, weights=create_initial_weights(hidden_size=16), round_interval_seconds=3, max_rounds=3)
    with start_pool("--straggler-fraction=0.3", *(peer.path for peer in cluster)) as pool:
        assert pool.wait(180) == 0, pool.stderr.read()
    entries = cluster.assert_agreement()
    stragglers = {peer.name for peer in cluster if is_straggler(peer.name, 3, 0.3)}
    assert stragglers
    assert stragglers <= {exclusion["member"] for exclusion in entries[3]["excluded"]}


def test_sites_that_wait_for_a_commit_are_polled_in_turn(create_cluster):
    settings = {"round_interval_seconds": 120, "close_early": True, "min_updates": 4}
    cluster = create_cluster(4, weights=create_initial_weights(hidden_size=16), **settings)
    *waiting_sites, last_site = sites = [PooledSite(peer.path, 0.0) for peer in cluster]
    for site in waiting_sites:
        wait_until(site.train_if_ready)
    # Without the periodic check for a lost update, the result does not depend on the machine's speed.
    for site in waiting_sites:
        site._next_check_time = math.inf
    for site in waiting_sites:
        assert select_polled_sites(sites) == [site, last_site]
        assert not site.train_if_ready()
    wait_until(last_site.train_if_ready)
    cluster.wait_for_round(1)
    wait_until(last_site.train_if_ready)
    assert set(select_polled_sites(sites)) == set(sites)


def test_other_model_is_a_clear_error(create_cluster):
    with start_pool(create_cluster(1)[0].path) as pool:
        assert pool.wait(60) == 1
        assert "not the stand-in model" in pool.stderr.read()


@pytest.mark.parametrize(
    ("stop_signal", "wrapper"),
    [(signal.SIGTERM, ()), (signal.SIGKILL, ()), (signal.SIGKILL, ("sh", "-c", '"$@"; exit', "sh"))],
    ids=["terminated", "killed", "parent_killed"],
)
def test_no_worker_outlives_the_pool_or_its_parent(create_cluster, stop_signal, wrapper):
    cluster = create_cluster(2, start=False)
    with start_pool("--processes=2", *(peer.path for peer in cluster), wrapper=wrapper) as process:
        root = psutil.Process(process.pid)
        wait_until(lambda: len(root.children(recursive=True)) == 2 + bool(wrapper), "the workers")
        descendants = root.children(recursive=True)
        process.send_signal(stop_signal)
        wait_until(lambda: not any(map(is_running, descendants)), "the workers to exit")
