"""`verify` and `audit`."""

import contextlib
import shlex
from pathlib import Path
from typing import Any

import click

from swarmledger.agent.config import AgentConfig, read_config
from swarmledger.cli.options import DIRECTORY, INPUT_FILE, MODEL_PATH, OUTPUT_FILE, json_option, site_argument
from swarmledger.cli.output import (
    format_score_rows,
    print_evaluator_scores,
    print_fields,
    print_json,
    print_line,
    print_table,
    show_progress,
)
from swarmledger.cli.privacy import print_privacy
from swarmledger.cli.records import print_fork_notice, verify_stored_models
from swarmledger.cli.score_confirmation import OUTDATED_SCORES_NOTE, are_scores_confirmed
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import attribute_errors
from swarmledger.ledger.commands.studies import iterate_studies
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.genesis import Genesis
from swarmledger.site.audit import create_bundle, find_model_round, read_bundle, verify_bundle
from swarmledger.site.backups import find_restore_problems, read_deleted_names
from swarmledger.site.bundle_file import write_bundle
from swarmledger.site.directory import DELETED_NAME, Site
from swarmledger.site.founding import check_study_id
from swarmledger.site.model_file import ModelDigest, ModelFile
from swarmledger.site.reader import SiteReader
from swarmledger.site.studies import has_genesis, list_founded_paths
from swarmledger.site.verification import verify_ledger, verify_shared_files
from swarmledger.site.withdrawal import find_model_without
from swarmledger.site.withdrawal_steps import DeletionStep
from swarmledger.text import format_list


@click.command("verify")
@click.argument("site_directory", metavar="[SITE_DIR]", type=DIRECTORY, required=False)
@click.option("--bundle", "bundle_path", type=INPUT_FILE, help="Verify this audit bundle instead of a site.")
@click.option("--model", "model_path", type=MODEL_PATH, help="With --bundle: the model that it must describe.")
@click.option("--study-id", help="The study ID that the site or the bundle must have.")
@json_option
def verify_command(
    site_directory: Path | None, bundle_path: Path | None, model_path: Path | None, study_id: str | None, as_json: bool
) -> None:
    """Verify a site's hash chain, certificates, models and code, also of a consortium's studies, or a bundle."""
    if bundle_path is not None:
        expected_id = _read_study_id(site_directory) if study_id is None else study_id
        _verify_bundle_file(bundle_path, model_path, expected_id, as_json)
    elif site_directory is not None and model_path is None:
        _verify_site(Site(site_directory), study_id, as_json)
    else:
        raise click.UsageError("pass SITE_DIR, or --bundle FILE with an optional --model FILE")


@click.command("audit")
@site_argument
@click.option("--model", "model_path", type=MODEL_PATH, help="A model that the study produced.")
@click.option("--output", "output_path", type=OUTPUT_FILE, help="The bundle to write.")
@click.option("--without", "site_texts", metavar="SITE", multiple=True, help="A name or a site ID. Repeatable.")
@click.option(
    "--predecessor",
    "predecessor_paths",
    type=DIRECTORY,
    multiple=True,
    help="With --without: a site directory of a study that this one continues. Repeatable.",
)
@json_option
def audit_command(
    site_directory: Path,
    model_path: Path | None,
    output_path: Path | None,
    site_texts: tuple[str, ...],
    predecessor_paths: tuple[Path, ...],
    as_json: bool,
) -> None:
    """Write the signed evidence of who contributed to a model, or name the newest retained model without a site."""
    if site_texts and model_path is None and output_path is None:
        from swarmledger.consortium.withdrawal import apply_consortium_rules

        site, predecessors = Site(site_directory), list(map(Site, predecessor_paths))
        _print_model_without(apply_consortium_rules(site, find_model_without(site, site_texts, predecessors)), as_json)
    elif model_path is not None and output_path is not None and not (site_texts or predecessor_paths):
        _write_audit_bundle(Site(site_directory), model_path, output_path, as_json)
    else:
        raise click.UsageError("pass either --model FILE with --output FILE, or --without SITE")


