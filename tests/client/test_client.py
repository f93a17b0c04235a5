import gc
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import save

from swarmledger import Client
from swarmledger.client.task import Outcome
from swarmledger.errors import RequestError
from tests.client.fake_peer import hash_bytes


def create_weights(value=0):
    return {"matrix": np.arange(6000, dtype=np.float32).reshape(60, 100) + value, "count": np.array(value, np.int64)}


@pytest.fixture
def peer(start_fake_peer):
    return start_fake_peer(save(create_weights()))


@pytest.fixture
def client(peer):
    return Client(peer.site_directory)


@contextmanager
def request_next_task(client, tasks):
    with ThreadPoolExecutor(1) as executor, client:
        yield executor.submit(next, tasks, None)


def test_loop_yields_each_round_and_ends_with_the_study(start_fake_peer):
    peer = start_fake_peer(save(create_weights()), auto_commit=True, max_rounds=3)
    rounds = []
    with Client(str(peer.site_directory)) as client:
        for task in client.iter_tasks():
            rounds.append(task.round)
            assert task.config == {"learning_rate": 0.5}
            assert 0 < task.seconds_left <= 60
            weights = {name: array + 1 for name, array in task.weights.items()}
            outcome = task.submit(weights, np.int64(7), step_count=2, metrics={"loss é&": np.float32(0.5)})
            assert outcome == Outcome("pending", update_hash=hash_bytes(save(create_weights(task.round))))
        model = client.get_model()
    assert rounds == [1, 2, 3]
    assert model.round == 3
    np.testing.assert_equal(model.weights, create_weights(3))
    assert json.loads(peer.queries[2].pop("metrics")) == {"loss é&": 0.5}
    assert peer.queries[2] == {"base_model_hash": hash_bytes(peer.models[2]), "sample_count": "7", "step_count": "2"}


def test_all_dtypes_and_shapes_survive_a_round_trip(start_fake_peer):
    dtypes = [np.float64, np.float32, np.float16, ml_dtypes.bfloat16, np.int64, np.int32, np.uint8, np.bool_]
    weights = {f"tensor.{index}": np.arange(15).reshape(3, 5).astype(dtype) for index, dtype in enumerate(dtypes)}
    weights |= {"scalar": np.array(1.5, ml_dtypes.bfloat16), "empty": np.zeros((0, 4), np.float32)}
    peer = start_fake_peer(save(weights))
    task = Client(peer.site_directory).poll_task()
    for name, array in task.weights.items():
        assert (array.dtype, array.shape) == (weights[name].dtype, weights[name].shape)
        assert array.tobytes() == weights[name].tobytes()
        assert array.flags.writeable and array.flags.aligned
    task.submit(dict(reversed(task.weights.items())), 1)
    assert peer.updates[1] == peer.models[0]


@pytest.mark.parametrize(
    "convert", [np.asfortranarray, lambda array: array.astype(">f4"), lambda array: array.repeat(2, 1)[:, ::2]]
)
def test_memory_layout_does_not_change_the_update(peer, client, convert):
    weights = create_weights(1)
    client.poll_task().submit(weights | {"matrix": convert(weights["matrix"])}, 1)
    assert peer.updates[1] == save(weights)


def test_truncated_and_corrupt_downloads_are_retried(peer, client):
    peer.download_faults = ["truncate", "corrupt"]
    np.testing.assert_equal(next(client.iter_tasks()).weights, create_weights())
    assert peer.download_faults == []


def test_commit_during_the_download_yields_the_newer_round(peer, client):
    peer.updates[1] = save(create_weights(5))
    peer.download_faults = ["commit"]
    task = next(client.iter_tasks())
    assert (task.round, task.weights["count"]) == (2, 5)


def test_newest_model_is_requested_again_if_it_was_pruned_meanwhile(peer, client):
    peer.download_faults = ["prune"]
    assert client.get_model().round == 1
    peer.download_faults = ["prune"]
    with pytest.raises(RequestError, match="pruned"):
        client.get_model(1)


def test_removed_site_without_a_model_requests_that_of_its_last_round(peer, client, monkeypatch):
    status = peer.get_status() | {"state": "removed", "model_round": None}
    monkeypatch.setattr(peer, "get_status", lambda: status)
    assert client.get_model().round == 0


def test_late_submit_returns_and_the_loop_continues_with_the_newest_model(peer, client):
    tasks = client.iter_tasks()
    task = next(tasks)
    peer.commit()
    peer.commit()
    assert task.submit(task.weights, 1) == Outcome("excluded", "stale_round")
    assert next(tasks).round == 3


