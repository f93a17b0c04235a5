"""Failures, limits and the end of one study, and the loss of a site's disks."""

import contextlib
import re
import shutil
import sys

import pytest

from harness.polling import wait_until
from harness.processes import run_command, run_json_command
from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.support.cluster import create_weights

pytestmark = pytest.mark.slow

SHORT_IDLE_COMMAND = (
    sys.executable,
    "-c",
    "from swarmledger.api import study_runner; study_runner.IDLE_SECONDS = 3; import swarmledger.__main__",
)


def get_metrics(peer):
    with ApiConnection.from_site(peer.path).open_response("GET", "/metrics") as response:
        return response.read().decode()


def wait_for_suspension(study):
    wait_until(lambda: all((peer.path / "suspended.json").exists() for peer in study.peers), "the suspension")


def wait_for_vote(study_peer):
    wait_until(lambda: study_peer.get_status()["voting"], f"the vote of {study_peer.name}")


def test_failed_study_stops_no_other_and_recovers(create_consortium):
    consortium = create_consortium(3)
    failing, healthy = consortium.create_study("failing"), consortium.create_study("healthy")
    for study in (failing, healthy):
        study.start_trainers()
        study.wait_for_round(2)
    genesis_path = failing[0].path / "genesis.json"
    genesis = genesis_path.read_bytes()
    genesis_path.write_bytes(b"{")
    failing[0].data_path.rename(consortium.directory / "lost")
    wait_until(lambda: consortium.get_states(consortium[0])["failing"] == "failed", "the failure")
    healthy.wait_for_more_rounds(2)
    assert any(item.startswith("study failing: it has stopped") for item in consortium[0].get_status()["warnings"])
    metrics = get_metrics(consortium[0])
    assert 'swarmledger_study_state{state="failed",study="failing"} 1.0' in metrics
    assert 'swarmledger_voting{study="healthy"} 1.0' in metrics
    assert run_command("status", consortium[0].path, "--check", check=False).returncode

    genesis_path.write_bytes(genesis)
    wait_for_vote(failing[0])
    failing.wait_for_more_rounds(1)
    assert any(failing[0].name in entry["new_incarnations"] for entry in failing.assert_agreement())


@pytest.mark.parametrize("loss", ["disk", "backup"])
def test_site_recovers_all_studies_as_new_voters(create_consortium, loss):
    consortium = create_consortium(3)
    site, studies = consortium[1], [consortium.create_study("old")]
    site.stop()
    shutil.copytree(site.path, backup_path := consortium.directory / "backup")
    consortium.start([site])
    studies.append(consortium.create_study("new"))
    for study in studies:
        study.start_trainers()
        study.wait_for_round(2)
    connections = [ApiConnection.from_site(study[1].path) for study in studies]
    site.kill()
    if loss == "disk":
        shutil.rmtree(site.path / "data")
        shutil.rmtree(site.path / "studies")
        site.start()
    else:
        shutil.rmtree(site.path)
        shutil.copytree(backup_path, site.path)
        site.start("--restored")
    for study in studies:
        wait_until((study[1].path / "peer.toml").exists, "the study's directory")
        wait_for_vote(study[1])
        study.wait_for_more_rounds(1)
        assert any(site.name in entry["new_incarnations"] for entry in study.assert_agreement())
    wait_until(lambda: not run_command("status", site.path, "--check", check=False).returncode, "a passing check")
    # A running trainer follows the new tokens.
    for connection in connections:
        with contextlib.suppress(PeerUnreachableError):
            connection.request_json("GET", "/v1/status")
        assert connection.request_json("GET", "/v1/status")["voting"]
    assert run_json_command("verify", site.path)["studies"].keys() == {"old", "new"}
    shutil.rmtree(backup_path / "studies", ignore_errors=True)
    assert "study old: " in run_command("verify", backup_path, check=False).stderr


@pytest.mark.parametrize("is_consent_renewed", [False, True])
def test_founder_that_lost_its_disk_after_its_consent_does_not_vote_as_that_disk(create_consortium, is_consent_renewed):
    consortium = create_consortium(3)
    proposal_id = consortium.propose_study("study", min_updates=3)
    consortium.approve_proposal(proposal_id, consortium[1:2])

    def read_proposal(peer):
        with SiteReader(Site(peer.path)) as reader:
            return reader.studies[0]

    key = bytes.fromhex(consortium[1].record["key"])
    lost_consent = read_proposal(consortium[1]).find_consent(key)
    consortium[1].wipe()
    shutil.rmtree(consortium[1].path / "studies")
    if is_consent_renewed:
        consortium.start(consortium[1:2])
        wait_until(lambda: read_proposal(consortium[0]).find_consent(key) not in (None, lost_consent), "the renewal")
    else:
        consortium.approve_proposal(proposal_id, consortium[2:])
        wait_until(lambda: read_proposal(consortium[0]).founder_count, "the founding")
        consortium.start(consortium[1:2])
    consortium.approve_proposal(proposal_id, consortium[1:])
    study = consortium.get_study("study")
    study.start_trainers()
    study.wait_for_round(2)
    recorded_names = [name for entry in study.assert_agreement() for name in entry["new_incarnations"]]
    assert recorded_names == ([] if is_consent_renewed else [study[1].name])
    with SiteReader(Site(study[1].path)) as reader:
        assert (reader.history.state.members.get_member(key).incarnation,) != lost_consent.incarnations


