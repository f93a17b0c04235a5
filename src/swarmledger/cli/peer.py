"""`run`, `status`, `dashboard`, `confirm-disk` and `end-training`."""

import collections
import shlex
import time
from pathlib import Path
from typing import Any
from urllib.parse import quote

import click

from swarmledger.cli.options import json_option, site_argument
from swarmledger.cli.output import print_fields, print_json, print_line, print_result
from swarmledger.cli.privacy import print_privacy
from swarmledger.cli.site_wide import map_studies
from swarmledger.cli.studies import print_studies
from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.text import format_approval, format_bytes, format_list

_STATUS_FIELDS = ("name", "state", "voting", "trainer", "committed_round", "model_round", "last_merged_round", "leader")
_TRAINING_FIELDS = "trainer", "model_round", "last_merged_round", "seconds_left"
# A check takes up to three failure timeouts.
_CHECK_TIMEOUT_SECONDS = 120


@click.command("run")
@site_argument
@click.option("--restored", is_flag=True, help="Declare that data/ was restored from a snapshot or backup.")
def run_command(site_directory: Path, restored: bool) -> None:
    """Run one peer in the foreground, until SIGINT or SIGTERM."""
    from swarmledger.api.daemon import run_peer
    from swarmledger.site.directory import Site

    run_peer(Site(site_directory), is_restored=restored)


@click.command("status")
@site_argument
@click.option(
    "--check", is_flag=True, help="Exit with code 1 on any warning, or unless a majority verifies its copies."
)
@click.option("--no-verify", is_flag=True, help="With --check, count the copies without reading them. For monitoring.")
@json_option
def status_command(site_directory: Path, check: bool, no_verify: bool, as_json: bool) -> None:
    """Show the state of a running peer.

    With --check, the members read every entry and retained model, and the command waits for that. Run it before you
    erase a disk. At a consortium's site, it covers every study.
    """
    if no_verify and not check:
        raise click.UsageError("--no-verify needs --check")
    connection = ApiConnection.from_site(site_directory)
    status = _check_peer(connection, no_verify) if check else connection.request_json("GET", "/v1/status")
    if check and "studies" in status:
        status["warnings"] += _check_studies(site_directory, status["studies"], no_verify)
    if as_json:
        print_json(status)
    else:
        print_fields(_summarize_status(status))
        if status.get("studies"):
            print_studies(status["studies"])
        print_privacy(status.get("privacy"))
        _print_agents(status.get("agents", []))
        for warning in status["warnings"]:
            print_line(f"warning: {warning}")
    if check and status["warnings"]:
        raise SwarmLedgerError(f"the peer has warnings ({len(status['warnings'])})")


@click.command("dashboard")
@site_argument
@json_option
def dashboard_command(site_directory: Path, as_json: bool) -> None:
    """Print a read-only login URL of the peer's dashboard."""
    from swarmledger.site.directory import Site

    site = Site(site_directory)
    token, page = (
        site.read_read_token(),
        "consortium.html" * (site.genesis_path.exists() and site.read_genesis().is_consortium),
    )
    url = f"{ApiConnection.from_site(site_directory).url}/{page}#token={quote(token, safe='')}"
    print_result({"url": url}, as_json, url)


@click.command("confirm-disk")
@site_argument
@click.option("--accept-vote-loss", is_flag=True, help="Confirm a copy that lacks its last vote. This risks a fork.")
@json_option
def confirm_disk_command(site_directory: Path, accept_vote_loss: bool, as_json: bool) -> None:
    """State that this disk was not rolled back.

    After a reboot or a move, a peer votes once a quorum has recorded its disk. If too many members wait for that, this
    command lets the peer vote at once. Never run it if data/ was restored from a snapshot or a backup, or if another
    copy of it may run: the study could then commit two models for one round. The peer may be running or stopped.
    At a consortium's site, it covers every study.
    """
    from swarmledger.site.directory import Site
    from swarmledger.site.studies import list_voting_paths

    results = map_studies(lambda path: _confirm_disk(path, accept_vote_loss), list_voting_paths(Site(site_directory)))
    _confirm_disk(site_directory, accept_vote_loss)
    if errors := [f"study {name}: {result}" for name, result in results.items() if result is not None]:
        raise SwarmLedgerError(f"the other data directories are confirmed, but not these: {'; '.join(errors)}")
    print_result({"is_confirmed": True}, as_json, "The disk is confirmed until the next reboot.")


