"""One ballot, from the leader's side: phase 1, the proposal, its certificate, and the delivery of the directive.

The ballot and the merge's plan continue through the round's decisions. Each instance has its own phase 1.
"""

import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec

from swarmledger import tuning
from swarmledger.consensus.acceptor import Prepare, VoterState
from swarmledger.consensus.proposer import Acceptance, Proposer, VoterReport
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Decision, Entry, UpdateHeader
from swarmledger.ledger.history import History
from swarmledger.ledger.segment import Committed, create_record
from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.messages import Commit, Directive
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.progress_marks import ProgressMarks
from swarmledger.protocol.reports import Status
from swarmledger.protocol.requests import AcceptedValue, AcceptedValueRequest
from swarmledger.replica.actions import Action, Call, Send
from swarmledger.replica.directives import abbreviate_directive, omit_directive_decisions, restore_decisions
from swarmledger.replica.entry_builder import EntryBuilder
from swarmledger.versions import OMITTED_DECISIONS_VERSION


class _Delivery(NamedTuple):
    """The last directive sent to a peer. `unconfirmed_since` is the send time of the oldest one that it may lack."""

    process_id: bytes
    sequence: int
    updates: tuple[UpdateHeader, ...]
    unconfirmed_sequence: int
    unconfirmed_since: float


