"""`agent`."""

from pathlib import Path

import click

from swarmledger.agent.config import MAX_SLOT_COUNT, read_config
from swarmledger.cli.options import site_argument
from swarmledger.errors import SwarmLedgerError
from swarmledger.site.directory import Site


@click.command("agent")
@site_argument
@click.option(
    "--launcher",
    "launcher_name",
    type=click.Choice(["local", "slurm"]),
    default="local",
    show_default=True,
    help="Start each trainer on this machine, or with sbatch.",
)
@click.option(
    "--slots",
    "slot_count",
    type=click.IntRange(1, MAX_SLOT_COUNT),
    help="The most trainers at one time. The default is slots in agent.toml, or 1.",
)
@click.option("--json", "as_json", is_flag=True, hidden=True)
def agent_command(site_directory: Path, launcher_name: str, slot_count: int | None, as_json: bool) -> None:
    """Run the trainers whose code this site has approved.

    The agent runs in the foreground beside the site's peer, and reads the optional SITE_DIR/agent.toml. SIGINT or
    SIGTERM stops it and its trainers. After a crash, it adopts the trainers that are still running.
    """
    from swarmledger.agent.service import Agent
    from swarmledger.api.log_format import configure_logging

    site = Site(site_directory)
    if site.config.is_consortium_study:
        raise SwarmLedgerError(f"one agent serves all studies of a site; run `swarmledger agent {site.root_path}`")
    configure_logging()
    Agent(site, read_config(site.path, slot_count), launcher_name).run()