def _print_model_without(result: dict[str, Any], as_json: bool) -> None:
    if as_json:
        print_json(result)
        return
    print_fields(
        {"without": ", ".join(result["without"])}
        | {name: result[name] for name in ("study", "committed_round", "round", "model_hash")}
    )
    for name, rounds in result["affected_rounds"].items():
        print_line(f"These retained rounds of {name} have a contribution: {format_list(rounds[::-1])}")
    for name, reason in result["unchecked_studies"].items():
        print_line(f"The study {name} may have further affected models: {reason}.")
    for note in result["notes"]:
        print_line(note)
    if result["deletion_steps"]:
        print_line("After the step on the last line, delete the affected models. Wait until each command has applied:")
    for step in result["deletion_steps"]:
        print_line(f"  {DeletionStep(**step).format_step()}")
    arguments = f"{shlex.quote(result['directory'])} --round {result['round']}"
    names = result["successor_members"]
    members = "" if names is None else f" --members {shlex.quote(','.join(names))}"
    advice = {
        "none": "The study's newest model needs no revert.",
        "revert": f"To continue from this model, a majority runs `swarmledger study revert {arguments}`.",
        "successor": f"No revert can reach this model. Found a successor with `--continue-from {arguments}{members}`.",
        "new_model": "A successor of this model could reveal a masked update, because another study has started from "
        f"it with other sites. Found a study from a newly initialized model, with `--model NEW_MODEL{members}`.",
    }
    print_line(advice[result["next_step"]])


def _write_audit_bundle(site: Site, model_path: Path, output_path: Path, as_json: bool) -> None:
    site.check_output_path(output_path)
    if output_path.exists() and any(map(output_path.samefile, ModelFile(model_path).file_paths)):
        raise click.UsageError("--output must not be the --model file")
    digest = _hash_study_model(model_path, site.read_genesis())
    is_confirmed = are_scores_confirmed(site)
    with SiteReader(site) as reader:
        model_round = find_model_round(reader, digest.model_hash)
        with show_progress("Verifying entries", model_round) as advance:
            bundle = create_bundle(reader, model_round, advance)
        write_bundle(output_path, bundle, reader.iterate_encoded_entries(bundle.summary["last_round"]))
    print_fork_notice(reader)
    if reader.database_error is not None:
        click.echo(f"Note: {reader.database_error}; repeat the audit at another site, or after recovery", err=True)
    _print_summary(bundle.summary, as_json, f"Check it anywhere with `swarmledger verify --bundle {output_path}`.")
    if not is_confirmed and not as_json:
        print_line(OUTDATED_SCORES_NOTE)


def _hash_study_model(path: Path, genesis: Genesis) -> ModelDigest:
    model = ModelFile(path, genesis)
    if model.unverified_names:
        names = format_list([repr(name) for name in model.unverified_names])
        click.echo(f"Note: the ledger does not cover these local tensors of the checkpoint: {names}", err=True)
    with show_progress("Hashing the model", model.layout.data_size) as advance:
        return model.compute_digest(advance)


def _read_study_id(site_directory: Path | None) -> str | None:
    return None if site_directory is None else hash_value(Site(site_directory).read_genesis()).hex()


def _verify_site(site: Site, study_id: str | None, as_json: bool) -> None:
    result = _verify_directory(site, study_id)
    if site.read_genesis().is_consortium:
        result["studies"] = studies = _verify_studies(site)
        result["problems"] += [f"study {name}: {text}" for name, item in studies.items() for text in item["problems"]]
        result["is_valid"] = not result["problems"]
    if as_json:
        print_json(result)
    else:
        print_fields({name: value for name, value in result.items() if not isinstance(value, list | dict)})
        for name, item in {"": result, **result.get("studies", {})}.items():
            if name and item["is_valid"]:
                print_line(f"The study {name} is valid up to round {item['committed_round']}.")
            if rounds := item.get("missing_model_rounds"):
                subject = f"these retained rounds of {name}" if name else "these retained rounds"
                print_line(f"This site lacks the models of {subject}: {format_list(rounds[::-1])}")
            if hashes := item.get("missing_file_hashes"):
                subject = (
                    f"published models or code archives of {name}" if name else "published models or code archives"
                )
                print_line(f"This site lacks these {subject}: {format_list(hashes)}")
    if result["problems"]:
        raise SwarmLedgerError(f"verification failed: {format_list(result['problems'])}")


