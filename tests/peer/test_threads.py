import asyncio
import contextlib
import threading

from swarmledger import tuning
from swarmledger.runtime.threads import COMPUTE_THREAD_COUNT, ThreadRuntime


def test_only_jobs_without_file_data_run_on_the_event_loop():
    with contextlib.closing(ThreadRuntime()) as runtime:
        assert asyncio.run(runtime.run_compute(0, threading.get_ident)) == threading.get_ident()
        thread_id = asyncio.run(runtime.run_compute(1, threading.get_ident))
        assert thread_id != threading.get_ident()


def test_compute_jobs_run_concurrently():
    barrier = threading.Barrier(COMPUTE_THREAD_COUNT, timeout=30)

    async def run_jobs():
        jobs = [runtime.run_compute(tuning.WORK_BATCH_BYTES, barrier.wait) for _ in range(COMPUTE_THREAD_COUNT)]
        return await asyncio.gather(*jobs)

    with contextlib.closing(ThreadRuntime()) as runtime:
        assert sorted(asyncio.run(run_jobs())) == list(range(COMPUTE_THREAD_COUNT))
