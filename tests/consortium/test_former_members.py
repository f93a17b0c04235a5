"""Removals and key replacements in the consortium neither stop a study nor leave a key with rights in it."""

import shutil

import numpy as np
import pytest
import safetensors.numpy

from harness.polling import wait_until
from harness.processes import COMMAND, run_command, run_json_command
from swarmledger import Client
from swarmledger.errors import SwarmLedgerError
from tests.cli.test_withdrawal import merge_updates
from tests.consortium import test_previous_release
from tests.consortium.test_membership import apply_change, approve_studies, replace_key, wait_for_members
from tests.faults.test_evaluators import admit_evaluator
from tests.support.cluster import create_weights

pytestmark = pytest.mark.slow

MANUAL_ROUNDS = {"close_early": True, "round_interval_seconds": 600}

old_command = test_previous_release.old_command


@pytest.fixture(params=[5, 6])
def format_version(request):
    return request.param


@pytest.fixture
def create_versioned_consortium(create_consortium, format_version, old_command):
    """The peers run this release. A finished study of format 5 keeps a removed site as a member."""

    def create(peer_count):
        consortium = create_consortium(peer_count, False, command=old_command if format_version == 5 else COMMAND)
        for peer in consortium:
            peer.command = COMMAND
        consortium.start()
        assert consortium[0].get_status()["format_version"] == format_version
        return consortium

    return create


def request_change(peers, **body):
    for peer in peers:
        wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", body), f"the approval of {peer.name}")


def test_successive_key_replacements_keep_the_majority_of_a_study(create_consortium):
    consortium = create_consortium(3)
    study, sites = consortium.create_study("study", min_updates=2), consortium.peers[:]
    study.start_trainers()
    study.wait_for_round(2)
    for index in range(2):
        sites[index] = replace_key(consortium, sites[index], [site for site in sites if site is not sites[index]])
        joiner = consortium.add_study_peer(study, "study", sites[index])
        study.start_trainers([joiner])
        wait_until(lambda joiner=joiner: joiner.get_status()["voting"], "the vote of the new key")
    study.wait_for_more_rounds(2, study[2:])


def test_single_request_to_remove_a_site_yields_to_the_consortium(create_consortium):
    consortium = create_consortium(4)
    study = consortium.create_study("study", start_paused=True)
    study.wait_for_all_voters()
    consortium[3].kill()
    request_change(study[:1], type="remove", member=study[3].name)
    apply_change(consortium, consortium[:3], "remove", study[3].name)
    wait_for_members(study[0], study[:3])


def test_round_does_not_wait_for_the_update_of_a_removed_site(create_consortium):
    consortium = create_consortium(4)
    study = consortium.create_study("study", min_updates=3, **MANUAL_ROUNDS)
    round_number = merge_updates(study, study.peers) + 1
    run_command("member", "remove", consortium[3].path, consortium[3].name)
    consortium[3].wait_for_state("removed")
    for peer in study[:3]:
        wait_until(
            lambda peer=peer: peer.get_status()["committed_round"] >= round_number or peer.submit_update(round_number)
        )
    study.wait_for_round(round_number, study[:3])
    reasons = {item["member"]: item["reason"] for item in study[0].get_entry(round_number)["excluded"]}
    assert reasons == {study[3].name: "update_refused"}


def create_study_with_lost_model(consortium):
    """Stop the third site, which has the only copy of a retained model."""
    study = consortium.create_study("study")
    study.start_trainers()
    model_hash = study[0].get_entry(wait_until(lambda: study[0].get_status()["last_merged_round"]))["model_hash"]
    study.wait_for_more_rounds(3)
    for site in consortium:
        site.stop()
    for peer in study[:2]:
        (peer.path / "data" / "models" / f"{model_hash}.safetensors").unlink(missing_ok=True)
    consortium.start(consortium[:2])
    return study


def test_accepted_model_loss_reaches_the_studies(create_consortium):
    study = create_study_with_lost_model(consortium := create_consortium(3))
    request_change(consortium[:2], type="remove", member=study[2].name, accept_model_loss=True)
    wait_for_members(study[0], study[:2])


