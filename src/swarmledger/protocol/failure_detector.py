"""Which peers are online, judged from their heartbeats. Timeouts affect progress, never safety.

A peer is offline while one of these holds:

| State | Evidence | Delay |
|---|---|---|
| Expired | No heartbeat and no route, or a closed link that stays closed | The failure timeout, or a third of it |
| Silent | No byte arrives from it at most of its group | Two heartbeats, or 2 s while a round closes (`pings.py`) |
| Disconnected | Most of its group reports a closed link to it | Up to one tick |
| Late | Its heartbeats arrive, but queue up on a link that cannot carry them | Three failure timeouts |
| Stalled | Its disk completes no write (`peer/disk_watchdog.py`), and most disks are far faster | The failure timeout |

A peer that is only stalled still relays if no other neighbor can.

These are the other terms for a slow peer, here and in `planning/`:

| Term | Meaning | Effect |
|---|---|---|
| Suspected | Offline, but not expired | It does not lead, own chunks or relay, unless there is no quorum without it |
| Overdue | Its heartbeat is two intervals old, its link has closed, or it is stalled | It is examined further |
| Delayed | Its heartbeats are half a timeout old, or its link cannot carry chunks | It neither relays nor is relayed |
| Congested | Its own link delays all heartbeats to it | It is delayed, and resigns if it leads |
| Reported | Some peer reports it as silent or disconnected | A failover does not wait for it |
| Lagging | Most receivers lack its chunks, but have those of the others | Its chunks move, or its update is dropped |
| Bottleneck | Lagging in the first stage of the merge in which any member lags | Its chunks move |
"""

import itertools
import math
import statistics
from collections.abc import Callable, Collection, Mapping

import msgspec

from swarmledger import tuning
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.failure_reports import FailureReports, is_disconnection_reported
from swarmledger.protocol.messages import Heartbeat
from swarmledger.protocol.pings import LinkActivity, PingMonitor
from swarmledger.protocol.reports import LeaderFailure, Progress, Status
from swarmledger.protocol.senders import Sender

_MIN_CONGESTION_SECONDS = tuning.MAX_HEARTBEAT_SECONDS / 4
# The least time between two reviews that a silence causes, in ticks. It bounds the work after a mass failure.
_MIN_REVIEW_GAP_TICKS = 1 / 4
# In failure timeouts. By then the leader has expired the member by itself.
_DISCONNECTION_REPORT_TIMEOUTS = 2


class Observation(msgspec.Struct, frozen=True, gc=False):
    """A peer's newest heartbeat, and the report that it contains or refers to."""

    heartbeat: Heartbeat
    status: Status
    progress: Progress
    received_at: float

    @property
    def process_id(self) -> bytes:
        return self.heartbeat.process_id


def _find_stalled_keys(observed: Mapping[Key, Observation]) -> set[Key]:
    """Return the members with a stalled disk, except those whose delay most members share."""
    keys = {key for key, seen in observed.items() if seen.status.is_disk_stalled}
    if not keys:
        return keys
    median_seconds = statistics.median_low(seen.progress.disk_delay_seconds for seen in observed.values())
    min_seconds = tuning.STALLED_DISK_DELAY_FACTOR * median_seconds
    return {key for key in keys if observed[key].progress.disk_delay_seconds >= min_seconds}


