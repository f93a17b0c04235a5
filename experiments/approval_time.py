"""Times approvals and evaluations in a study on one machine. See journal/commands-in-the-log.md.

Usage: python -m experiments.approval_time FOUNDER_COUNT JOINER_COUNT idle|busy|evaluations

`idle` and `busy` time `cluster approve --all` for a setting, joins and removals. With `busy`, every founder submits an
update as soon as it has the previous model. `evaluations` alternates such rounds with and without a score of each site.
The leaders' events follow, each with its second: l(eading), s(ealed) updates, b(atched) commands and d(ecided).
"""

import collections
import contextlib
import datetime
import itertools
import logging
import multiprocessing
import os
import re
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
from safetensors.numpy import save_file

from harness.cluster import StudyDirectory, map_in_parallel
from harness.polling import wait_until
from harness.processes import raise_open_file_limit, run_command, run_json_command
from harness.site import Site, format_site_name
from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError

_BASE_PORT = 10000
_PARAMETER_COUNT = 1_000_000
_TRAINER_PROCESS_COUNT = 16
_EVALUATION_ROUNDS = (3, 5)
_LEADER_LINE = re.compile(r"^(\S+ \S+) DEBUG round \d+: (leading|sealed|decided|batched)(?: (\d+))?", re.MULTILINE)
_WARNING_LINE = re.compile(r"^(\S+ \S+) (?:WARNING|ERROR) (.*)", re.MULTILINE)


def create_joiner(study: StudyDirectory, founder: Site, index: int) -> Site:
    name, port = format_site_name(index), _BASE_PORT + 2 * index
    path = study.directory / "joiners" / name
    study.initialize_site(path, name, f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}")
    run_command("join", path, founder.path / "genesis.json", "--model", study.model_path)
    return Site(path)


def run_trainers(paths: Sequence[Path], evaluation_rounds: Sequence[int]) -> None:
    logging.disable()
    step = np.random.default_rng().standard_normal(_PARAMETER_COUNT, np.float32) / 100

    def train_site(path: Path) -> None:
        client = Client(path)
        for task in client.iter_tasks():
            task.submit({"weight": task.weights["weight"] + step}, 100)
            if task.round in evaluation_rounds:
                client.submit_evaluation(task.round - 1, {"accuracy": 0.5}, 100)

    for path in paths:
        threading.Thread(target=train_site, args=(path,)).start()


def get_committed_round(site: Site) -> int:
    return wait_until(lambda: site.request("GET", "/v1/status", timeout_seconds=60), "a status")["committed_round"]


def summarize_messages(messages: Iterable[str]) -> str:
    counts = collections.Counter(re.sub(r"(site-)?\d+(, site-\d+)*", "N", message)[:45] for message in messages)
    return "; ".join(f"{count} x {message}" for message, count in counts.most_common(2))


def read_events(directory: Path, pattern: re.Pattern[str], start_time: float) -> list[tuple]:
    """Return the groups of the matching log lines since the Unix time `start_time`, each after its offset."""
    matches = (match for path in directory.glob("*/peer.log") for match in pattern.findall(path.read_text()))
    events = ((datetime.datetime.fromisoformat(stamp).timestamp() - start_time, *rest) for stamp, *rest in matches)
    return sorted(event for event in events if event[0] >= 0)


def print_leader_events(directory: Path, start_time: float) -> None:
    events = read_events(directory, _LEADER_LINE, start_time)
    print(" ", *(f"{phase[0]}{count}@{seconds:.0f}" for seconds, phase, count in events[:40]), flush=True)
    if warnings := summarize_messages(message for _, message in read_events(directory, _WARNING_LINE, start_time)):
        print(" ", warnings, flush=True)


