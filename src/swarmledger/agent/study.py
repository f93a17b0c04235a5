"""One study's trainer at this site: its run, its failures, and the state that the other members see."""

import datetime
import logging
import math
import time
from pathlib import Path
from typing import Any

from swarmledger.agent.access import find_certificate_path, grant_access, revoke_access, update_certificate_copy
from swarmledger.agent.config import AgentConfig
from swarmledger.agent.launchers import Launcher
from swarmledger.agent.permission import CURRENT_STATES, ENDED_STATES, can_start_trainer, find_prohibition
from swarmledger.agent.runs import (
    KILL_TIMEOUT_SECONDS,
    RunResult,
    RunSpecification,
    create_run,
    find_newest_run,
    read_last_result,
)
from swarmledger.agent.site_paths import list_hidden_paths, list_hidden_work_paths, list_visible_paths
from swarmledger.agent.slots import SlotRequest
from swarmledger.client.http import ApiConnection
from swarmledger.code.approvals import ApprovalStore
from swarmledger.code.download import parse_description
from swarmledger.code_hash import CODE_HASH_VARIABLE
from swarmledger.errors import SwarmLedgerError
from swarmledger.site.directory import Site

logger = logging.getLogger(__name__)

_REQUEST_TIMEOUT_SECONDS = 5.0
_MAX_RESTART_DELAY_SECONDS = 3600.0
# After more consecutive failures, a study has no slot during its delay. The growing delay lets other studies finish.
_MAX_SLOT_HOLDING_FAILURES = 3
# The restart of a member's peer or agent must not preempt the study at the other sites.
_VIABILITY_TIMEOUT_SECONDS = 20.0
# One approval makes all studies of a sweep viable, but their reports arrive in any order.
_PREEMPTION_DELAY_SECONDS = 5.0
_STOP_TIMEOUT_SECONDS = 2 * KILL_TIMEOUT_SECONDS


