"""The `code` commands: review, approve, revoke and replace the training code of a study."""

import contextlib
import hashlib
import shlex
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple

import click
import msgspec

from swarmledger.cli.options import DIRECTORY, json_option
from swarmledger.cli.output import print_fields, print_json, print_line, print_result, print_table
from swarmledger.cli.proposal_output import print_proposal
from swarmledger.client.http import ApiConnection, HttpStatusError, PeerUnreachableError
from swarmledger.code.approvals import ApprovalStore, CodeDecision
from swarmledger.code.archive import CodeFiles, create_archive, hash_archive, parse_archive, write_files
from swarmledger.code.difference import list_changes
from swarmledger.code.download import download_archive, parse_description
from swarmledger.code.selection import read_installed_files, select_files
from swarmledger.code_hash import CODE_HASH_VARIABLE
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.code import compute_code_hash, get_signature_scope, sign_code
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.settings import StudyCode, StudySettings
from swarmledger.site.directory import DRAFT_NAME, Site, read_genesis
from swarmledger.text import escape_text, format_approval, format_bytes, format_list

_COPY_TIMEOUT_SECONDS = 600.0
_PREFIX_LENGTH = 16

study_argument = click.argument("study_directory", metavar="STUDY_DIR", type=DIRECTORY)
code_argument = click.argument("code_directory", metavar="DIR", type=DIRECTORY)
hash_option = click.option(
    "--hash", "hash_prefix", metavar="HASH", help="The code's hash or its start. Default: the code in effect."
)


class _Study(NamedTuple):
    site: Site
    name: str
    connection: ApiConnection
    approvals: ApprovalStore
    draft_settings: StudySettings | None
    """Those of a study that this site has approved, and that is not founded yet."""

    def fetch_versions(self) -> tuple[dict[str, Any] | None, list[dict[str, Any]]]:
        """Return the code in effect, and that of each open proposal. The peer also rereads the site's decisions."""
        if self.draft_settings is not None:
            raise SwarmLedgerError(
                f"the study {self.name!r} waits for approvals, and its code arrives when it starts; see `swarmledger "
                "proposal list`"
            )
        response = self.connection.request_json("GET", "/v1/code")
        return response["code"], response["proposals"]

    def fetch_version(self, hash_prefix: str | None) -> dict[str, Any]:
        current, proposed = self.fetch_versions()
        if hash_prefix is None and current is not None:
            return current
        prefix = (hash_prefix or "").strip().lower()
        versions = {item["hash"]: item for item in [*proposed, current] if item}
        matches = [item for key, item in versions.items() if key.startswith(prefix)]
        if len(matches) == 1 and hash_prefix != "":
            return matches[0]
        if not versions:
            raise SwarmLedgerError(f"the study {self.name!r} has no code; see `swarmledger code propose`")
        hashes = format_list([key[:_PREFIX_LENGTH] for key in versions])
        raise SwarmLedgerError(f"--hash must select one version of the code that is in effect or proposed: {hashes}")


@click.group("code")
def code_command() -> None:
    """Review, approve and replace a study's training code."""


@code_command.command("show")
@study_argument
@hash_option
@click.option("--output", "output_directory", metavar="DIR", type=DIRECTORY, help="Unpack to this new directory.")
@json_option
def show_code(study_directory: Path, hash_prefix: str | None, output_directory: Path | None, as_json: bool) -> None:
    """List the code's files and command, and their difference from the version that this site last approved."""
    study = _open_study(study_directory)
    version = study.fetch_version(hash_prefix)
    code = parse_description(version)
    files = parse_archive(download_archive(study.connection, code))
    if output_directory is not None:
        study.site.check_output_path(output_directory)
        write_files(files, output_directory)
    document = version | {
        "files": [
            {
                "path": path,
                "bytes": len(file.content),
                "sha256": hashlib.sha256(file.content).hexdigest(),
                "is_executable": file.is_executable,
            }
            for path, file in files.items()
        ],
        "difference": _describe_difference(study, code, files),
        "proposals": study.fetch_versions()[1],
        "output_directory": output_directory and str(output_directory),
    }
    study.approvals.record_review(code, study.name)
    if as_json:
        print_json(document)
    else:
        _print_review(document)


