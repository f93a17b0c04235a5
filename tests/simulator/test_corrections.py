"""A site's correction outlasts its mistake and a restart, but not a later decision of the site or of the members."""

import asyncio

import pytest

from simulator.disk import SimulatedDisk
from simulator.operators import apply_change
from simulator.requests import FIRST_CORRECTION_SEED
from swarmledger.ledger.governance import SetSettings
from swarmledger.peer import approvals
from swarmledger.peer.queries import has_own_records
from tests.simulator.scenarios import assert_scenario_passes, isolate_site, wait_for_more_rounds, wait_until
from tests.simulator.test_checkpoints import suspend_entry_backfill
from tests.simulator.test_proposal_requests import (
    create_revert,
    list_states,
    open_round,
    propose_at_sites,
    send_request,
    set_rate,
)
from tests.simulator.test_schedules import assert_seeds_pass
from tests.simulator.test_score_copies import restart_with_disk


def list_approved_changes(site):
    return [proposal.change for proposal in site.peer.pending.select_approved_by(site.key).values()]


@pytest.mark.parametrize("is_in_effect", [False, True])
@pytest.mark.parametrize(("offline_round_count", "loses_power"), [(0, False), (4, False), (4, True)])
def test_correction_is_renewed_after_a_restart(offline_round_count, loses_power, is_in_effect):
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, set_rate(1 if is_in_effect else 5))
        await open_round(study)
        first, second, third = study.sites
        await propose_at_sites(study, [first, second], set_rate(10))
        await propose_at_sites(study, [first], set_rate(1))
        first.stop_process(loses_power=loses_power)
        await wait_for_more_rounds(study, offline_round_count)
        await propose_at_sites(study, [third], set_rate(10))
        study.start_site(first)
        await wait_for_more_rounds(study, 3)
        assert study.checker.state.settings.training == {"rate": 10}
        assert list_states(await propose_at_sites(study, [second], set_rate(1))) == ["approved"]
        await wait_for_more_rounds(study, 2)
        assert study.checker.state.settings.training == {"rate": 1}

    assert_scenario_passes(run_scenario, 3)


def test_restored_disk_does_not_renew_a_correction_that_was_withdrawn_since():
    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        await propose_at_sites(study, [site], set_rate(10))
        (response,) = await propose_at_sites(study, [site], set_rate(1))
        backup = site.disk.copy_files()
        await send_request(study, site, approvals.withdraw_approval, response["proposal_id"])
        await propose_at_sites(study, others, set_rate(10))
        await wait_for_more_rounds(study, 2)
        restart_with_disk(study, site, backup)
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the recovery")
        await wait_for_more_rounds(study, 2)
        assert not list_approved_changes(site)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("is_mistake_pending", [False, True])
def test_correction_to_the_value_in_effect_expires_unless_its_mistake_is_pending(is_mistake_pending, is_offline):
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, set_rate(1))
        await open_round(study)
        site, *others = study.sites
        await propose_at_sites(study, study.sites[: 1 + is_mistake_pending], set_rate(9))
        await propose_at_sites(study, [site], set_rate(1))
        await asyncio.sleep(1)
        if is_offline:
            site.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 4)
        await propose_at_sites(study, others, set_rate(9))
        await wait_for_more_rounds(study, 2)
        study.start_site(site)
        await wait_for_more_rounds(study, 3)
        assert list_approved_changes(site) == [set_rate(1)] * is_mistake_pending

    assert_scenario_passes(run_scenario, 3)


def test_correction_of_two_mistakes_outlasts_both():
    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        mistakes = set_rate(10), SetSettings({"training.epochs": 10})
        correction = SetSettings({"training.rate": 1, "training.epochs": 1})
        for change in (*mistakes, correction):
            await propose_at_sites(study, [site], change)
        for change in mistakes:
            await propose_at_sites(study, others, change)
            await open_round(study)
        assert list_approved_changes(site) == [correction]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_correction_first", [False, True])
def test_approving_all_does_not_undo_a_concurrent_correction(is_correction_first):
    async def run_scenario(study):
        await open_round(study)
        site = study.sites[0]
        await propose_at_sites(study, study.sites[:2], set_rate(10))
        await asyncio.sleep(0.5)
        requests = [send_request(study, site, approvals.approve_all_proposals)]
        requests.insert(not is_correction_first, propose_at_sites(study, [site], set_rate(1)))
        await asyncio.gather(*requests)
        assert list_approved_changes(site) == [set_rate(1)]

    assert_scenario_passes(run_scenario, 5)


@pytest.mark.parametrize("is_in_effect", [False, True])
def test_approval_of_an_applied_proposal_withdraws_the_correction_while_it_is_in_effect(is_in_effect):
    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        response, _ = await propose_at_sites(study, others, set_rate(10))
        await open_round(study)
        if not is_in_effect:
            await apply_change(study, set_rate(5))
            await open_round(study)
        await propose_at_sites(study, [site], set_rate(1))
        response = await send_request(study, site, approvals.approve_proposal, response["proposal_id"])
        assert response["state"] == "applied" and ("withdrawn_proposal_ids" in response) == is_in_effect
        assert list_approved_changes(site) == [set_rate(1)] * (not is_in_effect)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.slow
