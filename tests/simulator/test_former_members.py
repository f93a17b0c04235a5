"""A former member has no use of relays and large frames, and does not mistake an earlier removal for its state."""

import asyncio

import pytest

from simulator.disk import SimulatedDisk
from simulator.operators import apply_change
from swarmledger.archive.backfill import Backfill
from swarmledger.ledger.governance import AddMember, RemoveMember, SetLifecycle
from swarmledger.peer.gateway import Gateway
from swarmledger.peer.view import get_peer_state
from swarmledger.transport.frames import Packet, PacketKind, create_packet, encode_frame
from swarmledger.transport.network import MAX_UNAUTHORIZED_FRAME_BYTES
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_model_copies import destroy_initial_model, list_warning_codes
from tests.simulator.test_outdated_ledgers import split_network
from tests.simulator.test_proposal_requests import propose_at_sites, start_joiner
from tests.simulator.test_score_copies import restart_with_disk


def select_sites(study):
    """Return an outbound-only leaver, the only site with an address, and the other sites."""
    relay, leaver, *others = study.sites
    return leaver, relay, others


@pytest.mark.parametrize("is_removed", [False, True])
def test_only_a_member_can_send_through_a_relay(monkeypatch, is_removed):
    sources, handle_request = [], Gateway.handle_request

    async def record_request(gateway, source, body):
        if bytes(body) == bytes(create_packet(PacketKind.REQUEST, 0, "probe").body):
            sources.append(source)
        return await handle_request(gateway, source, body)

    monkeypatch.setattr(Gateway, "handle_request", record_request)

    async def run_scenario(study):
        leaver, relay, (target, _) = select_sites(study)
        if is_removed:
            await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_for_more_rounds(study, 2)
        packet = Packet(PacketKind.REQUEST, 0, create_packet(PacketKind.REQUEST, 0, "probe").body, (target.key,))
        leaver.peer.links.by_key[relay.key].connection.send_frame(encode_frame(packet))
        await asyncio.sleep(5)
        assert sources == ([] if is_removed else [leaver.key])
        assert (target.key in leaver.peer.links.by_key[relay.key].neighbors) != is_removed

    assert_scenario_passes(run_scenario, 4, outbound_only_indices=(1, 2, 3))


@pytest.mark.parametrize("is_removed", [False, True])
def test_only_a_member_can_send_a_large_frame_unrequested(is_removed):
    async def run_scenario(study):
        leaver, relay, _ = select_sites(study)
        if is_removed:
            await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await wait_for_more_rounds(study, 2)
        link = relay.peer.links.by_key[leaver.key]
        header = encode_frame(create_packet(PacketKind.REPLY, 0, None))
        leaver.peer.links.by_key[relay.key].connection.send_frame(header, bytes(MAX_UNAUTHORIZED_FRAME_BYTES))
        await asyncio.sleep(5)
        assert (relay.peer.links.by_key.get(leaver.key) is link) != is_removed

    assert_scenario_passes(run_scenario, 4, outbound_only_indices=(1, 2, 3))


@pytest.mark.parametrize("has_relay_space", [True, False])
def test_outbound_only_leaver_hands_over_the_only_copy_of_a_large_model(monkeypatch, has_relay_space):
    start_downloads = Backfill.start_downloads
    monkeypatch.setattr(Backfill, "start_downloads", lambda backfill, retry_seconds: None)

    async def run_scenario(study):
        leaver, relay, others = select_sites(study)
        await destroy_initial_model(study, [relay, *others])
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        await asyncio.sleep(20)
        assert not removal.done()

        def start_permitted_downloads(backfill, retry_seconds):
            if has_relay_space or backfill is not relay.peer.backfill:
                start_downloads(backfill, retry_seconds)

        monkeypatch.setattr(Backfill, "start_downloads", start_permitted_downloads)
        await wait_until(study, lambda: get_peer_state(leaver.peer) == "removed", "the state `removed`")
        assert sum(study.genesis.model_hash in site.peer.store.held for site in (relay, *others)) >= 2

    assert_scenario_passes(run_scenario, 4, parameter_count=600_000, outbound_only_indices=(1, 2, 3))


