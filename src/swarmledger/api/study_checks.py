"""Runs the suspended studies of a consortium's site in turn, because only a running peer finds a fault of its disk.

Each study runs once after every start of the process, which may follow a reboot, a restore or a changed setting. The
scrub then reads the copies of one study after another, at the rate of a single running study.
"""

import asyncio
from collections.abc import Mapping

from swarmledger.api.study_runner import StudyRunner
from swarmledger.peer.peer import Peer

MIN_SCRUB_INTERVAL_SECONDS = 300.0
_CONCURRENT_START_COUNT = 4
_START_SECONDS = 5.0
"""A study that needs the other members stays running, and delays the next one by at most this."""


async def check_suspended_studies(runners: Mapping[str, StudyRunner], root: Peer) -> None:
    while True:
        unchecked_runners = [runner for runner in runners.values() if not runner.is_checked]
        await asyncio.gather(*(_start_studies(unchecked_runners) for _ in range(_CONCURRENT_START_COUNT)))
        await asyncio.sleep(MIN_SCRUB_INTERVAL_SECONDS)
        # In a fixed order, a process that restarts often would never reach the last studies.
        for name in root.runtime.random.sample(sorted(runners), len(runners)):
            if (runner := runners.get(name)) is not None and runner.is_suspended:
                runner.resume_passively(is_scrub_due=True)
                await asyncio.sleep(MIN_SCRUB_INTERVAL_SECONDS)
                await asyncio.sleep(max(0, runner.scrub_seconds - MIN_SCRUB_INTERVAL_SECONDS))


async def _start_studies(runners: list[StudyRunner]) -> None:
    """Take the studies from `runners`, which the other callers share."""
    while runners:
        if not (runner := runners.pop()).is_checked:
            runner.resume_passively()
            await runner.wait_for_suspension(_START_SECONDS)
