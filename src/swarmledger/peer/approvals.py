"""An operator's requests to propose, approve and withdraw changes, and to confirm the disk.

A site's request replaces its approvals of contradicting proposals. Each answer describes the state after the
commit of its command.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection
from typing import Any

from swarmledger import tuning
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.approvals import ApprovalTable
from swarmledger.ledger.commands.records import ChangeApprovals
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.evaluators import list_admissions
from swarmledger.ledger.formats.format_5_upgrade import UNRECORDED_NUMBER
from swarmledger.ledger.governance import (
    Change,
    Proposal,
    RemoveEvaluator,
    RemoveMember,
    Revert,
    SetFormatVersion,
    SetLifecycle,
    SetSettings,
    compute_proposal_id,
    count_required_approvals,
    is_in_effect,
)
from swarmledger.ledger.members import normalize_name
from swarmledger.ledger.secure_mode import is_secure_after
from swarmledger.ledger.settings import normalize_numbers
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.views import describe_change
from swarmledger.peer.approval_checks import (
    check_capacity,
    check_compatibility,
    check_corrections_size,
    check_proposal,
    check_replaced_retention,
    check_target,
    check_unfinished,
    find_committed_number,
    find_site_incompatibility,
    has_ended,
    list_minority_ids,
    needs_proposal,
    select_compatible_numbers,
)
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import (
    read_entry,
    refuse_evaluator,
    require_history,
    require_membership,
    require_quorum,
    require_recovery,
    wait_for_leader_log,
)
from swarmledger.peer.view import PeerView
from swarmledger.protocol.changes import REPETITION_REASON, describe_pruned_target, is_target_pruned, select_changes
from swarmledger.protocol.proposals import PendingProposals, is_unsupported, list_proposal_ids, needs_repetition
from swarmledger.protocol.requests import DeferralRequest
from swarmledger.replica.late_admissions import LATE_ADMISSION_REASON, is_late_admission
from swarmledger.transport.rpc import RpcError


def find_member(peer: Peer, name: str, replacement_key: Key | None = None) -> tuple[str, Key]:
    """Return the name and key of a member, or of the former member that an applied proposal removed or replaced."""
    name, history = normalize_name(name), peer.history
    member = history.state.members.find_by_name(name)
    if member is not None and member.key != replacement_key:
        return name, member.key
    former_keys = [key for key, departure in history.departures.items() if departure.name == name]
    if any(evaluator.name == name for evaluator in history.state.evaluators.values()):
        raise RequestError("invalid_proposal", f"{name!r} is an evaluator; remove it, and then add the new key")
    if not former_keys and member is None:
        raise RequestError("invalid_proposal", f"{name!r} is not a member")
    return name, former_keys[-1] if former_keys else replacement_key or b""


def create_removal(peer: Peer, name: str) -> RemoveMember | RemoveEvaluator:
    """Return the removal of the member or evaluator `name`, or else of the former one that last had that name."""
    name, history = normalize_name(name), peer.history
    admissions = list_admissions(history.state.command_state.evaluator_changes)
    admission = next((item for item in reversed(admissions) if item.evaluator.name == name), None)
    if admission is not None and history.state.members.find_by_name(name) is None:
        if not any(item.name == name and item.round > admission.round for item in history.departures.values()):
            return RemoveEvaluator(name, admission.evaluator.key)
    return RemoveMember(*find_member(peer, name))


def create_settings_change(peer: Peer, values: dict[str, Any]) -> SetSettings:
    """Return one change for 300 and 300.0. A proposal of release 0.3.0, pending or in effect, keeps its own form."""
    state, requested, normalized = peer.history.state, SetSettings(values), SetSettings(normalize_numbers(values))
    for proposal in peer.pending.proposals.values():
        if isinstance(change := proposal.change, SetSettings):
            if encode_value(normalize_numbers(change.values)) == encode_value(normalized.values):
                return change
    if _find_applied_id(peer, requested) and is_in_effect(state.configuration, state.model_hash, requested):
        return requested
    return normalized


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
    return await propose_change(peer, change)


async def propose_change(peer: Peer, change: Change) -> dict[str, Any]:
    """Approve `change`. A change that is already in effect succeeds, so that every site can run one command.

    If an entry ends the proposal before the answer, the request applies to the state after that entry.
    """
    if change == SetLifecycle("finish") and (response := await peer.consortium.request_abandonment()):
        return response
    await wait_for_leader_log(peer)
    history, pending, replaced = peer.history, peer.pending, dict[bytes, Proposal]()
    while True:
        if isinstance(change, Revert) and (applied_id := _find_applied_id(peer, change)):
            await require_history(peer, change.round)
            if not history.state.is_finished and peer.key in history.state.members:
                replaced |= await _confirm_change(peer, change)
            applied_round = history.applied_proposal_rounds[applied_id]
            return {**_describe_state(peer, applied_id, replaced), "applied_round": applied_round}
        _check_may_approve(peer)
        await _require_format_3_entries(peer, change)
        proposal = pending.select_proposal(change)
        proposal_id = compute_proposal_id(history.state.study_id, proposal)
        if needs_proposal(peer, proposal_id, proposal):
            replaced |= await _approve_if_compatible(peer, proposal)
            if _is_applied(peer, proposal_id):
                return _describe_state(peer, proposal_id, replaced)
            if not has_ended(peer, proposal):
                check_target(peer, change)
                return _describe_state(peer, proposal_id, replaced)
            continue
        if history.state.can_apply(change):
            replaced |= await _confirm_change(peer, change)
        if pending.select_proposal(change) == proposal and not needs_proposal(peer, proposal_id, proposal):
            applied_id = _find_applied_id(peer, change)
            if not (proposal.generation or replaced):
                # No entry has changed its subjects, so the request repeats nothing.
                check_proposal(peer, Proposal(change, 0))
            return {**_describe_state(peer, applied_id or proposal_id, replaced), "state": "applied"}


async def approve_proposal(peer: Peer, id_prefix: str) -> dict[str, Any]:
    refuse_evaluator(peer)
    proposal_id, replaced = await _find_proposal_id(peer, id_prefix), dict[bytes, Proposal]()
    if proposal_id in peer.history.applied_proposal_rounds:
        return _describe_state(peer, proposal_id, await _confirm_applied_proposal(peer, proposal_id))
    _check_may_approve(peer)
    proposal = (peer.pending.ended | peer.pending.proposals)[proposal_id]
    await _require_format_3_entries(peer, proposal.change)
    if not has_ended(peer, proposal):
        if proposal_id not in peer.pending.proposals:
            raise RequestError("not_found", f"every approval of proposal {proposal_id.hex()} is withdrawn")
        if needs_repetition(peer.history, proposal):
            proposal = Proposal(proposal.change, proposal.generation, is_deliberate=True)
            proposal_id = compute_proposal_id(peer.history.state.study_id, proposal)
        replaced = await _approve_if_compatible(peer, proposal)
    if not _is_applied(peer, proposal_id):
        check_unfinished(peer, proposal.change)
        if has_ended(peer, proposal):
            raise RequestError(
                "invalid_proposal",
                f"proposal {proposal_id.hex()} is superseded, because an entry has changed its subject; "
                "`swarmledger proposal list` shows the pending ones",
            )
        check_target(peer, proposal.change)
    return _describe_state(peer, proposal_id, replaced)


async def approve_all_proposals(peer: Peer) -> dict[str, list[str]]:
    """Skip the proposals that contradict or exclude each other, unless this site has chosen one of them."""
    _check_may_approve(peer)
    await wait_for_leader_log(peer)
    history, pending = peer.history, peer.pending
    proposals = {key: item for key, item in pending.proposals.items() if history.state.can_apply(item.change)}
    if select_compatible_numbers(peer, pending, proposals):
        await _change_approvals(
            peer,
            lambda base: ChangeApprovals(approved_numbers=select_compatible_numbers(peer, base, proposals)),
            proposals,
        )
    own_proposals = pending.select_approved_by(peer.key)
    approved_ids = {key for key in proposals if _is_applied(peer, key)} | {
        key
        for key, proposal in own_proposals.items()
        if not needs_repetition(history, proposal) or own_proposals.keys() >= set(list_proposal_ids(history, proposal))
    }
    if proposals.keys() - approved_ids:
        # A removal since the request has ended all of this site's approvals.
        require_membership(peer)
    return {
        "proposal_ids": [proposal_id.hex() for proposal_id in proposals if proposal_id in approved_ids],
        "skipped_proposal_ids": [proposal_id.hex() for proposal_id in proposals if proposal_id not in approved_ids],
    }


async def withdraw_approval(peer: Peer, id_prefix: str) -> dict[str, Any]:
    history = peer.history
    try:
        proposal_id = await _find_proposal_id(peer, id_prefix)
    except RequestError:
        refuse_evaluator(peer)
        if peer.key not in history.state.members or history.state.is_closed:
            raise
        # The approval of a failed request may be in flight. An empty command follows it, or makes it invalid.
        await _change_approvals(peer, lambda _: ChangeApprovals())
        proposal_id = await _find_proposal_id(peer, id_prefix, may_wait=False)
    if proposal_id not in history.applied_proposal_rounds:
        _check_may_approve(peer)
        change = (peer.pending.ended | peer.pending.proposals)[proposal_id].change
        if peer.consortium.is_automatic(change):
            raise RequestError(
                "invalid_proposal",
                f"proposal {proposal_id.hex()} follows the consortium, so every member approves it automatically; to "
                "exclude a joiner, remove it from the study after its admission, or from the consortium",
            )
        await _change_approvals(peer, lambda _: ChangeApprovals(withdrawn=(change,)), [proposal_id])
    if round_number := history.applied_proposal_rounds.get(_resolve_id(peer, proposal_id)):
        raise RequestError("invalid_proposal", f"proposal {proposal_id.hex()} was applied in round {round_number}")
    return _describe_state(peer, proposal_id)


async def confirm_disk(peer: Peer, accepts_vote_loss: bool = False) -> None:
    """Return once the statement that this disk was not rolled back is durable."""
    voter = peer.replica.voter
    if peer.key in peer.replica.table.counter.list_possible_originals():
        raise RequestError(
            "lost_state", "another copy of this data directory has run and may have voted, so it cannot be confirmed"
        )
    voter.request_confirmation(accepts_vote_loss)
    peer.stepper.wake()
    await peer.stepper.wait_until(lambda: not voter.is_confirming)
    # The peer may have found a lost vote meanwhile, which raises here.
    voter.request_confirmation()


def list_proposals(view: PeerView) -> list[dict[str, Any]]:
    pending, members = view.pending, view.state.members
    # With several groups, only the leader gets enough heartbeats to know why a change waits.
    has_all_reports = members.group_count == 1 or view.leader == view.key
    reasons = select_changes(view.history, pending, view.online).deferral_reasons if has_all_reports else {}
    descriptions = []
    for proposal_id, proposal in pending.proposals.items():
        approvers, is_approved = pending.approvers[proposal_id], proposal_id in pending.approved
        required_count = count_required_approvals(change := proposal.change, members)
        applicable_id = proposal_id
        if needs_repetition(view.history, proposal):
            _, applicable_id = list_proposal_ids(view.history, proposal)
            reasons[proposal_id] = REPETITION_REASON
        if isinstance(change, Revert) and is_target_pruned(view.history, change.round):
            reasons[proposal_id] = describe_pruned_target(change.round)
        is_merging = view.state.is_training and view.state.median_distance
        if is_approved and not is_merging and is_late_admission(view.history, change):
            reasons.setdefault(proposal_id, LATE_ADMISSION_REASON)
        valid_approvers = pending.approvers.get(applicable_id, set())
        descriptions.append(
            {
                "proposal_id": proposal_id.hex(),
                "change": describe_change(proposal.change),
                "approvers": [member.name for member in members if member.key in approvers],
                "missing_approvers": [member.name for member in members if member.key not in valid_approvers],
                "approvals_needed": 0 if applicable_id in pending.approved else required_count - len(valid_approvers),
                "is_approved": is_approved,
                "is_approved_by_this_site": view.key in approvers,
                "deferral_reason": reasons.get(proposal_id),
            }
        )
    if view.state.is_finished:
        # They stay listed, because an approved joiner may read the ledger until an approval is withdrawn.
        reason = f"the study finished with round {view.state.final_round}, so this change is not applied"
        for description, proposal in zip(descriptions, pending.proposals.values(), strict=True):
            if not view.state.can_apply(proposal.change):
                description.update(missing_approvers=[], approvals_needed=0, deferral_reason=reason)
    return descriptions


async def _confirm_applied_proposal(peer: Peer, proposal_id: bytes) -> dict[bytes, Proposal]:
    """Withdraw this site's approvals that would undo the proposal, as a repetition of its command does."""
    round_number = peer.history.applied_proposal_rounds[proposal_id]
    proposals = peer.history.list_evaluator_proposals(round_number)
    if round_number <= peer.history.state.round:
        proposals += (await read_entry(peer, round_number)).entry.proposals
    state = peer.history.state
    change = next(item.change for item in proposals if compute_proposal_id(state.study_id, item) == proposal_id)
    if not state.can_apply(change) or peer.key not in state.members:
        return {}
    with contextlib.suppress(LedgerError):
        if isinstance(change, Revert) or is_in_effect(state.configuration, state.model_hash, change):
            return await _confirm_change(peer, change)
    return {}


