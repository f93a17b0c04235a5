"""Keeps one slow or failed member from setting the pace of the commit.

The member's chunks move, or its update is dropped, when the time that this saves exceeds the cost:

| Action | Cost |
|---|---|
| Move an owner's chunks | Every site uploads them again, which takes longest on the slowest link |
| Drop an update | The site's training, valued at the grace period, and a new reduce and gather |

`protocol/failure_detector.py` defines the terms for a slow peer.
"""

import math
from collections.abc import Callable, Iterable, Mapping

from swarmledger import tuning
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.planning.bottlenecks import (
    compute_missing_percents,
    count_waiting_receivers,
    find_awaited_sources,
    find_bottlenecks,
    find_lagging_sources,
    predict_delays,
    project_owner_delays,
)
from swarmledger.planning.collection import UpdateCollector
from swarmledger.planning.degraded_members import find_slow_ends
from swarmledger.planning.member_table import MemberTable
from swarmledger.planning.owners import (
    Owners,
    can_own_chunks,
    compute_owner_weights,
    concentrate_weights,
    find_slow_machines,
)
from swarmledger.planning.plan import Phase, PlanDraft
from swarmledger.protocol.deadlines import compute_median_link_rate, get_grace_seconds
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.input_backups import has_input_backups
from swarmledger.protocol.reports import MergeProgress, Progress

# A new plan waits for an event loop this often: for the report, the directive, and a request and a reply in each of the
# four stages.
_REPLAN_MESSAGE_COUNT = 10


