"""`init`, `genesis` and `join`: the commands that precede a peer's first start."""

import functools
from pathlib import Path

import click

from swarmledger.cli.options import (
    DIRECTORY,
    INPUT_FILE,
    MODEL_PATH,
    OUTPUT_FILE,
    ROUND_NUMBER,
    NumberRange,
    consortium_option,
    json_option,
    role_option,
    site_argument,
)
from swarmledger.cli.output import print_fields, print_json, print_line, print_table, show_progress
from swarmledger.cli.records import print_fork_notice
from swarmledger.cli.safeguards import describe_missing_safeguards
from swarmledger.cli.secure_advice import list_secure_warnings
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import check_absent, write_file
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.genesis import Genesis, Predecessor
from swarmledger.ledger.settings import StudySettings
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.state import create_initial_state
from swarmledger.ledger.tensor_catalog import EMPTY_CATALOG
from swarmledger.merge.codecs import estimate_update_size
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_manifest
from swarmledger.report.folds import compare_sweep
from swarmledger.site.checkpoints import check_complete_checkpoint
from swarmledger.site.creation import generate_site, write_site
from swarmledger.site.directory import MEMBER_NAME, Site, read_genesis, read_member
from swarmledger.site.founding import (
    check_study_id,
    create_consortium_genesis,
    create_genesis,
    encode_genesis,
    join_study,
)
from swarmledger.site.model_file import ModelDigest, ModelFile
from swarmledger.site.reader import LOST_VOTE_ERROR, SiteReader
from swarmledger.site.reused_keys import check_founder_record
from swarmledger.site.study_file import read_consortium_settings, read_study_settings
from swarmledger.site.successor import (
    check_successor_settings,
    describe_missing_consent,
    inherit_spending,
    list_setting_changes,
)
from swarmledger.storage.compression_advice import describe_advice, recommend_compression
from swarmledger.storage.models import create_layout
from swarmledger.text import format_bytes

_SECONDS_PER_DAY = 86400

# A pasted address often ends with a space or a carriage return.
_address_option = functools.partial(click.option, metavar="HOST:PORT", type=str.strip)


@click.command("init")
@site_argument
@click.option("--name", required=True, help="The site's member name.")
@_address_option("--address", help="What other members dial.")
@_address_option("--listen", help="Where the peer accepts other members. Default: --address.")
@_address_option("--api-listen", help="The HTTP API. Default: a free loopback port.")
@click.option("--outbound-only", is_flag=True, help="Only dial out. Replaces --address and --listen.")
@click.option("--proxy", metavar="URL", type=str.strip, help="Dial through http://[USER:PASSWORD@]HOST:PORT.")
@json_option
def init_command(
    site_directory: Path,
    name: str,
    address: str | None,
    listen: str | None,
    api_listen: str | None,
    outbound_only: bool,
    proxy: str | None,
    as_json: bool,
) -> None:
    """Create a site directory with a new key."""
    if outbound_only and (address is not None or listen is not None):
        raise click.UsageError("--outbound-only cannot be combined with --address or --listen")
    if not outbound_only and address is None:
        raise click.UsageError("pass --address HOST:PORT, or --outbound-only if other members cannot dial this site")
    new_site = generate_site(name, address, listen, api_listen, proxy)
    write_site(site_directory, new_site)
    result = {
        "name": new_site.config.name,
        "fingerprint": format_fingerprint(new_site.member.key),
        "address": new_site.config.address,
        "api_listen": new_site.config.api_listen,
        "member_file": str(site_directory / MEMBER_NAME),
    }
    if as_json:
        print_json(result)
    else:
        print_fields(result)
        print_line(f"Send {MEMBER_NAME} to the consortium, and compare the fingerprint by phone.")


