"""`study create`, `list`, `invite` and `delete`: the commands of a consortium."""

import hashlib
import itertools
import json
import secrets
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

import click
from msgspec.structs import replace

from swarmledger.cli.assignments import parse_values, split_assignments
from swarmledger.cli.options import DIRECTORY, INPUT_FILE, MODEL_PATH, ROUND_NUMBER, json_option, site_argument
from swarmledger.cli.output import print_json, print_line, print_table, show_progress
from swarmledger.cli.proposal_output import print_proposal
from swarmledger.cli.safeguards import describe_missing_safeguards
from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.code import sign_code
from swarmledger.ledger.commands.studies import MAX_SWEEP_STUDY_COUNT, check_study_name
from swarmledger.ledger.genesis import Genesis, StudyOrigin
from swarmledger.ledger.members import INCARNATION_SIZE, Member, normalize_name
from swarmledger.ledger.setting_placement import check_proposal_placement
from swarmledger.ledger.settings import StudySettings, check_best_mode, update_settings
from swarmledger.ledger.shared_files import FileId
from swarmledger.ledger.state import StudyState
from swarmledger.site.directory import ABANDONED_NAME, DELETED_NAME, Site
from swarmledger.text import format_list

_NONCE_BYTES = 32
# The peer stores one copy of the model for each study before it answers.
_CREATION_TIMEOUT_SECONDS = 3600


@click.command("create")
@site_argument
@click.argument("study_path", metavar="STUDY_TOML", type=INPUT_FILE)
@click.option("--model", "model_path", type=MODEL_PATH, help="The initial model. Optional with --continue-from.")
@click.option("--members", "member_names", metavar="NAME,...", help="The invited sites. Default: all, and later ones.")
@click.option("--code", "code_directory", metavar="DIR", type=DIRECTORY, help="The training code that [code] runs.")
@click.option("--sweep", "sweeps", metavar="KEY=V1,V2,...", multiple=True, help="One study per value. Repeatable.")
@click.option("--continue-from", metavar="STUDY_DIR", type=DIRECTORY, help="A site directory of the study to continue.")
@click.option("--round", "round_number", type=ROUND_NUMBER, help="The round of that study to continue from.")
@click.option("--allow-setting-changes", is_flag=True, help="Let the successor undo settings that were agreed.")
@json_option
def create_study(
    site_directory: Path,
    study_path: Path,
    model_path: Path | None,
    member_names: str | None,
    code_directory: Path | None,
    sweeps: tuple[str, ...],
    continue_from: Path | None,
    round_number: int | None,
    allow_setting_changes: bool,
    as_json: bool,
) -> None:
    """Propose and approve a study of a consortium. Each invited site gets the settings and the model from its peer."""
    from swarmledger.cli.code import pack_directory
    from swarmledger.cli.founding import compare_with_predecessor, hash_model_file, read_predecessor
    from swarmledger.cli.records import print_fork_notice
    from swarmledger.code.approvals import ApprovalStore
    from swarmledger.site.checkpoints import check_complete_checkpoint
    from swarmledger.site.founding import create_genesis, encode_genesis
    from swarmledger.site.model_file import ModelFile
    from swarmledger.site.reader import SiteReader
    from swarmledger.site.study_file import read_study_settings
    from swarmledger.site.successor import check_default_invitation, inherit_data_set_spending

    if (continue_from is None) != (round_number is None):
        raise click.UsageError("--continue-from and --round must be passed together")
    site = open_consortium(site_directory)
    archive = pack_directory(code_directory, site) if code_directory else b""
    archive_id = FileId(hashlib.sha256(archive).digest(), len(archive)) if archive else None
    settings_list = expand_sweeps(read_study_settings(study_path, archive_id), sweeps)
    with SiteReader(site) as reader:
        reader.check_database()
        consortium_id, members = reader.history.state.study_id, list(reader.history.state.members)
        # Every member's release supports the consortium's format.
        version = reader.history.state.configuration.next_format_version
    settings_list = [_sign_settings(settings, site, consortium_id) for settings in settings_list]
    invited = [
        replace(member, incarnation=bytes(INCARNATION_SIZE)) for member in _select_members(members, member_names)
    ]
    changes: list[str] = []
    predecessor_state: StudyState | None = None
    accounts_state: StudyState | None = None

    def inherit_spending(genesis: Genesis) -> Genesis:
        nonlocal accounts_state
        genesis, source = inherit_data_set_spending(site, genesis, predecessor_state)
        accounts_state = accounts_state if source is predecessor_state else source
        return genesis

    if continue_from is not None and round_number is not None:
        with SiteReader(Site(continue_from)) as reader:
            print_fork_notice(reader)
            layout, digest, predecessor = read_predecessor(reader, round_number, model_path)
            geneses = [
                create_genesis(settings, invited, layout, digest, predecessor, version) for settings in settings_list
            ]
            predecessor_state = reader.history.state
            geneses = [inherit_spending(genesis) for genesis in geneses]
            if member_names is None:
                check_default_invitation(site, reader.history)
            for genesis in geneses:
                changes += compare_with_predecessor(reader, genesis, allow_setting_changes)
            if model_path is None:
                blocks = reader.models.open_model(digest.model_hash).content.iterate_blocks()
            else:
                blocks = ModelFile(model_path, reader.genesis).iterate_canonical_blocks()
    elif model_path is not None:
        check_complete_checkpoint(model_path)
        layout, digest = hash_model_file(model_path)
        geneses = [create_genesis(settings, invited, layout, digest, None, version) for settings in settings_list]
        geneses = [inherit_spending(genesis) for genesis in geneses]
        blocks = ModelFile(model_path).iterate_canonical_blocks()
    else:
        raise click.UsageError("pass --model with the initial model")
    drafts = [encode_genesis(_create_template(genesis, consortium_id)) for genesis in _fix_first_sums(site, geneses)]
    model_parts = itertools.chain([archive, layout.header], blocks)
    query = {"invites_all": json.dumps(member_names is None)}
    query |= {"accounts_study_id": accounts_state.study_id.hex()} if accounts_state else {}
    response = _post_drafts(site_directory, drafts, query, model_parts, len(archive) + layout.file_size)
    for code, name in {item.code: item.name for item in settings_list if item.code}.items():
        ApprovalStore(site).approve_code(code, archive, name)
    changes = list(dict.fromkeys(changes))
    if safeguards := describe_missing_safeguards(settings_list):
        response["missing_safeguards"] = list(safeguards)
    print_proposal(response | ({"changed_settings": changes} if continue_from else {}), as_json)
    if not as_json:
        if changes:
            print_line(f"The successor changes {'; '.join(changes)}.")
        if accounts_state:
            print_line(f"Each site's privacy spending continues from the study {accounts_state.settings.name}.")
        for name in response["studies"]:
            print_line(f"This site's directory of the study is {site.studies_path / name}")
        for warning in safeguards.values():
            print_line(warning)


