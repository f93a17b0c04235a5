"""Finds a round that is at least the latest one at the time of a request.

Heartbeats cannot show that, because a partition may have held them back at the sender or at a relay. A reply is
always newer than its request. So a poll requests the members' reports, and ends when a majority of the open round has
neither accepted nor committed anything later. Of an even number, half suffice if a majority has replied. A peer without
a direct quorum delegates the poll to a reporter, which serves all waiting requests with one poll, and hedges that with
further reporters. With several groups, a direct quorum may need a slow member, so it is hedged with the leader, which
hears all members. Nothing is sent until a client asks for the latest round.
"""

import dataclasses
import math
from collections.abc import Callable

from swarmledger.consensus.proposer import VoterReport, count_blocking_members, select_ordinary_voters
from swarmledger.consensus.quorum import QuorumCounter
from swarmledger.ledger.entry import Ballot, Position
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.hedging import compute_hedge_time
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.requests import LatestRoundRequest, RoundReportRequest
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.actions import Action, Call

# A larger study still polls once per heartbeat interval.
_MAX_CALLS_PER_HEARTBEAT = 64


@dataclasses.dataclass
class Poll:
    started_at: float = 0.0
    latest_round: int | None = None
    reports: dict[Key, VoterReport] = dataclasses.field(default_factory=dict)
    calls: dict[Key, Call] = dataclasses.field(default_factory=dict)
    delegation_times: dict[Key, float] = dataclasses.field(default_factory=dict)
    """When each reporter was first asked."""


class LatestRound:
    """Runs one poll at a time. A reply counts only for the poll that requested it."""

    def __init__(
        self, detector: FailureDetector, table: StatusTable, has_route: Callable[[Key], bool], actions: list[Action]
    ) -> None:
        self._detector = detector
        self._table = table
        self._has_route = has_route
        self._actions = actions
        self._poll: Poll | None = None
        self._next_poll: Poll | None = None
        self._next_poll_at = 0.0
        self._unconstrained_ballot: tuple[Position, Ballot] | None = None
        """The latest ballot whose phase 1 has shown that no earlier vote of its instance can commit."""

    @property
    def _expected_seconds(self) -> float:
        return self._detector.heartbeat_seconds / 2 + 2 * self._detector.round_trip_seconds

    def get_deadline(self) -> float:
        return math.inf if self._poll is None and self._next_poll is None else -math.inf

    def request_poll(self) -> Poll:
        """Return a poll that has not started, because a running one may have replies from before this call."""
        self._next_poll = self._next_poll or Poll()
        return self._next_poll

    def advance_poll(self, state: StudyState, own_report: VoterReport, directive: Directive | None, now: float) -> None:
        if directive is not None and directive.is_unconstrained:
            self._unconstrained_ballot = directive.prepare.position, directive.prepare.ballot
        if self._poll is None and self._next_poll is not None and now >= self._next_poll_at:
            self._poll, self._next_poll = self._next_poll, None
            gap_seconds = self._detector.heartbeat_seconds * min(1, len(state.members) / _MAX_CALLS_PER_HEARTBEAT)
            self._poll.started_at, self._next_poll_at = now, now + gap_seconds
        if (poll := self._poll) is None:
            return
        if poll.latest_round is None and self._is_open_instance_undecided(
            state, poll.reports | {self._detector.key: own_report}
        ):
            poll.latest_round = state.round
        if poll.latest_round is not None:
            self._poll = None
        # Its replies may be outdated by then, and later requests wait for the next poll.
        elif now - poll.started_at < self._detector.timeout_seconds:
            self._send_requests(state, poll, now)
        else:
            self._poll = None

    def handle_reply(self, call: Call, reply: VoterReport | int | None) -> None:
        if (poll := self._poll) is not None and poll.calls.get(call.destination) is call:
            del poll.calls[call.destination]
            if isinstance(reply, VoterReport):
                poll.reports[call.destination] = reply
            elif reply is not None:
                poll.latest_round = reply

    def _is_open_instance_undecided(self, state: StudyState, reports: dict[Key, VoterReport]) -> bool:
        def has_later_value(report: VoterReport) -> bool:
            """An accepted entry may have been reported already, by a peer that is now unreachable."""
            if report.position != state.position or report.acceptance is None:
                return report.position > state.position
            bound = self._unconstrained_ballot
            return bound is None or bound[0] != state.position or report.acceptance.ballot >= bound[1]

        if self._table.ahead:
            return False
        earlier_reports = {key: report for key, report in reports.items() if not has_later_value(report)}
        if QuorumCounter(state, earlier_reports).has_quorum:
            return True
        if any(report.position > state.position for report in reports.values()):
            return False
        # This is the condition under which phase 1 of an ordinary ballot may ignore the other votes.
        voters = select_ordinary_voters(state, {key: report for key, report in reports.items() if key in state.members})
        earlier_count = sum(not has_later_value(report) for report in voters)
        return len(voters) >= state.members.majority and earlier_count >= count_blocking_members(state)

    def _choose_reporters(self, state: StudyState, poll: Poll, now: float) -> list[Key]:
        """All peers prefer the leader, so that they share its polls. Its next poll may be a heartbeat away.

        A peer that has just started may hear a former leader first, and knows the leader only from that one's status.
        Just after a commit, that status names no leader yet.
        """
        leaders = (status.followed_leader or state.next_leader for status in self._table.reporters.values())
        reachable_leaders = [key for key in dict.fromkeys(leaders) if key is not None and self._has_route(key)]
        reporters = dict.fromkeys([*reachable_leaders, *self._table.reporters])
        start_times = [started_at for key, started_at in poll.delegation_times.items() if key in reporters]
        new_keys = [key for key in reporters if key not in poll.delegation_times and key != self._detector.key]
        if new_keys and now > compute_hedge_time(start_times, self._expected_seconds):
            poll.delegation_times[new_keys[0]] = now
        return [key for key in poll.delegation_times if key in reporters]

    def _choose_coordinators(self, state: StudyState, poll: Poll, now: float) -> list[Key]:
        """A coordinator never hedges its direct poll, so that two polls cannot keep requesting each other."""
        coordinators = self._table.coordinators
        may_hedge = state.members.group_count > 1 and self._detector.key not in coordinators
        is_due = may_hedge and now > compute_hedge_time([poll.started_at], self._expected_seconds)
        return [key for key in coordinators if is_due and key in self._table.reporters]

    def _send_requests(self, state: StudyState, poll: Poll, now: float) -> None:
        requests: dict[Key, RoundReportRequest | LatestRoundRequest] = {}
        if self._table.counter.has_quorum:
            keys = (key for key in self._detector.online if key in state.members and key not in poll.reports)
            requests |= dict.fromkeys(keys, RoundReportRequest())
            reporters = self._choose_coordinators(state, poll, now)
        else:
            reporters = self._choose_reporters(state, poll, now)
        for key, request in (requests | dict.fromkeys(reporters, LatestRoundRequest())).items():
            if key != self._detector.key and (key not in poll.calls or poll.calls[key].request != request):
                poll.calls[key] = Call(key, request)
                self._actions.append(poll.calls[key])
