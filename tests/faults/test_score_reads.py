"""A site serves no score whose correction it has acknowledged, and a reboot alone refuses no read."""

import os
import shutil

import pytest

from swarmledger import Client
from swarmledger.storage.identity import STAMP_NAMES
from tests.support.cluster import run_command, run_json_command, wait_until
from tests.support.faults import get_refusal

pytestmark = pytest.mark.slow


def put_score(peer, value):
    wait_until(lambda: peer.request("PUT", "/v1/rounds/0/evaluation", {"metrics": {"auc": value}}))


def list_scores(peer):
    evaluations = peer.request("GET", "/v1/rounds/0/evaluations", timeout_seconds=60)["evaluations"]
    return [item["metrics"]["auc"] for item in evaluations if "auc" in item["metrics"]]


@pytest.fixture
def cluster(create_study):
    """Stopped peers. The first has corrected its score from 0.99 to 0.1 after its snapshot."""
    cluster = create_study(3)
    put_score(peer := cluster[0], 0.99)
    peer.take_snapshot()
    peer.start()
    put_score(peer, 0.1)
    for member in cluster:
        member.kill()
    return cluster


@pytest.mark.parametrize("fault", ["wipe", "rollback", "copy"])
def test_new_or_restored_disk_serves_scores_only_after_reading_the_records(cluster, fault):
    peer = cluster[0]
    if fault == "rollback":
        peer.roll_back_disk()
    else:
        peer.reboot()
        # The original keeps its inodes, so the copy cannot reuse them.
        peer.data_path.rename(peer.path / "original")
    if fault == "copy":
        shutil.copytree(peer.path / "snapshot", peer.data_path)
    peer.start()
    wait_until(peer.get_status)
    assert get_refusal(lambda: list_scores(peer)) in {(503, "recovering"), (503, "no_quorum")}
    for member in cluster[1:]:
        member.start()
    assert wait_until(lambda: list_scores(peer)) == [0.1]


def test_rebooted_peer_serves_its_scores_without_a_majority(cluster):
    (peer := cluster[0]).reboot()
    peer.start()
    wait_until(peer.get_status)
    assert list_scores(peer) == [0.1]


def test_moved_disk_of_a_finished_study_serves_its_scores_after_a_confirmation(create_study):
    cluster = create_study(3)
    put_score(peer := cluster[0], 0.1)
    cluster.apply_change(cluster[:2], "finish")
    for member in cluster:
        member.reboot()
    shutil.copytree(peer.data_path.rename(peer.path / "original"), peer.data_path)
    peer.start()
    wait_until(peer.get_status)
    run_command("confirm-disk", peer.path)
    assert list_scores(peer) == [0.1]


@pytest.mark.parametrize("is_moved", [False, True])
def test_recovered_disk_of_a_finished_study_serves_scores_after_reboots_but_not_as_a_copy(create_study, is_moved):
    cluster = create_study(3)
    put_score(peer := cluster[0], 0.99)
    cluster.apply_change(cluster[:2], "finish")
    peer.reboot()
    original_path = peer.data_path.rename(peer.path / "original")
    if is_moved:
        shutil.copytree(original_path, peer.data_path)
    peer.start()
    put_score(peer, 0.1)
    for member in cluster[1:]:
        member.kill()
    for _ in range(2):
        peer.reboot()
        peer.start()
        wait_until(peer.get_status)
        assert list_scores(peer) == [0.1]
    peer.reboot()
    shutil.copytree(peer.data_path.rename(peer.path / "recovered"), peer.data_path)
    peer.start()
    wait_until(peer.get_status)
    assert get_refusal(lambda: list_scores(peer)) in {(503, "recovering"), (503, "no_quorum")}


def test_scores_are_unconfirmed_after_a_block_level_rollback_and_a_reboot(create_study):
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
    assert not peer.request("GET", "/v1/rounds/0/evaluations")["is_confirmed"]
    client = Client(peer.path)
    assert not (client.get_evaluations(0).is_confirmed or client.get_evaluator_scores(0).is_confirmed)
    assert peer.request("GET", "/v1/dashboard")["may_lack_scores"]
    for member in cluster[1:]:
        run_command("confirm-disk", member.path)
        member.start()
    wait_until(lambda: peer.request("GET", "/v1/rounds/0/evaluations")["is_confirmed"])
    assert client.get_evaluations(0).is_confirmed
    assert not peer.request("GET", "/v1/dashboard")["may_lack_scores"]
    assert list_scores(peer) == [0.1]


def test_report_of_a_site_that_has_missed_a_correction_has_a_note(create_study):
    cluster = create_study(3, start=False, round_interval_seconds=600)
    cluster.start()
    put_score(cluster[0], 0.99)
    wait_until(lambda: list_scores(cluster[2]))
    cluster[2].kill()
    put_score(cluster[0], 0.1)
    for member in cluster[:2]:
        member.kill()
    cluster[2].start()
    wait_until(cluster[2].get_status)
    report = run_json_command("report", cluster[2].path)
    assert any("outdated" in note for note in report["notes"]) or 0.1 in [item["value"] for item in report["scores"]]


def test_offline_commands_label_scores_unless_the_directorys_peer_has_caught_up(create_study, tmp_path):
    cluster = create_study(1, start=False, round_interval_seconds=600)
    cluster.start()
    put_score(peer := cluster[0], 0.99)

    def list_labels(path):
        best, bundle_path = ("log", path, "--best", "auc", "--mode", "max"), tmp_path / "bundle.json"
        bundle_path.unlink(missing_ok=True)
        texts = [
            run_command(*best).stdout,
            run_command("log", path, "--csv").stderr,
            run_command("model", "list", path).stdout,
            run_command("audit", path, "--model", cluster.model_path, "--output", bundle_path).stdout,
            str(run_json_command("report", path)["notes"]),
        ]
        documents = run_json_command(*best), run_json_command("model", "list", path)
        return {"may be outdated" in text for text in texts} | {"may_lack_scores" in item for item in documents}

    assert list_labels(peer.path) == {False}
    peer.kill()
    assert list_labels(peer.path) == {True}
    copy_path = shutil.copytree(peer.path, tmp_path / "copy", ignore=shutil.ignore_patterns("*.sock*"))
    peer.start()
    put_score(peer, 0.1)
    assert list_labels(copy_path) == {True}


def test_report_of_a_partitioned_site_has_a_note(create_study):
    cluster = create_study(3, start=False, has_proxy=True, round_interval_seconds=600)
    cluster.start()
    put_score(cluster[0], 0.99)
    wait_until(lambda: list_scores(cluster[2]) == [0.99], "the first score at the third site")
    wait_until(lambda: not run_json_command("report", cluster[2].path)["notes"], "a report without a note")
    cluster.proxy.partition([2], [0, 1])
    put_score(cluster[0], 0.1)
    cluster[2].wait_for_state("no_quorum")
    report = run_json_command("report", cluster[2].path)
    assert 0.99 in [item["value"] for item in report["scores"]]
    assert any("may be outdated" in note for note in report["notes"])