@pytest.mark.parametrize("is_disk_lost", [False, True])
@pytest.mark.parametrize("seed", [3, 4, 6])
def test_former_member_replaces_relays_that_have_left_and_keep_running(seed, is_disk_lost):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        # With seven members in three groups, this key does not select the group of site 2.
        leaver = next(site for site in study.sites[3:] if int.from_bytes(site.key[:2]) % 3 != 2)
        leaver.seeds, relays = (), study.sites[:2]
        for site in (leaver, *relays):
            await apply_change(study, RemoveMember(site.name, site.key))
            await wait_until(study, lambda site=site: get_peer_state(site.peer) == "removed", "the release")
            site.stop_process(loses_power=False)
        for site in [leaver] if is_disk_lost else [*relays, leaver]:
            study.start_site(site)
            await asyncio.sleep(5)
        approvers = [site for site in study.sites[2:] if site is not leaver]
        await propose_at_sites(study, approvers, AddMember(leaver.member))
        await wait_until(study, lambda: leaver in study.members, "the readmission")
        if is_disk_lost:
            for site in relays:
                study.start_site(site)
            await wait_for_more_rounds(study, 3)
            restart_with_disk(study, leaver, SimulatedDisk(leaver.generator))
        target_round = study.checker.state.round + 3
        await wait_until(study, lambda: leaver.peer and leaver.peer.history.state.round >= target_round, "the catch-up")

    assert_scenario_passes(
        run_scenario, 8, seed=seed, outbound_only_indices=range(3, 8), max_group_size=3, min_updates=2
    )


def test_wiped_member_that_reaches_only_a_former_member_does_not_report_its_earlier_removal():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        member, former_member, *others = study.sites
        for site in (member, former_member):
            await apply_change(study, RemoveMember(site.name, site.key))
            await wait_until(study, lambda site=site: get_peer_state(site.peer) == "removed", "the release")
        await propose_at_sites(study, others, AddMember(member.member))
        await wait_until(study, lambda: member in study.members, "the readmission")
        split_network(study, [member, former_member])
        restart_with_disk(study, member, SimulatedDisk(member.generator))
        await asyncio.sleep(30)
        assert get_peer_state(member.peer) == "no_quorum"

    assert_scenario_passes(run_scenario, 5)


@pytest.mark.parametrize("is_finished", [False, True])
def test_wiped_former_member_reports_its_removal_once_a_member_confirms_it(is_finished):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        study.is_healed, site = True, study.sites[0]
        await apply_change(study, RemoveMember(site.name, site.key))
        if is_finished:
            await apply_change(study, SetLifecycle("finish"))
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and get_peer_state(site.peer) == "removed", "the state `removed`")
        await asyncio.sleep(60)
        assert not list_warning_codes(site)

    assert_scenario_passes(run_scenario, 3)


def test_joiner_replaces_removed_relays_that_still_have_its_approval():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        members = study.checker.state.members
        # A joiner also dials the group that its key selects, which must lack the only remaining member with a port.
        remaining_group = members.get_group_index(study.sites[2].key)
        joiner = next(site for site in study.sites[8:] if members.get_group_index(site.key) != remaining_group)
        await propose_at_sites(study, study.sites[:8], AddMember(joiner.member))
        for site in study.sites[:2]:
            await propose_at_sites(study, [site], RemoveMember(site.name, site.key))
            await wait_until(study, lambda site=site: get_peer_state(site.peer) == "removed", "the release")
        await asyncio.sleep(20)
        joiner.seeds = ()
        start_joiner(study, joiner)
        await wait_until(study, lambda: joiner in study.members, "the admission")

    settings = {"max_group_size": 3, "min_updates": 2}
    assert_scenario_passes(run_scenario, 8, joiner_count=4, outbound_only_indices=range(3, 12), **settings)