async def _require_format_3_entries(peer: Peer, change: Change) -> None:
    """Only the entries before a checkpoint show under which ID the other sites approve a proposal of format 3."""
    if any(item.change == change and needs_repetition(peer.history, item) for item in peer.pending.proposals.values()):
        await require_history(peer, 0)


async def _confirm_change(peer: Peer, change: Change) -> dict[bytes, Proposal]:
    """Commit a command even if no approval contradicts `change`, because that of a failed request may be in flight."""

    def create_operation(pending: PendingProposals) -> ChangeApprovals:
        check_replaced_retention(peer, pending, change)
        return ChangeApprovals(confirmed=(change,))

    return await _change_approvals(peer, create_operation)


async def _approve_if_compatible(peer: Peer, proposal: Proposal) -> dict[bytes, Proposal]:
    number: int | None = None

    def create_operation(pending: PendingProposals) -> ChangeApprovals:
        nonlocal number
        number = find_committed_number(peer, pending, proposal_id) if peer.commands.request_count == 1 else None
        check_capacity(pending, proposal_id, proposal.change)
        check_compatibility(peer, pending, proposal, leader_deferred_ids)
        check_replaced_retention(peer, pending, proposal.change)
        return ChangeApprovals((proposal,)) if number is None else ChangeApprovals(approved_numbers=(number,))

    def needs_retry() -> bool:
        """All other approvals may have been withdrawn first, which ends the number."""
        return number not in (None, peer.pending.numbers.get(proposal_id)) and not has_ended(peer, proposal)

    proposal_id = compute_proposal_id(peer.history.state.study_id, proposal)
    if is_unsupported(proposal.change):
        raise RequestError(
            "upgrade_required",
            f"this release does not support the ledger format of proposal {proposal_id.hex()}; install a newer one",
        )
    leader_deferred_ids = await _fetch_deferred_ids(peer, proposal)
    replaced = await _change_approvals(peer, create_operation, [proposal_id], needs_retry)
    if isinstance(proposal.change, Revert):
        await _await_final_merge(peer)
    if not _is_applied(peer, proposal_id):
        # A removal since the request has ended this site's approval.
        require_membership(peer)
        if not has_ended(peer, proposal):
            # Other sites' commands may have preceded this one.
            check_capacity(peer.pending, proposal_id, proposal.change)
    return replaced