class SlowMemberHandler:
    """Chooses the owners, and tells the collector which updates to drop."""

    def __init__(
        self,
        draft: PlanDraft,
        collector: UpdateCollector,
        table: MemberTable,
        detector: FailureDetector,
        update_bytes: int,
        has_address: Callable[[Key], bool],
    ) -> None:
        self._draft = draft
        self._collector = collector
        self._table = table
        self._detector = detector
        self._update_bytes = update_bytes
        self._has_address = has_address
        self._state = draft.state
        self._members = draft.state.members
        self._scattered_at = -math.inf
        """When most owners last lacked some input."""
        self._next_weights_at = -math.inf
        self._has_moved_last_chunks = False

    @property
    def _queue_seconds(self) -> float:
        """What a move or a drop costs on saturated machines, whatever the links' rates are."""
        return _REPLAN_MESSAGE_COUNT * self._detector.lag_seconds

    @property
    def _min_move_seconds(self) -> float:
        return tuning.MIN_MOVE_SECONDS + 2 * self._detector.round_trip_seconds

    def compute_next_weights(self, next_members: MemberSet) -> bytes:
        """Return the entry's owner weights. They also choose the next leader, so slow members get none."""
        online = self._detector.online
        plan = self._draft.plan
        dropped_indices = (index for index, reason in plan.drop_reasons if reason is not ExclusionReason.OFFLINE)
        slow_keys = {self._members.keys[index] for index in (*dropped_indices, *plan.excluded_owners)}
        slow_keys |= find_slow_machines(self._state, online, self._update_bytes) | self._table.degraded
        keys = {key for key, observation in online.items() if can_own_chunks(observation.status, self._state.round + 1)}
        return self._compute_weights(next_members, keys - slow_keys)

    def review_collection(self) -> None:
        """The merge starts with the last submission, whose uplink would otherwise also carry merged chunks."""
        self._replace_failed_owners(self._collector.mergeable, [])
        draft = self._draft
        if self._table.training and self._table.training <= self._table.submitting:
            slack_seconds = 0 if self._state.settings.close_early else max(0, draft.deadline - draft.now)
            self._move_chunks({index: seconds - slack_seconds for index, seconds in self._predict_delays().items()})

    def review_seal(self) -> None:
        """Move the chunks of the owners that have hardly begun to upload, or that still lack the base model."""
        online = self._detector.online
        behind_keys = (key for key in self._table.candidates if online[key].status.model_round < self._state.round)
        behind_delays = {self._members.indices[key]: math.inf for key in behind_keys}
        self._move_chunks(self._predict_delays() | behind_delays)

    def review_merge(self, progresses: Mapping[int, Progress]) -> None:
        """`progresses` has each online member's progress, by member index."""
        draft = self._draft
        owners = draft.owners
        sealed = draft.plan.updates
        plan_id = draft.plan_id
        merges = {i: item.merge for i, item in progresses.items() if item.merge and item.merge.plan_id == plan_id}
        reports = list(merges.values()) if 2 * len(merges) > len(progresses) else []
        self._replace_failed_owners([update.signer for update in sealed], reports)
        if draft.phase is Phase.SEALED:
            self._collector.drop_lost_updates()
        if reports and (draft.owners, draft.plan.updates) == (owners, sealed):
            self._handle_bottlenecks(reports)

    def _compute_weights(self, members: MemberSet, keys: set[Key]) -> bytes:
        online = self._detector.online
        weights = compute_owner_weights(members, keys, online, self._has_address, self._update_bytes)
        return concentrate_weights(members, weights, self._detector.key, online, self._update_bytes)

    def _replace_failed_owners(self, site_keys: Iterable[Key], reports: list[MergeProgress]) -> None:
        """New weights move most chunks, so they apply only before the first upload or if a group has no owner left."""
        members = self._members
        table = self._table
        draft = self._draft
        # If most members have a failed owner's chunks, they complete the model and serve it to the others.
        awaited = find_awaited_sources(report.merged_chunks for report in reports if members.group_count == 1)
        owners = draft.owners.exclude_owners(
            i for i in draft.owners.indices if members.keys[i] not in table.candidates and awaited.get(i, True)
        )
        groups = {members.get_group_index(key) for key in site_keys if key in self._collector.mergeable}
        is_idle = not (draft.plan.updates or table.announced or table.submitting)
        if (is_idle and draft.now >= self._next_weights_at) or not groups <= owners.group_counts.keys():
            weights = self._compute_weights(members, self._select_owners())
            owners = Owners(members, weights)
            if members.group_count > 1 and weights != draft.owners.weights:
                # Members return one by one after a mass failure, and each plan is sent to all of them.
                self._next_weights_at = draft.now + self._detector.heartbeat_seconds
        draft.set_owners(owners)

    def _select_owners(self) -> set[Key]:
        """Leave out slow machines and a busy leader, unless their group has no other candidate."""
        members, candidates = self._members, self._table.candidates
        keys = {*candidates} - find_slow_machines(self._state, self._detector.online, self._update_bytes)
        if len(members) > tuning.MAX_SMALL_STUDY_MEMBER_COUNT:
            keys.discard(self._detector.key)
        owned_groups = set(map(members.get_group_index, keys))
        return keys | {key for key in candidates if members.get_group_index(key) not in owned_groups}

    def _handle_bottlenecks(self, reports: list[MergeProgress]) -> None:
        """A bottleneck is expected to need as long again as it has lagged, unless its own estimate is longer."""
        draft = self._draft
        members, owners = self._members, draft.owners
        timeout_seconds = self._detector.timeout_seconds
        grace_seconds = max(get_grace_seconds(self._state.settings), tuning.MIN_GRACE_TIMEOUTS * timeout_seconds)
        grace_seconds += self._queue_seconds
        bottlenecks = find_bottlenecks(reports)
        uploaders = find_lagging_sources(report.inputs for report in reports)
        if congested := self._list_congested_members():
            awaited = find_awaited_sources(report.inputs for report in reports)
            bottlenecks = congested
            uploaders = list(filter(awaited.get, congested))
        draft.lagging_since = {index: draft.lagging_since.get(index, draft.now) for index in (*bottlenecks, *uploaders)}
        for index in self._remove_ambiguous_uploaders(uploaders, congested):
            if draft.is_leader_delayed and members.keys[index] != self._detector.key:
                continue
            # A drop can change the scale, which restarts every upload.
            if index in draft.lagging_since and self._is_upload_too_slow(index, grace_seconds):
                self._collector.drop_slow_sites((members.keys[index],))
        delays = {
            index: draft.now - since - tuning.LAG_MARGIN_FRACTION * max(since - draft.planned_at, timeout_seconds)
            for index, since in draft.lagging_since.items()
            if index in bottlenecks
        }
        for index in self._find_slow_sole_owners(reports, congested, grace_seconds):
            if self._replace_sole_owner(index):
                return
            self._collector.drop_slow_sites(members.get_group(index % members.group_count))
            delays[index] = math.inf
        self._move_chunks(delays)
        # An owner that waits for a slow upload is not slow itself, and a move would lengthen that upload.
        if draft.owners is owners and not uploaders and not self._has_moved_last_chunks:
            self._move_last_chunks(reports)
            self._has_moved_last_chunks = draft.owners is not owners

    def _move_last_chunks(self, reports: list[MergeProgress]) -> None:
        """Spread the rest of the slower owners' chunks, for which all members would wait. Heirs hold the others."""
        members, detector = self._members, self._detector
        rate = compute_median_link_rate(detector.online.values())
        if rate and members.group_count == 1 and has_input_backups(self._state.settings, len(members)):
            percents = compute_missing_percents(report.merged_chunks for report in reports)
            delays = project_owner_delays(percents, self._update_bytes / rate)
            # The reports are up to a heartbeat interval old.
            latency_seconds = detector.heartbeat_seconds + self._min_move_seconds
            self._move_chunks({index: seconds - latency_seconds for index, seconds in delays.items()}, percents)

    def _replace_sole_owner(self, index: int) -> bool:
        """Drop only that owner's update if another listed site of its group can own the chunks."""
        draft, members, key = self._draft, self._members, self._members.keys[index]
        signers = {update.signer for update in draft.plan.updates}
        group_keys = signers.intersection(members.get_group(index % members.group_count), self._table.candidates)
        if not (replacement_keys := group_keys - self._detector.congested_keys - {key}):
            return False
        self._collector.drop_slow_sites((key,))
        if draft.phase is not Phase.SEALED or any(update.signer == key for update in draft.plan.updates):
            return False
        owner_keys = replacement_keys | {members.keys[other] for other in draft.owners.indices if other != index}
        draft.set_owners(Owners(members, self._compute_weights(members, owner_keys)))
        return True

    def _remove_ambiguous_uploaders(self, uploaders: list[int], congested: list[int]) -> list[int]:
        """With few owners in a group, a slow receiver causes the same reports as a slow uploader.

        So only a `congested` site is blamed, until the failure detector has had `LATE_TIMEOUTS` to find the slow end.
        """
        draft = self._draft
        cutoff = draft.now - tuning.LATE_TIMEOUTS * self._detector.timeout_seconds
        return [
            index
            for index in uploaders
            if index in congested or draft.lagging_since[index] < cutoff or not self._has_few_owners(index)
        ]

    def _has_few_owners(self, index: int) -> bool:
        """Return whether the reports of that member's group cannot tell which end of a transfer is slow."""
        return self._draft.owners.group_counts[index % self._members.group_count] < tuning.MIN_REPORTING_OWNER_COUNT

    def _list_congested_members(self) -> list[int]:
        """Return those in groups with few owners."""
        members = self._members
        online = self._detector.online
        indices = find_slow_ends(
            {members.indices[key]: online[key].progress.slow_links for key in online if key in members}
        )
        indices |= {members.indices[key] for key in self._detector.congested_keys if key in members}
        return list(filter(self._has_few_owners, sorted(indices)))

    def _is_upload_too_slow(self, index: int, grace_seconds: float) -> bool:
        draft = self._draft
        key = self._members.keys[index]
        announced_at = self._table.announced_at.get(key, draft.now)
        # The site gets back the upload time that a new scale has cost it, or the slowest sites would be dropped.
        lost_seconds = min(max(0, draft.rescaled_at - announced_at), self._state.settings.round_interval_seconds)
        usual_seconds = draft.lagging_since[index] - draft.planned_at
        cutoff = max(draft.deadline + lost_seconds, draft.planned_at + tuning.SLOW_UPLOAD_FACTOR * usual_seconds)
        cutoff += grace_seconds
        # An upload that is about to finish costs less time than a new reduce and gather.
        cutoff = max(cutoff, min(draft.now, cutoff) + min(grace_seconds, self._detector.timeout_seconds))
        seconds_left = 0.0
        observation = self._detector.online.get(key)
        if observation and draft.now >= announced_at + tuning.UPLOAD_OBSERVATION_GRACE_FRACTION * grace_seconds:
            seconds_left = max(0, observation.received_at + observation.progress.upload_seconds_left - draft.now)
        return draft.now + tuning.UPLOAD_ESTIMATE_DISCOUNT * seconds_left > cutoff

    def _find_slow_sole_owners(
        self, reports: list[MergeProgress], congested: list[int], grace_seconds: float
    ) -> list[int]:
        """Return the only owners of their groups that delay the merge. `_move_chunks` cannot move their chunks."""
        draft = self._draft
        now = draft.now
        indices = [i for i in draft.owners.indices if draft.owners.group_counts[i % self._members.group_count] == 1]
        is_scattering = any(find_awaited_sources(report.inputs for report in reports).values())
        self._scattered_at = now if is_scattering else max(self._scattered_at, draft.planned_at)
        # A slow leader's directives arrive late, so that every other owner seems to lag.
        is_leader_slow = self._members.indices[self._detector.key] in congested
        if (congested := [index for index in congested if index in indices]) or is_leader_slow:
            return [i for i in congested if now > max(draft.deadline, draft.lagging_since.get(i, now)) + grace_seconds]
        due_at = self._scattered_at + tuning.PARTIAL_SUM_TIME_FACTOR * (self._scattered_at - draft.planned_at)
        if not indices or now <= due_at + grace_seconds + self._detector.timeout_seconds:
            return []
        counts = count_waiting_receivers(reports)
        index = max(indices, key=lambda index: (index in draft.lagging_since, counts[index]))
        return [index] if 2 * counts[index] >= len(draft.owners.indices) else []

    def _list_sites(self) -> dict[int, Progress | None]:
        """Return the progress of the sites that upload, by member index. An offline site has none."""
        online = self._detector.online
        keys = [update.signer for update in self._draft.plan.updates]
        keys = keys or [*self._collector.mergeable, *self._table.submitting]
        return {self._members.indices[key]: online[key].progress if key in online else None for key in keys}

    def _predict_delays(self) -> dict[int, float]:
        """An upload has continued since its report, which may be a heartbeat interval old."""
        detector = self._detector
        delays = {}
        for index, seconds in predict_delays(self._list_sites()).items():
            report_age_seconds = self._draft.now - detector.online[self._members.keys[index]].received_at
            if seconds - report_age_seconds > self._min_move_seconds:
                delays[index] = seconds - report_age_seconds
        return delays

    def _move_chunks(self, delays: Mapping[int, float], missing_percents: Mapping[int, int] | None = None) -> None:
        draft, sites = self._draft, self._list_sites()
        gains = {index: seconds - self._queue_seconds for index, seconds in delays.items()}
        draft.set_owners(draft.owners.move_chunks(gains, sites, self._update_bytes, missing_percents or {}))
