"""Why a site may not approve a proposal, given the ledger and the pending approvals. Nothing here waits."""

import dataclasses
from collections.abc import Collection

from swarmledger.errors import RequestError
from swarmledger.ledger.commands.approvals import has_capacity
from swarmledger.ledger.commands.conflicts import (
    find_incompatibility,
    is_combination_valid,
    is_contradiction,
    list_omitted_retention_keys,
)
from swarmledger.ledger.commands.records import CommandState
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION, LedgerError, encode_value
from swarmledger.ledger.formats.format_5_upgrade import UNRECORDED_NUMBER
from swarmledger.ledger.governance import (
    Change,
    MembershipChange,
    Proposal,
    Revert,
    SetSettings,
    apply_proposal,
    compute_proposal_id,
    is_in_effect,
)
from swarmledger.ledger.secure_mode import check_mode_separation
from swarmledger.ledger.setting_placement import check_proposal_placement
from swarmledger.peer.peer import Peer
from swarmledger.protocol.changes import check_dropped_rounds, describe_pruned_target, is_target_pruned
from swarmledger.protocol.proposals import PendingProposals, is_unsupported, needs_repetition

_MAX_CORRECTION_BYTES = 256 * 1024
_MAX_TOTAL_CORRECTION_BYTES = 32 * 1024 * 1024
"""A checkpoint has every member's corrections, and must fit into a frame."""


def find_committed_number(peer: Peer, pending: PendingProposals, proposal_id: bytes) -> int | None:
    """A proposal that only this site's uncommitted commands have opened in `pending` may still get another number."""
    number = pending.numbers.get(proposal_id)
    return number if number == peer.pending.numbers.get(proposal_id) and number != UNRECORDED_NUMBER else None


def select_compatible_numbers(
    peer: Peer, pending: PendingProposals, proposal_ids: Collection[bytes]
) -> tuple[int, ...]:
    """Return those that are still pending, and that this site approves or that conflict with no pending proposal."""
    configuration = peer.history.state.configuration
    changes = [proposal.change for proposal in pending.proposals.values()]
    is_valid = is_combination_valid(configuration, changes)

    def is_conflicting(change: Change) -> bool:
        is_incompatible = not is_valid and find_incompatibility(configuration, change, changes)
        return bool(is_incompatible or is_unsupported(change) or _find_contradiction(peer, change, pending.proposals))

    return tuple(
        number
        for proposal_id, proposal in pending.proposals.items()
        if proposal_id in proposal_ids and not needs_repetition(peer.history, proposal)
        if (number := find_committed_number(peer, pending, proposal_id)) is not None
        if peer.key in pending.approvers[proposal_id] or not is_conflicting(proposal.change)
    )


