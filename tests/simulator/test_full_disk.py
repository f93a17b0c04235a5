"""A disk that is full of models still stores the ledger, and votes for the `retention` that frees it."""

import asyncio

import pytest

from simulator.operators import apply_change
from simulator.stored_models import holds_model
from swarmledger.api.warnings import find_warnings
from swarmledger.archive.model_server import ModelServer
from swarmledger.consensus.election import rotate_members
from swarmledger.ledger.governance import ReplaceMember, SetLifecycle, SetSettings
from swarmledger.peer.evaluations import submit_evaluation
from swarmledger.peer.view import create_view
from swarmledger.storage.models import get_model_name
from swarmledger.storage.reserve import RESERVE_BYTES, get_reserve_bytes
from swarmledger.tuning import FREE_SPACE_MARGIN_BYTES
from tests.simulator.scenarios import assert_scenario_passes, wait_for_leader, wait_for_more_rounds, wait_until
from tests.simulator.test_differences import stop_trainers
from tests.simulator.test_stalled_majority import wipe_site


def use_up_reserve(site):
    for name in ("reserve", "reserve-1", "reserve-2", "reserve-3"):
        site.disk.remove_file(name)
    site.disk.capacity_bytes = site.disk.get_used_bytes()


def test_full_peer_stores_entries_in_place_of_models_that_a_majority_holds():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        use_up_reserve(site := study.sites[0])
        await wait_for_more_rounds(study, 6)
        assert site.peer.history.state.round >= study.checker.state.round - 1
        assert get_reserve_bytes(site.disk) > RESERVE_BYTES / 2
        await apply_change(study, SetSettings({"retention.keep_last": 1}))
        last_round = study.checker.state.round
        await wait_until(study, lambda: site.peer.store.newest_round >= last_round, "the newest model")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


def test_leader_without_space_for_a_pending_score_does_not_stall_the_majority():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 2)
        leader, scorer, _ = study.sites
        await wait_for_leader(study, leader)
        await asyncio.sleep(0.5)
        leader.disk.capacity_bytes = 0
        await study.loop.start_task(scorer.process, submit_evaluation(scorer.peer, 1, 40, {"auc": 0.9}))
        await wait_for_more_rounds(study, 1, 10)
        assert study.checker.history.scoreboard.get_values(1, "auc") == {scorer.key: (40, 0.9)}
        await wait_for_more_rounds(study, 4)

    assert_scenario_passes(run_scenario, 3, retention={"keep_best": {"metric": "auc", "mode": "max"}})


async def pause_and_list_sites(study):
    """Return the sites in the order of their turns, starting with a leader that has compared the approvals."""
    await wait_for_more_rounds(study, 6)
    await apply_change(study, SetLifecycle("pause"))
    await asyncio.sleep(10)
    study.is_healed = True
    keys = rotate_members(study.checker.state.members, study.sites[0].peer.replica.election.leader)
    return sorted(study.sites, key=lambda site: keys.index(site.key))


@pytest.mark.parametrize(("member_count", "max_group_size"), [(3, 64), (5, 64), (7, 3)])
def test_leader_without_space_for_later_approvals_does_not_stall_the_majority(member_count, max_group_size):
    async def run_scenario(study):
        for site in (await pause_and_list_sites(study))[: member_count // 2]:
            site.disk.capacity_bytes = 0
        change = asyncio.ensure_future(apply_change(study, SetLifecycle("resume")))
        await wait_until(study, change.done, "the change", 120)
        await wait_for_more_rounds(study, 2, 120)

    assert_scenario_passes(run_scenario, member_count, max_group_size=max_group_size)


def test_outbound_only_majority_replaces_a_leader_without_space():
    async def run_scenario(study):
        (await pause_and_list_sites(study))[0].disk.capacity_bytes = 0
        change = asyncio.ensure_future(apply_change(study, SetLifecycle("resume")))
        await wait_until(study, change.done, "the change", 60)
        await wait_for_more_rounds(study, 2, 120)

    assert_scenario_passes(run_scenario, 3, outbound_only_indices=(1, 2))


@pytest.mark.parametrize("full_count", [2, 3])
@pytest.mark.parametrize("has_leader_reserve", [False, True])
def test_full_majority_applies_a_retention_policy(full_count, has_leader_reserve):
    async def run_scenario(study):
        sites = await pause_and_list_sites(study)
        for site in sites[:full_count]:
            site.disk.capacity_bytes = site.disk.get_used_bytes()
        if not has_leader_reserve:
            use_up_reserve(sites[0])
        change = asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 1})))
        await wait_until(study, change.done, "the change")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


def test_full_peers_leave_every_model_on_a_majority():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        await apply_change(study, SetLifecycle("pause"))
        await asyncio.sleep(5)
        for site in study.sites:
            use_up_reserve(site)
        await asyncio.sleep(60)
        for model_hash in study.checker.history.retained.model_hashes.values():
            assert sum(holds_model(site.disk, model_hash) for site in study.sites) >= 2

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


