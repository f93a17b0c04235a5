"""A site's requests to propose, approve and decline studies, and to delete their models.

A site creates a study's data directory before it signs the consent that names its incarnation.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from swarmledger.consortium.budget import SiteBudget
from swarmledger.consortium.drafts import DraftStore
from swarmledger.consortium.first_sums import FirstSum, check_first_sums, find_first_sum_keys, list_related_paths
from swarmledger.consortium.founding import Draft, is_same_request, list_data_set_claims
from swarmledger.errors import RequestError
from swarmledger.ledger.commands import studies as rules
from swarmledger.ledger.commands.records import ChangeApprovals, Operation
from swarmledger.ledger.commands.studies import Catalog
from swarmledger.ledger.commands.study_records import (
    ApproveStudies,
    DeclineStudies,
    ProposeStudies,
    RenewConsent,
    SetDeletionApproval,
    StudyProposal,
    StudyRecord,
)
from swarmledger.ledger.members import INCARNATION_SIZE
from swarmledger.ledger.signing import Key
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import require_membership, require_quorum
from swarmledger.site.directory import DATA_NAME, Site
from swarmledger.site.model_file import ModelFile
from swarmledger.site.studies import has_genesis, prepare_consent, read_draft_content, read_unfounded_incarnation
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.models import ModelFiles, create_layout
from swarmledger.storage.shared_files import store_content
from swarmledger.text import format_list


def get_catalog(root: Peer) -> Catalog:
    return root.history.state.command_state.studies


def is_invitation_open(root: Peer, proposal: StudyProposal) -> bool:
    """Return whether this site can consent to `proposal` now."""
    is_invited = root.key in root.history.state.members and proposal.is_invited(root.key)
    return is_invited and proposal.is_open_to(root.key) and proposal.find_consent(root.key) is None


def list_unshared_proposals(root: Peer) -> list[StudyProposal]:
    """Return this site's proposals that no other site has approved, and whose drafts only this site stores."""
    unfounded = (proposal for proposal in get_catalog(root) if not proposal.founder_count)
    return [proposal for proposal in unfounded if [consent.key for consent in proposal.consents] == [root.key]]


async def submit_operation(root: Peer, operation: Operation, is_obsolete: Callable[[], bool] = lambda: False) -> None:
    require_membership(root)
    require_quorum(root)
    await root.commands.submit_command(lambda _: operation, is_obsolete)


async def commit_barrier(root: Peer) -> None:
    """Afterwards this peer has every committed command, and no failed request of this site can take effect."""
    await submit_operation(root, ChangeApprovals())


