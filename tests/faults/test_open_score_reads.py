"""A known issue of scores after a rollback. The test states the right behavior."""

import contextlib
import os

import pytest

from swarmledger.client.http import HttpStatusError
from swarmledger.storage.identity import STAMP_NAMES
from tests.faults.test_score_reads import list_scores, put_score
from tests.support.cluster import wait_until

pytestmark = pytest.mark.slow


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rollback with a reboot looks like a power loss")
def test_peer_serves_no_corrected_score_after_a_block_level_rollback_and_a_reboot(create_study):
    cluster = create_study(3, start=False, round_interval_seconds=600)
    cluster.start()
    put_score(peer := cluster[0], 0.99)
    peer.pause()
    os.waitid(os.P_PID, peer.process.pid, os.WSTOPPED)
    paths = [path for path in peer.data_path.iterdir() if path.is_file() and path.name not in STAMP_NAMES]
    snapshot = {path: path.read_bytes() for path in paths}
    peer.resume()
    put_score(peer, 0.1)
    for member in cluster:
        member.reboot()
    for path, content in snapshot.items():
        path.write_bytes(content)
    peer.start()
    wait_until(peer.get_status)
    with contextlib.suppress(HttpStatusError):
        assert list_scores(peer) == [0.1]