def test_full_peer_votes_for_a_retention_policy_without_the_newest_model():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        full_site, stopped_site, _ = study.sites
        full_site.disk.capacity_bytes = full_site.disk.get_used_bytes()
        await wait_for_more_rounds(study, 3)
        stopped_site.stop_process(loses_power=False)
        assert not holds_model(full_site.disk, study.checker.state.model_hash)
        study.is_healed = True
        change = asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 1})))
        await wait_until(study, change.done, "the change")
        await wait_for_more_rounds(study, 2)

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


@pytest.mark.parametrize("change_type", ["members", "lifecycle", "settings"])
def test_change_that_a_full_disk_cannot_vote_for_does_not_block_a_retention_policy(change_type):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        full_site, stopped_site, _, joiner = study.sites
        full_site.disk.capacity_bytes = full_site.disk.get_used_bytes()
        await wait_for_more_rounds(study, 3)
        stopped_site.stop_process(loses_power=False)
        study.is_healed = True
        study.start_site(joiner)
        changes = {
            "members": ReplaceMember(stopped_site.name, stopped_site.key, joiner.member),
            "lifecycle": SetLifecycle("pause"),
            "settings": SetSettings({"round_interval_seconds": 5.0}),
        }
        earlier_change = asyncio.ensure_future(apply_change(study, changes[change_type]))
        await asyncio.sleep(30)
        assert full_site.peer.pending.approved
        change = asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 1})))
        await wait_until(study, lambda: change.done() and earlier_change.done(), "both changes")

    assert_scenario_passes(run_scenario, 3, 1, parameter_count=150_000)


def test_retention_policy_in_round_1_waits_until_a_majority_has_the_initial_model():
    async def run_scenario(study):
        open_model, is_serving = ModelServer._open_model, asyncio.Event()

        async def open_model_later(server, model_hash):
            await is_serving.wait()
            return await open_model(server, model_hash)

        ModelServer._open_model = open_model_later
        for site in study.sites[1:]:
            site.stop_process(loses_power=False)
            site.disk.remove_file(get_model_name(study.genesis.model_hash))
            study.start_site(site)
        study.is_healed = True
        change = asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 3})))
        await asyncio.sleep(30)
        assert study.checker.state.round == 0
        is_serving.set()
        await wait_until(study, change.done, "the change")

    assert_scenario_passes(run_scenario, 3, min_updates=2)


async def stop_site_after_a_vote(study):
    """Leave one vote for a merge, and a majority that needs the full disk. Return the started change of `retention`."""
    await wait_for_more_rounds(study, 6)
    full_site, stopped_site, voter_site = study.sites
    full_site.disk.capacity_bytes = full_site.disk.get_used_bytes()
    await wait_for_more_rounds(study, 3)
    stopped_site.peer.replica.voter.record_valid_value = lambda value: None
    await wait_until(study, lambda: voter_site.peer.replica.voter.current.accepted_entry, "a vote")
    stopped_site.stop_process(loses_power=False)
    study.is_healed = True
    return asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 1})))


@pytest.mark.xfail(strict=True, reason="the accepted merge may be committed, and its model needs a majority's disks")
def test_full_peer_votes_for_a_retention_policy_after_an_undecided_merge():
    async def run_scenario(study):
        change = await stop_site_after_a_vote(study)
        await wait_until(study, change.done, "the change")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


def list_undecidable_subjects(site):
    return [alert.subjects for alert in find_warnings(create_view(site.peer)) if alert.code == "undecidable_round"]


@pytest.mark.parametrize("frees_space", [False, True])
def test_undecided_merge_on_a_full_disk_has_a_warning_whose_remedies_work(frees_space):
    async def run_scenario(study):
        full_site, stopped_site, voter_site = study.sites
        change = await stop_site_after_a_vote(study)
        await asyncio.sleep(30)
        for _ in range(30):
            await asyncio.sleep(1)
            assert list_undecidable_subjects(full_site) == list_undecidable_subjects(voter_site) == [[full_site.name]]
        if frees_space:
            full_site.disk.capacity_bytes += create_view(full_site.peer).model_bytes + FREE_SPACE_MARGIN_BYTES
        else:
            study.start_site(stopped_site)
        await wait_until(study, change.done, "the change")
        assert list_undecidable_subjects(full_site) == list_undecidable_subjects(voter_site) == []

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


async def fill_disk_and_stop_trainers(study, full_index=0):
    """Leave the site at `full_index` without the newest model, and no merge in progress."""
    await wait_for_more_rounds(study, 6)
    full_site = study.sites[full_index]
    full_site.disk.capacity_bytes = full_site.disk.get_used_bytes()
    await wait_for_more_rounds(study, 3)
    stop_trainers(study)
    await asyncio.sleep(30)
    study.is_healed = True


