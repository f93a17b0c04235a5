"""Any mix of changes leaves every retained model and shared file on a majority of the resulting members."""

import asyncio
import functools
import hashlib
import math

import pytest
import safetensors.numpy

from simulator.operators import apply_change
from simulator.trainer import Trainer
from swarmledger.archive.backfill import Backfill
from swarmledger.archive.copy_verifier import CopyVerifier
from swarmledger.archive.file_replication import FileReplication
from swarmledger.ledger.governance import AddMember, RemoveMember, ReplaceMember, Revert
from swarmledger.ledger.shared_files import FileId
from swarmledger.peer.published_models import publish_model
from swarmledger.peer.view import get_peer_state
from swarmledger.protocol.changes import has_voting_majority
from swarmledger.protocol.reports import Status
from swarmledger.replica.entry_builder import EntryBuilder
from tests.simulator.scenarios import assert_scenario_passes, wait_for_more_rounds, wait_until
from tests.simulator.test_model_copies import replace_disk, wait_until_voting
from tests.simulator.test_model_handover import (
    assert_models_are_on_a_majority,
    assert_waits_for_the_backfill,
    start_join,
    suspend_backfill,
)
from tests.simulator.test_proposal_requests import propose_at_sites, send_request
from tests.simulator.test_stalled_majority import reboot_site


def defer_member_changes(monkeypatch):
    """The changes wait, so that one entry could apply all of them after `monkeypatch.undo()`."""
    monkeypatch.setattr("swarmledger.protocol.changes.has_voting_majority", lambda members, statuses: False)


def start_replacement_and_additions(study):
    leaver, replacement, *joiners = study.sites[2:]
    changes = [start_join(study, replacement, ReplaceMember(leaver.name, leaver.key, replacement.member))]
    return asyncio.gather(*changes, *(start_join(study, site, AddMember(site.member)) for site in joiners))


