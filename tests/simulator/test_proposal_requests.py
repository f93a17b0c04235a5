"""The ledger follows the sites' last requests, and each answer to a request is true."""

import asyncio
import functools

import pytest

from simulator.operators import apply_change
from simulator.requests import FIRST_REQUEST_SEED
from simulator.runner import run_simulations
from simulator.simulation import run_seed
from swarmledger.api.warnings.site import check_proposals
from swarmledger.errors import RequestError
from swarmledger.ledger.commands import approvals as approval_table
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, Revert, SetLifecycle, SetSettings
from swarmledger.peer import approvals
from swarmledger.peer.commands import CommandSubmitter
from swarmledger.peer.view import create_view, get_peer_state
from swarmledger.protocol.requests import EntriesRequest
from tests.simulator.scenarios import (
    assert_scenario_passes,
    isolate_site,
    restore_with_earlier_clock,
    wait_for_more_rounds,
    wait_for_next_leader,
    wait_for_phase,
    wait_until,
    withhold_decisions,
)
from tests.simulator.test_catch_up import intercept_requests
from tests.simulator.test_schedules import assert_seeds_pass

FINISH, PAUSE, RESUME = map(SetLifecycle, ("finish", "pause", "resume"))


async def send_request(study, site, function, *arguments):
    """Return the response, or the code of the refusal."""

    async def run_request():
        try:
            return await function(site.peer, *arguments)
        except RequestError as error:
            return {"state": error.code}

    return await study.loop.start_task(site.process, run_request())


async def propose_at_sites(study, sites, change):
    study.checker.approvers[hash_value(change)].update(site.key for site in sites)
    return [await send_request(study, site, approvals.propose_change, change) for site in sites]


def list_states(responses):
    return [response["state"] for response in responses]


def set_rate(value):
    return SetSettings({"training.rate": value})


def create_revert(study, round_number):
    state = study.checker.states[round_number]
    return Revert(round_number, state.model_hash, state.manifest_hash)


async def open_round(study):
    """Return when every site has just committed a round. `apply_change` then asks every site."""
    study.is_healed = True
    await wait_for_more_rounds(study, 2)
    await asyncio.sleep(0.2)


def test_correction_within_one_round_holds_whatever_the_ids():
    async def run_scenario(study):
        for index in range(6):
            await open_round(study)
            mistake_id = (await propose_at_sites(study, study.sites, set_rate(100 + index)))[0]["proposal_id"]
            responses = await propose_at_sites(study, study.sites, set_rate(index))
            assert list_states(responses) == ["pending", "approved", "approved"]
            assert responses[0]["withdrawn_proposal_ids"] == [mistake_id]
            await wait_for_more_rounds(study, 1)
            assert study.checker.state.settings.training == {"rate": index}

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize(("mistake", "correction"), [(set_rate(10), set_rate(1)), (PAUSE, RESUME)])
@pytest.mark.parametrize("is_mistake_applied", [False, True])
def test_majority_restores_the_value_in_effect(mistake, correction, is_mistake_applied):
    async def run_scenario(study):
        await open_round(study)
        for change in (mistake, correction):
            await apply_change(study, change)
        await open_round(study)
        await propose_at_sites(study, study.sites, mistake)
        assert list_states(await propose_at_sites(study, study.sites[:1], correction)) == ["pending"]
        if is_mistake_applied:
            await wait_for_more_rounds(study, 1)
            await asyncio.sleep(1)
        assert list_states(await propose_at_sites(study, study.sites[1:2], correction)) in (["approved"], ["applied"])
        await wait_for_more_rounds(study, 3)
        state = study.checker.state
        assert state.is_training and state.settings.training.get("rate", 1) == 1
        assert not any(site.peer.pending.proposals for site in study.sites)
        assert list_states(await propose_at_sites(study, study.sites[2:], correction)) == ["applied"]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_withdrawal", [False, True])
