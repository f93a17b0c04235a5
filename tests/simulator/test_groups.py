"""Routes and leaders in studies with several groups, outbound-only sites or members that cannot vote."""

import asyncio
import itertools
import random

import pytest
from msgspec.structs import replace

from simulator.disk import SimulatedDisk
from swarmledger.ledger.entry import Certificate
from swarmledger.protocol.messages import Commit
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_leader,
    wait_for_more_rounds,
    wait_for_phase,
    wait_until,
)

# Eight groups, of which four have only outbound-only members.
GRID = {
    "founder_count": 12,
    "outbound_only_indices": tuple(range(1, 12, 2)),
    "max_group_size": 4,
    "round_interval_seconds": 1.5,
    "parameter_count": 12_000,
}


def cut_links(study, index_pairs):
    pairs = [(study.sites[first].host, study.sites[second].host) for first, second in index_pairs]
    study.fabric.block_paths([*pairs, *(pair[::-1] for pair in pairs)])


def test_owners_without_a_link_or_a_relay_are_merged_through_the_leader():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        # Site 4 keeps the outbound-only sites 1 and 5 as neighbors, which cannot reach 3 and 7.
        cut_links(study, [(4, index) for index in (0, 2, 3, 6, 7, 8, 10)])
        await wait_for_more_rounds(study, 4, timeout_seconds=20)
        first_round = study.checker.state.round + 1
        await wait_for_more_rounds(study, 12, timeout_seconds=24)
        assert any(not study.checker.entries[first_round + offset].excluded for offset in range(12))

    assert_scenario_passes(run_scenario, **GRID)


@pytest.mark.slow
@pytest.mark.parametrize("has_outbound_only_sites", [True, False])
@pytest.mark.parametrize("seed", range(20))
def test_rounds_commit_while_half_of_the_links_of_a_minority_are_cut(seed, has_outbound_only_sites):
    async def run_scenario(study):
        generator = random.Random(seed)
        await wait_for_more_rounds(study, generator.randint(2, 8))
        pairs = itertools.product(generator.sample(range(12), 4), range(12))
        cut_links(study, [pair for pair in pairs if generator.random() < 0.5])
        for _ in range(15):
            await wait_for_more_rounds(study, 1, timeout_seconds=12)

    overrides = {} if has_outbound_only_sites else {"outbound_only_indices": ()}
    assert_scenario_passes(run_scenario, seed=seed, **GRID | overrides)


@pytest.mark.parametrize("max_group_size", [4, 64])
def test_outbound_only_sites_lead_neither_in_turn_nor_as_successors(max_group_size):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        await wait_for_leader(study, study.sites[4])
        study.sites[4].stop_process(loses_power=True)
        await wait_for_more_rounds(study, 8)
        leaders = {entry.leader for entry in study.checker.entries.values()}
        assert leaders == {site.key for site in study.sites if site.host.address}

    assert_scenario_passes(run_scenario, **GRID | {"max_group_size": max_group_size})


@pytest.mark.parametrize("max_group_size", [8, 64])
def test_successor_does_not_wait_for_members_that_lost_their_disks(max_group_size):
    async def run_scenario(study):
        leader, *wiped_sites, successor = study.sites[1:10]
        await wait_for_leader(study, leader)
        for site in wiped_sites:
            assert study.record_damage(site)
            site.stop_process(loses_power=False)
            site.disk = SimulatedDisk(site.generator)
            study.start_site(site)
        await wait_until(
            study, lambda: all(site.peer and site.peer.replica.quorum.is_recovered for site in wiped_sites), "recovery"
        )
        assert leader.peer.replica.election.led_ballot is not None
        timeout_seconds = successor.peer.replica.detector.timeout_seconds
        leader.stop_process(loses_power=True)
        await wait_until(study, lambda: successor.peer.replica.election.led_ballot, "a new ballot", 2 * timeout_seconds)
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 20, max_group_size=max_group_size, round_interval_seconds=20.0)


def test_member_that_missed_the_sealed_list_gets_it_while_the_directive_keeps_changing():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        leader = await wait_for_phase(study, "sealed")
        election = study.sites[study.sites.index(leader) - 1].peer.replica.election
        election.handle_directive = lambda directive, now: None
        await asyncio.sleep(0.1)
        del election.handle_directive
        leadership = leader.peer.replica.election.leadership
        leadership.builder.build_value = lambda deadline, now: None
        for _ in range(8):
            leadership.directive = replace(leadership.directive, sequence=leadership.directive.sequence + 1)
            await asyncio.sleep(0.5)
        assert len(election.directive.updates) == len(study.sites)

    assert_scenario_passes(run_scenario, 12, parameter_count=12_000, max_group_size=6, round_interval_seconds=8.0)


def test_successor_waits_for_members_whose_relays_failed_with_the_leader():
    async def run_scenario(study):
        # In four groups, sites 5 and 12 are the relays between the successor, site 4, and site 13.
        await wait_for_leader(study, study.sites[3])
        await asyncio.sleep(0.1)
        failed_sites = [study.sites[index] for index in (3, 5, 12)]
        for site in failed_sites:
            site.process.is_paused = True
        await wait_for_more_rounds(study, 1)
        merged_keys = {update.signer for update in get_latest_entry(study).updates}
        assert merged_keys == {site.key for site in study.sites if site not in failed_sites}

    assert_scenario_passes(run_scenario, 14, max_group_size=8, close_early=True, round_interval_seconds=600.0)


def test_certificate_with_forged_votes_is_refused():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        leader = await wait_for_phase(study, "proposed")
        prepare, round_number = leader.peer.replica.election.leadership.prepare, study.checker.state.round
        leader.process.is_paused = True
        await asyncio.sleep(0.1)
        commit = Commit(prepare.position, Certificate(prepare.ballot, tuple((index, bytes(64)) for index in range(5))))
        for site in study.sites:
            assert site.peer.replica.election.directive.entry is not None
            site.peer.replica.handle_message(leader.key, commit, study.loop.now)
        await asyncio.sleep(0.5)
        assert {site.peer.history.state.round for site in study.sites} == {round_number}
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 9, max_group_size=6)


def test_members_that_return_together_use_their_neighbors():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        absent_sites = study.sites[-8:]
        for site in absent_sites:
            site.process.is_paused = True
        await wait_for_more_rounds(study, 1)
        leader = next(site for site in study.sites if site.key == study.checker.state.next_leader)
        serve_request, requesters = leader.peer.data.serve_request, set()
        leader.peer.data.serve_request = lambda key, request: requesters.add(key) or serve_request(key, request)
        for site in absent_sites:
            study.loop.resume_process(site.process)
        await asyncio.sleep(4)
        assert requesters <= set(leader.peer.get_neighbors())
        for site in absent_sites:
            assert site.peer.store.newest_round == study.checker.state.round
            assert len(site.peer.links.by_key.keys() - site.peer.get_neighbors()) <= 2

    assert_scenario_passes(run_scenario, 32, max_group_size=16, round_interval_seconds=16.0)
