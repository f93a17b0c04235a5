"""A private study with a member of the previous release gives a renamed key no second budget."""

import pytest

from harness.polling import wait_until
from harness.processes import COMMAND, run_command
from swarmledger import Client
from tests.consortium.test_founding import get_error
from tests.consortium.test_previous_release import old_command  # noqa: F401

pytest.importorskip("dp_accounting")
pytestmark = pytest.mark.slow


def spend_budget(peer):
    peer.wait_for_state("ready")
    return Client(peer.path).create_privacy_run(1.1, 0.02).take_steps(10**6)


def test_operator_cannot_approve_a_second_account_for_an_outdated_key(create_consortium, old_command):  # noqa: F811
    consortium = create_consortium(3, start=False, command=old_command)
    consortium[0].command = consortium[2].command = COMMAND
    consortium.start()
    creation_id = consortium.propose_study("private", privacy={"epsilon": 3, "delta": 1e-5})
    consortium.approve_proposal(creation_id, consortium[1:])
    study = consortium.get_study("private")
    assert spend_budget(study[2]) > 0
    consortium[2].stop()
    (joiner := consortium.add_site("renamed")).command = old_command
    joiner.start()
    for site in consortium[:2]:
        run_command("member", "replace", site.path, study[2].name, joiner.path / "member.json", command=site.command)
    joiner.wait_for_state("ready")
    wait_until(lambda: len(study[0].request("GET", "/v1/members")["members"]) == 2, "the removal")
    consortium.approve_proposal(creation_id, [joiner])

    def list_proposals():
        return study[0].request("GET", "/v1/proposals")["proposals"]

    wait_until(lambda: len(list_proposals()) == 2, "both admissions")
    wait_until(lambda: "budget twice" in str(consortium[0].get_status()["warnings"]), "the warning")
    (proposal_id,) = (item["proposal_id"] for item in list_proposals() if not item["is_approved_by_this_site"])
    warnings = consortium[0].get_status()["warnings"]
    assert "second privacy account" in get_error("proposal", "approve", study[0].path, proposal_id)
    assert "proposal approve" not in str(warnings)
    assert proposal_id in study[0].request("POST", "/v1/proposals/all/approve")["skipped_proposal_ids"]
    joiner.stop()
    joiner.command = COMMAND
    joiner.start()
    assert spend_budget(consortium.add_study_peer(study, "private", joiner)) == 0
