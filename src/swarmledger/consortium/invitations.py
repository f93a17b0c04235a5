"""What a site does about proposed studies without its operator: it approves some of them, and founds them.

It approves the studies of a trusted proposer. A key that has replaced another one under the same site ID also repeats
that key's consents, as soon as a member confirms that the study would admit it. Before the founding, a site
renews a consent whose data directories it has lost or restored.
"""

import asyncio
import logging
import re
from collections.abc import Sequence

from msgspec.structs import replace

from swarmledger.consortium.admissions import confirm_admission_states
from swarmledger.consortium.consent import StudyConsent, get_catalog, is_invitation_open, submit_operation
from swarmledger.consortium.drafts import DraftStore
from swarmledger.consortium.founding import Draft, create_study_genesis
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.commands.studies import find_proposal, iterate_studies
from swarmledger.ledger.commands.study_records import Consent, FoundStudies, StudyProposal
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.site_keys import find_site_keys
from swarmledger.ledger.state import create_initial_state
from swarmledger.peer.peer import Peer
from swarmledger.protocol.requests import AdmissionState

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
        self._checked_consents: set[Consent] = set()
        """This site's consents that name directories which can vote."""

    async def handle_proposals(self) -> bool:
        """Return whether a later call has something to do even if the ledger stays as it is."""
        root, obstacles = self._root, dict[bytes, str]()
        proposals = [
            item
            for item in get_catalog(root)
            if self._may_approve(item) or self._find_unchecked_consent(item) or self._may_found(item)
        ]
        self._changes = {key: item for key, item in self._changes.items() if find_proposal(tuple(proposals), key)}
        for proposal in proposals:
            try:
                if consent := self._find_unchecked_consent(proposal):
                    await self._check_consent(proposal, consent)
                elif self._may_found(proposal):
                    await self._found_studies(proposal)
                else:
                    await self._approve_studies(proposal)
            except (SwarmLedgerError, OSError) as error:
                obstacles[proposal.proposal_id] = str(error)
                # A cause's figures, such as the free disk space, may change with each attempt.
                if re.sub(r"\d", "", str(error)) != re.sub(r"\d", "", self.obstacles.get(proposal.proposal_id, "")):
                    logger.warning("proposal %s waits: %s", proposal.proposal_id.hex()[:16], error)
        self.obstacles = obstacles
        return bool(proposals)

    def _may_approve(self, proposal: StudyProposal) -> bool:
        root = self._root
        if not is_invitation_open(root, proposal):
            return False
        if not root.history.is_complete:
            # `_approve_studies` waits for the entries with the site's other keys.
            return True
        is_declined = not find_site_keys(root.history, root.key).isdisjoint(proposal.declined_keys)
        return self._has_inherited_consent(proposal) or (self._is_trusted(proposal) and not is_declined)

    def _is_trusted(self, proposal: StudyProposal) -> bool:
        return format_fingerprint(proposal.consents[0].key) in self._trusted_fingerprints

    def _has_inherited_consent(self, proposal: StudyProposal) -> bool:
        """Return whether this key has replaced one that has consented, and neither it nor a later key has declined.

        A key that was removed instead may have been stolen, and a new site ID may be another site. The consent of a key
        that has left and returned may have ended before.
        """
        history, key = self._root.history, self._root.key
        get_site_id, consent_keys = history.scoreboard.index.sites.get_site_id, {item.key for item in proposal.consents}
        if key in consent_keys:
            return False
        while key not in proposal.declined_keys and get_site_id(key) == get_site_id(self._root.key):
            if key in consent_keys:
                # An admission and the replacement have each raised the counter.
                return history.state.configuration.get_key_generation(key) <= 2
            if key not in history.replaced_keys:
                break
            key = history.replaced_keys[key]
        return False

    def _find_unchecked_consent(self, proposal: StudyProposal) -> Consent | None:
        if proposal.founder_count or not self._root.history.state.rules.renews_consents:
            return None
        consent = proposal.find_consent(self._root.key)
        return None if consent in self._checked_consents else consent

    async def _check_consent(self, proposal: StudyProposal, consent: Consent) -> None:
        if self._root.replica.quorum.is_current:
            await self._consent.renew_consent(proposal.proposal_id)
            renewed = find_proposal(get_catalog(self._root), proposal.proposal_id) or proposal
            self._checked_consents.add(renewed.find_consent(self._root.key) or consent)

    def _may_found(self, proposal: StudyProposal) -> bool:
        if proposal.founder_count or proposal.find_consent(self._root.key) is None:
            return False
        return len(proposal.consents) >= proposal.count_required_consents(self._root.history.state.members)

    async def _approve_studies(self, proposal: StudyProposal) -> None:
        """A restored site must first learn whether its operator has declined."""
        root = self._root
        if not root.replica.quorum.is_current or root.replica.log_confirmed_at < root.replica.quorum.gained_at:
            return
        if not (root.history.is_complete and self._may_approve(proposal)):
            return
        if self._has_inherited_consent(proposal):
            await self._require_admission(proposal)
        else:
            self._check_data_sets(proposal)
        for draft in await self._drafts.load_drafts(proposal):
            template = replace(draft.template, settings=replace(draft.template.settings, min_first_updates=None))
            if cause := root.config.find_unmet_requirement(create_initial_state(template)):
                raise RequestError("requirement_unmet", f"{draft.name} is not approved automatically: {cause}")
        await self._consent.approve_proposal(proposal.proposal_id)

    async def _require_admission(self, proposal: StudyProposal) -> None:
        """Only a study's members know whether it has removed this site, and a consent cannot be withdrawn."""
        if any(self._root.key in study.returning_keys for study in proposal.studies):
            return
        if await confirm_admission_states(self._root, proposal, lambda states: AdmissionState.DUE in states):
            return
        raise RequestError(
            "requirement_unmet",
            "it is approved automatically after the study's open round, unless the study has removed this site",
        )

    def _check_data_sets(self, proposal: StudyProposal) -> None:
        root = self._root
        site_keys = find_site_keys(root.history, root.key)
        for other, _, study in iterate_studies(get_catalog(root)):
            is_participant = any(item.key in site_keys or item.name == root.config.name for item in other.consents)
            if study.data_set_hash and is_participant and other.proposal_id != proposal.proposal_id:
                raise RequestError(
                    "requirement_unmet",
                    f"it is not approved automatically, because it may use the records whose budget is in {study.name}",
                )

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