async def _await_final_merge(peer: Peer) -> None:
    """A revert cannot replace the decided list of the last round, and no entry follows that."""
    history, state = peer.history, peer.history.state
    if state.masked_list is not None and state.last_round == state.round + 1:
        if not await peer.stepper.wait_until(
            lambda: history.state.round > state.round, tuning.MIN_COMMAND_TIMEOUT_SECONDS
        ):
            raise RequestError("no_quorum", "the last round's merge may precede this revert; repeat the request")


async def _fetch_deferred_ids(peer: Peer, proposal: Proposal) -> list[bytes] | None:
    """Return the leader's deferred proposals if the answer may depend on them, or None if this peer knows them."""
    leader, minority_ids = peer.replica.election.expected_leader, list_minority_ids(peer, peer.pending)
    if peer.history.state.members.group_count == 1 or leader == peer.key:
        return None
    if not minority_ids or find_site_incompatibility(peer, peer.pending, proposal, ()) is None:
        return []
    try:
        async with asyncio.timeout(peer.replica.detector.timeout_seconds):
            return (await peer.rpc.call(leader, DeferralRequest(), list[bytes]))[0]
    except (RpcError, TimeoutError) as error:
        message = "no leader has answered whether a member's removal of itself is deferred; repeat the request"
        raise RequestError("no_quorum", message) from error