@click.command("list")
@site_argument
@json_option
def list_studies(site_directory: Path, as_json: bool) -> None:
    """List the studies of a consortium's site, and those to which it is invited. A stopped site lists its disk."""
    from swarmledger.site.studies import list_study_paths

    site = open_consortium(site_directory)
    try:
        response = ApiConnection.from_site(site.path).request_json("GET", "/v1/studies")
    except PeerUnreachableError:
        response = {"studies": list(map(_describe_directory, list_study_paths(site)))}
    if as_json:
        print_json(response)
    elif response["studies"]:
        print_studies(response["studies"])
    else:
        print_line("This site has no study yet; see `swarmledger study create`.")


@click.command("delete")
@click.argument("study_directory", metavar="STUDY_DIR", type=DIRECTORY)
@json_option
def delete_study(study_directory: Path, as_json: bool) -> None:
    """Propose and approve that every site deletes the models of a finished study. Its ledger stays."""
    print_proposal(_post_study_request(study_directory, "delete"), as_json)


@click.command("invite")
@click.argument("study_directory", metavar="STUDY_DIR", type=DIRECTORY)
@click.argument("name")
@json_option
def invite_member(study_directory: Path, name: str, as_json: bool) -> None:
    """Propose and approve that a further member of the consortium may join a study, and the rest of its sweep."""
    print_proposal(_post_study_request(study_directory, "invite", {"member": name}), as_json)


def _post_study_request(study_directory: Path, action: str, body: object = None) -> Any:
    study = Site(study_directory)
    if not study.config.is_consortium_study:
        raise SwarmLedgerError(f"{study_directory} is no study of a consortium; pass SITE_DIR/studies/NAME")
    path = f"/v1/studies/{quote(study.read_genesis().settings.name, safe='')}/{action}"
    return ApiConnection.from_site(study.root_path).request_command("POST", path, body)


def _describe_directory(path: Path) -> dict[str, Any]:
    """Return the item of GET /v1/studies, as far as the disk shows it."""
    from swarmledger.site.reader import SiteReader
    from swarmledger.site.studies import has_genesis

    item = {"name": path.name, "study_id": None, "directory": str(path.absolute()), "committed_round": None}
    if not has_genesis(path):
        return item | {"state": "proposed"}
    try:
        with SiteReader(Site(path)) as reader:
            state, key = reader.history.state, reader.site.read_public_key()
            has_left = key in reader.history.departures
            is_leaving = reader.history.find_pending_removal_round(key, reader.replicated_removal_round) is not None
    except SwarmLedgerError:
        return item | {"state": "failed"}
    name = "leaving" if is_leaving else "removed" if has_left else "finished" if state.is_finished else "stopped"
    name = "abandoned" if (path / ABANDONED_NAME).exists() else name
    name = "deleted" if (path / DELETED_NAME).exists() else name
    return item | {"study_id": state.study_id.hex(), "state": name, "committed_round": state.round}


