"""A proposal of release 0.3.0 and the marked proposal of the same change count as one."""

import asyncio
from unittest import mock

import pytest

from swarmledger.api.warnings.site import check_proposals
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Entry
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.governance import Proposal, SetSettings, compute_proposal_id
from swarmledger.peer.approvals import approve_all_proposals, approve_proposal, list_proposals, withdraw_approval
from swarmledger.peer.view import create_view
from swarmledger.replica import entry_builder
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds
from tests.simulator.test_corrections import list_approved_changes
from tests.simulator.test_proposal_requests import (
    create_revert,
    list_states,
    open_round,
    propose_at_sites,
    send_request,
    set_rate,
)


@pytest.fixture(autouse=True)
def use_format_3_genesis(monkeypatch):
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", 3)
    # These peers must write entries with the proposal rules of format 3, but can approve only through commands.
    monkeypatch.setattr(get_format_rules(3), "has_commands", True)


async def approve_unmarked_proposal(study, site, change):
    """Sign the proposal that release 0.3.0 creates for `change`, and return its ID."""
    proposal = Proposal(change, 0)
    study.checker.approvers[hash_value(change)].add(site.key)
    await study.loop.start_task(site.process, site.peer.commands.submit_command(lambda _: ChangeApprovals((proposal,))))
    return compute_proposal_id(study.checker.state.study_id, proposal).hex()


def test_requests_before_and_after_the_upgrade_form_one_majority():
    async def run_scenario(study):
        await open_round(study)
        first, second, _ = study.sites
        await approve_unmarked_proposal(study, first, set_rate(1))
        await asyncio.sleep(1)
        await propose_at_sites(study, [second], set_rate(1))
        await wait_for_more_rounds(study, 3)
        assert study.checker.state.settings.training == {"rate": 1}
        assert not any(site.peer.pending.proposals for site in study.sites)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_marked_id", [False, True])
def test_withdrawal_covers_both_proposals_of_a_change(is_marked_id):
    async def run_scenario(study):
        await open_round(study)
        first, second, *_ = study.sites
        (response,) = await propose_at_sites(study, [second], set_rate(1))
        unmarked_id = await approve_unmarked_proposal(study, first, set_rate(1))
        await asyncio.sleep(1)
        await approve_unmarked_proposal(study, second, set_rate(1))
        assert list_approved_changes(second) == [set_rate(1)] * 2
        assert list_approved_changes(first) == [set_rate(1)]
        await send_request(study, second, withdraw_approval, response["proposal_id"] if is_marked_id else unmarked_id)
        await wait_for_more_rounds(study, 1)
        assert not list_approved_changes(second)

    assert_scenario_passes(run_scenario, 4)


@pytest.mark.parametrize("is_mistake_marked", [False, True])
def test_correction_is_renewed_after_the_other_proposal_of_its_mistake(is_mistake_marked):
    async def run_scenario(study):
        await open_round(study)
        first, *others = study.sites
        if is_mistake_marked:
            await propose_at_sites(study, [first], set_rate(10))
        else:
            await approve_unmarked_proposal(study, first, set_rate(10))
        await propose_at_sites(study, [first], set_rate(1))
        if is_mistake_marked:
            await approve_unmarked_proposal(study, others[0], set_rate(10))
            await asyncio.sleep(3)
        await propose_at_sites(study, others, set_rate(10))
        await wait_for_more_rounds(study, 3)
        assert study.checker.state.settings.training == {"rate": 10}
        assert list_states(await propose_at_sites(study, others[:1], set_rate(1))) == ["approved"]

    assert_scenario_passes(run_scenario, 3)


def test_withdrawal_of_a_change_that_was_applied_under_its_other_id_is_refused():
    async def run_scenario(study):
        await open_round(study)
        first, second, _ = study.sites
        (response,) = await propose_at_sites(study, [second], set_rate(1))
        for site in (first, second):
            await approve_unmarked_proposal(study, site, set_rate(1))
        await wait_for_more_rounds(study, 3)
        assert study.checker.state.settings.training == {"rate": 1}

        async def assert_withdrawal_is_refused():
            with pytest.raises(RequestError, match="was applied"):
                await withdraw_approval(second.peer, response["proposal_id"])

        await study.loop.start_task(second.process, assert_withdrawal_is_refused())
        assert (await send_request(study, second, approve_proposal, response["proposal_id"]))["state"] == "applied"

    assert_scenario_passes(run_scenario, 3)


