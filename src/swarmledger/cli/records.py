"""`log`, `export` and `inspect`. They read the disk, so they need neither a running peer nor a network."""

import contextlib
import itertools
import json
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import click

from swarmledger.cli.options import DIRECTORY, OUTPUT_FILE, ROUND_NUMBER, NumberRange, json_option, site_argument
from swarmledger.cli.output import (
    print_evaluator_scores,
    print_fields,
    print_json,
    print_line,
    print_result,
    print_table,
    show_progress,
)
from swarmledger.cli.score_confirmation import OUTDATED_SCORES_NOTE, are_scores_confirmed, create_outdated_field
from swarmledger.cli.spreadsheet import write_csv
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import open_atomically
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.views import describe_best_round, describe_change, describe_entry
from swarmledger.site.directory import DELETED_NAME, Site
from swarmledger.site.reader import SiteReader
from swarmledger.site.shards import open_shards
from swarmledger.site.site_rounds import iterate_site_rounds
from swarmledger.site.verification import ModelReport, verify_models
from swarmledger.text import format_change, format_list


@click.command("log")
@site_argument
@click.option("--last", "entry_count", type=click.IntRange(min=1), help="Only this many of the newest rounds.")
@click.option("--best", "metric", metavar="METRIC", help="Only the round whose model has the best score for METRIC.")
@click.option("--mode", type=click.Choice(["max", "min"]), help="Which value is best. Required with --best.")
@click.option("--csv", "as_csv", is_flag=True, help="Print one row per round and site, with its metrics.")
@click.option("--tensorboard", "run_directory", type=DIRECTORY, help="Write each site's curves to this directory.")
@json_option
def log_command(
    site_directory: Path,
    entry_count: int | None,
    metric: str | None,
    mode: str | None,
    as_csv: bool,
    run_directory: Path | None,
    as_json: bool,
) -> None:
    """List the committed rounds with their leaders, members and hashes."""
    if (metric is None) != (mode is None):
        raise click.UsageError("--best METRIC and --mode max|min must be passed together")
    if sum([as_csv, run_directory is not None, as_json or metric is not None]) > 1:
        raise click.UsageError("pass only one of --csv, --tensorboard, and --json or --best")
    site, shows_scores = Site(site_directory), metric is not None or as_csv or run_directory is not None
    is_confirmed = not shows_scores or are_scores_confirmed(site)
    with SiteReader(site) as reader:
        first_round = max(0, reader.committed_round + 1 - entry_count) if entry_count else 0
        reader.check_history(first_round)
        print_fork_notice(reader)
        if metric is not None and mode is not None:
            reader.check_database()
            _print_best_round(_find_best_round(reader, first_round, metric, mode), is_confirmed, as_json)
            return
        reader.scan_entries(first_round)
        entries = _describe_entries(reader, first_round)
        if as_json:
            _print_json_entries(entries)
        elif as_csv:
            _print_csv(reader, first_round)
        elif run_directory is not None:
            _write_curves(reader, entries, run_directory)
        else:
            header = ["ROUND", "TIME (UTC)", "LEADER", "MEMBERS", "UPDATES", "MODEL HASH", "NOTES"]
            print_table(itertools.chain([header], map(_format_entry_row, entries)))
            for item in reader.command_state.evaluator_changes:
                if item.round > reader.committed_round:
                    change = format_change(describe_change(item.proposal.change))
                    print_line(f"After round {reader.committed_round}: {change}")
        reader.check_database()
    if not is_confirmed:
        click.echo(OUTDATED_SCORES_NOTE, err=as_csv)


