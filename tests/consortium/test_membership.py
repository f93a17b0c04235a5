"""One proposal in the consortium changes the members of every study."""

import pytest

from harness.polling import wait_until
from harness.processes import run_command, run_json_command
from swarmledger.client.http import HttpStatusError

pytestmark = pytest.mark.slow


def apply_change(consortium, approvers, *arguments):
    command, *other_arguments = arguments
    proposal_id = run_json_command("member", command, approvers[0].path, *other_arguments)["proposal_id"]
    consortium.approve_proposal(proposal_id, approvers[1:])


def wait_for_members(study_peer, peers):
    expected = {peer.name for peer in peers}
    wait_until(lambda: set(study_peer.get_status()["members"]) == expected, f"the members {sorted(expected)}")


def start_newcomer(consortium, name=None):
    newcomer = consortium.add_site(name)
    consortium.trust_proposer(consortium[0], [newcomer])
    newcomer.start()
    return newcomer


def replace_key(consortium, peer, approvers, name=None, *options):
    """Follow the manual, and return the site's new peer."""
    peer.kill()
    newcomer = consortium.add_site(name or peer.name)
    newcomer.start()
    apply_change(consortium, approvers, "replace", peer.name, newcomer.path / "member.json", *options)
    newcomer.wait_for_state("ready")
    return newcomer


def approve_studies(peer):
    wait_until(lambda: peer.request("POST", "/v1/proposals/all/approve")["proposal_ids"], "the consent")


def test_admission_and_removal_reach_every_study(create_consortium):
    consortium = create_consortium(3)
    studies = {
        "plain": consortium.create_study("plain"),
        "paused": consortium.create_study("paused", start_paused=True),
    }
    subset = consortium.create_study("subset", consortium[:3])
    studies["plain"].start_trainers()
    newcomer = start_newcomer(consortium)
    assert (
        "by approving it"
        in run_command("member", "add", subset[0].path, newcomer.path / "member.json", check=False).stderr
    )

    apply_change(consortium, consortium[:2], "add", newcomer.path / "member.json")
    for name, study in studies.items():
        wait_for_members(consortium.add_study_peer(study, name, newcomer), consortium.peers)
    assert consortium.get_states(newcomer).keys() == studies.keys()
    studies["plain"].start_trainers()

    leaver = consortium[1]
    apply_change(consortium, [consortium[0], *consortium[2:]], "remove", leaver.name)
    for study in (*studies.values(), subset):
        wait_for_members(study[0], [peer for peer in study.peers if peer.name != leaver.name])
        study[1].wait_for_state("removed")
    remaining = [peer for peer in studies["plain"].peers if peer.name != leaver.name]
    studies["plain"].wait_for_more_rounds(2, remaining)
    studies["plain"].assert_agreement()
    assert run_json_command("verify", remaining[-1].path)["is_valid"]

    apply_change(consortium, [consortium[0], consortium[2]], "add", leaver.path / "member.json")
    wait_until(lambda: len(leaver.request("POST", "/v1/proposals/all/approve")["proposal_ids"]) == 3, "the consents")
    for study in (*studies.values(), subset):
        wait_for_members(study[0], study.peers)
        wait_until(lambda study=study: study[1].get_status()["voting"], "the vote of the returned site")


def test_replacement_continues_the_site_in_a_secure_study_of_three(create_consortium):
    consortium = create_consortium(3)
    study = consortium.create_study("secure", consortium.peers, secure_aggregation=True)
    study.start_trainers()
    study.wait_for_round(2)
    lost = consortium[2]
    site_id = study[0].request("GET", "/v1/members")["members"][2]["site_id"]
    assert study[0].get_status()["members"][2] == lost.name
    lost.kill()
    newcomer = consortium.add_site(lost.name)
    # This requirement keeps the new key from repeating the consent automatically.
    consortium.set_config(newcomer, require_min_updates=4)
    newcomer.start()
    apply_change(consortium, consortium[:2], "replace", lost.name, newcomer.path / "member.json")

    # Two members cannot mask, so the study can apply the change only together with the new key's consent.
    wait_until(lambda: any("has removed site-0002" in item for item in consortium[0].get_status()["warnings"]))
    wait_until(lambda: "is not approved automatically" in newcomer.log_path.read_text(), "the refusal")
    newcomer.stop()
    consortium.set_config(newcomer, require_min_updates=3)
    newcomer.start()
    joiner = consortium.add_study_peer(study, "secure", newcomer)
    study.start_trainers([joiner])
    wait_until(lambda: joiner.get_status()["last_merged_round"], "a merged update of the new key")
    member = study[0].request("GET", "/v1/members")["members"][2]
    assert member["site_id"] == site_id != member["fingerprint"]


