"""The Paxos proposer: which ballot may start, what phase 1 allows it to propose, and when it has a certificate.

The caller stores its own promise before it sends the prepare, so that no ballot is used twice across restarts.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from swarmledger.consensus.acceptor import Prepare, is_voter
from swarmledger.ledger.encoding import Record, hash_value
from swarmledger.ledger.entry import Ballot, Certificate, Decision, Entry, Position, verify_vote
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState


class Acceptance(Record, frozen=True):
    """Phase 2b: a signed vote. `model_hash` is None for a decision."""

    ballot: Ballot
    value_hash: bytes
    model_hash: bytes | None
    signature: bytes


class VoterReport(Record, frozen=True):
    """A voter's durable state in its open instance. It serves as the promise (1b) and as the vote (2b).

    `has_lost_model` means that the model of `acceptance` is no longer on the voter's disk; a file that awaits
    verification is not lost.
    """

    position: Position
    incarnation: bytes
    has_lost_state: bool
    sequence: int
    promised: Ballot | None
    acceptance: Acceptance | None
    has_promised_all_member_ballot: bool = False
    has_lost_model: bool = False
    confirmed_incarnation: bytes = b""
    unnamed_members: tuple[int, ...] = ()
    is_copy: bool = False
    has_earlier_promise: bool = False

    @property
    def is_replaced(self) -> bool:
        """Whether the disk may lack votes for another reason than a reboot."""
        return self.has_lost_state or self.is_copy


class PhaseOneResult(NamedTuple):
    """`constraint` is the vote whose value must be proposed unchanged, or None if any value may be proposed."""

    constraint: Acceptance | None


def count_blocking_members(state: StudyState) -> int:
    """Return how many members intersect every majority."""
    return len(state.members) - state.members.majority + 1


def count_reboot_quorum(state: StudyState) -> int:
    """Return how many disks that were at most rebooted meet every majority in one that was not rolled back."""
    member_count, majority = len(state.members), state.members.majority
    if (rollback_count := state.settings.max_rollback_count) is None:
        return member_count
    return max(majority, member_count - majority + min(rollback_count, majority - 1) + 1)


def select_ordinary_voters(state: StudyState, reports: Mapping[Key, VoterReport]) -> list[VoterReport]:
    """Return those of the members' `reports` that count in an ordinary ballot.

    A copy may have voted in an all-member ballot that named it. If its original runs again, that one is trusted and
    knows nothing of those votes. So a named member counts only with a disk that its operator has confirmed. That
    also discards the promise of a member that was then rolled back, and has voted in a lower reboot ballot.
    """
    index_sets = {
        report.unnamed_members
        for report in reports.values()
        if report.has_promised_all_member_ballot and report.position == state.position
    }
    unnamed = set(range(len(state.members))).intersection(*index_sets)
    return [
        report
        for key, report in reports.items()
        if state.is_trusted(key, report.confirmed_incarnation)
        or (state.members.indices[key] in unnamed and state.is_trusted(key, report.incarnation))
    ]


def create_ballot(key: Key, incarnation: bytes, seen_ballots: Iterable[Ballot | None]) -> Ballot:
    return Ballot(1 + max((ballot.number for ballot in seen_ballots if ballot), default=0), key, incarnation)


class Proposer:
    """One ballot of one instance, which proposes at most one value."""

    def __init__(self, state: StudyState, prepare: Prepare) -> None:
        self.prepare = prepare
        self.value: Entry | Decision | None = None
        self.value_hash = b""
        self._state = state
        self._result: PhaseOneResult | None = None
        self._is_reboot_ballot = False
        """Whether phase 1 has ended with `count_reboot_quorum`. Replaced disks then count as absent in both phases."""
        self._votes: dict[int, bytes] = {}

    @property
    def has_completed_phase_one(self) -> bool:
        return self._result is not None

    @property
    def is_unconstrained(self) -> bool:
        return self._result is not None and self._result.constraint is None

    def evaluate_promises(
        self, reports: Mapping[Key, VoterReport], is_model_available: Callable[[bytes], bool]
    ) -> PhaseOneResult | None:
        """Return the result of phase 1, or None while it lacks a quorum. The first result is final.

        The promises of ordinary voters must intersect every majority. Voters that accepted an unobtainable model are
        left out of them. An all-member ballot needs every member's promise for that, or else a reboot quorum. Nothing
        else limits how many members have lost state, because the ledger may be outdated.
        """
        members, blocking_count = self._state.members, count_blocking_members(self._state)
        if self._result is None and len(reports) >= members.majority:
            promised = {
                key: report
                for key, report in reports.items()
                if (report.position, report.promised) == (self.prepare.position, self.prepare.ballot)
                and is_voter(self._state, self.prepare, key, report)
            }
            voters = select_ordinary_voters(self._state, promised)
            if not self.prepare.named_incarnations:
                if len(voters) >= members.majority:
                    self._result = _select_constraint(voters, voters, blocking_count, is_model_available)
                return self._result
            if len(promised) == len(members):
                self._result = _select_constraint(list(promised.values()), voters, blocking_count, is_model_available)
            if self._result is None:
                rebooted = [report for report in promised.values() if not report.is_replaced]
                self._result = _select_constraint(
                    rebooted, rebooted, count_reboot_quorum(self._state), is_model_available
                )
                self._is_reboot_ballot = self._result is not None
        return self._result

    def propose_value(self, value: Entry | Decision) -> None:
        value_hash = hash_value(value)
        if self._result is None or self.value is not None:
            raise RuntimeError(f"ballot {self.prepare.ballot.number} has not completed phase 1, or has proposed")
        if self._result.constraint is not None and self._result.constraint.value_hash != value_hash:
            raise RuntimeError(f"ballot {self.prepare.ballot.number} must propose the highest accepted value")
        self.value, self.value_hash = value, value_hash

    def collect_votes(self, reports: Mapping[Key, VoterReport]) -> Certificate | None:
        ballot, members = self.prepare.ballot, self._state.members
        for key, report in reports.items():
            acceptance, index = report.acceptance, members.indices.get(key)
            if (
                acceptance is None
                or index is None
                or index in self._votes
                or (self._is_reboot_ballot and report.is_replaced)
            ):
                continue
            if (acceptance.ballot, acceptance.value_hash) != (ballot, self.value_hash):
                continue
            if verify_vote(self._state.study_id, ballot, self.value_hash, key, acceptance.signature):
                self._votes[index] = acceptance.signature
            if len(self._votes) >= members.majority:
                break
        if len(self._votes) < members.majority:
            return None
        return Certificate(ballot, tuple(sorted(self._votes.items())))


def _select_constraint(
    promises: list[VoterReport], counted: list[VoterReport], min_count: int, is_model_available: Callable[[bytes], bool]
) -> PhaseOneResult | None:
    """Return the highest vote with an obtainable model, if `min_count` of the `counted` promises have no higher one."""
    if (count := len(counted)) < min_count:
        return None
    constraint, votes = None, [(report.acceptance, report) for report in promises if report.acceptance]
    for acceptance, report in sorted(votes, key=lambda vote: vote[0].ballot, reverse=True):
        if acceptance.model_hash is None or is_model_available(acceptance.model_hash):
            constraint = acceptance
            break
        count -= report in counted
    return PhaseOneResult(constraint) if count >= min_count else None
