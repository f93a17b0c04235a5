"""What a site does about proposed studies without its operator: it approves those it trusts, and founds them."""

import asyncio
import logging
from collections.abc import Sequence

from msgspec.structs import replace

from swarmledger.consortium.consent import StudyConsent, get_catalog, is_invitation_open, submit_operation
from swarmledger.consortium.drafts import DraftStore
from swarmledger.consortium.founding import Draft, create_study_genesis
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.commands.studies import find_proposal, iterate_studies
from swarmledger.ledger.commands.study_records import FoundStudies, StudyProposal
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.state import create_initial_state
from swarmledger.peer.peer import Peer

logger = logging.getLogger(__name__)

_FOUNDING_DELAY_SECONDS = 10.0
"""How long enough consents wait for a further one. A site that joins later misses the first round."""
_FOUNDER_TURN_SECONDS = 0.5


class InvitationHandler:
    def __init__(
        self, root: Peer, trusted_fingerprints: Sequence[str], drafts: DraftStore, consent: StudyConsent
    ) -> None:
        self.obstacles: dict[bytes, str] = {}
        """Why this site has not approved or founded a proposal by itself."""
        self._root = root
        self._trusted_fingerprints = set(trusted_fingerprints)
        self._drafts = drafts
        self._consent = consent
        self._changes: dict[bytes, tuple[int, float]] = {}
        """For each unfounded proposal, its number of consents and when that last changed."""

    async def handle_proposals(self) -> bool:
        """Return whether a later call has something to do even if the ledger stays as it is."""
        root, obstacles = self._root, dict[bytes, str]()
        proposals = [item for item in get_catalog(root) if self._is_trusted(item) or self._may_found(item)]
        self._changes = {key: item for key, item in self._changes.items() if find_proposal(tuple(proposals), key)}
        for proposal in proposals:
            try:
                await (self._found_studies(proposal) if self._may_found(proposal) else self._approve_studies(proposal))
            except (SwarmLedgerError, OSError) as error:
                obstacles[proposal.proposal_id] = str(error)
                if proposal.proposal_id not in self.obstacles:
                    logger.warning("proposal %s waits: %s", proposal.proposal_id.hex()[:16], error)
        self.obstacles = obstacles
        return bool(proposals)

    def _is_trusted(self, proposal: StudyProposal) -> bool:
        root, proposer = self._root, proposal.consents[0]
        is_trusted = format_fingerprint(proposer.key) in self._trusted_fingerprints
        return is_trusted and is_invitation_open(root, proposal) and root.key not in proposal.declined_keys

    def _may_found(self, proposal: StudyProposal) -> bool:
        if proposal.founder_count or proposal.find_consent(self._root.key) is None:
            return False
        return len(proposal.consents) >= proposal.count_required_consents(self._root.history.state.members)

    async def _approve_studies(self, proposal: StudyProposal) -> None:
        """A restored site must first learn whether its operator has declined."""
        root = self._root
        if not root.replica.quorum.is_current or root.replica.log_confirmed_at < root.replica.quorum.gained_at:
            return
        for other, _, study in iterate_studies(get_catalog(root)):
            is_participant = any(item.key == root.key or item.name == root.config.name for item in other.consents)
            if study.data_set_hash and is_participant and other.proposal_id != proposal.proposal_id:
                raise RequestError(
                    "requirement_unmet",
                    f"it is not approved automatically, because it may use the records whose budget is in {study.name}",
                )
        for draft in await self._drafts.load_drafts(proposal):
            template = replace(draft.template, settings=replace(draft.template.settings, min_first_updates=None))
            if cause := root.config.find_unmet_requirement(create_initial_state(template)):
                raise RequestError("requirement_unmet", f"{draft.name} is not approved automatically: {cause}")
        await self._consent.approve_proposal(proposal.proposal_id)

    async def _found_studies(self, proposal: StudyProposal) -> None:
        """The consenting sites take turns, so that usually only the proposer sends the command."""
        root, proposal_id, consents = self._root, proposal.proposal_id, proposal.consents
        if self._changes.get(proposal_id, (0, 0.0))[0] != len(consents):
            self._changes[proposal_id] = len(consents), root.now
        is_decided = proposal.is_decided(root.history.state.members)
        turn_index = [consent.key for consent in consents].index(root.key)
        delay_seconds = (0 if is_decided else _FOUNDING_DELAY_SECONDS) + turn_index * _FOUNDER_TURN_SECONDS
        if root.now >= self._changes[proposal_id][1] + delay_seconds:
            study_ids = await asyncio.to_thread(_compute_study_ids, proposal, await self._drafts.load_drafts(proposal))
            await submit_operation(root, FoundStudies(proposal_id, hash_value(consents), study_ids))


def _compute_study_ids(proposal: StudyProposal, drafts: Sequence[Draft]) -> tuple[bytes, ...]:
    geneses = (create_study_genesis(draft, proposal.consents, index) for index, draft in enumerate(drafts))
    return tuple(create_initial_state(genesis).study_id for genesis in geneses)
