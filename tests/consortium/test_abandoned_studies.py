"""The commands for a study that has lost its majority, and for a site that a study has removed."""

import shutil

import pytest

from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.cli.test_withdrawal import merge_updates
from tests.support.cluster import run_command, run_json_command, wait_until

pytestmark = pytest.mark.slow


def wait_for_study_state(consortium, peer, state):
    wait_until(lambda: consortium.get_states(peer).get("tumor") == state, f"the state {state} at {peer.name}")


def wait_for_check(peer, *options):
    wait_until(lambda: run_command("status", peer.path, "--check", *options, check=False).returncode == 0, "the check")


def test_remaining_site_finishes_exports_and_deletes_a_study_without_a_majority(create_consortium, tmp_path):
    consortium = create_consortium(3)
    member, lost_site, other_site = consortium
    study = consortium.create_study("tumor", [member, lost_site], start_paused=True)
    study.wait_for_all_voters()
    lost_site.kill()
    for peer in (member, other_site):
        run_command("member", "remove", peer.path, lost_site.name)
    wait_until(lambda: "each remaining site runs" in str(member.get_status()["warnings"]), "the advice")
    assert run_json_command("study", "finish", study[0].path)["state"] == "applied"
    wait_for_study_state(consortium, member, "abandoned")
    wait_until(lambda: member.get_status()["warnings"] == [], "the end of the warnings")
    wait_for_check(member, "--no-verify")
    run_command("export", study[0].path, "--output", tmp_path / "model.safetensors")
    options = "--continue-from", study[0].path, "--round", 0, "--members", member.name, "--allow-setting-changes"
    consortium.propose_study("successor", *options, start_paused=True)

    assert run_json_command("study", "delete", study[0].path)["state"] == "applied"
    wait_until(lambda: not any((study[0].data_path / "models").glob("*")), "the deletion of the models")
    member.stop()
    run_command("verify", member.path)
    consortium.start([member])
    wait_for_study_state(consortium, member, "deleted")
    wait_until(lambda: "to an archive" in str(run_command("status", member.path, "--check", check=False)), "the note")
    member.stop()
    study[0].path.rename(tmp_path / "archive")
    consortium.start([member])
    run_command("verify", member.path)
    wait_for_check(member, "--no-verify")
    assert "tumor" not in consortium.get_states(member)


def test_audit_of_an_abandoned_study_prescribes_no_change_of_its_ledger(create_consortium):
    consortium = create_consortium(3)
    member, lost_site, other_site = consortium
    study = consortium.create_study("tumor", [member, lost_site], close_early=True, round_interval_seconds=600)
    merge_updates(study, study.peers)
    lost_site.kill()
    for peer in (member, other_site):
        run_command("member", "remove", peer.path, lost_site.name)
    wait_until(lambda: "each remaining site runs" in str(member.get_status()["warnings"]), "the advice")
    run_command("study", "finish", study[0].path)
    wait_until((study[0].path / "abandoned").exists, "the abandonment")
    result = run_json_command("audit", study[0].path, "--without", lost_site.name)
    assert (result["next_step"], result["notes"]) == ("successor", [])
    assert [step["command"].split()[1:3] for step in result["deletion_steps"]] == [["study", "delete"]]


def test_secure_study_cannot_reuse_the_initial_model_of_an_archived_study(create_consortium, tmp_path):
    consortium = create_consortium(4)
    member, lost_site, *other_sites = consortium
    study = consortium.create_study("tumor", [member, lost_site], close_early=True, round_interval_seconds=600)
    merge_updates(study, study.peers)
    lost_site.kill()
    for peer in (member, *other_sites):
        run_command("member", "remove", peer.path, lost_site.name)
    wait_until(lambda: "each remaining site runs" in str(member.get_status()["warnings"]), "the advice")
    run_command("study", "finish", study[0].path)
    wait_until((study[0].path / "abandoned").exists, "the abandonment")
    run_command("export", study[0].path, "--round", 0, "--output", model_path := tmp_path / "exported.safetensors")
    record_path = member.path / "abandoned-studies" / "tumor" / "draft.json"
    result = run_command("export", study[0].path, "--output", record_path, check=False)
    assert "belongs to the site directory" in result.stderr
    member.stop()
    study[0].path.rename(tmp_path / "archive")
    consortium.start([member])
    arguments = consortium.list_creation_arguments("second", "--model", model_path, secure_aggregation=True)
    assert "'tumor' has the same initial model" in run_command(*arguments, check=False).stderr
    consortium.propose_study("second", "--model", model_path)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an abandoned study's accounts are not final")
def test_abandoned_private_study_has_a_successor(create_consortium):
    pytest.importorskip("dp_accounting")
    consortium, settings = create_consortium(3), {"start_paused": True, "privacy": {"epsilon": 1.0, "delta": 1e-5}}
    member, lost_site, other_site = consortium
    study = consortium.create_study("tumor", [member, lost_site], **settings)
    study.wait_for_all_voters()
    lost_site.kill()
    for peer in (member, other_site):
        run_command("member", "remove", peer.path, lost_site.name)
    wait_until(lambda: "each remaining site runs" in str(member.get_status()["warnings"]), "the advice")
    run_command("study", "finish", study[0].path)
    wait_until((study[0].path / "abandoned").exists, "the abandonment")
    options = "--continue-from", study[0].path, "--round", 0, "--members", member.name, "--allow-setting-changes"
    result = run_command(*consortium.list_creation_arguments("successor", *options, **settings), check=False)
    if result.returncode:
        assert "finish" in result.stderr, result.stderr
        pytest.fail(result.stderr)


def test_site_passes_verify_without_the_directory_of_a_study_that_it_has_left(create_consortium):
    consortium = create_consortium(3)
    study, leaver = consortium.create_study("tumor", start_paused=True), consortium[2]
    wait_until(lambda: all(len(peer.get_status()["members"]) == 3 for peer in study), "all members")
    run_command("member", "remove", study[2].path, leaver.name)
    wait_for_study_state(consortium, leaver, "removed")

    def is_removal_recorded():
        with SiteReader(Site(leaver.path)) as reader:
            return bool(reader.studies[0].studies[0].excluded_keys)

    wait_until(is_removal_recorded, "the consortium's record")
    leaver.stop()
    shutil.rmtree(study[2].path)
    consortium.start([leaver])
    run_command("verify", leaver.path)
    assert "tumor" not in consortium.get_states(leaver)
