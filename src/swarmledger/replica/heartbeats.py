"""Who gets this peer's heartbeats: its group, its neighbors and the leader, and from a leader or candidate everyone.

A heartbeat carries the *report*, which is the status and the progress, only to a peer that was not sent that report
before. A peer that has lost it answers with a `ReportRequest`. Only coordinators get the progress of the transfers.

Periodic heartbeats leave at multiples of the interval on the wall clock. A peer then receives those of its neighbors
together and wakes once for them. Clocks that disagree cost only that gain. See journal/idle-peers.md.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmledger import tuning
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import Directive, Heartbeat, LeaverNotice
from swarmledger.protocol.reports import Progress, Status
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.actions import Action, Environment, Send

# In heartbeat intervals. A timer that fires slightly before a multiple of the interval must not cause two heartbeats.
_MIN_BROADCAST_GAP_INTERVALS = 1 / 8


class _Report(NamedTuple):
    report_id: int
    status: Status
    progress: Progress


class Heartbeats:
    """Sends every heartbeat interval, and a change at once to the peers that act on it."""

    def __init__(
        self,
        history: History,
        table: StatusTable,
        environment: Environment,
        is_participant: Callable[[Key], bool],
        actions: list[Action],
    ) -> None:
        self._requesters: dict[Key, None] = {}
        self._history = history
        self._table = table
        self._environment = environment
        self._is_participant = is_participant
        self._actions = actions
        self._status: Status | None = None
        self.next_broadcast_at = 0.0
        self.interval_factor = 1
        """Above 1 while this peer sleeps."""
        self._coordinators: list[Key] = []
        self._reports: dict[bool, _Report] = {}
        """The newest report for coordinators (True), and that for the other peers."""
        self._report_count = 0
        self._sent_report_ids: dict[Key, int] = {}

    def request_report(self, key: Key) -> None:
        """Make the next step send `key` a complete heartbeat."""
        self._requesters[key] = None
        self._sent_report_ids.pop(key, None)

    def is_due(self, status: Status, expected_leader: Key, now: float) -> bool:
        """Return False only if `send_heartbeat` would send nothing."""
        has_new_receiver = self._requesters or self._list_coordinators(expected_leader) != self._coordinators
        return bool(has_new_receiver) or now >= self.next_broadcast_at or status != self._status

    def send_heartbeat(
        self,
        heartbeat: Heartbeat,
        status: Status,
        progress: Progress,
        expected_leader: Key,
        directive: Directive | None,
    ) -> None:
        now = heartbeat.sent_at
        detector, members, linked_keys = (
            self._table.detector,
            self._history.state.members,
            self._environment.get_linked_keys(),
        )
        previous, self._status = self._status, status
        coordinators = self._list_coordinators(expected_leader)
        destinations = [*self._requesters, *(key for key in coordinators if key not in self._coordinators)]
        self._coordinators, self._requesters = coordinators, {}
        if previous is None or now >= self.next_broadcast_at or _get_role(status) != _get_role(previous):
            self.next_broadcast_at = now + self._compute_broadcast_delay()
            destinations += [*coordinators, *members.get_group(members.get_group_index(detector.key)), *linked_keys]
            if status.is_coordinator or (previous is not None and previous.is_coordinator):
                destinations += [*self._list_reachable_members(), *detector.online]
        elif status != previous:
            destinations += coordinators
            if _get_advertised_data(status) != _get_advertised_data(previous):
                owner_weights = (directive or self._history.state).owner_weights
                destinations += self._list_affected_members(status, previous, owner_weights)
                destinations += [key for key in linked_keys if key not in members.indices]
        keys = dict.fromkeys(destinations)
        unauthorized_keys = {key for key in keys if key not in members.indices and not self._is_participant(key)}
        participants = [key for key in keys if key not in unauthorized_keys]
        if self._history.has_left(detector.key) and not self._is_participant(detector.key):
            # A former member serves no entry to a learner, which would count it as a usable relay for its heartbeats.
            participants = [key for key in participants if key in members.indices or key in coordinators]
        if readers := [key for key in participants if key in coordinators]:
            self._send_report(readers, heartbeat, self._update_report(status, progress, is_for_coordinators=True))
        if others := [key for key in participants if key not in coordinators]:
            report = self._update_report(status, _remove_transfer_progress(progress), is_for_coordinators=False)
            self._send_report(others, heartbeat, report)
        if leavers := sorted(filter(self._history.has_left, unauthorized_keys)):
            # A removal by a closing entry needs the same confirmation as one in a running study.
            is_final = self._history.state.is_finished and not self._history.state.closing_entry_count
            is_current = is_final or (status.is_recovered and status.has_quorum)
            is_prepared = bool(
                directive and directive.is_unconstrained and directive.prepare.position[0] > status.committed_round
            )
            notice = LeaverNotice(
                status.committed_round, is_current and detector.key in members, status.voter.position[1], is_prepared
            )
            self._actions.append(Send(leavers, notice))

    def _list_affected_members(self, status: Status, previous: Status, owner_weights: bytes) -> Sequence[Key]:
        """Return the members of this peer's group that get a change of its advertised data at once.

        In a large study, a new model or merge result waits for the periodic heartbeat, because only a peer whose owner
        has failed asks the other holders.
        """
        state = self._history.state
        members = state.members
        group = members.get_group(members.get_group_index(self._table.detector.key))
        has_new_failure = _get_failure_reports(status) != _get_failure_reports(previous)
        if has_new_failure or len(members) <= tuning.MAX_SMALL_STUDY_MEMBER_COUNT:
            return group
        if status.announcement in (None, previous.announcement):
            return ()
        # Every member pulls its shares of a masked update's seeds.
        return [key for key in group if state.settings.secure_aggregation or owner_weights[members.indices[key]]]

    def _list_reachable_members(self) -> Sequence[Key]:
        """In a large study, leave out the members that their groups do not hear. A message without a route dials.

        Those dials would all succeed when the members return, and each would then get its own copy of every directive.
        """
        detector = self._table.detector
        members = self._history.state.members
        if len(members) <= tuning.MAX_PENDING_CONNECTIONS:
            return members.keys
        reporting_groups = {members.get_group_index(key) for key in detector.online if key in members}
        return [
            key
            for key in members.keys
            if key in detector.online
            or self._environment.has_route(key)
            or members.get_group_index(key) not in reporting_groups
            or detector.is_heard_by_group(members, key)
        ]

    def _compute_broadcast_delay(self) -> float:
        """The lag lengthens the delay, because on an overloaded machine heartbeats take time from the round."""
        detector = self._table.detector
        interval_seconds = self.interval_factor * detector.heartbeat_seconds
        min_seconds = max(_MIN_BROADCAST_GAP_INTERVALS * interval_seconds, detector.lag_seconds)
        return min_seconds + -(self._environment.get_wall_time() + min_seconds) % interval_seconds

    def _update_report(self, status: Status, progress: Progress, *, is_for_coordinators: bool) -> _Report:
        report = self._reports.get(is_for_coordinators)
        if report is None or report.status != status or report.progress != progress:
            self._report_count += 1
            report = self._reports[is_for_coordinators] = _Report(self._report_count, status, progress)
        return report

    def _send_report(self, keys: list[Key], heartbeat: Heartbeat, report: _Report) -> None:
        sent_ids = self._sent_report_ids
        heartbeat = replace(heartbeat, report_id=report.report_id)
        if holders := [key for key in keys if sent_ids.get(key) == report.report_id]:
            self._actions.append(Send(holders, heartbeat))
        if len(holders) < len(keys):
            new_keys = [key for key in keys if sent_ids.get(key) != report.report_id]
            sent_ids.update(dict.fromkeys(new_keys, report.report_id))
            self._actions.append(Send(new_keys, replace(heartbeat, status=report.status, progress=report.progress)))

    def _list_coordinators(self, expected_leader: Key) -> list[Key]:
        return list(self._table.coordinators) or [expected_leader]


def _remove_transfer_progress(progress: Progress) -> Progress:
    """Reset the fields that change throughout a round, and that only a leader reads."""
    return replace(
        progress,
        upload_remaining_fraction=0.0,
        upload_seconds_left=0.0,
        processed_chunk_count=0,
        merge=None,
        slow_links=(),
        directive_version=None,
    )


def _get_role(status: Status) -> object:
    """Return the part of a coordinator's status whose change all members need at once."""
    return (
        (status.is_candidate, status.led_ballot, status.has_quorum, status.nominee) if status.is_coordinator else None
    )


def _get_advertised_data(status: Status) -> object:
    """Return the part of a status whose change the group needs at once."""
    return status.announcement, status.model_round, status.merge_result, _get_failure_reports(status)


def _get_failure_reports(status: Status) -> object:
    return status.silent_members, status.disconnected_members
