"""Starts from a checkpoint. `simulator/histories.py` compares every resulting history with a replay."""

import asyncio

import pytest

from simulator.disk import SimulatedDisk
from swarmledger.consensus.recovery import DistrustCause
from swarmledger.ledger.governance import AddMember
from swarmledger.peer.entry_backfill import EntryBackfill
from swarmledger.replica import voter
from tests.simulator.scenarios import assert_scenario_passes, wait_for_full_round, wait_for_more_rounds, wait_until
from tests.simulator.test_proposal_requests import propose_at_sites


def suspend_entry_backfill():
    """Return the function that resumes it."""
    start_job, EntryBackfill.start_job = EntryBackfill.start_job, lambda backfill: None
    return lambda: setattr(EntryBackfill, "start_job", start_job)


def replace_disk(study, site, disk):
    site.stop_process(loses_power=True)
    study.checker.record_lost_votes(site)
    site.disk = disk
    disk.lose_power()
    study.start_site(site)


async def wait_for_checkpoint(study, site):
    await wait_until(study, lambda: site.peer and not site.peer.history.is_complete, f"a checkpoint at {site.name}")


async def wait_for_recovery(study):
    def is_recovered(peer):
        return peer and peer.history.is_complete and peer.replica.voter.is_trusted and not peer.store.missing

    await wait_until(study, lambda: all(is_recovered(site.peer) for site in study.members), "complete voters")


@pytest.mark.parametrize("settings", [{}, {"compression": "int8"}, {"secure_aggregation": True}])
def test_second_wiped_disk_trains_but_does_not_vote_until_a_majority_has_the_skipped_entries(settings):
    async def run_scenario(study):
        first, second, _ = study.sites
        resume_backfill = suspend_entry_backfill()
        await wait_for_more_rounds(study, 5)
        for site in (first, second):
            replace_disk(study, site, SimulatedDisk(site.generator))
            await wait_for_checkpoint(study, site)
            await wait_for_full_round(study)
            await wait_for_more_rounds(study, 3)
        assert first.peer.replica.voter.is_trusted and not second.peer.replica.voter.is_trusted
        assert len(first.disk.list_files("models")) <= 4
        resume_backfill()
        await wait_for_recovery(study)

    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=2, retention={"keep_last": 1}, **settings)


def test_join_waits_until_a_majority_of_the_next_members_has_all_entries():
    async def run_scenario(study):
        joiner, resume_backfill = study.sites[1], suspend_entry_backfill()
        await wait_for_more_rounds(study, 5)
        study.start_site(joiner)
        await propose_at_sites(study, study.sites[:1], AddMember(joiner.member))
        await wait_for_checkpoint(study, joiner)
        await wait_for_more_rounds(study, 3)
        assert joiner.key not in study.checker.state.members
        resume_backfill()
        await wait_until(study, lambda: joiner.key in study.checker.state.members, "the admission")

    assert_scenario_passes(run_scenario, 1, joiner_count=1, checkpoint_round_count=2)


def test_rebooted_snapshot_without_a_witness_finds_its_lost_votes_in_the_certificates():
    async def run_scenario(study):
        site, distrust_causes = study.sites[0], []
        voter.log_distrust = distrust_causes.append
        await wait_for_more_rounds(study, 1)
        snapshot = site.disk.create_snapshot()
        await wait_for_more_rounds(study, 4)
        site.stop_process(loses_power=True)
        await wait_for_more_rounds(study, 3)
        for other in study.sites[1:]:
            other.peer.replica.voter.witnesses.clear()
        replace_disk(study, site, snapshot)
        await wait_until(study, lambda: site.peer and site.peer.replica.quorum.is_recovered, "the catch-up")
        assert site.peer.replica.voter.state.has_lost_state and distrust_causes[0] is DistrustCause.MISSING_VOTE

    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=2)


def test_declared_restore_keeps_its_old_models_through_a_checkpoint_and_a_power_loss():
    async def run_scenario(study):
        site, resume_backfill = study.sites[0], suspend_entry_backfill()
        await wait_for_more_rounds(study, 4)
        snapshot = site.disk.create_snapshot()
        await wait_for_more_rounds(study, 5)
        site.is_restored = True
        replace_disk(study, site, snapshot)
        await wait_for_checkpoint(study, site)
        await wait_for_more_rounds(study, 2)
        site.stop_process(loses_power=True)
        study.start_site(site)
        await wait_for_more_rounds(study, 3)
        assert all(study.checker.states[number].model_hash in site.peer.store.held for number in (0, 2))
        resume_backfill()
        await wait_for_recovery(study)

    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=2, retention={"keep_last": 1, "keep_every": 2})


@pytest.mark.parametrize("seed", range(3))
def test_wiped_peer_does_not_wait_for_the_pruned_model_of_its_first_state(seed):
    async def run_scenario(study):
        site = study.sites[0]
        await wait_for_full_round(study)
        for other in study.sites:
            other.trainer_task.cancel()
        await asyncio.sleep(60)
        replace_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.history.state.round == 1, "the entry")
        await wait_until(study, lambda: site.peer.store.newest_round == 1, "the model", timeout_seconds=2)

    settings = {"round_interval_seconds": 600.0, "close_early": True, "retention": {"keep_last": 1}}
    assert_scenario_passes(run_scenario, 3, seed=seed, **settings)
