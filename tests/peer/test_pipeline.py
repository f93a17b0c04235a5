import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from swarmledger.runtime.pipeline import MAX_JOB_COUNT, OrderedConsumer, run_pipeline


async def collect_results(run_job, job_count):
    async def iterate_jobs():
        for index in range(job_count):
            yield run_job(index)

    return [result async for result in run_pipeline(iterate_jobs())]


def test_results_keep_their_order_and_few_jobs_run_at_once():
    running, running_counts = set(), []

    async def run_job(index):
        running.add(index)
        running_counts.append(len(running))
        for _ in range(20 - index):
            await asyncio.sleep(0)
        running.remove(index)
        return index

    assert asyncio.run(collect_results(run_job, 20)) == list(range(20))
    assert max(running_counts) == MAX_JOB_COUNT


def test_first_error_is_raised_after_the_started_jobs_end():
    ended = []

    async def run_job(index):
        for _ in range(10 * index):
            await asyncio.sleep(0)
        ended.append(index)
        raise ValueError(f"job {index}")

    with pytest.raises(ValueError, match="job 0"):
        asyncio.run(collect_results(run_job, 20))
    assert ended == list(range(MAX_JOB_COUNT))


def test_threads_consume_every_item_in_order_with_a_bounded_queue():
    items = []
    lags = []
    consumer = OrderedConsumer(items.extend, max_item_count=4)
    numbers = iter(range(5000))
    lock = threading.Lock()

    def add_and_consume(_):
        with lock:
            consumer.add_item(number := next(numbers))
            lags.append(number - len(items))
        consumer.consume_items()

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add_and_consume, range(5000)))
    assert items == list(range(5000))
    assert max(lags) < 4
