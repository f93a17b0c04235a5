"""The entry point. Any failure ends as one line on stderr and a non-zero exit code."""

import importlib
import io
import os
import sys
from concurrent.futures import BrokenExecutor
from typing import NoReturn

import click

from swarmledger.errors import SwarmLedgerError
from swarmledger.text import format_message

_MODULE_BY_COMMAND = {
    "demo": "demo",
    "init": "founding",
    "genesis": "founding",
    "join": "founding",
    "run": "peer",
    "status": "peer",
    "dashboard": "peer",
    "confirm-disk": "peer",
    "confirm-permissions": "permissions",
    "end-training": "peer",
    "doctor": "doctor",
    "log": "records",
    "export": "records",
    "inspect": "records",
    "verify": "verification",
    "audit": "verification",
    "member": "governance",
    "study": "governance",
    "proposal": "governance",
    "code": "code",
    "statistics": "statistics",
    "report": "report",
    "model": "published_models",
    "token": "tokens",
    "agent": "agent",
    "cluster": "cluster",
}


class _LazyGroup(click.Group):
    """Imports only the module of the command that runs. The command NAME is that module's `NAME_command`."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(_MODULE_BY_COMMAND)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in _MODULE_BY_COMMAND:
            return None
        module = importlib.import_module(f"swarmledger.cli.{_MODULE_BY_COMMAND[cmd_name]}")
        command: click.Command = getattr(module, f"{cmd_name.replace('-', '_')}_command")
        return command


@click.group(cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 120})
@click.version_option(package_name="swarmledger")
def root_command() -> None:
    """Peer-to-peer swarm learning on a ledger that the members run themselves."""


def main(arguments: list[str] | None = None) -> NoReturn:
    # OpenBLAS reads this when NumPy loads. Its default, a spinning thread per core, costs seconds of CPU time per
    # command on a large machine, and `cluster up` must fork from a process without threads.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    if isinstance(sys.stdout, io.TextIOWrapper):
        # A name that the terminal's encoding lacks is printed as an escape sequence, as on stderr.
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        sys.exit(root_command.main(arguments, prog_name="swarmledger", standalone_mode=False))
    except click.exceptions.NoArgsIsHelpError as error:
        error.show()
        sys.exit(error.exit_code)
    except click.ClickException as error:
        _exit_with_error(" ".join(error.format_message().split()), error.exit_code)
    except click.Abort:
        _exit_with_error("interrupted", 130)
    except SwarmLedgerError as error:
        _exit_with_error(str(error))
    except BrokenExecutor:
        _exit_with_error("a worker process has died, possibly for lack of memory; run the command again")
    except OSError as error:
        _exit_with_error(f"{error.filename}: {error.strerror}" if error.filename else str(error))


def _exit_with_error(message: str, exit_code: int = 1) -> NoReturn:
    click.echo(f"error: {format_message(message)}", err=True)
    sys.exit(exit_code)
