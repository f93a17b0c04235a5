"""Stops the runs of revoked code through their directories, which needs neither the agent nor the peer."""

import time

from swarmledger.agent.config import read_config
from swarmledger.agent.launchers import LocalLauncher
from swarmledger.agent.permission import REVOCATION_REASON
from swarmledger.agent.runs import KILL_TIMEOUT_SECONDS, Run, find_newest_run
from swarmledger.errors import SwarmLedgerError
from swarmledger.site.directory import Site

_STOP_TIMEOUT_SECONDS = 4 * KILL_TIMEOUT_SECONDS
_POLL_SECONDS = 0.1


def stop_revoked_runs(root: Site, code_hash: str) -> list[Run]:
    """Request the stop of the runs of `code_hash` in every study of the site, and return them."""
    work_path = (root.path / read_config(root.path, None).work_directory).resolve()
    runs = []
    for run in filter(None, (find_newest_run(path.parent) for path in work_path.glob("*/runs"))):
        if (specification := run.read_specification()) and specification.code["hash"] == code_hash:
            run.request_stop(REVOCATION_REASON)
            runs.append(run)
    return runs


def wait_for_stopped_runs(runs: list[Run]) -> None:
    deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
    while runs := list(filter(_may_be_alive, runs)):
        if time.monotonic() > deadline:
            raise SwarmLedgerError(
                f"the trainer in {runs[0].path} has not ended within {_STOP_TIMEOUT_SECONDS:g} s; start the agent, "
                "which kills it"
            )
        time.sleep(_POLL_SECONDS)


def _may_be_alive(run: Run) -> bool:
    """A queued job that finds the stop request starts no trainer."""
    if (specification := run.read_specification()) is None:
        return False
    if specification.launcher == "local":
        return LocalLauncher().is_alive(run)
    return run.has_started and run.read_result() is None