@click.command("genesis")
@click.argument("study_path", metavar="STUDY_TOML", type=INPUT_FILE)
@click.argument("member_paths", metavar="MEMBER_JSON...", type=INPUT_FILE, nargs=-1, required=True)
@click.option("--model", "model_path", type=MODEL_PATH, help="The initial model. Optional with --continue-from.")
@click.option("--output", "output_path", type=OUTPUT_FILE, required=True, help="The genesis.json to create.")
@click.option("--continue-from", metavar="SITE_DIR", type=DIRECTORY, help="A site of the study to continue.")
@click.option("--round", "round_number", type=ROUND_NUMBER, help="The round of that study to continue from.")
@click.option("--allow-setting-changes", is_flag=True, help="Let the successor undo settings that were agreed.")
@consortium_option
@click.option("--link-mbit", type=NumberRange(0.001, 1e6), help="The slowest site's rate, to recommend a compression.")
@json_option
def genesis_command(
    study_path: Path,
    member_paths: tuple[Path, ...],
    model_path: Path | None,
    output_path: Path,
    continue_from: Path | None,
    round_number: int | None,
    allow_setting_changes: bool,
    is_consortium: bool,
    link_mbit: float | None,
    as_json: bool,
) -> None:
    """Found a study from its settings, founders and initial model, or a consortium from its name and founders."""
    if (continue_from is None) != (round_number is None):
        raise click.UsageError("--continue-from and --round must be passed together")
    check_absent(output_path)
    if is_consortium and (model_path or continue_from or link_mbit):
        raise click.UsageError("a consortium has no model; pass that to `swarmledger study create`")
    settings = read_consortium_settings(study_path) if is_consortium else read_study_settings(study_path)
    founders = [read_member(path) for path in member_paths]
    other_fields: dict[str, object] = {}
    if is_consortium:
        genesis = create_consortium_genesis(settings, founders)
    elif continue_from is not None and round_number is not None:
        with SiteReader(Site(continue_from)) as reader:
            print_fork_notice(reader)
            layout, digest, predecessor = read_predecessor(reader, round_number, model_path)
            genesis = create_genesis(settings, founders, layout, digest, predecessor)
            genesis = inherit_spending(reader.history.state, genesis)
            changes = compare_with_predecessor(reader, genesis, allow_setting_changes)
        other_fields["changed_settings"] = changes if as_json else "; ".join(changes) or "none"
    elif model_path is not None:
        check_complete_checkpoint(model_path)
        layout, digest = hash_model_file(model_path)
        genesis = create_genesis(settings, founders, layout, digest)
    else:
        raise click.UsageError("pass --model with the initial model")
    write_file(output_path, encode_genesis(genesis))
    print_study(genesis, as_json, link_mbit and link_mbit * 1e6 / 8, **other_fields)
    if not as_json:
        rows = [[member.name, format_fingerprint(member.key), member.address] for member in founders]
        print_table([["FOUNDER", "FINGERPRINT", "ADDRESS"], *rows])
        print_line(f"Send {output_path} to every founder, and compare the study ID by phone.")


@click.command("join")
@site_argument
@click.argument("genesis_path", metavar="GENESIS_JSON", type=INPUT_FILE)
@click.option("--model", "model_path", type=MODEL_PATH, help="The initial model. One founder must supply it.")
@_address_option("--seed", "seeds", multiple=True, help="A current member. Repeatable.")
@click.option("--study-id", help="Refuse a genesis with another study ID.")
@role_option
@json_option
def join_command(
    site_directory: Path,
    genesis_path: Path,
    model_path: Path | None,
    seeds: tuple[str, ...],
    study_id: str | None,
    role: str,
    as_json: bool,
) -> None:
    """Install a study's genesis in a site directory."""
    site, genesis = Site(site_directory), read_genesis(genesis_path)
    check_study_id(genesis, study_id, genesis_path)
    check_founder_record(site, genesis)
    key = site.read_public_key()
    model = ModelFile(model_path) if model_path else None
    with show_progress("Storing the model", model.layout.data_size if model else 0) as advance:
        join_study(site, genesis, model, seeds, advance, is_evaluator=role == "evaluator")
    site.update_member_key()
    is_founder = any(founder.key == key for founder in genesis.founders)
    result = {"study_id": hash_value(genesis).hex(), "study": genesis.settings.name, "is_founder": is_founder}
    if as_json:
        print_json(result)
        return
    print_fields(result)
    if not is_founder:
        command = "add --role evaluator`" if role == "evaluator" else "add` or `member replace`"
        print_line(f"The members admit this site's {MEMBER_NAME} with `swarmledger member {command}.")
    print_line(f"Start the peer with `swarmledger run {site.path}`.")


def hash_model_file(path: Path, genesis: Genesis | None = None) -> tuple[ModelLayout, ModelDigest]:
    model = ModelFile(path, genesis)
    with show_progress("Hashing the model", model.layout.data_size) as advance:
        return model.layout, model.compute_digest(advance)


