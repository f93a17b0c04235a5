"""Reads drafts from the study directories, fetches them from the sites that have consented, and serves them."""

import asyncio
import contextlib
import hashlib

from swarmledger.consortium.founding import Draft, parse_draft
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.studies import iterate_studies
from swarmledger.ledger.commands.study_records import StudyProposal, StudyRecord
from swarmledger.ledger.signing import Key
from swarmledger.peer.peer import Peer
from swarmledger.protocol.requests import DraftRequest
from swarmledger.site.directory import Site
from swarmledger.site.studies import read_draft_content
from swarmledger.transport.rpc import RpcError

_MAX_SOURCE_COUNT = 8


class DraftStore:
    def __init__(self, root: Peer, site: Site) -> None:
        self._root = root
        self._site = site
        self._drafts: dict[bytes, Draft] = {}
        """Those of the open invitations, by their hashes."""

    async def load_drafts(self, proposal: StudyProposal) -> list[Draft]:
        """Return those of the studies that may admit this site. Every site may lack the draft of another."""
        studies = (study for study in proposal.studies if study.is_open_to(self._root.key))
        return list(await asyncio.gather(*(self.load_draft(proposal, study) for study in studies)))

    async def load_draft(self, proposal: StudyProposal, study: StudyRecord) -> Draft:
        if (draft := self._drafts.get(study.draft_hash)) is None:
            content = await self._read_content(study) or await self._fetch_content(proposal, study)
            draft = await asyncio.to_thread(parse_draft, content, self._root.history.state.study_id)
            if draft.name != study.name:
                raise RequestError("invalid_proposal", f"the draft of {study.name!r} has the name {draft.name!r}")
            self._drafts[study.draft_hash] = draft
        return draft

    def release_drafts(self) -> None:
        """Keep only those of the proposals that this site can still approve or found."""
        key = self._root.key
        self._drafts = {
            study.draft_hash: self._drafts[study.draft_hash]
            for proposal, _, study in iterate_studies(self._root.history.state.command_state.studies)
            if study.draft_hash in self._drafts
            if proposal.is_open_to(key) and not (proposal.founder_count and proposal.find_consent(key))
        }

    async def serve_draft(self, source: Key, request: DraftRequest) -> bytes:
        """The gateway has checked that `source` is a member of the consortium."""
        for proposal, _, study in iterate_studies(self._root.history.state.command_state.studies):
            if study.draft_hash == request.draft_hash and proposal.is_invited(source):
                if content := await self._read_content(study):
                    return content
        raise RpcError("this site has no such draft to which the key is invited")

    async def _read_content(self, study: StudyRecord) -> bytes | None:
        return await asyncio.to_thread(read_draft_content, self._site.studies_path / study.name, study.draft_hash)

    async def _fetch_content(self, proposal: StudyProposal, study: StudyRecord) -> bytes:
        root = self._root
        keys = [item.key for item in proposal.consents if item.key != root.key and not item.has_left]
        root.runtime.random.shuffle(keys)
        keys.sort(key=lambda key: key not in root.replica.detector.online)
        for key in keys[:_MAX_SOURCE_COUNT]:
            with contextlib.suppress(RpcError):
                content, _ = await root.rpc.call(key, DraftRequest(study.draft_hash), bytes)
                if hashlib.sha256(content).digest() == study.draft_hash:
                    return content
        raise RequestError(
            "catching_up",
            f"no site that has approved the study {study.name!r} has sent its settings; one of them must be online, "
            f"or {proposal.consents[0].name} must repeat `swarmledger study create` if it has lost its disk",
        )