@code_command.command("approve")
@study_argument
@hash_option
@json_option
def approve_code(study_directory: Path, hash_prefix: str | None, as_json: bool) -> None:
    """Permit this site's agent to run the code with its command, in every study of the site that has both."""
    study = _open_study(study_directory)
    if study.draft_settings is None:
        code, archive = _fetch_reviewed_code(study, hash_prefix)
    else:
        code, archive = _select_code(study, study.draft_settings, hash_prefix), None
    study.approvals.approve_code(code, archive, study.name)
    _notify_peer(study)
    result = {
        "hash": compute_code_hash(code).hex(),
        "command": code.command,
        "approval": "approved",
        "is_approved": True,
    }
    print_result(result, as_json, f"This site may run the code {result['hash']}: {shlex.join(code.command)}")


@code_command.command("revoke")
@study_argument
@hash_option
@json_option
def revoke_code(study_directory: Path, hash_prefix: str | None, as_json: bool) -> None:
    """Forbid the code in every study of this site, also if its author is trusted. The peer may be stopped."""
    study = _open_study(study_directory)
    code = _find_approved_code(study, hash_prefix) or _find_revocable_code(study, hash_prefix)
    study.approvals.revoke_code(code, study.name)
    _notify_peer(study)
    result = {"hash": compute_code_hash(code).hex(), "approval": "revoked", "is_approved": False}
    print_result(result, as_json, f"This site no longer runs the code {result['hash']}.")


@code_command.command("propose")
@study_argument
@code_argument
@click.option("--command", "command_line", metavar="TEXT", help="What the agent runs. Default: the command in effect.")
@json_option
def propose_code(study_directory: Path, code_directory: Path, command_line: str | None, as_json: bool) -> None:
    """Propose the files of DIR as the study's code from a round boundary on, and approve them at this site.

    It returns once a majority of the members stores them.
    """
    study = _open_study(study_directory)
    current, proposed = study.fetch_versions()
    archive = pack_directory(code_directory, study.site)
    code = StudyCode(_choose_command(command_line, current), hash_archive(archive), len(archive))
    code_hash, path = compute_code_hash(code).hex(), f"/v1/code/archives/{code.archive_hash}"
    with study.connection.open_response("PUT", path, {"Content-Length": str(len(archive))}, [archive]):
        pass
    response: dict[str, Any] = {"proposal_id": None, "state": "applied"}
    if same := next((item for item in proposed if item["hash"] == code_hash), None):
        # A second signature would be a second, contradicting proposal.
        response = study.connection.request_command("POST", f"/v1/proposals/{same['proposal_id']}/approve")
    elif current is None or current["hash"] != code_hash:
        genesis = study.site.read_genesis()
        scope = get_signature_scope(genesis, hash_value(genesis))
        values = {"code": msgspec.to_builtins(sign_code(code, study.site.read_private_key(), scope, study.name))}
        response = study.connection.request_command("POST", "/v1/proposals", {"type": "set", "settings": values})
    study.approvals.approve_code(code, archive, study.name)
    _notify_peer(study)
    _wait_for_copies(study.connection, path)
    if as_json or response["proposal_id"] is None:
        print_result(response | {"code_hash": code_hash}, as_json, f"The study already has the code {code_hash}.")
    else:
        print_proposal(response, as_json, study.site)
        print_line(f"Each site reviews the code with `swarmledger code show STUDY_DIR --hash {code_hash[:16]}`.")