def print_study(genesis: Genesis, as_json: bool, link_rate: float | None = None, **other_fields: object) -> None:
    """`link_rate` is that of the slowest site, in bytes per second."""
    settings, layout = genesis.settings, create_layout(genesis)
    if genesis.is_consortium:
        result = {
            "study_id": hash_value(genesis).hex(),
            "consortium": settings.name,
            "founder_count": len(genesis.founders),
        }
        (print_json if as_json else print_fields)(result | other_fields)
        return
    daily_bytes = _estimate_daily_bytes(settings, layout.file_size)
    update_bytes = estimate_update_size(layout, settings.update_encoding)
    fields = {
        "study_id": hash_value(genesis).hex(),
        "study": settings.name,
        "founder_count": len(genesis.founders),
        "model_hash": genesis.model_hash.hex(),
        "parameter_count": layout.parameter_count,
        **other_fields,
    }
    warnings = list_secure_warnings(layout) if settings.secure_aggregation else []
    safeguards = describe_missing_safeguards([settings])
    if as_json:
        fields |= {"missing_safeguards": list(safeguards)} if safeguards else {}
        sizes = {"model_bytes": layout.file_size, "update_bytes": update_bytes, "disk_bytes_per_day": daily_bytes}
        advice = {"recommended_compression": recommend_compression(layout, settings, link_rate)} if link_rate else {}
        print_json(fields | sizes | advice | ({"warnings": warnings} if warnings else {}))
        return
    disk_use = f"{format_bytes(daily_bytes)} per day on each site" if daily_bytes else "bounded by [retention]"
    fields["model_size"] = format_bytes(layout.file_size)
    fields["compression"] = f"{settings.update_encoding}; an update takes about {format_bytes(update_bytes)}"
    if recommendation := describe_advice(layout, settings, link_rate):
        fields["recommendation"] = recommendation
    print_fields({**fields, "disk_use": disk_use})
    for warning in (*warnings, *safeguards.values()):
        print_line(warning)


def _estimate_daily_bytes(settings: StudySettings, model_bytes: int) -> int:
    """Return the growth of the stored models if every round takes one interval."""
    retention = settings.retention
    keep_every = 1 if retention.keeps_everything else retention.keep_every
    return round(model_bytes * _SECONDS_PER_DAY / settings.round_interval_seconds / keep_every) if keep_every else 0


def compare_with_predecessor(reader: SiteReader, genesis: Genesis, allow_setting_changes: bool) -> list[str]:
    """Return the changed settings, or refuse those that need `--allow-setting-changes`."""
    latest = reader.history.state
    changes = [change.format_change() for change in list_setting_changes(latest.settings, genesis.settings)]
    if reader.database_error is not None or reader.is_rolled_back:
        cause = reader.database_error or LOST_VOTE_ERROR
        changes.append(f"unknown after round {latest.round}, because {cause}")
        if not allow_setting_changes:
            raise SwarmLedgerError(
                f"{reader.site.data_path}: {cause}, so the settings after round {latest.round} are "
                "unknown. Continue from another site, or check study.toml and pass --allow-setting-changes"
            )
    successor = create_initial_state(genesis)
    missing_consent = describe_missing_consent(reader.history, successor)
    if not allow_setting_changes:
        reader.check_history(0)
        # This refusal comes first, because the others also advise the flag that overrides it.
        if missing_consent:
            raise SwarmLedgerError(
                f"the successor would take {missing_consent}. Set it to true in study.toml, or ask them and pass "
                "--allow-setting-changes"
            )
        earlier = map(reader.history.get_settings, reader.history.settings_rounds)
        try:
            swept_keys = set[str]().union(*compare_sweep(reader.site).values())
        except SwarmLedgerError:
            # Without the rest of its sweep, any setting of the trainers may be one that `study.toml` lacks.
            keys = (change.key for change in list_setting_changes(latest.settings, genesis.settings))
            swept_keys = {key for key in keys if key.startswith("training.")}
        check_successor_settings(earlier, latest, successor, swept_keys)
    return [*changes, missing_consent] if missing_consent else changes


def read_predecessor(
    reader: SiteReader, round_number: int, model_path: Path | None
) -> tuple[ModelLayout, ModelDigest, Predecessor]:
    entry = reader.describe_round(round_number)
    if model_path is not None:
        layout, digest = hash_model_file(model_path, reader.genesis)
    else:
        layout = reader.models.layout
        with show_progress("Verifying the model", layout.file_size) as advance:
            model = reader.open_round_model(round_number, lambda block: advance(len(block)))
        digest = ModelDigest(model.model_hash, hash_manifest(model.manifest))
    if digest.model_hash.hex() != entry["model_hash"]:
        raise SwarmLedgerError(
            f"{model_path} is not the model of round {round_number}: its hash is {digest.model_hash.hex()}, "
            f"and the ledger has {entry['model_hash']}"
        )
    if reader.genesis.tensor_catalog != EMPTY_CATALOG:
        digest = digest._replace(tensor_catalog=reader.genesis.tensor_catalog)
    return layout, digest, Predecessor(reader.history.state.study_id, round_number, bytes.fromhex(entry["entry_hash"]))
