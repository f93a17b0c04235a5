"""A removal relies on no model of its leaver, which may fail at any time or refuse to serve it."""

import asyncio

from simulator.operators import apply_change
from simulator.stored_models import holds_model
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import RemoveMember, SetLifecycle
from swarmledger.peer.approvals import propose_change
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.view import get_peer_state
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_model_handover import assert_waits_for_the_backfill, damage_model, suspend_backfill


def test_removal_waits_for_the_only_holder_that_fails_just_before_the_last_approval():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 4)
        await apply_change(study, SetLifecycle("pause"))
        await asyncio.sleep(10)
        leaver, *others = sorted(study.sites, key=lambda site: site.peer.replica.election.led_ballot is not None)
        resume_backfill, change = suspend_backfill(), RemoveMember(leaver.name, leaver.key)
        # This reserves sequence numbers, which would otherwise delay the last approval until the failure is detected.
        await study.loop.start_task(others[1].process, submit_evaluation(others[1].peer, 2, 40, {"auc": 0.9}))
        await study.loop.start_task(others[0].process, propose_change(others[0].peer, change))
        for site in others:
            study.checker.approvers[hash_value(change)].add(site.key)
            damage_model(study, site)
        leaver.stop_process(loses_power=True)
        await study.loop.start_task(others[1].process, propose_change(others[1].peer, change))
        await asyncio.sleep(30)
        assert leaver.key in study.checker.state.members
        study.start_site(leaver)
        await assert_waits_for_the_backfill(study, resume_backfill, lambda: get_peer_state(leaver.peer) == "removed")

    assert_scenario_passes(run_scenario, 3)


def test_members_keep_a_model_whose_only_holder_fails_at_the_commit_of_its_removal():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 4)
        resume_backfill, (leaver, *others) = suspend_backfill(), study.sites
        study.is_healed = True
        for site in others:
            damage_model(study, site)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        await assert_waits_for_the_backfill(study, resume_backfill, removal.done)
        leaver.stop_process(loses_power=True)
        assert all(holds_model(site.disk, study.checker.states[1].model_hash) for site in others)

    assert_scenario_passes(run_scenario, 3)


def test_accepted_loss_removes_an_online_leaver_that_does_not_deliver_its_model():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 4)
        suspend_backfill()
        leaver, *others = study.sites
        study.is_healed, change = True, RemoveMember(leaver.name, leaver.key)
        for site in others:
            damage_model(study, site)
        removal = asyncio.ensure_future(apply_change(study, change))
        for site in others:
            await asyncio.sleep(30)
            assert not removal.done()
            site.peer.removal_readiness.accept_model_loss(change)
        await wait_until(study, removal.done, "the removal")

    assert_scenario_passes(run_scenario, 3)
