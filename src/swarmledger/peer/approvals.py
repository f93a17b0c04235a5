"""An operator's requests to propose, approve and withdraw changes, and to confirm the disk."""

from typing import Any

from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import (
    Change,
    Proposal,
    Revert,
    SetSettings,
    apply_proposal,
    compute_proposal_id,
    count_required_approvals,
    is_in_effect,
)
from swarmledger.ledger.members import normalize_name
from swarmledger.ledger.setting_placement import check_proposal_placement
from swarmledger.ledger.signing import Key
from swarmledger.ledger.views import describe_change
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import read_entry, require_history, require_recovery
from swarmledger.peer.view import PeerView
from swarmledger.protocol.changes import select_changes

MAX_PENDING_PROPOSALS = 256


def find_member(peer: Peer, name: str, replacement_key: Key | None = None) -> tuple[str, Key]:
    """Return the name and key of a member, or of the former member that an applied proposal removed or replaced."""
    name, history = normalize_name(name), peer.history
    member = history.state.members.find_by_name(name)
    if member is not None and member.key != replacement_key:
        return name, member.key
    former_keys = [key for key, departure in history.departures.items() if departure.name == name]
    if not former_keys and member is None:
        raise RequestError("invalid_proposal", f"{name!r} is not a member")
    return name, former_keys[-1] if former_keys else replacement_key or b""


async def propose_revert(peer: Peer, round_number: int) -> dict[str, Any]:
    """Approve the only revert to `round_number`, so that a site that asks after it was applied undoes no new round.

    The round that applied it has the same model, and is the target of a deliberate second revert.
    """
    _check_may_approve(peer)
    history = peer.history
    if round_number > history.state.round:
        raise RequestError(
            "invalid_proposal", f"round {round_number} is not committed; the newest round is {history.state.round}"
        )
    await require_history(peer, round_number)
    source = (await read_entry(peer, round_number)).entry if round_number else history.genesis
    change = Revert(round_number, source.model_hash, source.manifest_hash)
    proposal_id = compute_proposal_id(history.state.study_id, Proposal(change, 0))
    if applied_round := history.applied_proposal_rounds.get(proposal_id):
        return {**_describe_state(peer, proposal_id), "applied_round": applied_round}
    if round_number not in history.retained.model_hashes:
        raise RequestError("invalid_proposal", _describe_pruned_target(round_number))
    return await propose_change(peer, change)


async def propose_change(peer: Peer, change: Change) -> dict[str, str]:
    """Approve `change`. A change that is already in effect succeeds, so that every site can run one command."""
    _check_may_approve(peer)
    state = peer.history.state
    proposal = Proposal(change, state.configuration.get_generation(change))
    try:
        if proposal.generation and is_in_effect(state.configuration, state.model_hash, change):
            applied_id = compute_proposal_id(state.study_id, Proposal(change, proposal.generation - 1))
            return {"proposal_id": applied_id.hex(), "state": "applied"}
        if state.is_finished:
            raise LedgerError(f"the study finished with round {state.round}; see `swarmledger genesis --continue-from`")
        if isinstance(change, Revert) and change.model_hash == state.model_hash:
            raise LedgerError(f"the study already has the model of round {change.round}")
        configuration = apply_proposal(state.configuration, proposal)
        if isinstance(change, SetSettings):
            check_proposal_placement(change.values, configuration.settings)
    except LedgerError as error:
        raise RequestError("invalid_proposal", str(error)) from error
    proposal_id, pending = compute_proposal_id(state.study_id, proposal), peer.gossip.pending.proposals
    if proposal_id not in pending and len(pending) >= MAX_PENDING_PROPOSALS:
        raise RequestError("too_many_requests", f"{len(pending)} proposals are pending; approve or withdraw some first")
    await peer.gossip.change_approvals(approve=[proposal])
    return _describe_state(peer, proposal_id)


async def approve_proposal(peer: Peer, id_prefix: str) -> dict[str, str]:
    proposal_id = await _find_proposal_id(peer, id_prefix)
    if (proposal := peer.gossip.pending.proposals.get(proposal_id)) is not None:
        _check_may_approve(peer)
        await peer.gossip.change_approvals(approve=[proposal])
    return _describe_state(peer, proposal_id)


