"""A trainer's lease is opened again when the peer has lost it."""

import contextlib
import threading

import numpy as np
import pytest
import safetensors.numpy

from swarmledger import Client
from swarmledger.client import presence
from swarmledger.client.http import ApiConnection
from tests.client import fake_peer


@pytest.fixture
def peer(start_fake_peer):
    return start_fake_peer(safetensors.numpy.save({"weight": np.zeros(4, "f4")}), auto_commit=True)


def test_lease_that_the_peer_has_dropped_in_an_outage_is_renewed(peer, monkeypatch):
    handle_request, get_status, end_event = fake_peer._Handler.do_POST, peer.get_status, threading.Event()

    def keep_lease_silent(handler):
        handle_request(handler)
        if handler.path.endswith("/lease"):
            end_event.wait()

    monkeypatch.setattr(fake_peer._Handler, "do_POST", keep_lease_silent)
    with contextlib.ExitStack() as stack:
        stack.callback(end_event.set)
        tasks = stack.enter_context(contextlib.closing(Client(peer.site_directory).iter_tasks()))
        task = next(tasks)
        monkeypatch.setattr(peer, "get_status", lambda: get_status() | {"trainer": "lost"})
        task.submit(task.weights, 1)
        next(tasks)
        assert peer.trainer_requests.count("lease") > 1


def test_lease_that_ends_during_a_task_is_renewed(peer, monkeypatch):
    handle_request, renewal_event = fake_peer._Handler.do_POST, threading.Event()

    def record_renewal(handler):
        if handler.path.endswith("/lease"):
            renewal_event.set()
        handle_request(handler)

    with contextlib.closing(Client(peer.site_directory).iter_tasks()) as tasks:
        # The fake peer ends each lease at once, as a restart does.
        next(tasks)
        monkeypatch.setattr(fake_peer._Handler, "do_POST", record_renewal)
        assert renewal_event.wait(60) and presence._RENEWAL_INTERVAL_SECONDS < 5


def test_renewal_sends_no_lease_after_the_end_of_training(peer, monkeypatch):
    """A peer of 0.5.0 takes every lease for a start of training."""
    get_status, status_requests = peer.get_status, threading.Semaphore(0)

    def get_ended_status():
        status_requests.release()
        return get_status() | {"trainer": "ended"}

    monkeypatch.setattr(presence, "_RENEWAL_INTERVAL_SECONDS", 0.01)
    monkeypatch.setattr(peer, "get_status", get_ended_status)
    with contextlib.closing(presence.TrainerLease(ApiConnection.from_site(peer.site_directory))) as lease:
        lease.renew()
        assert all(status_requests.acquire(timeout=60) for _ in range(3))
        assert peer.trainer_requests.count("lease") <= 1