class StudyTrainer:
    """Each public method may raise SwarmLedgerError or OSError, and can be repeated after that."""

    def __init__(self, name: str, root: Site, site_path: Path, work_path: Path, launchers: dict[str, Launcher]) -> None:
        """Adopts the run that an earlier agent has left in `work_path`."""
        self.name = name
        self.listed_state: str | None = None
        """The study's state in a consortium's list, which resumes no finished study."""
        self._root, self._site_path, self._work_path, self._launchers = root, site_path, work_path, launchers
        self._run = find_newest_run(work_path)
        self.specification = self._run.read_specification() if self._run else None
        """That of the run that may be alive."""
        self._result = None if self.specification else read_last_result(work_path)
        self._status: dict[str, Any] | None = None
        """The newest one with a current ledger."""
        self._is_status_fresh = False
        self._is_in_progress = True
        """The study's rank for a slot. Before a current status, only an adopted run requests one."""
        self._awaits_admission = False
        """Whether the site is a learner that has approved the code. Its report can make the admission due."""
        self._revoked_at: datetime.datetime | None = None
        """The last revocation of the code in `_status`, if that is approved."""
        self._viable_at = time.monotonic() if self.specification else -math.inf
        self._failure_count = 0
        self._restart_at = self._cancelled_at = -math.inf
        self._assigned_at = time.monotonic()
        self._sent_report: dict[str, Any] | None = None

    @property
    def can_start(self) -> bool:
        return self.specification is None and self._is_status_fresh and time.monotonic() >= self._restart_at

    @property
    def _has_ended(self) -> bool:
        return (self.listed_state or (self._status or {}).get("state")) in ENDED_STATES

    @property
    def _may_need_final_run(self) -> bool:
        """Whether the last run has ended without scoring the final model. Without a status, that is possible."""
        if self._run is None or self.specification or (self._result and self._result.is_final):
            return False
        if self.listed_state not in (None, "finished") or self._failure_count > _MAX_SLOT_HOLDING_FAILURES:
            return False
        status = self._status
        return status is None or (can_start_trainer(status) and bool(status["code"] and status["code"]["is_approved"]))

    def create_slot_request(self) -> SlotRequest | None:
        is_adopted = self._status is None and self.specification is not None and not self._has_ended
        if not is_adopted and self._find_idle_state() not in ("waiting", "restarting"):
            return None
        is_viable = time.monotonic() < self._viable_at + _VIABILITY_TIMEOUT_SECONDS
        return SlotRequest(self.name, is_viable, self._is_in_progress, self.specification is not None)

    def exchange_status(self, is_exiting: bool = False) -> None:
        """Send the report, and read the study's status."""
        report, self._is_status_fresh = self._create_report(is_exiting), False
        is_idle = not (self.specification or self._may_need_final_run)
        if self.listed_state in ENDED_STATES and is_idle and self._sent_report in (None, report):
            return
        try:
            connection = ApiConnection.from_site(self._site_path)
            response = connection.request_json("PUT", "/v1/agent", {"report": report}, _REQUEST_TIMEOUT_SECONDS)
        except SwarmLedgerError:
            self._sent_report = None
            raise
        status, self._sent_report = response["status"], report
        self._awaits_admission = status["state"] == "learner" and bool(status["code"] and status["code"]["is_approved"])
        if response["is_viable"]:
            self._viable_at = time.monotonic()
        if self.specification and (reason := find_prohibition(status, self.specification.code["hash"])):
            self._stop_forbidden_run(reason)
        if status["state"] in CURRENT_STATES:
            self._record_status(status)
            # A peer of release 0.5.0 omits the field.
            self._is_in_progress = response.get("is_in_progress", status["committed_round"] > 0)
        if self._run and self.specification:
            # The specification of an earlier release has no certificate_path.
            path = self.specification.certificate_path or find_certificate_path(Site(self._root.path), AgentConfig())
            if path is not None:
                update_certificate_copy(Path(path), self._run)

    def handle_outage(self) -> None:
        """Call while the site's peer is unreachable."""
        if time.monotonic() < self._viable_at + _VIABILITY_TIMEOUT_SECONDS:
            self._viable_at = time.monotonic()

    def enforce_decision(self) -> None:
        """Stop forbidden code, whatever the peer answers."""
        if self.specification:
            if reason := ApprovalStore(self._root).find_prohibition(parse_description(self.specification.code)):
                self._stop_forbidden_run(reason)

    def apply_assignment(self, has_slot: bool) -> None:
        """A trainer ends by itself after the finish."""
        if self._has_ended:
            if self._run and not self._run.has_started and self._status and not can_start_trainer(self._status):
                self.stop_run("the study has ended")
        elif has_slot:
            self._assigned_at = time.monotonic()
        elif time.monotonic() > self._assigned_at + _PREEMPTION_DELAY_SECONDS:
            self.stop_run("another study has its slot")

    def start_run(self, config: AgentConfig, launcher_name: str, slot_index: int) -> None:
        assert self._status is not None
        code, options = self._status["code"], config.resolve_options(self.name)
        self._restart_at = time.monotonic() + self._compute_restart_delay()
        try:
            self._run = run = create_run(self._work_path)
            (state_path := self._work_path / "state").mkdir(exist_ok=True)
            environment = {
                **options.environment,
                **({"CUDA_VISIBLE_DEVICES": config.gpus[slot_index]} if config.gpus else {}),
                **grant_access(Site(self._site_path), config, run, is_remote=launcher_name != "local"),
                "SWARMLEDGER_STATE_DIRECTORY": str(state_path),
                CODE_HASH_VARIABLE: code["hash"],
            }
            command = [*(options.command_prefix or ()), *code["command"]]
            root_path = self._root.path
            certificate_path = find_certificate_path(Site(root_path), config)
            specification = RunSpecification(
                launcher_name,
                slot_index,
                code,
                command,
                environment,
                self._revoked_at,
                hidden_paths=list_hidden_paths(root_path) if config.hide_site_directory else [],
                hidden_work_paths=list_hidden_work_paths(root_path, self._work_path),
                visible_paths=list_visible_paths(root_path, self._site_path, self._work_path),
                certificate_path=None if certificate_path is None else str(certificate_path),
            )
            run.write_specification(specification)
        except (SwarmLedgerError, OSError):
            self._failure_count += 1
            raise
        self.specification, self._cancelled_at, self._restart_at = specification, -math.inf, -math.inf
        logger.info("%s: starting the trainer of the code %s; its log is %s", self.name, code["hash"], run.log_path)
        self._launchers[launcher_name].start_run(run, options.sbatch_options or ())

    def stop_run(self, reason: str) -> None:
        """The run keeps its slot and its token until it ends, so that no 401 precedes its SIGTERM."""
        if self._run is None or self.specification is None or self._cancelled_at > -math.inf:
            return
        logger.info("%s: stopping the trainer: %s", self.name, reason)
        self._cancelled_at = time.monotonic()
        try:
            self._run.request_stop(reason)
        except OSError:
            self._revoke_access()
            raise
        self._launchers[self.specification.launcher].cancel_run(self._run, is_overdue=False)

    def collect_run(self) -> None:
        """Record the result of a run that has ended."""
        if (run := self._run) is None or (specification := self.specification) is None:
            return
        launcher = self._launchers[specification.launcher]
        if launcher.is_alive(run):
            if run.is_stop_requested:
                self.stop_run("an earlier agent has requested it, or its files are gone")
            if -math.inf < self._cancelled_at < time.monotonic() - _STOP_TIMEOUT_SECONDS:
                self._cancelled_at = time.monotonic()
                try:
                    launcher.cancel_run(run, is_overdue=True)
                finally:
                    self._revoke_access()
            return
        was_stopped = run.is_stop_requested
        self._revoke_access()
        run.remove_specification()
        self.specification = None
        self._result = run.read_result() or RunResult(specification.code["hash"], None)
        exit_code = "unknown" if self._result.exit_code is None else self._result.exit_code
        if not was_stopped:
            self._restart_at = time.monotonic() + self._compute_restart_delay()
            self._failure_count += 1
        is_failure = not was_stopped and exit_code != 0
        level = logging.WARNING if is_failure else logging.INFO
        logger.log(level, "%s: the trainer has ended with exit code %s; see %s", self.name, exit_code, run.log_path)

    def _stop_forbidden_run(self, reason: str) -> None:
        try:
            self.stop_run(reason)
        finally:
            self._revoke_access()

    def _compute_restart_delay(self) -> float:
        return min(2.0 ** min(self._failure_count, 64), _MAX_RESTART_DELAY_SECONDS)

    def _revoke_access(self) -> None:
        revoke_access(self._root.path, None if self._site_path == self._root.path else self.name)

    def _record_status(self, status: dict[str, Any]) -> None:
        """A merged update, the finish, other code or a revocation resets the failures."""
        previous, code, approvals = self._status or status, status["code"], ApprovalStore(self._root)
        if code and approvals.find_prohibition(parse_description(code)):
            # The peer may not have read the decision yet.
            code["is_approved"] = False
        is_approved = code and code["is_approved"]
        self._revoked_at = approvals.read_revocation_time(parse_description(code)) if is_approved else None
        self._status, self._is_status_fresh = status, True
        is_runnable = code is not None and code["is_approved"] and code["hash"] == (previous["code"] or {}).get("hash")
        has_just_finished = status["state"] == "finished" != previous["state"]
        if not is_runnable or has_just_finished or status["last_merged_round"] != previous["last_merged_round"]:
            # A crash in the final scoring counts the same whether the agent sees it or the finish first.
            has_crashed = has_just_finished and self._failure_count > 0 and self.specification is None
            self._failure_count, self._restart_at = int(has_crashed), min(self._restart_at, time.monotonic() + 1)

    def _find_idle_state(self) -> str | None:
        """Return the state that the study has without a run, or None if it has no code or no status yet."""
        if self._status is None or (code := self._status["code"]) is None:
            return None
        if self._has_ended and not self._may_need_final_run:
            return "finished"
        if not code["is_approved"]:
            return "unapproved"
        if self.specification is None:
            # A script that handles SIGTERM may exit with code 0. The peer then reports its trainer as lost.
            completion = RunResult(code["hash"], 0, is_final=True, revoked_at=self._revoked_at)
            if self._result == completion and self._status["trainer"] != "lost":
                return "completed"
            if not code["is_stored"]:
                return "downloading"
        if self._failure_count and time.monotonic() < self._restart_at:
            return "restarting" if self._failure_count <= _MAX_SLOT_HOLDING_FAILURES else "failed"
        return "waiting"

    def _create_report(self, is_exiting: bool) -> dict[str, Any] | None:
        state = self._find_idle_state() or ("waiting" if self._awaits_admission else None)
        if self._run is not None and self.specification is not None:
            state = "running" if self._run.has_started else "starting"
        if state is None:
            return None
        state = "offline" if is_exiting and state != "finished" else state
        return {"state": state, "exit_code": self._result and self._result.exit_code}
