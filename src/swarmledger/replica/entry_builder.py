"""What a leader proposes when phase 1 leaves it the choice: a decision, a revert, or the entry of the merge."""

import functools
import math
from collections.abc import Container, Set

from msgspec.structs import replace

from swarmledger import tuning
from swarmledger.consensus.election import choose_next_leader
from swarmledger.ledger.commands.model_records import PublishModel
from swarmledger.ledger.commands.records import Command
from swarmledger.ledger.entry import Decision, Entry, ExclusionReason
from swarmledger.ledger.governance import Revert
from swarmledger.ledger.history import History
from swarmledger.ledger.masking_keys import MaskingKeys, select_masking_keys
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState, apply_entry
from swarmledger.planning.planner import Planner
from swarmledger.protocol.changes import (
    ChangeSet,
    has_voting_majority,
    list_blocking_ids,
    select_changes,
    select_claims,
    select_revert,
)
from swarmledger.protocol.deadlines import get_margin_seconds
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.progress_marks import ProgressMarks
from swarmledger.protocol.reports import ModelId
from swarmledger.protocol.status_table import StatusTable
from swarmledger.replica.actions import Environment
from swarmledger.replica.backfill_monitor import BackfillMonitor
from swarmledger.replica.command_queue import CommandQueue
from swarmledger.replica.handover_delay import HandoverDelay
from swarmledger.replica.late_admissions import LateAdmissions
from swarmledger.replica.reachability import ReachabilityMonitor


