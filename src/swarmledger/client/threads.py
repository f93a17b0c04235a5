"""Threads for work that releases the GIL. A ThreadPoolExecutor refuses work once the main thread has returned."""

import collections
import contextlib
import os
import threading
from collections.abc import Callable, Iterable
from typing import TypeVar

# More threads gain nothing, because the memory's bandwidth is then the limit.
_MAX_THREAD_COUNT = 16

Item = TypeVar("Item")


def count_usable_cores() -> int:
    core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
    return min(core_count, _MAX_THREAD_COUNT)


def run_in_threads(function: Callable[[Item], object], items: Iterable[Item], thread_count: int) -> None:
    """Call `function` for each item, on the calling thread and others. An error skips the remaining items."""
    pending_items = collections.deque(items)
    errors: list[Exception] = []

    def process_items() -> None:
        while True:
            try:
                item = pending_items.popleft()
            except IndexError:
                return
            try:
                function(item)
            except Exception as error:
                errors.append(error)
                pending_items.clear()

    with contextlib.ExitStack() as stack:
        for _ in range(min(thread_count, len(pending_items)) - 1):
            thread = threading.Thread(target=process_items, daemon=True)
            thread.start()
            stack.callback(thread.join)
        stack.callback(pending_items.clear)
        process_items()
    if errors:
        raise errors.pop()
