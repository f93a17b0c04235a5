"""A failed read leaves no entry half applied, and blocks no catch-up."""

import asyncio
import errno
import sqlite3

import pytest

from swarmledger.archive.maintenance import DiskMaintenance
from swarmledger.ledger.scores import Scoreboard
from swarmledger.storage.models import get_model_name
from tests.simulator.scenarios import assert_scenario_passes, isolate_site, wait_for_more_rounds, wait_until
from tests.simulator.test_model_copies import replace_disk


def fail_one_read(study, site, round_number):
    """Make `site` fail once in the middle of the entry of `round_number`. Return the list of raised errors."""
    add_entry, errors = Scoreboard.add_entry, []

    def add_entry_or_fail(scoreboard, entry, *arguments):
        is_own_scoreboard = scoreboard is not study.checker.history.scoreboard and study.get_current_site() is site
        if is_own_scoreboard and entry.round == round_number and not errors:
            errors.append(sqlite3.OperationalError("disk I/O error"))
            site.has_injected_read_error = True
            raise errors[0]
        add_entry(scoreboard, entry, *arguments)

    Scoreboard.add_entry = add_entry_or_fail
    return errors


async def assert_complete_history(study, site):
    await wait_for_more_rounds(study, 3)
    await wait_until(study, lambda: site.peer and site.peer.history.is_complete, "a complete history")
    history = site.peer.history
    assert list(history.retained.model_hashes) == list(range(history.state.round + 1))


@pytest.mark.parametrize("is_leader", [False, True])
def test_read_error_in_a_commit_restarts_the_peer(is_leader):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        state = study.checker.state
        site = next(site for site in study.sites if (site.key == state.next_leader) == is_leader)
        errors = fail_one_read(study, site, state.round + 1)
        await wait_until(study, lambda: errors, "the read error")
        await assert_complete_history(study, site)

    assert_scenario_passes(run_scenario, 3)


def test_read_error_in_the_entry_backfill_discards_its_history():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        replace_disk(study, site := study.sites[0])
        errors = fail_one_read(study, site, 2)
        await wait_until(study, lambda: errors, "the read error")
        await assert_complete_history(study, site)

    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=2)


def test_unreadable_base_model_does_not_block_the_catch_up(monkeypatch):
    monkeypatch.setattr(DiskMaintenance, "_scrub_model", lambda maintenance: asyncio.sleep(0))

    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        await asyncio.sleep(0.5)
        site = study.sites[1]
        base_hash = site.peer.store.get_newest_model().model_hash
        site.trainer_task.cancel()
        paths = isolate_site(study, site)
        await wait_for_more_rounds(study, 3)
        site.disk.files[get_model_name(base_hash)].read_errno = errno.EIO
        # The holders send a delta only against a base that they have open.
        for other in study.sites:
            if other is not site:
                await study.loop.start_task(other.process, other.peer.store.open_model(base_hash))
        study.fabric.unblock_paths(paths)
        last_round = study.checker.state.round
        await wait_until(study, lambda: site.peer.store.newest_round >= last_round, "the catch-up", 12)

    assert_scenario_passes(run_scenario, 3)


def test_scrub_of_a_peer_that_restarts_often_reaches_every_model(monkeypatch):
    scrubbed_hashes = set()
    scrub_model = DiskMaintenance._scrub_model

    async def record_first_scrub(maintenance):
        queue_size, held = len(maintenance._scrub_queue), set(maintenance._store.held)
        await scrub_model(maintenance)
        if not queue_size:
            scrubbed_hashes.update(held - set(maintenance._scrub_queue))

    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        site = study.sites[0]
        site.trainer_task.cancel()
        isolate_site(study, site)
        await asyncio.sleep(10)
        for other in study.sites[1:]:
            other.stop_process(loses_power=False)
        monkeypatch.setattr(DiskMaintenance, "_scrub_model", record_first_scrub)
        for _ in range(60):
            site.stop_process(loses_power=False)
            study.start_site(site)
            await asyncio.sleep(8)
        assert len(scrubbed_hashes) > 2 and scrubbed_hashes == set(site.peer.store.held)

    assert_scenario_passes(run_scenario, 3)


async def read_first_entries(peer):
    peer.tasks.start_task(peer.driver.read_entries(1, 2))


def test_missing_entry_before_the_snapshot_causes_no_restart_loop():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        site = study.sites[0]
        assert study.record_damage(site)
        study.checker.record_lost_votes(site)
        with (peer := site.peer).database._connection as connection:
            connection.execute("DELETE FROM entries WHERE round = 1")
        study.loop.start_task(site.process, read_first_entries(peer))
        await wait_until(study, lambda: site.peer not in (None, peer), "a restart")
        await assert_complete_history(study, site)
        assert site.peer.database.read_entries(1, 1)

    assert_scenario_passes(run_scenario, 3, checkpoint_round_count=2)
