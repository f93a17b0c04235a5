"""The leader's plan for a round: who owns chunks, when collection ends, and which updates are merged.

One slow or failed member must not set the pace of the commit. Its chunks move, or its update is dropped, when the
time that this saves exceeds the cost:

| Action | Cost |
|---|---|
| Move an owner's chunks | Every site uploads them again, which takes longest on the slowest link |
| Drop an update | The site's training, valued at the grace period, and a new reduce and gather |

The list is sealed on signed headers, so that the merge overlaps the last uploads.
"""

import logging
import math
from collections.abc import Callable, Container, Iterable, Mapping
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.ledger.entry import ExclusionReason, MaskedList, UpdateHeader, compute_merge_id
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.planning.bottlenecks import (
    count_waiting_receivers,
    find_awaited_sources,
    find_bottlenecks,
    find_late_sources,
    predict_delays,
)
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.owners import (
    Owners,
    assign_single_owners,
    can_own_chunks,
    compute_owner_weights,
    find_slow_machines,
)
from swarmledger.protocol.deadlines import get_grace_seconds
from swarmledger.protocol.failure_detector import FailureDetector, Observation
from swarmledger.protocol.messages import Directive, MergeProgress, ModelId, compute_plan_id

logger = logging.getLogger(__name__)


class RoundPlan(NamedTuple):
    """`updates` is the sealed list, and `drop_reasons` says by member index why other updates have left it."""

    owner_weights: bytes
    excluded_owners: tuple[int, ...] = ()
    updates: tuple[UpdateHeader, ...] = ()
    drop_reasons: tuple[tuple[int, ExclusionReason], ...] = ()
    model: ModelId | None = None
    """The model to propose. Without `updates` it is the previous one, for a round that only applies changes."""
    commits_base_model: bool = False
    """Whether the round commits `model` even without a change, because outliers leave fewer than `min_updates`."""
    extended_deadline: float | None = None
    """Set while the round waits for a recovering peer. The next deadline follows it by an interval."""
    resignation_reason: str | None = None
    """Why another member should lead."""
    scale: bytes = b""
    masked_list: MaskedList | None = None
    """With secure aggregation, the list to propose as a decision."""