async def _change_approvals(
    peer: Peer,
    create_operation: Callable[[PendingProposals], ChangeApprovals],
    proposal_ids: Collection[bytes] = (),
    needs_retry: Callable[[], bool] = lambda: False,
) -> dict[bytes, Proposal]:
    """Commit a command, unless all of its `proposal_ids` are applied first. Return the approvals that it has ended."""
    if not peer.history.state.is_finished:
        require_quorum(peer)
    replaced: dict[bytes, Proposal] = {}

    def create_checked_operation(state: StudyState) -> ChangeApprovals:
        nonlocal replaced
        pending, table = PendingProposals(peer.history, state.command_state), ApprovalTable(state)
        table.change_approvals(peer.key, operation := create_operation(pending))
        check_corrections_size(peer, state.command_state, result := table.create_state())
        kept_numbers = {item.number for item in result.proposals if peer.key in item.approvers}
        own_proposals = pending.select_approved_by(peer.key)
        if not any(isinstance(item.change, SetFormatVersion) for item in operation.approved):
            kept_numbers.add(UNRECORDED_NUMBER)
        approved = (item.proposal for item in result.proposals if item.number in kept_numbers)
        changes = [item.change for item in approved if item not in own_proposals.values()]
        for change in changes:
            peer.consortium.check_approval(change)
        if not state.settings.secure_aggregation and any(is_secure_after(change, False) for change in changes):
            peer.check_secure_switch()
        replaced = {
            key: item
            for key, item in own_proposals.items()
            if pending.numbers[key] not in kept_numbers and item not in operation.approved
        }
        return operation

    def is_obsolete() -> bool:
        return bool(proposal_ids) and all(_is_applied(peer, item) for item in proposal_ids)

    await peer.commands.submit_command(create_checked_operation, is_obsolete, needs_retry)
    return replaced


