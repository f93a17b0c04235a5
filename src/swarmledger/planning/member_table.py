"""The statuses of a round's online members, indexed for the planner."""

import logging
from collections.abc import Callable, Set

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.validation import check_update_headers
from swarmledger.planning.degraded_members import find_degraded_members
from swarmledger.planning.owners import can_own_chunks
from swarmledger.protocol.agent_report import AgentState
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.reports import Announcement, MergeResult, Status, TrainerState

logger = logging.getLogger(__name__)


class MemberTable:
    """Follows `detector`, at a cost in proportion to the statuses that changed. `announced` has only valid headers."""

    def __init__(self, state: StudyState, detector: FailureDetector, is_participant: Callable[[Key], bool]) -> None:
        self.announced: dict[Key, UpdateHeader] = {}
        self.announced_at: dict[Key, float] = {}
        self.departed: dict[Key, UpdateHeader] = {}
        """The last announced updates of the members that are offline."""
        self.lost_update_ids: set[bytes] = set()
        """The listed updates of which an online member has reported that it cannot get a part."""
        self.results: dict[Key, MergeResult] = {}
        self.candidates: set[Key] = set()
        """The members that can own chunks."""
        self.storing: set[Key] = set()
        self.mismatched: set[Key] = set()
        """The members that have reported a mismatch in this round, even if they have failed since."""
        self.faulty: set[Key] = set()
        self.voter_keys: Set[Key] = state.members.indices.keys()
        """The members whose votes count in the leader's ballot."""
        self.expected: set[Key] = set()
        """The members that can still announce an update."""
        self.training: set[Key] = set()
        """Those of `expected` whose trainers work on one."""
        self.started: set[Key] = set()
        """The members that have reported a trainer, even if they are offline now."""
        self.queued: set[Key] = set()
        """The members whose agents have yet to start their trainers."""
        self.crashing: set[Key] = set()
        """The members whose agents report that their trainers keep crashing."""
        self.rekeying: set[Key] = set()
        """The members that can announce no update until an entry has replaced their lost masking keys."""
        self.submitting: set[Key] = set()
        self.streaming: dict[Key, Announcement] = {}
        """The unsigned updates of `submitting` that the owners can already pull."""
        self.streaming_version = 0
        """Increases when `streaming` changes."""
        self.recovering: set[Key] = set()
        """The members and learners that are downloading a committed model."""
        self.degraded: set[Key] = set()
        """The members that exchange no chunks. Of the other sets, only `storing` has them."""
        self.refuses_narrow_updates = False
        """If set, a site with a narrow update counts as submitting until it has replaced that."""
        self._serving_reports: dict[int, tuple[tuple[int, ...], tuple[int, ...]]] = {}
        """By member index, the `non_serving_members` and `withholding_members` of its status."""
        self._loss_reports: dict[Key, tuple[bytes, ...]] = {}
        self._state = state
        self._detector = detector
        self._is_participant = is_participant
        self._version = 0
        self._validity: dict[bytes, bool] = {}

    def record_changes(self, now: float) -> bool:
        """Return whether an update or a candidate has appeared or disappeared, or an update is reported as lost."""
        keys, self._version = self._detector.list_changed_keys(self._version), self._detector.version
        keys += sorted(self._update_degraded_members(keys).difference(keys))
        key_sets = self.candidates, self.storing, self.expected, self.training, self.submitting, self.recovering
        is_changed = False
        for key in keys:
            previous = self.announced.get(key), key in self.candidates
            observation = self._detector.online.get(key)
            for key_set in key_sets:
                key_set.discard(key)
            self.faulty.discard(key)
            self.rekeying.discard(key)
            self.queued.discard(key)
            self.crashing.discard(key)
            self.announced.pop(key, None)
            self.results.pop(key, None)
            previous_announcement = self.streaming.pop(key, None)
            is_changed |= self._record_losses(key, observation.status.lost_update_ids if observation else ())
            if observation is not None:
                self.departed.pop(key, None)
                self._record_status(key, observation.status)
            elif update := previous[0] or self._find_suspected_update(key):
                self.departed[key] = update
            self.streaming_version += self.streaming.get(key) != previous_announcement
            if self.announced.get(key) != previous[0]:
                self.announced_at[key] = now
            is_changed |= previous != (self.announced.get(key), key in self.candidates)
        return is_changed

    def refuse_narrow_updates(self, now: float) -> None:
        self.refuses_narrow_updates, self._version = True, 0
        self.departed = {key: update for key, update in self.departed.items() if not update.code_bits}
        self.record_changes(now)

    def _record_losses(self, key: Key, update_ids: tuple[bytes, ...]) -> bool:
        """Return whether the report concerns a site that has failed. A slow heartbeat causes the others."""
        if self._loss_reports.get(key, ()) == update_ids:
            return False
        self._loss_reports[key] = update_ids
        self.lost_update_ids = {update_id for report in self._loss_reports.values() for update_id in report}
        return bool(set(update_ids).difference(update.update_id for update in self.announced.values()))

    def _find_suspected_update(self, key: Key) -> UpdateHeader | None:
        """A successor's table starts when the previous leader is already suspected."""
        observation = self._detector.observations.get(key)
        return self._find_valid_update(key, observation.status) if observation and key in self._state.members else None

    def _find_valid_update(self, key: Key, status: Status) -> UpdateHeader | None:
        update = status.update if status.committed_round == self._state.round else None
        return (
            update
            if update and update.signer == key and not self._is_refused(update) and self._is_valid(update)
            else None
        )

    def _is_refused(self, update: UpdateHeader | None) -> bool:
        return bool(update and update.code_bits and self.refuses_narrow_updates)

    def _update_degraded_members(self, changed_keys: list[Key]) -> set[Key]:
        """Return the members that have joined or left `degraded`."""
        members, previous_reports, previous_keys = self._state.members, self._serving_reports.copy(), self.degraded
        for key in filter(members.indices.__contains__, changed_keys):
            self._serving_reports.pop(members.indices[key], None)
            if (seen := self._detector.online.get(key)) and seen.status.non_serving_members:
                self._serving_reports[members.indices[key]] = (
                    seen.status.non_serving_members,
                    seen.status.withholding_members,
                )
        if self._serving_reports != previous_reports:
            reports = self._serving_reports.items()
            indices = find_degraded_members({i: item[0] for i, item in reports}, {i: item[1] for i, item in reports})
            self.degraded = {members.keys[index] for index in indices if index < len(members)}
        return self.degraded ^ previous_keys

    def _record_status(self, key: Key, status: Status) -> None:
        if key in self.degraded:
            if status.can_store_model:
                self.storing.add(key)
            return
        if status.is_catching_up and self._is_participant(key):
            self.recovering.add(key)
        if key not in self._state.members:
            return
        if status.has_had_trainer:
            self.started.add(key)
        is_current = status.committed_round == self._state.round
        is_refused = is_current and self._is_refused(status.update)
        if update := self._find_valid_update(key, status):
            self.announced[key] = update
        if is_current and status.merge_result:
            self.results[key] = status.merge_result
        is_expected = key not in self.announced and status.can_store_model and not status.is_link_too_slow
        has_lost_key = is_current and status.has_lost_masking_key
        is_expected = is_expected and not has_lost_key
        for key_set, is_included in (
            (self.rekeying, has_lost_key and status.masking_key_offer is not None),
            (self.candidates, can_own_chunks(status, self._state.round)),
            (self.storing, status.can_store_model),
            (self.mismatched, is_current and status.has_mismatch),
            (self.faulty, status.has_faulty_kernels),
            (self.expected, is_expected),
            (self.training, is_expected and status.trainer_state is TrainerState.TRAINING),
            (self.submitting, key not in self.announced and is_current and (status.is_receiving_update or is_refused)),
            (self.queued, status.is_trainer_queued),
            (self.crashing, status.agent is not None and status.agent.state is AgentState.FAILED),
        ):
            if is_included:
                key_set.add(key)
        if key in self.submitting and status.announcement and not is_refused:
            self.streaming[key] = status.announcement

    def _is_valid(self, update: UpdateHeader) -> bool:
        if update.signature not in self._validity:
            try:
                check_update_headers(self._state, [update])
                self._validity[update.signature] = True
            except LedgerError as error:
                self._validity[update.signature] = False
                logger.warning("refused an update: %s", error)
        return self._validity[update.signature]
