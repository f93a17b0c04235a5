"""Every member deletes a retracted model, also through restarts and in a finished study."""

import hashlib
import signal
import threading
import time

import pytest
import safetensors.numpy

from swarmledger import Client
from swarmledger.client.http import ApiConnection
from tests.consortium.test_isolation import SHORT_IDLE_COMMAND, wait_for_suspension
from tests.faults.test_published_models import assert_weights, publish_weights
from tests.support.cluster import compute_update, create_weights, run_json_command, wait_until
from tests.support.consortium import Consortium

pytestmark = pytest.mark.slow

WEIGHTS = compute_update(create_weights(), "local", 1)


def publish_model(study, tmp_path, name="baseline"):
    """Return the file's path at each site."""
    model_hash = publish_weights(study[0], WEIGHTS, tmp_path / "local.safetensors", name)["model_hash"]
    paths = [peer.path / "data" / "files" / model_hash for peer in study]
    wait_until(lambda: all(path.exists() for path in paths), "a copy at every site")
    return paths


def retract_model(study, paths, name="baseline"):
    run_json_command("model", "retract", study[0].path, name)
    wait_until(lambda: not any(path.exists() for path in paths), "the deletion")


def test_restarted_peer_deletes_the_model_and_the_publisher_can_restore_it(create_cluster, tmp_path):
    cluster = create_cluster(3)
    paths = publish_model(cluster, tmp_path)
    content = paths[2].read_bytes()
    retract_model(cluster, paths)
    cluster[2].stop()
    paths[2].write_bytes(content)
    cluster[2].start()
    wait_until(lambda: not paths[2].exists(), "the deletion after the restart")
    publish_model(cluster, tmp_path)
    publish_model(cluster, tmp_path, "alias")
    retract_model(cluster, [])
    for peer in cluster:
        assert_weights(Client(peer.path), WEIGHTS, "alias")
    retract_model(cluster, paths, "alias")


def test_finished_study_deletes_the_model_before_its_suspension(tmp_path):
    consortium = Consortium(tmp_path, 3, SHORT_IDLE_COMMAND)
    try:
        consortium.start()
        study = consortium.create_study("study")
        for peer in study[:2]:
            run_json_command("study", "finish", peer.path)
        for peer in study:
            peer.wait_for_state("finished")
        paths = publish_model(study, tmp_path)
        content = paths[2].read_bytes()
        consortium[1].stop()
        retract_model(study, paths[::2])
        consortium.start(consortium[1:2])
        wait_until(lambda: not paths[1].exists(), "the deletion at the returning site")
        wait_for_suspension(study)
        # Release 0.5.0 suspended the study with the file.
        consortium[2].stop()
        paths[2].write_bytes(content)
        consortium.start(consortium[2:])
        wait_until(lambda: not paths[2].exists(), "the deletion in the start's check")
    finally:
        consortium.close()


def put_model(peer, name, content):
    """Unlike `model publish`, return as soon as the log names the model."""
    connection, headers = ApiConnection.from_site(peer.path), {"Content-Length": str(len(content))}
    path = f"/v1/models/{name}?model_hash={hashlib.sha256(content).hexdigest()}"
    with connection.open_response("PUT", path, headers, iter([content]), 60) as response:
        connection.read_json(response)


def test_publication_counts_no_copy_of_a_member_that_lacks_the_retraction(create_cluster, tmp_path):
    cluster = create_cluster(4)
    cluster.wait_for_all_voters()
    content = publish_model(cluster, tmp_path)[0].read_bytes()
    leader_name = wait_until(lambda: cluster[0].get_status()["leader"])
    paused_peer = next(peer for peer in cluster[1:] if peer.name != leader_name)
    wait_until(lambda: cluster[0].request("GET", "/v1/models/baseline/copies")["copy_count"] == 4)
    paused_peer.process.send_signal(signal.SIGSTOP)
    cluster[0].request("DELETE", "/v1/models/baseline")
    put_model(cluster[0], "renamed", content)
    for _ in range(10):
        assert cluster[0].request("GET", "/v1/models/renamed/copies")["copy_count"] == 3
        time.sleep(0.05)


def test_retraction_deletes_no_concurrent_upload_of_the_same_file(create_cluster):
    cluster = create_cluster(3)
    cluster.wait_for_all_voters()
    for index in range(30):
        weights = compute_update(create_weights(), "local", index)
        put_model(cluster[0], f"old-{index}", content := safetensors.numpy.save(weights))
        thread = threading.Timer(index / 2000, cluster[0].request, ("DELETE", f"/v1/models/old-{index}"))
        thread.start()
        put_model(cluster[1], f"new-{index}", content)
        thread.join()
        assert_weights(Client(cluster[2].path), weights, f"new-{index}")
