"""A cancelled task frees its files and buffers without a garbage collection."""

import asyncio
import gc
import weakref

from swarmledger.runtime.tasks import run_until_first


class Model:
    pass


def test_cancelled_task_frees_its_local_variables():
    """From Python 3.14 on, the frame of `asyncio.wait` refers to the current task."""

    async def use_model(model):
        await run_until_first(asyncio.sleep(3600))

    async def cancel_task():
        task, reference = asyncio.create_task(use_model(model := Model())), weakref.ref(model)
        await asyncio.sleep(0)
        task.cancel()
        del task, model
        for _ in range(5):
            await asyncio.sleep(0)
        return reference()

    gc.disable()
    try:
        assert asyncio.run(cancel_task()) is None
    finally:
        gc.enable()
