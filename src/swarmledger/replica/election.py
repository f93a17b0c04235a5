"""Follows the live leader, or campaigns and leads when there is none."""

import itertools
import logging
import math
from collections.abc import Callable

from swarmledger import tuning
from swarmledger.consensus.acceptor import Prepare
from swarmledger.consensus.election import is_campaign_turn, rotate_members, wins_pre_vote
from swarmledger.consensus.proposer import count_reboot_quorum, create_ballot
from swarmledger.ledger.entry import Ballot
from swarmledger.ledger.governance import SetFormatVersion
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import Committed
from swarmledger.ledger.signing import Key
from swarmledger.protocol.changes import select_changes
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.actions import Environment
from swarmledger.replica.directives import expand_directive
from swarmledger.replica.leader import Leader
from swarmledger.replica.overdue import OverdueMonitor
from swarmledger.replica.quorum import Quorum
from swarmledger.replica.voter import Voter

logger = logging.getLogger(__name__)


class Election:
    """The only writer of `directive`, which is that of `leadership` while this peer leads."""

    def __init__(
        self,
        history: History,
        table: StatusTable,
        quorum: Quorum,
        voter: Voter,
        environment: Environment,
        create_leader: Callable[[Prepare, float], Leader],
    ) -> None:
        self.is_candidate = False
        self.overdue = OverdueMonitor(history, table.detector)
        self._key = table.detector.key
        self._history = history
        self._table = table
        self._detector = table.detector
        self._quorum = quorum
        self._voter = voter
        self._environment = environment
        self._create_leader = create_leader
        self.open_round(quorum.started_at)

    @property
    def led_ballot(self) -> Ballot | None:
        return self.leadership.prepare.ballot if self.leadership else None

    @property
    def expected_leader(self) -> Key:
        return self.leader or self._first_candidate

    @property
    def _is_disk_unusable(self) -> bool:
        """With several groups, a follower may hear too few healthy members to suspect a leader with a stalled disk."""
        has_failed = (own := self._detector.online.get(self._key)) is not None and own.status.has_disk_failed
        return has_failed or self._detector.is_own_disk_suspect(self._history.state.members)

    def get_deadline(self) -> float:
        """A follower of a live leader has one timer. Turns and a leader's plan depend on the time throughout."""
        return self.overdue.next_review_at if self.leader is not None and self.leadership is None else -math.inf

    def open_round(self, now: float) -> None:
        self.overdue.open_round()
        self.directive: Directive | None = None
        self.leader: Key | None = None
        self.leadership: Leader | None = None
        self.nominee: Key | None = None
        self._last_ballot: Ballot | None = None
        self._all_online_since: float | None = None
        self._next_campaign_at = now
        self._first_candidate, self._leaderless_since = self._history.state.next_leader, now

    def handle_directive(self, message: Directive, now: float) -> None:
        """Follow the highest ballot, or a lower one if its proposer is the live leader."""
        state, previous, ballot = self._history.state, self.directive, message.prepare.ballot
        if (directive := expand_directive(message, previous, state)) is None:
            return
        if ballot.proposer in self._detector.suspected_keys and self.leader is not None:
            # Its ballot is based on outdated statuses, and would depose the leader that replaced it.
            return
        if directive.prepare.position[0] == state.round + 1 and ballot.proposer in state.members:
            if previous is None or directive.version > previous.version:
                if self.leadership is not None:
                    self._resign("another member leads a higher ballot", now)
                self.directive = directive
            elif ballot != previous.prepare.ballot and ballot.proposer == self.leader:
                self.directive = directive

    def leave_election(self) -> None:
        self.is_candidate, self.leader, self.leadership, self.nominee = False, None, None, None

    def advance_election(self, deadline: float, now: float) -> Committed | None:
        """Return the record that this peer's ballot has just decided, if any."""
        table, record = self._table, None
        ballots = [
            item.led_ballot for key, item in table.coordinators.items() if key in table.current and key != self._key
        ]
        candidate_ballot = max(filter(None, ballots), default=None)
        if self.leadership is not None and (reason := self._check_leadership(self.leadership, candidate_ballot)):
            self._resign(reason, now)
        ballot = self.led_ballot or candidate_ballot
        if ballot is not None and (
            self.overdue.review_ballot(ballot, self.directive, deadline, now) or self._blocks_upgrade(ballot.proposer)
        ):
            candidate_ballot = None
            if self.leadership is not None:
                self._resign("the round is overdue", now)
                self.delay_campaign(now)
        if self.leadership is None:
            if candidate_ballot is None and self.leader is not None:
                self._pass_turn(self.leader, now)
            self.leader = candidate_ballot.proposer if candidate_ballot else None
            self.is_candidate = self.leader is None and self._is_own_turn(now)
            if self.is_candidate:
                self._start_ballot(now)
            self.nominee = self._choose_nominee() if self.is_candidate else None
        if (leadership := self.leadership) is not None:
            record = leadership.advance_ballot(self._voter.current, deadline, now)
            self.directive = leadership.directive
            if leadership.resignation_reason is not None:
                self._resign(leadership.resignation_reason, now)
            if leadership.builder.planner.plan.resignation_reason is not None:
                # This peer's own link is the likely cause, and would also hide the next leader from it for a while.
                self.delay_campaign(now)
        return record

    def handle_failed_commit(self, now: float) -> None:
        """A leader that cannot store a decision would keep the others waiting for its next instance."""
        if self.leadership is not None:
            self._resign("the data directory cannot store a committed record", now)

    def delay_campaign(self, now: float) -> None:
        """Leave the next turns of this round to the other members, including the outbound-only ones."""
        self._next_campaign_at = now + tuning.LATE_TIMEOUTS * self._detector.timeout_seconds

    def _blocks_upgrade(self, leader: Key) -> bool:
        """An outdated leader never proposes a finished study's upgrade, and no entry ends its ballot."""
        state, online, pending = self._history.state, self._detector.online, self._environment.get_pending()
        if not (state.is_closed and pending.applicable):
            return False
        changes = (item.change for item in select_changes(self._history, pending, online).proposals.values())
        versions = (change.format_version for change in changes if isinstance(change, SetFormatVersion))
        return max(versions, default=0) > online[leader].status.max_format_version

    def _check_leadership(self, leadership: Leader, candidate_ballot: Ballot | None) -> str | None:
        """Return a reason to resign. After a decision, the ballot continues in the next instance."""
        ballot, position = leadership.prepare.ballot, self._history.state.position
        if not self._table.counter.has_quorum:
            return "no majority is reachable"
        if self._is_disk_unusable:
            return "the data directory completes no writes"
        if candidate_ballot is not None and candidate_ballot > ballot:
            return "another member leads a higher ballot"
        if ballot.incarnation != self._voter.state.incarnation:
            return "the data directory has a new incarnation"
        if leadership.prepare.position != position:
            if (named_incarnations := self._find_quorum_incarnations()) is None:
                return "this peer cannot propose the round's next decision"
            leadership.open_instance(Prepare(position, ballot, named_incarnations))
        return None

    def _resign(self, reason: str, now: float) -> None:
        logger.info("stopped leading round %d: %s", self._history.state.round + 1, reason)
        self.leader = self.leadership = None
        self._pass_turn(self._key, now)

    def _pass_turn(self, previous_leader: Key, now: float) -> None:
        directive, order = self.directive, rotate_members(self._history.state.members, previous_leader)
        successor = directive.successor if directive and directive.prepare.ballot.proposer == previous_leader else None
        self._first_candidate, self._leaderless_since = successor or order[1 % len(order)], now

    def _is_own_turn(self, now: float) -> bool:
        members, started_at = self._history.state.members, self._leaderless_since
        if self._key not in members or self._quorum.is_behind or now < self._next_campaign_at:
            return False
        if any(status.nominee == self._key for status in self._table.coordinators.values()):
            return True
        if members.group_count == 1:
            started_at = max(started_at, self._quorum.gained_at)
        leaderless_seconds, turn_seconds = now - started_at, self._detector.timeout_seconds / 2
        order = rotate_members(members, self._first_candidate)
        first_candidate = next((key for key in order if not any(self._rank_candidate(key))), order[0])
        if leaderless_seconds < turn_seconds and self._is_available(first_candidate):
            return first_candidate == self._key
        # A candidate with a direct quorum keeps campaigning, so that its turn does not end before the pre-vote does.
        if self.is_candidate and self._table.counter.has_quorum:
            return True
        # Most peers stop here, because looking for a route to each of 1,000 members would take milliseconds per step.
        own_rank = self._rank_candidate(self._key)
        earlier_keys = (key for key in order[: order.index(self._key)] if self._rank_candidate(key) <= own_rank)
        earlier_candidates = filter(self._is_available, earlier_keys)
        turn_index = max(0, int(leaderless_seconds / turn_seconds))
        if next(itertools.islice(earlier_candidates, turn_index, None), None) is not None:
            return False
        candidates = sorted(filter(self._is_available, order), key=self._rank_candidate)
        return is_campaign_turn(candidates, self._key, leaderless_seconds, turn_seconds)

    def _choose_nominee(self) -> Key | None:
        """With several groups the voters do not know whose turns to skip, and only a candidate hears all members."""
        members, counter = self._history.state.members, self._table.counter
        if members.group_count == 1 or self._voter.is_trusted or counter.find_quorum_incarnations() != {}:
            return None
        voters = [key for key in members.keys if key in counter.trusted_keys and key in self._table.current]
        return min(
            voters, key=lambda key: (not self._table.current[key].is_candidate, self._rank_candidate(key)), default=None
        )

    def _rank_candidate(self, key: Key) -> tuple[bool, bool]:
        """Return whether `key` is known not to vote, and whether it is outbound-only. Such members campaign last.

        A peer that cannot vote either keeps the member order, because an all-member ballot may need it as leader.
        """
        is_non_voter = key in self._detector.online and key not in self._table.counter.trusted_keys
        return is_non_voter and self._voter.is_trusted, not self._environment.get_pending().has_address(key)

    def _is_available(self, key: Key) -> bool:
        if self._history.state.members.group_count == 1:
            return key == self._key or key in self._detector.online
        return key == self._key or self._environment.has_route(key)

    def _find_quorum_incarnations(self) -> dict[Key, bytes] | None:
        """Return the incarnations that a ballot of this peer must name, or None if it cannot start one."""
        if self._is_disk_unusable:
            return None
        self._table.counter.set_report(self._key, self._voter.create_report())
        named_incarnations = self._table.counter.find_quorum_incarnations()
        if named_incarnations == {} and self._needs_untrusted_disks():
            named_incarnations = self._table.counter.find_rebooted_incarnations()
        return named_incarnations if self._voter.is_trusted or named_incarnations else None

    def _needs_untrusted_disks(self) -> bool:
        """Return whether a voted model has space on a majority of the members, but not on a majority of voters.

        No decision can record their disks before that vote's instance ends, so they must vote in an all-member ballot.
        """
        table, state = self._table, self._history.state
        reports = (status.voter for status in table.current.values())
        votes = (report.acceptance for report in reports if report.position == state.position)
        return any(
            not table.can_majority_store(table.counter.trusted_keys, model_hash)
            and table.can_majority_store(state.members.keys, model_hash)
            and table.is_model_held(model_hash)
            for model_hash in {vote.model_hash for vote in votes if vote and vote.model_hash}
        )

    def _has_all_heartbeats(self, now: float) -> bool:
        """An all-member ballot blocks its instance until it ends, so it waits for new heartbeats of its quorum."""
        if self._all_online_since is None or now - self._all_online_since > self._detector.timeout_seconds:
            self._all_online_since = now
        state, online = self._history.state, self._detector.online
        count = sum(online[key].received_at > self._all_online_since for key in state.members.keys if key in online)
        return count >= (count_reboot_quorum(state) if self._table.counter.has_reboot_quorum else len(state.members))

    def _start_ballot(self, now: float) -> None:
        state, voter, current = self._history.state, self._voter, self._table.current
        if not self._quorum.has_caught_up or voter.distrust_cause is not None or self._key not in current:
            return
        named_incarnations = self._find_quorum_incarnations()
        if named_incarnations is None or (named_incarnations and not self._has_all_heartbeats(now)):
            return
        # On a slow link, outdated statuses would win the pre-vote. They count only if no other leader emerges.
        is_overdue = now - self._leaderless_since > tuning.LATE_TIMEOUTS * self._detector.timeout_seconds
        statuses = (status for key, status in current.items() if is_overdue or self._detector.is_timely(key, now))
        if not wins_pre_vote(state.members, self._key, (status.followed_leader for status in statuses)):
            return
        seen_ballots = [voter.current.promised, self._last_ballot, *(item.voter.promised for item in current.values())]
        seen_ballots += [self.directive.prepare.ballot] if self.directive else []
        self._last_ballot = ballot = create_ballot(self._key, voter.state.incarnation, seen_ballots)
        self.leadership = self._create_leader(Prepare(state.position, ballot, named_incarnations), now)
        self.leader, self.is_candidate = self._key, False
        if named_incarnations or ballot.number > 1:
            kind = "all-member ballot" if named_incarnations else "ballot"
            logger.info("leading round %d in %s %d", state.round + 1, kind, ballot.number)
        log_phase(state.round + 1, "leading")