def test_study_accepts_the_model_loss_of_a_replaced_key(create_consortium):
    study = create_study_with_lost_model(consortium := create_consortium(3))
    wait_until(lambda: all(site.get_status()["voting"] for site in consortium[:2]), "the votes")
    newcomer = replace_key(consortium, consortium[2], consortium[:2])
    for peer in study[:2]:
        wait_until(lambda peer=peer: "--accept-model-loss" in str(peer.request("GET", "/v1/proposals")), "the deferral")
    for peer in study[:2]:
        run_command("member", "remove", peer.path, newcomer.name, "--accept-model-loss")
    wait_until(lambda: consortium.get_states(newcomer)["study"] == "ready", "the admission of the new key")


def test_disk_check_counts_no_copy_of_a_removed_site(create_versioned_consortium, format_version):
    consortium = create_versioned_consortium(3)
    study = consortium.create_study("study", max_rounds=1, **MANUAL_ROUNDS)
    merge_updates(study, study.peers)
    wait_until(lambda: run_command("status", study[0].path, "--check", check=False).returncode == 0, "the first check")
    apply_change(consortium, consortium[:2], "remove", study[2].name)
    consortium[2].wait_for_state("removed")
    wait_for_members(consortium[0], consortium[:2])
    if format_version == 6:
        # The two remaining members' copies would pass the check.
        wait_for_members(study[0], study[:2])
        consortium[1].stop()
    result = run_command("status", study[0].path, "--check", check=False)
    assert result.returncode == 1
    assert "too few members have confirmed the entries and retained models" in result.stdout + result.stderr


def test_new_key_approves_no_study_that_the_old_key_has_declined(create_consortium):
    consortium = create_consortium(4)
    proposal_id = consortium.propose_study("declined")
    run_command("proposal", "withdraw", consortium[3].path, proposal_id)
    consortium.approve_proposal(proposal_id, consortium[1:3])
    newcomer = replace_key(consortium, consortium[3], consortium[:3])
    newcomer.stop()
    consortium.trust_proposer(consortium[0], [newcomer])
    newcomer.start()
    # A site handles the proposals in their order.
    consortium.propose_study("later")
    wait_until(lambda: consortium.get_states(newcomer).get("later") == "proposed", "the automatic approval")
    assert consortium.get_states(newcomer)["declined"] == "invited"


def test_site_joins_a_sweep_after_the_draft_of_a_deleted_fold_is_lost(create_consortium):
    consortium = create_consortium(4)
    proposal_id = consortium.propose_study("cv", "--sweep", "training.fold=0,1", start_paused=True)
    consortium.approve_proposal(proposal_id, consortium[1:3])
    founders = consortium[:3]
    deleted_study, study = (consortium.get_study(name, founders) for name in ("cv-0", "cv-1"))
    request_change(deleted_study[:2], type="finish")
    for peer in deleted_study[:2]:
        wait_until(lambda peer=peer: run_command("study", "delete", peer.path, check=False).returncode == 0)
    for site, peer in zip(founders, deleted_study, strict=True):
        wait_until(lambda site=site: consortium.get_states(site)["cv-0"] == "deleted", "the deletion")
        site.stop()
        shutil.rmtree(peer.path)
        site.start()
        wait_until(lambda site=site: site.get_status()["voting"], "the vote")
    (proposal,) = run_json_command("proposal", "list", consortium[3].path)["proposals"]
    assert [item["settings"]["name"] for item in proposal["change"]["studies"]] == ["cv-1"]
    consortium.approve_proposal(proposal_id, consortium[3:])
    wait_for_members(study[0], consortium)