def test_study_that_does_not_fit_is_refused_and_one_that_outgrows_its_quota_stops_alone(create_consortium):
    consortium, weights = create_consortium(2, start=False), create_weights(2_000_000)
    consortium.set_config(consortium[0], max_study_disk_bytes=150_000_000, max_memory_bytes=120_000_000)
    consortium.start()
    arguments = consortium.list_creation_arguments("long", weights=weights, max_rounds=100)
    assert "max_study_disk_bytes in peer.toml is 150.0 MB" in run_command(*arguments, check=False).stderr
    growing = consortium.create_study("growing", weights=weights, round_interval_seconds=0.1)
    arguments = consortium.list_creation_arguments("second", weights=weights)
    assert "max_memory_bytes in peer.toml permits 120.0 MB" in run_command(*arguments, check=False).stderr
    small = consortium.create_study("small")
    for study in (growing, small):
        study.start_trainers()
    wait_until(
        lambda: any(
            "study growing: the disk" in item and "is full" in item for item in consortium[0].get_status()["warnings"]
        )
    )
    small.wait_for_more_rounds(3)
    assert sum(path.stat().st_size for path in growing[0].data_path.rglob("*")) <= 150_000_000

    for peer in growing.peers:
        run_command("study", "set", peer.path, "retention.keep_last=2")
    growing.wait_for_more_rounds(3)


def test_finished_study_is_suspended_resumes_on_demand_and_can_be_deleted(create_consortium):
    consortium = create_consortium(3, start=False)
    for peer in consortium.peers:
        peer.command = SHORT_IDLE_COMMAND
    # No hello can reach a site that only dials out.
    config_path = consortium[1].path / "peer.toml"
    config_path.write_text(re.sub(r"(?m)^(address|listen) = .*", "", config_path.read_text()))
    consortium.start()
    study = consortium.create_study("study", max_rounds=2)
    study.start_trainers()
    study.wait_for_round(2)
    study.stop_trainers()
    wait_for_suspension(study)
    consortium[0].stop()
    start_count = consortium[2].log_path.read_text().count("[study] started")
    consortium.start(consortium[:1])
    wait_until(lambda: "[study] suspended" in consortium[0].log_path.read_text().rpartition("stopped")[2])
    assert consortium.get_states(consortium[0]) == {"study": "finished"}
    assert consortium[2].log_path.read_text().count("[study] started") == start_count > 0

    # A score needs a majority, and so does a new disk. The other members resume for both.
    consortium[2].stop()
    study[0].request("PUT", "/v1/rounds/2/evaluation", {"metrics": {"auc": 0.75}}, timeout_seconds=30)
    wait_for_suspension(study)
    assert consortium[0].request("GET", "/v1/studies/dashboard")["studies"][0]["scores"]["auc"] == [[2, 0.75]]
    consortium.start(consortium[2:])
    wait_until(
        lambda: consortium[2].request("GET", "/v1/studies/dashboard")["studies"][0]["scores"].get("auc") == [[2, 0.75]]
    )
    wait_for_suspension(study)
    consortium[2].kill()
    shutil.rmtree(consortium[2].path / "studies")
    consortium.start(consortium[2:])
    wait_for_suspension(study)
    assert run_json_command("verify", study[2].path)["verified_model_count"] == 3
    run_command("status", consortium[1].path, "--check")

    proposal_id = run_json_command("study", "delete", study[0].path)["proposal_id"]
    assert "delete the models of study" in run_command("proposal", "list", consortium[1].path).stdout
    assert len(list((study[0].data_path / "models").iterdir())) == 3
    assert run_json_command("proposal", "approve", consortium[1].path, proposal_id)["state"] == "applied"
    for peer in study.peers:
        wait_until(lambda peer=peer: not any((peer.data_path / "models").iterdir()), "the deletion")
    assert consortium.get_states(consortium[2]) == {"study": "deleted"}
    result = run_json_command("verify", study[2].path)
    assert (result["is_valid"], result["committed_round"]) == (True, 2)
