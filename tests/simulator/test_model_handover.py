"""No join, new disk, departure or passed check relies on a copy that is damaged, missing or unknown."""

import asyncio
import math

import pytest

from simulator.operators import apply_change
from simulator.stored_models import holds_model
from swarmledger.api.monitoring import describe_members
from swarmledger.api.warnings import scores
from swarmledger.api.warnings.erasure import check_erasure
from swarmledger.archive.backfill import Backfill
from swarmledger.archive.maintenance import DiskMaintenance
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, SetLifecycle
from swarmledger.peer.approvals import propose_change, withdraw_approval
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.storage.models import get_model_name
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_leader,
    wait_for_more_rounds,
    wait_until,
    withhold_decisions,
)
from tests.simulator.test_checkpoints import suspend_entry_backfill
from tests.simulator.test_model_copies import list_warning_codes, replace_disk, wait_until_voting


@pytest.fixture(autouse=True)
def disable_scrub(monkeypatch):
    """In a long study, the scrub needs weeks to reach a given file."""
    monkeypatch.setattr(DiskMaintenance, "_scrub_model", lambda maintenance: asyncio.sleep(0))


@pytest.fixture(autouse=True)
def ignore_random_scores(monkeypatch):
    monkeypatch.setattr(scores, "check_score_drop", lambda history: ())


def suspend_backfill():
    """Return the function that resumes it."""
    start_downloads, Backfill.start_downloads = Backfill.start_downloads, lambda *arguments: None
    return lambda: setattr(Backfill, "start_downloads", start_downloads)


def damage_model(study, site, round_number=1):
    inode = site.disk.files[get_model_name(study.checker.states[round_number].model_hash)]
    inode.data = inode.data[:-1] + bytes([inode.data[-1] ^ 1])
    inode.synced = inode.data, inode.size


def assert_models_are_on_a_majority(study):
    for number, model_hash in study.checker.history.retained.model_hashes.items():
        holder_count = sum(holds_model(site.disk, model_hash) for site in study.members if not site.is_retired)
        assert 2 * holder_count > len(study.members), f"the model of round {number} is on {holder_count} disks"


async def assert_waits_for_the_backfill(study, resume_backfill, is_done):
    await asyncio.sleep(30)
    assert not is_done()
    resume_backfill()
    await wait_until(study, is_done, "the end of the handover")
    assert_models_are_on_a_majority(study)


def start_join(study, joiner, change):
    study.active_sites.append(joiner)
    study.start_site(joiner)
    return asyncio.ensure_future(apply_change(study, change))


async def run_check(study, site, max_age_seconds=0):
    result = await study.loop.start_task(site.process, check_erasure(site.peer, max_age_seconds))
    return [alert.code for alert in result.alerts]


async def finish_study(study):
    await apply_change(study, SetLifecycle("finish"))
    await asyncio.sleep(5)


def test_new_disk_does_not_count_a_damaged_copy():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        resume_backfill, (damaged, replaced, _) = suspend_backfill(), study.sites
        damage_model(study, damaged)
        replace_disk(study, replaced)
        await assert_waits_for_the_backfill(study, resume_backfill, lambda: replaced.peer.replica.voter.is_trusted)

    assert_scenario_passes(run_scenario, 3)


def test_leaver_does_not_count_a_damaged_copy():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        resume_backfill, (damaged, leaver, _) = suspend_backfill(), study.sites
        damage_model(study, damaged)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        await asyncio.sleep(5)
        assert await run_check(study, leaver) == ["under_replicated"] and not removal.done()
        await assert_waits_for_the_backfill(study, resume_backfill, lambda: get_peer_state(leaver.peer) == "removed")
        assert await run_check(study, leaver) == []

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize(("is_copy_damaged", "is_removed_first"), [(False, False), (True, False), (True, True)])
def test_new_key_waits_until_a_majority_holds_the_models(is_copy_damaged, is_removed_first):
    async def replace_key(study, lost_site, joiner):
        study.is_healed = True
        study.retire_site(lost_site)
        if is_removed_first:
            await apply_change(study, RemoveMember(lost_site.name, lost_site.key))
            # The removal itself would wait for the repair of earlier damage.
            damage_model(study, study.sites[0])
            return start_join(study, joiner, AddMember(joiner.member))
        return start_join(study, joiner, ReplaceMember(lost_site.name, lost_site.key, joiner.member))

    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        resume_backfill, (first, second, _, first_joiner, second_joiner) = suspend_backfill(), study.sites
        if not is_copy_damaged:
            await wait_until(study, (await replace_key(study, first, first_joiner)).done, "the first replacement")
            await wait_for_more_rounds(study, 2)
        elif not is_removed_first:
            damage_model(study, first)
        admission = await replace_key(study, second, second_joiner)
        await assert_waits_for_the_backfill(study, resume_backfill, admission.done)

    assert_scenario_passes(run_scenario, 3, joiner_count=2)


