"""The command line. The exit code is 0 for a pass, 1 for a violation or a vacuous run, and 2 if the checker failed."""

import argparse
import dataclasses
import json
import logging
import os
import shlex
import shutil
import sys
import tempfile
from pathlib import Path
from typing import Any

import uvloop

from checker.agent import (
    CHANGE_SCENARIOS,
    OPTIONAL_SCENARIOS,
    Batch,
    DiskReplacement,
    PauseWindow,
    Plan,
    SettingsChange,
    StopWindow,
    run_agent,
)
from checker.analysis import analyze_events
from checker.analysis.report import Report
from checker.consortium.agent import run_consortium_agent
from checker.consortium.analysis import analyze_consortium
from checker.consortium.faults import CONSORTIUM_SCENARIOS
from checker.disks import remove_markers
from checker.faults import LINK_SCENARIOS, PROCESS_SCENARIOS, STUDY_SCENARIOS
from checker.history import Event, find_histories, read_events
from checker.provisioning import provision_host
from checker.scoring import INITIAL_POLICY_LINES
from checker.settings import Settings, parse_settings
from harness import HarnessError
from harness.processes import raise_open_file_limit

ALL_SCENARIOS = (*PROCESS_SCENARIOS, *STUDY_SCENARIOS, *LINK_SCENARIOS, *CHANGE_SCENARIOS)
# The proxies share one core, and hold two file descriptors for each connection between two peers.
MAX_PROXIED_PEER_COUNT = 64


def parse_stop_window(text: str) -> StopWindow:
    start, duration, selection = text.split(":")
    if selection.endswith("%"):
        return StopWindow(float(start), float(duration), float(selection[:-1]) / 100)
    ranges = [part.split("-") for part in selection.split(",")]
    indices = [index for bounds in ranges for index in range(int(bounds[0]), int(bounds[-1]) + 1)]
    return StopWindow(float(start), float(duration), indices)


def parse_batch(text: str) -> Batch:
    start, join_count, leave_count = text.split(":")
    return Batch(float(start), int(join_count), int(leave_count))


def parse_settings_change(text: str) -> SettingsChange:
    start, line = text.split(":", 1)
    return SettingsChange(float(start), parse_settings(line))


def parse_pause_window(text: str) -> PauseWindow:
    start, duration = text.split(":")
    return PauseWindow(float(start), float(duration))


def parse_disk_replacement(text: str) -> DiskReplacement:
    start, batch_size = text.split(":")
    return DiskReplacement(float(start), int(batch_size))


def select_scenarios(text: str | None, peer_count: int) -> list[str]:
    """By default, select every scenario that a single machine can run with `peer_count` peers."""
    unavailable_names = LINK_SCENARIOS if peer_count > MAX_PROXIED_PEER_COUNT else ()
    if text is None:
        return [name for name in ALL_SCENARIOS if name not in unavailable_names]
    names = parse_scenarios(text, ALL_SCENARIOS + OPTIONAL_SCENARIOS)
    if refused_names := [name for name in names if name in unavailable_names]:
        raise HarnessError(f"--faults {','.join(refused_names)} needs at most {MAX_PROXIED_PEER_COUNT} --peers")
    return names


def parse_scenarios(text: str, allowed_names: tuple[str, ...]) -> list[str]:
    names = [name for name in text.split(",") if name]
    if unknown_names := set(names) - set(allowed_names):
        raise HarnessError(f"--faults has unknown names {sorted(unknown_names)}; choose from {','.join(allowed_names)}")
    return names


