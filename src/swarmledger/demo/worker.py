"""One process of the trainer pool, which serves its sites in turn.

It holds one model at a time and keeps no submitted update: a site whose peer lost its update is trained again.
"""

import logging
import time
from pathlib import Path

from swarmledger.client.client import TERMINAL_STATES, Client, Status
from swarmledger.client.http import HttpStatusError
from swarmledger.client.retry import MAX_DELAY_SECONDS, MIN_DELAY_SECONDS, is_transient
from swarmledger.demo.scans import create_generator
from swarmledger.demo.trainer import complete_task
from swarmledger.errors import SwarmLedgerError

logger = logging.getLogger(__name__)

_STATUS_TIMEOUT_SECONDS = 3.0
_LOST_UPDATE_CHECK_SECONDS = 5.0
# A stopped peer costs a whole timeout per attempt; this factor limits its share of the worker's time.
_FAILURE_DELAY_FACTOR = 4


def is_straggler(site_name: str, round_number: int, straggler_fraction: float) -> bool:
    return create_generator("straggler", site_name, round_number).random() < straggler_fraction


class PooledSite:
    def __init__(self, site_directory: Path, straggler_fraction: float) -> None:
        self.is_finished = False
        self.committed_round = 0
        self.polled_at = 0.0
        self._site_directory = site_directory
        self._client = Client(site_directory)
        self._straggler_fraction = straggler_fraction
        self._next_poll_time = 0.0
        self._completed_round = 0
        self._next_check_time = 0.0
        self._overdue_since: tuple[int, float] | None = None

    def is_waiting(self, committed_round: int) -> bool:
        """Return whether the site has nothing to do before a round after `committed_round` is committed."""
        return self._completed_round > committed_round and time.monotonic() < self._next_check_time

    def train_if_ready(self) -> bool:
        """Return whether an update was submitted."""
        start_time = self.polled_at = time.monotonic()
        if start_time < self._next_poll_time:
            return False
        try:
            return self._train_open_round(self._client.get_status(_STATUS_TIMEOUT_SECONDS))
        except SwarmLedgerError as error:
            if isinstance(error, HttpStatusError) and error.code == "invalid_update":
                logger.warning("%s: %s", self._site_directory, error)
            elif not is_transient(error):
                raise SwarmLedgerError(f"{self._site_directory}: {error}") from error
            now = time.monotonic()
            self._next_poll_time = now + _FAILURE_DELAY_FACTOR * min(now - start_time, _STATUS_TIMEOUT_SECONDS)
            self._completed_round = 0
            return False

    def _train_open_round(self, status: Status) -> bool:
        self.is_finished = status["state"] in TERMINAL_STATES
        self.committed_round = status["committed_round"]
        open_round = self.committed_round + 1
        if status["state"] != "ready" or self._is_delayed(status, open_round):
            return False
        if self.is_waiting(self.committed_round):
            return False
        task = self._client.poll_task()
        if task is not None:
            complete_task(task)
            self._completed_round = task.round
        self._next_check_time = time.monotonic() + _LOST_UPDATE_CHECK_SECONDS
        return task is not None

    def _is_delayed(self, status: Status, open_round: int) -> bool:
        """A straggler starts half an interval late, so it is merged only in a round that could not close without it."""
        if not is_straggler(status["name"], open_round, self._straggler_fraction):
            return False
        if status["seconds_left"] != 0:
            return True
        if self._overdue_since is None or self._overdue_since[0] != open_round:
            self._overdue_since = (open_round, time.monotonic())
        return bool(time.monotonic() < self._overdue_since[1] + status["round_interval_seconds"] / 2)


def select_polled_sites(sites: list[PooledSite]) -> list[PooledSite]:
    """The sites that wait for a commit take turns, because a status costs their peers more than the wait does."""
    committed_round = max(site.committed_round for site in sites)
    waiting_sites = {site for site in sites if site.is_waiting(committed_round)}
    watcher = min(waiting_sites, key=lambda site: site.polled_at, default=None)
    return [site for site in sites if site is watcher or site not in waiting_sites]


def serve_sites(sites: list[PooledSite]) -> None:
    """Return when the study has finished for all `sites`."""
    idle_since = time.monotonic()
    while sites := [site for site in sites if not site.is_finished]:
        polled_sites = select_polled_sites(sites)
        if sum(site.train_if_ready() for site in polled_sites):
            idle_since = time.monotonic()
        else:
            delay_seconds = max((time.monotonic() - idle_since) / 10, MIN_DELAY_SECONDS * len(polled_sites))
            time.sleep(min(delay_seconds, MAX_DELAY_SECONDS))
