"""Runs one schedule. The tasks of dead peers are never finalized, so use a new OS process for each run."""

import asyncio
import collections
import dataclasses
import gc
import logging
import sys
import traceback
from collections.abc import Awaitable, Callable

from simulator.compute_faults import skip_needless_self_tests
from simulator.faults import FaultInjector, restore_founders
from simulator.loop import START_TIME, Violation, VirtualLoop, get_current_process
from simulator.operators import confirm_disks, run_planned_change
from simulator.progress import ProgressChecker
from simulator.requests import FIRST_REQUEST_SEED, SettingsOperators
from simulator.retention import check_retention
from simulator.schedule import Schedule, create_schedule
from simulator.study import Study
from swarmledger import tuning
from swarmledger.ledger import keep_best

logger = logging.getLogger(__name__)

Scenario = Callable[[Study], Awaitable[None]]


@dataclasses.dataclass(frozen=True)
class Result:
    """`invariant` is None if the schedule passed. Equal checksums mean that the same frames were sent."""

    seed: int
    invariant: str | None
    message: str
    checksum: int
    counters: collections.Counter[str]


def run_seed(seed: int, should_log: bool = False) -> Result:
    return run_scenario(create_schedule(seed), _run_schedule, should_log)


def run_scenario(schedule: Schedule, scenario: Scenario, should_log: bool = False) -> Result:
    """Start the founders of `schedule`, and check the invariants until `scenario` returns."""
    # A collection finalizes objects at a moment that depends on earlier allocations.
    gc.disable()
    skip_needless_self_tests()
    loop = VirtualLoop()
    configure_logging(loop, should_log)
    # With the documented timeouts, the product's own constants are checked.
    if schedule.score_timeout_merges != Schedule.score_timeout_merges:
        keep_best.SCORE_TIMEOUT_MERGES, keep_best.MAX_SCORE_TIMEOUT_MERGES = schedule.score_timeout_merges
    if schedule.scratch_memory_bytes is not None:
        tuning.SCRATCH_MEMORY_BYTES = schedule.scratch_memory_bytes
    if schedule.seed % 2:
        tuning.EARLY_DISTANCE_BYTES = 1
    if schedule.has_small_input_backups:
        tuning.MIN_INPUT_BACKUP_GROUP_SIZE = 2
    if schedule.checkpoint_round_count is not None:
        tuning.CHECKPOINT_ROUND_COUNT, tuning.MAX_ENTRY_REPLY_BYTES = schedule.checkpoint_round_count, 1
        # Faults then also hit peers that lack old entries.
        tuning.ENTRY_BACKFILL_DUTY_CYCLE = 0.03
    study, invariant, message = Study(loop, schedule), None, ""
    try:
        loop.run_simulation(_run_study(study, scenario))
    except Violation as violation:
        invariant, message = violation.invariant, str(violation)
    except Exception as error:
        invariant, message = f"exception_{type(error).__name__}", traceback.format_exc()
    counters = study.checker.counters
    counters["virtual seconds"] = round(loop.now - START_TIME)
    return Result(schedule.seed, invariant, message, study.fabric.checksum, counters)


async def _run_study(study: Study, scenario: Scenario) -> None:
    logger.info("%s", study.schedule)
    for site in study.active_sites:
        study.start_site(site)
    await scenario(study)
    check_retention(study.checker, study.schedule.score_timeout_merges)


async def _run_schedule(study: Study) -> None:
    simulator = get_current_process()
    backups = {site: site.disk.copy_files() for site in study.active_sites}
    changes = [study.loop.start_task(simulator, run_planned_change(study, item)) for item in study.schedule.changes]
    study.loop.start_task(simulator, confirm_disks(study))
    operators = SettingsOperators(study)
    if study.schedule.seed >= FIRST_REQUEST_SEED:
        changes += [study.loop.start_task(simulator, operators.run_operator(site)) for site in study.sites]
    await asyncio.gather(*(FaultInjector(study, fault).run_fault() for fault in study.schedule.faults))
    logger.info("all faults have ended")
    study.is_healed = True
    await ProgressChecker(study).check_progress(changes)
    await operators.check_requests()
    if study.checker.history.membership_rounds:
        await restore_founders(study, backups)


def configure_logging(loop: VirtualLoop, should_log: bool) -> None:
    def add_origin(record: logging.LogRecord) -> bool:
        record.origin = f"{loop.now - START_TIME:10.4f} {get_current_process().name}"
        return True

    handler = logging.StreamHandler(sys.stdout)
    handler.addFilter(add_origin)
    level = logging.DEBUG if should_log else logging.CRITICAL
    logging.basicConfig(format="%(origin)s %(message)s", level=level, handlers=[handler], force=True)
