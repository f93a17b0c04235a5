"""Arguments and options that several commands share."""

import math
import re
from pathlib import Path
from typing import Any

import click


class _DirectoryPath(click.Path):
    """Refuses an empty argument, which an unset shell variable gives, and which would mean the working directory."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        if value == "":
            self.fail("the path is empty; pass . for the working directory.", param, ctx)
        return super().convert(value, param, ctx)


INPUT_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
MODEL_PATH = click.Path(exists=True, path_type=Path)
OUTPUT_FILE = click.Path(dir_okay=False, readable=False, path_type=Path)
DIRECTORY = _DirectoryPath(file_okay=False, path_type=Path)
ROUND_NUMBER = click.IntRange(min=0)

site_argument = click.argument("site_directory", metavar="SITE_DIR", type=DIRECTORY)
role_option = click.option(
    "--role",
    type=click.Choice(["member", "evaluator"]),
    default="member",
    help="An evaluator downloads and scores models, and neither trains nor votes.",
)
consortium_option = click.option(
    "--consortium", "is_consortium", is_flag=True, help="Found a consortium, which runs many studies and has no model."
)
json_option = click.option("--json", "as_json", is_flag=True, help="Print the result as JSON.")


class NumberRange(click.FloatRange):
    """A FloatRange that also refuses NaN, which passes every comparison with the bounds."""

    name = "number"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        number = float(super().convert(value, param, ctx))
        if math.isnan(number):
            self.fail(f"{value!r} is not a valid number.", param, ctx)
        return number


def parse_round_range(text: str) -> range:
    match = re.fullmatch("([0-9]{1,18})(?:-([0-9]{1,18}))?", text)
    if not (rounds := match and range(int(match[1]), int(match[2] or match[1]) + 1)):
        raise click.UsageError(f"ROUNDS must be a round number or an ascending range such as 7-12, got {text!r}")
    return rounds


def parse_proposal_id(text: str) -> str:
    proposal_id = text.strip().lower()
    if not re.fullmatch("[0-9a-f]{1,64}", proposal_id):
        raise click.UsageError(f"PROPOSAL_ID must be 1 to 64 hexadecimal digits, got {text!r}")
    return proposal_id
