"""Runs the acceptor against the leader's directive."""

import logging
from collections.abc import Container, Sequence

from msgspec.structs import replace

from swarmledger.consensus.acceptor import VoterState, accept_value, is_trusted_voter, promise_ballot
from swarmledger.consensus.proposer import Acceptance, VoterReport
from swarmledger.consensus.recovery import (
    DistrustCause,
    VoteWitness,
    check_committed_record,
    check_witness,
    confirm_disk,
    is_known_lost,
    is_unrecorded_copy,
    may_skip_certificates,
    renew_incarnation,
)
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import Decision, Entry, IncarnationClaim, sign_vote
from swarmledger.ledger.history import History
from swarmledger.ledger.members import INCARNATION_SIZE
from swarmledger.ledger.segment import Committed
from swarmledger.ledger.signing import Key, Signer
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.messages import Directive
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.reports import ModelId
from swarmledger.replica.actions import Action, Environment, ValidateValue

logger = logging.getLogger(__name__)


class Voter:
    """`state` changes only after the new value is durable. While `distrust_cause` is set, the voter casts no vote."""

    def __init__(
        self,
        signer: Signer,
        history: History,
        environment: Environment,
        state: VoterState,
        witnesses: dict[Key, VoteWitness],
        actions: list[Action],
    ) -> None:
        self.state = state
        self.witnesses = witnesses
        """The highest vote sequence seen from each member."""
        self.distrust_cause: DistrustCause | None = None
        self._signer = signer
        self._history = history
        self._environment = environment
        self._actions = actions
        self.is_confirming = self._accepts_vote_loss = False
        self._min_sequence = 0
        self._own_proposal: tuple[Entry | Decision | None, int] = None, 0
        self._proposed_value: Entry | Decision | None = None
        self._valid_value: Entry | Decision | None = None
        self._claim: IncarnationClaim | None = None
        self._acceptance = self._sign_acceptance()

    @property
    def is_trusted(self) -> bool:
        return is_trusted_voter(self._history.state, self._signer.key, self.state)

    @property
    def may_hold_votes(self) -> bool:
        """Whether this is a member's disk that is not known to have lost votes."""
        state, key = self._history.state, self._signer.key
        return key in state.members and not is_known_lost(self.state, state, key)

    @property
    def current(self) -> VoterState:
        """The promise and the vote of the open instance."""
        return self.state.for_position(self._history.state.position)

    def create_report(self) -> VoterReport:
        current, entry = self.current, self.current.accepted_entry
        return VoterReport(
            position=current.position,
            incarnation=current.incarnation,
            has_lost_state=is_known_lost(current, self._history.state, self._signer.key),
            sequence=current.sequence,
            promised=current.promised,
            acceptance=self._acceptance if current.accepted_ballot else None,
            has_promised_all_member_ballot=current.has_promised_all_member_ballot,
            has_lost_model=entry is not None
            and entry.needs_stored_model
            and not self._environment.has_model_file(entry.model_hash),
            confirmed_incarnation=current.confirmed_incarnation,
            unnamed_members=current.unnamed_members,
            is_copy=is_unrecorded_copy(current, self._history.state, self._signer.key),
            has_earlier_promise=current.has_earlier_promise,
        )

    def create_claim(self, recorded_incarnation: bytes) -> IncarnationClaim | None:
        """Return the request to replace `recorded_incarnation` by this data directory's, if they differ."""
        incarnations = recorded_incarnation, self.state.incarnation
        if recorded_incarnation == self.state.incarnation:
            return None
        if self._claim is None or (self._claim.previous_incarnation, self._claim.incarnation) != incarnations:
            self._claim = self._signer.sign_record(IncarnationClaim(b"", b"", *incarnations))
        return self._claim

    def record_witness(self, key: Key, report: VoterReport) -> None:
        seen = self.witnesses.get(key)
        if self._history.state.is_trusted(key, report.incarnation):
            if seen is None or seen.incarnation != report.incarnation or seen.sequence < report.sequence:
                self.witnesses[key] = VoteWitness(report.incarnation, report.sequence)

    def check_witness(self, witness: VoteWitness) -> None:
        """Check the vote sequence that another member has seen from this peer."""
        cause = check_witness(self.state, self._history.state, self._signer.key, witness)
        self.distrust_cause = self.distrust_cause or cause

    def check_records(self, records: Sequence[tuple[Committed, StudyState]]) -> None:
        """Check the records that follow the open position for votes that this disk lacks."""
        state = self._history.state
        for record, next_state in records:
            cause = check_committed_record(self.state, state, next_state, self._signer.key, record)
            self.distrust_cause, state = self.distrust_cause or cause, next_state

    def skip_certificates(self, target: StudyState, skipped_keys: Container[Key]) -> bool:
        """Replace `check_records` for the records before `target`, or return False if they must be checked."""
        key = self._signer.key
        may_skip = may_skip_certificates(self.state, self._history.state, target, key, skipped_keys)
        if may_skip and key in skipped_keys:
            self.distrust_cause = self.distrust_cause or DistrustCause.SKIPPED_CERTIFICATES
        return may_skip

    def request_confirmation(self, accepts_vote_loss: bool = False) -> None:
        """Take the operator's statement that this disk was not rolled back, or raise if it is known to be false."""
        confirmed = confirm_disk(self.state, self._history.state, self._signer.key, accepts_vote_loss)
        self.is_confirming, self._accepts_vote_loss = confirmed != self.state, accepts_vote_loss

    def request_sequence_increment(self) -> int:
        """Return a sequence that only a write after this call reaches. The marker then covers all earlier writes."""
        self._min_sequence = max(self._min_sequence, self.state.sequence + 1) + 1
        return self._min_sequence

    def authorize_proposal(self, value: Entry | Decision | None) -> bool:
        """Return whether this peer may send `value` as leader. With a `vote_witness`, a write must follow its choice.

        Otherwise a resumed snapshot of this process could send a second value in the same ballot.
        """
        if value is None or not self._environment.has_vote_witness:
            return True
        if value is not self._own_proposal[0]:
            self._own_proposal = value, self.request_sequence_increment()
        return self.state.sequence >= self._own_proposal[1]

    def validate_proposal(self, directive: Directive | None) -> None:
        """Start the validation of a new proposal."""
        if directive is None:
            return
        state, value = self._history.state, directive.value
        if value is not None and value.position == state.position and value is not self._proposed_value:
            self._proposed_value = value
            self._actions.append(ValidateValue(state, value))

    def record_valid_value(self, value: Entry | Decision) -> None:
        if value is self._proposed_value:
            self._valid_value = value

    def find_transition(self, directive: Directive | None) -> VoterState | None:
        """Return the state to store next, if any."""
        state, key = self._history.state, self._signer.key
        if self.distrust_cause is not None:
            incarnation = self._environment.create_token(INCARNATION_SIZE)
            return renew_incarnation(self.state, state, key, self.distrust_cause, incarnation)
        # A commit may have removed this site since the request.
        self.is_confirming = self.is_confirming and self.may_hold_votes
        if self.is_confirming:
            return confirm_disk(self.state, state, key, self._accepts_vote_loss)
        if directive is None:
            # Only a proposal needs the increment, and a failing `vote_witness` must not block the committed records.
            return None
        vote = self._find_vote(directive)
        is_increment_due = vote is None and self.state.sequence < self._min_sequence
        return replace(self.state, sequence=self._min_sequence) if is_increment_due else vote

    def find_next_promise(self, directive: Directive | None, next_state: StudyState) -> VoterState | None:
        """Return the promise to store in one transaction with the decision that leads to `next_state`."""
        if directive is None or self.distrust_cause or self.is_confirming:
            return None
        return promise_ballot(self.state, next_state, self._signer.key, directive.prepare)

    def _find_vote(self, directive: Directive) -> VoterState | None:
        state, key = self._history.state, self._signer.key
        value = directive.value if directive.value is self._valid_value else None
        if value is None or (isinstance(value, Entry) and not self._is_data_stored(value)):
            return promise_ballot(self.state, state, key, directive.prepare)
        return accept_value(self.state, state, key, directive.prepare, value)

    def _is_data_stored(self, entry: Entry) -> bool:
        model = ModelId(entry.model_hash, entry.manifest_hash)
        return not entry.needs_stored_model or self._environment.holds_model(model)

    def record_stored_state(self, state: VoterState) -> None:
        previous, self.state = self.state, state
        if state.sequence == previous.sequence:
            self.is_confirming = False
        elif state != replace(previous, sequence=state.sequence):
            log_phase(state.round, "voted" if state.accepted_ballot == state.promised else "promised")
        if (state.position, state.accepted_ballot) != (previous.position, previous.accepted_ballot):
            self._acceptance = self._sign_acceptance()
        if state.incarnation != previous.incarnation and self.distrust_cause is not None:
            log_distrust(self.distrust_cause)
            self.distrust_cause = None

    def _sign_acceptance(self) -> Acceptance | None:
        ballot, entry = self.state.accepted_ballot, self.state.accepted_entry
        if ballot is None:
            return None
        value_hash = hash_value(self.state.accepted_value)
        signature = sign_vote(self._signer, ballot, value_hash)
        return Acceptance(
            ballot, value_hash, entry.model_hash if entry and entry.needs_stored_model else None, signature
        )


def log_distrust(cause: DistrustCause) -> None:
    logger.warning("%s: this peer votes again after the ledger records its new incarnation", cause.value)