@click.command("export")
@site_argument
@click.option("--round", "round_number", type=ROUND_NUMBER, help="Default: the newest round on this site's disk.")
@click.option("--model-hash", help="Export the stored or published model with this SHA-256, even without its entry.")
@click.option("--output", "output_path", type=OUTPUT_FILE, required=True, help="The file or new directory to write.")
@click.option("--max-shard-gb", type=NumberRange(1e-9, 1e6), help="Write a directory of Hugging Face shards.")
@json_option
def export_command(
    site_directory: Path,
    round_number: int | None,
    model_hash: str | None,
    output_path: Path,
    max_shard_gb: float | None,
    as_json: bool,
) -> None:
    """Write a round's model to a file whose SHA-256 is the ledger's model hash, or to shards."""
    if round_number is not None and model_hash is not None:
        raise click.UsageError("pass either --round or --model-hash")
    site = Site(site_directory)
    site.check_output_path(output_path)
    if (site.path / DELETED_NAME).exists():
        raise SwarmLedgerError(f"the study in {site.path} is deleted, so only its ledger remains")
    with SiteReader(site) as reader:
        if reader.genesis.is_consortium:
            raise SwarmLedgerError(f"a consortium has no model; pass a study's directory, {site.studies_path / 'NAME'}")
        if round_number is None and model_hash is None:
            reader.check_database()
            round_number = reader.committed_round
        print_fork_notice(reader)
        layout = reader.models.layout
        with contextlib.ExitStack() as stack:
            write_block: Callable[[bytes], int] = (
                stack.enter_context(open_atomically(output_path, overwrite=True)).write
                if max_shard_gb is None
                else stack.enter_context(open_shards(output_path, layout, round(max_shard_gb * 1e9)))
            )
            advance = stack.enter_context(show_progress("Exporting the model", layout.file_size))
            if round_number is None:
                stored_hash = reader.read_stored_model(model_hash or "", lambda block: advance(write_block(block)))
            else:
                stored_hash = reader.open_round_model(
                    round_number, lambda block: advance(write_block(block))
                ).model_hash
    result = {"round": round_number, "model_hash": stored_hash.hex(), "output": str(output_path)}
    subject = "the model" if round_number is None else f"round {round_number}"
    hash_name = "SHA-256" if max_shard_gb is None else "model hash"
    print_result(result, as_json, f"Wrote {subject} to {output_path}, {hash_name} {result['model_hash']}")


@click.command("inspect")
@site_argument
@json_option
def inspect_command(site_directory: Path, as_json: bool) -> None:
    """Show what a site's disk holds: its newest round, its open vote and its verified models."""
    with SiteReader(Site(site_directory), is_thorough=True) as reader:
        report = verify_stored_models(reader)
        entry = reader.get_accepted_entry()
    print_fork_notice(reader)
    accepted = entry and {
        "round": entry.round,
        "entry_hash": hash_value(entry).hex(),
        "model_hash": entry.model_hash.hex(),
    }
    if reader.is_empty:
        condition = "empty"
    elif reader.database_error is not None:
        condition = "corrupt"
    else:
        condition = "original" if reader.is_current else "copy"
    fields = {
        "name": reader.site.config.name,
        "study_id": reader.history.state.study_id.hex(),
        "data_directory": condition,
        "database_error": reader.database_error,
        "committed_round": reader.committed_round,
        "entry_hash": reader.history.state.entry_hash.hex(),
        "first_round": reader.history.first_round,
    }
    model_hashes = [model_hash.hex() for model_hash in report.valid_hashes]
    corrupt_hashes = [model_hash.hex() for model_hash in report.errors]
    if as_json:
        print_json(
            {**fields, "accepted": accepted, "model_hashes": model_hashes, "corrupt_model_hashes": corrupt_hashes}
        )
        return
    model_rounds = reader.list_retained_rounds(report.valid_hashes)
    print_fields(
        {
            **fields,
            "accepted": accepted and f"round {accepted['round']}, entry {accepted['entry_hash']}",
            "verified_models": len(model_hashes),
            "model_rounds": format_list(model_rounds[::-1]),
            "corrupt_models": format_list(corrupt_hashes),
        }
    )


def print_fork_notice(reader: SiteReader) -> None:
    if reader.fork is not None:
        cause = reader.fork.describe()
        click.echo(f"Note: the ledger has forked, and other sites may have other models from there: {cause}", err=True)


def verify_stored_models(reader: SiteReader) -> ModelReport:
    with show_progress(
        "Verifying models", len(reader.models.list_models()) * reader.models.layout.file_size
    ) as advance:
        return verify_models(reader, advance)


