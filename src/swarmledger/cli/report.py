"""`report`. It reads the disk, so the peer may be running or stopped."""

import contextlib
from pathlib import Path

import click
import msgspec

from swarmledger.cli.options import DIRECTORY, OUTPUT_FILE, ROUND_NUMBER, json_option
from swarmledger.cli.output import print_result
from swarmledger.cli.score_confirmation import OUTDATED_SCORES_NOTE, are_scores_confirmed
from swarmledger.cli.spreadsheet import write_rows
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import open_atomically
from swarmledger.report.content import create_report
from swarmledger.report.folds import compare_sweep
from swarmledger.report.page import render_page
from swarmledger.report.rows import Row, iterate_rows
from swarmledger.site.directory import STUDIES_NAME, Site
from swarmledger.site.reader import SiteReader


@click.command("report")
@click.argument("study_directory", metavar="STUDY_DIR", type=DIRECTORY)
@click.option("--round", "round_number", type=ROUND_NUMBER, help="The model to report. Default: the newest.")
@click.option("--output", "output_path", type=OUTPUT_FILE, help="The .html or .csv file. Optional with --json.")
@click.option("--min-count", type=click.IntRange(0, 2**62), default=10, show_default=True, help="Hide smaller counts.")
@click.option("--fold-key", metavar="KEY", help="The swept setting over which to average, such as training.fold.")
@json_option
def report_command(
    study_directory: Path,
    round_number: int | None,
    output_path: Path | None,
    min_count: int,
    fold_key: str | None,
    as_json: bool,
) -> None:
    """Write the tables and plots of a paper: scores, folds, ROC curves, participation and statistics."""
    site = Site(study_directory)
    if output_path is not None:
        if output_path.suffix.lower() not in (".html", ".htm", ".csv"):
            raise click.UsageError(f"--output must end with .html or .csv, got {output_path}; --json prints JSON")
        site.check_output_path(output_path)
    elif not as_json:
        raise click.UsageError("pass --output FILE.html, --output FILE.csv or --json")
    is_confirmed = all(map(are_scores_confirmed, _list_sweep_sites(site)))
    with SiteReader(site) as reader:
        if reader.genesis.is_consortium:
            raise SwarmLedgerError(f"a consortium has no report; pass a study, {site.studies_path / 'NAME'}")
        report = create_report(reader, round_number, min_count, fold_key)
    if not is_confirmed:
        report.notes.append(OUTDATED_SCORES_NOTE)
    if output_path is not None:
        with open_atomically(output_path, overwrite=True) as file:
            if output_path.suffix.lower() == ".csv":
                write_rows([Row._fields, *iterate_rows(report)], file, is_ascii=msgspec.json.encode(report).isascii())
            else:
                file.write(render_page(report))
    document = msgspec.to_builtins(report) | {"output": output_path and str(output_path)}
    print_result(document, as_json, *report.notes, f"Wrote the report of round {report.round} to {output_path}")


def _list_sweep_sites(site: Site) -> list[Site]:
    """Return the studies whose scores the report may have. `create_report` names a sweep that it cannot read."""
    with contextlib.suppress(SwarmLedgerError, OSError):
        return [Site(site.root_path / STUDIES_NAME / name) for name in compare_sweep(site)] or [site]
    return [site]