@pytest.mark.parametrize("member_count", [1, 2])
def test_replacement_of_every_member_does_not_count_the_copies_of_the_leavers(member_count):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        study.is_healed, resume_backfill = True, suspend_backfill()
        replacements = asyncio.gather(
            *(
                start_join(study, joiner, ReplaceMember(leaver.name, leaver.key, joiner.member))
                for leaver, joiner in zip(study.sites[:member_count], study.sites[member_count:], strict=True)
            )
        )
        await assert_waits_for_the_backfill(study, resume_backfill, replacements.done)

    assert_scenario_passes(run_scenario, member_count, joiner_count=member_count)


def test_removal_of_an_offline_holder_waits_until_a_majority_holds_the_models():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        resume_backfill, (lost_site, replaced, _) = suspend_backfill(), study.sites
        replace_disk(study, replaced)
        await wait_until_voting(study, replaced)
        study.is_healed = True
        study.retire_site(lost_site)
        await asyncio.sleep(10)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(lost_site.name, lost_site.key)))
        await assert_waits_for_the_backfill(study, resume_backfill, removal.done)

    assert_scenario_passes(run_scenario, 3)


def test_study_grows_only_with_a_majority_of_holders():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        resume_backfill = suspend_backfill()
        admissions = [start_join(study, site, AddMember(site.member)) for site in study.sites[2:]]
        await asyncio.sleep(30)
        assert len(study.members) <= 3
        await assert_waits_for_the_backfill(study, resume_backfill, lambda: all(item.done() for item in admissions))

    assert_scenario_passes(run_scenario, 2, joiner_count=3)


@pytest.mark.parametrize(("member_count", "max_group_size"), [(2, 64), (3, 64), (9, 3)])
def test_check_passes_in_a_healthy_study(member_count, max_group_size):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        for _ in range(2):
            for site in study.sites:
                assert await run_check(study, site) == []
            await finish_study(study)

    assert_scenario_passes(run_scenario, member_count, max_group_size=max_group_size)


def test_member_that_has_just_stopped_counts_neither_as_voting_nor_as_a_holder():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        stopped, site, _ = study.sites
        stopped.stop_process(loses_power=False)
        await asyncio.sleep(0.1)
        assert stopped.key in site.peer.replica.detector.online
        assert describe_members(create_view(site.peer))[0]["voting"] is None
        assert await run_check(study, site)

    assert_scenario_passes(run_scenario, 3)


def test_bare_majority_of_copies_passes_monitoring_but_permits_no_erasure():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        suspend_backfill()
        damage_model(study, study.sites[1])
        assert await run_check(study, study.sites[0]) == ["under_replicated"]
        assert await run_check(study, study.sites[0], math.inf) == []

    assert_scenario_passes(run_scenario, 3)


def test_only_member_passes_monitoring_but_may_not_erase_its_disk():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        assert await run_check(study, study.sites[0]) == ["under_replicated"]
        assert await run_check(study, study.sites[0], math.inf) == []

    assert_scenario_passes(run_scenario, 1)


def test_check_fails_if_the_other_copies_are_damaged():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        suspend_backfill()
        for site in study.sites[1:]:
            damage_model(study, site)
        assert await run_check(study, study.sites[0]) == ["under_replicated"]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_finished", [False, True])
def test_check_fails_without_the_other_members(is_finished):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        if is_finished:
            await finish_study(study)
        for site in study.sites:
            site.stop_process(loses_power=False)
        study.start_site(site)
        await wait_until(study, lambda: site.peer, "a start")
        assert (await run_check(study, site))[0] == ("under_replicated" if is_finished else "no_quorum")

    assert_scenario_passes(run_scenario, 3)


