"""The `code` commands: review, approve, revoke and replace the training code of a study."""

import contextlib
import hashlib
import re
import shlex
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import click
import msgspec

from swarmledger.agent.permission import CURRENT_STATES
from swarmledger.agent.revocation import stop_revoked_runs, wait_for_stopped_runs
from swarmledger.cli.options import DIRECTORY, json_option
from swarmledger.cli.output import print_fields, print_json, print_line, print_result, print_table
from swarmledger.cli.proposal_output import print_proposal
from swarmledger.client.http import ApiConnection, HttpStatusError
from swarmledger.code.approvals import ApprovalStore, CodeDecision
from swarmledger.code.archive import CodeFiles, create_archive, hash_archive, parse_archive, write_files
from swarmledger.code.difference import list_changes
from swarmledger.code.download import download_archive, parse_description
from swarmledger.code.selection import read_installed_files, select_files
from swarmledger.code_hash import CODE_HASH_VARIABLE
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.code import compute_code_hash, find_code_hash, get_signature_scope, sign_code
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.settings import StudyCode, StudySettings
from swarmledger.ledger.shared_files import list_earlier_codes
from swarmledger.site.directory import DRAFT_NAME, SUSPENSION_NAME, Site, read_genesis
from swarmledger.site.studies import list_voting_paths
from swarmledger.text import escape_text, format_approval, format_bytes, format_list

_COPY_TIMEOUT_SECONDS = 600.0
_PREFIX_LENGTH = 16
_STATUS_TIMEOUT_SECONDS = 10.0
_NOTIFICATION_THREAD_COUNT = 32

study_argument = click.argument("study_directory", metavar="STUDY_DIR", type=DIRECTORY)
code_argument = click.argument("code_directory", metavar="DIR", type=DIRECTORY)
hash_option = click.option(
    "--hash", "hash_prefix", metavar="HASH", help="The code's hash or its start. Default: the code in effect."
)


class _Versions(NamedTuple):
    current: dict[str, Any] | None
    proposed: list[dict[str, Any]]
    earlier: list[dict[str, Any]]

    def index_by_hash(self) -> dict[str, dict[str, Any]]:
        return {item["hash"]: item for item in [*self.earlier, *self.proposed, self.current] if item}


class _LedgerCode(NamedTuple):
    code: StudyCode | None
    other_codes: list[StudyCode]
    is_current: bool
    """Whether `code` is known to be the code in effect."""


class _Study(NamedTuple):
    site: Site
    name: str
    connection: ApiConnection
    approvals: ApprovalStore
    draft_settings: StudySettings | None
    """Those of a study that this site has approved, and that is not founded yet."""

    def fetch_versions(self) -> _Versions:
        """The peer also rereads the site's decisions."""
        if self.draft_settings is not None:
            raise SwarmLedgerError(
                f"the study {self.name!r} waits for approvals, and its code arrives when it starts; see `swarmledger "
                "proposal list`"
            )
        response = self.connection.request_json("GET", "/v1/code")
        return _Versions(response["code"], response["proposals"], response.get("earlier", []))

    def fetch_version(self, hash_prefix: str | None) -> dict[str, Any]:
        response = self.fetch_versions()
        if hash_prefix is None and response.current is not None:
            return response.current
        prefix = (hash_prefix or "").strip().lower()
        versions = response.index_by_hash()
        matches = [item for key, item in versions.items() if key.startswith(prefix)]
        if len(matches) == 1 and hash_prefix != "":
            return matches[0]
        if not versions:
            raise SwarmLedgerError(f"the study {self.name!r} has no code; see `swarmledger code propose`")
        hashes = format_list([key[:_PREFIX_LENGTH] for key in versions])
        raise SwarmLedgerError(f"--hash must select one version of the study's code: {hashes}")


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
        "proposals": study.fetch_versions().proposed,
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
    """Forbid the code in every study of this site, also if its author is trusted, and wait until its trainers end.

    The peer and the agent may be stopped.
    """
    study = _open_study(study_directory)
    code_hash, code = _select_revocable_code(study, hash_prefix)
    try:
        if code is None:
            click.echo(f"This site knows no code with the hash {code_hash}; check it for typing errors.", err=True)
            study.approvals.revoke_hash(code_hash)
        else:
            study.approvals.revoke_code(code, study.name)
        # A hung peer must not delay the stop.
        runs = stop_revoked_runs(Site(study.site.root_path), code_hash)
        versions = _notify_all_studies(study)
        if code_hash in versions and versions[code_hash]["approval"] != "revoked":
            raise SwarmLedgerError(f"the running peer does not read the decisions in {study.site.root_path.absolute()}")
        wait_for_stopped_runs(runs)
    except (SwarmLedgerError, OSError) as error:
        raise SwarmLedgerError(f"the code {code_hash} may still run: {error}") from error
    result = {"hash": code_hash, "approval": "revoked", "is_approved": False}
    print_result(result, as_json, f"This site no longer runs the code {code_hash}.")


