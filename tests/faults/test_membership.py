"""Joins, removals and replacements while trainers submit."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.cluster import run_command, wait_until
from tests.support.faults import get_refusal
from tests.support.invariants import check_invariants


def export_model_hash(peer, round_number, output_path):
    output_path.unlink(missing_ok=True)
    run_command("export", peer.path, "--round", round_number, "--output", output_path)
    return hashlib.sha256(output_path.read_bytes()).hexdigest()


def wait_for_backfill(peer, last_round):
    for round_number in range(last_round + 1):
        wait_until(lambda number=round_number: peer.holds_round(number), f"round {round_number} on {peer.name}")


@pytest.mark.slow
def test_concurrent_requests_all_take_effect_within_three_rounds(create_study):
    cluster = create_study(4, round_interval_seconds=1)
    founders, joiners = cluster[:4], [cluster.start_site(), cluster.start_site()]
    requests = [
        ("add", {"record": joiners[0].record}),
        ("replace", {"member": founders[3].name, "record": joiners[1].record}),
        ("set", {"settings": {"training.learning_rate": 0.5}}),
    ]

    def measure_delay(index):
        change_type, fields = requests[index]
        # Three approvals are a majority of four or five members, whichever change comes first.
        proposal_id = cluster.propose_change(founders[index:3] + founders[:index], change_type, **fields)
        if index < len(joiners):
            cluster.wait_for_round(cluster.get_committed_round(founders[:1]), [joiners[index]])
        ready_round = cluster.get_committed_round(founders[:1])
        return cluster.wait_for_change(proposal_id, founders[0])["round"] - ready_round

    with ThreadPoolExecutor(len(requests)) as executor:
        assert max(executor.map(measure_delay, range(len(requests)))) <= 3
    cluster.wait_until_merged([*founders[:3], *joiners])
    assert set(check_invariants(cluster)[-1]["members"]) == {peer.name for peer in (*founders[:3], *joiners)}
    assert joiners[0].get_status()["training"] == {"learning_rate": 0.5}


def test_request_in_a_minority_is_refused_until_the_partition_ends(create_study):
    cluster = create_study(3, has_proxy=True)
    cluster.proxy.partition([0], [1, 2])
    cluster[0].wait_for_state("no_quorum")
    removal = {"type": "remove", "member": cluster[0].name}
    assert get_refusal(lambda: cluster[0].request("POST", "/v1/proposals", removal)) == (503, "no_quorum")
    cluster.wait_for_more_rounds(4, cluster[1:])
    assert not any(entry["changes"] for entry in check_invariants(cluster))
    assert all(len(peer.get_status()["members"]) == 3 for peer in cluster)
    cluster.proxy.heal()
    proposal_id = cluster.propose_change(cluster[:1], "remove", member=cluster[0].name)
    assert cluster[0].name not in cluster.wait_for_change(proposal_id, cluster[1])["next_members"]
    cluster[0].wait_for_state("removed")
    check_invariants(cluster)


def test_joiner_that_never_starts_keeps_quorum_size(create_study):
    cluster = create_study(3)
    founders, joiner = cluster[:3], cluster.add_site()
    proposal_id = cluster.propose_change(founders[:2], "add", record=joiner.record)
    # Two of three are a majority, and two of four would not be.
    founders[2].kill()
    cluster.wait_for_more_rounds(4)
    assert "not online" in founders[0].list_proposals()[proposal_id]["deferral_reason"]
    assert not any(entry["changes"] for entry in check_invariants(cluster))
    joiner.start()
    assert joiner.name in cluster.wait_for_change(proposal_id, joiner)["next_members"]


@pytest.mark.slow
def test_every_founder_is_replaced(create_study, tmp_path):
    cluster = create_study(3)
    founders, members = cluster[:3], cluster[:3]
    for index, founder in enumerate(founders):
        successor = cluster.start_site(seeds=[members[1].address, members[2].address])
        approvers = [peer for peer in members if peer.is_running]
        cluster.apply_change(approvers, "replace", member=founder.name, record=successor.record)
        founder.wait_for_state("removed")
        founder.wipe()
        members[index] = successor
        if index == 0:
            successor.kill()
    offline_peer, joiner = members[0], cluster.start_site(seeds=[members[2].address])
    offline_peer.start()
    last_round = cluster.apply_change(members[1:], "add", record=joiner.record)["round"]
    cluster.wait_until_merged([*members, joiner])
    chain = check_invariants(cluster)
    for peer in (offline_peer, joiner):
        wait_for_backfill(peer, last_round)
        assert export_model_hash(peer, 1, tmp_path / "model.safetensors") == chain[1]["model_hash"]
        run_command("verify", peer.path)


def test_leaver_transfers_every_model_before_it_reports_removed(create_study):
    cluster = create_study(1, round_interval_seconds=0.2)
    founder, successor = cluster[0], cluster.start_site()
    entry = cluster.apply_change([founder], "replace", member=founder.name, record=successor.record)
    founder.wait_for_state("removed")
    refusal = get_refusal(lambda: founder.submit_update(entry["round"] + 1))
    assert refusal == (403, "not_member")
    founder.wipe()
    assert all(successor.holds_round(round_number) for round_number in range(entry["round"] + 1))
    cluster.wait_until_merged([successor])
    check_invariants(cluster)


@pytest.mark.slow
def test_all_members_are_replaced_at_one_boundary(create_study):
    cluster = create_study(3)
    founders = cluster[:3]
    successors = [cluster.start_site() for _ in founders]
    # A long interval makes the three approvals wait for the same boundary.
    cluster.apply_change(founders, "set", settings={"round_interval_seconds": 10, "min_updates": 4})
    proposal_ids = [
        cluster.propose_change(founders, "replace", member=founder.name, record=successor.record)
        for founder, successor in zip(founders, successors, strict=True)
    ]
    cluster.propose_change(founders, "set", settings={"round_interval_seconds": 0.5, "min_updates": 1})
    (last_round,) = {cluster.wait_for_change(proposal_id, founders[0])["round"] for proposal_id in proposal_ids}
    for founder in founders:
        founder.wait_for_state("removed")
        founder.wipe()
    cluster.wait_until_merged(successors)
    wait_for_backfill(successors[0], last_round)
    check_invariants(cluster)


@pytest.mark.slow
def test_removal_waits_for_a_majority_of_the_next_members(create_study):
    cluster = create_study(3)
    cluster[2].kill()
    wait_until(lambda: cluster[0].get_status()["quorum_margin"] == 0 == cluster[1].get_status()["quorum_margin"])
    proposal_id = cluster.propose_change(cluster[1:2], "remove", member=cluster[1].name)
    cluster.wait_for_more_rounds(4)
    assert "majority" in cluster[0].list_proposals()[proposal_id]["deferral_reason"]
    cluster[2].start()
    cluster[1].wait_for_state("removed")
    cluster.wait_until_merged([cluster[0], cluster[2]])
    check_invariants(cluster)


@pytest.mark.slow
def test_member_with_a_lost_key_is_replaced_under_its_name(create_study):
    cluster = create_study(3)
    cluster[2].wipe()
    successor = cluster.start_site(cluster[2].name)
    cluster.apply_change(cluster[:2], "replace", member=successor.name, record=successor.record)
    cluster[0].kill()
    cluster.wait_until_merged([cluster[1], successor])
    check_invariants(cluster)


@pytest.mark.slow
def test_member_that_was_removed_while_offline_is_added_again(create_study):
    cluster = create_study(3)
    cluster[2].kill()
    cluster.apply_change(cluster[:2], "remove", member=cluster[2].name)
    cluster.wait_for_more_rounds(2)
    cluster[2].start()
    cluster[2].wait_for_state("removed")
    cluster.apply_change(cluster[:2], "add", record=cluster[2].record)
    cluster[2].wait_until_voting()
    cluster[0].kill()
    cluster.wait_until_merged(cluster[1:])
    check_invariants(cluster)


@pytest.mark.slow
def test_outbound_only_site_joins_and_votes(create_study):
    cluster = create_study(2)
    joiner = cluster.start_site(outbound_only=True)
    cluster.apply_change(cluster[:2], "add", record=joiner.record)
    joiner.wait_until_voting()
    cluster[0].kill()
    cluster.wait_until_merged(cluster[1:])
    check_invariants(cluster)


@pytest.mark.slow
def test_changed_addresses_are_announced_without_a_proposal(create_study):
    cluster = create_study(2)
    for peer, other in (cluster[:], cluster[::-1]):
        peer.stop()
        config_path, address = peer.path / "peer.toml", f"127.0.0.1:{cluster.ports.reserve()}"
        config_path.write_text(config_path.read_text().replace(peer.address, address))
        # The second site can reach the first one only at its new address.
        peer.start()
        wait_until(lambda other=other, address=address: address in str(other.request("GET", "/v1/members")))
        cluster.wait_until_merged(cluster)
    assert not any(entry["changes"] for entry in check_invariants(cluster))


@pytest.mark.slow
def test_joiner_that_lost_its_disk_before_its_admission_votes(create_study):
    cluster = create_study(1, min_updates=1)
    joiner = cluster.add_site()
    joiner.wipe()
    joiner.start()
    entry = cluster.apply_change(cluster[:1], "add", record=joiner.record)
    cluster.wait_for_round(entry["round"] + 2)
    assert joiner.name in check_invariants(cluster)[entry["round"] + 1]["voters"]


@pytest.mark.slow
def test_members_are_regrouped_while_peers_fail(create_study):
    cluster = create_study(4, max_group_size=4)
    founders, joiners = cluster[:4], [cluster.start_site(), cluster.start_site()]
    for joiner in joiners:
        cluster.apply_change(founders, "add", record=joiner.record)
    cluster.wait_until_merged(cluster)
    assert len({update["group"] for entry in check_invariants(cluster) for update in entry["updates"]}) > 1
    leader = cluster.pause_at_phase("leader", "sealed")
    leader.wipe()
    cluster.wait_for_more_rounds(2)
    leader.start()
    leader.wait_until_voting()
    for leaver in founders[:2]:
        cluster.propose_change([leaver], "remove", member=leaver.name)
        leaver.wait_for_state("removed")
        leaver.wipe()
    cluster.wait_until_merged(cluster[2:])
    wait_for_backfill(joiners[1], check_invariants(cluster)[-1]["round"])
