import asyncio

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


def test_items_are_consumed_in_order_when_jobs_overtake_each_other():
    items = []
    consumer = OrderedConsumer(items.append)
    for job in reversed([consumer.create_job(index) for index in range(3)]):
        job()
    assert items == [0, 1, 2]