@code_command.command("propose")
@study_argument
@code_argument
@click.option("--command", "command_line", metavar="TEXT", help="Default: the command in effect, if approved here.")
@json_option
def propose_code(study_directory: Path, code_directory: Path, command_line: str | None, as_json: bool) -> None:
    """Propose the files of DIR as the study's code from a round boundary on, and approve them at this site.

    It returns once a majority of the members stores them.
    """
    study = _open_study(study_directory)
    current, proposed, _ = study.fetch_versions()
    command, archive = _choose_command(command_line, current), pack_directory(code_directory, study.site)
    click.echo(escape_text(f"They run it with: {shlex.join(command)}"), err=True)
    code = StudyCode(command, hash_archive(archive), len(archive))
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
    """Return the code and its archive, if the operator has typed its hash or seen it, or has approved its study."""
    version = study.fetch_version(hash_prefix)
    if reviewed_hash := study.approvals.read_reviewed_hash(study.name):
        expected_hashes: set[str | None] = {reviewed_hash}
    else:
        expected_hashes = {find_code_hash(study.site.read_genesis().settings), *study.approvals.list_reviewed_hashes()}
    # Another member could construct code whose hash has a shorter prefix.
    is_typed = len((hash_prefix or "").strip()) >= _PREFIX_LENGTH
    if not (is_typed or version["hash"] in expected_hashes or version["is_approved"]):
        prefix = version["hash"][:_PREFIX_LENGTH]
        if reviewed_hash:
            cause = f"has last shown or approved {reviewed_hash[:_PREFIX_LENGTH]}; review it again"
        else:
            cause = "has not shown it; review it"
        raise SwarmLedgerError(f"the code is {prefix}, but this site {cause} with `swarmledger code show`")
    code = parse_description(version)
    parse_archive(archive := download_archive(study.connection, code))
    return code, archive


def _select_code(study: _Study, settings: StudySettings, hash_prefix: str | None) -> StudyCode:
    if (code := settings.code) is None:
        raise SwarmLedgerError(f"the study {study.name!r} has no code")
    if not (code_hash := compute_code_hash(code).hex()).startswith((hash_prefix or "").strip().lower()):
        raise SwarmLedgerError(f"--hash does not match the code of {study.name!r}, which is {code_hash}")
    return code


def _notify_peer(study: _Study) -> dict[str, dict[str, Any]]:
    """Return its versions by hash. A stopped peer reads the decision when it starts, and any other within seconds."""
    try:
        return study.fetch_versions().index_by_hash()
    except SwarmLedgerError:
        return {}


