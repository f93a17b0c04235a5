"""Real peers that have voted on a difference lose everything that they have not synced."""

import hashlib
import json
import shutil
import sys

import numpy as np
import pytest

from tests.support.cluster import PeerProcess, run_command, wait_until
from tests.support.invariants import check_invariants

# The full file is then written only when the next round's vote needs it, as on a very slow disk.
NO_WRITEBACK = (
    "import sys; from swarmledger.archive.model_store import ModelStore; from swarmledger.cli.main import main; "
    "from swarmledger.archive.writeback import DirtyPageLimit; "
    "DirtyPageLimit.would_delay_vote = lambda *_: {is_decoded}; "
    "ModelStore.find_incomplete_model = lambda *_: None; main(sys.argv[1:])"
)


@pytest.mark.parametrize("is_decoded", [False, True])
def test_offline_commands_and_a_restart_reconstruct_the_committed_model(create_study, tmp_path, is_decoded):
    # The model spans several writeback windows.
    weights = {"weight": np.random.default_rng(0).standard_normal((1500, 2000), np.float32)}
    settings = {"compression": "int8", "close_early": True, "min_updates": 3, "round_interval_seconds": 600}
    cluster = create_study(3, start=False, weights=weights, **settings)
    for peer in cluster:
        PeerProcess.start(peer, command=(sys.executable, "-c", NO_WRITEBACK.format(is_decoded=is_decoded)))
    cluster.wait_for_all_voters()
    for round_number in (1, 2):
        for peer in cluster:
            peer.submit_update(round_number)
        for peer in cluster:
            wait_until(lambda peer=peer, number=round_number: peer.get_status()["model_round"] == number, "the model")
    base_hash, model_hash = (cluster[0].get_entry(number)["model_hash"] for number in (1, 2))
    for peer in cluster:
        peer.kill()
        shutil.rmtree(peer.data_path / "partial")
        assert base_hash in peer.list_model_hashes()
    # The leader proposes a model that two members have merged. The third may download its full file instead.
    pending_peers = [peer for peer in cluster if model_hash not in peer.list_model_hashes()]
    assert len(pending_peers) >= 2

    site_path = pending_peers[0].path
    model_path = tmp_path / "model.safetensors"
    bundle_path = tmp_path / "bundle.json"
    run_command("export", site_path, "--output", model_path)
    assert hashlib.sha256(model_path.read_bytes()).hexdigest() == model_hash
    disk = json.loads(run_command("inspect", site_path, "--json").stdout)
    assert model_hash in disk["model_hashes"]
    assert not disk["corrupt_model_hashes"]
    run_command("verify", site_path)
    run_command("audit", site_path, "--model", model_path, "--output", bundle_path)
    run_command("verify", "--bundle", bundle_path, "--model", model_path)

    cluster.start()
    for peer in cluster:
        wait_until(lambda peer=peer: not list(peer.data_path.glob("models/*.difference")), "the rebuild")
        assert (peer.data_path / "models" / f"{model_hash}.safetensors").read_bytes() == model_path.read_bytes()
        wait_until(lambda peer=peer: peer.holds_round(2), f"{peer.name} to serve the model")
    check_invariants(cluster)