def open_consortium(site_directory: Path) -> Site:
    site = Site(site_directory)
    if site.config.is_consortium_study:
        raise SwarmLedgerError(f"{site_directory} is one study; pass the directory of its site, {site.root_path}")
    if not site.read_genesis().is_consortium:
        raise SwarmLedgerError(f"{site_directory} runs a standalone study; see `swarmledger genesis --consortium`")
    return site


def print_studies(studies: Sequence[dict[str, Any]]) -> None:
    rows = [[item["name"], item["state"], item["committed_round"], item["directory"]] for item in studies]
    print_table([["STUDY", "STATE", "ROUND", "DIRECTORY"], *rows])


def expand_sweeps(settings: StudySettings, sweeps: Iterable[str]) -> list[StudySettings]:
    """Return the settings of each combination of the values, under the name NAME-VALUE-VALUE..."""
    texts_by_key = {
        key: [text.strip() for text in texts.split(",")] for key, texts in split_assignments(sweeps).items()
    }
    for key, texts in texts_by_key.items():
        if not all(texts) or len(set(texts)) < len(texts):
            raise SwarmLedgerError(f"--sweep {key} needs distinct values between its commas, got {json.dumps(texts)}")
    combinations = list(itertools.islice(itertools.product(*texts_by_key.values()), MAX_SWEEP_STUDY_COUNT + 1))
    if len(combinations) > MAX_SWEEP_STUDY_COUNT:
        raise SwarmLedgerError(f"the sweep has more than {MAX_SWEEP_STUDY_COUNT} studies, which is the limit")
    settings_list = []
    for combination in combinations:
        values = parse_values(dict(zip(texts_by_key, combination, strict=True)), settings.training)
        check_best_mode(values)
        updated = update_settings(settings, values)
        check_proposal_placement(values, updated)
        check_study_name(
            name := normalize_name("-".join([settings.name, *(text.strip("\"'") for text in combination)]))
        )
        settings_list.append(replace(updated, name=name))
    return settings_list


def _select_members(members: list[Member], names_text: str | None) -> list[Member]:
    """A name may contain commas, so the longest name that matches takes its parts."""
    if names_text is None:
        return members
    names, parts, selected_names = {member.name for member in members}, names_text.split(","), set[str]()
    while parts:
        candidates = ((count, normalize_name(",".join(parts[:count]))) for count in range(len(parts), 0, -1))
        count, name = next((item for item in candidates if item[1] in names), (0, ""))
        if not count:
            raise SwarmLedgerError(
                f"--members: {parts[0]!r} is not a member; the members are {format_list(sorted(names))}"
            )
        selected_names.add(name)
        del parts[:count]
    return [member for member in members if member.name in selected_names]


def _fix_first_sums(site: Site, geneses: list[Genesis]) -> list[Genesis]:
    from swarmledger.consortium.first_sums import list_related_paths, needs_fixed_founders, read_first_sum

    if not needs_fixed_founders(list(map(read_first_sum, list_related_paths(site, geneses))), geneses):
        return geneses
    return [
        replace(genesis, settings=replace(genesis.settings, min_first_updates=len(genesis.founders)))
        for genesis in geneses
    ]


def _sign_settings(settings: StudySettings, site: Site, consortium_id: bytes) -> StudySettings:
    code = settings.code and sign_code(settings.code, site.read_private_key(), consortium_id, settings.name)
    return replace(settings, code=code)


def _create_template(genesis: Genesis, consortium_id: bytes) -> Genesis:
    return replace(genesis, origin=StudyOrigin(consortium_id, secrets.token_bytes(_NONCE_BYTES)))


def _post_drafts(
    site_directory: Path, drafts: list[bytes], query: dict[str, str], model_parts: Iterable[bytes], model_bytes: int
) -> Any:
    connection = ApiConnection.from_site(site_directory)
    query = {"draft_sizes": ",".join(str(len(draft)) for draft in drafts)} | query
    headers = {"Content-Length": str(sum(map(len, drafts)) + model_bytes)}
    with show_progress("Storing the model", model_bytes) as advance:

        def iterate_parts() -> Iterator[bytes]:
            yield from drafts
            for part in model_parts:
                yield part
                advance(len(part))

        path = f"/v1/studies?{urlencode(query)}"
        with connection.open_response("POST", path, headers, iterate_parts(), _CREATION_TIMEOUT_SECONDS) as response:
            return connection.read_json(response)
