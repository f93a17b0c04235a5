"""A pool of stand-in trainers for many local sites: `python -m swarmledger.demo.pool SITE_DIR...`.

The pool exits when the study finishes, on SIGINT or SIGTERM, when its parent exits, and when a worker fails.
"""

import multiprocessing
import os
import signal
import sys
from collections.abc import Callable, Sequence
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path

import click

from swarmledger.errors import SwarmLedgerError
from swarmledger.processes import SINGLE_THREAD_ENVIRONMENT, get_core_count, terminate_with_parent

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


@click.command()
@click.argument("site_directories", nargs=-1, required=True, type=click.Path(file_okay=False, path_type=Path))
@click.option("--processes", "process_count", type=click.IntRange(min=1), help="Worker count.  [default: core count]")
@click.option(
    "--straggler-fraction",
    type=click.FloatRange(0, 1),
    default=0.0,
    help="Probability that a site misses the deadline of a round.",
)
def run_pool(site_directories: tuple[Path, ...], process_count: int | None, straggler_fraction: float) -> None:
    """Train the stand-in model for each of SITE_DIRECTORIES through its peer's API."""
    parent_pid = os.getppid()
    os.environ.update(SINGLE_THREAD_ENVIRONMENT)
    from swarmledger.demo.worker import PooledSite, serve_sites

    try:
        sites = [PooledSite(directory, straggler_fraction) for directory in site_directories]
    except SwarmLedgerError as error:
        raise click.ClickException(str(error)) from error
    process_count = min(process_count or get_core_count(), len(sites))
    _run_workers([partial(serve_sites, sites[index::process_count]) for index in range(process_count)], parent_pid)


def _run_workers(jobs: Sequence[Callable[[], None]], parent_pid: int) -> None:
    # Forked workers share the imported libraries. No thread exists yet, so no lock is inherited while held.
    context = multiprocessing.get_context("fork")
    workers = [context.Process(target=_run_job, args=(job, os.getpid()), daemon=True) for job in jobs]
    for stop_signal in _STOP_SIGNALS:
        signal.signal(stop_signal, signal.SIG_DFL)
    for worker in workers:
        worker.start()
    # multiprocessing terminates and joins daemon processes when the interpreter exits.
    for stop_signal in _STOP_SIGNALS:
        signal.signal(stop_signal, lambda *_: sys.exit(0))
    terminate_with_parent(parent_pid)
    running = {worker.sentinel: worker for worker in workers}
    while running:
        for sentinel in wait(list(running)):
            assert isinstance(sentinel, int)
            worker = running.pop(sentinel)
            worker.join()
            if worker.exitcode not in (0, -signal.SIGINT, -signal.SIGTERM):
                raise click.ClickException(f"trainer process {worker.pid} exited with code {worker.exitcode}")
            if worker.exitcode != 0:
                return


def _run_job(job: Callable[[], None], pool_pid: int) -> None:
    terminate_with_parent(pool_pid)
    try:
        job()
    except SwarmLedgerError as error:
        sys.exit(f"Error: {error}")


if __name__ == "__main__":
    run_pool()