def _notify_all_studies(study: _Study) -> dict[str, dict[str, Any]]:
    """Like `_notify_peer`, and the site's other studies also read the decision. A suspended one has no update."""

    def notify_study(path: Path) -> None:
        with contextlib.suppress(SwarmLedgerError, OSError):
            if path.name != study.name and not (path / SUSPENSION_NAME).exists():
                ApiConnection.from_site(path).request_json("GET", "/v1/code", None, _STATUS_TIMEOUT_SECONDS)

    with ThreadPoolExecutor(_NOTIFICATION_THREAD_COUNT) as executor:
        executor.map(notify_study, list_voting_paths(Site(study.site.root_path)))
        return _notify_peer(study)


def _select_revocable_code(study: _Study, hash_prefix: str | None) -> tuple[str, StudyCode | None]:
    """Return the hash and the code, which is None if the site does not know the full hash `hash_prefix`."""
    decisions, prefix = study.approvals.list_decisions(), (hash_prefix or "").strip().lower()
    codes = {compute_code_hash(item.code).hex(): item.code for item in decisions}
    if prefix in codes:
        return prefix, codes[prefix]
    if study.draft_settings is not None:
        ledger = _LedgerCode(study.draft_settings.code, [], is_current=True)
    else:
        ledger = _fetch_ledger_code(study) or _read_ledger_code(study.site)
    codes |= {compute_code_hash(code).hex(): code for code in [ledger.code, *ledger.other_codes] if code}
    if hash_prefix is not None:
        if re.fullmatch("[0-9a-f]{64}", prefix):
            return prefix, codes.get(prefix)
        if prefix and len(matches := [key for key in codes if key.startswith(prefix)]) == 1:
            return matches[0], codes[matches[0]]
        cause = "--hash must be a full hash, or select one version"
    elif ledger.code is not None and (ledger.is_current or _is_only_permitted_code(study, ledger.code)):
        return compute_code_hash(ledger.code).hex(), ledger.code
    elif ledger.is_current:
        cause = f"the study {study.name!r} has no code in effect; pass --hash"
    else:
        cause = "this site's ledger may be outdated, so the code in effect is unknown; pass --hash"
    study_names = {compute_code_hash(item.code).hex(): item.study_name for item in decisions}
    hashes = ", ".join(f"{key[:_PREFIX_LENGTH]} ({study_names.get(key, study.name)})" for key in codes)
    raise SwarmLedgerError(f"{cause}; this site knows {hashes or 'no code'}")


def _fetch_ledger_code(study: _Study) -> _LedgerCode | None:
    """Return None unless the peer runs the study, and has caught up."""
    with contextlib.suppress(SwarmLedgerError):
        status = study.connection.request_json("GET", "/v1/status", None, _STATUS_TIMEOUT_SECONDS)
        if status["state"] in CURRENT_STATES:
            versions = study.fetch_versions()
            other_codes = list(map(parse_description, versions.index_by_hash().values()))
            return _LedgerCode(parse_description(versions.current) if versions.current else None, other_codes, True)
    return None


def _read_ledger_code(site: Site) -> _LedgerCode:
    from swarmledger.site.reader import SiteReader

    with contextlib.suppress(SwarmLedgerError, OSError), SiteReader(site) as reader:
        reader.check_database()
        return _LedgerCode(reader.history.state.settings.code, list_earlier_codes(reader.history), is_current=False)
    return _LedgerCode(None, list(filter(None, [site.read_genesis().settings.code])), is_current=False)


def _is_only_permitted_code(study: _Study, code: StudyCode) -> bool:
    """If so, no other code can run here, whichever changes the site's ledger lacks."""
    hashes = {compute_code_hash(item.code).hex() for item in study.approvals.list_decisions() if item.is_approved}
    has_other_code = {*hashes, study.approvals.read_reviewed_hash(study.name)} - {None, compute_code_hash(code).hex()}
    return not has_other_code and not study.approvals.read_trusted_authors()


def _choose_command(command_line: str | None, current: dict[str, Any] | None) -> tuple[str, ...]:
    if command_line is None and current and not current["is_approved"]:
        raise SwarmLedgerError(
            f"pass --command, because the command in effect is {format_approval(current['approval'])}: "
            f"{shlex.join(current['command'])}"
        )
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
