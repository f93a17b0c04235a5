"""One peer's part in the protocol, without I/O: messages and results in, actions out, and `now` as an argument.

The replica is level-triggered. A handler only records what it learned. `advance` then compares what is known with what
should be true, and emits the actions that close the gap. Each piece of state has one owner:

| State | Owner |
|---|---|
| Who is online, and their statuses | `FailureDetector`, indexed by `StatusTable` |
| Whether there is a majority | `Quorum` |
| The leader and its directive | `Election`, and its `Leader` while this peer leads |
| The commands that wait at the leader | `CommandQueue` |
| The deadline | `RoundClock` |
| Promises and votes | `Voter` |
| Records on their way into the ledger, and a fork | `Replication` |
| The ledger | `commit_checkpoint` and `commit_record` |

peer/entry_backfill.py is the only other writer. After a checkpoint, it adds the skipped entries to the ledger through
`History.adopt_history`, and reports a fork among them through `Replication.record_fork`.
"""

import math
from collections.abc import Callable, Mapping
from typing import Any

from msgspec.structs import asdict, replace

from swarmledger import tuning
from swarmledger.consensus.acceptor import Prepare, VoterState
from swarmledger.consensus.quorum import QuorumCounter
from swarmledger.consensus.recovery import VoteWitness
from swarmledger.ledger.checkpoint import VerifiedCheckpoint
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.entry import CommittedDecision, IncarnationClaim
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import Committed, Fork, create_record, find_fork
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.state import StudyState
from swarmledger.masking.ring import RoundRing
from swarmledger.planning.list_policy import ListPolicy, PlainListPolicy
from swarmledger.planning.masked_list_policy import MaskedListPolicy
from swarmledger.planning.planner import Planner
from swarmledger.protocol.deadlines import get_margin_seconds
from swarmledger.protocol.failure_detector import FailureDetector, Observation
from swarmledger.protocol.messages import (
    BatchRenewal,
    BatchRequest,
    CommandBatch,
    Commit,
    Directive,
    ForkNotice,
    Heartbeat,
    LeaverNotice,
    Message,
    ReportRequest,
)
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.pings import LinkActivity
from swarmledger.protocol.reports import (
    DataProgress,
    DataStatus,
    Progress,
    Status,
    TrainerState,
    get_head_prefix,
    omit_round_reports,
)
from swarmledger.protocol.requests import AcceptedValueRequest, EntriesRequest, RoundReportRequest
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.actions import (
    Action,
    Call,
    Environment,
    FetchCheckpoint,
    FindFork,
    Send,
    ValidateRecords,
    ValidateValue,
    Write,
)
from swarmledger.replica.backfill_monitor import BackfillMonitor
from swarmledger.replica.command_queue import CommandQueue
from swarmledger.replica.election import Election
from swarmledger.replica.entry_builder import EntryBuilder
from swarmledger.replica.heartbeats import Heartbeats
from swarmledger.replica.idleness import IdleMonitor
from swarmledger.replica.latest_round import LatestRound
from swarmledger.replica.leader import Leader
from swarmledger.replica.own_removal import OwnRemoval
from swarmledger.replica.quorum import Quorum
from swarmledger.replica.replication import LedgerHead, Replication
from swarmledger.replica.round_clock import RoundClock
from swarmledger.replica.voter import Voter
from swarmledger.versions import SOFTWARE_VERSION, has_common_protocol


