"""The record through which a peer's parts start work, read the time and report changes."""

from collections.abc import Callable
from typing import NamedTuple

from swarmledger.runtime.tasks import Job, Tasks
from swarmledger.runtime.threads import Runtime


class TaskContext(NamedTuple):
    """It gives access to no state of the peer, so that each part still names the parts that it depends on."""

    runtime: Runtime
    tasks: Tasks
    on_change: Callable[[], None]
    """Schedules the peer's next step. A part calls it after changing anything that the step reads."""
    get_timeout_seconds: Callable[[], float]
    """Returns the current failure timeout."""

    def get_time(self) -> float:
        """Return the event loop's monotonic time."""
        return self.tasks.loop.time()

    def create_job(self) -> Job:
        """Return a job whose end schedules a step."""
        return Job(self.tasks, self.on_change)
