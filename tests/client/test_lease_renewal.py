"""A trainer's lease is opened again when the peer has lost it."""

import contextlib
import threading

import numpy as np
import pytest
import safetensors.numpy

from swarmledger import Client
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
        assert renewal_event.wait(60)
