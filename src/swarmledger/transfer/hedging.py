"""Runs one hedged request (`protocol/hedging.py`) as a coroutine."""

import asyncio
import random
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from swarmledger import tuning
from swarmledger.ledger.signing import Key
from swarmledger.protocol.hedging import compute_hedge_time
from swarmledger.runtime.tasks import wait_for_futures
from swarmledger.transport.rpc import RpcError

ReplyT = TypeVar("ReplyT")


async def call_any_source(
    call_source: Callable[[Key], Coroutine[Any, Any, ReplyT]],
    list_sources: Callable[[], Sequence[Key]],
    expected_seconds: float,
    generator: random.Random,
) -> ReplyT:
    """Return the first result of `call_source`, and cancel the other calls. It runs until a call succeeds.

    After an `RpcError` another source is called at once, and the failed one not before the next scheduler tick.
    """
    get_time = asyncio.get_running_loop().time
    calls: dict[asyncio.Task[ReplyT], tuple[Key, float]] = {}
    failed_sources: set[Key] = set()
    try:
        while True:
            excluded_sources = failed_sources.union(source for source, _ in calls.values())
            sources = [source for source in list_sources() if source not in excluded_sources]
            start_times = [started_at for _, started_at in calls.values()]
            if sources and get_time() >= compute_hedge_time(start_times, expected_seconds):
                source = generator.choice(sources)
                calls[asyncio.create_task(call_source(source))] = source, get_time()
            if calls:
                await wait_for_futures(
                    calls, timeout_seconds=tuning.SCHEDULER_TICK_SECONDS, return_when=asyncio.FIRST_COMPLETED
                )
            else:
                await asyncio.sleep(tuning.SCHEDULER_TICK_SECONDS)
            finished_calls = [task for task in calls if task.done()]
            if not finished_calls and not sources:
                failed_sources.clear()
            for task in finished_calls:
                source, _ = calls.pop(task)
                if not isinstance(task.exception(), RpcError):
                    return task.result()
                failed_sources.add(source)
    finally:
        for task in calls:
            if not task.cancel() and not task.cancelled():
                # Retrieving the exception of an unused call keeps asyncio from logging it.
                task.exception()
