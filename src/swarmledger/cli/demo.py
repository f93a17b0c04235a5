"""The `demo` command. Progress goes to standard error, and the result to standard output."""

import click

from swarmledger.cli.options import json_option
from swarmledger.cli.output import print_json

_ROUND_COUNT = click.IntRange(1, 2**40)
_SEED = click.IntRange(0, 2**63 - 1)
_COMPRESSION = click.Choice(["lossless", "int8", "int4", "int2"])


@click.command("demo")
@click.option("--peers", "peer_count", type=click.IntRange(1, 1000), default=5, show_default=True, help="Site count.")
@click.option("--rounds", "round_count", type=_ROUND_COUNT, default=10, show_default=True, help="Round count.")
@click.option("--seed", type=_SEED, default=0, show_default=True, help="Seed of the scans, batches and initial model.")
@click.option("--compression", type=_COMPRESSION, default="lossless", show_default=True, help="Encoding of updates.")
@click.option("--secure-aggregation", is_flag=True, help="Let the sites see only the sum of their updates.")
@click.option("--base-port", type=click.IntRange(1, 65534), help="Peer i gets P+2i, its API P+2i+1. Default: free.")
@json_option
def demo_command(
    peer_count: int,
    round_count: int,
    seed: int,
    compression: str,
    secure_aggregation: bool,
    base_port: int | None,
    as_json: bool,
) -> None:
    """Train a tumor detector on a local cluster, and compare it with each site training alone."""
    from rich.console import Console

    from swarmledger.demo.report import print_result
    from swarmledger.demo.study import run_demo

    console = Console(stderr=True, markup=False, highlight=False)
    result = run_demo(peer_count, round_count, seed, compression, secure_aggregation, console, base_port)
    if as_json:
        print_json(result.to_dict())
    else:
        print_result(result, Console(markup=False, highlight=False))