def test_no_update_follows_a_removal_that_the_study_cannot_apply(create_consortium):
    consortium = create_consortium(3)
    study = consortium.create_study("secure", secure_aggregation=True)
    study.wait_for_round(0)
    apply_change(consortium, consortium[:2], "remove", consortium[2].name)
    consortium[2].wait_for_state("removed")
    with pytest.raises(HttpStatusError, match="the consortium has removed site-0002"):
        study[2].submit_update(1)


def test_majority_of_a_study_invites_a_further_member(create_consortium):
    consortium = create_consortium(4)
    study, invitee = consortium.create_study("study", consortium[:3]), consortium[3]
    assert "no member of the consortium" in run_command("study", "invite", study[0].path, "nobody", check=False).stderr
    with pytest.raises(HttpStatusError, match="does not take part in study"):
        invitee.request("POST", "/v1/studies/study/invite", {"member": invitee.name})
    proposal = run_json_command("study", "invite", study[0].path, invitee.name)
    assert proposal["state"] == "pending"
    assert run_json_command("proposal", "withdraw", consortium[0].path, proposal["proposal_id"])["state"] == "withdrawn"
    assert run_json_command("study", "invite", study[0].path, invitee.name) == proposal
    wait_until(lambda: f"invite {invitee.name} to study" in run_command("proposal", "list", consortium[1].path).stdout)
    assert invitee.request("GET", "/v1/proposals")["proposals"] == [] and consortium.get_states(invitee) == {}

    assert run_json_command("proposal", "approve", consortium[1].path, proposal["proposal_id"])["state"] == "applied"
    (creation,) = wait_until(lambda: invitee.request("GET", "/v1/proposals")["proposals"])
    consortium.approve_proposal(creation["proposal_id"], [invitee])
    consortium.add_study_peer(study, "study", invitee)
    study.start_trainers()
    wait_for_members(study[3], consortium[:4])

    invitee.stop()
    (listed,) = run_json_command("study", "list", invitee.path)["studies"]
    assert (listed["name"], listed["state"], listed["directory"]) == ("study", "stopped", str(study[3].path))
    assert listed["study_id"] == study[0].get_status()["study_id"] and listed["committed_round"] > 0


def test_removal_from_one_study_is_final(create_consortium):
    consortium = create_consortium(3)
    proposal_id = consortium.propose_study("study", start_paused=True)
    consortium[2].request("POST", f"/v1/proposals/{proposal_id}/withdraw")
    consortium.approve_proposal(proposal_id, consortium[1:2])
    study = consortium.get_study("study", consortium[:2])
    consortium.approve_proposal(proposal_id, consortium[2:])
    joiner = consortium.add_study_peer(study, "study", consortium[2])
    joiner.wait_for_state("paused")
    run_command("member", "remove", joiner.path, joiner.name)
    wait_for_members(study[0], consortium[:2])
    for peer in study[:2]:
        wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", {"type": "resume"}))
    study.start_trainers(study[:2])
    study.wait_for_more_rounds(3, study[:2])
    assert study[0].request("GET", "/v1/proposals")["proposals"] == []

    newcomer = replace_key(consortium, consortium[2], consortium[:2])
    wait_until(lambda: "unless the study has removed this site" in newcomer.log_path.read_text(), "the refusal")
    approve_studies(newcomer)
    new_key = consortium.add_study_peer(study, "study", newcomer)
    study.wait_for_more_rounds(3, study[:2])
    assert study[0].request("GET", "/v1/proposals")["proposals"] == []
    assert len(study[0].get_status()["members"]) == 2
    site_id = consortium[0].request("GET", "/v1/members")["members"][2]["site_id"]
    for peer in study[:2]:
        run_command("member", "add", peer.path, new_key.path / "member.json", "--site-id", site_id)
    wait_for_members(study[0], consortium[:3])


def test_new_key_of_a_founder_joins_before_the_first_sum_of_a_secure_sweep(create_consortium):
    consortium = create_consortium(4)
    proposal_id = consortium.propose_study("cv", "--sweep", "training.fold=0,1", secure_aggregation=True)
    consortium.approve_proposal(proposal_id, consortium[1:])
    study = consortium.get_study("cv-0")
    study.wait_for_round(0)
    joiner = consortium.add_study_peer(study, "cv-0", replace_key(consortium, consortium[3], consortium[:3]))
    study.start_trainers([*study[:3], joiner])
    round_number = wait_until(lambda: joiner.get_status()["last_merged_round"], "the first merge")
    assert len(joiner.get_entry(round_number)["updates"]) == 4