def test_request_during_the_vote_on_a_mistake_gets_the_true_answer(is_withdrawal):
    async def run_scenario(study):
        await open_round(study)
        sites = study.sites[:2]
        mistake_id = (await propose_at_sites(study, sites, set_rate(10)))[0]["proposal_id"]
        await wait_for_phase(study, "proposed")
        for site in study.sites:
            site.peer.store.holds_model = lambda model, end=study.loop.now + 1: study.loop.now > end
        if is_withdrawal:
            response = await send_request(study, sites[0], approvals.withdraw_approval, mistake_id)
            assert response["state"] == "invalid_proposal"
        else:
            responses = await asyncio.gather(*(propose_at_sites(study, [site], set_rate(1)) for site in sites))
            assert {response["state"] for (response,) in responses} <= {"pending", "approved"}
        for site in study.sites:
            del site.peer.store.holds_model
        await wait_for_more_rounds(study, 2)
        assert study.checker.state.settings.training == {"rate": 10 if is_withdrawal else 1}

    assert_scenario_passes(run_scenario, 3)


def test_redundant_proposal_ends_and_cannot_be_approved():
    async def run_scenario(study):
        await open_round(study)
        first, *others = study.sites
        redundant_id = (await propose_at_sites(study, [first], set_rate(1)))[0]["proposal_id"]
        await propose_at_sites(study, others, SetSettings({"training.rate": 1, "training.epochs": 2}))
        await open_round(study)
        response = await send_request(study, others[0], approvals.approve_proposal, redundant_id)
        assert response["state"] == "invalid_proposal"
        assert (await send_request(study, first, approvals.withdraw_approval, redundant_id))["state"] == "superseded"
        await apply_change(study, set_rate(2))
        await wait_for_more_rounds(study, 2)
        assert study.checker.state.settings.training == {"rate": 2, "epochs": 2}

    assert_scenario_passes(run_scenario, 3)


def test_isolated_site_acknowledges_nothing():
    async def run_scenario(study):
        await open_round(study)
        site = study.sites[0]
        await apply_change(study, set_rate(1))
        await open_round(study)
        finish_id = (await propose_at_sites(study, [site], FINISH))[0]["proposal_id"]
        isolate_site(study, site)
        for _ in range(2):
            responses = await asyncio.gather(
                send_request(study, site, approvals.withdraw_approval, finish_id),
                send_request(study, site, approvals.propose_change, set_rate(1)),
                send_request(study, site, approvals.propose_change, SetSettings({"training.epochs": 2})),
            )
            assert list_states(responses) == ["no_quorum"] * 3
        assert get_peer_state(site.peer) == "no_quorum"

    assert_scenario_passes(run_scenario, 3)


def test_leader_that_missed_a_withdrawal_and_a_revert_reads_them_before_its_entry():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 4)
        leader = await wait_for_next_leader(study)
        await asyncio.sleep(0.2)
        successor = study.sites[(study.sites.index(leader) + 1) % 3]
        (site,) = (item for item in study.sites if item not in (leader, successor))
        finish_id = (await propose_at_sites(study, [site, leader], FINISH))[0]["proposal_id"]
        resume_decisions = withhold_decisions(successor)
        target = create_revert(study, study.checker.state.round - 1)
        assert (await send_request(study, site, approvals.withdraw_approval, finish_id))["state"] == "pending"
        assert list_states(await propose_at_sites(study, [site], target)) == ["pending"]
        resume_decisions()
        await wait_for_more_rounds(study, 3)
        assert not study.checker.state.is_finished and target.model_hash in study.checker.history.retained

    assert_scenario_passes(run_scenario, 3, retention={"keep_last": 2})


def test_revert_during_the_vote_that_prunes_its_model_is_refused():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 4)
        leader = await wait_for_phase(study, "proposed")
        site = next(item for item in study.sites if item is not leader)
        target = create_revert(study, study.checker.state.round - 1)
        for item in study.sites:
            item.peer.store.holds_model = lambda model, end=study.loop.now + 1: study.loop.now > end
        assert list_states(await propose_at_sites(study, [site], target)) == ["invalid_proposal"]

    assert_scenario_passes(run_scenario, 3, retention={"keep_last": 2})