def test_check_does_not_count_rounds_that_a_checkpoint_has_skipped():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        suspend_entry_backfill()
        await finish_study(study)
        for site in study.sites[1:]:
            replace_disk(study, site)
            await wait_until(study, lambda site=site: site.peer and site.peer.history.first_round, "a checkpoint")
        await asyncio.sleep(10)
        assert await run_check(study, study.sites[0]) == ["under_replicated"]

    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=2)


def test_thin_quorum_is_reported_without_an_absent_neighbor():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await apply_change(study, SetLifecycle("pause"))
        await asyncio.sleep(5)
        site = study.sites[0]
        for other in [item for item in study.sites if item.key not in site.peer.get_neighbors()][:7]:
            other.stop_process(loses_power=False)
        await wait_until(study, lambda: site.peer.replica.quorum.margin == 0, "the margin 0")
        assert await run_check(study, site) == ["thin_quorum"]
        await wait_until(study, lambda: "thin_quorum" in list_warning_codes(site), "the warning")

    assert_scenario_passes(run_scenario, 16, max_group_size=4)


def test_leaver_of_a_finished_study_is_released_without_the_next_leader():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        (leaver := study.sites[0]).stop_process(loses_power=False)
        await apply_change(study, RemoveMember(leaver.name, leaver.key))
        await finish_study(study)
        next_leader = next(site for site in study.sites if site.key == study.checker.state.next_leader)
        next_leader.stop_process(loses_power=False)
        await asyncio.sleep(20)
        study.start_site(leaver)
        await wait_until(study, lambda: leaver.peer and get_peer_state(leaver.peer) == "removed", "the release")

    assert_scenario_passes(run_scenario, 24, max_group_size=8)


def test_new_disk_votes_once_the_holders_have_verified_a_slow_archive():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 40, 300)
        await apply_change(study, SetLifecycle("pause"))
        suspend_backfill()
        replaced, *holders = study.sites
        for site in holders:
            verify_file = site.peer.store._verify_file

            async def verify_slowly(model_hash, verify_file=verify_file):
                await asyncio.sleep(1)
                return await verify_file(model_hash)

            site.peer.store._verify_file = verify_slowly
        replace_disk(study, replaced)
        await asyncio.sleep(30)
        assert not replaced.peer.replica.voter.is_trusted
        await wait_until_voting(study, replaced)

    assert_scenario_passes(run_scenario, 3, close_early=True)


async def stop_only_holder(study):
    await wait_for_more_rounds(study, 8)
    holder, *others = study.sites[:3]
    study.is_healed = True
    holder.stop_process(loses_power=False)
    for site in others:
        damage_model(study, site)
    await study.loop.start_task(others[0].process, others[0].peer.copy_survey.find_safe_copies([1], 0))
    await asyncio.sleep(10)
    return holder, others


def test_withdrawal_ends_the_acceptance_of_a_model_loss():
    async def run_scenario(study):
        holder, others = await stop_only_holder(study)
        change = RemoveMember(holder.name, holder.key)
        for site in others:
            response = await study.loop.start_task(site.process, propose_change(site.peer, change))
            site.peer.removal_readiness.accept_model_loss(change)
            await study.loop.start_task(site.process, withdraw_approval(site.peer, response["proposal_id"]))
        removal = asyncio.ensure_future(apply_change(study, change))
        await asyncio.sleep(30)
        assert holder.key in study.checker.state.members
        assert "model_lost" not in list_warning_codes(others[0])
        study.start_site(holder)
        await wait_until(study, removal.done, "the removal")

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.slow) for seed in range(1, 5))])
@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("is_destroyed", [False, True])
def test_removal_of_the_only_holder_waits_until_it_returns_or_the_loss_is_accepted(is_destroyed, is_replaced, seed):
    async def run_scenario(study):
        holder, others = await stop_only_holder(study)
        if is_replaced:
            change = ReplaceMember(holder.name, holder.key, study.sites[3].member)
            removal = start_join(study, study.sites[3], change)
        else:
            change = RemoveMember(holder.name, holder.key)
            removal = asyncio.ensure_future(apply_change(study, change))
        for site in others:
            await asyncio.sleep(30)
            assert holder.key in study.checker.state.members
            if is_destroyed:
                site.peer.removal_readiness.accept_model_loss(change)
        if not is_destroyed:
            study.start_site(holder)
        await wait_until(study, removal.done, "the removal")
        if is_destroyed:
            # The count of the next members needs a heartbeat of each, and reaches the others with the leader's next.
            await wait_until(study, lambda: "model_lost" in list_warning_codes(others[0]), "the warning", 3)
            study.start_site(holder)
        await wait_until(study, lambda: holder.peer and get_peer_state(holder.peer) == "removed", "the handover")
        if not is_destroyed:
            assert_models_are_on_a_majority(study)

    assert_scenario_passes(run_scenario, 3, joiner_count=int(is_replaced), seed=seed)