class StudyConsent:
    def __init__(
        self,
        root: Peer,
        site: Site,
        drafts: DraftStore,
        budget: SiteBudget,
        host_study: Callable[[str], Awaitable[None]],
        read_first_sum: Callable[[Path], Awaitable[FirstSum]],
    ) -> None:
        """`host_study` gets the name of a new directory, and reserves its resources."""
        self.lock = asyncio.Lock()
        """Excludes every other change of the study directories."""
        self._root = root
        self._site = site
        self._drafts = drafts
        self._budget = budget
        self._host_study = host_study
        self._read_first_sum = read_first_sum

    async def check_proposal(self, drafts: Sequence[Draft], invites_all: bool, accounts_study_id: bytes = b"") -> None:
        """Refuse what can be refused before the model's upload."""
        require_membership(self._root)
        require_quorum(self._root)
        names = tuple(draft.name for draft in drafts)
        rules.check_study_operation(
            ProposeStudies(names, (b"",) * len(names), (), 0, (bytes(INCARNATION_SIZE),) * len(names))
        )
        if len({(draft.template.model_hash, draft.template.founders) for draft in drafts}) > 1:
            raise RequestError("invalid_proposal", "the studies of a proposal need the same initial model and members")
        await self._withdraw_lost_proposal(names)
        if await self._find_repeated_proposal(drafts, invites_all) is None:
            self._check_members(drafts[0])
            self._check_data_sets(drafts, accounts_study_id)
            await asyncio.to_thread(self._budget.check_new_studies, [draft.template for draft in drafts])

    async def propose_studies(
        self,
        drafts: Sequence[Draft],
        invites_all: bool,
        model_path: Path,
        archive: bytes,
        accounts_study_id: bytes = b"",
    ) -> bytes:
        """Return the proposal's ID. The repetition of a request approves the same one, and supplies lost files."""
        root = self._root
        async with self.lock:
            await commit_barrier(root)
            await self.check_proposal(drafts, invites_all, accounts_study_id)
            if (proposal := await self._find_repeated_proposal(drafts, invites_all)) is not None:
                await self._approve_proposal(proposal)
                for study, draft in zip(proposal.studies, drafts, strict=True):
                    if not study.final_keys:
                        await asyncio.to_thread(self._install_files, draft, model_path, archive)
                return proposal.proposal_id
            invited_keys: tuple[Key, ...] = tuple(member.key for member in drafts[0].template.founders)
            min_founder_count = max(draft.compute_min_updates() for draft in drafts)
            related = await self._read_related_sums(drafts)
            if keys := find_first_sum_keys(related, [draft.template for draft in drafts]):
                if keys != set(invited_keys):
                    names = ",".join(root.history.list_names(sorted(keys)))
                    raise RequestError(
                        "invalid_proposal",
                        "another study has the same initial model, and with secure aggregation both first sums must "
                        f"be from the same sites; pass --members {names}, or use another initial model",
                    )
                min_founder_count = len(keys)
            elif invites_all:
                invited_keys = ()
            check_first_sums(related, drafts, invited_keys, min_founder_count)
            incarnations = [await self._prepare_directory(draft) for draft in drafts]
            for draft in drafts:
                await asyncio.to_thread(self._install_files, draft, model_path, archive)
            draft_hashes = tuple(draft.compute_hash() for draft in drafts)
            study_names = tuple(draft.name for draft in drafts)
            operation = ProposeStudies(
                study_names,
                draft_hashes,
                invited_keys,
                min_founder_count,
                tuple(incarnations),
                list_data_set_claims(drafts, accounts_study_id),
            )
            await submit_operation(root, operation)
            if rules.find_proposal(get_catalog(root), proposal_id := rules.compute_creation_id(draft_hashes)) is None:
                self._check_data_sets(drafts, accounts_study_id)
                raise RequestError("invalid_proposal", f"another site has just proposed {format_list(study_names)}")
            return proposal_id

    async def approve_proposal(self, proposal_id: bytes) -> None:
        async with self.lock:
            await self._approve_proposal(self._get_proposal(proposal_id))

    async def renew_consent(self, proposal_id: bytes) -> None:
        """Give an unfounded study a data directory that can vote, if this site has lost or restored the first."""
        async with self.lock:
            proposal = self._get_proposal(proposal_id)
            if proposal.founder_count or (consent := proposal.find_consent(self._root.key)) is None:
                return
            paths = [self._site.studies_path / study.name for study in proposal.studies]

            def is_renewal_due() -> bool:
                is_recorded = tuple(map(read_unfounded_incarnation, paths)) == consent.incarnations
                return not (is_recorded or any(map(has_genesis, paths)))

            if await asyncio.to_thread(is_renewal_due):
                drafts = await self._drafts.load_drafts(proposal)
                incarnations = [await self._prepare_directory(draft) for draft in drafts]
                await submit_operation(self._root, RenewConsent(proposal_id, tuple(incarnations)))

    async def decline_proposal(self, proposal_id: bytes) -> None:
        """This also ends the automatic approval of a trusted proposer's studies."""
        async with self.lock:
            self._check_invitation(self._get_proposal(proposal_id))
            await submit_operation(self._root, DeclineStudies(proposal_id))
        proposal = rules.find_proposal(get_catalog(self._root), proposal_id)
        if proposal is not None and proposal.find_consent(self._root.key) is not None:
            raise RequestError(
                "invalid_proposal",
                f"proposal {proposal_id.hex()} was applied; to leave a study, run `swarmledger member remove "
                f"SITE_DIR/studies/NAME {self._root.config.name}`",
            )

    async def set_deletion_approval(self, study: StudyRecord, *, is_approved: bool) -> None:
        if not study.final_keys:
            raise RequestError(
                "invalid_proposal", f"the study {study.name!r} is not finished; see `swarmledger study finish`"
            )
        if self._root.key not in study.final_keys:
            raise RequestError("not_member", f"{self._root.config.name!r} is not a member of the study {study.name!r}")
        if not study.is_deleted:
            await submit_operation(self._root, SetDeletionApproval(study.study_id, is_approved))

    def _get_proposal(self, proposal_id: bytes) -> StudyProposal:
        if (proposal := rules.find_proposal(get_catalog(self._root), proposal_id)) is None:
            raise RequestError("not_found", f"the proposer of {proposal_id.hex()} has withdrawn it, or has left")
        return proposal

    def _check_invitation(self, proposal: StudyProposal) -> None:
        require_membership(self._root)
        if not proposal.is_invited(self._root.key):
            names = format_list([study.name for study in proposal.studies])
            raise RequestError("not_member", f"{self._root.config.name!r} is not invited to {names}")

    def _check_data_sets(self, drafts: Sequence[Draft], accounts_study_id: bytes) -> None:
        claims = list_data_set_claims(drafts, accounts_study_id)
        if conflict := rules.find_data_set_conflict(get_catalog(self._root), claims):
            raise RequestError("invalid_proposal", conflict)

    def _check_members(self, draft: Draft) -> None:
        root, invited = self._root, draft.template.founders
        if names := [member.name for member in invited if member.key not in root.history.state.members]:
            raise RequestError("invalid_proposal", f"these sites are not members: {format_list(names)}")
        if all(member.key != root.key for member in invited):
            raise RequestError("invalid_proposal", f"--members must include the proposer, {root.config.name}")
        if len(invited) > 1 and not any(root.pending.has_address(member.key) for member in invited):
            raise RequestError("invalid_proposal", "no invited site has an address, so they could not reach each other")
        if (min_updates := draft.compute_min_updates()) > len(invited):
            message = f"min_updates is {min_updates}, but only {len(invited)} sites are invited"
            raise RequestError("invalid_proposal", message)

    async def _withdraw_lost_proposal(self, names: Sequence[str]) -> None:
        """Nobody can approve a proposal whose only draft this site has lost, so its repetition replaces it."""
        for proposal in list_unshared_proposals(self._root):
            if any(study.name in names for study in proposal.studies):
                paths = {self._site.studies_path / study.name: study.draft_hash for study in proposal.studies}
                if not await asyncio.to_thread(all, map(read_draft_content, paths, paths.values())):
                    await submit_operation(self._root, DeclineStudies(proposal.proposal_id))

    async def _find_repeated_proposal(self, drafts: Sequence[Draft], invites_all: bool) -> StudyProposal | None:
        """Raise if another proposal has one of the names."""
        root, names = self._root, [draft.name for draft in drafts]
        if (conflict := rules.find_creation_conflict(get_catalog(root), root.history.state.members, names)) is None:
            return None
        for proposal in get_catalog(root):
            if [study.name for study in proposal.studies] == names and proposal.is_invited(root.key):
                if not (invites_all or proposal.invited_keys):
                    message = f"the proposal of {format_list(names)} also invites every later member, unlike --members"
                    raise RequestError("invalid_proposal", message)
                invited_keys = {item.key for item in proposal.list_invited_members(root.history.state.members)}
                # New disks do not recover the draft of a deleted study.
                matches = [
                    is_same_request(await self._drafts.load_draft(proposal, study), draft)
                    for study, draft in zip(proposal.studies, drafts, strict=True)
                    if not study.is_deleted
                ]
                is_repeated = bool(matches) and all(matches)
                if is_repeated and invited_keys == {member.key for member in drafts[0].template.founders}:
                    return proposal
        raise RequestError("invalid_proposal", conflict)

    async def _approve_proposal(self, proposal: StudyProposal) -> None:
        root = self._root
        self._check_invitation(proposal)
        if proposal.find_consent(root.key) is not None:
            # The withdrawal of a failed request may be in flight.
            await commit_barrier(root)
            if (proposal := self._get_proposal(proposal.proposal_id)).find_consent(root.key) is not None:
                return
        if not proposal.is_open_to(root.key):
            raise RequestError("finished", f"the studies of proposal {proposal.proposal_id.hex()} have finished")
        require_quorum(root)
        drafts = await self._drafts.load_drafts(proposal)
        await asyncio.to_thread(self._budget.check_new_studies, [draft.template for draft in drafts])
        # A later joiner is in no first sum that must equal another.
        if not proposal.founder_count:
            related = await self._read_related_sums(drafts)
            check_first_sums(related, drafts, proposal.invited_keys, proposal.min_founder_count)
        prepared = {draft.name: await self._prepare_directory(draft) for draft in drafts}
        incarnations = [
            prepared.get(study.name) or root.runtime.create_token(INCARNATION_SIZE) for study in proposal.studies
        ]
        await submit_operation(root, ApproveStudies(proposal.proposal_id, tuple(incarnations)))
        self._get_proposal(proposal.proposal_id)

    async def _read_related_sums(self, drafts: Sequence[Draft]) -> list[FirstSum]:
        paths = await asyncio.to_thread(list_related_paths, self._site, [draft.template for draft in drafts])
        return [await self._read_first_sum(path) for path in paths]

    async def _prepare_directory(self, draft: Draft) -> bytes:
        incarnation = await asyncio.to_thread(prepare_consent, self._site, draft.name, draft.content)
        await self._host_study(draft.name)
        return incarnation

    def _install_files(self, draft: Draft, model_path: Path, archive: bytes) -> None:
        data_path = self._site.studies_path / draft.name / DATA_NAME
        data_path.parent.mkdir(parents=True, exist_ok=True)
        files = ModelFiles(LocalDisk(data_path), create_layout(draft.template))
        if archive:
            store_content(LocalDisk(data_path), archive)
        # A study that has later models may have pruned the initial one.
        if not (files.list_models() and has_genesis(data_path.parent)):
            ModelFile(model_path).install(files, draft.template.model_hash)
