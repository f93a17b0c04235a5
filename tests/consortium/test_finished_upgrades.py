"""A study that the real release 0.5.0 has finished gets format 6, and then changes its members."""

import pytest

from harness.polling import wait_until
from harness.processes import COMMAND, run_command
from swarmledger import Client
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from tests.consortium import test_previous_release
from tests.support.cluster import Cluster

pytestmark = pytest.mark.slow

old_command = test_previous_release.old_command


def request_change(peers, **body):
    """Return the last response."""
    return [wait_until(lambda peer=peer: peer.request("POST", "/v1/proposals", body)) for peer in peers][-1]


def wait_for_format(peers, format_version):
    for peer in peers:
        wait_until(
            lambda peer=peer: peer.get_status()["format_version"] == format_version, f"the format of {peer.name}"
        )


def restart_peer(peer, command):
    assert peer.stop() == 0
    peer.command = command
    peer.start()
    peer.wait_for_state("finished")


def test_standalone_study_upgrades_past_a_leader_of_the_previous_release(tmp_path, old_command):
    study = Cluster(tmp_path / "study")
    study.command = old_command
    study._found_loopback_study(3, None, {"max_rounds": 2, "min_updates": 3})
    try:
        for peer in study:
            peer.command = old_command
        study.start()
        study.start_trainers()
        study.wait_for_round(2)
        study.stop_trainers()
        with SiteReader(Site(study[0].path)) as reader:
            state = reader.history.state
        # It leads from the finish on, because no entry follows that.
        outdated_site = study.get_peer(state.members.get_member(state.next_leader).name)
        sites = [peer for peer in study if peer is not outdated_site]
        for peer in sites:
            restart_peer(peer, COMMAND)

        # The approvals change nothing that the previous release computes, so a site can still go back to it.
        assert request_change(sites, type="upgrade")["state"] == "approved"
        wait_until(lambda: f"waits for {outdated_site.name}" in str(sites[0].request("GET", "/v1/proposals")))
        restart_peer(sites[0], old_command)
        for peer in study:
            Client(peer.path).submit_evaluation(2, {"auc": 0.5}, timeout_seconds=60)
        run_command("verify", sites[0].path, command=old_command)

        restart_peer(sites[0], COMMAND)
        request_change(sites, type="upgrade", exclude_outdated=True)
        wait_for_format(sites, 6)
        Client(sites[0].path).submit_evaluation(2, {"auc": 0.75}, timeout_seconds=60)
        status = outdated_site.get_status()
        assert (status["state"], status["committed_round"]) == ("finished", 2)
        assert "install the release" in run_command("verify", sites[0].path, command=old_command, check=False).stderr

        restart_peer(outdated_site, COMMAND)
        wait_for_format([outdated_site], 6)
        request_change(members := [sites[1], outdated_site], type="remove", member=sites[0].name)
        sites[0].wait_for_state("removed")
        scores = Client(outdated_site.path).get_evaluations(2)
        assert sorted(item["metrics"]["auc"] for item in scores) == [0.5, 0.5, 0.75]
        study.assert_agreement(members)
    finally:
        print(study.format_logs())
        study.close()
