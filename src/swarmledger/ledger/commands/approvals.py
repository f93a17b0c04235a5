"""The open proposals and their approvers.

A proposal is open while a member approves it and no entry has changed its subjects. A site approves at most one of
two contradicting proposals: that of its newer request. See `corrections.py` for the renewal of such a request.
"""

from collections.abc import Collection, Iterable, Set

import msgspec
from msgspec.structs import replace

from swarmledger.ledger.commands.conflicts import find_incompatibility, is_contradiction
from swarmledger.ledger.commands.context import CommandContext
from swarmledger.ledger.commands.corrections import add_corrections, update_corrections
from swarmledger.ledger.commands.deferred_removals import defer_approvals, prune_approvals, withdraw_approvals
from swarmledger.ledger.commands.records import ChangeApprovals, CommandState, OpenProposal
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.governance import (
    Change,
    Proposal,
    RemoveMember,
    ReplaceMember,
    SignedApprovals,
    apply_proposal,
    compute_proposal_id,
)
from swarmledger.ledger.members import MAX_MEMBER_COUNT
from swarmledger.ledger.signing import Key

MAX_PENDING_PROPOSALS = 256


def has_capacity(proposal_count: int, change: Change) -> bool:
    """Return whether a proposal of `change` may open. A site that has used up the limit must not block its removal."""
    reserved_count = MAX_MEMBER_COUNT if isinstance(change, RemoveMember | ReplaceMember) else 0
    return proposal_count < MAX_PENDING_PROPOSALS + reserved_count