def test_finish_follows_a_revert_that_was_approved_during_a_merge():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        revert = create_revert(study, 1)
        leader = await wait_for_next_leader(study)
        await wait_until(study, lambda: leader.peer.replica.election.leadership, "the ballot")
        builder = leader.peer.replica.election.leadership.builder
        builder._build_entry = lambda *arguments: None
        await wait_until(study, lambda: builder.planner.plan.updates, "the sealed list")
        for change in (revert, FINISH):
            assert list_states(await propose_at_sites(study, study.sites[:2], change)) == ["pending", "approved"]
        del builder._build_entry
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
        assert study.checker.state.model_hash == revert.model_hash

    assert_scenario_passes(run_scenario, 3)


def test_unacknowledged_record_of_a_lost_disk_does_not_override_a_withdrawal():
    async def run_scenario(study):
        await open_round(study)
        site, *others, holder = study.sites
        backup = site.disk.copy_files()
        finish_id = (await propose_at_sites(study, [site], FINISH))[0]["proposal_id"]
        paths = [(first.host, second.host) for first in (site, holder) for second in others]
        study.fabric.block_paths(paths := paths + [path[::-1] for path in paths])
        requests = (propose_at_sites(study, [site], SetSettings({f"training.key_{index}": 1})) for index in range(3))
        assert [list_states(items) for items in await asyncio.gather(*requests)] == [["no_quorum"]] * 3
        holder.stop_process(loses_power=False)
        await restore_with_earlier_clock(study, site, backup)
        study.fabric.unblock_paths(paths)
        await wait_until(study, lambda: site.peer.replica.voter.is_trusted, "the recovery")
        assert (await send_request(study, site, approvals.withdraw_approval, finish_id))["state"] == "withdrawn"
        # The refused requests may have been committed before the withdrawal, but not after it.
        proposals = site.peer.pending.proposals
        site.stop_process(loses_power=False)
        for item in (site, holder):
            study.start_site(item)
        await wait_for_more_rounds(study, 4)
        assert bytes.fromhex(finish_id) not in proposals
        assert all(item.peer.pending.proposals == proposals for item in study.sites)

    assert_scenario_passes(run_scenario, 5)


def test_approving_all_lists_only_what_the_site_has_approved():
    async def run_scenario(study):
        await open_round(study)
        site, first, second, *_ = study.sites
        contradicting_ids = [
            (await propose_at_sites(study, [item], set_rate(rate)))[0]["proposal_id"]
            for rate, item in enumerate((first, second))
        ]
        pause_id = (await propose_at_sites(study, [first], PAUSE))[0]["proposal_id"]

        async def submit_after_another_proposal(*arguments):
            await propose_at_sites(study, [second], SetSettings({"training.epochs": 2}))
            await submit_command(*arguments)

        submit_command, site.peer.commands.submit_command = (
            site.peer.commands.submit_command,
            submit_after_another_proposal,
        )
        response = await send_request(study, site, approvals.approve_all_proposals)
        assert response == {"proposal_ids": [pause_id], "skipped_proposal_ids": sorted(contradicting_ids)}

    assert_scenario_passes(run_scenario, 5)


def test_last_member_with_an_address_stays_until_another_has_one():
    async def run_scenario(study):
        await open_round(study)
        site, joiner = study.sites[0], study.sites[3]
        await propose_at_sites(study, [site], RemoveMember(site.name, site.key))
        await wait_for_more_rounds(study, 3)
        (description,) = approvals.list_proposals(create_view(site.peer))
        assert "could not reach each other" in description["deferral_reason"]
        study.active_sites.append(joiner)
        study.start_site(joiner)
        await apply_change(study, AddMember(joiner.member))
        await wait_for_more_rounds(study, 4)
        assert site.key not in study.checker.state.members

    assert_scenario_passes(run_scenario, 3, joiner_count=1, outbound_only_indices=(1, 2))


