"""Settings, the study's lifecycle, and the durability of approvals."""

import shutil

import pytest

from swarmledger.errors import SwarmLedgerError
from tests.support.cluster import run_command, run_json_command, wait_until
from tests.support.faults import get_refusal
from tests.support.invariants import check_invariants

pytestmark = pytest.mark.slow


def test_paused_study_changes_members_then_resumes_and_finishes(create_study):
    cluster = create_study(2)
    founders = cluster[:2]
    pause_entry = cluster.apply_change(founders, "pause")
    founders[0].wait_for_state("paused")
    assert get_refusal(lambda: founders[0].submit_update(pause_entry["round"] + 1)) == (503, "paused")
    joiner = cluster.start_site()
    join_entry = cluster.apply_change(founders, "add", record=joiner.record)
    assert (join_entry["round"], join_entry["updates"]) == (pause_entry["round"] + 1, [])
    cluster.apply_change([joiner, founders[0]], "resume")
    cluster.wait_until_merged(cluster)
    founders[1].kill()
    last_round = cluster.apply_change([joiner, founders[0]], "finish")["round"]
    founders[1].start()
    for peer in cluster:
        peer.wait_for_state("finished")
        assert peer.request("GET", "/v1/rounds/latest")["round"] == last_round and peer.holds_round(last_round)
    check_invariants(cluster)


def test_wiped_peer_of_a_finished_study_gets_the_final_model(create_study):
    cluster = create_study(3)
    last_round = cluster.apply_change(cluster[:2], "finish")["round"]
    cluster.wait_for_round(last_round)
    cluster[0].wipe()
    cluster[0].start()
    cluster[0].wait_for_state("finished")
    assert cluster[0].holds_round(last_round)
    wait_until(lambda: cluster[0].holds_round(1), "the backfill of round 1")


def test_finished_study_lists_a_proposal_without_asking_for_approvals(create_study):
    cluster = create_study(3)
    proposal_id = cluster.propose_change(cluster[:1], "set", settings={"training.epoch_count": 3})
    cluster.apply_change(cluster[1:], "finish")
    cluster[0].wait_for_state("finished")
    proposal = cluster[0].list_proposals()[proposal_id]
    assert (proposal["approvals_needed"], proposal["missing_approvers"]) == (0, [])
    assert "the study finished" in proposal["deferral_reason"]


def test_wiped_peer_lists_no_proposals_before_its_recovery(create_study):
    cluster = create_study(3)
    proposal_id = cluster.propose_change(cluster[:1], "pause")
    for peer in cluster:
        peer.wait_until_voting()
    for peer in cluster:
        peer.kill()
    cluster[0].start()
    assert proposal_id in wait_until(cluster[0].list_proposals)
    cluster[0].wipe()
    cluster[0].start()
    wait_until(cluster[0].get_status)
    assert get_refusal(cluster[0].list_proposals) in {(503, "recovering"), (503, "no_quorum")}
    for peer in cluster[1:]:
        peer.start()
    assert proposal_id in wait_until(cluster[0].list_proposals)


def test_restored_peer_of_a_finished_study_lists_no_withdrawn_approval(create_study, tmp_path):
    cluster = create_study(3)
    peer, proposal_id = cluster[0], cluster.propose_change(cluster[:1], "set", settings={"training.epoch_count": 3})
    cluster.apply_change(cluster[1:], "finish")
    peer.wait_for_state("finished")
    peer.kill()
    shutil.copytree(peer.data_path, tmp_path / "backup")
    peer.start()
    peer.wait_for_state("finished")
    wait_until(lambda: peer.request("POST", f"/v1/proposals/{proposal_id}/withdraw"))
    for member in cluster:
        member.kill()
    peer.wipe()
    shutil.copytree(tmp_path / "backup", peer.data_path, dirs_exist_ok=True)
    peer.start()
    wait_until(peer.get_status)
    assert get_refusal(peer.list_proposals) == (503, "recovering")
    assert peer.request("GET", "/v1/dashboard")["proposals"] is None
    for member in cluster[1:]:
        member.start()
    wait_until(lambda: not any(row["approvers"] for row in peer.list_proposals().values()))


