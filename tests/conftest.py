import itertools
import os
import uuid

import pytest

# Idle BLAS and OpenMP threads spin, and would take the cores from the parallel tests.
os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")

from harness.polling import wait_until
from swarmledger.storage.marker import remove_markers
from tests.support.cluster import Cluster


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """`--dist worksteal` gives each worker one contiguous range of `items`. Start the ranges with the longest tests."""
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    long_items = [item for item in items if item.get_closest_marker("long_running")]
    other_items = (item for item in items if not item.get_closest_marker("long_running"))
    ordered_items = []
    for index in range(worker_count):
        range_size = (len(items) - len(ordered_items)) // (worker_count - index)
        first_items = long_items[index::worker_count]
        ordered_items += [*first_items, *itertools.islice(other_items, max(0, range_size - len(first_items)))]
    items[:] = ordered_items


@pytest.fixture(scope="session", autouse=True)
def clean_shared_memory(tmp_path_factory):
    yield
    remove_markers(tmp_path_factory.getbasetemp())


@pytest.fixture(scope="module", autouse=True)
def isolate_module_state_directory(tmp_path_factory):
    """Peers record their privacy spending there. This is for the peers that a module's tests share."""
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(autouse=True)
def isolate_state_directory(tmp_path_factory, monkeypatch):
    """The studies of one data set share a budget, so each test needs its own accounts."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.getbasetemp() / "states" / uuid.uuid4().hex))


@pytest.fixture
def create_cluster(tmp_path):
    """Return `create(peer_count, start=True, weights=None, **study_settings)`. A failed test shows the peers' logs."""
    clusters = []

    def create(peer_count, start=True, **options):
        clusters.append(Cluster(tmp_path / f"cluster-{len(clusters)}", peer_count, **options))
        if start:
            clusters[-1].start()
            if options.get("close_early") and peer_count <= options.get("max_group_size", peer_count):
                # Such a round would close without a member that is still connecting. With several groups, a peer does
                # not see every voter.
                clusters[-1].wait_for_all_voters()
                for peer in clusters[-1].peers:
                    wait_until(lambda peer=peer: peer.get_status()["state"] != "recovering", f"{peer.name} to recover")
        return clusters[-1]

    yield create
    for cluster in clusters:
        cluster.close()
        print(cluster.format_logs())