def test_corrections_are_renewed_under_random_faults():
    assert assert_seeds_pass(range(FIRST_CORRECTION_SEED, FIRST_CORRECTION_SEED + 40))["renewals checked"] > 0


@pytest.mark.parametrize("is_in_effect", [False, True])
@pytest.mark.parametrize(("is_offline", "checkpoint_round_count"), [(False, None), (True, None), (True, 2)])
def test_correction_is_renewed_after_the_loss_of_the_disk(is_offline, checkpoint_round_count, is_in_effect):
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, set_rate(1 if is_in_effect else 5))
        await open_round(study)
        site, second, third = study.sites
        await propose_at_sites(study, [site, second], set_rate(10))
        await propose_at_sites(study, [site], set_rate(1))
        if is_offline:
            site.stop_process(loses_power=False)
            await propose_at_sites(study, [third], set_rate(10))
            await wait_for_more_rounds(study, 6)
        suspend_entry_backfill()
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and has_own_records(site.peer), "the records")
        assert site.peer.history.is_complete == (checkpoint_round_count is None)
        await propose_at_sites(study, [third], set_rate(10))
        await wait_for_more_rounds(study, 3)
        assert study.checker.state.settings.training == {"rate": 10}
        assert list_approved_changes(site) == [set_rate(1)]

    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=checkpoint_round_count)


def test_new_disk_does_not_renew_an_expired_correction():
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, set_rate(1))
        await open_round(study)
        site, *others = study.sites
        for rate in (10, 1):
            await propose_at_sites(study, [site], set_rate(rate))
        await wait_for_more_rounds(study, 4)
        site.stop_process(loses_power=False)
        await propose_at_sites(study, others, set_rate(10))
        await wait_for_more_rounds(study, 2)
        restart_with_disk(study, site, SimulatedDisk(site.generator))
        await wait_until(study, lambda: site.peer and site.peer.replica.voter.is_trusted, "the recovery")
        await wait_for_more_rounds(study, 2)
        assert not list_approved_changes(site)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_corrected_revert_of_an_offline_site_keeps_its_model(is_withdrawn):
    async def run_scenario(study):
        await open_round(study)
        await open_round(study)
        site, *others = study.sites
        mistake, correction = (create_revert(study, study.checker.state.round - offset) for offset in (1, 2))
        await propose_at_sites(study, [site], mistake)
        (response,) = await propose_at_sites(study, [site], correction)
        if is_withdrawn:
            await send_request(study, site, approvals.withdraw_approval, response["proposal_id"])
        site.stop_process(loses_power=False)
        await propose_at_sites(study, others, mistake)
        await wait_for_more_rounds(study, 8)
        assert (correction.model_hash in study.checker.history.retained) != is_withdrawn
        if not is_withdrawn:
            study.start_site(site)
            await wait_for_more_rounds(study, 3)
            await propose_at_sites(study, others[:1], correction)
            await wait_until(study, lambda: study.checker.state.model_hash == correction.model_hash, "the revert")
            await wait_for_more_rounds(study, 6)
            assert correction.model_hash not in study.checker.history.retained

    assert_scenario_passes(run_scenario, 3, retention={"keep_last": 4}, min_updates=2)


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize(("applied_rates", "is_renewed"), [((1, 2), True), ((2, 1), True), ((1, 2, 1), False)])
def test_last_correction_outlasts_each_earlier_value_once(applied_rates, is_renewed, is_offline):
    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        for rate in (1, 2, 3):
            await propose_at_sites(study, [site], set_rate(rate))
        if is_offline:
            site.stop_process(loses_power=False)
        for rate in applied_rates:
            await propose_at_sites(study, others, set_rate(rate))
            await wait_for_more_rounds(study, 2)
        study.start_site(site)
        await wait_for_more_rounds(study, 3)
        assert list_approved_changes(site) == [set_rate(3)] * is_renewed

    assert_scenario_passes(run_scenario, 3)


def test_corrections_of_two_keys_of_one_mistake_are_both_renewed():
    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        mistake = SetSettings({"training.rate": 9, "training.decay": 9})
        corrections = set_rate(1), SetSettings({"training.decay": 1})
        for change in (mistake, *corrections):
            await propose_at_sites(study, [site], change)
        await propose_at_sites(study, others, mistake)
        await open_round(study)
        assert study.checker.state.settings.training == {"rate": 9, "decay": 9}
        for change in corrections:
            assert list_states(await propose_at_sites(study, others[:1], change)) == ["approved"]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize(
    "tables",
    [
        [{"rate": 9, "decay": 9}, {"rate": 1}, {"rate": 9}, {"decay": 1}],
        [{"rate": 9, "decay": 9}, {"rate": 1}, {"rate": 9}, {"rate": 2}],
        [{"rate": 9}, {"rate": 1, "decay": 1}, {"decay": 2}, {"rate": 2}],
        [{"rate": 9}, {"rate": 1, "decay": 1}, {"decay": 2}, {"decay": 3}, {"rate": 2}],
    ],
)
def test_last_correction_is_renewed_after_a_request_that_agrees_with_the_mistake(tables):
    changes = [SetSettings({f"training.{key}": value for key, value in table.items()}) for table in tables]

    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        for change in changes:
            await propose_at_sites(study, [site], change)
        await propose_at_sites(study, others, changes[0])
        await open_round(study)
        assert study.checker.state.settings.training == tables[0]
        assert list_states(await propose_at_sites(study, others[:1], changes[-1])) == ["approved"]

    assert_scenario_passes(run_scenario, 3)


