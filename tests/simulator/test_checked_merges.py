"""One faulty machine changes no committed bit. The simulator compares every committed model with the reference."""

import asyncio
import contextlib
import ctypes
import functools
import itertools
import math

import numpy as np
import pytest

from harness.compute_faults import BIT_FLIP_KINDS, WRONG_KERNEL_KINDS
from simulator.compute_faults import inject_compute_fault, is_fault_pending
from simulator.loop import get_current_process
from simulator.stalling_faults import inject_stalling_fault
from swarmledger import tuning
from swarmledger.api.warnings import find_warnings
from swarmledger.merge import native
from swarmledger.peer.view import create_view
from swarmledger.planning.mismatches import MismatchHandler
from swarmledger.round.checks import self_test
from swarmledger.round.reduce import PlainReducer
from swarmledger.round.secure.update import MaskedUpdate
from tests.simulator.scenarios import (
    assert_scenario_passes,
    get_latest_entry,
    wait_for_full_round,
    wait_for_more_rounds,
    wait_until,
)

STUDIES = {
    "lossless": {"founder_count": 4},
    "median": {"founder_count": 3, "merge": "median"},
    "int4": {"founder_count": 3, "compression": "int4", "merge": "clipped_mean", "clip_distance": 20.0},
    "groups": {"founder_count": 8, "compression": "int8", "max_group_size": 2},
    "secure": {"founder_count": 5, "secure_aggregation": True},
}
FURTHER_STUDIES = {
    "clipped": {"founder_count": 3, "merge": "clipped_mean", "clip_distance": 20.0},
    "int2": {"founder_count": 3, "compression": "int2"},
    "secure_int2": {"founder_count": 5, "secure_aggregation": True, "compression": "int2"},
    "secure_groups": {"founder_count": 12, "secure_aggregation": True, "max_group_size": 8},
}
# The median has no native sum.
WRONG_KERNEL_CASES = [
    pytest.param(*case, marks=[pytest.mark.slow] * ("groups" in case[0]))
    for case in itertools.product(STUDIES | FURTHER_STUDIES, WRONG_KERNEL_KINDS)
    if case != ("median", "sum_kernel")
]


def list_faulty_names(study):
    members = study.checker.state.members
    return {members[index].name for entry in study.checker.entries.values() for index in entry.faulty_members}


def assert_only_site_is_named(study, faulty_site):
    assert list_faulty_names(study) == {faulty_site.name}
    for site in study.sites:
        alerts = [alert for alert in find_warnings(create_view(site.peer)) if alert.code == "merge_mismatch"]
        assert [alert.subjects for alert in alerts] == [[faulty_site.name]]


def get_owner_weight(study, site):
    return study.checker.state.owner_weights[study.checker.state.members.indices[site.key]]


def corrupt_sums(study, site, value):
    """Make the native and the NumPy sums of `site` equally wrong, which none of its own checks detects."""
    sum_inputs = PlainReducer.sum_inputs

    def compute_wrong_sum(reducer, index, inputs, base):
        sums = bytearray(sum_inputs(reducer, index, inputs, base))
        if study.get_current_site() is site:
            sums[-8:] = np.float64(value).tobytes()
        return sums

    def merge_in_two_operations(reducer, inputs, bases):
        sums = {index: reducer.sum_inputs(index, chunks, bases[index]) for index, chunks in inputs.items()}
        return {index: reducer.combine_sums(index, [data], bases[index]) for index, data in sums.items()}

    PlainReducer.sum_inputs, PlainReducer.merge_chunks = compute_wrong_sum, merge_in_two_operations
    PlainReducer.merge_natively = lambda *_: None


