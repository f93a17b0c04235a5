"""The demo: a whole study on this machine, through the same commands and client that a consortium uses."""

import json
import time
from pathlib import Path
from typing import Any

from rich.console import Console
from rich.progress import BarColumn, MofNCompleteColumn, Progress, TextColumn, TimeElapsedColumn

from swarmledger.client.client import Client
from swarmledger.client.retry import is_transient
from swarmledger.demo.evaluation import generate_test_set
from swarmledger.demo.model import evaluate_auc, save_initial_model
from swarmledger.demo.report import DemoResult, format_round
from swarmledger.demo.workspace import Workspace, create_workspace
from swarmledger.errors import SwarmLedgerError

_POLL_SECONDS = 0.1
_LONG_POLL_SECONDS = 1.0
_ROUND_TIMEOUT_SECONDS = 600.0
# Rounds close as soon as all sites have delivered, so the interval only bounds the training on a slow machine.
_STUDY_TEMPLATE = """\
name = "demo"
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
        site_directories = _start_cluster(workspace, peer_count, study_text, seed, base_port)
        site_names = [directory.name for directory in site_directories]
        workspace.start_process("trainer", "swarmledger.demo.pool", *site_directories)
        options = ("--rounds", round_count, "--seed", seed)
        workspace.start_process("evaluation", "swarmledger.demo.evaluation", *options, *site_names)
        workspace.start_process("dashboard", "swarmledger", "dashboard", site_directories[0])
        console.print(f"Dashboard: {workspace.wait_for_output('dashboard').strip()}", soft_wrap=True)

        clients = [Client(directory) for directory in site_directories]
        _follow_rounds(workspace, clients[0], round_count, console)
        with console.status("Evaluating the swarm's model and the sites that trained alone"):
            model = clients[0].get_model(round_count)
            for name, client in zip(site_names, clients, strict=True):
                if _wait_for_entry(workspace, client, round_count)["model_hash"] != model.model_hash:
                    raise SwarmLedgerError(f"{name} reports another model than {site_names[0]} for round {round_count}")
            test_set = generate_test_set(site_names, seed)
            swarm_auc = evaluate_auc(model.weights, test_set)
            single_sites = [json.loads(line) for line in workspace.wait_for_output("evaluation").splitlines()]
    return DemoResult(
        round_count=round_count,
        parameter_count=model.layout.parameter_count,
        model_hash=model.model_hash,
        test_scan_count=len(test_set.labels),
        swarm_auc=swarm_auc,
        single_site_aucs={row["site"]: row["auc"] for row in single_sites},
        elapsed_seconds=round(time.monotonic() - start_time, 1),
    )


def _start_cluster(
    workspace: Workspace, peer_count: int, study_text: str, seed: int, base_port: int | None
) -> list[Path]:
    study_path, model_path = workspace.directory / "study.toml", workspace.directory / "initial.safetensors"
    cluster_directory = workspace.directory / "cluster"
    study_path.write_text(study_text)
    save_initial_model(model_path, seed)
    options = ("--peers", peer_count, "--study", study_path, "--model", model_path)
    port_option = () if base_port is None else ("--base-port", base_port)
    workspace.start_process("init", "swarmledger", "cluster", "init", cluster_directory, *options, *port_option)
    workspace.wait_for_output("init")
    workspace.start_process("cluster", "swarmledger", "cluster", "up", cluster_directory, "--stop-on-failure")
    return sorted(path.parent for path in cluster_directory.glob("site-*/peer.toml"))


def _follow_rounds(workspace: Workspace, client: Client, round_count: int, console: Console) -> None:
    columns = (TextColumn("Rounds"), BarColumn(), MofNCompleteColumn(), TimeElapsedColumn())
    with Progress(*columns, console=console, transient=True, disable=not console.is_terminal) as progress:
        for round_number in progress.track(range(1, round_count + 1)):
            console.print(format_round(_wait_for_entry(workspace, client, round_number)), soft_wrap=True)


def _wait_for_entry(workspace: Workspace, client: Client, round_number: int) -> dict[str, Any]:
    deadline = time.monotonic() + _ROUND_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        # The trainers also exit when the study finishes, so the entry is requested once more after an exit.
        exited_names = [name for name in ("cluster", "trainer") if workspace.has_exited(name)]
        workspace.check_processes()
        try:
            if (entry := client.get_entry(round_number, _LONG_POLL_SECONDS)) is not None:
                return entry
        except SwarmLedgerError as error:
            if not is_transient(error):
                raise
        if exited_names:
            raise SwarmLedgerError(f"the demo's {exited_names[0]} process was stopped before round {round_number}")
        time.sleep(_POLL_SECONDS)
    raise SwarmLedgerError(f"round {round_number} was not committed within {_ROUND_TIMEOUT_SECONDS:g} s")