def test_last_correction_is_renewed_after_a_request_that_ends_a_confirmation():
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, set_rate(5))
        await open_round(study)
        site, *others = study.sites
        mistake, correction = SetSettings({"training.rate": 9, "training.decay": 9}), SetSettings({"training.decay": 1})
        for change in (mistake, set_rate(5), set_rate(9), correction):
            await propose_at_sites(study, [site], change)
        await propose_at_sites(study, others, mistake)
        await open_round(study)
        assert study.checker.state.settings.training == {"rate": 9, "decay": 9}
        assert list_approved_changes(site) == [correction]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("applied_indices", [(2,), (1, 2)])
def test_renewed_correction_keeps_its_inherited_mistakes(applied_indices):
    tables = {"rate": 9, "epochs": 9}, {"rate": 1, "decay": 1}, {"decay": 2}, {"decay": 3}, {"epochs": 1}
    changes = [SetSettings({f"training.{key}": value for key, value in table.items()}) for table in tables]

    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        for change in changes[:-1]:
            await propose_at_sites(study, [site], change)
        for index in applied_indices:
            await propose_at_sites(study, others, changes[index])
            await open_round(study)
        await propose_at_sites(study, [site], changes[-1])
        await propose_at_sites(study, others, changes[0])
        await open_round(study)
        assert study.checker.state.settings.training["epochs"] == 9
        # An entry with the second change ends the first proposal, so the others' approval is a new decision.
        assert (changes[-1] in list_approved_changes(site)) == (1 not in applied_indices)

    assert_scenario_passes(run_scenario, 3)


async def apply_corrected_revert(study):
    """Return the applied mistake and its ID. The first site has corrected it, and is then offline."""
    await open_round(study)
    await open_round(study)
    site, *others = study.sites
    mistake, correction = (create_revert(study, study.checker.state.round - offset) for offset in (1, 2))
    for change in (mistake, correction):
        await propose_at_sites(study, [site], change)
    site.stop_process(loses_power=False)
    response, _ = await propose_at_sites(study, others, mistake)
    await wait_for_more_rounds(study, 3)
    study.start_site(site)
    await wait_until(study, lambda: site.peer, "the restart")
    return mistake, response["proposal_id"]


def test_repeated_revert_ends_a_correction_that_an_entry_has_renewed():
    async def run_scenario(study):
        site = study.sites[0]
        mistake, _ = await apply_corrected_revert(study)
        await wait_for_more_rounds(study, 3)
        assert list_approved_changes(site)
        assert list_states(await propose_at_sites(study, [site], mistake)) == ["applied"]
        await wait_for_more_rounds(study, 3)
        assert not list_approved_changes(site)

    assert_scenario_passes(run_scenario, 3, min_updates=2)


@pytest.mark.parametrize("is_by_id", [False, True])
def test_repeated_revert_is_refused_until_a_majority_has_its_withdrawal(is_by_id):
    async def run_scenario(study):
        site = study.sites[0]
        mistake, proposal_id = await apply_corrected_revert(study)
        await wait_for_more_rounds(study, 3)
        assert list_approved_changes(site)
        request = (approvals.approve_proposal, proposal_id) if is_by_id else (approvals.propose_change, mistake)
        paths = isolate_site(study, site)
        assert list_states([await send_request(study, site, *request) for _ in range(2)]) == ["no_quorum"] * 2
        study.fabric.unblock_paths(paths)
        await wait_for_more_rounds(study, 3)
        assert list_states([await send_request(study, site, *request)]) == ["applied"]
        assert not list_approved_changes(site)

    assert_scenario_passes(run_scenario, 3, min_updates=2)


def test_correction_is_refused_if_the_record_would_exceed_its_size_limit():
    async def run_scenario(study):
        await open_round(study)
        site = study.sites[0]
        changes = [SetSettings({"training.text": str(index) * 60_000}) for index in range(5)]
        responses = [(await propose_at_sites(study, [site], change))[0] for change in changes]
        assert list_states(responses) == ["pending"] * 4 + ["too_many_requests"]
        assert list_approved_changes(site) == [changes[3]]
        await send_request(study, site, approvals.withdraw_approval, responses[3]["proposal_id"])
        assert list_states(await propose_at_sites(study, [site], changes[4])) == ["pending"]

    assert_scenario_passes(run_scenario, 3)
