"""Which approved proposals and incarnation claims the next entry may carry, and why the others must wait."""

from collections.abc import Mapping
from typing import NamedTuple

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import IncarnationClaim
from swarmledger.ledger.governance import (
    Configuration,
    JoinChange,
    MembershipChange,
    Proposal,
    RemoveMember,
    Revert,
    SetLifecycle,
    SignedApprovals,
    apply_proposal,
    count_required_approvals,
    is_approved,
)
from swarmledger.ledger.history import History
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.signing import Key, verify_record
from swarmledger.ledger.state import StudyState, apply_changes, is_claim_applicable
from swarmledger.protocol.messages import Status
from swarmledger.protocol.proposals import PendingProposals


class ChangeSet(NamedTuple):
    proposals: dict[bytes, Proposal]
    claims: tuple[IncarnationClaim, ...]
    configuration: Configuration
    """The result of applying `proposals` and `claims`."""
    deferral_reasons: dict[bytes, str]

    @property
    def changes_members(self) -> bool:
        return any(isinstance(proposal.change, MembershipChange) for proposal in self.proposals.values())


def select_changes(
    state: StudyState,
    pending: PendingProposals,
    online: Mapping[Key, Status],
    *,
    allows_membership: bool = True,
    revert: Revert | None = None,
) -> ChangeSet:
    """`revert` is the one whose model the entry has. Other reverts wait."""
    configuration, selected, reasons = state.configuration, {}, {}
    for proposal_id, proposal in sorted(pending.approved.items(), key=lambda item: _get_order(item[1])):
        try:
            next_configuration = apply_proposal(configuration, proposal)
            if isinstance(proposal.change, Revert) and proposal.change != revert:
                raise LedgerError(f"no online member has verified the model of round {proposal.change.round} yet")
            if isinstance(proposal.change, MembershipChange):
                if not allows_membership:
                    raise LedgerError("a majority of the next members has not stored the model")
                _check_readiness(state, proposal.change, next_configuration.members, online)
        except LedgerError as error:
            reasons[proposal_id] = str(error)
        else:
            configuration, selected[proposal_id] = next_configuration, proposal
    claims = select_claims(state.study_id, configuration.members, online)
    return ChangeSet(selected, claims, apply_changes(configuration, (), claims), reasons)


def select_revert(history: History, pending: PendingProposals) -> Revert | None:
    """Return an approved revert whose model is retained."""
    changes = (proposal.change for proposal in pending.approved.values())
    retained = history.retained.model_hashes
    return next(
        (item for item in changes if isinstance(item, Revert) and retained.get(item.round) == item.model_hash), None
    )


def select_claims(study_id: bytes, members: MemberSet, online: Mapping[Key, Status]) -> tuple[IncarnationClaim, ...]:
    return tuple(
        claim
        for key, status in online.items()
        if (claim := _find_claim(members, status)) and claim.signer == key and verify_record(study_id, claim)
    )


def select_approvals(state: StudyState, pending: PendingProposals, changes: ChangeSet) -> tuple[SignedApprovals, ...]:
    """Return few approval records that together approve every proposal of `changes`."""
    signers: set[Key] = set()
    for proposal_id, proposal in changes.proposals.items():
        approvers = pending.approvers[proposal_id]
        if isinstance(proposal.change, RemoveMember) and proposal.change.key in approvers:
            signers.add(proposal.change.key)
        elif not is_approved(proposal.change, approvers & signers, state.members):
            missing_count = count_required_approvals(proposal.change, state.members) - len(approvers & signers)
            signers.update(sorted(approvers - signers)[:missing_count])
    return tuple(pending.approval_records[key] for key in sorted(signers))


def has_voting_majority(members: MemberSet, statuses: Mapping[Key, Status]) -> bool:
    """Return whether `statuses` include a majority of `members` that can vote once their claims are recorded."""
    voter_count = sum(
        members.get_member(key).incarnation == status.voter.incarnation or _find_claim(members, status) is not None
        for key, status in statuses.items()
        if key in members
    )
    return voter_count >= members.majority


def _check_readiness(
    state: StudyState, change: MembershipChange, members: MemberSet, online: Mapping[Key, Status]
) -> None:
    if isinstance(change, JoinChange):
        status = online.get(change.member.key)
        if status is None:
            raise LedgerError(f"{change.member.name!r} is not online")
        if not status.is_recovered or status.model_round < state.round:
            raise LedgerError(f"{change.member.name!r} is catching up")
    if not has_voting_majority(members, online):
        raise LedgerError("a majority of the next members is not online")
    # A member's status may precede the last commit.
    if sum(key in members and status.has_entries(state.round - 1) for key, status in online.items()) < members.majority:
        raise LedgerError("a majority of the next members does not have all entries yet")


def _find_claim(members: MemberSet, status: Status) -> IncarnationClaim | None:
    claim = status.incarnation_claim
    return claim if claim is not None and is_claim_applicable(members, claim) else None


def _get_order(proposal: Proposal) -> int:
    """Joins come before removals, so that the next majority is as large as possible. Nothing follows `finish`."""
    if isinstance(proposal.change, SetLifecycle):
        return 4 if proposal.change.action == "finish" else 3
    if isinstance(proposal.change, RemoveMember):
        return 2
    return 1 if isinstance(proposal.change, JoinChange) else 0