def test_transient_refusals_of_a_large_upload_are_retried(start_fake_peer):
    peer = start_fake_peer(save({"vector": np.zeros(8_000_000, np.float32)}))
    peer.upload_faults = [(503, "no_quorum"), (503, "paused"), (507, "disk_full"), (409, "future_round")]
    peer.upload_faults += [(429, "too_many_requests"), (408, "upload_interrupted")]
    task = Client(peer.site_directory).poll_task()
    assert task.submit(task.weights, 1).state == "pending"
    assert peer.upload_faults == []


def test_submit_timeout_raises_the_last_error(peer, client):
    peer.upload_faults = [(503, "no_quorum")]
    with pytest.raises(RequestError, match="no_quorum"):
        client.poll_task().submit(create_weights(), 1, timeout_seconds=0)


@pytest.mark.parametrize("fault", [(422, "invalid_update"), (413, "too_large")])
def test_update_that_the_peer_finds_invalid_raises(peer, client, fault):
    peer.upload_faults = [fault]
    with pytest.raises(RequestError, match=fault[1]):
        client.poll_task().submit(create_weights(), 1)


def test_upload_is_repeated_after_a_lost_response(peer, client):
    peer.upload_faults = ["drop_response"]
    assert client.poll_task().submit(create_weights(1), 1).state == "pending"
    assert len(peer.queries) == 2


def test_lost_update_is_resubmitted(peer, client):
    tasks = client.iter_tasks()
    next(tasks).submit(create_weights(4), 1)
    peer.updates.clear()
    with request_next_task(client, tasks) as next_task:
        peer.wait_until(lambda: 1 in peer.updates)
        peer.commit()
        assert next_task.result(60).weights["count"] == 4


def test_arrays_modified_after_submit_are_not_resubmitted(peer, client):
    task = client.poll_task()
    task.submit(task.weights, 1)
    peer.updates.clear()
    task.weights["matrix"][0, 0] = 99
    assert not task.resubmit_if_lost()
    assert peer.updates == {}


@pytest.mark.parametrize("cause", ["changed_arrays", "conflicting_update", "not_member", "timeout"])
def test_round_without_an_update_to_send_gets_another_task(peer, client, cause):
    tasks, weights = client.iter_tasks(), create_weights(2)
    task = next(tasks)
    if cause == "conflicting_update":
        peer.updates[1] = save(create_weights(1))
    peer.upload_faults = {"not_member": [(403, cause)], "timeout": [(503, "no_quorum")]}.get(cause, [])
    if cause == "timeout":
        with pytest.raises(RequestError):
            task.submit(weights, 1, timeout_seconds=0)
    elif cause == "changed_arrays":
        task.submit(weights, 1)
        weights["count"] += 1
    else:
        assert task.submit(weights, 1) == Outcome("excluded", cause)
    peer.updates.clear()
    with request_next_task(client, tasks) as next_task:
        assert next_task.result(60).round == 1
    assert peer.updates == {}


def test_entry_wait_outlasts_the_limit_of_one_request(peer, client):
    with ThreadPoolExecutor(1) as executor:
        entry = executor.submit(client.get_entry, 1, 900)
        assert client.get_entry(1, 0.2) is None
        peer.commit()
        assert entry.result()["round"] == 1


def test_poll_task_returns_a_task_only_while_the_peer_needs_an_update(peer, client):
    client.poll_task().submit(create_weights(), 1)
    assert client.poll_task() is None
    peer.updates.clear()
    assert client.poll_task().round == 1
    peer.state = "no_quorum"
    assert client.poll_task() is None


@pytest.mark.parametrize("state", ["finished", "removed"])
def test_terminal_states_end_the_loop(peer, client, state):
    peer.state = state
    assert list(client.iter_tasks()) == []


def test_close_ends_a_waiting_loop(peer, client):
    peer.state = "paused"
    with request_next_task(client, client.iter_tasks()) as next_task:
        pass
    assert next_task.result() is None