async def approve_all_proposals(peer: Peer) -> dict[str, list[str]]:
    _check_may_approve(peer)
    await peer.gossip.synchronize_records()
    proposals = peer.gossip.pending.proposals
    if proposals:
        await peer.gossip.change_approvals(approve=list(proposals.values()))
    return {"proposal_ids": [proposal_id.hex() for proposal_id in proposals]}


async def withdraw_approval(peer: Peer, id_prefix: str) -> dict[str, str]:
    proposal_id = await _find_proposal_id(peer, id_prefix)
    if round_number := peer.history.applied_proposal_rounds.get(proposal_id):
        raise RequestError("invalid_proposal", f"proposal {proposal_id.hex()} was applied in round {round_number}")
    _check_may_approve(peer)
    await peer.gossip.change_approvals(withdraw=[proposal_id])
    return _describe_state(peer, proposal_id)


async def confirm_disk(peer: Peer) -> None:
    """Return once the statement that this disk was not rolled back is durable."""
    voter = peer.replica.voter
    voter.request_confirmation()
    peer.stepper.wake()
    await peer.stepper.wait_until(lambda: not voter.is_confirming)
    # The peer may have found a lost vote meanwhile, which raises here.
    voter.request_confirmation()


def list_proposals(view: PeerView) -> list[dict[str, Any]]:
    pending, members = view.pending, view.state.members
    # With several groups, only the leader gets enough heartbeats to know why a change waits.
    has_all_reports = members.group_count == 1 or view.leader == view.key
    statuses = {key: observation.status for key, observation in view.online.items()}
    reasons = select_changes(view.state, pending, statuses).deferral_reasons if has_all_reports else {}
    descriptions = []
    for proposal_id, proposal in pending.proposals.items():
        approvers, is_approved = pending.approvers[proposal_id], proposal_id in pending.approved
        required_count = count_required_approvals(change := proposal.change, members)
        if isinstance(change, Revert) and change.round not in view.history.retained.model_hashes:
            if change.round >= view.history.first_round:
                reasons[proposal_id] = _describe_pruned_target(change.round)
        descriptions.append(
            {
                "proposal_id": proposal_id.hex(),
                "change": describe_change(proposal.change),
                "approvers": [member.name for member in members if member.key in approvers],
                "missing_approvers": [member.name for member in members if member.key not in approvers],
                "approvals_needed": 0 if is_approved else required_count - len(approvers),
                "is_approved": is_approved,
                "is_approved_by_this_site": view.key in approvers,
                "deferral_reason": reasons.get(proposal_id),
            }
        )
    return descriptions


def _describe_pruned_target(round_number: int) -> str:
    return f"the retention policy has pruned the model of round {round_number}; `swarmledger inspect` lists the others"


def _check_may_approve(peer: Peer) -> None:
    """A peer in a minority may approve, which takes effect when the partition ends."""
    if peer.key not in peer.history.state.members:
        raise RequestError("not_member", f"{peer.config.name!r} is not a member, so it cannot approve proposals")
    require_recovery(peer)


async def _find_proposal_id(peer: Peer, id_prefix: str) -> bytes:
    def find_matches() -> list[bytes]:
        known_ids = {*peer.gossip.pending.proposals, *peer.history.applied_proposal_rounds}
        return [proposal_id for proposal_id in known_ids if proposal_id.hex().startswith(id_prefix.strip().lower())]

    # The proposal may still be on its way from the site that made it.
    await peer.stepper.wait_until(find_matches, peer.replica.detector.timeout_seconds)
    if not (matches := find_matches()):
        await require_history(peer, 0)
    if len(matches) != 1:
        raise RequestError(
            "not_found", f"{len(matches)} proposals have an ID that starts with {id_prefix!r}; expected 1"
        )
    return matches[0]


def _describe_state(peer: Peer, proposal_id: bytes) -> dict[str, str]:
    if proposal_id in peer.history.applied_proposal_rounds:
        state = "applied"
    elif proposal_id in peer.gossip.pending.approved:
        state = "approved"
    else:
        state = "pending" if proposal_id in peer.gossip.pending.proposals else "withdrawn"
    return {"proposal_id": proposal_id.hex(), "state": state}
