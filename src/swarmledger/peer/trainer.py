"""Whether this site's trainer will submit an update, so that a round with `close_early` waits only for those that will.

A *lease* is a connection that a trainer keeps open, and that the kernel closes when the trainer's process dies.

| Evidence, first match | State |
|---|---|
| The site has declared the end of its training, and has not trained since | ENDED |
| A lease is open, however long the trainer takes | TRAINING |
| The site's agent reports that the trainer keeps crashing | LOST |
| The site is a founder whose trainer has yet to start | TRAINING |
| The last lease has closed, or the site has missed `MISSED_MERGE_COUNT` merges without a sign of training | LOST |
| Otherwise | TRAINING |

The state affects only when a round closes. Every update that arrives in time is merged.
"""

import asyncio
import contextlib
import dataclasses
from collections.abc import Iterator

from swarmledger import tuning
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.privacy_records import PrivacyDeclaration
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.agent_report import AgentReport, AgentState
from swarmledger.protocol.reports import TrainerState
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.database import Database

MAX_LEASE_COUNT = 16
_AGENT_TIMEOUT_SECONDS = 15.0
_ENDED_NAME = "has_training_ended"
_MISSED_REASONS = ExclusionReason.DEADLINE_MISSED, ExclusionReason.TRAINER_LOST


@dataclasses.dataclass(eq=False)
class _Lease:
    lease_id: str | None
    is_released: bool = False


class TrainerTracker:
    """Only the declaration is stored. After a restart the rounds wait for any other trainer again."""

    def __init__(self, key: Key, history: History, database: Database, context: TaskContext) -> None:
        self.last_declaration: tuple[int, PrivacyDeclaration] | None = None
        """The round and the privacy declaration of the last update that was taken."""
        self._key = key
        self._history = history
        self._database = database
        self._context = context
        self._has_ended = bool(database.read_value(_ENDED_NAME, bool))
        self._is_founder = any(founder.key == key for founder in history.genesis.founders)
        self._write_lock = asyncio.Lock()
        self._leases: list[_Lease] = []
        self._is_lease_lost = False
        """Whether a lease has closed after the last sign of training."""
        self._active_round = 0
        """The round that was open at the last sign of training, or 0 without one."""
        self._agent_report: AgentReport | None = None
        self._agent_reported_at = self.agent_report_changed_at = 0.0

    @property
    def state(self) -> TrainerState:
        if self._has_ended:
            return TrainerState.ENDED
        is_idle = self._history.state.round + 1 - self._active_round >= tuning.MISSED_MERGE_COUNT
        is_awaited = self._is_founder and self._history.is_complete and not self.has_started
        is_lost = self._is_lease_lost or self._is_crashing
        if not self._leases and (is_lost or (is_idle and self.has_missed_merges and not is_awaited)):
            return TrainerState.LOST
        return TrainerState.TRAINING

    @property
    def _is_crashing(self) -> bool:
        return self._agent_report is not None and self._agent_report.state is AgentState.FAILED

    @property
    def has_started(self) -> bool:
        """Whether a trainer has taken a task or sent an update since the peer's start, or was ever merged."""
        return bool(self._active_round) or self._key in self._history.last_merged_rounds

    @property
    def has_missed_merges(self) -> bool:
        recent = self._history.recent_exclusions
        count = tuning.MISSED_MERGE_COUNT
        return len(recent) >= count and all(
            recent[index].get(self._key) in _MISSED_REASONS for index in range(-count, 0)
        )

    def get_agent_report(self, now: float) -> AgentReport | None:
        """An agent repeats its report until the study has finished."""
        report, is_expired = self._agent_report, now > self._agent_reported_at + _AGENT_TIMEOUT_SECONDS
        if report is not None and is_expired and report.state is not AgentState.FINISHED:
            return AgentReport(AgentState.OFFLINE, report.exit_code)
        return report

    def record_agent_report(self, report: AgentReport, now: float) -> None:
        is_changed = report != self.get_agent_report(now)
        self._agent_report, self._agent_reported_at = report, now
        if is_changed:
            self.agent_report_changed_at = now
            self._context.on_change()

    async def record_training(self) -> None:
        """Call when a trainer takes a task or sends an update, even one that is refused."""
        self._active_round = self._history.state.round + 1
        self._is_lease_lost = False
        await self._set_ended(False)

    async def record_evaluation(self) -> None:
        """A site that reports scores, but has never trained, only evaluates."""
        if (
            (self._is_lease_lost or self.has_missed_merges)
            and self._history.is_complete
            and not (self.has_started or self._leases)
        ):
            await self.end_training()

    async def end_training(self) -> None:
        await self._set_ended(True)

    @contextlib.contextmanager
    def hold_lease(self, lease_id: str | None = None) -> Iterator[None]:
        """The trainer counts as lost after the block, unless `release_leases` was called during it."""
        if len(self._leases) >= MAX_LEASE_COUNT:
            raise RequestError("too_many_requests", f"{MAX_LEASE_COUNT} trainers hold a lease, which is the limit")
        self._leases.append(lease := _Lease(lease_id))
        try:
            yield
        finally:
            self._leases.remove(lease)
            self._is_lease_lost |= not lease.is_released
            self._context.on_change()

    def release_leases(self, lease_id: str | None = None) -> None:
        """Let one open lease or all close without a loss, for a trainer that runs one process per round."""
        for lease in self._leases:
            lease.is_released |= lease_id in (None, lease.lease_id)

    async def _set_ended(self, has_ended: bool) -> None:
        self._context.on_change()
        if has_ended != self._has_ended:
            self._has_ended = has_ended
            # A client that disconnects must not let an older write overtake a newer one.
            await asyncio.shield(self._store_declaration())

    async def _store_declaration(self) -> None:
        async with self._write_lock:
            values = {_ENDED_NAME: self._has_ended or None}
            await self._context.runtime.run_blocking(lambda: self._database.write(values))
