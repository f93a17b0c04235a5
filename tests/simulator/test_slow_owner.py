"""An owner with 70% of the others' link rate has a full share. All times are virtual."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from benchmarks.simulated_links import parse_options, run_rounds
from simulator.loop import VirtualLoop
from swarmledger import tuning

OPTIONS = "--link-mbit 5x4,1x2.8,10x1.2 --parameters 1100000 --round-trip-ms 50 --interval 80 --rounds 1"


def simulate_round():
    # The measured ratio is near the default threshold, so the size of any message could decide the initial share.
    tuning.SIMILAR_RATE_RATIO = 0.5
    loop, results = VirtualLoop(), []

    async def record_results():
        results.extend(
            [result async for result in run_rounds(loop, parse_options([*OPTIONS.split(), "--stragglers=0.1"]))]
        )

    loop.run_simulation(record_results())
    return results[0]


def test_last_chunks_of_a_slower_owner_move():
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        result = executor.submit(simulate_round).result()
    assert (result["merged_count"], result["owner_count"]) == (14, 5)
    # With all six owners, the commit takes 4.0 s.
    assert result["commit_seconds"] < 3