def test_replacement_with_additions_does_not_count_the_copies_of_the_leaver(monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        study.is_healed, resume_backfill = True, suspend_backfill()
        defer_member_changes(monkeypatch)
        changes = start_replacement_and_additions(study)
        await asyncio.sleep(30)
        monkeypatch.undo()
        await assert_waits_for_the_backfill(study, resume_backfill, changes.done)

    assert_scenario_passes(run_scenario, 3, joiner_count=3)


@pytest.mark.parametrize("is_removal", [False, True])
def test_change_does_not_count_the_copies_of_a_disk_that_was_replaced_after_its_approval(is_removal, monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 8)
        study.is_healed, resume_backfill = True, suspend_backfill()
        defer_member_changes(monkeypatch)
        if is_removal:
            changes = asyncio.gather(apply_change(study, RemoveMember(study.sites[0].name, study.sites[0].key)))
        else:
            changes = asyncio.gather(*(start_join(study, site, AddMember(site.member)) for site in study.sites[3:]))
        await asyncio.sleep(30)
        replace_disk(study, study.sites[2])
        await wait_until_voting(study, study.sites[2])
        await wait_for_more_rounds(study, 2)
        monkeypatch.undo()
        await assert_waits_for_the_backfill(study, resume_backfill, changes.done)

    assert_scenario_passes(run_scenario, 3, joiner_count=0 if is_removal else 2)


def test_removal_with_a_revert_waits_for_the_newest_model(monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 3)
        *leavers, remaining = study.sites
        study.is_healed, resume_backfill, target = True, suspend_backfill(), study.checker.states[1]
        await wait_until(study, lambda: not remaining.peer.store.missing, "the newest model")
        remaining.stop_process(loses_power=False)
        await wait_for_more_rounds(study, 1)
        for site in leavers:
            site.trainer_task.cancel()
        monkeypatch.setattr("swarmledger.archive.catch_up.CatchUp.update_download", lambda *arguments: None)
        study.start_site(remaining)
        removals = asyncio.gather(*(apply_change(study, RemoveMember(site.name, site.key), site) for site in leavers))
        await asyncio.sleep(5)
        await apply_change(study, Revert(target.round, target.model_hash, target.manifest_hash))
        monkeypatch.undo()
        await assert_waits_for_the_backfill(study, resume_backfill, removals.done)
        await wait_until(study, lambda: all(get_peer_state(site.peer) == "removed" for site in leavers), "`removed`")

    assert_scenario_passes(run_scenario, 3, round_interval_seconds=15.0)


def test_rounds_that_close_early_do_not_outrun_the_joiners_that_a_majority_needs(monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 20, 400)
        monkeypatch.setattr(Trainer, "_draw_training_seconds", lambda trainer: 0.1)
        # A round that closes early would wait for the trainer of an admitted joiner.
        monkeypatch.setattr(study, "restart_trainer", lambda site: None)
        study.is_healed, first_round = True, study.checker.state.round
        for site in study.sites[3:]:
            study.fabric.set_bandwidth(site.host, 20_000)
        await wait_until(study, start_replacement_and_additions(study).done, "the changes", 250)
        assert_models_are_on_a_majority(study)
        assert 3 < study.checker.state.round - first_round < 15

    settings = {"round_interval_seconds": 20.0, "close_early": True, "outbound_only_indices": (3, 4, 5)}
    assert_scenario_passes(run_scenario, 3, joiner_count=3, parameter_count=20_000, **settings)


async def publish_first_model(study, site):
    content = safetensors.numpy.save(study.checker.models[1])
    file_id = FileId(hashlib.sha256(content).digest(), len(content))

    async def iterate_blocks():
        yield content

    return await send_request(study, site, publish_model, "first", file_id, iterate_blocks())


def test_publication_does_not_commit_with_the_removal_of_its_publisher(monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        leaver, member, _ = study.sites

        # The command waits for an entry, and the removal for the command.
        def has_voting_majority_and_command(members, statuses):
            has_command = study.get_current_site().peer.replica.commands.get_first_arrival() < math.inf
            return has_command and has_voting_majority(members, statuses)

        monkeypatch.setattr("swarmledger.protocol.changes.has_voting_majority", has_voting_majority_and_command)
        await propose_at_sites(study, [leaver], RemoveMember(leaver.name, leaver.key))
        await wait_for_more_rounds(study, 2)
        monkeypatch.setattr(EntryBuilder, "_get_entry_wait_seconds", lambda *_: math.inf)
        response = await publish_first_model(study, leaver)
        assert response == {"state": "not_member"}
        await asyncio.sleep(1)
        assert not member.peer.history.state.command_state.published_models

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_only_a_new_disk_waits_for_a_published_model_that_it_has_no_space_for(is_replaced, monkeypatch):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        publisher, second, third = study.sites
        full_sites = [third] if is_replaced else [second, third]

        async def count_missing_bytes(files, file_id):
            return int(study.get_current_site() in full_sites)

        monkeypatch.setattr(FileReplication, "count_missing_bytes", count_missing_bytes)
        await publish_first_model(study, publisher)
        await asyncio.sleep(10)
        full_sites.append(second)
        (replace_disk if is_replaced else reboot_site)(study, second)
        await asyncio.sleep(30)
        assert second.peer.replica.voter.is_trusted != is_replaced
        full_sites.remove(third)
        await wait_until_voting(study, second)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("protocol_version", [7, 8])
def test_joiner_without_space_for_older_models_does_not_hold_rounds_until_their_deadline(monkeypatch, protocol_version):
    if protocol_version == 7:
        monkeypatch.setattr(Backfill, "lacks_space", False)
        monkeypatch.setattr("swarmledger.replica.replica.Status", functools.partial(Status, protocol_versions=(7, 7)))

    async def run_scenario(study):
        monkeypatch.setattr(Trainer, "_draw_training_seconds", lambda trainer: 0.1)
        study.is_healed, joiner = True, study.sites[1]
        await wait_for_more_rounds(study, 20, 400)
        study.fabric.set_bandwidth(joiner.host, 100_000)
        monkeypatch.setattr(Backfill, "_compute_required_bytes", lambda backfill: math.inf)
        admission = start_join(study, joiner, AddMember(joiner.member))
        await asyncio.sleep(20)
        await wait_for_more_rounds(study, 5, 100)
        assert not admission.done()
        monkeypatch.setattr(Backfill, "_compute_required_bytes", lambda backfill: 0)
        await wait_until(study, admission.done, "the admission", 300)
        assert_models_are_on_a_majority(study)

    settings = {"round_interval_seconds": 600.0, "close_early": True, "outbound_only_indices": (1,)}
    assert_scenario_passes(run_scenario, 1, joiner_count=1, parameter_count=20_000, **settings)


def test_later_approval_of_a_removal_does_not_restart_the_verification_for_an_earlier_one(monkeypatch):
    async def run_scenario(study):
        async def verify_slowly(verifier, rounds):
            await asyncio.sleep(20)
            await verify_rounds(verifier, rounds)

        await wait_for_more_rounds(study, 2)
        verify_rounds, (earlier, later) = CopyVerifier._verify_rounds, study.sites[5:]
        monkeypatch.setattr(CopyVerifier, "_verify_rounds", verify_slowly)
        await propose_at_sites(study, study.sites[:4], RemoveMember(earlier.name, earlier.key))
        await asyncio.sleep(15)
        await propose_at_sites(study, study.sites[:4], RemoveMember(later.name, later.key))
        await wait_until(study, lambda: earlier not in study.members, "the earlier removal", 15)
        assert later in study.members
        await wait_until(study, lambda: later not in study.members, "the later removal")

    assert_scenario_passes(run_scenario, 7)
