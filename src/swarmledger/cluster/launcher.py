"""One process per peer, forked from a launcher that has already imported the peer's modules.

The children share those pages and nothing else. The launcher takes no part in the study and restarts nobody. It has
no threads, because a forked child would inherit their locks.
"""

import collections
import contextlib
import gc
import os
import signal
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from types import FrameType

from swarmledger.api.daemon import run_peer
from swarmledger.client.http import ApiConnection
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.processes import get_core_count, set_batch_scheduling, set_parent_death_signal
from swarmledger.site.confirmation import confirm_stopped_site
from swarmledger.site.directory import Site
from swarmledger.site.studies import list_voting_paths
from swarmledger.text import format_message

LOG_NAME = "peer.log"
PID_NAME = "peer.pid"
_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
_STOP_TIMEOUT_SECONDS = 20.0
_POLL_INTERVAL_SECONDS = 0.1
_PROGRESS_INTERVAL_SECONDS = 2.0
# A peer that is preempted resumes with cold caches, so crowded peers get long time slices. See journal/idle-peers.md.
_MIN_CROWDED_PEERS_PER_CORE = 8
_MAX_SLICE_SECONDS = 0.05
# The longest wait for a core if every peer uses its whole slice. It is half of the shortest failure timeout.
_MAX_RUN_QUEUE_SECONDS = 1.0


class Launcher:
    def __init__(
        self, sites: Sequence[Site], report: Callable[[str], None], *, stop_on_failure: bool, confirm_disks: bool
    ) -> None:
        self._sites = sites
        self._report = report
        self._stop_on_failure = stop_on_failure
        self._confirm_disks = confirm_disks
        self._sites_by_pid: dict[int, Site] = {}
        self._trainer_pid: int | None = None
        self._is_stopping = False

    def run(self, trainer_command: Sequence[str] | None = None) -> None:
        """Run until SIGINT or SIGTERM, or raise once every peer has exited, or any with `stop_on_failure`."""
        for stop_signal in _STOP_SIGNALS:
            signal.signal(stop_signal, self._request_stop)
        try:
            start_time = time.monotonic()
            self._start_peers()
            self._wait_for_peers(start_time)
            if trainer_command and self._is_running():
                # SIGTERM lets the pool stop its own workers.
                self._trainer_pid = _fork_child(
                    partial(os.execv, trainer_command[0], list(trainer_command)), signal.SIGTERM
                )
            while self._is_running():
                time.sleep(_POLL_INTERVAL_SECONDS)
            if not self._is_stopping:
                raise SwarmLedgerError(f"every peer has exited; see {self._sites[0].path / LOG_NAME}")
        finally:
            self._stop_children()

    def _request_stop(self, _signal_number: int, _frame: FrameType | None) -> None:
        self._is_stopping = True

    def _is_running(self) -> bool:
        self._reap_children()
        return bool(self._sites_by_pid) and not self._is_stopping

    def _start_peers(self) -> None:
        # A collection in a child would write to every shared object's header, and so copy its page.
        gc.freeze()
        for site in self._sites:
            if self._is_stopping:
                return
            pid = _fork_child(partial(_run_logged_peer, site, len(self._sites), self._confirm_disks), signal.SIGKILL)
            self._sites_by_pid[pid] = site
            (site.path / PID_NAME).write_text(f"{pid}\n")

    def _wait_for_peers(self, start_time: float) -> None:
        pending_pids, report_time = list(self._sites_by_pid), start_time
        while pending_pids and self._is_running():
            pid = pending_pids.pop(0)
            if pid in self._sites_by_pid and not _is_answering(self._sites_by_pid[pid]):
                pending_pids.append(pid)
                time.sleep(_POLL_INTERVAL_SECONDS / len(pending_pids))
            if time.monotonic() > report_time + _PROGRESS_INTERVAL_SECONDS:
                report_time = time.monotonic()
                answer_count = len(self._sites_by_pid.keys() - pending_pids)
                self._report(f"Starting: {answer_count} of {len(self._sites)} peers answer")
        if self._is_running():
            counts = f"{len(self._sites_by_pid)} of {len(self._sites)}"
            self._report(f"{counts} peers are up after {time.monotonic() - start_time:.1f} s. Ctrl-C stops them.")

    def _list_children(self) -> list[int]:
        return [*self._sites_by_pid, *filter(None, [self._trainer_pid])]

    def _reap_children(self) -> None:
        while self._sites_by_pid or self._trainer_pid:
            pid, wait_status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            exit_code = os.waitstatus_to_exitcode(wait_status)
            outcome = f"was killed by signal {-exit_code}" if exit_code < 0 else f"exited with code {exit_code}"
            if pid == self._trainer_pid:
                self._trainer_pid = None
                if not self._is_stopping:
                    self._handle_exit(f"The trainer pool {outcome}", is_failure=exit_code != 0)
            elif site := self._sites_by_pid.pop(pid, None):
                (site.path / PID_NAME).unlink(missing_ok=True)
                if not self._is_stopping:
                    log_path = site.path / LOG_NAME
                    cause = f" ({_read_last_line(log_path)})" if exit_code > 0 else ""
                    message = f"{site.config.name} {outcome}{cause} and is not restarted; see {log_path}"
                    self._handle_exit(message, is_failure=True)

    def _handle_exit(self, message: str, *, is_failure: bool) -> None:
        if is_failure and self._stop_on_failure:
            raise SwarmLedgerError(message)
        self._report(message)

    def _stop_children(self) -> None:
        self._is_stopping = True
        for stop_signal in (signal.SIGTERM, signal.SIGKILL):
            for pid in self._list_children():
                os.kill(pid, stop_signal)
                os.kill(pid, signal.SIGCONT)
            deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
            while self._list_children() and time.monotonic() < deadline:
                time.sleep(_POLL_INTERVAL_SECONDS)
                self._reap_children()