def _find_applied_id(peer: Peer, change: Change) -> bytes | None:
    """Return the ID of the last applied proposal of exactly `change`."""
    history = peer.history
    if (generation := history.state.configuration.find_applied_generation(change)) is None:
        return None
    ids = list_proposal_ids(history, Proposal(change, generation))
    return next((item for item in ids if item in history.applied_proposal_rounds), ids[0])


def _resolve_id(peer: Peer, proposal_id: bytes) -> bytes:
    """Return the ID under which the proposal was applied, or else `proposal_id`. An upgrade can give it two."""
    history, pending = peer.history, peer.pending
    proposal = pending.ended.get(proposal_id)
    ids = () if proposal is None else list_proposal_ids(history, proposal)
    return next((item for item in ids if item in history.applied_proposal_rounds), proposal_id)


def _is_applied(peer: Peer, proposal_id: bytes) -> bool:
    return _resolve_id(peer, proposal_id) in peer.history.applied_proposal_rounds


def _check_may_approve(peer: Peer) -> None:
    require_membership(peer)
    require_recovery(peer)


async def _find_proposal_id(peer: Peer, id_prefix: str, *, may_wait: bool = True) -> bytes:
    def find_matches() -> list[bytes]:
        known_ids = {*peer.pending.proposals, *peer.pending.ended, *peer.history.applied_proposal_rounds}
        return [proposal_id for proposal_id in known_ids if proposal_id.hex().startswith(id_prefix.strip().lower())]

    # The proposal may still be on its way from the site that made it.
    await peer.stepper.wait_until(find_matches, peer.replica.detector.timeout_seconds if may_wait else 0)
    if not (matches := find_matches()):
        await require_history(peer, 0)
    if len(matches) != 1:
        raise RequestError(
            "not_found", f"{len(matches)} proposals have an ID that starts with {id_prefix!r}; expected 1"
        )
    return _resolve_id(peer, matches[0])


def _describe_state(peer: Peer, proposal_id: bytes, replaced_ids: Collection[bytes] = ()) -> dict[str, Any]:
    pending = peer.pending
    if _is_applied(peer, proposal_id):
        state = "applied"
    elif proposal_id in pending.approved:
        state = "approved"
    elif proposal_id in pending.ended and has_ended(peer, pending.ended[proposal_id]):
        state = "superseded"
    else:
        state = "pending" if proposal_id in pending.proposals else "withdrawn"
    withdrawn_ids = [item.hex() for item in replaced_ids if not _is_applied(peer, item)]
    withdrawals = {"withdrawn_proposal_ids": withdrawn_ids} if withdrawn_ids else {}
    return {"proposal_id": proposal_id.hex(), "state": state, **withdrawals}