class EntryBuilder:
    """Serves one ballot.

    It changes the members only once a majority of the next set holds the entry's model and the round's commands.
    """

    def __init__(
        self,
        history: History,
        table: StatusTable,
        planner: Planner,
        commands: CommandQueue,
        environment: Environment,
        suspended_leaders: Container[Key],
        backfills: BackfillMonitor,
        now: float,
    ) -> None:
        self.planner = planner
        self.waited_at = -math.inf
        """When the round was last found to need an update or an operator, and not another leader."""
        self.is_all_member = False
        """Whether the ballot's open instance includes the untrusted members."""
        self.required_model: ModelId | None = None
        """The model that the next members must store, or the target of a revert, which the members must verify."""
        self._commands = commands
        self._is_planning = False
        """Whether the last call of `build_value` has left the round's merge unfinished."""
        self._history = history
        self._table = table
        self._detector = table.detector
        self._environment = environment
        self._suspended_leaders = suspended_leaders
        self._backfills = backfills
        backfills.restart_timers(now)
        self._started_at = now
        self._unseen_keys = list(history.state.members.keys)
        self._reachability = ReachabilityMonitor(self._detector, environment.has_route)
        self._late_admissions = LateAdmissions(history, self._detector)
        self._handover_started_at: float | None = None
        self._handover_marks, self._handover_progressed_at = ProgressMarks(), -math.inf
        self._is_storing_model = False
        """Whether the handover waits for the model, and not only for the last decision."""
        self._handover_delay = HandoverDelay(history, self._detector, now)
        self._revert_started_at: float | None = None
        self._claims_seen_at: float | None = None
        self._entry_ready_at: float | None = None

    def build_value(self, deadline: float, now: float) -> Entry | Decision | None:
        state = self._history.state
        self._is_planning = False
        self._handover_delay.record_downloads(self.planner.recovering_keys, now)
        if state.is_finished and not state.needs_import:
            return self._choose_value(self._build_closing_entry(deadline, now), deadline, now)
        if state.needs_import or list_blocking_ids(self._history, self._environment.get_pending()):
            self.waited_at = now
            return self._build_decision(deadline, now)
        # No entry follows the last round's, so a revert replaces that round's merge.
        is_last_round = state.last_round == state.round + 1
        is_merging = state.masked_list or (self.planner.plan.updates and not is_last_round)
        revert = None if is_merging else select_revert(self._history, self._environment.get_pending())
        if revert is not None and self._is_revert_possible(revert, now):
            self.planner.discard_list()
            model = ModelId(revert.model_hash, revert.manifest_hash)
            entry = (
                self._build_entry(model, revert, deadline, now) if self.is_model_available(model.model_hash) else None
            )
        else:
            entry = self._run_merge(deadline, now)
            if self.planner.plan.masked_list and not state.masked_list:
                return Decision(
                    *state.position,
                    state.head_hash,
                    masked_list=self.planner.plan.masked_list,
                    commands=self._commands.select_commands(now, self._commands.limits.needs_entry),
                )
            self._is_planning = entry is None
        return self._choose_value(entry, deadline, now)

    def _build_closing_entry(self, deadline: float, now: float) -> Entry | None:
        state = self._history.state
        # A removed evaluator that is offline needs this entry as the proof, and gets none that has later results.
        removals = (item.removal for item in state.former_evaluators.values())
        has_removal = not state.is_closed and any(item and item.round > state.round for item in removals)
        is_due = has_removal or self._has_records_beyond_limit(now)
        if not (is_due or self._environment.get_pending().applicable):
            self.required_model = self._handover_started_at = None
            return None
        entry = self._build_entry(ModelId(state.model_hash, state.manifest_hash), None, deadline, now)
        if entry and has_removal:
            return replace(entry, commands=())
        return entry if entry and (is_due or entry.proposals) else None

    def _choose_value(self, entry: Entry | None, deadline: float, now: float) -> Entry | Decision | None:
        if entry is None and (self.planner.plan.stall or not self._history.state.is_training):
            self.waited_at = now
        self._entry_ready_at = None if entry is None else self._entry_ready_at or now
        is_ready = entry and self._has_live_storing_majority(entry)
        return entry if is_ready else self._build_decision(deadline, now)

    def continue_merge(self, deadline: float, now: float) -> None:
        """Keep the plan current during a decision and the phase 1 after it, so that neither delays the merge."""
        if self._is_planning:
            self._update_plan(deadline, now)

    def is_model_available(self, model_hash: bytes) -> bool:
        """Return whether an online member holds the model, and a majority of voters holds it or has space for it."""
        return self._table.is_model_held(model_hash) and self._can_majority_store(model_hash)

    def choose_successor(self) -> Key:
        """With several groups, only the leader knows which members can vote. Those on its host may fail with it."""
        own_key = self._detector.key
        pending = self._environment.get_pending()

        def is_dialable_voter(key: Key) -> bool:
            is_voter = key != own_key and key in self._table.counter.trusted_keys
            return is_voter and pending.has_address(key) and key not in self._suspended_leaders

        def get_host(key: Key) -> str:
            return (pending.get_address(key) or "").rpartition(":")[0]

        own_host = get_host(own_key)
        return choose_next_leader(
            self._history.state.members,
            own_key,
            lambda key: get_host(key) != own_host and is_dialable_voter(key),
            is_dialable_voter,
        )

    def _get_voter_keys(self) -> Set[Key]:
        """An ordinary ballot without a trusted majority proposes anyway, so that its timeout ends it."""
        members, trusted_keys = self._history.state.members, self._table.counter.trusted_keys
        return members.indices.keys() if self.is_all_member or len(trusted_keys) < members.majority else trusted_keys

    def _can_majority_store(self, model_hash: bytes) -> bool:
        return self._table.can_majority_store(self._get_voter_keys(), model_hash)

    def _has_live_storing_majority(self, entry: Entry) -> bool:
        """If a voter's disk is full, the voters with space must have reported since `entry` became ready.

        One of them may have failed without being detected yet, and the entry would then block a change of `retention`.
        """
        online, majority = self._detector.online, self._history.state.members.majority
        voter_keys = self._get_voter_keys() & online.keys()
        keys = self._table.list_storing_keys(voter_keys, entry.model_hash)
        if not entry.needs_stored_model or len(keys) == len(voter_keys) or len(keys) < majority:
            return True
        ready_at = self._entry_ready_at or 0.0
        return sum(key == self._detector.key or online[key].received_at > ready_at for key in keys) >= majority

    def _build_decision(self, deadline: float, now: float) -> Decision | None:
        """Claims wait one tick, so that they share a decision, and a merge that is about to end carries them instead.

        An all-member ballot does not wait for them, because it stalls if any member fails before it ends.
        """
        state, detector = self._history.state, self._detector
        claims = select_claims(state.study_id, state.members, self._table.claimants)
        self._claims_seen_at = (self._claims_seen_at or now) if claims else None
        are_claims_due = claims and (self.is_all_member or now - (self._claims_seen_at or now) >= detector.tick_seconds)
        are_commands_due = now >= self._commands.get_due_time() and (
            now >= self._commands.get_first_arrival() + self._get_entry_wait_seconds(deadline, now)
        )
        if not (are_claims_due or are_commands_due):
            return None
        if not ((commands := self._commands.select_commands(now, self._commands.limits.needs_entry)) or are_claims_due):
            return None
        self._claims_seen_at = None
        return Decision(*state.position, state.head_hash, claims, commands=commands)

    def _get_entry_wait_seconds(self, deadline: float, now: float) -> float:
        """Return how long the queued commands wait for the round's entry to carry them."""
        timeout_seconds = self._detector.timeout_seconds
        is_large_study = len(self._history.state.members) > tuning.MAX_SMALL_STUDY_MEMBER_COUNT
        if is_large_study and self._is_round_closing(deadline, now):
            return tuning.CLOSING_COMMAND_DELAY_TIMEOUTS * timeout_seconds
        if is_large_study and self._commands.has_only_evaluations_of(self._table.submitters):
            return tuning.EVALUATION_DELAY_TIMEOUTS * timeout_seconds
        is_entry_imminent = (
            self.planner.plan.updates if self._handover_started_at is None else not self._is_storing_model
        )
        return tuning.SEALED_COMMAND_DELAY_TIMEOUTS * timeout_seconds if is_entry_imminent else 0.0

    def _is_round_closing(self, deadline: float, now: float) -> bool:
        """A decision takes about a heartbeat, and must end before the last sites submit."""
        state, plan = self._history.state, self.planner.plan
        if plan.updates:
            return True
        is_due = now >= deadline - get_margin_seconds(state.settings) - self._detector.heartbeat_seconds
        is_collecting = state.is_training and not plan.stall
        return is_due and is_collecting and not self._commands.may_delay_update(self._table.submitters)

    def _has_records_beyond_limit(self, now: float) -> bool:
        """A paused or stalled round with a full log ends without updates, unless that uses up one of `max_rounds`."""
        limits = self._commands.limits
        commands = self._commands.select_commands(now) if limits.is_log_full else ()
        return bool(commands) and limits.may_end_round(commands)

    def _is_revert_possible(self, revert: Revert, now: float) -> bool:
        """If no member verifies the target within a few failure timeouts, the round goes on without the revert."""
        self._revert_started_at = self._revert_started_at or now
        if self.is_model_available(revert.model_hash):
            return True
        self.required_model = ModelId(revert.model_hash, revert.manifest_hash)
        return now - self._revert_started_at < tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds

    def _update_plan(self, deadline: float, now: float) -> bool:
        """Return False if the leader cannot plan yet."""
        state, previous = self._history.state, self.planner.plan
        round_number, is_collecting = state.round + 1, state.is_training and not (previous.updates or state.masked_list)
        if is_collecting and self._reachability.should_resign(state.members, now, is_stalled=bool(previous.stall)):
            self.planner.request_resignation("it has no route to a member that the others hear")
            return False
        if self._has_unseen_members(now, is_collecting=is_collecting):
            return False
        self.planner.set_voter_keys(self._get_voter_keys())
        plan = self.planner.update_plan(deadline, now)
        if plan.updates != previous.updates:
            log_phase(round_number, f"sealed {len(plan.updates)} updates")
        if (plan.owner_weights, plan.excluded_owners) != (previous.owner_weights, previous.excluded_owners):
            log_phase(round_number, f"planned owner weights {list(plan.owner_weights)} without {plan.excluded_owners}")
        return True

    def _run_merge(self, deadline: float, now: float) -> Entry | None:
        if not self._update_plan(deadline, now):
            return None
        plan = self.planner.plan
        is_base_model_due = plan.commits_base_model or self._has_records_beyond_limit(now)
        if plan.model is None or not (plan.updates or is_base_model_due or self._environment.get_pending().approved):
            self.required_model = self._handover_started_at = None
            return None
        entry = self._build_entry(plan.model, None, deadline, now)
        return entry if entry and (entry.updates or is_base_model_due or entry.proposals) else None

    def _has_unseen_members(self, now: float, *, is_collecting: bool) -> bool:
        """A reachable member gets one failure timeout to report to a new leader, so that the plan includes it."""
        detector, keys = self._detector, self._unseen_keys

        def is_reachable(key: Key) -> bool:
            # A member whose two relays have failed with the previous leader has no route until it is dialed.
            return self._environment.has_route(key) or detector.is_heard_by_group(self._history.state.members, key)

        while keys and (keys[-1] in detector.observations or not is_reachable(keys[-1])):
            keys.pop()
        may_resign = is_collecting and bool(keys) and keys[-1] in self._reachability.unreachable_since
        return may_resign or (bool(keys) and now - self._started_at <= detector.timeout_seconds)

    def _build_entry(self, model: ModelId, revert: Revert | None, deadline: float, now: float) -> Entry | None:
        """Return None while the next members are storing `model`: a majority now can be a minority of those."""
        state, pending, online = self._history.state, self._environment.get_pending(), self._detector.online
        # One vote for an entry that cannot commit would bind every later ballot, and block `retention` and decisions.
        if revert is None and not self._can_majority_store(model.model_hash):
            if not self.planner.plan.updates:
                changes = select_changes(self._history, pending, online, allows_membership=False)
                entry = self._create_entry(model, changes, now, is_revert=False)
                return None if entry.needs_stored_model else entry
            if state.masked_list is None:
                self.planner.discard_list()
                return None
            # No other entry may replace a decided list, so it waits only for a decision that records a disk with space.
            if self._table.can_majority_store(state.members.keys, model.model_hash):
                return None
        select_model_changes = functools.partial(select_changes, revert=revert, model_hash=model.model_hash)
        changes = select_model_changes(self._history, pending, online)
        plan = self.planner.plan
        is_counted_anyway = plan.updates or plan.commits_base_model
        if not is_counted_anyway and self._late_admissions.should_defer(changes, now, is_stalled=bool(plan.stall)):
            changes = select_model_changes(self._history, pending, online, allows_membership=False)
        if plan.updates and now < deadline and self._should_await_backfill(changes, model, now):
            self._is_storing_model = True
            self.required_model, self._handover_started_at = model, self._handover_started_at or now
            return None
        holders = {key: seen.status for key, seen in online.items() if model.model_hash in seen.status.model_hashes}
        current_holders = {key: status for key, status in holders.items() if status.voter.position == state.position}
        next_members = changes.configuration.members
        if changes.changes_members and not has_voting_majority(next_members, current_holders):
            self._is_storing_model = not has_voting_majority(next_members, holders)
            self.required_model, self._handover_started_at = model, self._handover_started_at or now
            min_seconds = tuning.MIN_HANDOVER_TIMEOUTS * self._detector.timeout_seconds
            wait_seconds = max(state.settings.round_interval_seconds, min_seconds)
            progressed_at = self._record_handover_progress(next_members, holders, now)
            if now - max(self._handover_started_at, progressed_at) < wait_seconds:
                return None
            changes = select_model_changes(self._history, pending, online, allows_membership=False)
        return self._create_entry(model, changes, now, is_revert=revert is not None)

    def _should_await_backfill(self, changes: ChangeSet, model: ModelId, now: float) -> bool:
        pending = self._environment.get_pending()
        if changes.unprepared_keys:
            online = self._backfills.mark_full_sites(self._history.state.round, now)
            if online != self._detector.online:
                changes = select_changes(self._history, pending, online, model_hash=model.model_hash)
        return self._handover_delay.should_wait(changes, pending, now)

    def _record_handover_progress(self, next_members: MemberSet, holders: Container[Key], now: float) -> float:
        """Return when the next members' downloads last progressed. They also bound every round after the change."""
        online = self._detector.online
        downloaders = {key: seen for key, seen in online.items() if key in next_members and key not in holders}
        if self._handover_marks.record_reports(downloaders, self._history.state.round):
            self._handover_progressed_at = now
        return self._handover_progressed_at

    def _select_masking_keys(self, changes: ChangeSet) -> MaskingKeys:
        if not changes.configuration.settings.secure_aggregation:
            return ()
        offers = {key: seen.status.masking_key_offer for key, seen in self._detector.online.items()}
        return select_masking_keys(self._history.state.masking_keys_by_member, offers, changes.configuration.members)

    def _create_entry(self, model: ModelId, changes: ChangeSet, now: float, *, is_revert: bool) -> Entry:
        """A revert merges nothing, and ignores the announced updates."""
        state, pending, planner = self._history.state, self._environment.get_pending(), self.planner
        own_key, online, next_members = self._detector.key, self._detector.online, changes.configuration.members
        weights = planner.compute_next_weights(next_members)

        def is_voting(key: Key) -> bool:
            if key not in online or online[key].status.max_format_version < changes.configuration.next_format_version:
                return False
            return online[key].status.voter.incarnation == next_members.get_member(key).incarnation

        def is_dialable_voter(key: Key) -> bool:
            return is_voting(key) and pending.has_address(key) and key not in self._suspended_leaders

        def is_dialable_owner(key: Key) -> bool:
            return weights[next_members.indices[key]] > 0 and is_dialable_voter(key)

        def is_excluded(command: Command) -> bool:
            """The next members cannot hold a model that the same entry publishes."""
            return changes.changes_members and isinstance(command.operation, PublishModel)

        entry = Entry(
            format_version=state.configuration.next_format_version,
            round=state.round + 1,
            parent_hash=state.entry_hash,
            leader=own_key,
            proposed_at_milliseconds=int(self._environment.get_wall_time() * 1000),
            updates=planner.plan.updates,
            excluded=tuple(
                (index, ExclusionReason.NO_MERGE if is_revert or state.is_finished else reason)
                for index, reason in planner.list_exclusions()
            ),
            model_hash=model.model_hash,
            manifest_hash=model.manifest_hash,
            proposals=tuple(changes.proposals.values()),
            approvals=(),
            incarnation_claims=changes.claims,
            masking_keys=self._select_masking_keys(changes),
            next_leader=choose_next_leader(next_members, own_key, is_dialable_owner, is_dialable_voter, is_voting),
            owner_weights=weights,
            was_deadline_extended=bool(planner.awaited_keys),
            awaited_keys=planner.awaited_keys,
            faulty_members=planner.list_faulty_members(),
            excluded_updates=() if is_revert else planner.excluded_updates,
            decisions=state.decisions,
            checkpoint_hash=state.checkpoint_hash,
            membership_hash=state.membership_hash,
            commands=self._commands.select_commands(now, is_excluded),
        )
        return replace(entry, pinned_rounds=_list_pinned_rounds(state, entry))


def _list_pinned_rounds(state: StudyState, entry: Entry) -> tuple[int, ...]:
    """Return the targets of the reverts that are pending after `entry`, which may renew or carry some."""
    if not (state.command_state.proposals or entry.commands):
        return ()
    changes = (item.proposal.change for item in apply_entry(state, entry).command_state.proposals)
    return tuple(sorted({change.round for change in changes if isinstance(change, Revert)}))