def measure_step(name: str, proposer: Site, bodies: list[dict], is_applied: Callable[[], bool]) -> None:
    def post_proposal(body: dict) -> None:
        try:
            ApiConnection.from_site(proposer.path).request_command("POST", "/v1/proposals", body)
        except SwarmLedgerError as error:
            print(f"{name}: a proposal failed: {summarize_messages([str(error)])}", flush=True)

    start_time = time.time()
    with ThreadPoolExecutor(len(bodies)) as executor:
        list(executor.map(post_proposal, bodies))
    print(f"{name}: proposed in {time.time() - start_time:.1f} s", end=", ", flush=True)
    first_round, start_time, directory = get_committed_round(proposer), time.time(), proposer.path.parent
    try:
        result = run_json_command("cluster", "approve", directory, "--all")
        failures = summarize_messages(result["failures"].values())
        print(f"{result['approved_count']} approvals in {time.time() - start_time:.1f} s {failures}", end=", ")
        wait_until(is_applied, name, 120, poll_seconds=0.5)
        entry_count = get_committed_round(proposer) - first_round
        print(f"applied within {time.time() - start_time:.0f} s and {entry_count} entries", flush=True)
    finally:
        print_leader_events(directory, start_time)


def measure_approvals(proposer: Site, joiners: Sequence[Site]) -> None:
    def has_no_proposals() -> bool:
        return not proposer.request("GET", "/v1/proposals", timeout_seconds=60)["proposals"]

    for name, bodies in {
        "setting": [{"type": "set", "settings": {"retention.keep_last": 3}}],
        "joins": [{"type": "add", "record": site.record} for site in joiners],
        "removals": [{"type": "remove", "member": site.name} for site in joiners],
    }.items():
        measure_step(name, proposer, bodies, has_no_proposals)


def measure_rounds(site: Site) -> None:
    def wait_for_commit(round_number: int) -> tuple[float, float]:
        wait_until(lambda: get_committed_round(site) >= round_number, f"round {round_number}", 300, poll_seconds=0.1)
        times = psutil.cpu_times()
        return time.monotonic(), times.user + times.system + times.softirq

    start_time = time.time()
    rounds = range(1, max(_EVALUATION_ROUNDS) + 2)
    for number, (start, end) in zip(rounds[1:], itertools.pairwise(map(wait_for_commit, rounds)), strict=True):
        kind = "with" if number in _EVALUATION_ROUNDS else "without"
        print(
            f"round {number} {kind} evaluations: {end[0] - start[0]:.1f} s, {end[1] - start[1]:.0f} CPU s", flush=True
        )
    print_leader_events(site.path.parent, start_time)


def run_experiment(founder_count: int, joiner_count: int, mode: str) -> None:
    raise_open_file_limit()
    os.environ["SWARMLEDGER_LOG_LEVEL"] = "DEBUG"
    with contextlib.ExitStack() as stack:
        study = StudyDirectory(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        # Joiners have no trainers, so rounds end at their deadlines.
        interval_seconds = 120 if mode == "evaluations" else 20
        study.study_path.write_text(
            f'name = "approvals"\nround_interval_seconds = {interval_seconds}\ncompression = "int8"\n'
            "close_early = true\n[retention]\nkeep_last = 2\n"
        )
        save_file({"weight": np.ones(_PARAMETER_COUNT, np.float32)}, study.model_path)
        founders = list(map(Site, study.create_loopback_sites(study.directory / "founders", founder_count, _BASE_PORT)))
        proposer, indices = founders[0], range(founder_count, founder_count + joiner_count)
        joiners = map_in_parallel(lambda index: create_joiner(study, proposer, index), indices)
        for sites in filter(None, (founders, joiners)):
            stack.callback(stack.enter_context(study.start_launcher(sites)).terminate)
        for site in founders:
            wait_until(lambda site=site: site.get_status()["state"] == "ready", site.name, 300)
        for index in range(0 if mode == "idle" else _TRAINER_PROCESS_COUNT):
            paths = [site.path for site in founders[index::_TRAINER_PROCESS_COUNT]]
            arguments = paths, _EVALUATION_ROUNDS if mode == "evaluations" else ()
            process = multiprocessing.get_context("spawn").Process(target=run_trainers, args=arguments)
            process.start()
            stack.callback(process.kill)
        if mode == "evaluations":
            measure_rounds(proposer)
        else:
            wait_until(lambda: mode == "idle" or get_committed_round(proposer), "round 1", 300, poll_seconds=0.5)
            measure_approvals(proposer, joiners)


if __name__ == "__main__":
    if len(sys.argv) != 4 or sys.argv[3] not in ("idle", "busy", "evaluations"):
        sys.exit(__doc__)
    run_experiment(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
