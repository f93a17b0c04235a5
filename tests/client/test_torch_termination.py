"""SIGTERM ends a wait for the peer, and the script's own handler still runs."""

import multiprocessing
import signal
import threading

import pytest

torch = pytest.importorskip("torch")

from swarmledger.torch import SwarmCallback  # noqa: E402


@pytest.fixture
def received_signals():
    signals = []
    previous_handler = signal.signal(signal.SIGTERM, lambda number, frame: signals.append(number))
    yield signals
    signal.signal(signal.SIGTERM, previous_handler)


def terminate_when(peer, predicate):
    def send_signal():
        peer.wait_until(predicate)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)

    threading.Thread(target=send_signal, daemon=True).start()


def test_wait_for_a_commit_ends_with_the_committed_model(start_fake_peer, serialize_model, received_signals):
    model = torch.nn.Linear(2, 1)
    peer = start_fake_peer(serialize_model(model))
    handler = signal.getsignal(signal.SIGTERM)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1)
    callback.on_train_begin()
    model.weight.data += 1
    terminate_when(peer, lambda: peer.updates)
    callback.on_batch_end()
    assert callback.should_stop
    callback.on_train_end()
    assert received_signals == [signal.SIGTERM]
    assert signal.getsignal(signal.SIGTERM) is handler
    assert serialize_model(model) == peer.models[0]


def test_signal_during_a_hook_lets_the_hook_finish(start_fake_peer, serialize_model, received_signals):
    model = torch.nn.Linear(2, 1)
    peer = start_fake_peer(serialize_model(model), auto_commit=True)
    saved_rounds = []

    def save_checkpoint(module, round_number):
        signal.raise_signal(signal.SIGTERM)
        saved_rounds.append((round_number, list(received_signals)))

    callback = SwarmCallback(
        model, peer.site_directory, sample_count=1, sync_frequency=1, on_merged_model=save_checkpoint
    )
    callback.on_train_begin()
    callback.on_batch_end()
    assert (saved_rounds, received_signals) == ([(1, [])], [signal.SIGTERM])


def test_wait_for_the_first_round_exits(start_fake_peer, serialize_model, received_signals):
    model = torch.nn.Linear(2, 1)
    peer = start_fake_peer(serialize_model(model))
    peer.state = "paused"
    get_status = peer.get_status

    def send_signal_and_get_status():
        peer.get_status = get_status
        signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)
        return get_status()

    peer.get_status = send_signal_and_get_status
    with pytest.raises(SystemExit, match="143"):
        SwarmCallback(model, peer.site_directory, sample_count=1).on_train_begin()
    assert received_signals == [signal.SIGTERM]


def test_child_of_a_hook_runs_the_handler_of_the_script(start_fake_peer, serialize_model, received_signals):
    def exit_with_signal_count():
        signal.raise_signal(signal.SIGTERM)
        raise SystemExit(len(received_signals))

    def evaluate_model(module):
        (child := multiprocessing.get_context("fork").Process(target=exit_with_signal_count)).start()
        child.join()
        return {"signal_count": child.exitcode}

    peer = start_fake_peer(serialize_model(model := torch.nn.Linear(2, 1)))
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, evaluate_model=evaluate_model)
    callback.on_train_begin()
    callback.close()
    assert callback.base_model_metrics == {"signal_count": 1}
