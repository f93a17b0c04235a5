"""The proposals of studies, of their extension and of their deletion, as GET /v1/proposals lists them."""

from typing import Any

import msgspec

from swarmledger.consortium.consent import get_catalog, is_invitation_open
from swarmledger.consortium.extensions import Invitee
from swarmledger.consortium.founding import Draft
from swarmledger.ledger.commands.studies import (
    compute_deletion_id,
    count_required_deletions,
    iterate_studies,
    list_deletion_voters,
)
from swarmledger.ledger.commands.study_records import StudyProposal, StudyRecord
from swarmledger.ledger.members import Member
from swarmledger.ledger.signing import Key, format_fingerprint
from swarmledger.peer.peer import Peer
from swarmledger.storage.models import create_layout


def list_open_creations(root: Peer) -> list[StudyProposal]:
    """Return the unfounded proposals that invite this site, and the founded ones that it has not decided on."""
    return [
        proposal
        for proposal in get_catalog(root)
        if proposal.is_invited(root.key)
        if not proposal.founder_count or (is_invitation_open(root, proposal) and root.key not in proposal.declined_keys)
    ]


def list_open_deletions(root: Peer) -> list[StudyRecord]:
    studies = (study for _, _, study in iterate_studies(get_catalog(root)))
    return [study for study in studies if study.deletion_keys and not study.is_deleted and root.key in study.final_keys]


def get_creation_state(root: Peer, proposal: StudyProposal | None) -> str:
    if proposal is None:
        return "withdrawn"
    if proposal.founder_count:
        return "applied"
    has_enough = len(proposal.consents) >= proposal.count_required_consents(root.history.state.members)
    return "approved" if has_enough else "pending"


def get_deletion_state(study: StudyRecord) -> str:
    return "applied" if study.is_deleted else "pending" if study.deletion_keys else "withdrawn"


def describe_creation(root: Peer, proposal: StudyProposal, drafts: list[Draft], obstacle: str | None) -> dict[str, Any]:
    """`drafts` is empty if no site has sent them."""
    members, proposer = root.history.state.members, proposal.consents[0]
    invited = proposal.list_invited_members(members)
    change = {
        "type": "create_study",
        "names": [study.name for study in proposal.studies],
        "proposer": proposer.name,
        "proposer_fingerprint": format_fingerprint(proposer.key),
        "members": [member.name for member in invited],
        "invites_later_members": not proposal.invited_keys,
        "studies": list(map(_describe_draft, drafts)),
    }
    approver_keys = {consent.key for consent in proposal.consents if not consent.has_left}
    required_count = 0 if proposal.founder_count else proposal.count_required_consents(members)
    description = _describe_approvals(root, proposal.proposal_id, change, invited, approver_keys, required_count)
    return description | {"deferral_reason": obstacle}


def describe_deletion(root: Peer, study: StudyRecord) -> dict[str, Any]:
    voters, change = (
        list_deletion_voters(study, root.history.state.members),
        {"type": "delete_study", "names": [study.name]},
    )
    return _describe_approvals(
        root,
        compute_deletion_id(study),
        change,
        voters,
        set(study.deletion_keys),
        count_required_deletions(study, root.history.state.members),
    )


def describe_extension(root: Peer, invitee: Invitee) -> dict[str, Any]:
    members, proposal = root.history.state.members, invitee.proposal
    voters = list(map(members.get_member, proposal.list_participant_keys()))
    change = {
        "type": "invite_member",
        "names": [study.name for study in proposal.studies],
        "member": members.get_member(invitee.key).name,
        "fingerprint": format_fingerprint(invitee.key),
    }
    return _describe_approvals(
        root, invitee.proposal_id, change, voters, set(invitee.approver_keys), len(voters) // 2 + 1
    )


def _describe_draft(draft: Draft) -> dict[str, Any]:
    template, layout = draft.template, create_layout(draft.template)
    return {
        "settings": msgspec.to_builtins(template.settings) | {"min_updates": draft.compute_min_updates()},
        "model_hash": template.model_hash.hex(),
        "parameter_count": layout.parameter_count,
        "model_bytes": layout.file_size,
        "predecessor_study_id": template.predecessor and template.predecessor.study_id.hex(),
    }


def _describe_approvals(
    root: Peer,
    proposal_id: bytes,
    change: dict[str, Any],
    voters: list[Member],
    approver_keys: set[Key],
    required_count: int,
) -> dict[str, Any]:
    return {
        "proposal_id": proposal_id.hex(),
        "change": change,
        "approvers": [member.name for member in voters if member.key in approver_keys],
        "missing_approvers": [member.name for member in voters if member.key not in approver_keys],
        "approvals_needed": max(0, required_count - len(approver_keys)),
        "is_approved": len(approver_keys) >= required_count,
        "is_approved_by_this_site": root.key in approver_keys,
        "deferral_reason": None,
    }
