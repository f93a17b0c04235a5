import gc
import logging
import sys
import threading
from contextlib import ExitStack

import pytest
import tomlkit

from tests.client.fake_peer import FakePeer
from tests.support.cluster import PeerProcess


@pytest.fixture(autouse=True)
def capture_warnings(caplog):
    """A simulation that ran earlier in this worker has raised the root logger's level."""
    caplog.set_level(logging.WARNING)


@pytest.fixture(autouse=True)
def omit_warnings_of_finalizers():
    """Collecting an earlier test's unclosed callback logs that its script stops training."""
    state, logger = threading.local(), logging.getLogger("swarmledger.client")

    def record_phase(phase, details):
        state.is_collecting = phase == "start"

    def is_outside_collection(record):
        return not getattr(state, "is_collecting", False)

    gc.callbacks.append(record_phase)
    logger.addFilter(is_outside_collection)
    yield
    logger.removeFilter(is_outside_collection)
    gc.callbacks.remove(record_phase)


@pytest.fixture(autouse=True)
def remove_forward_hooks():
    """Collecting an earlier test's unclosed callback removes its global hooks, so that `torch.compile` recompiles."""
    if forward_calls := sys.modules.get("swarmledger.torch.forward_calls"):
        for key in [key for key in forward_calls._REGISTRIES[0] if key < 0]:
            forward_calls._remove_hooks(key)


@pytest.fixture
def start_fake_peer(tmp_path):
    with ExitStack() as stack:

        def start_peer(initial_model, name="site-a", **options):
            peer = FakePeer(tmp_path / name, initial_model, **options)
            stack.callback(peer.stop)
            return peer

        yield start_peer


@pytest.fixture
def serialize_model(tmp_path):
    pytest.importorskip("torch")
    from swarmledger.torch import save_model

    def serialize(model, local_tensors=()):
        save_model(model, tmp_path / "model.safetensors", local_tensors)
        return (tmp_path / "model.safetensors").read_bytes()

    return serialize


@pytest.fixture
def found_study(create_cluster):
    """Return a function that starts real peers for two short rounds, with a checkpoint as the initial model."""

    def found(model_path, site_count=1, **settings):
        cluster = create_cluster(0, start=False)
        defaults = {"name": "study", "round_interval_seconds": 60, "close_early": True, "max_steps_per_round": 2}
        cluster.study_path.write_text(tomlkit.dumps(defaults | {"max_rounds": 2, "min_updates": site_count} | settings))
        cluster.model_path = model_path
        paths = cluster.create_loopback_sites(cluster.directory, site_count, cluster.ports.reserve(2 * site_count))
        cluster.peers = [PeerProcess(path) for path in paths]
        cluster.start()
        return cluster

    return found