@click.command("end-training")
@site_argument
@json_option
def end_training_command(site_directory: Path, as_json: bool) -> None:
    """State that this site submits no more updates.

    Rounds with close_early then do not wait for the site, and nobody warns about its trainer. The site still votes
    and can report scores. The statement holds through restarts of the peer, until a trainer starts at the site.
    """
    result = ApiConnection.from_site(site_directory).request_json("POST", "/v1/trainer/end")
    print_result(result, as_json, "The rounds no longer wait for this site, until a trainer starts here.")


def _print_agents(agents: list[dict[str, Any]]) -> None:
    """One line for each study, state and exit code."""
    names_by_label = collections.defaultdict(list)
    for agent in agents:
        study = f" of {agent['study']}" if "study" in agent else ""
        exit_code = "" if agent["exit_code"] is None else f", last exit code {agent['exit_code']}"
        names_by_label[f"agents{study}: {agent['state']}{exit_code}"].append(agent["member"])
    for label, names in names_by_label.items():
        print_line(f"{label}: {format_list(names)}")


def _check_peer(connection: ApiConnection, no_verify: bool) -> Any:
    """Each request accepts the copies that were read since the first one."""
    started_at = time.monotonic()
    while True:
        query = "" if no_verify else f"?max_age_seconds={time.monotonic() - started_at:.3f}"
        status = connection.request_json("POST", f"/v1/status/check{query}", timeout_seconds=_CHECK_TIMEOUT_SECONDS)
        if not status.pop("is_verifying"):
            return status


def _check_studies(site_directory: Path, studies: list[dict[str, Any]], no_verify: bool) -> list[str]:
    """Monitoring resumes no finished study. An unfounded one has nothing to lose but the proposer's initial model."""
    skipped_states = ("invited", "proposed", "deleted", "abandoned", *(("finished", "removed") if no_verify else ()))
    paths = [site_directory / "studies" / item["name"] for item in studies if item["state"] not in skipped_states]
    results = map_studies(lambda path: _check_peer(ApiConnection.from_site(path), no_verify)["warnings"], paths)
    return [
        f"study {name}: {warning}"
        for name, result in results.items()
        # That study has finished without admitting this site, which therefore has nothing to keep.
        if not (isinstance(result, RequestError) and result.code == "finished")
        for warning in ([result] if isinstance(result, SwarmLedgerError) else result)
    ]


def _confirm_disk(site_directory: Path, accepts_vote_loss: bool) -> None:
    from swarmledger.site.confirmation import confirm_stopped_site
    from swarmledger.site.directory import Site

    query = "?accept_vote_loss=true" if accepts_vote_loss else ""
    try:
        ApiConnection.from_site(site_directory).request_json("POST", f"/v1/disk/confirm{query}")
    except PeerUnreachableError:
        confirm_stopped_site(Site(site_directory), accepts_vote_loss)


def _summarize_status(status: dict[str, Any]) -> dict[str, object]:
    seconds_left = status["seconds_left"]
    fields = {
        **{name: status[name] for name in _STATUS_FIELDS},
        "members": f"{len(status['members'])} ({format_list(status['members'])})",
        "quorum_margin": status["quorum_margin"],
        "seconds_left": None if seconds_left is None else round(seconds_left, 1),
        "traffic": f"{format_bytes(status['bytes_sent'])} sent, {format_bytes(status['bytes_received'])} received",
    }
    if "studies" in status:
        return {name: value for name, value in fields.items() if name not in _TRAINING_FIELDS}
    if status.get("role") == "evaluator":
        fields = {"name": status["name"], "role": "evaluator"} | fields
        del fields["trainer"], fields["last_merged_round"], fields["seconds_left"]
    if evaluators := status.get("evaluators"):
        fields["evaluators"] = f"{len(evaluators)} ({format_list(evaluators)})"
    if code := status.get("code"):
        fields["code"] = f"{code['hash'][:16]}, {format_approval(code['approval'])}: {shlex.join(code['command'])}"
    if catch_up := status["catch_up"]:
        progress = f"{format_bytes(catch_up['bytes_done'])} of {format_bytes(catch_up['bytes_total'])}"
        estimate = "" if catch_up["seconds_left"] is None else f", about {catch_up['seconds_left']:.0f} s left"
        fields["catch_up"] = f"model of round {catch_up['round']}: {progress}{estimate}"
    return fields
