"""Snapshot rollbacks, reboots, directories that were created on another machine, and forks."""

import json
import re
import shutil
import time

import pytest

from swarmledger import Client
from swarmledger.errors import SwarmLedgerError
from tests.support.cluster import run_command, run_json_command, wait_until
from tests.support.faults import get_refusal
from tests.support.invariants import check_invariants


def list_warning_codes(peer):
    return [warning["code"] for warning in peer.request("GET", "/v1/diagnostics")["warnings"]]


def count_recorded_disks(peer):
    return sum(map(int, re.findall(r"records (\d+) incarnations", peer.log_path.read_text())))


def roll_back_with_one_witness(cluster):
    """Stop every peer, and roll site 1 back behind votes that only site 0 saw. Return the last such round."""
    witness, restored, absent = cluster
    absent.kill()
    restored.take_snapshot()
    restored.start()
    lost_round = cluster.wait_for_more_rounds(3)
    witness.kill()
    restored.roll_back_disk()
    return lost_round


def assert_recovery(cluster, restored):
    cluster.wait_until_merged(cluster)
    restored.wait_until_voting()
    # A decision appears in the chain with its round's entry.
    cluster.wait_for_more_rounds(1)
    assert [name for entry in check_invariants(cluster) for name in entry["new_incarnations"]] == [restored.name]


@pytest.mark.parametrize("is_rebooted", [False, True], ids=["without_reboot", "with_reboot"])
def test_rolled_back_snapshot_stalls_until_the_witness_returns(create_study, is_rebooted):
    cluster = create_study(3)
    witness, restored, absent = cluster
    lost_round = roll_back_with_one_witness(cluster)
    if is_rebooted:
        restored.reboot()
    cluster.start([restored, absent])
    assert cluster.assert_stall([restored, absent]) < lost_round
    assert ("unconfirmed_disks" in list_warning_codes(absent)) == is_rebooted
    if not is_rebooted:
        assert "known to have lost votes" in run_command("confirm-disk", restored.path, check=False).stderr
    witness.start()
    cluster.wait_for_round(lost_round + 2)
    assert_recovery(cluster, restored)


@pytest.mark.slow
def test_declared_rollback_persists_after_a_restart_and_a_reboot(create_study):
    cluster = create_study(3)
    witness, restored, absent = cluster
    roll_back_with_one_witness(cluster)
    restored.reboot()
    restored.start("--restored")
    absent.start()
    cluster.assert_stall([restored, absent])
    for stop_peer in (restored.kill, restored.reboot):
        stop_peer()
        restored.start()
        assert get_refusal(lambda: restored.request("POST", "/v1/disk/confirm")) == (409, "lost_state")
        cluster.assert_stall([restored, absent])
    witness.start()
    assert_recovery(cluster, restored)


@pytest.mark.slow
def test_witness_exposes_a_rollback_with_a_reboot(create_study):
    cluster = create_study(3)
    witness, restored, absent = cluster
    roll_back_with_one_witness(cluster)
    restored.reboot()
    cluster.start([witness, restored])
    wait_until(lambda: "another peer has seen a vote" in restored.log_path.read_text(), "the detection")
    assert get_refusal(lambda: restored.request("POST", "/v1/disk/confirm")) == (409, "lost_state")
    absent.start()
    assert_recovery(cluster, restored)


def test_rebooted_majority_stalls_until_its_disks_are_confirmed(create_study):
    cluster = create_study(3)
    for peer in cluster:
        peer.reboot()
    run_command("confirm-disk", cluster[0].path)
    cluster.start(cluster[:2])
    stalled_round = cluster.assert_stall(cluster[:2])
    assert "unconfirmed_disks" in list_warning_codes(cluster[0])
    assert run_json_command("confirm-disk", cluster[1].path) == {"is_confirmed": True}
    cluster.wait_for_round(stalled_round + 3)
    assert "unconfirmed_disks" not in list_warning_codes(cluster[0])
    recorded_names = [name for entry in check_invariants(cluster) for name in entry["new_incarnations"]]
    assert sorted(recorded_names) == [peer.name for peer in cluster[:2]]