class FailureDetector:
    """`online` is `observations` without `suspected_keys`. Both include this peer, learners and leavers."""

    def __init__(self, key: Key, has_quorum: Callable[[Mapping[Key, Observation]], bool]) -> None:
        self.key = key
        self.online: dict[Key, Observation] = {}
        self.observations: dict[Key, Observation] = {}
        self.suspected_keys: set[Key] = set()
        self.unreachable_keys: set[Key] = set()
        """`suspected_keys` without those that are suspected only for their disks, which relaying does not need."""
        self.delayed_keys: set[Key] = set()
        """The peers on slow routes, which should neither relay nor be relayed."""
        self.link_delay_seconds = 0.0
        """The queueing delay that all heartbeats to this peer share, and which is therefore that of its own link."""
        self.congested_keys: set[Key] = set()
        """The members whose `link_delay_seconds` is far above that of most others. This peer may be among them."""
        self.silent_members: tuple[int, ...] = ()
        """The member indices that this peer reports: its silent neighbors, and a silent or delayed leader."""
        self.disconnected_members: tuple[int, ...] = ()
        """The members of this peer's group whose links have closed."""
        self.leader_failure: LeaderFailure | None = None
        """With several groups, set while this peer suspects the leader. Most members have no link to it."""
        self.pings = PingMonitor()
        self.is_failure_unconfirmed = False
        """With several groups, whether several peers report a member that is still online."""
        self.reported_keys: set[Key] = set()
        """The members that any peer reports. A relay may still list them, but a failover should not wait for them."""
        self.version = 0
        """Increases when a peer's status changes, or when it goes online or offline."""
        self.report_version = 0
        """Increases with `version`, and when a peer's progress changes."""
        self.next_review_at = -math.inf
        """Until then `update_peers` changes nothing, unless a link changes."""
        self.next_silence_at = math.inf
        """When `update_peers` can next find or confirm a silence. Unlike `next_review_at`, it waits for no tick."""
        self.heartbeat_seconds = tuning.MAX_HEARTBEAT_SECONDS
        self.timeout_seconds = tuning.MIN_FAILURE_TIMEOUT_SECONDS
        self.round_trip_seconds = 0.0
        self.lag_seconds = 0.0
        """The recent lag of the event loop. If this machine is overloaded, its neighbors may be too."""
        self.slow_disk_reported_at = -math.inf
        """When an online peer last reported a stalled disk, or a longer wait for its disk than before."""
        self._has_quorum = has_quorum
        self._senders: dict[Key, Sender] = {}
        self._change_versions: dict[Key, int] = {}
        self._slack_seconds = 0.0
        self._reviewed_at = -math.inf

    @property
    def tick_seconds(self) -> float:
        return self.heartbeat_seconds / 4

    def list_changed_keys(self, version: int) -> list[Key]:
        """Return the peers that changed since `self.version` was `version`, in time proportional to their number."""
        changes = itertools.takewhile(lambda item: item[1] > version, reversed(self._change_versions.items()))
        return [key for key, _ in changes]

    def is_timely(self, key: Key, now: float) -> bool:
        """Return whether the peer's next heartbeat is less than half a timeout overdue."""
        return self._get_age_seconds(key, now - self.heartbeat_seconds) <= self.timeout_seconds / 2

    def is_own_disk_suspect(self, members: MemberSet) -> bool:
        """Return whether this peer would suspect another member with its own disk's delay."""
        if (own := self.observations.get(self.key)) is None or not own.status.is_disk_stalled:
            return False
        observed = {key: observation for key, observation in self.observations.items() if key in members}
        keys = _find_stalled_keys(observed) | (self.suspected_keys & observed.keys())
        return self.key in keys and self._can_suspect(members, observed, keys)

    def encode_heard_columns(self, members: MemberSet) -> bytes:
        keys = members.get_group(members.get_group_index(self.key))
        failed_indices = {*self.silent_members, *self.disconnected_members}
        return bytes([key in self.online and members.indices[key] not in failed_indices for key in keys])

    def is_heard_by_group(self, members: MemberSet, key: Key, min_fraction: float = 0.5) -> bool:
        """Return whether over `min_fraction` of the online members of its group hear `key`, with or without a route."""
        column, group_index = divmod(members.indices[key], members.group_count)
        reports = filter(None, map(self.online.get, members.get_group(group_index)))
        flags = [any(seen.progress.heard_columns[column : column + 1]) for seen in reports]
        return sum(flags) > min_fraction * len(flags)

    def find_report(self, key: Key, heartbeat: Heartbeat) -> tuple[Status, Progress] | None:
        """Return the report of `heartbeat`, or None if it omits one that this peer lacks."""
        if heartbeat.status is not None and heartbeat.progress is not None:
            return heartbeat.status, heartbeat.progress
        seen = self.observations.get(key)
        if seen is None or seen.heartbeat.report_id != heartbeat.report_id:
            return None
        return (seen.status, seen.progress) if seen.heartbeat.process_id == heartbeat.process_id else None

    def record_heartbeat(self, key: Key, heartbeat: Heartbeat, status: Status, progress: Progress, now: float) -> bool:
        """Return whether the status of an online peer changed."""
        previous, sender = self.observations.get(key), self._senders.get(key)
        if sender is None or sender.process_id != heartbeat.process_id:
            previous, sender = None, Sender(heartbeat.process_id, now)
            self._senders[key] = sender
        if previous is not None:
            if heartbeat.counter < previous.heartbeat.counter:
                return False
            sender.record_gap(status.committed_round - previous.status.committed_round, previous.received_at, now)
        sender.record_arrival(heartbeat.sent_at, now, is_idle=heartbeat.is_idle)
        self.observations[key] = observation = Observation(heartbeat, status, progress, now)
        if key in self.suspected_keys:
            return False
        self.online[key] = observation
        if heartbeat.link_delay_seconds > _MIN_CONGESTION_SECONDS:
            self.next_review_at = -math.inf
        if status.is_disk_stalled or (previous and progress.disk_delay_seconds > previous.progress.disk_delay_seconds):
            self.slow_disk_reported_at = now
        if previous is not None and previous.status == status:
            if previous.progress != progress:
                self._record_report_change()
            return False
        if previous is not None:
            awaits_reports = self.silent_members or self.is_failure_unconfirmed
            is_silence_reported = awaits_reports and previous.status.silent_members != status.silent_members
            has_leader_failed = status.leader_failure not in (None, previous.status.leader_failure, self.leader_failure)
            is_closure_reported = previous.status.disconnected_members != status.disconnected_members
            if is_silence_reported or has_leader_failed or is_closure_reported:
                self._schedule_silence_review(now)
        self._record_change(key)
        return True

    def record_closed_link(self, key: Key, now: float) -> None:
        if sender := self._senders.get(key):
            sender.link_closed_at = min(sender.link_closed_at, now)
            self._schedule_silence_review(now)
            self.next_review_at = -math.inf

    def record_refused_connection(self, key: Key, now: float) -> bool:
        """Return whether a review is due."""
        if is_first := key in self._senders and self._senders[key].record_refused_connection():
            self.record_closed_link(key, now)
        return is_first

    def excuse_idle_peers(self, now: float) -> None:
        """Treat each idle peer's heartbeat as repeated, up to the time at which a sleeping peer sends its next one."""
        for key, seen in self.observations.items():
            sender = self._senders[key]
            if sender.idle_at is not None and key != self.key:
                repeated_at = min(now, sender.idle_at + tuning.IDLE_HEARTBEAT_FACTOR * self.heartbeat_seconds)
                if (seconds := repeated_at - seen.received_at) > self.tick_seconds:
                    heartbeat = msgspec.structs.replace(
                        seen.heartbeat,
                        sent_at=seen.heartbeat.sent_at + seconds,
                        seconds_to_deadline=seen.heartbeat.seconds_to_deadline - seconds,
                        wall_time_seconds=seen.heartbeat.wall_time_seconds + round(seconds),
                    )
                    self.observations[key] = Observation(heartbeat, seen.status, seen.progress, repeated_at)
                    sender.heard_at = max(sender.heard_at, repeated_at)
                    if key in self.online:
                        self.online[key] = self.observations[key]

    def are_peers_idle(self, now: float) -> bool:
        """Return whether every other observed peer is idle, and none is overdue."""
        times = self._compute_overdue_times()
        return all(now < overdue_at and self.observations[key].heartbeat.is_idle for key, overdue_at in times.items())

    def expire_peers(self) -> None:
        """Count every other peer as offline until its next heartbeat."""
        for key in sorted(self.observations.keys() - {self.key}):
            del self.observations[key]
            self._update_online(key)

    def take_probe_keys(self, now: float) -> list[Key]:
        """Return the delayed peers that are due for a request. A clock that runs slow looks like a delay too."""
        keys: list[Key] = []
        if now < self.next_review_at:
            return keys
        for key, observation in self.observations.items():
            sender, delay_seconds = self._senders[key], self._get_age_seconds(key, observation.received_at)
            if delay_seconds > self.timeout_seconds / 2 and now > sender.probed_at + self.timeout_seconds:
                sender.probed_at = now
                keys.append(key)
        return keys

    def record_probe_reply(self, key: Key, round_trip_seconds: float) -> None:
        """A fast reply proves that the link has no queue, so the newest heartbeat becomes the baseline."""
        if round_trip_seconds < self.timeout_seconds / 2 and (observation := self.observations.get(key)):
            self._senders[key].clock_offset_seconds = observation.received_at - observation.heartbeat.sent_at

    def update_timeouts(self, state: StudyState, round_trip_seconds: float, lag_seconds: float, now: float) -> None:
        """Call once per tick. `lag_seconds` is how late that tick was."""
        members, interval_seconds = state.members, state.settings.round_interval_seconds
        neighbor_count = len(members) // members.group_count + members.group_count
        self.heartbeat_seconds = max(
            min(max(interval_seconds, tuning.MAX_HEARTBEAT_SECONDS) / 4, tuning.MAX_HEARTBEAT_SECONDS),
            # Studies with several groups run many peers on each machine, so each peer gets half of the budget.
            neighbor_count * min(2, members.group_count) / tuning.NEIGHBOR_HEARTBEATS_PER_SECOND,
            len(members) / tuning.LEADER_HEARTBEATS_PER_SECOND,
        )
        base_seconds = max(tuning.MIN_FAILURE_TIMEOUT_SECONDS, tuning.HEARTBEATS_PER_TIMEOUT * self.heartbeat_seconds)
        # One stall, however long, raises the timeout by half at most. Only sustained lag raises it further.
        scheduled_seconds = min(max(0.0, now - lag_seconds - self._reviewed_at), self.heartbeat_seconds)
        decayed_seconds = self.lag_seconds * 0.5 ** (scheduled_seconds / base_seconds)
        self.lag_seconds = min(max(lag_seconds, decayed_seconds), decayed_seconds + base_seconds / 6, base_seconds)
        self.round_trip_seconds = round_trip_seconds
        self._slack_seconds = min(4 * round_trip_seconds, base_seconds) + 3 * self.lag_seconds
        self.timeout_seconds = base_seconds + self._slack_seconds
        for key in self.observations:
            self._senders[key].heard_at += lag_seconds
        self.pings.postpone_expiries(lag_seconds)

    def postpone_review(self, now: float) -> None:
        """Move `next_review_at` past the heartbeats since the last review, if it found nothing and they were timely."""
        times = self._compute_overdue_times()
        delays = (self._get_age_seconds(key, self.observations[key].received_at) for key in times)
        is_steady = self._reviewed_at < self.next_review_at and self.next_silence_at == math.inf
        is_steady &= self.lag_seconds < self.tick_seconds and self.link_delay_seconds <= _MIN_CONGESTION_SECONDS
        is_steady &= any(seconds <= _MIN_CONGESTION_SECONDS for seconds in delays)
        self.next_review_at = min(times.values()) if is_steady else -math.inf
        self._reviewed_at = now

    def update_peers(
        self, state: StudyState, links: Mapping[Key, LinkActivity], now: float, *, is_round_closing: bool = False
    ) -> None:
        """Expire, suspect and readmit peers. Call once per tick, and then ping `pings.due_keys`."""
        members, silent_keys = state.members, set()
        self._reviewed_at = now
        self.next_silence_at = math.inf
        overdue_times = self._compute_overdue_times()
        overdue_keys = [key for key, overdue_at in overdue_times.items() if overdue_at < now]
        live_links = {key: link for key, link in links.items() if now - link.last_received_at < self.timeout_seconds}
        for key in overdue_keys:
            if self._is_expired(key, key in links, live_links, now):
                del self.observations[key]
                self._update_online(key)
            elif key in members:
                # A late member is timely again below one timeout, so that it does not alternate between both states.
                sender = self._senders[key]
                timeout_count = 1 if sender.is_late else tuning.LATE_TIMEOUTS
                sender.is_late = self._get_age_seconds(key, now) > timeout_count * self.timeout_seconds
                if now > (silent_at := self._compute_silence_time(sender, links.get(key))):
                    silent_keys.add(key)
                else:
                    self._schedule_silence_review(silent_at)
        silent_keys |= self._update_pings(members, links, now, is_round_closing=is_round_closing)
        max_delay_seconds = self._update_congested_keys(members, links)
        self._update_delayed_keys(self.observations.keys() & overdue_keys, links, now)
        own_group, late_keys = members.get_group_index(self.key), silent_keys | self.delayed_keys
        leader_keys = {key for key in late_keys if key in members and self.observations[key].status.led_ballot}
        neighbor_keys = {key for key in silent_keys if key in links or members.get_group_index(key) == own_group}
        self.silent_members = tuple(sorted(members.indices[key] for key in leader_keys | neighbor_keys))
        if len(members) > tuning.MAX_PENDING_CONNECTIONS:
            # A delayed peer is dialed directly, and a handshake with every member would overload the leader further.
            self.delayed_keys -= leader_keys - links.keys()
        self._update_disconnected_members(state, links, now)
        confirmed_keys = self._evaluate_reports(state, silent_keys, overdue_keys, links)
        self.reported_keys |= neighbor_keys
        # A column may have too few live members to confirm a silence, so the silence alone stops the relaying.
        self.delayed_keys |= {key for key in neighbor_keys if members.get_group_index(key) != own_group}
        # A lag that exceeds a tick is sampled in every tick, so that the timeouts follow it.
        # A long delay can turn into congestion when the other members' delays fall.
        is_timely = self.lag_seconds < self.tick_seconds and max_delay_seconds <= _MIN_CONGESTION_SECONDS
        is_steady = is_timely and not self.suspected_keys
        self.next_review_at = min(overdue_times.values(), default=math.inf) if is_steady else -math.inf
        if not (overdue_keys or confirmed_keys or self.suspected_keys):
            return
        suspected_keys = self._find_suspected_keys(state.members, confirmed_keys)
        changed_keys, self.suspected_keys = suspected_keys ^ self.suspected_keys, suspected_keys
        self.unreachable_keys = {key for key in suspected_keys if key in confirmed_keys or self._senders[key].is_late}
        for key in sorted(changed_keys):
            self._update_online(key)

    def _update_pings(
        self, members: MemberSet, links: Mapping[Key, LinkActivity], now: float, *, is_round_closing: bool
    ) -> set[Key]:
        """Return the members that have not answered. An overloaded peer sends no pings, which would gain little."""
        is_active = is_round_closing and self.heartbeat_seconds >= max(tuning.MAX_HEARTBEAT_SECONDS, self.lag_seconds)
        keys = self.pings.update_pings(links, self._slack_seconds, now, is_active=is_active)
        self._schedule_silence_review(self.pings.next_review_at)
        # A heartbeat through a relay shows that only the link has stalled.
        heard_before = now - tuning.MIN_FAILURE_TIMEOUT_SECONDS
        observed_keys = (key for key in keys if key in members and key in self.observations)
        return {key for key in observed_keys if self.observations[key].received_at < heard_before}

    def _evaluate_reports(
        self, state: StudyState, silent_keys: set[Key], overdue_keys: Collection[Key], links: Collection[Key]
    ) -> set[Key]:
        """Return the members whose failure a majority of a group confirms."""
        others = self.observations.copy()
        others.pop(self.key, None)
        statuses = [seen.status for key, seen in others.items() if key not in silent_keys]
        reports = FailureReports(state, statuses, self.disconnected_members)
        self.reported_keys = reports.find_reported_keys(1)
        keys = (silent_keys & reports.find_silent_keys(own_count=1)) | reports.find_disconnected_keys()
        self.leader_failure = None
        if state.members.group_count == 1:
            self.is_failure_unconfirmed = False
            return keys & others.keys()
        # Relayed heartbeats have long gaps, so this peer does not wait for a silence of its own. A leader is an
        # exception, because members also report one that is only delayed.
        for key in reports.find_silent_keys(own_count=0) & others.keys():
            if not others[key].status.led_ballot or (key in overdue_keys and key not in links):
                keys.add(key)
        for key, seen in others.items():
            if (ballot := seen.status.led_ballot) is not None:
                last_heard = LeaderFailure(ballot, seen.heartbeat.counter)
                if failure := reports.find_leader_failure(last_heard) or (last_heard if key in keys else None):
                    self.leader_failure = failure
                    keys.add(key)
        self.is_failure_unconfirmed = not (reports.find_reported_keys(2) - keys).isdisjoint(self.online)
        return keys & others.keys()

    def _update_disconnected_members(self, state: StudyState, links: Collection[Key], now: float) -> None:
        """A refused connection or another report ends the time to reconnect. The next heartbeat ends the report."""
        reconnect_seconds = _MIN_REVIEW_GAP_TICKS * self.tick_seconds + tuning.MIN_REDIAL_SECONDS + self._slack_seconds
        members, indices = state.members, []
        for key in members.get_group(members.get_group_index(self.key)):
            if key not in links and (sender := self._senders.get(key)) and sender.link_closed_at < math.inf:
                report_at = sender.link_closed_at + reconnect_seconds
                statuses = (seen.status for seen in self.online.values())
                if now < report_at and not (
                    sender.is_connection_refused or is_disconnection_reported(state, statuses, key)
                ):
                    self._schedule_silence_review(report_at)
                elif now < (ends_at := report_at + _DISCONNECTION_REPORT_TIMEOUTS * self.timeout_seconds):
                    self._schedule_silence_review(ends_at)
                    indices.append(members.indices[key])
        self.disconnected_members = tuple(indices)

    def _compute_overdue_times(self) -> dict[Key, float]:
        """Return from when each other peer may be expired, silent, late, stalled or delayed."""
        max_age_seconds = 2 * self.heartbeat_seconds
        times = {}
        for key, observation in self.observations.items():
            sender = self._senders[key]
            if sender.is_late or observation.status.is_disk_stalled or sender.link_closed_at < math.inf:
                times[key] = -math.inf
            else:
                times[key] = observation.heartbeat.sent_at + sender.clock_offset_seconds + max_age_seconds
        times.pop(self.key, None)
        return times

    def _schedule_silence_review(self, review_at: float) -> None:
        earliest_at = self._reviewed_at + _MIN_REVIEW_GAP_TICKS * self.tick_seconds
        self.next_silence_at = min(self.next_silence_at, max(review_at, earliest_at))

    def _is_expired(self, key: Key, has_link: bool, live_links: Mapping[Key, LinkActivity], now: float) -> bool:
        if key in live_links and live_links[key].is_receiving_frame:
            return False
        # A closed link is stronger evidence than silence, but the peer gets time to reconnect or to use a relay.
        if not has_link and now - self._senders[key].link_closed_at > self.timeout_seconds / 3:
            return True
        timeout_count = (now - self.observations[key].received_at) / self.timeout_seconds
        if not 1 < timeout_count <= 2:
            return timeout_count > 2
        # If one connection stalls, the peer needs a second timeout to notice that and to switch to a relay.
        return not has_link or not (key in live_links or any(key in link.neighbors for link in live_links.values()))

    def _get_age_seconds(self, key: Key, now: float) -> float:
        return now - self.observations[key].heartbeat.sent_at - self._senders[key].clock_offset_seconds

    def _update_congested_keys(self, members: MemberSet, links: Collection[Key]) -> float:
        """Return the longest delay that a member reports."""
        observations, senders, indices = self.observations, self._senders, members.indices
        observed = {key: observations[key] for key in (*links, self.key) if key in observations}
        ages = [
            seen.received_at - seen.heartbeat.sent_at - senders[key].clock_offset_seconds
            for key, seen in observed.items()
            if key != self.key
        ]
        self.link_delay_seconds = max(0.0, min(ages) - 3 * self.lag_seconds) if len(ages) > 1 else 0.0
        delays = {key: seen.heartbeat.link_delay_seconds for key, seen in observed.items() if key in indices}
        max_seconds = _MIN_CONGESTION_SECONDS + 4 * statistics.median_low(delays.values() or [0.0])
        self.congested_keys = {key for key, seconds in delays.items() if seconds > max_seconds}
        return max(delays.values(), default=0.0)

    def _update_delayed_keys(self, overdue_keys: Collection[Key], links: Collection[Key], now: float) -> None:
        """If many peers are delayed, the cause is this peer, which would then dial every member."""
        observations = self.observations
        keys = {
            key
            for key in overdue_keys
            # Only a neighbor keeps sending heartbeats, so only its next one can be overdue.
            if not self.is_timely(key, now if key in links else observations[key].received_at + self.heartbeat_seconds)
        }
        self.delayed_keys = keys if len(keys) <= max(1, len(links) // 4) else set()
        # An idle slow link carries timely heartbeats, but no chunks.
        for key in self.observations.keys() & links:
            status = self.observations[key].status
            if key in self.congested_keys or status.is_link_too_slow or status.model_round < status.committed_round - 1:
                self.delayed_keys.add(key)

    def _compute_silence_time(self, sender: Sender, link: LinkActivity | None) -> float:
        """Return when the silence is twice as long as the sender's recent gaps, which a busy link lengthens."""
        if link is not None:
            sender.heard_at = max(sender.heard_at, link.last_received_at)
        gap_seconds = max(self.heartbeat_seconds, sender.longest_gap_seconds - self.tick_seconds)
        return sender.heard_at + max(2 * gap_seconds, tuning.MIN_FAILURE_TIMEOUT_SECONDS) + self._slack_seconds

    def _find_suspected_keys(self, members: MemberSet, confirmed_keys: set[Key]) -> set[Key]:
        observed = {key: observation for key, observation in self.observations.items() if key in members}
        keys = {key for key in observed if self._senders[key].is_late} | confirmed_keys
        keys |= _find_stalled_keys(observed) - {self.key}
        if keys and not self._can_suspect(members, observed, keys):
            keys = set()
        return keys | {key for key in self.suspected_keys - observed.keys() if self._senders[key].is_late}

    def _can_suspect(self, members: MemberSet, observed: Mapping[Key, Observation], keys: set[Key]) -> bool:
        """If half of the members look faulty, the cause is probably this peer's own link or machine."""
        others = {key: observation for key, observation in observed.items() if key not in keys}
        if len(keys) >= len(others):
            return False
        # With several groups, only a leader or a candidate must hear a quorum.
        own = self.observations.get(self.key)
        if members.group_count > 1 and not (own and (own.status.led_ballot or own.status.is_candidate)):
            return True
        return self._has_quorum(others) or not self._has_quorum(observed)

    def _update_online(self, key: Key) -> None:
        if key in self.observations and key not in self.suspected_keys:
            self.online[key] = self.observations[key]
        else:
            self.online.pop(key, None)
        self._record_change(key)

    def _record_report_change(self) -> None:
        self.report_version += 1
        self.next_review_at = -math.inf

    def _record_change(self, key: Key) -> None:
        self._record_report_change()
        self.version += 1
        self._change_versions.pop(key, None)
        self._change_versions[key] = self.version