def corrupt_masks(site, wrong_indices):
    add_keystreams = native.batch.add_keystreams

    def add_wrong_keystreams(items, *arguments):
        add_keystreams(items, *arguments)
        for payload, index in items:
            if index in wrong_indices and get_current_process() is site.process:
                payload[len(payload) // 2] = (payload[len(payload) // 2] + 1) % 256

    native.batch.add_keystreams = add_wrong_keystreams


@pytest.mark.parametrize("study_name", STUDIES)
def test_bit_flip_in_each_stage_changes_no_model(study_name):
    async def run_scenario(study):
        site = study.sites[1]
        for kind in (*BIT_FLIP_KINDS, *["masked_sum"] * (study_name == "secure")):
            with inject_compute_fault(kind, site):
                await wait_until(study, lambda kind=kind: not is_fault_pending(kind, site), kind)
            await wait_for_more_rounds(study, 1)
        await wait_for_full_round(study)
        assert all(entry.updates for entry in study.checker.entries.values())
        assert_only_site_is_named(study, site)

    assert_scenario_passes(run_scenario, parameter_count=2000, **STUDIES[study_name])


@pytest.mark.parametrize("founder_count", [5, 7])
def test_bit_flip_in_a_mask_loses_no_secure_round(founder_count):
    """With 7 members, the pair masks are stored before the upload."""

    async def run_scenario(study):
        await wait_for_full_round(study)
        for site in study.sites:
            # A site that has had a mismatch compares all its masks with OpenSSL's, so each gets one flip.
            with inject_compute_fault("mask", site):
                await wait_until(study, lambda site=site: not is_fault_pending("mask", site), "the flip")
            await wait_for_more_rounds(study, 1)
            assert not study.checker.counters["excluded as sum_unrecoverable"]
        await wait_for_full_round(study)
        assert list_faulty_names(study) == {site.name for site in study.sites}

    assert_scenario_passes(run_scenario, founder_count, parameter_count=2000, secure_aggregation=True)


def test_bit_flip_between_the_encoding_and_the_masks_loses_no_secure_round():
    async def run_scenario(study):
        def flip_and_store(masked, payloads):
            if get_current_process() is site.process and 0 in payloads:
                MaskedUpdate.store_payloads = store_payloads
                payloads[0][5] ^= 4
            store_payloads(masked, payloads)

        await wait_for_full_round(study)
        site, store_payloads, MaskedUpdate.store_payloads = study.sites[1], MaskedUpdate.store_payloads, flip_and_store
        await wait_for_more_rounds(study, 3)
        assert all(entry.updates for entry in study.checker.entries.values())
        assert_only_site_is_named(study, site)

    assert_scenario_passes(run_scenario, parameter_count=2000, **STUDIES["secure"])


@pytest.mark.skipif(not native.HAS_BATCH_KERNELS, reason="needs the native mask kernel")
def test_mask_that_is_wrong_in_both_runs_makes_the_sum_unrecoverable():
    async def run_scenario(study):
        await wait_for_full_round(study)
        corrupt_masks(study.sites[1], wrong_indices := [6])
        while not study.checker.counters["excluded as sum_unrecoverable"]:
            assert study.checker.state.round < 6
            await wait_for_more_rounds(study, 1)
        wrong_indices.clear()
        await wait_for_full_round(study)

    assert_scenario_passes(run_scenario, parameter_count=2000, **STUDIES["secure"])


@pytest.mark.skipif(not native.HAS_BATCH_KERNELS, reason="needs the native mask kernel")
@pytest.mark.parametrize(("wrong_indices", "max_lost_count"), [(range(9, 10), 1), (range(9, 1000), 0)])
@pytest.mark.parametrize("founder_count", [5, 7])
def test_member_whose_mask_kernel_is_wrong_for_some_chunks_is_named(founder_count, wrong_indices, max_lost_count):
    """The self-test has fewer chunks, and passes. With 7 members, the pair masks are stored before the upload."""

    async def run_scenario(study):
        await wait_for_full_round(study)
        corrupt_masks(site := study.sites[1], wrong_indices)
        first_round = study.checker.state.round + 1
        await wait_for_more_rounds(study, 6, 120)
        entries = [study.checker.entries[first_round + offset] for offset in range(6)]
        assert sum(not entry.updates for entry in entries) <= max_lost_count
        assert all(len(entry.updates) == founder_count - 1 for entry in entries[3:])
        assert_only_site_is_named(study, site)

    assert_scenario_passes(run_scenario, founder_count, parameter_count=4000, secure_aggregation=True)


@pytest.mark.skipif(not native.HAS_BATCH_KERNELS, reason="needs the native mask kernel")
def test_wrong_mask_kernel_is_no_degraded_link():
    async def run_scenario(study):
        corrupt_masks(site := study.sites[1], range(9, 1000))
        await wait_for_more_rounds(study, 2)
        assert_only_site_is_named(study, site)
        assert not any(other.peer.data.health.list_degraded_members() for other in study.sites)

    assert_scenario_passes(run_scenario, 4, parameter_count=4000, secure_aggregation=True, round_interval_seconds=15.0)


@pytest.mark.parametrize(("study_name", "kind"), WRONG_KERNEL_CASES)
def test_member_with_a_wrong_kernel_is_named_in_its_first_round(study_name, kind):
    async def run_scenario(study):
        site = study.sites[1]
        await wait_for_full_round(study)
        await asyncio.sleep(0.05)
        with inject_compute_fault(kind, site):
            await wait_for_more_rounds(study, 1)
            assert list_faulty_names(study) == {site.name} and get_owner_weight(study, site) == 0
            entry = get_latest_entry(study)
            assert entry.updates and bool(entry.excluded) == ("encoding" in kind)

    assert_scenario_passes(run_scenario, parameter_count=2000, **(STUDIES | FURTHER_STUDIES)[study_name])


@pytest.mark.parametrize("kind", ["sum_kernel", "encoding_kernel"])
def test_deferred_sample_names_a_member_with_a_wrong_kernel(monkeypatch, kind):
    monkeypatch.setattr("swarmledger.round.checks.stage._MIN_DEFERRING_CHUNK_COUNT", 0)
    test_member_with_a_wrong_kernel_is_named_in_its_first_round("int2", kind)


@pytest.mark.parametrize("kind", ["sum_kernel", "encoding_kernel"])
@pytest.mark.parametrize("study_name", ["lossless", "groups", "secure"])
def test_member_with_a_wrong_kernel_owns_no_chunks_until_it_passes_the_self_test(study_name, kind):
    async def run_scenario(study):
        site = study.sites[1]
        await wait_for_full_round(study)
        await asyncio.sleep(0.05)
        with inject_compute_fault(kind, site):
            for _ in range(3):
                await wait_for_more_rounds(study, 1)
                entry = get_latest_entry(study)
                assert entry.faulty_members and len(entry.excluded) == (kind == "encoding_kernel")
                assert get_owner_weight(study, site) == 0
        await wait_until(study, lambda: get_owner_weight(study, site), "a passed self-test")
        await wait_for_more_rounds(study, 2)
        assert not get_latest_entry(study).faulty_members
        assert_only_site_is_named(study, site)

    assert_scenario_passes(run_scenario, parameter_count=2000, **STUDIES[study_name])


def test_fault_that_begins_inside_a_merge_and_passes_the_self_test_repeats_the_merge():
    async def run_scenario(study):
        site, merge_batches, bases = study.sites[1], native.kernels.merge_batches, []

        def merge_with_changed_divisor(batch):
            parameters = batch.parameters._replace(total_sample_count=batch.parameters.total_sample_count / 1.001)
            result, (wrong_chunks, *_) = merge_batches((batch, batch._replace(parameters=parameters)))
            for position, base in enumerate(map(bytes, batch.bases)):
                if wrong_chunks[position] and study.get_current_site() is site:
                    if base not in bases:
                        bases.append(base)
                    if bases.index(base) >= 6:
                        result[0][position] = wrong_chunks[position]
            return result

        tuning.WORK_BATCH_BYTES = 1024
        native.kernels.merge_batches = lambda batches: [*map(merge_with_changed_divisor, batches)]
        await wait_for_more_rounds(study, 1)
        assert list_faulty_names(study) == {site.name} and not get_latest_entry(study).excluded

    assert_scenario_passes(run_scenario, 3, parameter_count=20_000)


@pytest.mark.parametrize(
    ("is_crashing", "fault_position"),
    [(False, 8), (True, 0), (True, 8)],
    ids=["slow_after_a_late_fault", "crash_after_an_early_fault", "crash_after_a_late_fault"],
)
def test_wrong_chunks_of_an_owner_that_never_reaches_its_last_chunk_are_replaced(
    monkeypatch, is_crashing, fault_position
):
    """The leader moves the owner's last chunks, and the members keep those that they have gathered."""
    monkeypatch.setattr("swarmledger.round.merge.get_max_batch_bytes", lambda _: 1024)

    async def run_scenario(study):
        await wait_for_full_round(study)
        await asyncio.sleep(0.05)
        site = next(site for site in study.sites if site.key != study.checker.state.next_leader)
        runtime, faults = site.peer.data._services.context.runtime, contextlib.ExitStack()
        run_blocking = runtime.run_blocking

        async def delay_merge_job(function):
            if isinstance(function, functools.partial) and function.func.__name__ == "compute_batches":
                job_indices, owned_indices = function.args[0], site.peer.data.session._reducer.merge.summed_chunks
                if owned_indices[-1] in job_indices:
                    await asyncio.sleep(0.5)
                    last_job_started.set()
                    await asyncio.sleep(60)
                elif owned_indices[fault_position] in job_indices:
                    await asyncio.sleep(0.1 if fault_position else 0)
                    faults.enter_context(inject_compute_fault("shared_sum", site))
            return await run_blocking(function)

        runtime.run_blocking, last_job_started = delay_merge_job, asyncio.Event()
        with faults:
            if is_crashing:
                await wait_until(study, lambda: last_job_started.is_set() or list_faulty_names(study), "the last job")
                site.stop_process(loses_power=False)
            await wait_for_more_rounds(study, 1)
        assert is_crashing or list_faulty_names(study) == {site.name}

    assert_scenario_passes(run_scenario, 16 if is_crashing else 5, parameter_count=40_000 * (1 + 2 * is_crashing))


@pytest.mark.parametrize("job_seconds", [1e-5, 0.05], ids=["first_result", "last_result"])
def test_member_with_a_wrong_model_hash_is_named(job_seconds):
    async def run_scenario(study):
        site = study.sites[1]
        site.hardware.job_seconds = job_seconds
        await wait_for_full_round(study)
        with inject_stalling_fault("wrong_hash", site):
            await wait_for_more_rounds(study, 1)
            await asyncio.sleep(1)
        await wait_for_more_rounds(study, 2)
        assert_only_site_is_named(study, site)

    assert_scenario_passes(run_scenario, 5)


def test_failed_self_test_at_the_start_is_recorded():
    async def run_scenario(study):
        site = study.sites[1]
        self_test.run_self_test = lambda *_, **__: ["int2 mean"] * (study.get_current_site() is site)
        site.stop_process(loses_power=False)
        study.start_site(site)
        await wait_for_more_rounds(study, 2)
        assert get_owner_weight(study, site) == 0
        assert_only_site_is_named(study, site)

    assert_scenario_passes(run_scenario, 3)


@pytest.mark.parametrize("value", [1e30, math.inf, math.nan])
def test_owner_of_an_impossible_chunk_is_replaced(value):
    async def run_scenario(study):
        corrupt_sums(study, study.sites[1], value)
        await wait_for_more_rounds(study, 3)
        assert not get_latest_entry(study).excluded
        assert_only_site_is_named(study, study.sites[1])

    assert_scenario_passes(run_scenario, 4, parameter_count=2000)


@pytest.mark.parametrize("value", [1e30, math.inf])
def test_impossible_model_gets_no_vote_although_the_leader_proposes_it(value):
    async def run_scenario(study):
        def is_proposed():
            directives = (site.peer.replica.election.directive for site in study.sites if site.peer)
            return any(directive and directive.entry for directive in directives)

        corrupt_sums(study, study.sites[1], value)
        MismatchHandler.select_results = lambda handler: handler._table.results
        await wait_until(study, is_proposed, "a proposed entry")
        await asyncio.sleep(3)
        assert study.checker.state.round == 0
        assert not any(site.peer.replica.voter.current.accepted_entry for site in study.sites)

    assert_scenario_passes(run_scenario, 4, parameter_count=2000)


def test_member_whose_header_changes_in_memory_is_named_and_keeps_up():
    async def run_scenario(study):
        site = study.sites[1]
        await wait_for_full_round(study)
        address = np.frombuffer(site.peer.layout.header, np.uint8).ctypes.data
        ctypes.c_ubyte.from_address(address + 10).value ^= 1
        await wait_for_more_rounds(study, 2)
        await wait_for_full_round(study)
        assert_only_site_is_named(study, site)

    assert_scenario_passes(run_scenario, 3)