def build_parser() -> argparse.ArgumentParser:
    common = argparse.ArgumentParser(add_help=False)
    default_job_count = min(8, len(os.sched_getaffinity(0)))
    common.add_argument("--jobs", type=int, default=default_job_count, help="parallel commands and merges")
    study = argparse.ArgumentParser(add_help=False)
    study.add_argument("--peers", type=int, default=5, help="founders in the whole study")
    study.add_argument("--seed", type=int, default=1)
    study.add_argument("--parameters", type=int, default=50_000, help="float32 parameters of the model")
    study.add_argument("--interval", type=float, default=1.0, help="round_interval_seconds")
    study.add_argument(
        "--stragglers", type=float, default=0.1, help="fraction of submissions near or past the deadline"
    )
    study.add_argument("--bad-submissions", type=float, default=0.3, help="probability of one, per site and round")
    study.add_argument("--study", action="append", default=[], metavar="KEY=VALUE", help="a line of study.toml")
    study.add_argument("--outbound-only", type=int, default=0, metavar="N", help="every N-th site has no open port")
    study.add_argument("--base-port", type=int, default=10_000, help="the rendezvous; each site takes 3 more ports")
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--seconds", type=float, default=120, help="time under faults")
    load.add_argument("--fault-gap", type=float, default=0, help="additional seconds between scenarios")
    load.add_argument("--peer-command", type=shlex.split, help="replaces `swarmledger` for `run`")

    parser = argparse.ArgumentParser(prog="python -m checker", description="Check swarmledger's promises from outside.")
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", parents=[common, study, load], help="set up, record and analyze on this machine")
    run.add_argument(
        "--faults",
        help=f"any of {','.join(ALL_SCENARIOS)} (default: all of these that --peers allows), "
        f"and of {','.join(OPTIONAL_SCENARIOS)}",
    )
    run.add_argument("--directory", type=Path, help="keep sites and history here; default: only after a failure")
    run.add_argument("--lifecycle", action="store_true", help="grow from one founder, replace all disks and keys")
    run.add_argument("--scores", action="store_true", help="score every model, also late, and change the retention")
    run.add_argument("--studies", type=int, default=0, metavar="N", help="a consortium with up to N running studies")
    setup = commands.add_parser("setup", parents=[common, study], help="create one machine's sites")
    setup.add_argument("state_directory", type=Path)
    setup.add_argument("--hosts", required=True, metavar="H0,H1,...")
    setup.add_argument("--host-index", type=int, required=True)
    setup.add_argument("--spares", type=int, default=0, help="sites for --batch, in the whole study")
    agent = commands.add_parser("agent", parents=[common, load], help="run and record one machine's sites")
    agent.add_argument("state_directory", type=Path)
    agent.add_argument("record_directory", type=Path)
    agent.add_argument("--faults", default="", help=f"any of {','.join(PROCESS_SCENARIOS)}")
    agent.add_argument("--fault-sites", type=int, help="most local sites in one fault; default: a minority")
    agent.add_argument("--stop", type=parse_stop_window, action="append", default=[], metavar="START:DURATION:SITES")
    agent.add_argument("--batch", type=parse_batch, metavar="START:JOINS:LEAVES")
    agent.add_argument("--set", type=parse_settings_change, action="append", default=[], metavar="START:KEY=VALUE")
    agent.add_argument("--pause", type=parse_pause_window, metavar="START:DURATION", help="pause, revert and resume")
    agent.add_argument("--replace-disks", type=parse_disk_replacement, metavar="START:BATCH_SIZE")
    analyze = commands.add_parser("analyze", parents=[common], help="check the histories below the directories")
    analyze.add_argument("directories", type=Path, nargs="+")
    analyze.add_argument("--windows", type=Path, help="JSON file of external faults; default: inferred")
    analyze.add_argument("--skew", type=float, default=0.1, help="largest clock difference in seconds")
    analyze.add_argument("--merge-limit", type=int, help="recompute only this many evenly spaced merges")
    return parser


def build_settings(options: argparse.Namespace, hosts: list[str], spare_count: int, uses_proxies: bool) -> Settings:
    if options.peers < max(3, len(hosts)) or options.parameters < 3:
        raise HarnessError(f"--peers must be at least {max(3, len(hosts))}, and --parameters at least 3")
    if options.outbound_only != 0 and options.outbound_only < 2:
        raise HarnessError(f"--outbound-only must be at least 2, not {options.outbound_only}")
    return Settings(
        hosts=hosts,
        peer_count=options.peers,
        spare_count=spare_count,
        seed=options.seed,
        parameter_count=options.parameters,
        interval_seconds=options.interval,
        straggler_fraction=options.stragglers,
        bad_submission_fraction=options.bad_submissions,
        base_port=options.base_port,
        uses_proxies=uses_proxies,
        study_lines=options.study,
        outbound_only_period=options.outbound_only,
    )


