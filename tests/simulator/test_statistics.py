"""Pooled statistics beside the rounds and the changes of the members."""

import asyncio

import pytest

from swarmledger import tuning
from swarmledger.ledger.governance import ReplaceMember, SetLifecycle
from swarmledger.ledger.statistics import ArrayValues
from swarmledger.peer.statistics import submit_statistics
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_model_handover import start_join
from tests.simulator.test_proposal_requests import send_request
from tests.simulator.test_shared_files import apply_change

ARRAYS = {"counts": ArrayValues("int64", list(range(200)))}


@pytest.mark.parametrize(("format_version", "merge_count"), [(5, 2), (6, 3)])
def test_rounds_that_statistics_fill_do_not_count_toward_max_rounds(monkeypatch, format_version, merge_count):
    """In format 5, the entry that resumes the study counts."""
    monkeypatch.setattr("simulator.study.LEDGER_FORMAT_VERSION", format_version)

    async def run_scenario(study):
        tuning.MAX_ROUND_COMMAND_BYTES = 1000
        await asyncio.sleep(5)
        for name in ("first", "second"):
            for site in study.sites:
                assert "members" in await send_request(study, site, submit_statistics, name, ARRAYS, None)
        assert study.checker.state.round > 3 and not study.checker.state.is_finished
        await apply_change(study, SetLifecycle("resume"))
        await wait_until(study, lambda: study.checker.state.is_finished, "the finish")
        assert sum(bool(entry.updates) for entry in study.checker.entries.values()) == merge_count

    assert_scenario_passes(run_scenario, 3, start_paused=True, max_rounds=3)


@pytest.mark.parametrize("is_same_site", [True, False])
def test_site_with_a_new_name_and_key_does_not_hide_a_difference(is_same_site):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 1)
        first, second, renamed, _, joiner = study.sites
        names = [first.name, second.name, renamed.name]
        assert "members" in await send_request(study, first, submit_statistics, "three", ARRAYS, names)
        for site in (second, renamed):
            await send_request(study, site, submit_statistics, "three", ARRAYS, names)
        study.is_healed = True
        site_id = renamed.key if is_same_site else b""
        await start_join(study, joiner, ReplaceMember(renamed.name, renamed.key, joiner.member, site_id=site_id))
        await wait_for_more_rounds(study, 1)
        response = await send_request(study, first, submit_statistics, "four", ARRAYS, None)
        assert (response == {"state": "invalid_statistics"}) == is_same_site

    assert_scenario_passes(run_scenario, 4, 1)