def use_format_3_entries():
    return mock.patch.object(entry_builder, "Entry", lambda **fields: Entry(**fields | {"format_version": 3}))


def test_pending_second_revert_keeps_its_model_after_the_upgrade():
    async def run_scenario(study):
        first, second, _ = study.sites
        with use_format_3_entries():
            await open_round(study)
            revert = create_revert(study, 1)
            await propose_at_sites(study, study.sites, create_revert(study, 0))
            await open_round(study)
        proposal_id = await approve_unmarked_proposal(study, first, revert)
        await wait_for_more_rounds(study, 8)
        assert 2 not in first.peer.history.retained.model_hashes
        assert (await send_request(study, second, approve_all_proposals))["skipped_proposal_ids"] == [proposal_id]
        assert list_states(await propose_at_sites(study, [second], revert)) == ["pending"]
        assert (await send_request(study, first, approve_proposal, proposal_id))["state"] == "approved"
        await wait_for_more_rounds(study, 2)
        assert list(first.peer.history.scoreboard.index.reverts.values()) == [0, 1]

    assert_scenario_passes(run_scenario, 3, retention={"keep_last": 6})


@pytest.mark.parametrize("is_repeated", [False, True])
@pytest.mark.parametrize(
    ("earlier_values", "values"),
    [
        ({"retention.keep_last": 2}, {"retention.keep_last": 50}),
        ({"secure_aggregation": False, "training.rate": 1}, {"secure_aggregation": True}),
    ],
)
def test_rounds_wait_for_an_approved_change_that_may_have_been_overruled(earlier_values, values, is_repeated):
    async def run_scenario(study):
        first, second, _ = study.sites
        with use_format_3_entries():
            await open_round(study)
            await propose_at_sites(study, study.sites, SetSettings(earlier_values))
            await open_round(study)
        state, retained_rounds = study.checker.state, set(first.peer.history.retained.model_hashes)
        for site in (first, second):
            proposal_id = await approve_unmarked_proposal(study, site, SetSettings(values))
        await asyncio.sleep(60)
        assert study.checker.state.round == state.round
        for site in study.sites:
            (alert,) = check_proposals(create_view(site.peer))
            assert "no round commits" in alert.message
        for site in (first, second):
            await send_request(study, site, approve_proposal if is_repeated else withdraw_approval, proposal_id)
        await wait_for_more_rounds(study, 2)
        assert bool(study.checker.entries[state.round + 1].proposals) == is_repeated
        assert (study.checker.state.settings != state.settings) == is_repeated
        assert not is_repeated or retained_rounds <= first.peer.history.retained.model_hashes.keys()
        assert not any(site.peer.pending.proposals for site in study.sites)

    assert_scenario_passes(run_scenario, 3)


def test_approving_all_skips_an_own_approval_that_needs_a_repetition():
    async def run_scenario(study):
        site = study.sites[0]
        with use_format_3_entries():
            await open_round(study)
            await propose_at_sites(study, study.sites, set_rate(1))
            await open_round(study)
        proposal_id = await approve_unmarked_proposal(study, site, set_rate(2))
        response = await send_request(study, site, approve_all_proposals)
        assert response == {"proposal_ids": [], "skipped_proposal_ids": [proposal_id]}
        marked_id = (await send_request(study, site, approve_proposal, proposal_id))["proposal_id"]
        response = await send_request(study, site, approve_all_proposals)
        assert set(response["proposal_ids"]) == {proposal_id, marked_id} and not response["skipped_proposal_ids"]

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("approver_count", [1, 2])
def test_needed_approvals_include_those_that_need_a_repetition(approver_count):
    async def run_scenario(study):
        with use_format_3_entries():
            await open_round(study)
            await propose_at_sites(study, study.sites, set_rate(1))
            await open_round(study)
        for site in study.sites[:approver_count]:
            await approve_unmarked_proposal(study, site, set_rate(2))
        for index, site in enumerate(study.sites[:2]):
            await asyncio.sleep(3)
            descriptions = list_proposals(create_view(site.peer))
            assert [item["approvals_needed"] for item in descriptions] == [2 - index] * (1 + index)
            for item in descriptions:
                assert set(item["missing_approvers"]) == {other.name for other in study.sites[index:]}
            await propose_at_sites(study, [site], set_rate(2))
        await wait_for_more_rounds(study, 2)
        assert study.checker.state.settings.training == {"rate": 2}

    assert_scenario_passes(run_scenario, 3)