def test_accepted_model_loss_permits_a_replacement_while_a_member_lacks_older_models(monkeypatch):
    async def run_scenario(study):
        holder, others = await stop_only_holder(study)
        # A disk without space for older models does not download them either.
        monkeypatch.setattr(others[1].peer.backfill, "start_downloads", lambda *arguments: None)
        damage_model(study, others[1], 2)
        change = ReplaceMember(holder.name, holder.key, study.sites[3].member)
        replacement = start_join(study, study.sites[3], change)
        await asyncio.sleep(30)
        for site in others:
            site.peer.removal_readiness.accept_model_loss(change)
        await asyncio.sleep(30)
        assert replacement.done()

    assert_scenario_passes(run_scenario, 3, joiner_count=1)


@pytest.mark.parametrize("acceptance_count", [0, 1])
def test_concurrent_replacement_does_not_permit_the_replacement_of_the_only_holder(acceptance_count, monkeypatch):
    async def run_scenario(study):
        holder, others = await stop_only_holder(study)
        # In this order, the two joiners are a majority of the members after the holder's replacement.
        monkeypatch.setattr("swarmledger.protocol.changes._get_order", lambda state, change: change.key == holder.key)
        pairs = list(zip((others[0], holder), study.sites[3:], strict=True))
        changes = [ReplaceMember(site.name, site.key, joiner.member) for site, joiner in pairs]
        with monkeypatch.context() as patches:
            # Both changes wait until one entry could apply them.
            patches.setattr("swarmledger.protocol.changes.has_voting_majority", lambda members, statuses: False)
            replacements = [start_join(study, *pair) for pair in zip(study.sites[3:], changes, strict=True)]
            await asyncio.sleep(30)
            for site in others[1:][:acceptance_count]:
                site.peer.removal_readiness.accept_model_loss(changes[1])
            await asyncio.sleep(10)
        await wait_until(study, replacements[0].done, "the replacement of the online site")
        await asyncio.sleep(30)
        assert holder.key in study.checker.state.members
        study.start_site(holder)
        await wait_until(study, lambda: holder.peer and get_peer_state(holder.peer) == "removed", "the handover")
        assert_models_are_on_a_majority(study)

    assert_scenario_passes(run_scenario, 3, joiner_count=2)


@pytest.mark.parametrize("damaged_count", [1, 2])
def test_removal_of_an_offline_site_does_not_count_a_damaged_copy(damaged_count):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        resume_backfill, (leaver, *others) = suspend_backfill(), study.sites
        study.is_healed = True
        leaver.stop_process(loses_power=False)
        await asyncio.sleep(10)
        for site in others[:damaged_count]:
            damage_model(study, site)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        if damaged_count == 1:
            await assert_waits_for_the_backfill(study, resume_backfill, removal.done)
            return
        await asyncio.sleep(30)
        assert leaver.key in study.checker.state.members
        study.start_site(leaver)
        await assert_waits_for_the_backfill(study, resume_backfill, lambda: get_peer_state(leaver.peer) == "removed")

    assert_scenario_passes(run_scenario, 3)