class Leader:
    """A call costs time in proportion to the statuses that changed. Once per tick it also reviews all members."""

    def __init__(
        self,
        prepare: Prepare,
        history: History,
        detector: FailureDetector,
        builder: EntryBuilder,
        is_participant: Callable[[Key], bool],
        actions: list[Action],
        authorize_proposal: Callable[[Entry | Decision | None], bool],
    ) -> None:
        self.directive = Directive(prepare, 0, b"", ())
        self.builder = builder
        self.resignation_reason: str | None = None
        self._marks = ProgressMarks()
        self._step_count = 0
        self._waited_at = -math.inf
        self._history = history
        self._detector = detector
        self._is_participant = is_participant
        self._actions = actions
        self._authorize_proposal = authorize_proposal
        self._deliveries: dict[Key, _Delivery] = {}
        self._sent_sequence = -1
        self._list_sequence = 0
        """That of the first directive with the current sealed list."""
        self._delayed_commit: Send | None = None
        self._is_large_study = len(history.state.members) > tuning.MAX_SMALL_STUDY_MEMBER_COUNT
        self.open_instance(prepare)

    @property
    def progress_count(self) -> int:
        """Rises with each instance, proposal and step of the plan, and the members' chunks. See `replica/overdue.py`.

        It also rises while the builder finds that no leader could propose anything.
        """
        return self._marks.total + self._step_count

    def open_instance(self, prepare: Prepare) -> None:
        self.prepare = prepare
        self._step_count += 1
        self.builder.is_all_member = bool(prepare.named_incarnations)
        self._proposer = Proposer(self._history.state, prepare)
        self._promises: dict[Key, VoterReport] = {}
        self._constraint: Acceptance | None = None
        self._is_fetching = self._is_decided = False
        self._version, self._next_review_at = 0, 0.0
        self._progress: tuple[object, float] = None, 0.0
        self._unconstrained_at = math.inf

    def advance_ballot(self, voter: VoterState, deadline: float, now: float) -> Committed | None:
        """Return the instance's record when its certificate is complete.

        `voter` is this peer's durable state. The ballot is sent only after its promise, so that no restart reuses it.
        """
        changed_keys, self._version = self._detector.list_changed_keys(self._version), self._detector.version
        if is_review := now >= self._next_review_at:
            self._next_review_at = now + self._detector.tick_seconds
            self._marks.record_reports(self._detector.online, self._history.state.round)
        reports, record = self._record_promises(changed_keys), None
        if self._proposer.value is None and self.resignation_reason is None:
            self._choose_value(voter, deadline, now)
        if isinstance(self._proposer.value, Decision) or not self._proposer.has_completed_phase_one:
            self.builder.continue_merge(deadline, now)
        if self._proposer.value is not None and not self._is_decided:
            record = self._collect_votes(self._proposer.value, reports, is_review, now)
        self._update_directive(is_review or self.directive.successor in changed_keys, now)
        self._record_steps()
        may_send = voter.promised == self.prepare.ballot and self._authorize_proposal(self.directive.value)
        if may_send and self.resignation_reason is None:
            if self._delayed_commit is not None and not self._is_decided:
                self._actions.append(self._delayed_commit)
                self._delayed_commit = None
            is_broadcast = is_review or self._sent_sequence != self.directive.sequence
            self._send_directive(self._detector.online if is_broadcast else changed_keys, now)
        return record

    def handle_accepted_value(self, reply: AcceptedValue | None) -> None:
        self._is_fetching, state = False, self._history.state
        entry = reply and reply.entry and restore_decisions(reply.entry, reply.omitted_decisions_hash, state)
        value = entry or (reply and reply.decision)
        if isinstance(value, Entry | Decision) and self._constraint and self._proposer.value is None:
            if hash_value(value) == self._constraint.value_hash:
                self._proposer.propose_value(value)

    def _record_steps(self) -> None:
        proposal_count = int(self.directive.value is not None)
        self._marks.record_counts([(self.prepare.position, proposal_count), ("plan", self.builder.planner.step_count)])
        if self.builder.waited_at > self._waited_at:
            self._waited_at = self.builder.waited_at
            self._step_count += 1

    def _record_promises(self, keys: list[Key]) -> dict[Key, VoterReport]:
        """Return the reports of those of `keys` that have promised this ballot in this instance."""
        online, reports = self._detector.online, {}
        for key in keys:
            self._promises.pop(key, None)
            report = online[key].status.voter if key in online else None
            if report is not None and report.position == self.prepare.position and report.promised is not None:
                if report.promised > self.prepare.ballot:
                    self.resignation_reason = "a member has promised a higher ballot"
                elif report.promised == self.prepare.ballot:
                    self._promises[key] = reports[key] = report
        return reports

    def _choose_value(self, voter: VoterState, deadline: float, now: float) -> None:
        result = self._proposer.evaluate_promises(self._promises, self.builder.is_model_available)
        if result is None:
            self._check_progress("phase 1 did not complete", 0, now)
        elif result.constraint is not None:
            self._check_progress("the accepted value cannot be fetched", 0, now)
            self._constraint = result.constraint
            holders = [key for key, report in self._promises.items() if report.acceptance == result.constraint]
            if self._detector.key in holders:
                self.handle_accepted_value(AcceptedValue(voter.accepted_entry, voter.accepted_decision))
            elif holders and not self._is_fetching:
                self._is_fetching = True
                self._actions.append(Call(holders[0], AcceptedValueRequest(self._history.state.head_hash)))
        elif value := self.builder.build_value(deadline, now):
            self._proposer.propose_value(value)
            log_phase(value.round, f"batched {len(value.commands)} commands")
            log_phase(value.round, "proposed")
        elif reason := self.builder.planner.plan.resignation_reason:
            self.resignation_reason = reason

    def _collect_votes(
        self, value: Entry | Decision, reports: dict[Key, VoterReport], is_review: bool, now: float
    ) -> Committed | None:
        if certificate := self._proposer.collect_votes(reports):
            self._is_decided = True
            log_phase(value.round, "decided")
            commit = Send(list(self._deliveries), Commit(value.position, certificate))
            if self._is_large_study and isinstance(value, Decision) and value.masked_list is None:
                # It leaves with the next prepare, so that a voter stores the decision and its promise in one write.
                self._delayed_commit = commit
            else:
                self._actions.append(commit)
            return create_record(value, certificate)
        if is_review:
            current = [seen for seen in self._detector.online.values() if seen.status.voter.position == value.position]
            self._check_progress("the proposal does not reach a majority", self._marks.total, now)
            merged_hashes = [result.model.model_hash for seen in current if (result := seen.status.merge_result)]
            if isinstance(value, Entry) and value.needs_stored_model and value.model_hash not in merged_hashes:
                if not self.builder.is_model_available(value.model_hash):
                    self.resignation_reason = "no online member holds the proposed model"
        return None

    def _update_directive(self, is_review: bool, now: float) -> None:
        value, plan, previous = self._proposer.value, self.builder.planner.plan, self.directive
        entry = value if isinstance(value, Entry) else None
        directive = Directive(
            self.prepare,
            previous.sequence,
            plan.owner_weights,
            plan.excluded_owners,
            updates=() if entry else plan.updates,
            drop_reasons=() if entry else plan.drop_reasons,
            required_model=None if entry else self.builder.required_model,
            entry=entry,
            decision=value if isinstance(value, Decision) else None,
            scale=plan.scale,
            merge_attempt=plan.merge_attempt,
            narrow_code_bits=() if entry else plan.narrow_code_bits,
            refuses_narrow_updates=plan.refuses_narrow_updates and not entry,
            stall=None if value else plan.stall,
            predicted_updates=() if entry else plan.predicted_updates,
            max_predicted_distance=plan.max_predicted_distance,
            is_unconstrained=self._should_announce_phase_one(now),
            voted_model_hashes=self._list_voted_models() if is_review else previous.voted_model_hashes,
            awaited_keys=self.builder.planner.awaited_keys,
            successor=self.builder.choose_successor() if is_review else previous.successor,
        )
        if directive != previous:
            self.directive = msgspec.structs.replace(directive, sequence=previous.sequence + 1)
            if directive.sealed_updates is not previous.sealed_updates:
                self._list_sequence = self.directive.sequence

    def _should_announce_phase_one(self, now: float) -> bool:
        """After a large study's decision, the next one often follows at once, and then saves a broadcast."""
        if not self._proposer.is_unconstrained:
            return False
        self._unconstrained_at = min(self._unconstrained_at, now)
        may_wait = self._is_large_study and self.prepare.position[1] > 0 and self._proposer.value is None
        return not may_wait or now >= self._unconstrained_at + self._detector.tick_seconds

    def _list_voted_models(self) -> tuple[bytes, ...]:
        votes = () if self._proposer.has_completed_phase_one else (item.acceptance for item in self._promises.values())
        return tuple(sorted({vote.model_hash for vote in votes if vote and vote.model_hash}))

    def _send_directive(self, keys: Iterable[Key], now: float) -> None:
        """Send the directive to each peer in the open round once, and again while its heartbeats show an older one.

        A newer directive does not postpone the repetition, because it is useless to a peer that lacks the sealed list.
        """
        directive, updates, self._sent_sequence = self.directive, self.directive.sealed_updates, self.directive.sequence
        keys_by_form: dict[tuple[bool, int], list[Key]] = {}
        for key in keys:
            seen, delivery = self._detector.online.get(key), self._deliveries.get(key)
            if seen is None or seen.status.committed_round != self._history.state.round:
                continue
            version = seen.progress.directive_version
            confirmed_sequence = version[2] if version and version[1] == self.prepare.ballot else -1
            has_list, unconfirmed = confirmed_sequence >= self._list_sequence, (directive.sequence, now)
            if delivery is not None and delivery.process_id == seen.process_id:
                is_recent = now - delivery.unconfirmed_since <= self._detector.timeout_seconds / 2
                if delivery.sequence == directive.sequence and (is_recent or confirmed_sequence == directive.sequence):
                    continue
                has_list = has_list or (is_recent and delivery.updates is updates)
                if is_recent and confirmed_sequence < delivery.unconfirmed_sequence:
                    unconfirmed = delivery.unconfirmed_sequence, delivery.unconfirmed_since
            if self._is_participant(key):
                self._deliveries[key] = _Delivery(seen.process_id, directive.sequence, updates, *unconfirmed)
                form = bool(updates and has_list), self._count_omitted_decisions(seen.status)
                keys_by_form.setdefault(form, []).append(key)
        for (omits_list, decision_count), destinations in sorted(keys_by_form.items(), reverse=True):
            message = abbreviate_directive(directive) if omits_list else directive
            message = omit_directive_decisions(message, decision_count, self._history.state)
            self._actions.append(Send(destinations, message))

    def _count_omitted_decisions(self, status: Status) -> int:
        """A peer may still be storing the last decision. One that lacks more has to fetch them before it can vote."""
        if self.directive.entry is None or status.protocol_versions[1] < OMITTED_DECISIONS_VERSION:
            return 0
        decision_count = len(self._history.state.decisions)
        return max(0, decision_count - (status.voter.position[1] < decision_count))

    def _check_progress(self, resignation_reason: str, counter: int, now: float) -> None:
        """Resign if the ballot waits for the same reason, with the same `counter`, for several failure timeouts."""
        if self._progress[0] != (resignation_reason, counter):
            self._progress = (resignation_reason, counter), now
        if now - self._progress[1] > tuning.ROUND_STALL_TIMEOUTS * self._detector.timeout_seconds:
            self.resignation_reason = resignation_reason
