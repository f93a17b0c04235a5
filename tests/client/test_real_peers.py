import hashlib
from concurrent.futures import ThreadPoolExecutor

import ml_dtypes
import numpy as np
import pytest

from swarmledger import Client
from swarmledger.errors import RequestError
from tests.support.cluster import wait_until

MANUAL_ROUNDS = {"round_interval_seconds": 60, "close_early": True}


def test_sites_train_to_the_end_and_get_the_final_model(create_cluster):
    weights = {"vector": np.zeros(5000, ml_dtypes.bfloat16), "count": np.array(0), "empty": np.zeros((2, 0))}
    cluster = create_cluster(3, weights=weights, min_updates=3, max_rounds=3, training={"step": 4}, **MANUAL_ROUNDS)

    def train_site(index):
        with Client(cluster[index].path) as client:
            for task in client.iter_tasks():
                task.weights["vector"] += task.config["step"] * (index + 1)
                task.weights["count"] += index
                task.submit(task.weights, [1, 1, 2][index], base_model_metrics={"précision": task.round})
            return client.get_model(), client.get_outcome(3)

    with ThreadPoolExecutor(3) as executor:
        for model, outcome in executor.map(train_site, range(3)):
            assert (model.round, model.weights["count"], outcome.state) == (3, 6, "merged")
            assert np.all(model.weights["vector"] == 3 * (4 + 8 + 2 * 12) / 4)
    assert cluster.assert_agreement()[3]["updates"][0]["base_model_metrics"] == {"précision": 3}


def test_update_is_resubmitted_after_a_peer_restart(create_cluster):
    cluster = create_cluster(3, min_updates=3, **MANUAL_ROUNDS)
    with ThreadPoolExecutor(1) as executor, Client(cluster[0].path) as client:
        tasks = client.iter_tasks()
        task = next(tasks)
        outcome = task.submit({name: array + 1 for name, array in task.weights.items()}, 5)
        cluster[0].kill()
        next_task = executor.submit(next, tasks, None)
        cluster[0].start()
        wait_until(lambda: cluster[0].has_update(1), "the resubmitted update")
        cluster.start_trainers(cluster.peers[1:])
        assert next_task.result(90).round == 2
    # The peers learn of a commit in any order.
    cluster.wait_for_round(1)
    assert outcome.update_hash in [update["update_hash"] for update in cluster[1].get_entry(1)["updates"]]


def test_invalid_conflicting_and_late_updates(create_cluster):
    cluster = create_cluster(2, weights={"vector": np.zeros(5_000_000, np.float32)}, min_updates=2, **MANUAL_ROUNDS)
    tasks = Client(cluster[0].path).iter_tasks()
    task = next(tasks)
    with pytest.raises(RequestError, match="'vector'") as error:
        task.submit({"vector": task.weights["vector"] + np.nan}, 1)
    assert error.value.code == "invalid_update"
    assert task.submit(task.weights, 1).state == "pending"
    assert task.submit({"vector": task.weights["vector"] + 1}, 1).reason == "conflicting_update"
    cluster.start_trainers([cluster[1]])
    cluster.wait_for_round(1)
    assert task.submit({"vector": task.weights["vector"] + 2}, 1).reason == "stale_round"
    assert next(tasks).round == 2


def test_dry_run_in_a_paused_study(create_cluster):
    cluster = create_cluster(1, start_paused=True)
    task = next(Client(cluster[0].path, dry_run=True).iter_tasks())
    outcome = task.submit(task.weights, 1)
    assert (outcome.reason, outcome.update_hash) == ("dry_run", hashlib.sha256(cluster[0].get_model(0)).hexdigest())
    assert not cluster[0].has_update(1)


@pytest.mark.slow
def test_tensor_over_two_gigabytes(create_cluster):
    weights = {"vector": np.zeros(2**31 + 1024, np.uint8), "z": np.zeros(3, np.uint8)}
    cluster = create_cluster(1, weights=weights, max_rounds=1, round_interval_seconds=300, close_early=True)
    client = Client(cluster[0].path)
    for task in client.iter_tasks():
        task.weights["vector"][-1] = 7
        task.weights["z"][:] = 9
        task.submit(task.weights, 1)
    merged = client.get_model().weights
    assert (merged["vector"][-2:].tolist(), merged["z"].tolist()) == ([0, 7], [9, 9, 9])
