"""Extends a study that was proposed with --members to a further member of the consortium.

A majority of the proposal's participants approves the invitation. The invited site then consents like any late one.
"""

from typing import NamedTuple

from swarmledger.consortium.consent import get_catalog, submit_operation
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.study_records import Extension, SetExtensionApproval, StudyProposal
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.signing import Key
from swarmledger.peer.peer import Peer
from swarmledger.text import format_list


class Invitee(NamedTuple):
    proposal: StudyProposal
    key: Key

    @property
    def proposal_id(self) -> bytes:
        return hash_value(("invite_member", self.proposal.proposal_id, self.key))

    @property
    def approver_keys(self) -> tuple[Key, ...]:
        return next(
            (item for item in self.proposal.extensions if item.key == self.key), Extension(self.key)
        ).approver_keys

    @property
    def state(self) -> str:
        return "applied" if self.proposal.is_invited(self.key) else "pending" if self.approver_keys else "withdrawn"


def list_invitees(root: Peer) -> list[Invitee]:
    """Return the pending and the applied extensions that this site may vote on."""
    proposals = (proposal for proposal in get_catalog(root) if proposal.find_consent(root.key))
    return [Invitee(proposal, item.key) for proposal in proposals for item in proposal.extensions]


def list_pending_invitees(root: Peer) -> list[Invitee]:
    return [item for item in list_invitees(root) if item.state == "pending" and not item.proposal.is_finished]


async def set_extension_approval(root: Peer, invitee: Invitee, *, is_approved: bool) -> Invitee:
    """Return `invitee` as of the committed command."""
    proposal, names = invitee.proposal, format_list([study.name for study in invitee.proposal.studies])
    if not proposal.founder_count:
        raise RequestError(
            "invalid_proposal", f"{names} has not started; withdraw it, and propose it with other --members"
        )
    if proposal.is_finished:
        raise RequestError("finished", f"{names} has finished")
    if proposal.find_consent(root.key) is None:
        raise RequestError("not_member", f"{root.config.name!r} does not take part in {names}")
    await submit_operation(root, SetExtensionApproval(proposal.proposal_id, invitee.key, is_approved))
    invitee = invitee._replace(
        proposal=next(item for item in get_catalog(root) if item.proposal_id == proposal.proposal_id)
    )
    if invitee.state == "applied" and not is_approved:
        raise RequestError("invalid_proposal", f"that site is already invited to {names}")
    return invitee