def test_removed_site_lists_no_proposals(create_study):
    cluster = create_study(3)
    leaver, proposal_id = cluster[2], cluster.propose_change(cluster[:1], "pause")
    wait_until(lambda: proposal_id in leaver.list_proposals())
    cluster.propose_change([leaver], "remove", member=leaver.name)
    leaver.wait_for_state("removed")
    assert get_refusal(leaver.list_proposals) == (403, "not_member")
    assert leaver.request("GET", "/v1/dashboard")["proposals"] is None


def test_approval_survives_the_crash_of_every_peer(create_study):
    cluster = create_study(3)
    proposal_id = cluster.propose_change(cluster[:1], "set", settings={"training.epoch_count": 3})
    for peer in cluster:
        peer.kill()
    cluster.start()
    cluster.approve_proposal(proposal_id, cluster[2:])
    cluster.wait_for_change(proposal_id, cluster[1])
    assert cluster[1].get_status()["training"] == {"epoch_count": 3}


def test_withdrawn_approval_is_not_counted_by_a_returning_peer(create_study):
    cluster = create_study(4)
    proposal_id = cluster.propose_change(cluster[:2], "pause")
    wait_until(lambda: len(cluster[3].list_proposals()[proposal_id]["approvers"]) == 2)
    cluster[3].kill()
    cluster[0].request("POST", f"/v1/proposals/{proposal_id}/withdraw")
    cluster[3].start()
    cluster.approve_proposal(proposal_id, cluster[3:])
    cluster.wait_for_more_rounds(6)
    assert not any(entry["changes"] for entry in check_invariants(cluster))
    cluster.approve_proposal(proposal_id, cluster[2:3])
    cluster[0].wait_for_state("paused")


def test_applied_approvals_are_not_replayed(create_study):
    cluster = create_study(3)
    first_id = cluster.apply_change(cluster[:2], "pause")["changes"][0]["proposal_id"]
    cluster.apply_change(cluster[:2], "resume")
    cluster.wait_for_more_rounds(1)
    second_id = cluster.propose_change(cluster[2:], "pause")
    cluster.wait_for_more_rounds(4)
    assert second_id != first_id and cluster[0].list_proposals()[second_id]["approvers"] == [cluster[2].name]


def test_unreachable_min_updates_can_be_lowered(create_study):
    cluster = create_study(3, min_updates=3)
    cluster[2].kill()
    entry = cluster.apply_change(cluster[:2], "set", settings={"min_updates": 2})
    cluster.wait_until_merged(cluster[:2])
    assert len(check_invariants(cluster)[entry["round"] + 1]["updates"]) == 2


def test_settings_are_not_lost_in_the_training_table_or_in_a_successor(create_study, tmp_path):
    cluster = create_study(3)
    cluster.wait_for_all_voters()
    for values in ({"training.secureAggregation": True}, {"training": {"stage": {"keep-last": 2}}}):
        with pytest.raises(SwarmLedgerError, match=r"on the study: set (secure_aggregation|retention\.keep)"):
            cluster[0].request("POST", "/v1/proposals", {"type": "set", "settings": values})
    cluster.apply_change(cluster, "set", settings={"secure_aggregation": True})
    arguments = ["genesis", cluster.study_path, "--continue-from", cluster[0].path, "--round", 0]
    arguments += ["--output", tmp_path / "successor.json", *(peer.path / "member.json" for peer in cluster)]
    assert "secure_aggregation from true to false" in run_command(*arguments, check=False).stderr
    study = run_json_command(*arguments, "--allow-setting-changes")
    assert study["changed_settings"] == ["secure_aggregation from true to false"]