def _describe_entries(reader: SiteReader, first_round: int) -> Iterator[dict[str, Any]]:
    if first_round == 0:
        yield reader.describe_round(0)
    for committed in reader.iterate_entries(max(1, first_round)):
        reverting_round = reader.history.scoreboard.find_reverting_round(committed.entry.round)
        yield describe_entry(reader.history, committed) | ({"reverted_by": reverting_round} if reverting_round else {})


def _print_csv(reader: SiteReader, first_round: int) -> None:
    scoreboard = reader.create_scoreboard()
    write_csv(
        lambda: iterate_site_rounds(_describe_entries(reader, first_round), reader.history, scoreboard),
        sys.stdout.buffer,
    )
    sys.stdout.flush()


def _write_curves(reader: SiteReader, entries: Iterable[dict[str, Any]], directory: Path) -> None:
    from swarmledger.cli.tensorboard import write_runs

    reader.site.check_output_path(directory)
    scoreboard = reader.create_scoreboard()
    scores = dict(scoreboard.iterate_scores(reader.history, 0))
    run_count = write_runs(directory, iterate_site_rounds(entries, reader.history, scoreboard), scores)
    print_line(f"Wrote {run_count} runs. View them with `tensorboard --logdir {directory}`.")


def _print_json_entries(entries: Iterable[dict[str, Any]]) -> None:
    """Print one JSON document with one entry per line, without holding a long ledger in memory."""
    click.echo('{"entries": [', nl=False)
    for index, entry in enumerate(entries):
        click.echo(("," if index else "") + "\n" + json.dumps(entry), nl=False)
    click.echo("\n]}")


def _format_entry_row(entry: dict[str, Any]) -> list[object]:
    names_by_reason: dict[str, list[str]] = {}
    for exclusion in entry["excluded"]:
        names_by_reason.setdefault(exclusion["reason"], []).append(exclusion["member"])
    notes = [f"reverted by round {entry['reverted_by']}"] if "reverted_by" in entry else []
    notes += [format_change(change) for change in entry["changes"]]
    if entry["new_incarnations"]:
        notes.append(f"new data directory: {format_list(entry['new_incarnations'])}")
    if "deadline_extended_for" in entry:
        notes.append(f"deadline extended for: {format_list(entry['deadline_extended_for'])}")
    if entry["updates"] and (withheld_tensors := entry.get("ring_scale", {}).get("withheld_tensors")):
        notes.append(f"withheld tensors: {format_list(list(withheld_tensors))}")
    if len({update["index_digest"] for update in entry["updates"] if "index_digest" in update}) > 1:
        notes.append("withheld tensors: the indices, which the sites changed differently")
    notes += [f"{reason}: {format_list(names)}" for reason, names in names_by_reason.items()]
    counts = len(entry["members"]), len(entry["updates"])
    return [entry["round"], entry["proposed_at"][:19], entry["leader"], *counts, entry["model_hash"], "; ".join(notes)]


def _find_best_round(reader: SiteReader, first_round: int, metric: str, mode: str) -> dict[str, Any]:
    history, scoreboard = reader.history, reader.create_scoreboard()
    if (best := describe_best_round(history, scoreboard, metric, mode, first_round)) is None:
        names = sorted(scoreboard.index.metric_names)
        hint = f"the recorded ones are {format_list(names)}" if names else "no trainer has passed base_model_metrics"
        scope = f" from {first_round} on" if first_round else ""
        scope += " that is not reverted" if scoreboard.index.reverts else ""
        raise SwarmLedgerError(f"no round{scope} has the base model metric {metric!r}; {hint}")
    return best


def _print_best_round(best: dict[str, Any], is_confirmed: bool, as_json: bool) -> None:
    if as_json:
        print_json(best | create_outdated_field(is_confirmed))
        return
    evaluator_scores = best.pop("evaluator_scores", [])
    print_fields(best | {field: format_list(best[field]) for field in ("members_without_score", "estimated_members")})
    if (pruned_round := best["better_pruned_round"]) is not None:
        print_line(f"The retention policy has pruned the model of round {pruned_round}, which has the best score.")
    print_evaluator_scores(evaluator_scores)
    if not is_confirmed:
        print_line(OUTDATED_SCORES_NOTE)