def test_full_peer_votes_for_a_retention_policy_after_another_site_reboots():
    async def run_scenario(study):
        await fill_disk_and_stop_trainers(study)
        rebooted_site = study.sites[2]
        rebooted_site.stop_process(loses_power=False)
        await asyncio.sleep(30)
        earlier_change = asyncio.ensure_future(apply_change(study, SetSettings({"round_interval_seconds": 5.0})))
        await asyncio.sleep(30)
        rebooted_site.disk.marker = b""
        study.start_site(rebooted_site)
        await asyncio.sleep(30)
        change = asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 1})))
        await wait_until(study, lambda: change.done() and earlier_change.done(), "both changes")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


@pytest.mark.parametrize("is_secure", [False, True], ids=["plain", "secure"])
def test_rounds_continue_with_a_full_disk_after_another_site_is_wiped(is_secure):
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        wiped_site = study.sites[-1]
        for site in study.sites[: len(study.sites) // 2]:
            site.disk.capacity_bytes = site.disk.get_used_bytes()
        await wait_for_more_rounds(study, 3)
        await asyncio.sleep(1)
        wipe_site(study, wiped_site)
        await wait_until(study, lambda: wiped_site.peer, "the start")
        # The download of older models takes several rounds in a real study.
        wiped_site.peer.model_handover.may_claim_incarnation = lambda incarnation: False
        await asyncio.sleep(30)
        del wiped_site.peer.model_handover.may_claim_incarnation
        study.is_healed = True
        await wait_for_more_rounds(study, 3)
        assert wiped_site.peer.replica.voter.is_trusted

    assert_scenario_passes(run_scenario, 5 if is_secure else 3, parameter_count=150_000, secure_aggregation=is_secure)


@pytest.mark.parametrize("full_index", [0, 1, 2])
@pytest.mark.parametrize("offset", [1, 2])
def test_change_that_is_due_after_an_undetected_failure_does_not_block_a_retention_policy(full_index, offset):
    async def run_scenario(study):
        await fill_disk_and_stop_trainers(study, full_index)
        await apply_change(study, SetSettings({"round_interval_seconds": 10.0}))
        earlier_change = asyncio.ensure_future(apply_change(study, SetSettings({"round_interval_seconds": 5.0})))
        failed_site = study.sites[full_index - offset]
        peer = failed_site.peer
        await wait_until(study, lambda: peer.pending.approved, "the approval")
        await asyncio.sleep(peer.replica.clock.deadline - peer.now - 0.5)
        assert not earlier_change.done()
        failed_site.stop_process(loses_power=True)
        await asyncio.sleep(30)
        change = asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 1})))
        await wait_until(study, lambda: change.done() and earlier_change.done(), "both changes")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


def test_merge_that_is_sealed_after_an_undetected_failure_does_not_block_a_retention_policy():
    async def run_scenario(study):
        await wait_for_more_rounds(study, 6)
        full_site = study.sites[0]
        full_site.disk.capacity_bytes = full_site.disk.get_used_bytes()
        await wait_for_more_rounds(study, 3)
        failed_site = next(site for site in study.sites[1:] if site.key != study.checker.state.next_leader)
        await asyncio.sleep(1)
        peer = failed_site.peer
        await asyncio.sleep(peer.replica.clock.deadline - peer.now - 0.2)
        assert peer.create_status().merge_result
        failed_site.stop_process(loses_power=True)
        study.is_healed = True
        await asyncio.sleep(30)
        change = asyncio.ensure_future(apply_change(study, SetSettings({"retention.keep_last": 1})))
        await wait_until(study, change.done, "the change")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


def test_undecided_merge_on_a_full_disk_commits_when_the_absent_site_returns_rebooted():
    async def run_scenario(study):
        change = await stop_site_after_a_vote(study)
        await asyncio.sleep(30)
        study.sites[1].disk.marker = b""
        study.start_site(study.sites[1])
        await wait_until(study, change.done, "the change")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


@pytest.mark.xfail(strict=True, reason="a wiped disk votes only after a decision, which must follow the voted merge")
def test_undecided_merge_on_a_full_disk_commits_when_the_absent_site_returns_wiped():
    async def run_scenario(study):
        change = await stop_site_after_a_vote(study)
        wipe_site(study, study.sites[1])
        await wait_until(study, change.done, "the change")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)


def test_undecided_merge_on_a_full_disk_keeps_its_warning_when_the_absent_site_returns_wiped():
    async def run_scenario(study):
        full_site, wiped_site, voter_site = study.sites
        change = await stop_site_after_a_vote(study)
        wipe_site(study, wiped_site)
        await asyncio.sleep(60)
        for _ in range(30):
            await asyncio.sleep(1)
            assert list_undecidable_subjects(voter_site) == [[full_site.name]]
        full_site.disk.capacity_bytes += create_view(full_site.peer).model_bytes + FREE_SPACE_MARGIN_BYTES
        await wait_until(study, change.done, "the change")

    assert_scenario_passes(run_scenario, 3, parameter_count=150_000)