def check_corrections_size(peer: Peer, previous: CommandState, result: CommandState) -> None:
    """A request that does not enlarge the corrections, such as a withdrawal, is always accepted."""
    max_bytes = min(_MAX_CORRECTION_BYTES, _MAX_TOTAL_CORRECTION_BYTES // len(peer.history.state.members))
    previous_count, byte_count = (
        len(encode_value(dict(item.corrections).get(peer.key))) for item in (previous, result)
    )
    if byte_count > max(max_bytes, previous_count):
        raise RequestError(
            "too_many_requests",
            f"this site's corrections and the proposals that they replace would take {byte_count} bytes, and the "
            f"limit is {max_bytes}; its approvals still count, so first run `swarmledger proposal withdraw`",
        )


def check_capacity(pending: PendingProposals, proposal_id: bytes, change: Change) -> None:
    if proposal_id not in pending.proposals and not has_capacity(count := len(pending.proposals), change):
        raise RequestError("too_many_requests", f"{count} proposals are pending; approve or withdraw some first")


def needs_proposal(peer: Peer, proposal_id: bytes, proposal: Proposal) -> bool:
    """Refuse an invalid change. One that is in effect needs a proposal only to end a contradicting, approved one."""
    state, pending, change = peer.history.state, peer.pending, proposal.change
    peer.consortium.check_request(change)
    try:
        is_redundant = not isinstance(change, Revert) and is_in_effect(state.configuration, state.model_hash, change)
    except LedgerError as error:
        raise RequestError("invalid_proposal", str(error)) from error
    if is_redundant:
        other_id = _find_contradiction(peer, change, pending.approved)
        if not state.can_apply(change) or not (other_id or proposal_id in pending.proposals):
            return False
        if other_id and isinstance(change, MembershipChange):
            raise RequestError(
                "invalid_proposal",
                f"the approved proposal {other_id.hex()} is about to change this member; withdraw its approvals with "
                "`swarmledger proposal withdraw`",
            )
    check_proposal(peer, proposal)
    return True


def check_proposal(peer: Peer, proposal: Proposal) -> None:
    state, change = peer.history.state, proposal.change
    check_target(peer, change)
    check_unfinished(peer, change)
    try:
        if isinstance(change, Revert) and change.model_hash == state.model_hash:
            raise LedgerError(f"the study already has the model of round {change.round}")
        configuration = apply_proposal(state.configuration, proposal)
        check_dropped_rounds(peer.history, change, state.model_hash)
        check_mode_separation(peer.history, change, state.model_hash)
        if isinstance(change, SetSettings):
            check_proposal_placement(change.values, configuration.settings)
    except LedgerError as error:
        raise RequestError("invalid_proposal", str(error)) from error


def list_minority_ids(peer: Peer, pending: PendingProposals) -> list[bytes]:
    """Return the IDs of the other members' own removals that neither this site nor a majority approves."""
    return [key for key in pending.approved if peer.key not in pending.approvers[key] and not pending.has_majority(key)]


def find_site_incompatibility(
    peer: Peer, pending: PendingProposals, proposal: Proposal, ignored_ids: Collection[bytes]
) -> str | None:
    state = peer.history.state
    proposals = pending.approved | pending.select_approved_by(peer.key)
    if compute_proposal_id(state.study_id, proposal) in proposals or has_ended(peer, proposal):
        return None
    others = [item.change for key, item in proposals.items() if key not in ignored_ids]
    return find_incompatibility(state.configuration, proposal.change, others)


def check_compatibility(
    peer: Peer, pending: PendingProposals, proposal: Proposal, leader_deferred_ids: list[bytes] | None
) -> None:
    """Refuse what would be refused after the approved changes and this site's. It would wait, and apply much later."""
    # One member's deferred removal of itself must not veto a majority's change.
    if ignored_ids := set(list_minority_ids(peer, pending)):
        ignored_ids &= set(peer.list_deferred_ids() if leader_deferred_ids is None else leader_deferred_ids)
    if reason := find_site_incompatibility(peer, pending, proposal, ignored_ids):
        raise RequestError(
            "invalid_proposal",
            f"after the pending changes that are approved or have this site's approval, {reason}; "
            "`swarmledger proposal list` shows them, and `swarmledger proposal withdraw` withdraws one",
        )


def check_replaced_retention(peer: Peer, pending: PendingProposals, change: Change) -> None:
    """A request replaces whole approvals. It cannot show whether their other keys still hold, and pruning is final."""
    for proposal_id, proposal in pending.select_approved_by(peer.key).items():
        if keys := list_omitted_retention_keys(peer.history.state.settings, proposal.change, change):
            raise RequestError(
                "invalid_proposal",
                f"this would replace this site's approval of proposal {proposal_id.hex()}, and could prune models "
                f"without its {', '.join(keys)}; that approval still counts, so repeat the request with a value for "
                "each of those keys, or first run `swarmledger proposal withdraw`",
            )


def check_target(peer: Peer, change: Change) -> None:
    if isinstance(change, Revert) and is_target_pruned(peer.history, change.round):
        raise RequestError("invalid_proposal", describe_pruned_target(change.round))


def check_unfinished(peer: Peer, change: Change) -> None:
    if not (state := peer.history.state).can_apply(change):
        upgraded = dataclasses.replace(state.configuration, next_format_version=LEDGER_FORMAT_VERSION)
        advice = (
            "this change needs `swarmledger study upgrade SITE_DIR` first"
            if upgraded.is_closing_change(change)
            else "see `swarmledger genesis --continue-from`"
        )
        raise RequestError("invalid_proposal", f"the study finished with round {state.final_round}; {advice}")


def has_ended(peer: Peer, proposal: Proposal) -> bool:
    state, change = peer.history.state, proposal.change
    return not state.can_apply(change) or proposal.generation < state.configuration.get_generation(change)


def _find_contradiction(peer: Peer, change: Change, proposals: dict[bytes, Proposal]) -> bytes | None:
    settings = peer.history.state.settings
    return next((key for key, other in proposals.items() if is_contradiction(settings, change, other.change)), None)
