"""Kills, power losses, wipes and restores of a consortium's site, at a random time or between two of its writes."""

import asyncio
import logging
import random

from simulator.consortium.ledgers import Ledgers
from simulator.consortium.machine import Backup, Machine

logger = logging.getLogger(__name__)

CRASH_KINDS = "kill", "power_loss"
LOSS_KINDS = "wipe", "wipe_consortium", "wipe_studies", "wipe_study", "restore", "undeclared_restore", "snapshot"
_MAX_DELAY_SECONDS = 3.0


async def inject_fault(ledgers: Ledgers, machine: Machine, kind: str, backup: Backup, generator: random.Random) -> None:
    """Return once the machine has been started again."""
    remaining_count = generator.choice((generator.randint(1, 12), generator.randint(1, 80), -1))
    loses_power, stop_event = kind != "kill", asyncio.Event()

    def stop_machine() -> None:
        machine.on_write = lambda: None
        if not stop_event.is_set():
            logger.info("%s of %s", kind, machine.name)
            machine.stop_process(loses_power=loses_power)
            stop_event.set()

    def count_write() -> None:
        nonlocal remaining_count
        if not (remaining_count := remaining_count - 1):
            ledgers.counters["faults between two writes"] += 1
            stop_machine()

    machine.on_write = count_write
    timer = machine.loop.call_later(_MAX_DELAY_SECONDS * generator.random() ** 2 + (remaining_count > 0), stop_machine)
    await stop_event.wait()
    timer.cancel()
    ledgers.counters[f"faults: {kind}"] += 1
    await asyncio.sleep(generator.choice((0.05, 1, 4, 14)) * generator.random())
    if kind in ("restore", "undeclared_restore", "snapshot"):
        machine.restore_backup(backup, is_snapshot=kind == "snapshot")
        machine.is_restored |= kind == "restore"
    elif kind in LOSS_KINDS:
        study_paths = sorted(machine.path.glob("studies/*"))
        paths = {
            "wipe": [machine.path, *study_paths],
            "wipe_consortium": [machine.path],
            "wipe_studies": study_paths,
            "wipe_study": generator.sample(study_paths, min(1, len(study_paths))),
        }[kind]
        machine.wipe_directories(paths)
    if kind in LOSS_KINDS:
        ledgers.damaged_machines.append(machine)
        for ledger in ledgers.by_name.values():
            if not kind.startswith("wipe") or ledger.sites[machine].path in paths:
                ledger.record_loss(machine)
    logger.info("starting %s", machine.name)
    machine.start_process()
