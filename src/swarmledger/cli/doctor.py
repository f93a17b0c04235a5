"""`doctor`."""

from pathlib import Path

import click

from swarmledger.cli.options import INPUT_FILE, NumberRange, json_option, site_argument
from swarmledger.cli.output import print_json, print_line, print_table
from swarmledger.errors import SwarmLedgerError
from swarmledger.text import format_list

_SECONDS = NumberRange(min=0.1, max=86400)


@click.command("doctor")
@site_argument
@click.argument("member_files", metavar="[MEMBER_JSON]...", nargs=-1, type=INPUT_FILE)
@click.option("--listen", is_flag=True, help="Answer other sites' probes in place of the peer, and retry failed ones.")
@click.option("--listen-seconds", type=_SECONDS, default=600, show_default=True, help="The longest time to listen.")
@click.option("--timeout-seconds", type=_SECONDS, default=10, show_default=True, help="The timeout of one probe.")
@json_option
def doctor_command(
    site_directory: Path,
    member_files: tuple[Path, ...],
    listen: bool,
    listen_seconds: float,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Check reachability, keys, study, disk, link rate and trainer.

    To test the firewalls before a study starts, every site runs it with --listen and all member.json files.
    """
    import uvloop

    from swarmledger.doctor.checks import inspect_site
    from swarmledger.doctor.reachability import check_members
    from swarmledger.site.directory import Site, read_member

    site = Site(site_directory)
    inspection = inspect_site(site, [read_member(path) for path in member_files], timeout_seconds)
    if listen:
        click.echo(f"testing {len(inspection.targets)} members for up to {listen_seconds:g} s", err=True)
    members = uvloop.run(
        check_members(Site(site.root_path), inspection, timeout_seconds, listen_seconds if listen else None)
    )
    # With --listen, the peer is stopped on purpose.
    checks = [check for check in inspection.checks if not (listen and check.name == "peer")]
    failed_names = [check.name for check in checks if check.outcome == "failed"]
    failed_names += [member.name for member in members if member.outcome == "failed"]
    if as_json:
        results = {"checks": [item._asdict() for item in checks], "members": [item._asdict() for item in members]}
        print_json({"ok": not failed_names, **results})
    else:
        print_table((check.outcome, check.name, check.message) for check in checks)
        print_line("")
        rows = [(item.outcome, item.name, item.address, item.outbound, item.inbound, item.message) for item in members]
        if rows:
            print_table([("", "MEMBER", "ADDRESS", "OUTBOUND", "INBOUND", ""), *rows])
        else:
            print_line("No other member is known. To test connections, pass their member.json files.")
    if failed_names:
        raise SwarmLedgerError(f"failed checks: {format_list(failed_names)}")