def analyze_history(
    events: list[Event],
    windows: list[dict[str, Any]] | None = None,
    skew_seconds: float = 0.1,
    merge_limit: int | None = None,
    job_count: int = 1,
) -> Report:
    if events and events[0]["type"] == "agent" and events[0]["settings"].get("max_study_count"):
        return analyze_consortium(events, merge_limit, job_count)
    return analyze_events(events, windows, skew_seconds, merge_limit, job_count)


def check_single_machine(options: argparse.Namespace) -> bool:
    # A loopback address derived from the process ID keeps concurrent runs apart.
    host = ".".join(map(str, (127, *(os.getpid() + (64 << 16)).to_bytes(3))))
    settings = build_settings(options, [host], spare_count=0, uses_proxies=options.peers <= MAX_PROXIED_PEER_COUNT)
    if options.scores:
        lines = [*INITIAL_POLICY_LINES, *settings.study_lines]
        settings = dataclasses.replace(settings, scores_every_model=True, study_lines=lines)
    if options.studies:
        if options.lifecycle or options.scores or options.studies < 0 or not settings.uses_proxies or options.peers < 4:
            limits = f"4 to {MAX_PROXIED_PEER_COUNT} --peers, and neither --lifecycle nor --scores"
            raise HarnessError(f"--studies needs a positive count, {limits}")
        settings = dataclasses.replace(settings, max_study_count=options.studies)
        scenarios = parse_scenarios(options.faults or ",".join(CONSORTIUM_SCENARIOS), CONSORTIUM_SCENARIOS)
    elif options.lifecycle:
        if not settings.uses_proxies:
            raise HarnessError(f"--lifecycle needs at most {MAX_PROXIED_PEER_COUNT} --peers")
        settings = dataclasses.replace(settings, peer_count=1, final_peer_count=options.peers)
        scenarios = parse_scenarios(options.faults or "", (*PROCESS_SCENARIOS, *STUDY_SCENARIOS, *LINK_SCENARIOS))
    else:
        scenarios = select_scenarios(options.faults, options.peers)
    plan = Plan(options.seconds, scenarios, options.fault_gap)
    directory = options.directory or Path(tempfile.mkdtemp(prefix="swarmledger-check-"))
    print(f"Recording in {directory}", flush=True)
    provision_host(directory, settings, 0)
    if options.studies:
        uvloop.run(run_consortium_agent(directory, plan, options.peer_command, options.jobs))
    else:
        uvloop.run(run_agent(directory, directory, plan, options.peer_command, options.jobs))
    report = analyze_history(read_events(find_histories([directory])), job_count=options.jobs)
    print(report.format_text())
    if report.has_passed and options.directory is None:
        remove_markers(directory)
        shutil.rmtree(directory)
    return report.has_passed


def run_command(options: argparse.Namespace) -> bool:
    if options.command == "run":
        return check_single_machine(options)
    if options.command == "setup":
        settings = build_settings(options, options.hosts.split(","), options.spares, uses_proxies=False)
        if not 0 <= options.host_index < len(settings.hosts):
            raise HarnessError(f"--host-index {options.host_index} is not an index of --hosts {options.hosts}")
        provision_host(options.state_directory, settings, options.host_index)
        return True
    if options.command == "agent":
        scenarios = parse_scenarios(options.faults, PROCESS_SCENARIOS)
        plan = Plan(
            options.seconds,
            scenarios,
            options.fault_gap,
            options.stop,
            options.batch,
            options.fault_sites,
            options.set,
            options.pause,
            options.replace_disks,
        )
        uvloop.run(
            run_agent(options.state_directory, options.record_directory, plan, options.peer_command, options.jobs)
        )
        return True
    windows = json.loads(options.windows.read_text()) if options.windows else None
    events = read_events(find_histories(options.directories))
    report = analyze_history(events, windows, options.skew, options.merge_limit, options.jobs)
    print(report.format_text())
    return report.has_passed


def main() -> int:
    raise_open_file_limit()
    # The history has every refusal, which `Client` would also log.
    logging.getLogger("swarmledger.client").setLevel(logging.ERROR)
    try:
        return 0 if run_command(build_parser().parse_args()) else 1
    except (HarnessError, OSError) as error:
        print(f"checker: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