def _verify_studies(site: Site) -> dict[str, dict[str, Any]]:
    """The consortium's ledger names the studies, so that a backup which lacks one fails."""
    key, results = site.read_public_key(), dict[str, dict[str, Any]]()
    with SiteReader(site) as reader:
        records = list(iterate_studies(reader.studies))
    study_ids: dict[str, str | None] = dict.fromkeys(path.name for path in list_founded_paths(site))
    deleted_names = read_deleted_names(site)
    for proposal, _, study in records:
        if study.final_keys and key not in study.final_keys:
            study_ids.pop(study.name, None)
        elif study.study_id and proposal.find_consent(key) and (not study.is_deleted or study.name in deleted_names):
            if study.has_source(key) or study.name in study_ids:
                study_ids[study.name] = study.study_id.hex()
    for name, study_id in sorted(study_ids.items()):
        try:
            if not has_genesis(path := site.studies_path / name):
                raise SwarmLedgerError(f"{path} is missing or incomplete; `swarmledger run` recovers it")
            results[name] = _verify_directory(Site(path), study_id)
        except SwarmLedgerError as error:
            results[name] = {"is_valid": False, "problems": [str(error)]}
    return results


def _verify_directory(site: Site, study_id: str | None) -> dict[str, Any]:
    with SiteReader(site, is_thorough=True) as reader:
        check_study_id(reader.genesis, study_id, site.genesis_path)
        problems = [reader.database_error] if reader.database_error else []
        if reader.is_incomplete_copy and not problems:
            problems.append(
                "this copy's database lacks the vote in data/last-vote, because its log was truncated or it was copied "
                "during that vote; repeat the backup, or let `swarmledger run` recover from the other members"
            )
        if reader.lacks_last_commit and not problems:
            problems.append(
                "this copy's database ends before the position in data/last-commit, because its log is damaged or it "
                "was copied during that commit; repeat the backup, or let `swarmledger run` fetch the rest"
            )
        if reader.fork is not None:
            problems.append(f"the ledger has forked: {reader.fork.describe()}")
        try:
            with show_progress("Verifying entries", reader.committed_round) as advance:
                verify_ledger(reader, advance)
        except SwarmLedgerError as error:
            problems.append(str(error))
        report = verify_stored_models(reader)
        file_errors, missing_file_hashes = verify_shared_files(reader)
    problems += [*report.errors.values(), *file_errors]
    problems += find_restore_problems(site, reader.stored_key, _find_work_path(site))
    if not (report.valid_hashes or report.errors or (site.path / DELETED_NAME).exists()):
        problems.append(f"{site.data_path} holds no model; `swarmledger run` downloads them from the other members")
    stored_rounds = reader.list_retained_rounds([*report.valid_hashes, *report.errors])
    if missing_rounds := sorted(reader.history.retained.model_hashes.keys() - stored_rounds):
        # A running peer may have pruned models since `reader` was opened.
        with SiteReader(site) as later_reader:
            missing_rounds = [item for item in missing_rounds if item in later_reader.history.retained.model_hashes]
    lost_rounds = reader.list_retained_rounds(set(reader.lost_hashes) - set(report.valid_hashes))
    if (site.path / DELETED_NAME).exists():
        missing_rounds, missing_file_hashes = [], []
    elif lost_rounds:
        problems.append(f"no member has the retained models of these rounds: {format_list(lost_rounds)}")
    return {
        "study_id": reader.history.state.study_id.hex(),
        "committed_round": reader.committed_round,
        "entry_hash": reader.history.state.entry_hash.hex(),
        "verified_model_count": len(report.valid_hashes),
        "is_valid": not problems,
        "missing_model_rounds": missing_rounds,
        **({"missing_file_hashes": [value.hex() for value in missing_file_hashes]} if missing_file_hashes else {}),
        "problems": problems,
    }