@pytest.mark.parametrize("dry_run", [False, True])
@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ({"weights": create_weights() | {"matrix": np.zeros((60, 100))}}, "'matrix' has dtype F64, expected F32"),
        ({"weights": create_weights() | {"matrix": np.zeros(6000, np.float32)}}, "'matrix' has shape"),
        ({"weights": create_weights() | {"extra": np.zeros(1)}}, "'extra' is unexpected"),
        ({"weights": create_weights() | {"count": None}}, "'count' has unsupported dtype"),
        ({"weights": {"count": np.array(1)}}, "'matrix' is missing"),
        ({"weights": [np.zeros(1)]}, "must be a mapping"),
        ({"sample_count": 0}, "sample_count must be from 1"),
        ({"sample_count": 2.5}, "sample_count must be an integer"),
        ({"metrics": {"loss": np.nan}}, "'loss'.* must be finite"),
        ({"metrics": {"loss": "0.3"}}, "'loss'.* must be a number"),
        ({"base_model_metrics": {str(index): 0 for index in range(33)}}, "33 values"),
    ],
)
def test_invalid_update_raises_before_the_upload(peer, dry_run, arguments, expected_message):
    task = Client(peer.site_directory, dry_run=dry_run).poll_task()
    with pytest.raises(RequestError, match=expected_message) as error:
        task.submit(**{"weights": create_weights(), "sample_count": 1} | arguments)
    assert error.value.code == "invalid_update"
    assert peer.updates == {}


def test_dry_run_checks_values_in_a_paused_study_and_submits_nothing(peer):
    peer.state = "paused"
    task = next(Client(peer.site_directory, dry_run=True).iter_tasks())
    assert task.submit(task.weights, 1).reason == "dry_run"
    task.weights["matrix"][-1, -1] = np.inf
    with pytest.raises(RequestError, match="'matrix' at flat index 5999"):
        task.submit(task.weights, 1)
    assert peer.updates == {}


def test_task_has_the_study_limits(peer, client):
    task = client.poll_task()
    assert (task.max_rounds, task.max_steps, task.progress) == (None, None, None)
    peer.commit()
    peer.max_rounds, peer.max_steps = 4, 30
    task = client.poll_task()
    assert (task.max_rounds, task.max_steps, task.progress) == (4, 30, 0.25)


def test_evaluation_is_checked_and_retried(peer, client):
    with pytest.raises(RequestError, match=r"'auc'.* must be finite"):
        client.submit_evaluation(0, {"auc": np.nan}, sample_count=400)
    Client(peer.site_directory, dry_run=True).submit_evaluation(0, {"auc": 0.5}, sample_count=400)
    assert peer.evaluations == {}
    peer.upload_faults += [(503, "no_quorum"), (429, "too_many_requests")]
    client.submit_evaluation(0, {"auc": np.float32(0.5)}, sample_count=np.int64(400))
    assert peer.evaluations == {0: {"sample_count": 400, "metrics": {"auc": 0.5}}}


@pytest.mark.parametrize(("max_rounds", "warning_count"), [(2, 0), (5, 1), (None, 1)])
def test_leaving_the_loop_before_the_last_round_warns(peer, client, caplog, max_rounds, warning_count):
    peer.max_rounds = max_rounds
    gc.collect()  # Generators of earlier tests would warn too.
    caplog.clear()
    next(client.iter_tasks())
    for task in client.iter_tasks():
        if task.round == 2:
            break
        peer.commit()
    assert caplog.text.count("stops training") == warning_count


def test_destination_receives_each_model_in_place(start_fake_peer):
    peer = start_fake_peer(save(create_weights(1)), auto_commit=True, max_rounds=2)
    client, arrays = Client(peer.site_directory), create_weights()
    for task in client.iter_tasks(destination=arrays):
        assert task.weights["matrix"] is arrays["matrix"]
        np.testing.assert_equal(arrays, create_weights(task.round))
        task.submit(create_weights(task.round + 1), 1)
    assert client.get_model(destination=arrays).weights["count"] is arrays["count"]
    np.testing.assert_equal(arrays, create_weights(3))


@pytest.mark.parametrize(
    ("create_changes", "problem"),
    [
        (lambda matrix: {"other": np.zeros(1)}, "only one of destination and the model has tensor 'other'"),
        (lambda matrix: {"count": 0}, "'count' of destination must be a writable"),
        (lambda matrix: {"count": np.array(0, np.int32)}, "numpy.ndarray of int64"),
        (lambda matrix: {"matrix": matrix.T}, r"with shape \[60, 100\]"),
        (lambda matrix: {"matrix": np.asfortranarray(matrix)}, "C-contiguous"),
        (lambda matrix: {"matrix": np.broadcast_to(matrix, matrix.shape)}, "writable"),
        (lambda matrix: {"count": matrix[1, :2].view(np.int64).reshape(())}, "shares memory with 'count'"),
    ],
)
def test_unfit_destination_is_refused_before_any_write(client, create_changes, problem):
    arrays = create_weights(5)
    with pytest.raises(ValueError, match=problem):
        next(client.iter_tasks(destination=arrays | create_changes(arrays["matrix"])))
    np.testing.assert_equal(arrays, create_weights(5))