class Planner:
    """Plans one round for one leader. Every group with a listed update has an owner, and the list has `min_updates`.

    A call costs time in proportion to the statuses that changed. Once per tick, and after a change of the updates or
    the candidates, it also reviews all members.
    """

    def __init__(
        self,
        state: StudyState,
        update_bytes: int,
        detector: FailureDetector,
        has_address: Callable[[Key], bool],
        departures: Container[Key],
    ) -> None:
        self.plan = RoundPlan(state.owner_weights)
        self._state = state
        self._members = state.members
        self._update_bytes = update_bytes
        self._detector = detector
        self._has_address = has_address
        self._table = MemberTable(state, detector, departures)
        self._owners = Owners(state.members, state.owner_weights)
        self._merge_id = b""
        self._mergeable: dict[Key, UpdateHeader] = {}
        # The input of the outlier rule. It keeps a dropped update, whose absence could otherwise admit an outlier.
        self._outlier_inputs: dict[Key, UpdateHeader] = {}
        self._outliers: set[Key] = set()
        self._now = self._deadline = self._planned_at = self._scattered_at = -math.inf
        self._next_review_at = self._reviewable_at = self._progressed_at = self._last_overdue_at = -math.inf
        self._last_undelayed_at = math.inf
        self._extended_until: float | None = None
        self._awaited_keys: set[Key] = set()
        self._delivered: set[int] = set()
        self._late_since: dict[int, float] = {}
        self._processed_chunk_count = 0
        self._has_stalled = False

    @property
    def was_deadline_extended(self) -> bool:
        return self._extended_until is not None

    @property
    def excluded_updates(self) -> tuple[UpdateHeader, ...]:
        listed_keys = {update.signer for update in self.plan.updates}
        return tuple(update for key, update in self._outlier_inputs.items() if key not in listed_keys)

    def adopt_directive(self, directive: Directive, deadline: float, now: float) -> None:
        """Continue the previous leader's plan, so that the members keep the work that they have done for it."""
        self._now = self._planned_at = now
        self._set_owners(Owners(self._members, directive.owner_weights, directive.excluded_owners))
        if directive.updates and (now >= deadline or self._state.settings.close_early):
            self.plan = self.plan._replace(drop_reasons=directive.drop_reasons)
            self._table.record_changes(now)
            self._outlier_inputs = self._table.announced | {update.signer: update for update in directive.updates}
            self._outliers = self._state.find_outliers(self._outlier_inputs.values())
            self._seal_updates(update for update in directive.updates if update.signer not in self._outliers)

    def update_plan(self, deadline: float, now: float) -> RoundPlan:
        self._now, self._deadline, table = now, deadline, self._table
        if table.record_changes(now):
            self._next_review_at = now
        # The only holder of a result may be too slow to serve it, and the commit needs a majority's results anyway.
        models = [result.model for result in table.results.values() if result.merge_id == self._merge_id]
        is_merged = len(models) >= min(2, self._members.majority)
        self.plan = self.plan._replace(
            model=models[0] if is_merged else None, commits_base_model=False, extended_deadline=None
        )
        if not is_merged and now >= max(self._next_review_at, self._reviewable_at):
            self._next_review_at = now + self._detector.tick_seconds
            self._select_mergeable_updates()
            self._check_own_link()
            if self.plan.updates:
                self._review_merge()
            else:
                self._replace_failed_owners(self._mergeable, [])
                self._move_chunks_from_last_sites()
        if not self.plan.updates and now >= self._reviewable_at:
            self._collect_updates()
        return self.plan

    def get_exclusion_reason(self, key: Key) -> ExclusionReason:
        observation = self._detector.online.get(key)
        if key in self._outliers:
            return ExclusionReason.OUTLIER
        if self._state.configuration.is_paused:
            return ExclusionReason.PAUSED
        if reason := dict(self.plan.drop_reasons).get(self._members.indices[key]):
            return reason
        if observation is None:
            return ExclusionReason.OFFLINE
        if not observation.status.can_store_model:
            return ExclusionReason.DISK_FULL
        if not observation.status.is_recovered or observation.status.model_round < self._state.round:
            return ExclusionReason.CATCHING_UP
        is_missed = self.plan.updates or key not in self._table.announced
        return ExclusionReason.DEADLINE_MISSED if is_missed else ExclusionReason.NO_MERGE

    def compute_next_weights(self, next_members: MemberSet) -> bytes:
        """Return the entry's owner weights. They also choose the next leader, so slow members get none."""
        online = self._detector.online
        slow_keys = {self._members.keys[index] for index in (*dict(self.plan.drop_reasons), *self.plan.excluded_owners)}
        slow_keys |= find_slow_machines(self._state, online)
        keys = {key for key, observation in online.items() if can_own_chunks(observation.status, self._state.round + 1)}
        return compute_owner_weights(next_members, keys - slow_keys, online, self._has_address)

    def _select_mergeable_updates(self) -> None:
        """An update is summed inside its group, so a group in which nobody can own chunks cannot be merged."""
        get_group_index, table = self._members.get_group_index, self._table
        owned_groups = set(map(get_group_index, table.candidates))
        updates = {key: update for key, update in table.announced.items() if get_group_index(key) in owned_groups}
        self._outlier_inputs |= updates
        self._outliers = self._state.find_outliers(self._outlier_inputs.values())
        self._mergeable = {key: update for key, update in updates.items() if key not in self._outliers}

    def _collect_updates(self) -> None:
        state, table, now, online = self._state, self._table, self._now, self._detector.online
        grace_seconds, is_overdue = get_grace_seconds(state.settings), now >= self._deadline
        is_submitting = bool(table.submitting) and now < self._deadline + grace_seconds
        is_complete = state.settings.close_early and not table.expected
        if not self._can_merge(self._count_mergeable_updates()):
            commits_base_model = self._can_merge(len(self._mergeable) + len(self._outliers))
            if (
                state.configuration.is_paused
                or (is_overdue and not is_submitting)
                or (commits_base_model and is_complete)
            ):
                self.plan = self.plan._replace(
                    model=ModelId(state.model_hash, state.manifest_hash), commits_base_model=commits_base_model
                )
            self._last_overdue_at = now if is_overdue else -math.inf
            return
        if is_overdue:
            # After an overdue round gets its min_updates, trainers that started together are merged together.
            is_in_grace_period = is_submitting or now < self._last_overdue_at + grace_seconds
            is_due = not (table.expected and is_in_grace_period) and not self._extend_deadline()
        else:
            is_due = is_complete and all(online[key].status.is_link_too_slow for key in table.recovering)
        if is_due:
            self._planned_at, self._delivered, self._late_since = now, set(), {}
            self._seal_updates(self._mergeable.values())
            behind_keys = (key for key in table.candidates if online[key].status.model_round < state.round)
            delays = dict.fromkeys(map(self._members.indices.__getitem__, behind_keys), math.inf)
            self._move_chunks(predict_delays(self._list_sites(), self._detector.heartbeat_seconds / 2) | delays)

    def _move_chunks_from_last_sites(self) -> None:
        """The merge starts with the last submission, whose uplink would otherwise also carry merged chunks."""
        table = self._table
        if table.expected and table.expected <= table.submitting:
            slack_seconds = 0 if self._state.settings.close_early else max(0, self._deadline - self._now)
            delays = predict_delays(self._list_sites(), self._detector.heartbeat_seconds / 2)
            self._move_chunks({index: seconds - slack_seconds for index, seconds in delays.items()})

    def _count_mergeable_updates(self) -> int:
        return len(self._mergeable)

    def _can_merge(self, update_count: int) -> bool:
        has_space = len(self._table.storing) >= self._members.majority
        return has_space and update_count >= self._state.min_updates and not self._state.configuration.is_paused

    def _extend_deadline(self) -> bool:
        """Return whether to wait for a peer that downloads a model in an interval, but would miss the next one."""
        state, now, interval_seconds = self._state, self._now, self._state.settings.round_interval_seconds
        last_round = state.last_extended_round
        is_allowed = last_round is None or state.round + 1 - last_round >= tuning.CATCH_UP_ROUND_COUNT
        if self._extended_until is None and is_allowed:
            # Estimates fluctuate, so they decide only whether an extension starts.
            for key in self._table.recovering:
                progress = self._detector.online[key].progress
                seconds_left = progress.catch_up_seconds_left or math.inf
                download_seconds = progress.model_download_seconds or 0
                if max(seconds_left, download_seconds / 2) <= interval_seconds < seconds_left + download_seconds:
                    self._awaited_keys.add(key)
                    self._extended_until = now + interval_seconds
        if now >= (self._extended_until or now) or self._awaited_keys.isdisjoint(self._table.recovering):
            return False
        self.plan = self.plan._replace(extended_deadline=now)
        return True

    def _seal_updates(self, updates: Iterable[UpdateHeader]) -> None:
        sealed = tuple(sorted(updates, key=lambda update: self._members.get_merge_position(update.signer)))
        if sealed != self.plan.updates:
            self.plan, self._progressed_at = self.plan._replace(updates=sealed), self._now
            self._merge_id = compute_merge_id(self._state.entry_hash, sealed, self.plan.scale) if sealed else b""

    def _review_merge(self) -> None:
        online, indices, owners, sealed = self._detector.online, self._members.indices, self._owners, self.plan.updates
        plan_id = compute_plan_id(self._merge_id, owners.weights, owners.excluded)
        progresses = {indices[key]: online[key].progress for key in online if key in indices}
        merges = {i: item.merge for i, item in progresses.items() if item.merge and item.merge.plan_id == plan_id}
        reports = list(merges.values()) if 2 * len(merges) > len(progresses) else []
        if reports and all(index in merges or index not in progresses for index in owners.indices):
            self._delivered = set(range(len(indices))) - {i for item in reports for i in item.inputs if item.inputs[i]}
        self._replace_failed_owners([update.signer for update in sealed], reports)
        self._drop_lost_updates()
        if reports and (self._owners, self.plan.updates) == (owners, sealed):
            self._handle_bottlenecks(reports)
        if self.plan.updates != sealed:
            # A mass failure is noticed member by member, and every new list restarts the reduce and the gather.
            self._reviewable_at = self._now + self._detector.heartbeat_seconds
        self._check_progress(sum(progress.processed_chunk_count for progress in progresses.values()))

    def _replace_failed_owners(self, site_keys: Iterable[Key], reports: list[MergeProgress]) -> None:
        """New weights move most chunks, so they apply only before the first upload or if a group has no owner left."""
        members, table = self._members, self._table
        # If most members have a failed owner's chunks, they complete the model and serve it to the others.
        awaited = find_awaited_sources(report.merged_chunks for report in reports if members.group_count == 1)
        owners = self._owners.exclude_owners(
            i for i in self._owners.indices if members.keys[i] not in table.candidates and awaited.get(i, True)
        )
        groups = {members.get_group_index(key) for key in site_keys if key in self._mergeable}
        if not (self.plan.updates or table.announced or table.submitting) or not groups <= owners.group_counts.keys():
            keys = {*table.candidates} - find_slow_machines(self._state, self._detector.online)
            if len(members) > tuning.MAX_MEMBER_COUNT_FOR_OWNING_LEADER:
                keys.discard(self._detector.key)
            weights = compute_owner_weights(members, keys or table.candidates, self._detector.online, self._has_address)
            owners = Owners(members, weights)
        self._set_owners(owners)

    def _drop_lost_updates(self) -> None:
        """Keep the updates that their sites still announce, and those that every owner has reported complete."""
        kept = []
        for update in self.plan.updates:
            key, index = update.signer, self._members.indices[update.signer]
            if key in self._mergeable:
                kept.append(self._mergeable[key])
            elif key not in self._table.announced and key not in self._outliers:
                if index in self._delivered:
                    kept.append(update)
                else:
                    self._record_drop(index, ExclusionReason.UPLOAD_INCOMPLETE)
        if not self._can_merge(len(kept)):
            self.plan, kept = self.plan._replace(drop_reasons=()), []
        self._seal_updates(kept)

    def _handle_bottlenecks(self, reports: list[MergeProgress]) -> None:
        """A bottleneck is expected to need as long again as it has been late, unless its own estimate is longer."""
        now, members, timeout_seconds = self._now, self._members, self._detector.timeout_seconds
        grace_seconds = max(get_grace_seconds(self._state.settings), timeout_seconds / 2)
        bottlenecks, uploads = find_bottlenecks(reports), find_late_sources(report.inputs for report in reports)
        # In a group with one or two owners, the receivers are too few to tell which end of a transfer is slow.
        congested = [members.indices[key] for key in sorted(self._detector.congested_keys) if key in members]
        if congested := [i for i in congested if self._owners.group_counts[i % members.group_count] <= 2]:
            awaited = find_awaited_sources(report.inputs for report in reports)
            bottlenecks, uploads = congested, list(filter(awaited.get, congested))
        self._late_since = {index: self._late_since.get(index, now) for index in (*bottlenecks, *uploads)}
        for index in uploads:
            # An upload may take twice as long as most of the others did, plus the grace period.
            deadline = self._get_upload_deadline(members.keys[index])
            cutoff = max(deadline, 2 * self._late_since[index] - self._planned_at) + grace_seconds
            # An upload that is about to finish costs less time than a new reduce and gather.
            cutoff = max(cutoff, min(now, cutoff) + min(grace_seconds, timeout_seconds))
            if self._estimate_upload_end(members.keys[index], grace_seconds / 3) > cutoff:
                self._drop_slow_sites((members.keys[index],))
        # The margin allows for the spread of the other owners, and for the age of the reports.
        delays = {
            index: now - since - max(since - self._planned_at, timeout_seconds) / 4
            for index, since in self._late_since.items()
            if index in bottlenecks
        }
        for index in self._find_slow_sole_owners(reports, congested, grace_seconds):
            self._drop_slow_sites(members.get_group(index % members.group_count))
            delays[index] = math.inf
        self._move_chunks(delays)

    def _find_slow_sole_owners(
        self, reports: list[MergeProgress], congested: list[int], grace_seconds: float
    ) -> list[int]:
        """The chunks of a group's only owner cannot move, so its group is left out if it delays the merge."""
        now, owners = self._now, self._owners
        indices = [i for i in owners.indices if owners.group_counts[i % self._members.group_count] == 1]
        is_scattering = any(find_awaited_sources(report.inputs for report in reports).values())
        self._scattered_at = now if is_scattering else max(self._scattered_at, self._planned_at)
        if congested := [index for index in congested if index in indices]:
            return [index for index in congested if now > max(self._deadline, self._late_since[index]) + grace_seconds]
        # It exchanges partial sums, which are twice as large as its inputs, in both directions.
        due_at = self._scattered_at + 4 * (self._scattered_at - self._planned_at)
        if not indices or now <= due_at + grace_seconds + self._detector.timeout_seconds:
            return []
        counts = count_waiting_receivers(reports)
        index = max(indices, key=lambda index: (index in self._late_since, counts[index]))
        return [index] if 2 * counts[index] >= len(owners.indices) else []

    def _get_upload_deadline(self, key: Key) -> float:
        return self._deadline

    def _estimate_upload_end(self, key: Key, min_observed_seconds: float) -> float:
        """Return the present if the site's estimate is too new to be trusted."""
        observation = self._detector.online.get(key)
        if observation is None or self._now < self._table.announced_at.get(key, self._now) + min_observed_seconds:
            return self._now
        seconds_left = observation.received_at + observation.progress.upload_seconds_left - self._now
        return self._now + tuning.UPLOAD_ESTIMATE_DISCOUNT * max(0, seconds_left)

    def _drop_slow_sites(self, keys: Container[Key]) -> None:
        kept = self._list_updates_without(keys)
        # If most sites look slow, the cause is at the other end of their links.
        if len(kept) >= max(self._state.min_updates, len(self.plan.updates) / 2):
            for update in self.plan.updates:
                if update.signer in keys:
                    self._record_drop(self._members.indices[update.signer], ExclusionReason.UPLOAD_TOO_SLOW)
            self._seal_updates(kept)

    def _list_updates_without(self, keys: Container[Key]) -> list[UpdateHeader]:
        """Return the list without `keys`. If that lacks `min_updates`, the updates that missed the seal join it."""
        kept = [update for update in self.plan.updates if update.signer not in keys]
        if len(kept) >= self._state.min_updates:
            return kept
        updates = {update.signer: update for update in kept} | self._mergeable
        return [update for key, update in updates.items() if key not in keys]

    def _record_drop(self, index: int, reason: ExclusionReason) -> None:
        self.plan = self.plan._replace(drop_reasons=(*self.plan.drop_reasons, (index, reason)))
        logger.info("round %d excludes %s: %s", self._state.round + 1, self._members[index].name, reason.name.lower())

    def _list_sites(self) -> dict[int, Observation | None]:
        online, indices = self._detector.online, self._members.indices
        keys = [update.signer for update in self.plan.updates] or [*self._mergeable, *self._table.submitting]
        return {indices[key]: online.get(key) for key in keys}

    def _move_chunks(self, delays: Mapping[int, float]) -> None:
        self._set_owners(self._owners.move_chunks(delays, self._list_sites(), self._update_bytes))

    def _set_owners(self, owners: Owners) -> None:
        if (owners.weights, owners.excluded) != (self._owners.weights, self._owners.excluded):
            self.plan = self.plan._replace(owner_weights=owners.weights, excluded_owners=owners.excluded)
            self._owners, self._planned_at, self._delivered, self._late_since = owners, self._now, set(), {}

    def _check_own_link(self) -> None:
        """A leader whose directives queue up delays the round, although a majority may still follow it."""
        detector, online = self._detector, self._detector.online
        own_index = self._members.indices[detector.key]
        report_count = sum(own_index in observation.status.silent_members for observation in online.values())
        is_delayed = report_count >= max(2, len(online) / 3) or detector.key in detector.congested_keys
        self._last_undelayed_at = min(self._last_undelayed_at, self._now) if is_delayed else self._now
        if self._now - self._last_undelayed_at > 2 * self._detector.timeout_seconds:
            self.plan = self.plan._replace(resignation_reason="its heartbeats reach the members late")

    def _check_progress(self, processed_chunk_count: int) -> None:
        """If no chunk moves, the owners probably cannot reach each other."""
        if processed_chunk_count != self._processed_chunk_count:
            self._processed_chunk_count, self._progressed_at = processed_chunk_count, self._now
        if self._now - self._progressed_at > tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds:
            logger.warning("the merge of round %d makes no progress; reassigning its chunks", self._state.round + 1)
            self._set_owners(assign_single_owners(self._members, self._table.candidates, self._detector.key))
            if self._has_stalled:
                self.plan = self.plan._replace(resignation_reason="the merge makes no progress")
            self._progressed_at, self._has_stalled = self._now, True