def test_confirmed_copies_vote_before_the_first_round_closes(create_study, tmp_path):
    cluster = create_study(5, start=False, round_interval_seconds=600, close_early=True, min_updates=3)
    for peer in cluster:
        shutil.copytree(peer.path.rename(tmp_path / f"original-{peer.name}"), peer.path)
    cluster.start()
    for peer in cluster[:3]:
        wait_until(lambda peer=peer: "unconfirmed_disks" in list_warning_codes(peer), "the warning")
        run_command("confirm-disk", peer.path)
    for peer in cluster:
        peer.wait_until_voting()
        # A confirmed disk votes before it is recorded.
        wait_until(lambda peer=peer: count_recorded_disks(peer) == len(cluster), "the records of all disks")
    assert cluster.get_committed_round() == 0
    for peer in cluster:
        peer.kill()
    cluster.start(cluster[2:])
    for peer in cluster[2:]:
        peer.wait_until_voting()
    cluster.start(cluster[:2])
    cluster.start_trainers()
    cluster.wait_for_round(1)
    cluster.stop_trainers()
    entry = check_invariants(cluster)[1]
    recorded_names = [name for decision in entry["decisions"] for name in decision["new_incarnations"]]
    assert sorted(recorded_names) == [peer.name for peer in cluster]
    model_path, bundle_path = tmp_path / "model.safetensors", tmp_path / "bundle.json"
    model_path.write_bytes(cluster[0].get_model(1))
    run_command("audit", cluster[0].path, "--model", model_path, "--output", bundle_path)
    assert run_json_command("verify", "--bundle", bundle_path)["entry"]["decisions"] == entry["decisions"]


def test_reboot_is_recorded_without_discarding_submitted_updates(create_study):
    cluster = create_study(3, start=False, round_interval_seconds=600, close_early=True, min_updates=3)
    cluster.start()
    for peer in cluster[:2]:
        peer.wait_for_state("ready")
        peer.submit_update(1)
    cluster[2].reboot()
    cluster[2].start()
    cluster[2].wait_until_voting()
    assert cluster.get_committed_round() == 0
    wait_until(lambda: cluster[2].submit_update(1), "the last update")
    cluster.wait_for_round(1)
    entry = check_invariants(cluster)[1]
    assert (len(entry["updates"]), entry["new_incarnations"]) == (3, [cluster[2].name])
    for line in ("round 1: decision 0 records 1 incarnations", "round 1 committed: 3 of 3 updates"):
        assert line in cluster[0].log_path.read_text()


def test_two_certificates_stop_every_peer_permanently(create_study):
    """A false `confirm-disk` is outside the fault model, and is the simplest way to cause a fork."""
    cluster = create_study(3)
    witness, restored, absent = cluster
    lost_round = roll_back_with_one_witness(cluster)
    restored.reboot()
    run_command("confirm-disk", restored.path)
    cluster.start([restored, absent])
    cluster.wait_for_round(lost_round + 3)
    witness.start()
    for peer in cluster:
        peer.wait_for_state("forked")
    last_round = cluster.get_committed_round()
    time.sleep(2)
    for peer in cluster:
        peer.kill()
    assert (
        "two certificates"
        in json.loads(run_command("verify", absent.path, "--json", check=False).stdout)["problems"][0]
    )
    for peer in cluster:
        peer.start()
        status = peer.get_status()
        assert (status["state"], status["voting"], list_warning_codes(peer)) == ("forked", False, ["forked"])
        assert status["committed_round"] <= last_round + 1
        with pytest.raises(SwarmLedgerError, match="the ledger has forked"):
            next(Client(peer.path).iter_tasks())
        assert get_refusal(lambda peer=peer: peer.get_model(1)) == (409, "forked")
        assert get_refusal(lambda peer=peer: peer.request("GET", "/v1/rounds/latest")) == (409, "forked")
        query = {"base_model_hash": "0" * 64, "sample_count": 1}
        assert get_refusal(lambda peer=peer, query=query: peer.put_update(last_round + 1, b"", **query)) == (
            409,
            "forked",
        )
        peer.kill()
