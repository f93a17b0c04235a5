"""`confirm-permissions`."""

import shlex
from pathlib import Path

import click

from swarmledger.cli.options import json_option, site_argument
from swarmledger.cli.output import print_json, print_line
from swarmledger.code.approvals import ApprovalStore
from swarmledger.ledger.code import compute_code_hash
from swarmledger.site import permissions, tokens
from swarmledger.site.directory import Site


@click.command("confirm-permissions")
@site_argument
@click.option("--yes", "is_confirmed", is_flag=True, help="Make the listed permissions valid again.")
@json_option
def confirm_permissions_command(site_directory: Path, is_confirmed: bool, as_json: bool) -> None:
    """List the code approvals and trainers' tokens that a restore or a move has suspended.

    Repeat each revocation since the backup, and then pass --yes. The peer may be running or stopped.
    """
    root = Site(Site(site_directory).require_root_path())
    store = ApprovalStore(root)
    codes = [
        {"hash": compute_code_hash(item.code).hex(), "study": item.study_name, "command": shlex.join(item.code.command)}
        for item in store.list_decisions()
        if store.read_approval(item.code, b"", "")[0] == "suspended"
    ]
    records = [item for item in tokens.list_tokens(root).values() if tokens.is_suspended(root.path, item)]
    has_suspension = permissions.read_suspension_id(root.path) is not None
    authors = list(root.config.trusted_code_authors or ()) if has_suspension else []
    if is_confirmed:
        permissions.confirm_permissions(root.path)
    if as_json:
        document = {"code": codes, "tokens": list(map(tokens.describe_token, records)), "trusted_code_authors": authors}
        print_json(document | {"is_suspended": has_suspension and not is_confirmed})
        return
    for code in codes:
        print_line(f"code {code['hash']} in {code['study']}: {code['command']}")
    for record in records:
        print_line(f"token {record.token_id}: {record.name}")
    for author in authors:
        print_line(f"all code of the trusted author {author}")
    if has_suspension:
        print_line("all code without a decision, for trainers that are started by hand")
    if not has_suspension:
        print_line("No permission is suspended.")
    elif is_confirmed:
        print_line("These permissions are valid again.")
    else:
        print_line(
            "These permissions are suspended. Repeat each `code revoke` and `token revoke` since the backup, and then "
            "pass --yes."
        )