def test_returning_member_serves_nothing_to_a_withdrawn_joiner():
    async def run_scenario(study):
        await open_round(study)
        *approvers, returning, joiner = study.sites
        proposal_id = (await propose_at_sites(study, approvers, AddMember(joiner.member)))[0]["proposal_id"]
        returning.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 2)
        for site in approvers:
            await send_request(study, site, approvals.withdraw_approval, proposal_id)
        await wait_for_more_rounds(study, 2)

        async def delay_pulls(_, request):
            if isinstance(request, EntriesRequest):
                await asyncio.sleep(max(0, end_time - study.loop.now))

        end_time = study.loop.now + 10
        intercept_requests(study, returning, delay_pulls)
        study.active_sites.append(joiner)
        for site in (returning, joiner):
            study.start_site(site)
        await wait_until(study, lambda: returning.peer and returning.peer.replica.quorum.has_quorum, "the quorum")
        assert joiner.key in returning.peer.pending.learners
        await wait_for_more_rounds(study, 4)
        assert joiner.peer.history.state.round == 0

    assert_scenario_passes(run_scenario, 3, joiner_count=1)


@pytest.mark.parametrize(("format_version", "final_round"), [(5, 4), (6, 5)])
def test_revert_replaces_the_merge_of_the_last_round(monkeypatch, format_version, final_round):
    """In format 6, the revert does not count, so the last round is trained from its model."""
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", format_version)

    async def run_scenario(study):
        await wait_until(study, lambda: study.checker.state.round == 3, "round 3")
        revert = create_revert(study, 1)
        leader = next(site for site in study.sites if site.key == study.checker.state.next_leader)
        await asyncio.sleep(0.5)
        builder = leader.peer.replica.election.leadership.builder
        builder._build_entry = lambda *arguments: None
        await wait_until(study, lambda: builder.planner.plan.updates, "the sealed list")
        assert list_states(await propose_at_sites(study, study.sites[:2], revert)) == ["pending", "approved"]
        del builder._build_entry
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
        assert study.checker.entries[4].model_hash == revert.model_hash
        assert study.checker.state.round == final_round

    assert_scenario_passes(run_scenario, 3, max_rounds=4)


def start_joiner(study, joiner):
    study.active_sites.append(joiner)
    study.start_site(joiner)


def test_addition_waits_for_a_replacement_that_would_lose_its_majority():
    async def run_scenario(study):
        await open_round(study)
        *approvers, replaced, replacement, joiner = study.sites
        for change in (ReplaceMember(replaced.name, replaced.key, replacement.member), AddMember(joiner.member)):
            await propose_at_sites(study, approvers, change)
        start_joiner(study, joiner)
        await wait_for_more_rounds(study, 4)
        reasons = [item["deferral_reason"] for item in approvals.list_proposals(create_view(approvers[0].peer))]
        assert any("would lose its majority" in reason for reason in reasons)
        start_joiner(study, replacement)
        await wait_for_more_rounds(study, 4)
        assert set(study.members) == {*approvers, replacement, joiner}

    assert_scenario_passes(run_scenario, 3, joiner_count=2)


def test_approver_is_warned_if_a_change_of_the_members_costs_the_majority():
    async def run_scenario(study):
        await open_round(study)
        *approvers, _, absent_joiner, joiner = study.sites
        for site in (absent_joiner, joiner):
            await propose_at_sites(study, approvers, AddMember(site.member))
        assert not list(check_proposals(create_view(approvers[0].peer)))
        start_joiner(study, joiner)
        await wait_for_more_rounds(study, 4)
        (alert,) = check_proposals(create_view(approvers[0].peer))
        assert "no longer has the approval of a majority" in alert.message

    assert_scenario_passes(run_scenario, 3, joiner_count=2)