@code_command.command("hash")
@study_argument
@code_argument
@json_option
def hash_code(study_directory: Path, code_directory: Path, as_json: bool) -> None:
    """Print SWARMLEDGER_CODE_HASH for a trainer that you start by hand in DIR. It fails if DIR has other code."""
    study = _open_study(study_directory)
    version = study.fetch_version(None)
    study_files = parse_archive(download_archive(study.connection, parse_description(version)))
    if (files := read_installed_files(code_directory, study.site, study_files)) != study_files:
        changes = format_list([f"{change.path} ({change.kind})" for change in list_changes(study_files, files)])
        raise SwarmLedgerError(f"{code_directory} differs from the code of {study.name!r}: {changes}")
    print_result({"hash": version["hash"], "variable": CODE_HASH_VARIABLE}, as_json, version["hash"])


def pack_directory(code_directory: Path, site: Site) -> bytes:
    selection = select_files(code_directory, site)
    for path in selection.secret_paths:
        click.echo(escape_text(f"{code_directory / path} may have secrets of this site, and is left out"), err=True)
    for path in selection.omitted_paths:
        click.echo(escape_text(f"{code_directory / path} is tracked by Git, but is left out"), err=True)
    archive = create_archive(selection.files)
    click.echo("The study's sites receive these files:", err=True)
    for path, file in sorted(selection.files.items()):
        click.echo(f"  {path} ({format_bytes(len(file.content))})", err=True)
    return archive


def _open_study(study_directory: Path) -> _Study:
    site = Site(study_directory)
    is_draft = site.config.is_consortium_study and not site.genesis_path.exists()
    if (genesis := read_genesis(site.path / DRAFT_NAME) if is_draft else site.read_genesis()).is_consortium:
        raise SwarmLedgerError(f"a consortium has no code; pass a study's directory, {site.studies_path / 'NAME'}")
    settings, connection = genesis.settings, ApiConnection.from_site(study_directory)
    return _Study(site, settings.name, connection, ApprovalStore(site), settings if is_draft else None)


def _fetch_reviewed_code(study: _Study, hash_prefix: str | None) -> tuple[StudyCode, bytes]:
    """Return the code and its archive. Without a hash, refuse code that has replaced the reviewed one."""
    version = study.fetch_version(hash_prefix)
    reviewed_hash = study.approvals.read_reviewed_hash(study.name)
    if hash_prefix is None and reviewed_hash not in (None, version["hash"]) and not version["is_approved"]:
        raise SwarmLedgerError(
            f"the study's code is {version['hash'][:_PREFIX_LENGTH]}, but this site has last shown or approved "
            f"{str(reviewed_hash)[:_PREFIX_LENGTH]}; review it again with `swarmledger code show`"
        )
    code = parse_description(version)
    parse_archive(archive := download_archive(study.connection, code))
    return code, archive


def _select_code(study: _Study, settings: StudySettings, hash_prefix: str | None) -> StudyCode:
    if (code := settings.code) is None:
        raise SwarmLedgerError(f"the study {study.name!r} has no code")
    if not (code_hash := compute_code_hash(code).hex()).startswith((hash_prefix or "").strip().lower()):
        raise SwarmLedgerError(f"--hash does not match the code of {study.name!r}, which is {code_hash}")
    return code


def _notify_peer(study: _Study) -> None:
    """A peer that is stopped reads the decision when it starts, and any other within seconds."""
    try:
        study.fetch_versions()
    except SwarmLedgerError:
        return


def _find_approved_code(study: _Study, hash_prefix: str | None) -> StudyCode | None:
    """An earlier version stays approved until it is revoked, and a majority could return to it."""
    prefix = (hash_prefix or "").strip().lower()
    codes = [item.code for item in study.approvals.list_decisions()] if prefix else []
    matches = [code for code in codes if compute_code_hash(code).hex().startswith(prefix)]
    return matches[0] if len(matches) == 1 else None


