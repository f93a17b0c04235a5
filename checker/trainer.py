"""A site's use of the Python `Client`, which hands models and updates over through shared memory.

Every call makes one attempt, so that the history has each request's own answer.
"""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from checker.machine import HASH_PREFIX_LENGTH
from checker.site import Site
from checker.workload import Tensors, hash_model
from swarmledger.client.client import Client
from swarmledger.client.http import HttpStatusError, PeerUnreachableError
from swarmledger.client.task import Task

NO_ANSWER = 0
Result = TypeVar("Result")


class LibraryTrainer:
    def __init__(self, site: Site, record: Callable[..., None]) -> None:
        self.client, self.record = Client(site.path), record
        # A paused peer blocks only its own thread.
        self.executor = ThreadPoolExecutor(1)
        self.tasks: dict[int, Task] = {}
        """The last two tasks by round. The older one serves for a stale update."""

    async def run_blocking(self, function: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self.executor, function)

    async def fetch_task(self) -> None:
        try:
            task = await self.run_blocking(self.client.poll_task)
        except (HttpStatusError, PeerUnreachableError) as error:
            if isinstance(error, HttpStatusError) and error.status_code == 500:
                self.record("error", message=f"poll_task got 500: {error}")
            return
        if task is None:
            return
        model_hash = await self.run_blocking(lambda: hash_model(task.weights))
        self.record("model", round=task.round - 1, model_hash=model_hash[:HASH_PREFIX_LENGTH], is_from_library=True)
        previous_tasks = list(self.tasks.values())[-1:]
        for previous_task in previous_tasks:
            await self.release_weights(previous_task)
        self.tasks = {item.round: item for item in (*previous_tasks, task)}

    async def release_weights(self, task: Task) -> None:
        """The weights belong to the trainer: a later download does not change them, and a write reaches nobody."""
        if await self.run_blocking(lambda: hash_model(task.weights)) != task.base_model_hash:
            self.record("error", message=f"the weights of the task of round {task.round} changed after the download")
        for array in task.weights.values():
            array.fill(0)

    def find_current_task(self, round_number: int) -> Task | None:
        """Return the task of `round_number` if its weights are not released yet."""
        return next((task for task in list(self.tasks.values())[-1:] if task.round == round_number), None)

    async def submit_update(self, task: Task, tensors: Tensors, sample_count: int) -> tuple[int, dict[str, Any]]:
        """Return the status code and the fields of the response, as over plain HTTP."""
        try:
            outcome = await self.run_blocking(lambda: task.submit(tensors, sample_count, timeout_seconds=0))
        except HttpStatusError as error:
            if error.status_code == 500:
                self.record("error", message=f"Task.submit of round {task.round} got 500: {error}")
            return error.status_code, {"error": error.code}
        except PeerUnreachableError:
            return NO_ANSWER, {}
        if outcome.state == "excluded":
            return 409, {"error": outcome.reason}
        # The pool keeps a channel only after a transfer through it. No public call tells which path was taken.
        if self.client._connection.channels._idle_channels:
            self.record("shared_memory")
        return 202, {"update_hash": outcome.update_hash}
