"""An acknowledged evaluation survives the departure of every member that stored it, and overrides earlier ones."""

import asyncio
import contextlib

from simulator.operators import apply_change
from swarmledger.errors import RequestError
from swarmledger.ledger.governance import RemoveMember
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.view import get_peer_state
from swarmledger.replica import entry_builder
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until


def test_leavers_hand_over_the_evaluations_that_only_they_hold():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        *leavers, survivor = study.sites
        store_records, entry_limit = survivor.peer.gossip.store_records, entry_builder.MAX_ENTRY_EVALUATION_COUNT

        async def store_without_early_evaluations(records):
            if not records.evaluations or len(study.checker.state.members) == 1:
                await store_records(records)

        # No entry and no other member gets the evaluation, as if it had come after the departures were proposed.
        survivor.peer.gossip.store_records = store_without_early_evaluations
        entry_builder.MAX_ENTRY_EVALUATION_COUNT = 0
        await study.loop.start_task(leavers[0].process, submit_evaluation(leavers[0].peer, 1, 40, {"dice": 0.5}))
        for site in leavers:
            await apply_change(study, RemoveMember(site.name, site.key))
        entry_builder.MAX_ENTRY_EVALUATION_COUNT = entry_limit
        await wait_until(study, lambda: all(get_peer_state(site.peer) == "removed" for site in leavers), "the release")
        await wait_for_more_rounds(study, 2)
        assert study.checker.history.scoreboard.get_values(1, "dice") == {leavers[0].key: (40, 0.5)}

    assert_scenario_passes(run_scenario, 3)


def test_restored_site_with_an_earlier_clock_replaces_its_recorded_score():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        site = study.sites[0]

        async def report_score(value):
            while True:
                with contextlib.suppress(RequestError):
                    return await submit_evaluation(site.peer, 1, 40, {"auc": value})
                await asyncio.sleep(0.001)

        backup = site.disk.copy_files()
        await study.loop.start_task(site.process, report_score(0.1))
        await wait_for_more_rounds(study, 2)
        site.stop_process(loses_power=True)
        assert study.record_damage(site)
        study.checker.record_lost_votes(site)
        site.disk = backup
        site.hardware.clock_offset_seconds -= 7200
        study.start_site(site)
        while site.peer is None:
            await asyncio.sleep(0.001)
        # The peer lacks the entry that recorded 0.1, so its next record would get a lower sequence number.
        await study.loop.start_task(site.process, report_score(0.9))
        await wait_for_more_rounds(study, 2)
        assert study.checker.history.scoreboard.get_values(1, "auc") == {site.key: (40, 0.9)}

    assert_scenario_passes(run_scenario, 3)
