"""The demo: a consortium with two studies on this machine, through the commands and client that a real one uses."""

import functools
import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

from swarmledger.client.client import Client
from swarmledger.client.retry import is_transient
from swarmledger.demo.evaluation import generate_test_set
from swarmledger.demo.model import evaluate_auc, save_initial_model
from swarmledger.demo.report import DemoResult, format_round
from swarmledger.demo.workspace import Workspace, create_workspace
from swarmledger.errors import SwarmLedgerError

ResultT = TypeVar("ResultT")

# The first study trains as long as each site does alone, and the second shows what less local training costs.
_STEP_COUNTS = 8, 2
_POLL_SECONDS = 0.1
_LONG_POLL_SECONDS = 1.0
_ROUND_TIMEOUT_SECONDS = 600.0
# Rounds close as soon as all sites have delivered, so the interval only bounds the training on a slow machine.
_STUDY_TEMPLATE = """\
name = "steps"
round_interval_seconds = 120
close_early = true
min_updates = {peer_count}
max_rounds = {round_count}
compression = "{compression}"
secure_aggregation = {secure_aggregation}

[retention]
keep_last = 3

[training]
seed = {seed}
"""


def run_demo(
    peer_count: int,
    round_count: int,
    seed: int,
    compression: str,
    secure_aggregation: bool,
    console: Console,
    base_port: int | None = None,
) -> DemoResult:
    start_time = time.monotonic()
    study_text = _STUDY_TEMPLATE.format(
        peer_count=peer_count,
        round_count=round_count,
        seed=seed,
        compression=compression,
        secure_aggregation=json.dumps(secure_aggregation),
    )
    with create_workspace() as workspace:
        console.print(f"Starting {peer_count} peers and their trainers in {workspace.directory}", soft_wrap=True)
        site_directories = _start_consortium(workspace, peer_count, base_port)
        site_names = [directory.name for directory in site_directories]
        directories_by_study = _create_studies(workspace, site_directories, study_text, seed)
        study_directories = next(iter(directories_by_study.values()))
        trainer_names = dict(zip(directories_by_study, ("trainer", "second trainer"), strict=True))
        for name, directories in directories_by_study.items():
            workspace.start_process(trainer_names[name], "swarmledger.demo.pool", *directories)
        options = ("--rounds", round_count, "--seed", seed)
        workspace.start_process("evaluation", "swarmledger.demo.evaluation", *options, *site_names)
        workspace.start_process("dashboard", "swarmledger", "dashboard", site_directories[0])
        console.print(f"Dashboard: {workspace.wait_for_output('dashboard').strip()}", soft_wrap=True)

        clients = [Client(directory) for directory in study_directories]
        _follow_rounds(workspace, clients[0], round_count, console)
        with console.status("Evaluating the swarm's model and the sites that trained alone"):
            model = clients[0].get_model(round_count)
            for name, client in zip(site_names, clients, strict=True):
                if _wait_for_entry(workspace, client, round_count)["model_hash"] != model.model_hash:
                    raise SwarmLedgerError(f"{name} reports another model than {site_names[0]} for round {round_count}")
            test_set = generate_test_set(site_names, seed)
            study_aucs = {}
            for name, directories in directories_by_study.items():
                _wait_for_entry(workspace, client := Client(directories[0]), round_count, trainer_names[name])
                study_aucs[name] = evaluate_auc(client.get_model(round_count).weights, test_set)
            single_sites = [json.loads(line) for line in workspace.wait_for_output("evaluation").splitlines()]
    return DemoResult(
        round_count=round_count,
        parameter_count=model.layout.parameter_count,
        model_hash=model.model_hash,
        test_scan_count=len(test_set.labels),
        swarm_auc=next(iter(study_aucs.values())),
        study_aucs=study_aucs,
        single_site_aucs={row["site"]: row["auc"] for row in single_sites},
        elapsed_seconds=round(time.monotonic() - start_time, 1),
    )


def _start_consortium(workspace: Workspace, peer_count: int, base_port: int | None) -> list[Path]:
    cluster_directory = workspace.directory / "cluster"
    options = "--peers", peer_count, "--consortium", *(() if base_port is None else ("--base-port", base_port))
    workspace.start_process("init", "swarmledger", "cluster", "init", cluster_directory, *options)
    workspace.wait_for_output("init")
    workspace.start_process("cluster", "swarmledger", "cluster", "up", cluster_directory, "--stop-on-failure")
    return sorted(path.parent for path in cluster_directory.glob("site-*/peer.toml"))


def _create_studies(
    workspace: Workspace, site_directories: list[Path], study_text: str, seed: int
) -> dict[str, list[Path]]:
    """Return each study's directories at the sites."""
    study_path, model_path = workspace.directory / "study.toml", workspace.directory / "initial.safetensors"
    study_path.write_text(study_text)
    save_initial_model(model_path, seed)
    for client in map(Client, site_directories):
        _poll_cluster(workspace, functools.partial(_is_ready, client), "round 1")
    sweep = f"training.steps_per_round={','.join(map(str, _STEP_COUNTS))}"
    arguments = site_directories[0], study_path, "--model", model_path, "--sweep", sweep, "--json"
    workspace.start_process("creation", "swarmledger", "study", "create", *arguments)
    proposal = json.loads(workspace.wait_for_output("creation"))
    cluster_directory = site_directories[0].parent
    workspace.start_process(
        "approval", "swarmledger", "cluster", "approve", cluster_directory, proposal["proposal_id"], "--json"
    )
    if failures := json.loads(workspace.wait_for_output("approval"))["failures"]:
        raise SwarmLedgerError(f"{min(failures)} has not approved the studies: {failures[min(failures)]}")
    return {name: [directory / "studies" / name for directory in site_directories] for name in proposal["studies"]}


def _is_ready(client: Client) -> bool:
    return bool(client.get_status()["state"] == "ready")


def _follow_rounds(workspace: Workspace, client: Client, round_count: int, console: Console) -> None:
    columns = (TextColumn("Rounds"), BarColumn(), MofNCompleteColumn(), TimeElapsedColumn())
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        for round_number in progress.track(range(1, round_count + 1)):
            console.print(format_round(_wait_for_entry(workspace, client, round_number)), soft_wrap=True)


def _wait_for_entry(
    workspace: Workspace, client: Client, round_number: int, trainer_name: str = "trainer"
) -> dict[str, Any]:
    return _poll_cluster(
        workspace, lambda: client.get_entry(round_number, _LONG_POLL_SECONDS), f"round {round_number}", trainer_name
    )


def _poll_cluster(
    workspace: Workspace, get_result: Callable[[], ResultT | None], subject: str, trainer_name: str = "trainer"
) -> ResultT:
    deadline = time.monotonic() + _ROUND_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        # The trainers also exit when the studies finish, so the result is requested once more after an exit.
        exited_names = [name for name in ("cluster", trainer_name) if workspace.has_exited(name)]
        workspace.check_processes()
        try:
            if result := get_result():
                return result
        except SwarmLedgerError as error:
            if not is_transient(error):
                raise
        if exited_names:
            raise SwarmLedgerError(f"the demo's {exited_names[0]} process was stopped before {subject}")
        time.sleep(_POLL_SECONDS)
    raise SwarmLedgerError(f"{subject} was not committed within {_ROUND_TIMEOUT_SECONDS:g} s")