class Replica:
    """Nothing that depends on a `Write` is revealed before its result has been handled."""

    def __init__(
        self,
        signer: Signer,
        history: History,
        voter: VoterState,
        witnesses: dict[Key, VoteWitness],
        decisions: tuple[CommittedDecision, ...],
        fork: Fork | None,
        environment: Environment,
        now: float,
    ) -> None:
        self.key = signer.key
        self.history = history
        self.process_id = environment.create_token(8)
        self.environment = environment
        self._actions: list[Action] = []
        self.detector = FailureDetector(signer.key, self._has_quorum)
        self.table = table = StatusTable(history, self.detector)
        self.quorum = Quorum(self.detector, table, now)
        self.voter = Voter(signer, history, environment, voter, witnesses, self._actions)
        self.replication = Replication(
            history, self.detector, self.voter, environment, self.is_participant, self._actions
        )
        self.replication.decisions, self.replication.fork = decisions, fork
        self.election = Election(history, table, self.quorum, self.voter, environment, self._create_leader)
        self.commands = CommandQueue(history, self.detector)
        self.requested_copy_number = 0
        """The last copy of this site's batch that a leader has reported as missing."""
        self._backfills = BackfillMonitor(self.detector)
        self.lacks_backfill_space = False
        self.withholding_members: tuple[int, ...] = ()
        self.log_confirmed_at = -math.inf
        """When a leader's phase 1 last showed that this peer has every committed command."""
        self.clock = RoundClock(history, table, now)
        self.latest_round = LatestRound(self.detector, table, environment.has_route, self._actions)
        self.removal_confirmed_at: float | None = None
        """When a member with a quorum last confirmed that this site has left."""
        self.own_removal = OwnRemoval(signer.key, history)
        self._heartbeats = Heartbeats(history, table, environment, self.is_participant, self._actions)
        self._heartbeat_count = 0
        self.idleness = IdleMonitor(history, self.detector)
        self._examined_statuses: dict[Key, Status] = {}
        """The members' statuses that call for no fetch, and whose witness is recorded. A commit clears them."""
        self._probes: dict[Key, tuple[Call, float]] = {}
        self._stored_fork = fork
        self._is_writing = self._has_write_failed = self._has_ticked = False

    @property
    def is_far_behind(self) -> bool:
        return self.replication.highest_known_round > self.history.state.round + 1

    @property
    def tick_gap_seconds(self) -> float:
        """An overloaded follower of a large study ticks less often, by no more than its lag adds to its timeouts."""
        detector = self.detector
        if len(self.history.state.members) <= tuning.MAX_SMALL_STUDY_MEMBER_COUNT or self.election.leadership:
            return detector.tick_seconds
        return min(max(detector.tick_seconds, 3 * detector.lag_seconds), detector.heartbeat_seconds)

    def is_participant(self, key: Key) -> bool:
        """Return whether `key` is a member, an evaluator, or a learner: a site whose admission is approved."""
        return key in self.history.state.members or key in self.environment.get_pending().non_member_keys

    def handle_message(self, source: Key, message: Message, now: float) -> bool:
        """Return whether `advance` is due before the next tick."""
        match message:
            case Heartbeat():
                previous = self.detector.online.get(source)
                is_due = self._handle_heartbeat(source, message, now) and not self._is_routine_change(source, previous)
                return is_due or (self.idleness.is_sleeping and not message.is_idle)
            case CommandBatch():
                return self.commands.add_batch(source, message.commands, now)
            case BatchRenewal() if self.is_participant(source):
                if not self.commands.renew_batch(source, message.signature, now):
                    self._actions.append(Send([source], BatchRequest(message.copy_number)))
                    return True
            case BatchRequest() if source == self.election.expected_leader:
                self.requested_copy_number = message.copy_number
                return True
            case ReportRequest() if self.is_participant(source):
                self._heartbeats.request_report(source)
                return True
            case LeaverNotice() if not self.history.has_left(self.key) or self.is_participant(self.key):
                head = LedgerHead((message.committed_round + 1, message.decision_count))
                return self.replication.record_source(source, head, now)
            case LeaverNotice(is_confirmed=True) if message.committed_round >= self.history.state.round:
                is_first, self.removal_confirmed_at = self.removal_confirmed_at is None, now
                return self.own_removal.record_notice(source, message) or is_first
            case LeaverNotice():
                return self.own_removal.record_notice(source, message)
            case ForkNotice() if self.is_participant(source) or source in self.history.departures:
                self.replication.record_fork(find_fork(self.history, message.evidence.list_records()))
                return True
            case Directive() if source == message.prepare.ballot.proposer and self.is_participant(source):
                self.election.handle_directive(message, now)
                return True
            case Commit() if source in self.history.state.members and (directive := self.election.directive):
                is_match = (directive.prepare.position, directive.prepare.ballot) == (
                    message.position,
                    message.certificate.ballot,
                )
                if is_match and directive.value is not None:
                    self.replication.record_decided(create_record(directive.value, message.certificate))
                return True
        return False

    def handle_link_opened(self, key: Key, witness: VoteWitness | None) -> None:
        if witness is not None and key in self.history.state.members:
            self.voter.check_witness(witness)
        self._heartbeats.request_report(key)

    def update_idleness(self, has_work: bool, now: float) -> None:
        """A round's end is work, from before the last heartbeat of a sleeping peer."""
        idleness, directive = self.idleness, self.election.directive
        lead_seconds = get_margin_seconds(self.history.state.settings) + 2 * idleness.sleep_seconds
        is_closing = -lead_seconds < now - self.clock.deadline < 0 or bool(directive and directive.value)
        is_steady = self.quorum.is_current and self.election.leader is not None and not self.detector.suspected_keys
        if idleness.update_state(has_work or is_closing or not is_steady, now):
            self._heartbeats.next_broadcast_at = now
        self._heartbeats.interval_factor = tuning.IDLE_HEARTBEAT_FACTOR if idleness.is_sleeping else 1

    def handle_tick(self, links: Mapping[Key, LinkActivity], now: float) -> None:
        detector, self._has_ticked = self.detector, True
        avoided_keys = detector.suspected_keys | detector.delayed_keys
        previous_failure = detector.leader_failure
        detector.update_peers(self.history.state, links, now, is_round_closing=self._is_round_closing(now))
        if detector.leader_failure not in (None, previous_failure):
            self._heartbeats.next_broadcast_at = now
        if not (detector.suspected_keys | detector.delayed_keys).intersection(links) <= avoided_keys:
            # That neighbor may have been the relay of the last heartbeats.
            self._heartbeats.next_broadcast_at = now
        for key in self.detector.take_probe_keys(now):
            self._probes[key] = Call(key, RoundReportRequest()), now
            self._actions.append(self._probes[key][0])

    def handle_result(self, action: Action, result: Any, now: float) -> None:
        """`result` has the type that `action` documents, or is None after a failure."""
        match action:
            case Write():
                self._is_writing, self._has_write_failed = False, not result
                if result and action.voter is not None:
                    self.voter.record_stored_state(action.voter)
                if not result and action.records:
                    self.election.handle_failed_commit(now)
                self._stored_fork = action.fork if result else self._stored_fork
            case ValidateValue() if result:
                self.voter.record_valid_value(action.value)
            case ValidateRecords():
                self.replication.handle_validation(action, result, now)
            case FindFork():
                self.replication.handle_comparison(action.source, result)
            case FetchCheckpoint():
                self.replication.handle_checkpoint(action.source, result)
            case Call(source, EntriesRequest()):
                self.replication.handle_reply(source, result, now)
            case Call(_, AcceptedValueRequest()) if self.election.leadership is not None:
                self.election.leadership.handle_accepted_value(result)
            case Call(key) if key in self._probes and self._probes[key][0] is action:
                _, started_at = self._probes.pop(key)
                if result is not None:
                    self.detector.record_probe_reply(key, now - started_at)
            case Call():
                self.latest_round.handle_reply(action, result)

    def commit_checkpoint(self, checkpoint: VerifiedCheckpoint) -> None:
        self.history.start_at_state(checkpoint.restore_state(), dict(checkpoint.departures))

    def commit_record(self, record: Committed, state: StudyState, now: float) -> list[tuple[int, bytes]]:
        """Apply a record of a completed `Write`, and return the (round, model hash) pairs that leave retention."""
        self.replication.record_stored(record)
        self._examined_statuses.clear()
        if isinstance(record, CommittedDecision):
            self.history.append_decision(record.decision, state)
            return []
        dropped = self.history.append_entry(record.entry, state)
        log_phase(record.entry.round, "committed")
        self.clock.open_round(record.entry, now)
        self.election.open_round(now)
        return dropped

    def advance(self, now: float) -> None:
        """Each component reads only those before it, and the deadline from before this call."""
        state, election = self.history.state, self.election
        self.table.record_changes()
        self.quorum.update_quorum(state, self.environment.has_tried_every_address(), self.replication.is_fetching, now)
        self.latest_round.advance_poll(state, self.voter.create_report(), election.directive, now)
        self.clock.update_deadline(self.quorum, election, now)
        if self.replication.fork is not None:
            election.leave_election()
        elif record := election.advance_election(self.clock.deadline, now):
            self.replication.record_decided(record)
        directive = election.directive
        if directive is not None and directive.is_unconstrained and directive.prepare.position == state.position:
            if directive.prepare.ballot.proposer == election.leader and not self.quorum.is_behind:
                self.log_confirmed_at = now
        self.clock.record_collection_end(directive is not None and bool(directive.sealed_updates), now)
        self.replication.advance_replication(directive is not None and directive.value is not None, now)
        self.voter.validate_proposal(directive)
        if not self._is_writing:
            self._start_write()

    def publish_status(self, data_status: DataStatus, get_progress: Callable[[], DataProgress], now: float) -> bool:
        """Send this peer's status where it is due. Return whether it changed, so that `advance` is due again."""
        state, election, directive = self.history.state, self.election, self.election.directive
        status = Status(
            committed_round=state.round,
            head_prefix=get_head_prefix(state),
            is_forked=self.replication.fork is not None,
            is_recovered=self.quorum.is_recovered,
            has_quorum=self.table.counter.has_quorum,
            voter=self.voter.create_report(),
            incarnation_claim=self._create_claim(),
            is_candidate=election.is_candidate,
            led_ballot=election.led_ballot,
            followed_leader=election.leader,
            silent_members=self.detector.silent_members,
            disconnected_members=self.detector.disconnected_members,
            leader_failure=self.detector.leader_failure,
            nominee=election.nominee,
            hears_lost_majority=self.table.counter.has_lost_majority,
            software_version=SOFTWARE_VERSION,
            max_format_version=LEDGER_FORMAT_VERSION,
            is_history_complete=self.history.is_complete,
            withholding_members=self.withholding_members,
            **asdict(data_status),
        )
        # Between two heartbeats, only this peer's own planner reads its progress.
        is_progress_due, self._has_ticked = self._has_ticked and status.is_coordinator, False
        if not is_progress_due and not self._heartbeats.is_due(status, election.expected_leader, now):
            return False
        progress = Progress(
            directive_version=directive.version if directive else None,
            quorum_margin=self.quorum.margin,
            heard_columns=self.detector.encode_heard_columns(state.members),
            lacks_backfill_space=self.lacks_backfill_space,
            **asdict(get_progress()),
        )
        self._heartbeat_count += 1
        heartbeat = Heartbeat(
            self.process_id,
            self._heartbeat_count,
            sent_at=now,
            seconds_to_deadline=self.clock.deadline - now,
            wall_time_seconds=int(self.environment.get_wall_time()),
            link_delay_seconds=self.detector.link_delay_seconds,
            was_deadline_postponed=self.clock.was_postponed,
            extension=self.clock.describe_extension(now),
            progress_count=election.leadership.progress_count if election.leadership else 0,
            is_idle=self.idleness.is_idle,
        )
        previous = self.detector.online.get(self.key)
        is_changed = self.detector.record_heartbeat(self.key, heartbeat, status, progress, now)
        self.table.record_changes()
        self._heartbeats.send_heartbeat(heartbeat, status, progress, election.expected_leader, directive)
        return is_changed and not self._is_routine_change(self.key, previous)

    def take_actions(self) -> list[Action]:
        actions = self._actions.copy()
        self._actions.clear()
        return actions

    def get_exact_deadline(self, now: float) -> float:
        """Return when a tick is due however recent the last one is: for a heartbeat, a silence or the round's end."""
        is_closing = self.election.leadership is not None and now < self.clock.deadline
        round_deadline = self.clock.deadline if is_closing else math.inf
        if self.election.leadership is not None and (commands_due_at := self.commands.get_due_time()) > now:
            round_deadline = min(round_deadline, commands_due_at)
        return min(self._heartbeats.next_broadcast_at, self.detector.next_silence_at, round_deadline)

    def get_deadline(self) -> float:
        """Return the time before which a tick finds nothing to do, unless a message or a result arrives."""
        has_ended = self.replication.fork is not None
        components = self.quorum, self.clock, self.replication, self.latest_round
        return min(
            self.detector.next_review_at,
            math.inf if has_ended else self.election.get_deadline(),
            *(component.get_deadline() for component in components),
        )

    def is_only_heartbeat_due(self, now: float) -> bool:
        """Return whether a tick at `now` would find no work here other than the periodic heartbeat."""
        if now < self._heartbeats.next_broadcast_at or self._is_round_closing(now):
            return False
        self.detector.postpone_review(now)
        return now < self.get_deadline()

    def _is_round_closing(self, now: float) -> bool:
        """Return whether the commit is due, or is about to be. A follower may sleep for a heartbeat interval."""
        directive = self.election.directive
        settings = self.history.state.settings
        if directive and (directive.sealed_updates or (directive.predicted_updates and settings.close_early)):
            return True
        if settings.close_early and self._has_group_submitted():
            return True
        lead_seconds = get_margin_seconds(settings) + self.detector.heartbeat_seconds
        is_near_deadline = -lead_seconds < now - self.clock.deadline < self.detector.timeout_seconds
        return is_near_deadline and self.history.state.is_training

    def _has_group_submitted(self) -> bool:
        """With several groups, the leader or a relay may fail before this peer gets the directive with the list."""
        members, current = self.history.state.members, self.table.current
        if members.group_count == 1 or self.key not in self.table.submitters:
            return False
        statuses = filter(None, map(current.get, members.get_group(members.get_group_index(self.key))))
        return all(status.announcement or status.trainer_state is not TrainerState.TRAINING for status in statuses)

    def _is_routine_change(self, key: Key, previous: Observation | None) -> bool:
        """A large study's follower need not act before its next tick on another follower's part in a decision."""
        is_large_study = len(self.history.state.members) > tuning.MAX_SMALL_STUDY_MEMBER_COUNT
        is_follower = self.election.leader not in (None, self.key, key)
        seen = self.detector.online.get(key)
        if not (is_large_study and is_follower and previous and seen):
            return False
        return _omit_instance(previous.status) == _omit_instance(seen.status)

    def _handle_heartbeat(self, source: Key, heartbeat: Heartbeat, now: float) -> bool:
        if (report := self.detector.find_report(source, heartbeat)) is None:
            self._actions.append(Send([source], ReportRequest()))
            return True
        status, progress = omit_round_reports(*report) if source in self.history.state.evaluators else report
        if self._examined_statuses.get(source) is status:
            return self.detector.record_heartbeat(source, heartbeat, status, progress, now)
        head = LedgerHead(status.voter.position, status.head_prefix, status.is_forked)
        is_source = self.replication.record_source(source, head, now)
        if not (self.is_participant(source) and has_common_protocol(*status.protocol_versions)):
            return is_source
        self.voter.record_witness(source, status.voter)
        if not is_source and source in self.history.state.members:
            self._examined_statuses[source] = status
        return self.detector.record_heartbeat(source, heartbeat, status, progress, now) or is_source

    def _start_write(self) -> None:
        """A record that exposes a lost vote is stored together with the new incarnation."""
        replication, fork, voter = self.replication, self.replication.fork, self.voter
        records = replication.valid_records if fork is None else ()
        voter.check_records(records)
        directive = self.election.directive if self.quorum.has_caught_up and fork is None else None
        transition = voter.find_transition(None if records else directive)
        has_only_decisions = records and records[-1][1].round == self.history.state.round
        # A promise also needs the `vote_witness` and the markers, whose failure must not block the records.
        if transition is None and has_only_decisions and not self._has_write_failed:
            transition = voter.find_next_promise(directive, records[-1][1])
        if transition is not None or records or fork is not self._stored_fork:
            self._is_writing = True
            witnesses = [item for item in voter.witnesses.items() if item[0] in self.history.state.members]
            decisions = replication.list_next_decisions() if records else replication.decisions
            checkpoint = replication.checkpoint if records else None
            self._actions.append(Write(transition, records, decisions, fork, witnesses, checkpoint))

    def _create_claim(self) -> IncarnationClaim | None:
        members, environment = self.history.state.members, self.environment
        record = (
            members.get_member(self.key) if self.key in members else environment.get_pending().learners.get(self.key)
        )
        claim = self.voter.create_claim(record.incarnation) if record and self.quorum.has_caught_up else None
        return claim if claim and environment.may_claim_incarnation(claim.incarnation) else None

    def _create_leader(self, prepare: Prepare, now: float) -> Leader:
        history, environment = self.history, self.environment

        def has_address(key: Key) -> bool:
            return environment.get_pending().has_address(key)

        if (state := history.state).settings.secure_aggregation:
            policy: ListPolicy = MaskedListPolicy(state, RoundRing(state, environment.get_layout()), self.detector)
        else:
            policy = PlainListPolicy(environment.get_update_bytes())
        planner = Planner(history, policy, self.detector, has_address, self.is_participant)
        if self.election.directive is not None:
            planner.adopt_directive(self.election.directive, self.clock.deadline, now)
        self.clock.copy_extension()
        planner.adopt_extension(self.clock.awaited_keys, self.clock.extended_at)
        builder = EntryBuilder(
            history,
            self.table,
            planner,
            self.commands,
            environment,
            self.election.overdue.list_suspensions(),
            self._backfills,
            now,
        )
        return Leader(
            prepare, history, self.detector, builder, self.is_participant, self._actions, self.voter.authorize_proposal
        )

    def _has_quorum(self, members: Mapping[Key, Observation]) -> bool:
        return QuorumCounter(self.history.state, {key: seen.status.voter for key, seen in members.items()}).has_quorum


def _omit_instance(status: Status) -> Status:
    voter = replace(status.voter, position=(0, 0), sequence=0, promised=None, acceptance=None)
    return replace(status, voter=voter, head_prefix=b"")