def _find_work_path(site: Site) -> Path:
    """An invalid agent.toml loses no data, so it fails no backup."""
    config = AgentConfig()
    with contextlib.suppress(SwarmLedgerError):
        config = read_config(site.path, None)
    return site.path / config.work_directory


def _verify_bundle_file(bundle_path: Path, model_path: Path | None, study_id: str | None, as_json: bool) -> None:
    with attribute_errors(bundle_path):
        bundle, outline = read_bundle(bundle_path)
        with show_progress("Verifying entries", outline.entry_count) as advance:
            genesis = verify_bundle(bundle_path, bundle, outline, advance)
    check_study_id(genesis, study_id, bundle_path)
    if model_path is not None:
        try:
            model_hash = _hash_study_model(model_path, genesis).model_hash.hex()
        except SwarmLedgerError as error:
            raise SwarmLedgerError(f"{error}; the bundle describes {bundle.summary['model_hash']}") from None
        if model_hash != bundle.summary["model_hash"]:
            raise SwarmLedgerError(
                f"{model_path} has the hash {model_hash}, but the bundle describes {bundle.summary['model_hash']}"
            )
    advice = "" if study_id else " Compare its study ID with the one that the consortium published."
    _print_summary({"is_valid": True, **bundle.summary}, as_json, f"The bundle is valid.{advice}")


def _print_summary(summary: dict[str, Any], as_json: bool, conclusion: str) -> None:
    if as_json:
        print_json(summary)
        return
    print_fields({name: summary[name] for name in ("study_id", "study", "round", "model_hash")})
    if frozen_tensors := summary.get("frozen_tensors"):
        print_line(f"The model depends on {len(frozen_tensors)} frozen local tensors; the bundle has their hashes.")
    if reverting_round := summary.get("reverted_by"):
        print_line(f"Round {reverting_round} reverted this model: the study did not continue from it.")
    if (known_round := summary.get("unknown_after_round")) is not None:
        print_line(f"Scores and reverts after round {known_round} are unknown: the ledger was damaged or forked.")
    if predecessor := summary["predecessor"]:
        print_line(f"The initial model is from round {predecessor['round']} of the study {predecessor['study_id']}.")
    columns = ("member", "fingerprint", "update_count", "first_round", "last_round", "last_sample_count")
    rows = [[contributor[column] for column in columns] for contributor in summary["contributors"]]
    print_table([[column.upper().replace("_", " ") for column in columns], *rows])
    for version in summary.get("code_versions", ()):
        code_text = f"the code {version['code']['hash']}" if version["code"] else "no code"
        print_line(f"The updates of rounds {version['first_round']} to {version['last_round']} declared {code_text}.")
    for name, statistic in summary.get("statistics", {}).items():
        print_line(f"The statistic {name!r} has the totals of {len(statistic['members'])} sites.")
    for model in summary.get("published_models", ()):
        evaluators = f" and {len(model['evaluator_scores'])} evaluators" if "evaluator_scores" in model else ""
        scorers = f"{len(model['evaluations'])} sites{evaluators}"
        print_line(f"{model['publisher']} published {model['name']!r}, which {scorers} scored.")
    print_privacy(summary.get("privacy"))
    if evaluations := summary.get("evaluations"):
        rows = [row for evaluation in evaluations for row in format_score_rows(evaluation)]
        print_table([["EVALUATED BY", "SAMPLE COUNT", "METRICS"], *rows])
    for item in summary.get("evaluators", ()):
        removal = f", and removed in round {item['removed_in_round']}" if item["removed_in_round"] else ""
        subject = f"The evaluator {item['name']} ({item['fingerprint']})"
        print_line(f"{subject} was admitted in round {item['admitted_in_round']}{removal}.")
    print_evaluator_scores(summary.get("evaluator_scores", []))
    print_line(conclusion)