class ApprovalTable:
    """A mutable copy of the proposals and corrections of `context.command_state`, indexed by proposal number."""

    def __init__(self, context: CommandContext) -> None:
        state = context.command_state
        self._context = context
        self._configuration = context.configuration
        self._proposals = {item.number: item.proposal for item in state.proposals}
        self._approvers = {item.number: set(item.approvers) for item in state.proposals}
        self._numbers = {encode_value(item.proposal): item.number for item in state.proposals}
        self._next_number = state.next_proposal_number
        self._corrections = dict(state.corrections)
        self._deferred_removals = state.deferred_removals
        self._compatibility_cache: dict[tuple[bytes, tuple[int, ...]], bool] = {}
        self._contradictions: dict[tuple[int, bytes], bool] = {}

    def create_state(self) -> CommandState:
        proposals = (OpenProposal(i, item, tuple(sorted(self._approvers[i]))) for i, item in self._proposals.items())
        return replace(
            self._context.command_state,
            proposals=tuple(proposals),
            next_proposal_number=self._next_number,
            corrections=tuple(item for item in self._corrections.items() if item[1]),
            deferred_removals=self._deferred_removals,
        )

    def change_approvals(self, key: Key, operation: ChangeApprovals) -> None:
        """The approval of a proposal that has ended, or that exceeds the limit, has no effect."""
        context = self._context
        numbers = {i: self._proposals[i] for i in operation.approved_numbers if i in self._proposals}
        numbers = {i: proposal for i, proposal in numbers.items() if context.can_record_approval(proposal.change)}
        approved = [
            item for item in operation.approved if context.can_record_approval(item.change) and self._may_approve(item)
        ]
        proposals = [*numbers.values(), *approved]
        changes = [*operation.confirmed, *(proposal.change for proposal in proposals)]
        withdrawn_changes, replaced = set(map(encode_value, operation.withdrawn)), list[Proposal]()
        encoded_changes = msgspec.msgpack.encode(changes)
        self._deferred_removals = withdraw_approvals(self._deferred_removals, key, operation.withdrawn)
        for number, proposal in self._select_approved_by(key).items():
            if number in numbers:
                continue
            if self._is_contradicted(number, changes, encoded_changes):
                replaced.append(proposal)
                self._defer_approvals(proposal, {key}, changes)
                self._remove_approvers(number, {key})
            elif withdrawn_changes and encode_value(proposal.change) in withdrawn_changes:
                self._remove_approvers(number, {key})
        for number in numbers:
            self._approvers[number].add(key)
        for proposal in approved:
            self._add_approver(proposal, key)
        if (corrections := self._corrections.get(key, ())) or replaced:
            own_proposals = self._select_approved_by(key).values()
            self._corrections[key] = add_corrections(
                context, corrections, own_proposals, replaced, proposals, operation.confirmed
            )

    def import_approvals(self, records: Collection[SignedApprovals], proposals: Iterable[Proposal]) -> None:
        proposals_by_id = {compute_proposal_id(self._context.study_id, item): item for item in proposals}
        current = {proposal_id: item for proposal_id, item in proposals_by_id.items() if self._is_current(item)}
        for record in records:
            self._corrections[record.signer] = record.corrections
            for proposal_id in filter(current.__contains__, record.proposal_ids):
                self._add_approver(current[proposal_id], record.signer)
        self._renew_corrections()

    def end_round(self, remaining_keys: Set[Key], applied: Collection[Change] = ()) -> None:
        """End the proposals whose subjects an entry has changed, and the approvals of all but `remaining_keys`."""
        for number, proposal in list(self._proposals.items()):
            self._defer_approvals(proposal, self._approvers[number], applied)
            kept_keys = remaining_keys if self._is_current(proposal) else set()
            self._remove_approvers(number, self._approvers[number] - kept_keys)
        self._deferred_removals = prune_approvals(self._deferred_removals, remaining_keys, applied)
        self._corrections = {key: items for key, items in self._corrections.items() if key in remaining_keys}
        self._renew_corrections()

    def _defer_approvals(self, proposal: Proposal, keys: Set[Key], causes: Collection[Change]) -> None:
        if self._context.rules.keeps_removal_approvals:
            self._deferred_removals = defer_approvals(self._deferred_removals, proposal.change, keys, causes)

    def _is_contradicted(self, number: int, changes: Iterable[Change], encoded_changes: bytes) -> bool:
        """Most commands of a decision request the same `changes`."""
        if (inputs := (number, encoded_changes)) not in self._contradictions:
            settings, approved = self._configuration.settings, self._proposals[number].change
            self._contradictions[inputs] = any(is_contradiction(settings, approved, change) for change in changes)
        return self._contradictions[inputs]

    def _renew_corrections(self) -> None:
        pending_changes = {encode_value(proposal.change) for proposal in self._proposals.values()}
        for key, corrections in self._corrections.items():
            self._corrections[key] = update_corrections(self._context, key, corrections, pending_changes, self._renew)

    def _renew(self, key: Key, renewal: Proposal) -> bool:
        """Approve `renewal` if it is valid now, and after the changes that the site `key` or a majority approves."""
        majority, approvers = self._configuration.members.majority, self._approvers
        numbers = tuple(number for number, keys in approvers.items() if key in keys or len(keys) >= majority)
        # Many sites may renew one correction, and each check takes time in proportion to the members.
        if (inputs := (encode_value(renewal), numbers)) not in self._compatibility_cache:
            self._compatibility_cache[inputs] = self._is_compatible(renewal, numbers)
        if is_compatible := self._compatibility_cache[inputs]:
            # An imported proposal of the same change may lack the mark.
            unmarked = Proposal(renewal.change, renewal.generation)
            self._add_approver(unmarked if encode_value(unmarked) in self._numbers else renewal, key)
        return is_compatible

    def _is_compatible(self, proposal: Proposal, numbers: Iterable[int]) -> bool:
        try:
            apply_proposal(self._configuration, proposal)
        except LedgerError:
            return False
        others = [self._proposals[number].change for number in numbers]
        return find_incompatibility(self._configuration, proposal.change, others) is None

    def _is_current(self, proposal: Proposal) -> bool:
        return proposal.generation == self._configuration.get_generation(proposal.change)

    def _may_approve(self, proposal: Proposal) -> bool:
        is_open = encode_value(proposal) in self._numbers
        return is_open or (self._is_current(proposal) and has_capacity(len(self._proposals), proposal.change))

    def _select_approved_by(self, key: Key) -> dict[int, Proposal]:
        return {number: proposal for number, proposal in self._proposals.items() if key in self._approvers[number]}

    def _add_approver(self, proposal: Proposal, key: Key) -> None:
        number = self._numbers.setdefault(encode_value(proposal), self._next_number)
        if number == self._next_number:
            self._proposals[number], self._approvers[number], self._next_number = proposal, set(), number + 1
        self._approvers[number].add(key)

    def _remove_approvers(self, number: int, keys: Set[Key]) -> None:
        self._approvers[number] -= keys
        if not self._approvers[number]:
            del self._approvers[number], self._numbers[encode_value(self._proposals.pop(number))]
