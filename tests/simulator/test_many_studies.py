"""Several studies share each site's link. All times are virtual, and each scenario has its own process."""

import multiprocessing
import statistics
from concurrent.futures import ProcessPoolExecutor

import pytest

from benchmarks.simulated_studies import BYTES_PER_SECOND, measure_concurrent, measure_mixed
from simulator.loop import VirtualLoop
from simulator.shared_links import SharedSites

pytestmark = pytest.mark.slow

SITE_COUNT = 8


def simulate_scenario(measure_scenario, *arguments):
    loop, results = VirtualLoop(), []

    async def run_scenario():
        results.append(await measure_scenario(SharedSites(loop, SITE_COUNT, BYTES_PER_SECOND), SITE_COUNT, *arguments))

    loop.run_simulation(run_scenario())
    return results[0]


def run_in_process(*arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        return executor.submit(simulate_scenario, *arguments).result()


def test_studies_that_close_at_once_fill_the_link_and_share_it_equally():
    result = run_in_process(measure_concurrent, 4, 2_000_000, 1)
    assert result["inclusion"] == 1
    assert min(result["first_commit_ratios"]) > 0.9 and max(result["last_commit_ratios"]) < 1.2


def test_small_study_does_not_queue_behind_a_large_one():
    result = run_in_process(measure_mixed, 12_000_000)
    assert result["inclusion"] == 1
    assert statistics.median(result["shared_ratios"]) < 2.5
