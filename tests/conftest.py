import os

import pytest

# As in a peer. Idle BLAS threads spin, and would take the cores from the parallel tests.
os.environ["OPENBLAS_NUM_THREADS"] = "1"

from swarmledger.storage.marker import remove_markers
from tests.support.cluster import Cluster


@pytest.fixture(scope="session", autouse=True)
def clean_shared_memory(tmp_path_factory):
    yield
    remove_markers(tmp_path_factory.getbasetemp())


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
        return clusters[-1]

    yield create
    for cluster in clusters:
        cluster.close()
        print(cluster.format_logs())