def _read_last_line(path: Path) -> str:
    try:
        with path.open(encoding="utf-8", errors="replace") as file:
            return "".join(collections.deque(file, maxlen=1)).strip()
    except OSError as error:
        return f"its log is unreadable: {error.strerror}"


def _is_answering(site: Site) -> bool:
    with contextlib.suppress(SwarmLedgerError):
        ApiConnection.from_site(site.path).request_json("GET", "/v1/status", timeout_seconds=1.0)
        return True
    return False


def _fork_child(run_child: Callable[[], object], parent_death_signal: int) -> int:
    """Run `run_child` in a process group of its own, so that Ctrl-C reaches only the launcher."""
    launcher_pid = os.getpid()
    sys.stdout.flush()
    # Until the child has reset the launcher's handlers, they would swallow a signal sent to it.
    signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)
    try:
        if pid := os.fork():
            return pid
        for stop_signal in _STOP_SIGNALS:
            signal.signal(stop_signal, signal.SIG_DFL)
    finally:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _STOP_SIGNALS)
    exit_code = 1
    try:
        os.setpgid(0, 0)
        set_parent_death_signal(parent_death_signal)
        if os.getppid() == launcher_pid:
            run_child()
            exit_code = 0
    except (SwarmLedgerError, OSError) as error:
        print(f"error: {format_message(str(error))}", file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        with contextlib.suppress(OSError):
            sys.stderr.flush()
        os._exit(exit_code)


def _choose_slice_seconds(peer_count: int) -> float:
    """Return 0, which selects the kernel's default, unless the peers would evict each other from the caches."""
    peers_per_core = peer_count / get_core_count()
    if peers_per_core < _MIN_CROWDED_PEERS_PER_CORE:
        return 0.0
    return min(_MAX_SLICE_SECONDS, _MAX_RUN_QUEUE_SECONDS / peers_per_core)


def _run_logged_peer(site: Site, peer_count: int, should_confirm_disk: bool) -> None:
    with open(os.devnull, "rb") as null_file, open(site.path / LOG_NAME, "ab") as log_file:
        for descriptor, file in enumerate([null_file, log_file, log_file]):
            os.dup2(file.fileno(), descriptor)
    # Otherwise each message preempts its sender, in order to wake the receiver. See journal/scale.md.
    set_batch_scheduling(_choose_slice_seconds(peer_count))
    for path in [site.path, *list_voting_paths(site)] if should_confirm_disk else ():
        try:
            confirm_stopped_site(Site(path))
        except RequestError as error:
            # A removed site and a replaced disk have nothing to confirm, and their peers are still needed.
            print(f"{path}: the disk was not confirmed: {error}", file=sys.stderr, flush=True)
    run_peer(site, is_restored=False, local_peer_count=peer_count)