def _find_revocable_code(study: _Study, hash_prefix: str | None) -> StudyCode:
    from swarmledger.site.reader import SiteReader

    if study.draft_settings is not None:
        return _select_code(study, study.draft_settings, hash_prefix)
    try:
        return parse_description(study.fetch_version(hash_prefix))
    except (PeerUnreachableError, HttpStatusError):
        with SiteReader(study.site) as reader:
            return _select_code(study, reader.history.state.settings, hash_prefix)


def _choose_command(command_line: str | None, current: dict[str, Any] | None) -> tuple[str, ...]:
    try:
        command = shlex.split(command_line) if command_line is not None else current and current["command"]
    except ValueError as error:
        raise click.UsageError(f"--command: {error}") from error
    if not command:
        raise click.UsageError("pass the command that starts the trainer, such as --command 'python train.py'")
    return tuple(command)


def _wait_for_copies(connection: ApiConnection, archive_path: str) -> None:
    deadline = time.monotonic() + _COPY_TIMEOUT_SECONDS
    while (copies := connection.request_json("GET", f"{archive_path}/copies"))["copy_count"] < copies["majority"]:
        if time.monotonic() > deadline:
            raise SwarmLedgerError(
                f"the proposal is recorded, but {copies['copy_count']} members store its code, and it needs "
                f"{copies['majority']}; keep this peer running, and repeat the command to wait for them"
            )


def _describe_difference(study: _Study, code: StudyCode, files: CodeFiles) -> dict[str, Any] | None:
    """Compare with the last other version that the site approves, preferably one of this study."""
    code_hash, decisions = compute_code_hash(code), study.approvals.list_decisions()
    approved = [item for item in decisions if item.is_approved and compute_code_hash(item.code) != code_hash]
    for decision in sorted(approved, key=lambda item: (item.study_name == study.name, item.decided_at), reverse=True):
        with contextlib.suppress(HttpStatusError):
            archive = study.approvals.read_archive(decision.code) or download_archive(study.connection, decision.code)
            return _compare_versions(decision, parse_archive(archive), files)
    return None


def _compare_versions(base: CodeDecision, base_files: CodeFiles, files: CodeFiles) -> dict[str, Any]:
    changes = list_changes(base_files, files)
    return {
        "base_hash": compute_code_hash(base.code).hex(),
        "base_study": base.study_name,
        "base_command": list(base.code.command),
        "files": [{"path": change.path, "change": change.kind} for change in changes],
        "lines": [line for change in changes for line in change.lines],
    }


def _print_review(document: dict[str, Any]) -> None:
    author = (
        document["author_fingerprint"] and f"{document['author'] or 'no member'} ({document['author_fingerprint']})"
    )
    print_fields(
        {
            "code": document["hash"] + (" (proposed)" if "proposal_id" in document else ""),
            "command": shlex.join(document["command"]),
            "author": author or "unknown, because no key has signed this archive with this command",
            "archive": f"{format_bytes(document['archive_bytes'])}, SHA-256 {document['archive_hash']}",
            "state": format_approval(document["approval"]),
        }
    )
    print_line("")
    rows: list[Sequence[object]] = [[item["path"], item["bytes"], item["is_executable"]] for item in document["files"]]
    print_table([["FILE", "BYTES", "EXECUTABLE"], *rows])
    if difference := document["difference"]:
        print_line("")
        base_text = (
            f"{difference['base_hash'][:_PREFIX_LENGTH]}, which this site approved in {difference['base_study']}"
        )
        print_line(f"The difference from {base_text}:")
        if difference["base_command"] != document["command"]:
            print_line(f"The command was: {shlex.join(difference['base_command'])}")
        for line in difference["lines"]:
            click.echo("\t".join(map(escape_text, line.split("\t"))))
    if document["output_directory"]:
        print_line(f"The files are in {document['output_directory']}.")
    for item in document["proposals"]:
        if item["hash"] != document["hash"]:
            prefix, proposal_id = item["hash"][:_PREFIX_LENGTH], item["proposal_id"][:_PREFIX_LENGTH]
            print_line(f"Proposal {proposal_id} has other code; review it with --hash {prefix}.")
