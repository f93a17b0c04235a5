"""`statistics`: the totals of pooled statistics. The commands read the disk, so the peer may be running or stopped."""

import json
from pathlib import Path

import click

from swarmledger.cli.options import DIRECTORY, json_option
from swarmledger.cli.output import print_fields, print_json, print_line, print_table
from swarmledger.cli.records import print_fork_notice
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.commands.statistic_records import Statistics
from swarmledger.ledger.commands.statistics import describe_missing_total, describe_statistic, find_statistic
from swarmledger.site.directory import Site
from swarmledger.site.reader import SiteReader
from swarmledger.text import format_list

_study_argument = click.argument("study_directory", metavar="STUDY_DIR", type=DIRECTORY)


@click.group("statistics")
def statistics_command() -> None:
    """Show the totals of the counts and sums that the sites have submitted."""


@statistics_command.command("show")
@_study_argument
@click.argument("name")
@json_option
def show_command(study_directory: Path, name: str, as_json: bool) -> None:
    """Show a statistic's contributors and totals. Fails until every contributor has submitted."""
    statistic = find_statistic(_read_statistics(Site(study_directory)), name)
    if statistic is None or not statistic.total:
        raise SwarmLedgerError(describe_missing_total(statistic, name))
    description = describe_statistic(statistic)
    if as_json:
        print_json(description)
    else:
        print_line(f"The totals of {len(statistic.keys)} sites: {format_list(statistic.member_names)}")
        print_fields({array_name: json.dumps(values) for array_name, values in description["sums"].items()})


@statistics_command.command("list")
@_study_argument
@json_option
def list_command(study_directory: Path, as_json: bool) -> None:
    """List the statistics, with the sites that have not submitted."""
    rows = [
        (item.name, "released" if item.total else "abandoned" if item.failure else "open", item.list_missing_names())
        for item in _read_statistics(Site(study_directory))
    ]
    if as_json:
        print_json({"statistics": [dict(zip(("name", "state", "missing_members"), row, strict=True)) for row in rows]})
    else:
        print_table([("NAME", "STATE", "MISSING"), *((name, state, format_list(names)) for name, state, names in rows)])


def _read_statistics(site: Site) -> Statistics:
    with SiteReader(site) as reader:
        if reader.genesis.is_consortium:
            raise SwarmLedgerError(f"a consortium has no statistics; pass a study, {site.studies_path / 'NAME'}")
        reader.check_database()
        print_fork_notice(reader)
        return reader.command_state.statistics
