"""`model`: the models that the sites publish for each other's scores."""

import itertools
import math
from collections.abc import Iterator
from pathlib import Path

import click

from swarmledger.cli.options import DIRECTORY, MODEL_PATH, json_option
from swarmledger.cli.output import format_score_rows, print_json, print_line, print_result, print_table, show_progress
from swarmledger.cli.records import print_fork_notice
from swarmledger.cli.score_confirmation import OUTDATED_SCORES_NOTE, are_scores_confirmed, create_outdated_field
from swarmledger.client.http import ApiConnection
from swarmledger.client.model import TRANSFER_TIMEOUT_SECONDS, format_model_path
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.commands.published_models import describe_published_model
from swarmledger.site.directory import Site
from swarmledger.site.publication import Publication
from swarmledger.site.published_scores import read_published_models
from swarmledger.site.reader import SiteReader
from swarmledger.text import format_list

# The peer reads and syncs the file before it answers.
_MIN_DISK_BYTES_PER_SECOND = 10**7

_study_argument = click.argument("study_directory", metavar="STUDY_DIR", type=DIRECTORY)


@click.group("model")
def model_command() -> None:
    """Publish models for the other sites to score, and list the scores."""


@model_command.command("publish")
@_study_argument
@click.argument("model_path", metavar="FILE", type=MODEL_PATH)
@click.option("--name", required=True, help="The model's name in the study, which cannot be reused.")
@click.option(
    "--local-tensors",
    "local_patterns",
    metavar="PATTERN",
    multiple=True,
    help="Send the study's values in these tensors. Repeatable.",
)
@click.option("--all-tensors", "shares_all", is_flag=True, help="State that the file has no unrecorded local tensors.")
@json_option
def publish_command(
    study_directory: Path, model_path: Path, name: str, local_patterns: tuple[str, ...], shares_all: bool, as_json: bool
) -> None:
    """Send a model with the study's tensors to every member, unmasked. It returns once a majority stores it."""
    if local_patterns and shares_all:
        raise click.UsageError("pass either --local-tensors or --all-tensors")
    path = format_model_path(name)
    with SiteReader(_open_study(study_directory)) as reader:
        model = Publication(model_path, reader, local_patterns if local_patterns or shares_all else None)
    layout, connection = model.layout, ApiConnection.from_site(study_directory)
    if local_names := sorted({*model.unverified_names, *model.local_names}):
        click.echo(f"Note: these local tensors stay at this site: {format_list(local_names)}", err=True)
    with show_progress("Hashing the model", layout.data_size) as advance:
        model_hash = model.compute_digest(advance).model_hash.hex()
    with show_progress("Storing the model", layout.file_size) as advance:

        def iterate_parts() -> Iterator[bytes]:
            for part in itertools.chain([layout.header], model.iterate_canonical_blocks()):
                yield part
                advance(len(part))

        headers = {"Content-Length": str(layout.file_size)}
        timeout_seconds = TRANSFER_TIMEOUT_SECONDS + math.ceil(layout.file_size / _MIN_DISK_BYTES_PER_SECOND)
        upload_path = f"{path}?model_hash={model_hash}"
        with connection.open_response("PUT", upload_path, headers, iterate_parts(), timeout_seconds) as response:
            result = connection.read_json(response)
    while (copies := connection.request_json("GET", f"{path}/copies"))["copy_count"] < copies["majority"]:
        click.echo(f"Waiting: {copies['copy_count']} of the required {copies['majority']} members store it.", err=True)
    print_result(result, as_json, f"Published {model_hash} as {name!r}.")


@model_command.command("retract")
@_study_argument
@click.argument("name")
@json_option
def retract_command(study_directory: Path, name: str, as_json: bool) -> None:
    """Let the members delete a model that this site has published. Its scores stay."""
    connection = ApiConnection.from_site(study_directory)
    result = connection.request_command("DELETE", format_model_path(name))
    print_result(result, as_json, f"Retracted {name!r}.")


@model_command.command("list")
@_study_argument
@json_option
def list_command(study_directory: Path, as_json: bool) -> None:
    """List the published models with each site's scores. It reads the disk, so the peer may be stopped."""
    is_confirmed = are_scores_confirmed(site := _open_study(study_directory))
    with SiteReader(site) as reader:
        reader.check_database()
        print_fork_notice(reader)
        models = [describe_published_model(model) for model in read_published_models(reader)]
    if as_json:
        print_json({"models": models} | create_outdated_field(is_confirmed))
        return
    rows: list[list[object]] = [["MODEL", "PUBLISHER", "RETRACTED", "EVALUATED BY", "SAMPLE COUNT", "METRICS"]]
    for model in models:
        score_rows = [row for item in model["evaluations"] for row in format_score_rows(item)] or [[None] * 3]
        rows += ([model["name"], model["publisher"], model["is_retracted"], *row] for row in score_rows)
    print_table(rows)
    scores = [(model["name"], item) for model in models for item in model.get("evaluator_scores", ())]
    if rows := [[name, *row] for name, item in scores for row in format_score_rows(item)]:
        print_line("")
        print_table([["MODEL", "EVALUATOR", "SAMPLE COUNT", "METRICS"], *rows])
    if not is_confirmed:
        print_line(OUTDATED_SCORES_NOTE)


def _open_study(study_directory: Path) -> Site:
    if (site := Site(study_directory)).read_genesis().is_consortium:
        raise SwarmLedgerError(f"a consortium has no models; pass a study, {site.studies_path / 'NAME'}")
    return site