def test_site_with_too_many_proposals_can_be_removed():
    async def run_scenario(study):
        await open_round(study)
        *approvers, site = study.sites
        approval_table.MAX_PENDING_PROPOSALS = 1
        await propose_at_sites(study, [site], set_rate(1))
        assert list_states(await propose_at_sites(study, approvers[:1], PAUSE)) == ["too_many_requests"]
        responses = await propose_at_sites(study, approvers, RemoveMember(site.name, site.key))
        assert list_states(responses) == ["pending", "approved"]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize(
    "seeds", [range(10), pytest.param(range(10, 50), marks=pytest.mark.slow)], ids=["few_seeds", "many_seeds"]
)
def test_ledger_follows_random_requests_under_faults(seeds):
    counters = assert_seeds_pass([FIRST_REQUEST_SEED + seed for seed in seeds])
    for name in ("corrections", "withdrawals answered withdrawn", "refused requests", "requested changes checked"):
        assert counters[name] > 0, name


def keep_contradicting_approvals():
    approval_table.is_contradiction = lambda *arguments: False


def acknowledge_before_the_commit():
    """A request is acknowledged once its command was sent, so only a fault can lose it."""
    send_batch = CommandSubmitter.send_batch

    def send_and_acknowledge(submitter):
        send_batch(submitter)
        for request in submitter._batch:
            request.is_committed = True

    CommandSubmitter.send_batch = send_and_acknowledge


@pytest.mark.slow
@pytest.mark.parametrize("plant_bug", [keep_contradicting_approvals, acknowledge_before_the_commit])
def test_random_requests_expose_a_planted_bug(plant_bug):
    def run_with_bug(seed):
        plant_bug()
        return run_seed(seed)

    seeds = range(FIRST_REQUEST_SEED, FIRST_REQUEST_SEED + 200)
    results = (result for seed in seeds for result in run_simulations([functools.partial(run_with_bug, seed)]))
    assert any(result.invariant in ("request", "lost_approval") for result in results)


def test_repeated_revert_withdraws_the_approval_of_another():
    async def run_scenario(study):
        await open_round(study)
        earlier_revert = create_revert(study, 1)
        await apply_change(study, earlier_revert)
        await open_round(study)
        mistake_id = (await propose_at_sites(study, study.sites[:1], create_revert(study, 0)))[0]["proposal_id"]
        (response,) = await propose_at_sites(study, study.sites[:1], earlier_revert)
        assert (response["state"], response["withdrawn_proposal_ids"]) == ("applied", [mistake_id])

    assert_scenario_passes(run_scenario, 3)


def test_change_that_an_approved_one_makes_invalid_is_refused():
    async def run_scenario(study):
        await open_round(study)
        first, second, third = study.sites
        median_id = (await propose_at_sites(study, [third], SetSettings({"merge": "median"})))[0]["proposal_id"]
        await propose_at_sites(study, [first], SetSettings({"secure_aggregation": True}))
        assert (await send_request(study, second, approvals.approve_all_proposals))["proposal_ids"] == []
        assert (await send_request(study, first, approvals.approve_proposal, median_id))["state"] == "invalid_proposal"
        await propose_at_sites(study, [second], SetSettings({"secure_aggregation": True}))
        responses = await propose_at_sites(study, [second], RemoveMember(third.name, third.key))
        assert list_states(responses) == ["invalid_proposal"]

    assert_scenario_passes(run_scenario, 3)


def test_site_removes_itself_while_its_replacement_waits():
    async def run_scenario(study):
        await open_round(study)
        *approvers, site, replacement = study.sites
        await propose_at_sites(study, approvers, ReplaceMember(site.name, site.key, replacement.member))
        await propose_at_sites(study, [site], RemoveMember(site.name, site.key))
        await wait_for_more_rounds(study, 2)
        assert study.members == approvers

    assert_scenario_passes(run_scenario, 3, joiner_count=1)


def test_finished_study_refuses_to_resume():
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, FINISH)
        await asyncio.sleep(1)
        assert list_states(await propose_at_sites(study, study.sites[:1], RESUME)) == ["invalid_proposal"]

    assert_scenario_passes(run_scenario, 3)


def test_correction_to_the_value_in_effect_is_renewed():
    async def run_scenario(study):
        await open_round(study)
        await apply_change(study, set_rate(1))
        await open_round(study)
        first, *others = study.sites
        await propose_at_sites(study, [first], set_rate(9))
        assert list_states(await propose_at_sites(study, [first], set_rate(1))) == ["applied"]
        await propose_at_sites(study, others, set_rate(9))
        await open_round(study)
        assert list_states(await propose_at_sites(study, others[:1], set_rate(1))) == ["approved"]

    assert_scenario_passes(run_scenario, 3)


