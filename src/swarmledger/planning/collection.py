"""Which updates a round merges, and when it stops waiting for more."""

import logging
import math
from collections.abc import Container, Iterable, Set

from swarmledger import tuning
from swarmledger.ledger.contributions import Selection
from swarmledger.ledger.entry import ExclusionReason, MaskedList, UpdateHeader
from swarmledger.ledger.narrow_updates import exceeds_error_limit
from swarmledger.ledger.signing import Key
from swarmledger.planning.list_policy import ListPolicy
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.plan import Phase, PlanDraft
from swarmledger.protocol.deadlines import get_grace_seconds
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import Directive

logger = logging.getLogger(__name__)


class UpdateCollector:
    """The only part of the planner that changes the list. The list is sealed on signed headers, not on uploads."""

    def __init__(
        self, draft: PlanDraft, policy: ListPolicy, table: MemberTable, detector: FailureDetector, last_merge_round: int
    ) -> None:
        self.mergeable: dict[Key, UpdateHeader] = {}
        """The announced and retained updates that are no outliers, and whose groups have a possible owner."""
        self.outlier_inputs: dict[Key, UpdateHeader] = {}
        """A superset of `mergeable`. It keeps a dropped update, whose absence could otherwise admit an outlier."""
        self.outliers: set[Key] = set()
        self.selection = Selection([], [])
        """What the contribution rule accepts of `mergeable`, and why it leaves out the rest."""
        self._retained: dict[Key, UpdateHeader] = {}
        """The predicted updates of sites that have failed since, until a member reports that it lacks a part."""
        self._stalled_keys: set[Key] = set()
        """The sites whose uploads have stalled this round. Their updates are never listed again."""
        self._draft = draft
        self._policy = policy
        self._table = table
        self._detector = detector
        self._state = draft.state
        self._rule = draft.state.contribution_rule
        self._max_wait_seconds = (
            self._state.round + 1 - last_merge_round
        ) * self._state.settings.round_interval_seconds
        """How long after the deadline updates that form no list wait for more. An online site may have no trainer, so
        the wait has a limit. It grows with each round without a merge, so that a trainer of any speed is merged."""
        self._is_first_merge = not last_merge_round
        self._last_stalled_at = -math.inf
        """When the round last lacked `min_updates` after its deadline."""
        self._refused_at = -math.inf
        """When the narrow updates were refused. Their replacements get a failure timeout, even after the deadline."""
        self._extended_until: float | None = None
        self._awaited_keys: set[Key] = set()
        """The recovering peers for which the deadline was extended."""

    @property
    def awaited_keys(self) -> tuple[Key, ...]:
        return tuple(sorted(self._awaited_keys))

    @property
    def is_stalled(self) -> bool:
        """Whether the round cannot merge, and is so far past its deadline that this will not change by itself."""
        draft = self._draft
        if draft.phase is not Phase.COLLECTING or self._can_merge(len(self.selection.updates)):
            return False
        training_seconds = self._state.settings.round_interval_seconds if self._table.training else 0
        margin_seconds = max(training_seconds, self._detector.timeout_seconds)
        return self._state.is_training and draft.now > draft.deadline + margin_seconds

    @property
    def excluded_updates(self) -> tuple[UpdateHeader, ...]:
        listed_keys = {update.signer for update in self._draft.plan.updates}
        return tuple(update for key, update in self.outlier_inputs.items() if key not in listed_keys)

    def adopt_directive(self, directive: Directive) -> None:
        self._draft.set_drop_reasons(directive.drop_reasons)
        self._set_outlier_inputs(self._table.announced | {update.signer: update for update in directive.updates})
        self._seal_updates(update for update in directive.updates if update.signer not in self.outliers)

    def adopt_extension(self, awaited_keys: tuple[Key, ...], extended_at: float) -> None:
        """Continue the previous leader's extension of the deadline, if any, so that the round has only one."""
        if awaited_keys:
            self._awaited_keys = set(awaited_keys)
            self._extended_until = extended_at + self._state.settings.round_interval_seconds

    def adopt_decision(self, decided_list: MaskedList) -> None:
        self.mergeable = {update.signer: update for update in decided_list.updates}
        self._set_outlier_inputs(self.mergeable | {update.signer: update for update in decided_list.excluded_updates})
        # The list has left out the update of a site that failed, and may have left out its group for that reason.
        keys = (self.mergeable.keys() | self._table.announced.keys()) - self.outliers
        inputs = (update for key, update in self.outlier_inputs.items() if key in keys)
        self.selection = self._rule.select_updates(inputs)
        self._draft.adopt_decision(decided_list)

    def get_shortfall_reason(self, key: Key) -> ExclusionReason | None:
        """Return why the contribution rule leaves out the update of `key`, unless outliers leave too few updates."""
        if self._state.settings.secure_aggregation or len(self.mergeable) >= self._state.min_updates:
            return self.selection.get_reason(key)
        return None

    def select_mergeable_updates(self) -> None:
        """An update is summed inside its group, so a group in which nobody can own chunks cannot be merged."""
        get_group_index = self._state.members.get_group_index
        owned_groups = set(map(get_group_index, self._table.candidates))
        self._retain_predicted_updates()
        updates = self._table.announced | self._retained
        updates = {key: update for key, update in updates.items() if get_group_index(key) in owned_groups}
        self._set_outlier_inputs(self.outlier_inputs | updates)
        excluded_keys = self.outliers | self._stalled_keys
        self.mergeable = {key: update for key, update in updates.items() if key not in excluded_keys}
        self.selection = self._rule.select_updates(self.mergeable.values())
        if self._draft.phase is Phase.COLLECTING:
            self._update_scale(tuple(self.mergeable.values()))

    def collect_updates(self) -> bool:
        """Seal the list if that is due, and return whether it was."""
        draft = self._draft
        table = self._table
        draft.set_drop_reasons([item for item in draft.plan.drop_reasons if item[1] is not ExclusionReason.OFFLINE])
        grace_seconds = get_grace_seconds(self._state.settings)
        is_past_deadline = draft.now >= draft.deadline
        grace_end = max(draft.deadline + grace_seconds, self._refused_at + self._detector.timeout_seconds)
        is_submitting = bool(table.submitting) and draft.now < grace_end
        is_complete = self._state.settings.close_early and not table.training
        if not self._can_merge(len(self.selection.updates)):
            self._offer_base_model(is_closed=is_past_deadline and not is_submitting, is_complete=is_complete)
            self._last_stalled_at = draft.now if is_past_deadline else -math.inf
            return False
        if is_past_deadline:
            # After a stalled round gets its min_updates, trainers that started together are merged together.
            is_in_grace_period = is_submitting or draft.now < self._last_stalled_at + grace_seconds
            is_due = not (table.expected and is_in_grace_period) and not self._extend_deadline()
        else:
            is_due = is_complete and all(self._detector.online[key].status.is_link_too_slow for key in table.recovering)
        if is_due:
            draft.restart_transfers()
            self._record_offline_members()
            self._seal_updates(self.mergeable.values())
        return is_due

    def drop_lost_updates(self) -> None:
        """Keep the updates of failed sites until one is reported as lost.

        Then all of them leave, because the reports arrive one by one, and each new list repeats the merge.
        """
        draft = self._draft
        table = self._table
        updates = [update for update in draft.plan.updates if update.signer not in self.outliers]
        failed_updates = [update for update in updates if update.signer not in table.announced]
        live_keys = self.mergeable.keys() & table.announced.keys()
        kept = [self.mergeable[update.signer] for update in updates if update.signer in live_keys]
        if any(map(self._is_update_lost, failed_updates)):
            self._retained = {}
            for update in failed_updates:
                draft.record_drop(self._state.members.indices[update.signer], ExclusionReason.UPLOAD_INCOMPLETE)
        else:
            kept += failed_updates
        if self._can_merge(len(self._rule.select_updates(kept).updates)):
            self._seal_updates(kept)
        else:
            draft.set_drop_reasons(())
            draft.reopen_collection()

    def drop_slow_sites(self, keys: Container[Key]) -> None:
        """Drop the updates of `keys`, unless the list is decided or too few updates would remain."""
        draft = self._draft
        if draft.phase is not Phase.SEALED:
            return
        kept = self._list_updates_without(keys)
        # If most sites look slow, the cause is at the other end of their links.
        is_majority_kept = 2 * len(kept) >= len(draft.plan.updates)
        if is_majority_kept and self._rule.select_updates(kept).updates:
            for update in draft.plan.updates:
                if update.signer in keys:
                    draft.record_drop(self._state.members.indices[update.signer], ExclusionReason.UPLOAD_TOO_SLOW)
            self._seal_updates(kept)

    def drop_stalled_sites(self, keys: Set[Key]) -> bool:
        """Give up a list that needs the updates of `keys` only in place of outliers, and return whether it did.

        The round then commits its base model, because the next one may merge without those sites.
        """
        draft = self._draft
        if draft.phase is not Phase.SEALED or keys.isdisjoint(update.signer for update in draft.plan.updates):
            return False
        kept = self._list_updates_without(keys)
        if self._can_merge(len(kept)) or not self._can_merge(len(kept) + len(self.outliers)):
            return False
        for update in draft.plan.updates:
            if update.signer in keys:
                self._stalled_keys.add(update.signer)
                draft.record_drop(self._state.members.indices[update.signer], ExclusionReason.UPLOAD_TOO_SLOW)
        draft.reopen_collection()
        self.select_mergeable_updates()
        return True

    def refuse_narrow_updates(self) -> None:
        """Collect again, and wait for the 8-bit encodings as for any submission."""
        self._refused_at = self._draft.now
        self._draft.refuse_narrow_updates()
        self._table.refuse_narrow_updates(self._draft.now)
        self.select_mergeable_updates()

    def _record_offline_members(self) -> None:
        """Such a member may return during the merge, and its status would then suggest a missed deadline."""
        reasons = dict(self._draft.plan.drop_reasons)
        for index, key in enumerate(self._state.members.keys):
            if key not in self._detector.online and key not in self.mergeable:
                reasons.setdefault(index, ExclusionReason.OFFLINE)
        self._draft.set_drop_reasons(reasons.items())

    def _is_update_lost(self, update: UpdateHeader) -> bool:
        """A group without an owner has nobody who would report the loss."""
        has_owner = self._state.members.get_group_index(update.signer) in self._draft.owners.group_counts
        is_reported = update.update_id in self._table.lost_update_ids
        return is_reported or not has_owner or not self._policy.can_merge_without_site(update.signer, self._table)

    def _retain_predicted_updates(self) -> None:
        """Leaving out an update would change every merged chunk, and repeat the gather."""
        if self._table.departed and not self._state.settings.secure_aggregation:
            update_ids = {item.update_id for item in self._draft.plan.predicted_updates}
            update_ids |= {item.update_id for item in self._retained.values()}
            update_ids -= self._table.lost_update_ids
            self._retained = {key: item for key, item in self._table.departed.items() if item.update_id in update_ids}
        else:
            self._retained = {}

    def _set_outlier_inputs(self, updates: dict[Key, UpdateHeader]) -> None:
        self.outlier_inputs = updates
        self.outliers = self._state.find_outliers(updates.values())

    def _can_merge(self, update_count: int) -> bool:
        min_trainer_count = self._state.settings.min_ready_trainers or 0
        if self._is_first_merge and (len(self._table.started) < min_trainer_count or self._table.queued):
            return False
        has_space = len(self._table.storing & self._table.voter_keys) >= self._state.members.majority
        return has_space and update_count >= self._state.min_updates and not self._state.configuration.is_paused

    def _offer_base_model(self, *, is_closed: bool, is_complete: bool) -> None:
        """Let a round without a list commit its changes, or commit in any case if it only excluded too many updates."""
        has_enough_updates = self._can_merge(len(self.mergeable) + len(self.outliers))
        is_final = is_closed or is_complete or not self._can_merge(len(self.mergeable) + len(self._table.expected))
        # Too few updates wait for a site that may return, but not for a trainer whose code an approved change may fix.
        has_waiting_updates = self._table.announced and not self._table.crashing
        is_idle = is_complete and not (has_waiting_updates or self._table.submitting or self._table.recovering)
        if self._table.rekeying and self._state.is_training and is_final:
            # Only the next entry lets those members submit again.
            self._draft.propose_base_model(is_required=True)
        elif self._state.configuration.is_paused or is_closed or is_idle or (has_enough_updates and is_complete):
            # Updates that are enough in number, but form no list, wait for the sites that are training.
            # Repeated updates do not wait, because their sites reweight them in the next round.
            is_repeated = any(item.reason == ExclusionReason.REPEATED_UPDATE for item in self.selection.shortfalls)
            may_arrive = bool(self._table.training) and self._draft.now < self._draft.deadline + self._max_wait_seconds
            is_waiting = may_arrive and self._can_merge(len(self.mergeable)) and not is_repeated
            self._draft.propose_base_model(is_required=has_enough_updates and not is_waiting)

    def _extend_deadline(self) -> bool:
        """Return whether to wait for a peer that downloads a model in an interval, but would miss the next one."""
        state = self._state
        now = self._draft.now
        interval_seconds = state.settings.round_interval_seconds
        last_round = state.last_extended_round
        is_allowed = last_round is None or state.round + 1 - last_round >= tuning.CATCH_UP_ROUND_COUNT
        if self._extended_until is None and is_allowed:
            # Estimates fluctuate, so they decide only whether an extension starts.
            for key in self._table.recovering:
                progress = self._detector.online[key].progress
                seconds_left = progress.catch_up_seconds_left or math.inf
                download_seconds = progress.model_download_seconds or 0
                can_keep_up = download_seconds <= tuning.MAX_AWAITED_DOWNLOAD_INTERVALS * interval_seconds
                if can_keep_up and seconds_left <= interval_seconds < seconds_left + download_seconds:
                    self._awaited_keys.add(key)
                    self._extended_until = now + interval_seconds
        if now >= (self._extended_until or now) or self._awaited_keys.isdisjoint(self._table.recovering):
            return False
        self._draft.extend_deadline()
        return True

    def _list_updates_without(self, keys: Container[Key]) -> list[UpdateHeader]:
        """Return the list without `keys`. If that cannot be merged, the updates that missed the seal join it."""
        kept = [update for update in self._draft.plan.updates if update.signer not in keys]
        if self._rule.select_updates(kept).updates:
            return kept
        updates = {update.signer: update for update in kept} | self.mergeable
        return [update for key, update in updates.items() if key not in keys]

    def _seal_updates(self, updates: Iterable[UpdateHeader]) -> None:
        """Seal those of `updates` that the contribution rule accepts, or collect again if it accepts none."""
        listed = self._rule.select_updates(updates).updates
        if not listed:
            self._draft.reopen_collection()
            return
        if exceeds_error_limit(listed, self._state):
            self.refuse_narrow_updates()
            return
        self._draft.seal_updates(listed)
        self._update_scale(self._draft.plan.updates)

    def _update_scale(self, updates: tuple[UpdateHeader, ...]) -> None:
        draft = self._draft
        scale = self._policy.select_scale(draft.plan.scale, updates, self._table, is_final=draft.phase is Phase.SEALED)
        if scale != draft.plan.scale:
            logger.info("round %d takes a new scale from %d updates", self._state.round + 1, len(updates))
            draft.set_scale(scale)
