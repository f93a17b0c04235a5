import asyncio
import contextlib
import threading

import pytest

from swarmledger import tuning
from swarmledger.runtime.threads import ThreadRuntime


def test_only_jobs_without_file_data_run_on_the_event_loop():
    with contextlib.closing(ThreadRuntime()) as runtime:
        assert asyncio.run(runtime.run_compute(0, threading.get_ident)) == threading.get_ident()
        thread_id = asyncio.run(runtime.run_compute(1, threading.get_ident))
        assert thread_id != threading.get_ident()


@pytest.mark.parametrize(("core_count", "model_bytes", "thread_count"), [(32, 0, 3), (32, 2**31, 6), (4, 2**31, 3)])
def test_compute_jobs_run_concurrently(core_count, model_bytes, thread_count, monkeypatch):
    monkeypatch.setattr("os.cpu_count", lambda: core_count)
    barrier = threading.Barrier(thread_count, timeout=30)

    async def run_jobs():
        jobs = [runtime.run_compute(tuning.WORK_BATCH_BYTES, barrier.wait) for _ in range(thread_count)]
        return await asyncio.gather(*jobs)

    with contextlib.closing(ThreadRuntime()) as runtime:
        runtime.add_compute_threads(model_bytes)
        assert sorted(asyncio.run(run_jobs())) == list(range(thread_count))


def test_read_runs_while_all_compute_threads_are_blocked():
    async def run_jobs(runtime):
        is_released = threading.Event()
        jobs = [runtime.run_compute(1, lambda: is_released.wait(10)) for _ in range(runtime.thread_count)]
        return await asyncio.gather(*jobs, runtime.run_read(1, is_released.set))

    with contextlib.closing(ThreadRuntime()) as runtime:
        assert all(asyncio.run(run_jobs(runtime))[:-1])
