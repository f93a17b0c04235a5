"""In format 5, late approvals use up one of a study's `max_rounds` only if no merge is possible without them."""

import asyncio

import pytest
from msgspec.structs import replace

from simulator.operators import apply_change
from simulator.study import Study
from swarmledger.ledger.genesis import StudyOrigin
from swarmledger.ledger.governance import AddMember, SetSettings
from swarmledger.peer.approvals import list_proposals
from swarmledger.peer.trainer import TrainerTracker
from swarmledger.peer.view import create_view
from swarmledger.protocol.agent_report import AgentReport, AgentState
from swarmledger.protocol.reports import TrainerState
from tests.simulator.scenarios import assert_scenario_passes, wait_until
from tests.simulator.test_model_handover import start_join

START_TRAINER = Study.restart_trainer


@pytest.fixture(autouse=True)
def create_consortium_study_without_trainers(monkeypatch):
    create_genesis, origin = Study._create_genesis, StudyOrigin(bytes(32), bytes(16))
    monkeypatch.setattr(Study, "_create_genesis", lambda *arguments: replace(create_genesis(*arguments), origin=origin))
    monkeypatch.setattr(Study, "restart_trainer", lambda study, site: None)
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", 5)


async def approve_late(study, sites):
    study.is_healed = True
    for site in sites:
        start_join(study, site, AddMember(site.member))
        await asyncio.sleep(30)


async def count_merges(study, trainer_sites):
    for site in trainer_sites:
        START_TRAINER(study, site)
        await asyncio.sleep(2)
    await wait_until(study, lambda: study.checker.state.is_finished, "the finish", 100)
    assert study.members == study.sites
    return sum(bool(entry.updates) for entry in study.checker.entries.values())


def test_late_approvals_wait_for_the_first_merge():
    async def run_scenario(study):
        await approve_late(study, study.sites[3:])
        assert study.checker.state.round == 0
        assert await count_merges(study, study.sites) == 3

    assert_scenario_passes(run_scenario, 3, joiner_count=3, max_rounds=3, min_updates=3)


@pytest.mark.parametrize(("settings", "first_trainer_index"), [({"min_ready_trainers": 5}, 0), ({}, 1)])
def test_late_approvals_that_a_merge_needs_share_one_entry(settings, first_trainer_index):
    async def run_scenario(study):
        await approve_late(study, study.sites[3:])
        assert await count_merges(study, study.sites[first_trainer_index:]) == 2

    assert_scenario_passes(run_scenario, 3, joiner_count=2, max_rounds=3, min_updates=3, **settings)


@pytest.mark.parametrize("is_joiner_ended", [False, True])
def test_late_site_needs_no_running_trainer_if_the_members_have_ended_their_training(is_joiner_ended, monkeypatch):
    async def run_scenario(study):
        # An agent starts no trainer before its site's admission.
        ended_sites = study.sites if is_joiner_ended else study.sites[:2]
        get_state = TrainerTracker.state.fget
        state = property(
            lambda item: TrainerState.ENDED if study.get_current_site() in ended_sites else get_state(item)
        )
        monkeypatch.setattr(TrainerTracker, "state", state)
        await approve_late(study, study.sites[2:])
        await asyncio.sleep(30)
        assert (study.members == study.sites) == (not is_joiner_ended) == bool(study.checker.state.round)

    assert_scenario_passes(run_scenario, 2, joiner_count=1, max_rounds=3, min_updates=1)


@pytest.mark.parametrize(
    ("agent_indices", "min_updates", "is_admitted"), [((2,), 1, True), ((2,), 2, False), ((0, 2), 1, False)]
)
def test_waiting_agent_gets_its_site_admitted_if_only_that_permits_a_merge(
    agent_indices, min_updates, is_admitted, monkeypatch
):
    async def run_scenario(study):
        agent_sites, report = [study.sites[index] for index in agent_indices], AgentReport(AgentState.WAITING, None)
        monkeypatch.setattr(
            TrainerTracker, "get_agent_report", lambda *_: report if study.get_current_site() in agent_sites else None
        )
        await approve_late(study, study.sites[2:])
        await asyncio.sleep(30)
        assert (study.members == study.sites) == is_admitted == bool(study.checker.state.round)

    assert_scenario_passes(run_scenario, 2, joiner_count=1, max_rounds=3, min_updates=min_updates)


def test_another_change_admits_a_late_site_to_a_paused_study():
    async def run_scenario(study):
        await approve_late(study, study.sites[3:])
        assert study.checker.state.round == 0
        (proposal,) = list_proposals(create_view(study.sites[0].peer))
        assert "higher max_rounds" in proposal["deferral_reason"]
        await apply_change(study, SetSettings({"max_rounds": 4}))
        assert study.checker.state.round == 1 and study.members == study.sites

    assert_scenario_passes(run_scenario, 3, joiner_count=1, max_rounds=3, start_paused=True)
