"""`cluster init`, `cluster up` and `cluster approve`."""

import resource
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from swarmledger.cli.founding import hash_model_file, print_study
from swarmledger.cli.options import (
    DIRECTORY,
    INPUT_FILE,
    MODEL_PATH,
    NumberRange,
    consortium_option,
    json_option,
    parse_proposal_id,
)
from swarmledger.cli.output import print_line, print_result, show_progress
from swarmledger.client.http import ApiConnection
from swarmledger.cluster.resources import check_resources
from swarmledger.cluster.sites import choose_base_port, find_sites, generate_sites, write_cluster
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.members import MAX_MEMBER_COUNT
from swarmledger.ledger.settings import StudySettings
from swarmledger.site.checkpoints import check_complete_checkpoint
from swarmledger.site.config import LOOPBACK_HOST
from swarmledger.site.directory import Site
from swarmledger.site.founding import create_consortium_genesis, create_genesis
from swarmledger.site.model_file import ModelFile
from swarmledger.site.study_file import read_consortium_settings, read_study_settings

_RESERVED_FILE_COUNT = 16

_directory_argument = click.argument("directory", metavar="DIR", type=DIRECTORY)
_host_option = click.option("--host", help="Only the sites that `cluster init --hosts` assigned to this host.")


@click.group("cluster")
def cluster_command() -> None:
    """Create and run many peers, for trials and tests."""


@cluster_command.command("init")
@_directory_argument
@click.option("--peers", "peer_count", type=click.IntRange(1, MAX_MEMBER_COUNT), required=True, help="Site count.")
@click.option("--study", "study_path", type=INPUT_FILE, help="The study.toml. Optional for a consortium.")
@click.option("--model", "model_path", type=MODEL_PATH, help="The initial model.")
@consortium_option
@click.option("--hosts", metavar="H1,H2,...", default=LOOPBACK_HOST, help="Assign the sites to these hosts in turn.")
@click.option("--base-port", type=click.IntRange(1, 65534), help="Peer i gets P+2i, its API P+2i+1. Default: free.")
@json_option
def initialize_cluster(
    directory: Path,
    peer_count: int,
    study_path: Path | None,
    model_path: Path | None,
    is_consortium: bool,
    hosts: str,
    base_port: int | None,
    as_json: bool,
) -> None:
    """Create DIR/site-0000, DIR/site-0001, ... as the founders of a new study or consortium."""
    if is_consortium and model_path is not None:
        raise click.UsageError("a consortium has no model; pass that to `swarmledger study create`")
    if not is_consortium and (study_path is None or model_path is None):
        raise click.UsageError("pass --study and --model, or --consortium")
    read_settings = read_consortium_settings if is_consortium else read_study_settings
    settings = StudySettings("consortium") if study_path is None else read_settings(study_path)
    base_port = base_port or choose_base_port(peer_count)
    new_sites = generate_sites(peer_count, [host.strip(" []") for host in hosts.split(",")], base_port)
    founders = [new_site.member for new_site in new_sites]
    if model_path is None:
        genesis = create_consortium_genesis(settings, founders)
    else:
        check_complete_checkpoint(model_path)
        genesis = create_genesis(settings, founders, *hash_model_file(model_path))
    with show_progress("Creating sites", peer_count) as advance:
        write_cluster(directory, new_sites, genesis, ModelFile(model_path) if model_path else None, advance)
    print_study(genesis, as_json, base_port=base_port)


@cluster_command.command("up")
@_directory_argument
@_host_option
@click.option("--train", is_flag=True, help="Also run stand-in trainers. The study must use the stand-in model.")
@click.option("--straggler-fraction", type=NumberRange(0, 1), help="The probability of a missed deadline.")
@click.option("--stop-on-failure", is_flag=True, help="Stop all peers and exit with code 1 once one has exited.")
@click.option("--confirm-disks", is_flag=True, help="First run `confirm-disk` at each site, as after a copy.")
def start_cluster(
    directory: Path,
    host: str | None,
    train: bool,
    straggler_fraction: float | None,
    stop_on_failure: bool,
    confirm_disks: bool,
) -> None:
    """Run one process per site, until SIGINT or SIGTERM."""
    if straggler_fraction is not None and not train:
        raise click.UsageError("--straggler-fraction needs --train")
    from swarmledger.cluster.launcher import Launcher

    sites = find_sites(directory, host)
    check_resources(sites)
    trainer_command = [sys.executable, "-m", "swarmledger.demo.pool"]
    if straggler_fraction is not None:
        trainer_command += ["--straggler-fraction", str(straggler_fraction)]
    trainer_command += [str(site.path.absolute()) for site in sites]
    launcher = Launcher(sites, print_line, stop_on_failure=stop_on_failure, confirm_disks=confirm_disks)
    launcher.run(trainer_command if train else None)


@cluster_command.command("approve")
@_directory_argument
@click.argument("proposal_id", required=False)
@click.option("--all", "approve_all", is_flag=True, help="Approve every pending proposal.")
@_host_option
@json_option
def approve_on_cluster(
    directory: Path, proposal_id: str | None, approve_all: bool, host: str | None, as_json: bool
) -> None:
    """Approve a proposal on behalf of every local site, also in a consortium's studies."""
    from swarmledger.site.studies import list_voting_paths

    if approve_all == bool(proposal_id):
        raise click.UsageError("pass either PROPOSAL_ID or --all")
    sites = find_sites(directory, host)
    id_prefix = parse_proposal_id(proposal_id) if proposal_id else ""
    path = f"/v1/proposals/{id_prefix or 'all'}/approve"
    skipped_ids = set[str]()

    def request_approval(site: Site) -> str | None:
        errors = []
        for site_directory in (*list_voting_paths(site), site.path):
            is_study = site_directory != site.path
            try:
                connection = ApiConnection.from_site(site_directory)
                if not is_study or _has_pending_proposal(connection, id_prefix):
                    response = connection.request_command("POST", path)
                    skipped_ids.update(response.get("skipped_proposal_ids", ()))
                    if id_prefix:
                        return None
            except SwarmLedgerError as error:
                if not (is_study and isinstance(error, RequestError) and error.code == "not_member"):
                    errors.append(f"study {site_directory.name}: {error}" if is_study else str(error))
        return "; ".join(errors) or None

    # Concurrent approvals share one decision. Each has one open file at a time.
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    with ThreadPoolExecutor(max(1, min(len(sites), soft_limit - _RESERVED_FILE_COUNT))) as executor:
        errors = list(executor.map(request_approval, sites))
    failures = {site.config.name: error for site, error in zip(sites, errors, strict=True) if error}
    if len(failures) == len(sites):
        raise SwarmLedgerError(f"no site approved: {errors[0]}")
    lines = [f"{name}: {error}" for name, error in failures.items()]
    reason = "is superseded, contradicts another, or precedes the upgrade and must be approved by its ID"
    lines += [f"Skipped proposal {item}, which {reason}." for item in sorted(skipped_ids)]
    skipped = {"skipped_proposal_ids": sorted(skipped_ids)} if skipped_ids else {}
    result = {"approved_count": len(sites) - len(failures), "failures": failures, **skipped}
    print_result(result, as_json, *lines, f"{result['approved_count']} of {len(sites)} sites approved.")


def _has_pending_proposal(connection: ApiConnection, id_prefix: str) -> bool:
    proposals = connection.request_json("GET", "/v1/proposals")["proposals"]
    return any(proposal["proposal_id"].startswith(id_prefix) for proposal in proposals)