def test_new_key_is_removed_in_the_fold_that_its_site_has_left(create_consortium):
    consortium = create_consortium(4)
    proposal_id = consortium.propose_study("cv", "--sweep", "training.fold=0,1", start_paused=True)
    consortium.approve_proposal(proposal_id, consortium[1:])
    study = consortium.get_study("cv-0")
    request_change(study[3:], type="remove", member=study[3].name)
    wait_for_members(study[0], study[:3])
    newcomer = replace_key(consortium, consortium[3], consortium[:3])
    wait_until(lambda: consortium.get_states(newcomer) == {"cv-0": "removed", "cv-1": "paused"}, "the final states")
    wait_until(lambda: run_command("status", newcomer.path, "--check", check=False).returncode == 0, "the check")
    assert not [warning for warning in newcomer.get_status()["warnings"] if "cv-0" in warning]

    members = run_json_command("member", "list", newcomer.path)["members"]
    site_id = next(member["site_id"] for member in members if member["name"] == newcomer.name)
    for peer in study[:2]:
        run_command("member", "add", peer.path, newcomer.path / "member.json", "--site-id", site_id)
    wait_until(lambda: consortium.get_states(newcomer)["cv-0"] == "paused", "the readmission")


def test_removed_site_gets_no_later_model_and_changes_no_score_of_a_finished_study(
    create_versioned_consortium, format_version, tmp_path
):
    consortium = create_versioned_consortium(4)
    study = consortium.create_study("study", max_rounds=1, **MANUAL_ROUNDS)
    merge_updates(study, study.peers)
    study[3].wait_for_state("finished")
    apply_change(consortium, consortium[:3], "remove", study[3].name)
    consortium[3].wait_for_state("removed")
    safetensors.numpy.save_file(create_weights() | {"weight": np.ones(4096, np.float32)}, tmp_path / "baseline")
    arguments = study[0].path, tmp_path / "baseline", "--name", "baseline", "--all-tensors"
    model_hash = run_json_command("model", "publish", *arguments)["model_hash"]
    refusal = "the consortium has removed" + ("|is not a member" if format_version == 6 else "")
    with pytest.raises(SwarmLedgerError, match=refusal):
        Client(study[3].path).submit_evaluation(1, {"test_auc": 0.1}, 900)

    def export_model(peer):
        arguments = peer.path, "--model-hash", model_hash, "--output", tmp_path / f"{peer.name}.safetensors"
        return run_command("export", *arguments, check=False).returncode == 0

    for peer in study[:3]:
        wait_until(lambda peer=peer: export_model(peer), f"the copy at {peer.name}")
    assert not export_model(study[3])


def test_audit_follows_a_replacement_under_a_new_name(create_consortium):
    consortium = create_consortium(3)
    study = consortium.create_study("study", min_updates=2)
    study.start_trainers()
    wait_until(lambda: study[2].get_status()["last_merged_round"], "a merged update of the old key")
    newcomer = replace_key(consortium, consortium[2], consortium[:2], "renamed")
    wait_for_members(study[0], study[:2])
    approve_studies(newcomer)
    wait_for_members(study[0], [*study[:2], newcomer])
    results = [run_json_command("audit", study[0].path, "--without", name) for name in ("renamed", study[2].name)]
    assert results[0]["without"] == results[1]["without"] == ["renamed", study[2].name]
    assert results[0]["round"] == results[1]["round"] < study[0].get_status()["last_merged_round"]


def test_renamed_founder_of_a_successor_keeps_its_spending(create_consortium):
    pytest.importorskip("dp_accounting")
    from tests.faults.test_privacy import BUDGET, MAX_STEP_COUNT, take_steps

    consortium = create_consortium(3)
    first = consortium.create_study("first", start_paused=True, privacy=BUDGET)
    assert take_steps(first[2], 4) == 4
    request_change(first[:2], type="finish")
    first[0].wait_for_state("finished")
    options = "--continue-from", first[0].path, "--round", 0
    proposal_id = consortium.propose_study("second", *options, start_paused=True, privacy=BUDGET)
    newcomer = replace_key(consortium, consortium[2], consortium[:2], "renamed")
    consortium.approve_proposal(proposal_id, [newcomer, consortium[1]])
    second = consortium.get_study("second", [*consortium[:2], newcomer])
    assert take_steps(second[2], 100) == MAX_STEP_COUNT - 4