def test_member_without_a_model_does_not_rely_on_reported_copies_for_a_removal():
    """Of the six next members, two lack the model, two hold it, and two have not read their damaged file."""

    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        resume_backfill, (leaver, holder, *others) = suspend_backfill(), study.sites
        study.is_healed = True
        leaver.stop_process(loses_power=False)
        for site in others[:2]:
            damage_model(study, site)
        await study.loop.start_task(holder.process, holder.peer.copy_survey.find_safe_copies([1], 0))
        await asyncio.sleep(10)
        for site in others[3:]:
            damage_model(study, site)
            site.peer.store._verify_file = lambda model_hash: asyncio.sleep(10_000)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(leaver.name, leaver.key)))
        await assert_waits_for_the_backfill(study, resume_backfill, removal.done)

    assert_scenario_passes(run_scenario, 7)


def test_acceptance_of_a_model_loss_does_not_cover_a_concurrent_removal():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        holder, destroyed, *others = study.sites
        study.is_healed = True
        holder.stop_process(loses_power=False)
        study.retire_site(destroyed)
        for site in others:
            damage_model(study, site)
        await study.loop.start_task(others[0].process, others[0].peer.copy_survey.find_safe_copies([1], 0))
        await asyncio.sleep(10)
        changes = [RemoveMember(site.name, site.key) for site in (holder, destroyed)]
        removals = [asyncio.ensure_future(apply_change(study, change)) for change in changes]
        await asyncio.sleep(30)
        for site in others:
            site.peer.removal_readiness.accept_model_loss(changes[1])
        await wait_until(study, removals[1].done, "the removal of the destroyed site")
        await asyncio.sleep(30)
        assert holder.key in study.checker.state.members
        study.start_site(holder)
        await wait_until(study, lambda: holder.peer and get_peer_state(holder.peer) == "removed", "the handover")
        assert_models_are_on_a_majority(study)

    assert_scenario_passes(run_scenario, 5)


def test_majority_of_joiners_does_not_permit_the_removal_of_the_only_holder():
    async def run_scenario(study):
        holder, _ = await stop_only_holder(study)
        removal = asyncio.ensure_future(apply_change(study, RemoveMember(holder.name, holder.key)))
        admissions = [start_join(study, site, AddMember(site.member)) for site in study.sites[3:]]
        await asyncio.sleep(60)
        assert holder.key in study.checker.state.members
        study.start_site(holder)
        await wait_until(study, lambda: all(item.done() for item in (removal, *admissions)), "the changes")

    assert_scenario_passes(run_scenario, 3, joiner_count=3)


@pytest.mark.parametrize("action", ["pause", "finish"])
def test_check_fails_until_the_pending_scores_are_on_a_majority_of_the_other_disks(action):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        await apply_change(study, SetLifecycle(action))
        await asyncio.sleep(5)
        scorer = get_leader(study)
        resume_decisions = withhold_decisions(next(site for site in study.sites if site is not scorer))
        await study.loop.start_task(scorer.process, submit_evaluation(scorer.peer, 2, 40, {"auc": 0.9}))
        assert await run_check(study, scorer) == ["under_replicated"]
        resume_decisions()
        assert await run_check(study, scorer) == []
        assert all(site.peer.history.state.list_commands() for site in study.sites)

    assert_scenario_passes(run_scenario, 3)


def test_finished_study_warns_while_a_disk_refuses_writes():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        await finish_study(study)
        scorer, _, faulty = study.sites
        faulty.disk.write_error_probability = 1.0
        await study.loop.start_task(scorer.process, submit_evaluation(scorer.peer, 2, 40, {"auc": 0.9}))
        await wait_until(study, lambda: "disk_stalled" in list_warning_codes(scorer), "the warning")
        faulty.disk.write_error_probability = 0.0
        await wait_until(study, lambda: not list_warning_codes(scorer), "the end of the warning")

    assert_scenario_passes(run_scenario, 3)


def test_check_stops_waiting_for_a_read_that_hangs():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        await finish_study(study)
        site, _, faulty = study.sites
        faulty.peer.store._verify_file = lambda model_hash: asyncio.sleep(10_000)
        assert (await study.loop.start_task(site.process, check_erasure(site.peer, 0))).is_verifying
        await asyncio.sleep(100)
        result = await study.loop.start_task(site.process, check_erasure(site.peer, 200))
        assert result.alerts and not result.is_verifying

    assert_scenario_passes(run_scenario, 3)
