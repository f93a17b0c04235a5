"""Measure in the simulator how long an idle study takes to notice a failure, at random instants.

  python -m benchmarks.detection_times --members 9 --runs 40

Each line has the mean and the worst virtual seconds of one fault. For a failed member, that is the time until the
leader treats it as offline. For a failed leader, it is the time until another member leads.
"""

import argparse
import asyncio
import dataclasses
import functools
import random
import statistics

from benchmarks.report import print_json
from simulator.runner import run_simulations
from simulator.schedule import Schedule, create_scripted_schedule
from simulator.simulation import run_scenario
from simulator.site import Site
from simulator.study import Study

FAULTS = ("kill", "pause", "cut", "stalled_link")
_MAX_CLOCK_OFFSET_SECONDS = 5.0
_START_SECONDS = 12.0
_GOLDEN_RATIO = (1 + 5**0.5) / 2


def _inject_fault(study: Study, fault: str, victim: Site, observer: Site) -> None:
    if fault == "kill":
        victim.stop_process(loses_power=False)
    elif fault == "pause":
        victim.process.is_paused = True
    else:
        others = study.sites if fault == "cut" else [observer]
        study.fabric.block_paths(
            [path for site in others for path in ((victim.host, site.host), (site.host, victim.host))]
        )


async def measure_detection(study: Study, fault: str, role: str, has_synchronized_clocks: bool) -> float:
    """Return the seconds from `fault` at the "leader" or at a "member" until it is detected."""
    generator = random.Random(study.schedule.seed)
    for site in study.sites:
        offset_seconds = generator.uniform(0, _MAX_CLOCK_OFFSET_SECONDS)
        site.hardware.clock_offset_seconds = 0.0 if has_synchronized_clocks else offset_seconds
    await asyncio.sleep(_START_SECONDS)
    # Multiples of the golden ratio spread consecutive seeds evenly over a heartbeat interval.
    phase = study.schedule.seed * _GOLDEN_RATIO % 1
    await asyncio.sleep(phase * study.sites[0].peer.replica.detector.heartbeat_seconds)
    (leader,) = [site for site in study.sites if site.peer.replica.election.leadership]
    others = [site for site in study.sites if site is not leader]
    victim = leader if role == "leader" else generator.choice(others)
    observer = generator.choice([site for site in others if site.key in victim.peer.links.by_key])
    _inject_fault(study, fault, victim, observer)
    started_at = study.loop.now

    def is_detected() -> bool:
        if fault == "stalled_link":
            return not observer.peer.links.by_key[victim.key].is_live
        if role == "leader":
            return any(site.peer.replica.election.leadership for site in others)
        return victim.key not in leader.peer.replica.detector.online

    await study.wait_until(is_detected)
    return study.loop.now - started_at


def create_idle_schedule(seed: int, member_count: int, **settings: object) -> Schedule:
    return create_scripted_schedule(seed, member_count, {"name": "idle", "round_interval_seconds": 600.0} | settings)


def _run_measurement(schedule: Schedule, fault: str, role: str, has_synchronized_clocks: bool) -> object:
    async def run_fault(study: Study) -> None:
        seconds = await measure_detection(study, fault, role, has_synchronized_clocks)
        study.checker.counters["milliseconds"] = round(1000 * seconds)

    return run_scenario(schedule, run_fault)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--members", type=int, default=9)
    parser.add_argument("--max-group-size", type=int, default=64)
    parser.add_argument("--runs", type=int, default=40)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--unsynchronized", action="store_true", help="Offset the sites' wall clocks.")
    options = parser.parse_args()
    schedule = create_idle_schedule(0, options.members, max_group_size=options.max_group_size)
    for fault in FAULTS:
        for role in ("member",) if fault == "stalled_link" else ("member", "leader"):
            schedules = [dataclasses.replace(schedule, seed=seed) for seed in range(options.runs)]
            run = functools.partial(
                _run_measurement, fault=fault, role=role, has_synchronized_clocks=not options.unsynchronized
            )
            results = list(run_simulations([functools.partial(run, item) for item in schedules], options.jobs))
            if failure := next((result for result in results if result.invariant), None):
                raise SystemExit(f"seed {failure.seed} failed: {failure.invariant}: {failure.message}")
            seconds = [result.counters["milliseconds"] / 1000 for result in results]
            print_json({"fault": fault, "role": role, "mean": statistics.mean(seconds), "worst": max(seconds)})


if __name__ == "__main__":
    main()
