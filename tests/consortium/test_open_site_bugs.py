"""Known issues of a site's study directories and commands. Each test states the right behavior."""

import contextlib
import shutil
import sys

import pytest
import safetensors.numpy

from harness import HarnessError
from swarmledger.client.http import ApiConnection, HttpStatusError
from tests.cli.conftest import cli  # noqa: F401
from tests.cli.test_withdrawal import merge_updates
from tests.support.cluster import compute_update, create_weights, run_command, run_json_command, wait_until

pytestmark = pytest.mark.slow
SETTINGS = {"close_early": True, "round_interval_seconds": 600}


def create_replicated_study(consortium, **settings):
    """Return once every site of three is a voter and has the model, so that the study outlasts the loss of one."""
    study = consortium.create_study("tumor", **SETTINGS, **settings)
    wait_until(lambda: all(len(peer.get_status()["members"]) == 3 for peer in study), "all members")
    study.wait_for_all_voters()
    study.wait_for_round(study.get_committed_round())
    return study


def is_token_accepted(study_peer):
    with contextlib.suppress(HarnessError):
        return bool(wait_until(study_peer.get_status, timeout_seconds=8))
    return False


def wait_for_study_state(consortium, peer, *states):
    wait_until(lambda: consortium.get_states(peer).get("tumor") in states, f"the states {states} at {peer.name}")


def delete_study(consortium, peers):
    for peer in peers:
        run_json_command("study", "delete", peer.path)
    for peer in peers:
        wait_for_study_state(consortium, peer.site, "deleted")
        wait_until(lambda peer=peer: not any((peer.data_path / "models").glob("*")), "the deletion of the models")


def test_study_accepts_its_token_after_its_volume_appears_late(create_consortium, tmp_path):
    consortium = create_consortium(3)
    study, peer = create_replicated_study(consortium), consortium[0]
    peer.stop()
    (peer.path / "studies").rename(tmp_path / "volume")
    (peer.path / "studies").mkdir()
    peer.start()
    wait_for_study_state(consortium, peer, "ready")
    peer.pause()
    (peer.path / "studies").rename(tmp_path / "mount-point")
    (tmp_path / "volume").rename(peer.path / "studies")
    peer.resume()
    assert is_token_accepted(study[0])


def test_study_accepts_its_token_after_the_restore_of_an_earlier_proposal(create_consortium, tmp_path):
    consortium = create_consortium(3)
    proposal_id, peer = consortium.propose_study("tumor", max_rounds=3), consortium[0]
    peer.stop()
    shutil.copytree(peer.path, tmp_path / "backup", ignore=shutil.ignore_patterns("handover"))
    consortium.start([peer])
    run_json_command("proposal", "withdraw", peer.path, proposal_id)
    study = create_replicated_study(consortium)
    peer.stop()
    shutil.rmtree(peer.path)
    (tmp_path / "backup").rename(peer.path)
    peer.start()
    wait_for_study_state(consortium, peer, "ready")
    assert is_token_accepted(study[0])


def test_suspended_study_accepts_the_token_of_its_replaced_directory(create_consortium):
    consortium = create_consortium(1)
    study, peer = consortium.create_study("tumor", max_rounds=1, **SETTINGS), consortium[0]
    merge_updates(study, study.peers)
    peer.stop()
    constants = "study_runner.IDLE_SECONDS = 3; listener._TOKEN_POLL_SECONDS = 0.5"
    script = f"from swarmledger.api import listener, study_runner; {constants}; import swarmledger.__main__"
    peer.command = sys.executable, "-c", script
    peer.start()
    wait_until((study[0].path / "suspended.json").exists, "the suspension")
    host, port = (connection := ApiConnection.from_site(study[0].path)).host, connection.port
    previous_connection = ApiConnection(host, port, (study[0].path / "api.token").read_text().strip())
    (study[0].path / "api.token").write_text("a" * 64)
    study[0].wait_for_state("finished")
    with pytest.raises(HttpStatusError, match="wrong or revoked"):
        previous_connection.request_json("GET", "/v1/status")


def test_copy_of_a_study_directory_does_not_stop_the_study(create_consortium):
    consortium = create_consortium(1)
    study_peer, peer = consortium.create_study("tumor", **SETTINGS)[0], consortium[0]
    peer.stop()
    shutil.copytree(study_peer.path, peer.path / "studies" / "backup", ignore=shutil.ignore_patterns("handover"))
    peer.start()
    wait_for_study_state(consortium, peer, "ready", "failed")
    assert consortium.get_states(peer) == {"backup": "failed", "tumor": "ready"}
    assert is_token_accepted(study_peer)
    assert any("move a copy" in warning for warning in peer.get_status()["warnings"])


@pytest.fixture
def consortium_with_deleted_study(create_consortium):
    consortium = create_consortium(1)
    study = consortium.create_study("tumor", max_rounds=1, **SETTINGS)
    merge_updates(study, study.peers)
    delete_study(consortium, study.peers)
    return consortium


def test_export_names_the_deletion_of_a_study(consortium_with_deleted_study, tmp_path):
    path = consortium_with_deleted_study[0].path / "studies" / "tumor"
    assert "is deleted, so" in run_command("export", path, "--output", tmp_path / "model", check=False).stderr


def test_creation_of_a_deleted_study_is_refused(consortium_with_deleted_study):
    arguments = consortium_with_deleted_study.list_creation_arguments("tumor", max_rounds=1, **SETTINGS)
    assert "'tumor'" in run_command(*arguments, check=False).stderr


def test_warning_of_a_study_names_the_directory_that_its_command_accepts(create_consortium):
    study = create_consortium(2).create_study("tumor", min_updates=2, **SETTINGS)
    body = safetensors.numpy.save(compute_update(create_weights(), "site", 1))
    for peer, step_count in zip(study, (1, 100), strict=True):
        query = {"base_model_hash": peer.get_entry(0)["model_hash"], "sample_count": 100, "step_count": step_count}
        wait_until(lambda peer=peer, query=query: peer.put_update(1, body, **query))
    (warning,) = wait_until(lambda: [text for text in study[0].get_status()["warnings"] if "study set" in text])
    assert "SITE_DIR " not in warning and "study set STUDY_DIR " in warning


@pytest.mark.parametrize("setting", ["preprocessing_fingerprint", "max_steps_per_round"])
def test_founding_warns_of_a_missing_safeguard(create_consortium, setting):
    result = run_command(*create_consortium(2).list_creation_arguments("tumor"))
    assert f"Warning: without {setting}" in result.stdout


def test_status_of_a_peer_of_release_0_4_prints_no_traceback(create_cluster, cli, monkeypatch):  # noqa: F811
    peer = create_cluster(1)[0]
    names = "name state voting trainer committed_round model_round leader members seconds_left last_merged_round"
    names += " quorum_margin catch_up warnings bytes_sent bytes_received"
    status = {name: value for name, value in peer.get_status().items() if name in names.split()}
    monkeypatch.setattr(ApiConnection, "request_json", lambda *_: status)
    exit_code, output, _ = cli.invoke("status", peer.path)
    assert exit_code == 0 and peer.name in output
