"""`member`, `study` and `proposal`. Except for `study show`, they need a running peer, which signs approvals."""

import json
from pathlib import Path
from typing import Any

import click
import msgspec

from swarmledger.cli import studies
from swarmledger.cli.assignments import find_value, parse_values, split_assignments
from swarmledger.cli.options import (
    INPUT_FILE,
    ROUND_NUMBER,
    json_option,
    parse_proposal_id,
    parse_round_range,
    role_option,
    site_argument,
)
from swarmledger.cli.output import print_fields, print_json, print_line, print_table
from swarmledger.cli.proposal_output import print_proposal, print_proposals
from swarmledger.client.http import ApiConnection
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.genesis import format_member
from swarmledger.ledger.members import normalize_name
from swarmledger.ledger.settings import flatten_table
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.site.directory import Site, read_member
from swarmledger.text import format_change

_member_argument = click.argument("member_path", metavar="MEMBER_JSON", type=INPUT_FILE)
_model_loss_option = click.option(
    "--accept-model-loss", is_flag=True, help="Do not wait for the retained models that no other online member holds."
)
_site_id_option = click.option(
    "--site-id", metavar="ID", help="The site whose scores the new key continues, or `new` for another site."
)


@click.group("member")
def member_command() -> None:
    """List the members, or propose a membership change."""


@member_command.command("add")
@site_argument
@_member_argument
@_site_id_option
@role_option
@json_option
def add_member(site_directory: Path, member_path: Path, site_id: str | None, role: str, as_json: bool) -> None:
    """Propose and approve the admission of a site. An evaluator can also be admitted after the finish."""
    change = {"type": "add"} | ({} if role == "member" else {"role": role})
    _propose_admission(site_directory, change, member_path, site_id, as_json)


@member_command.command("remove")
@site_argument
@click.argument("name")
@_model_loss_option
@json_option
def remove_member(site_directory: Path, name: str, accept_model_loss: bool, as_json: bool) -> None:
    """Propose and approve the removal of a member or an evaluator. A member may remove itself alone."""
    change = {"type": "remove", "member": normalize_name(name)}
    _propose_change(site_directory, {**change, "accept_model_loss": True} if accept_model_loss else change, as_json)


@member_command.command("replace")
@site_argument
@click.argument("name")
@_member_argument
@_site_id_option
@_model_loss_option
@json_option
def replace_member(
    site_directory: Path, name: str, member_path: Path, site_id: str | None, accept_model_loss: bool, as_json: bool
) -> None:
    """Propose and approve the replacement of a member by a site with a new key."""
    change: dict[str, Any] = {"type": "replace", "member": normalize_name(name)}
    if accept_model_loss:
        change["accept_model_loss"] = True
    _propose_admission(site_directory, change, member_path, site_id, as_json)


@member_command.command("list")
@site_argument
@json_option
def list_members(site_directory: Path, as_json: bool) -> None:
    """List the members of the open round, and the evaluators."""
    response = ApiConnection.from_site(site_directory).request_json("GET", "/v1/members")
    if as_json:
        print_json(response)
        return
    columns = ("name", "fingerprint", "address", "online", "voting", "version")
    rows = [[member[column] for column in columns] for member in response["members"]]
    print_table([[column.upper() for column in columns], *rows])
    if rows := [[item["name"], item["fingerprint"], item["online"]] for item in response.get("evaluators", ())]:
        print_line("")
        print_table([["EVALUATOR", "FINGERPRINT", "ONLINE"], *rows])


@click.group("study")
def study_command() -> None:
    """Show or change a study's settings and state, and create or delete the studies of a consortium."""


for _command in (studies.create_study, studies.list_studies, studies.invite_member, studies.delete_study):
    study_command.add_command(_command)


@study_command.command("show")
@site_argument
@json_option
def show_settings(site_directory: Path, as_json: bool) -> None:
    """Show the settings in effect after this site's newest round. The peer may be stopped."""
    from swarmledger.site.reader import SiteReader

    with SiteReader(Site(site_directory)) as reader:
        reader.check_database()
        state = reader.history.state
    settings = msgspec.to_builtins(state.settings) | {"min_updates": state.min_updates}
    if as_json:
        print_json(settings)
        return
    lifecycle = "finished" if state.is_finished else "paused" if state.configuration.is_paused else "open"
    print_line(f"The study {state.study_id.hex()} is {lifecycle} after round {state.final_round}.")
    print_fields(
        {
            key: None if value is None else json.dumps(value, ensure_ascii=False)
            for key, value in flatten_table(settings)
        }
    )


@study_command.command("set")
@site_argument
@click.argument("assignments", metavar="KEY=VALUE...", nargs=-1, required=True)
@json_option
def set_settings(site_directory: Path, assignments: tuple[str, ...], as_json: bool) -> None:
    """Propose and approve new settings.

    KEY is a dotted key of study.toml, such as retention.keep_last. VALUE is a TOML value or a bare word.
    KEY= restores the default.
    """
    texts = split_assignments(assignments)
    training = ApiConnection.from_site(site_directory).request_json("GET", "/v1/status")["training"]
    change = {"type": "set", "settings": parse_values(texts, training)}
    _propose_change(site_directory, change, as_json)
    if not as_json:
        print_line(f"The change is: {format_change(change)}")
        for key, text in texts.items():
            if text and key.startswith("training.") and find_value({"training": training}, key) is None:
                print_line(f"{key} is a new key.")