def test_deferred_own_removal_does_not_block_the_finish():
    async def run_scenario(study):
        await open_round(study)
        site, *others = study.sites
        await propose_at_sites(study, [site], RemoveMember(site.name, site.key))
        await propose_at_sites(study, others, FINISH)
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")

    assert_scenario_passes(run_scenario, 3, outbound_only_indices=(1, 2))


def suspend_commands(monkeypatch, site):
    send_batch = CommandSubmitter.send_batch

    def create_batch_only(submitter):
        if submitter is not site.peer.commands:
            send_batch(submitter)
        elif not submitter._batch:
            submitter._batch = submitter._create_batch(submitter._requests)

    monkeypatch.setattr(CommandSubmitter, "send_batch", create_batch_only)


def test_approval_counts_although_all_others_are_withdrawn_while_it_is_in_flight(monkeypatch):
    async def run_scenario(study):
        first, second = study.sites[:2]
        await wait_for_more_rounds(study, 1)
        (response,) = await propose_at_sites(study, [first], set_rate(1))
        await wait_until(study, lambda: second.peer.pending.proposals, "the proposal")
        suspend_commands(monkeypatch, second)
        request = asyncio.ensure_future(propose_at_sites(study, [second], set_rate(1)))
        await wait_until(study, lambda: second.peer.commands._batch, "the signed approval")
        await send_request(study, first, approvals.withdraw_approval, response["proposal_id"])
        monkeypatch.undo()
        assert list_states(await request) == ["pending"]
        assert list(second.peer.pending.approvers.values()) == [{second.key}]

    assert_scenario_passes(run_scenario, 3)


def test_repeated_request_in_one_batch_approves_no_proposal_of_another_site(monkeypatch):
    async def run_scenario(study):
        first, second = study.sites[:2]
        await wait_for_more_rounds(study, 1)
        with monkeypatch.context() as patch:
            patch.setattr(CommandSubmitter, "send_batch", lambda submitter: None)
            requests = asyncio.gather(*(propose_at_sites(study, [second], set_rate(1)) for _ in range(2)))
            await wait_until(study, lambda: len(second.peer.commands._requests) == 2, "both requests")
        suspend_commands(monkeypatch, second)
        await wait_until(study, lambda: len(second.peer.commands._batch) == 2, "the signed approvals")
        await propose_at_sites(study, [first], PAUSE)
        monkeypatch.undo()
        await requests
        assert [item.change for item in second.peer.pending.select_approved_by(second.key).values()] == [set_rate(1)]
        assert study.checker.state.is_training

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_same_batch", [True, False])
def test_approval_of_an_ended_number_is_not_repeated_after_the_correction_of_its_site(monkeypatch, is_same_batch):
    async def run_scenario(study):
        first, second = study.sites[:2]
        await wait_for_more_rounds(study, 1)
        (response,) = await propose_at_sites(study, [second if is_same_batch else first], set_rate(1))
        await wait_until(study, lambda: second.peer.pending.proposals, "the proposal")
        if is_same_batch:
            monkeypatch.setattr(CommandSubmitter, "send_batch", lambda submitter: None)
        else:
            suspend_commands(monkeypatch, second)
        requests = []
        for rate in (1, 2):
            requests.append(asyncio.ensure_future(propose_at_sites(study, [second], set_rate(rate))))
            await wait_until(study, lambda: len(second.peer.commands._requests) == len(requests), "the request")
        if not is_same_batch:
            assert len(second.peer.commands._batch) == 1
            await send_request(study, first, approvals.withdraw_approval, response["proposal_id"])
        monkeypatch.undo()
        await asyncio.gather(*requests)
        assert [item.change for item in second.peer.pending.select_approved_by(second.key).values()] == [set_rate(2)]

    assert_scenario_passes(run_scenario, 3)
