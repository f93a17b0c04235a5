"""An acknowledged evaluation survives the departure of every member that stored it."""

from simulator.operators import apply_change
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