@study_command.command("revert")
@site_argument
@click.option("--round", "round_number", type=ROUND_NUMBER, required=True, help="A round whose model is retained.")
@json_option
def revert_study(site_directory: Path, round_number: int, as_json: bool) -> None:
    """Propose and approve that the next round's model is that of an earlier round.

    The model is not pruned while the proposal is pending. The ledger keeps the rounds in between.
    """
    _propose_change(site_directory, {"type": "revert", "round": round_number}, as_json)


@study_command.command("drop")
@site_argument
@click.argument("round_texts", metavar="ROUNDS...", nargs=-1, required=True)
@json_option
def drop_models(site_directory: Path, round_texts: tuple[str, ...], as_json: bool) -> None:
    """Propose and approve that every member deletes the models of some rounds. This cannot be undone.

    ROUNDS are numbers and inclusive ranges, such as 3 7-12. A study cannot drop its newest model.
    """
    ranges = list(map(parse_round_range, round_texts))
    newest_round = ApiConnection.from_site(site_directory).request_json("GET", "/v1/status")["committed_round"]
    if (last_round := max(item[-1] for item in ranges)) > newest_round:
        raise SwarmLedgerError(f"round {last_round} is not committed; the newest round is {newest_round}")
    _propose_change(site_directory, {"type": "drop", "rounds": sorted(set[int]().union(*ranges))}, as_json)


@study_command.command("upgrade")
@site_argument
@click.option("--exclude-outdated", is_flag=True, help="Do not wait for the members that have an older release.")
@json_option
def upgrade_study(site_directory: Path, exclude_outdated: bool, as_json: bool) -> None:
    """Propose and approve the newest ledger format that this site's peer supports.

    This cannot be undone. A peer of an older release stops at the upgrade, until its site installs a newer one.
    """
    _propose_change(site_directory, {"type": "upgrade", "exclude_outdated": exclude_outdated}, as_json)
    if not as_json:
        status = ApiConnection.from_site(site_directory).request_json("GET", "/v1/status")
        print_line(
            f"The study has ledger format {status['format_version']}. "
            f"The newest format of this release is {status['max_format_version']}."
        )


def _add_lifecycle_command(action: str, help_text: str) -> None:
    @study_command.command(action, help=help_text)
    @site_argument
    @json_option
    def propose_action(site_directory: Path, as_json: bool) -> None:
        _propose_change(site_directory, {"type": action}, as_json)


_add_lifecycle_command("pause", "Propose and approve that no more updates are merged.")
_add_lifecycle_command("resume", "Propose and approve the end of a pause.")
_add_lifecycle_command("finish", "Propose and approve the final round. This cannot be undone.")


@click.group("proposal")
def proposal_command() -> None:
    """List, approve or withdraw pending proposals."""


@proposal_command.command("list")
@site_argument
@json_option
def list_proposals(site_directory: Path, as_json: bool) -> None:
    """List the pending proposals, with missing approvers and deferral reasons."""
    response = ApiConnection.from_site(site_directory).request_json("GET", "/v1/proposals")
    if as_json:
        print_json(response)
    elif not response["proposals"]:
        print_line("No proposal is pending.")
    else:
        print_proposals(response["proposals"])


@proposal_command.command("approve")
@site_argument
@click.argument("proposal_id")
@json_option
def approve_proposal(site_directory: Path, proposal_id: str, as_json: bool) -> None:
    """Approve a proposal, given its ID or a unique prefix of it."""
    print_proposal(_post_decision(site_directory, proposal_id, "approve"), as_json, Site(site_directory))


@proposal_command.command("withdraw")
@site_argument
@click.argument("proposal_id")
@json_option
def withdraw_approval(site_directory: Path, proposal_id: str, as_json: bool) -> None:
    """Withdraw this site's approval. The command fails if the change is applied first."""
    print_proposal(_post_decision(site_directory, proposal_id, "withdraw"), as_json, Site(site_directory))


def _propose_admission(
    site_directory: Path, change: dict[str, Any], member_path: Path, site_id: str | None, as_json: bool
) -> None:
    member = read_member(member_path)
    site = {} if site_id is None else {"site_id": site_id}
    _propose_change(site_directory, {**change, **site, "record": format_member(member)}, as_json)
    if not as_json:
        print_line(f"The fingerprint of {member.name} is {format_fingerprint(member.key)}.")


def _propose_change(site_directory: Path, change: dict[str, Any], as_json: bool) -> None:
    response = ApiConnection.from_site(site_directory).request_command("POST", "/v1/proposals", change)
    print_proposal(response, as_json, Site(site_directory))


def _post_decision(site_directory: Path, proposal_id: str, decision: str) -> Any:
    return ApiConnection.from_site(site_directory).request_command(
        "POST", f"/v1/proposals/{parse_proposal_id(proposal_id)}/{decision}"
    )
