"""`token`: the revocable tokens of trainers. The commands work on files, so the peer may be running or stopped."""

from pathlib import Path

import click

from swarmledger.cli.options import OUTPUT_FILE, json_option, site_argument
from swarmledger.cli.output import print_json, print_line, print_result, print_table
from swarmledger.errors import SwarmLedgerError
from swarmledger.site import permissions, tokens
from swarmledger.site.directory import Site


@click.group("token")
def token_command() -> None:
    """Create, list and revoke the tokens of trainers."""


@token_command.command("create")
@site_argument
@click.option("--role", type=click.Choice(["trainer"]), required=True, help="A trainer can train and score one study.")
@click.option("--output", "output_path", type=OUTPUT_FILE, required=True, help="The new file for the token.")
@click.option("--name", help="A label for `token list` and `token revoke`. The default is the output file's name.")
@json_option
def create_command(site_directory: Path, role: str, output_path: Path, name: str | None, as_json: bool) -> None:
    """Create a token for one study, which cannot vote on proposals or approve code."""
    site = Site(site_directory)
    if not site.config.is_consortium_study and site.read_genesis().is_consortium:
        raise SwarmLedgerError(f"a {role}'s token opens one study; pass its directory, {site.studies_path / 'NAME'}")
    site.check_output_path(output_path)
    label = (name or output_path.name).encode(errors="replace").decode()
    record = tokens.create_token(site, label, output_path)
    document = tokens.describe_token(record) | {"output": str(output_path)}
    print_result(document, as_json, f"Wrote the token {record.token_id} to {output_path}.")


@token_command.command("list")
@site_argument
@json_option
def list_command(site_directory: Path, as_json: bool) -> None:
    """List the valid tokens. At a consortium's site, it covers every study."""
    records = tokens.list_tokens(site := Site(site_directory)).values()
    if count := sum(tokens.is_suspended(site.root_path, record) for record in records):
        click.echo(f"{count} of these tokens are suspended: {permissions.SUSPENSION_CAUSE}", err=True)
    documents = list(map(tokens.describe_token, records))
    if as_json:
        print_json({"tokens": documents})
    elif records:
        print_table([list(documents[0]), *(list(item.values()) for item in documents)])
    else:
        print_line("There are no trainers' tokens.")


@token_command.command("revoke")
@site_argument
@click.argument("selector", metavar="TOKEN_ID")
@json_option
def revoke_command(site_directory: Path, selector: str, as_json: bool) -> None:
    """Revoke a token, by its name or a prefix of its ID. Its open requests end within seconds."""
    record = tokens.revoke_token(Site(site_directory), selector)
    print_result(tokens.describe_token(record), as_json, f"Revoked the token {record.token_id}.")