def test_key_that_follows_a_stolen_one_joins_after_an_invitation(create_consortium):
    consortium = create_consortium(3)
    study = consortium.create_study("study", consortium.peers[:], secure_aggregation=True, start_paused=True)
    members = run_json_command("member", "list", consortium[0].path)["members"]
    site_id = next(member["site_id"] for member in members if member["name"] == study[2].name)
    study.wait_for_all_voters()
    consortium[2].kill()
    apply_change(consortium, consortium[:2], "remove", study[2].name)
    wait_for_members(consortium[0], consortium[:2])
    newcomer = consortium.add_site(study[2].name)
    newcomer.start()
    apply_change(consortium, consortium[:2], "add", newcomer.path / "member.json", "--site-id", site_id)
    for site in consortium[:2]:
        wait_for_members(site, [*consortium[:2], newcomer])
    for peer in study[:2]:
        run_command("study", "invite", peer.path, newcomer.name)
    approve_studies(newcomer)
    wait_until(lambda: consortium.get_states(newcomer)["study"] == "paused", "the admission")


@pytest.mark.parametrize("format_version", [5])
def test_upgrade_sends_a_removed_site_no_later_score_of_a_finished_study(create_versioned_consortium):
    consortium = create_versioned_consortium(4)
    study = consortium.create_study("study", max_rounds=1, **MANUAL_ROUNDS)
    merge_updates(study, study.peers)
    apply_change(consortium, consortium[:3], "remove", study[3].name)
    consortium[3].wait_for_state("removed")
    for peer in consortium[:3]:
        wait_for_members(peer, consortium[:3])
    Client(study[0].path).submit_evaluation(1, {"later_auc": 0.9}, 100)
    request_change(consortium[:3], type="upgrade")
    wait_for_members(study[0], study[:3])

    # The entries up to the finish show that the members have answered.
    consortium[3].stop()
    shutil.rmtree(study[3].data_path)
    consortium[3].start()
    wait_until(lambda: study[3].get_status()["committed_round"] > 0, "the entries")
    assert study[3].get_status()["committed_round"] == 1
    assert "later_auc" not in run_command("log", study[3].path, "--csv").stdout


@pytest.mark.parametrize("format_version", [5])
def test_finished_study_sends_no_score_to_a_site_that_was_just_removed(create_versioned_consortium):
    """The site's idle heartbeat keeps it online at the members for several seconds."""
    consortium = create_versioned_consortium(4)
    study = consortium.create_study("study", max_rounds=1, **MANUAL_ROUNDS)
    merge_updates(study, study.peers)
    apply_change(consortium, consortium[:3], "remove", study[3].name)
    for peer in consortium[:3]:
        wait_for_members(peer, consortium[:3])
    for peer in study[:3]:
        Client(peer.path).submit_evaluation(1, {"later_auc": 0.9}, 100)
    assert "later_auc" not in run_command("log", study[3].path, "--csv").stdout


@pytest.mark.parametrize("format_version", [5])
def test_site_that_left_before_the_upgrade_can_evaluate_a_finished_study(create_versioned_consortium):
    consortium = create_versioned_consortium(4)
    *members, leaver = consortium
    study = consortium.create_study("study", members, max_rounds=1, **MANUAL_ROUNDS)
    merge_updates(study, study.peers)
    apply_change(consortium, members, "remove", leaver.name)
    leaver.wait_for_state("removed")
    leaver.stop()
    request_change(members, type="upgrade")
    for peer in study:
        wait_until(lambda peer=peer: peer.get_status()["format_version"] == 6, "the upgrade")

    shutil.rmtree(leaver.data_path)
    (leaver.path / "genesis.json").unlink()
    run_command("join", leaver.path, study[0].path / "genesis.json", "--role", "evaluator")
    admit_evaluator(study, leaver)
    leaver.start()
    wait_until(lambda: leaver.get_status()["format_version"] == 6, "the entry of the upgrade")
    Client(leaver.path).submit_evaluation(1, {"auc": 0.9}, 100)
