"""The endpoints under /v1/code. The peer stores and serves a study's code, and never unpacks or runs it."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Sequence
from typing import Any

from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, get_view
from swarmledger.api.rounds import read_body
from swarmledger.archive.file_store import MissingFileError
from swarmledger.code.approvals import PROHIBITIONS, ApprovalStore
from swarmledger.errors import RequestError
from swarmledger.ledger.code import compute_code_hash, find_author, find_proposed_code, get_signature_scope
from swarmledger.ledger.history import History
from swarmledger.ledger.settings import MAX_CODE_ARCHIVE_BYTES, StudyCode
from swarmledger.ledger.shared_files import FileId, get_archive_id, list_earlier_codes
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.peer.file_copies import wait_for_copies
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import require_membership
from swarmledger.peer.view import PeerView
from swarmledger.site.directory import Site

logger = logging.getLogger(__name__)

_ARCHIVE_PATH = "/v1/code/archives/{archive_hash:[0-9a-f]{64}}"
_APPROVAL_POLL_SECONDS = 2.0
_WAIT_SECONDS = 10.0


class ApprovalReader:
    """Copies the site's decisions into `Peer.code_approvals`, so that a status never waits for the disk."""

    def __init__(self, peer: Peer, site: Site) -> None:
        self._peer = peer
        self._store = ApprovalStore(site)
        self._lock = asyncio.Lock()
        self._errors: set[str] = set()

    async def read_approvals(self, other_codes: Sequence[StudyCode] = ()) -> None:
        """Read the decisions about the code in effect, the proposed code and `other_codes`."""
        peer = self._peer
        async with self._lock:
            codes, name = [*(code for _, code in _list_codes(peer)), *other_codes], peer.history.state.settings.name
            scope = _get_scope(peer.history)
            results = await peer.runtime.run_blocking(
                lambda: {code: self._store.read_approval(code, scope, name) for code in codes}
            )
            peer.code_approvals = {code: approval for code, (approval, _) in results.items()}
            peer.code_prohibitions = {code: PROHIBITIONS.get(item) for code, item in peer.code_approvals.items()}
            code = peer.history.state.settings.code
            if code and peer.code_prohibitions.get(code) and peer.data.session.own_update.header is not None:
                logger.warning("withdrawing this site's pending update: %s", peer.code_prohibitions[code])
                peer.data.session.own_update.close()
                peer.stepper.wake()
            errors = {error for _, error in results.values() if error}
            for error in errors - self._errors:
                logger.error("cannot determine whether this site permits the code: %s", error)
            self._errors = errors

    async def follow_approvals(self, application: web.Application) -> AsyncIterator[None]:
        if self._peer.history.state.settings.code:
            await self.read_approvals()
        task = self._peer.tasks.start_task(self._poll_approvals())
        yield
        task.cancel()

    async def _poll_approvals(self) -> None:
        history, code = self._peer.history, self._peer.history.state.settings.code
        while True:
            await self._peer.stepper.wait_until(
                lambda: history.state.settings.code != code,  # noqa: B023
                _APPROVAL_POLL_SECONDS if code else None,
            )
            code = history.state.settings.code
            await self.read_approvals()


APPROVAL_READER = web.AppKey("approval_reader", ApprovalReader)


def describe_code(view: PeerView, code: StudyCode) -> dict[str, Any]:
    approval = view.code_approvals.get(code, "none")
    author = find_author(code, _get_scope(view.history), view.state.settings.name)
    return {
        "hash": compute_code_hash(code).hex(),
        "command": code.command,
        "archive_hash": code.archive_hash,
        "archive_bytes": code.archive_bytes,
        "author": author and view.history.find_name(author),
        "author_fingerprint": author and format_fingerprint(author),
        "is_stored": get_archive_id(code) in view.files.store.manifests,
        "approval": approval,
        "is_approved": approval in ("approved", "trusted"),
    }


async def get_code(request: web.Request) -> web.Response:
    """Unlike a status, this reads the site's decisions first."""
    earlier_codes = list_earlier_codes(request.app[PEER].history)
    await request.app[APPROVAL_READER].read_approvals(earlier_codes)
    view, codes = get_view(request), _list_codes(request.app[PEER])
    proposals = [{"proposal_id": key.hex(), **describe_code(view, code)} for key, code in codes if key]
    code, earlier = view.state.settings.code, [describe_code(view, item) for item in earlier_codes]
    return create_json_response(
        {"code": code and describe_code(view, code), "proposals": proposals, "earlier": earlier}
    )


async def get_archive(request: web.Request) -> web.Response:
    peer, file_id = request.app[PEER], _find_archive(request)
    store = peer.data.files.store
    with contextlib.suppress(MissingFileError):
        if await peer.stepper.wait_until(lambda: file_id in store.manifests, _WAIT_SECONDS):
            content = b"".join([block async for block in store.iterate_content(file_id)])
            return web.Response(body=content, content_type="application/x-tar")
    cause = "is fetching it" if peer.data.files.list_holders(file_id) else "reaches no member that has it"
    raise RequestError("catching_up", f"this peer lacks the archive {file_id.content_hash.hex()}, and {cause}")


async def put_archive(request: web.Request) -> web.Response:
    """The other members fetch the archive once a proposal names it."""
    peer, byte_count = request.app[PEER], request.content_length
    require_membership(peer)
    if peer.history.genesis.is_consortium:
        raise RequestError("bad_request", "a consortium has no code; use the directory of a study")
    if not byte_count or byte_count > MAX_CODE_ARCHIVE_BYTES:
        message = f"the archive's Content-Length is {byte_count}; expected 1 to {MAX_CODE_ARCHIVE_BYTES}"
        raise RequestError("too_large" if byte_count else "bad_request", message)
    file_id = FileId(bytes.fromhex(request.match_info["archive_hash"]), byte_count)
    await peer.data.files.store.store_upload(file_id, read_body(request))
    return create_json_response({"archive_hash": file_id.content_hash.hex(), "archive_bytes": byte_count})


async def get_copies(request: web.Request) -> web.Response:
    peer = request.app[PEER]
    copy_count = await wait_for_copies(peer, _find_archive(request), _WAIT_SECONDS)
    return create_json_response({"copy_count": copy_count, "majority": peer.history.state.members.majority})


def _get_scope(history: History) -> bytes:
    return get_signature_scope(history.genesis, history.state.study_id)


def _list_codes(peer: Peer) -> list[tuple[bytes, StudyCode]]:
    """Return the code in effect, with an empty ID, and that of each open proposal."""
    settings = peer.history.state.settings
    proposed = ((key, find_proposed_code(settings, item.change)) for key, item in peer.pending.proposals.items())
    return [(key, code) for key, code in [(b"", settings.code), *proposed] if code]


def _find_archive(request: web.Request) -> FileId:
    peer, content_hash = request.app[PEER], bytes.fromhex(request.match_info["archive_hash"])
    peer.data.files.index_files(peer.pending.proposals)
    for file_id in peer.data.files.index.required_ids:
        if file_id.content_hash == content_hash:
            return file_id
    raise RequestError("not_found", f"neither the ledger nor a proposal names the archive {content_hash.hex()}")


READ_ROUTES = [web.get("/v1/code", get_code), web.get(f"{_ARCHIVE_PATH}/copies", get_copies)]
FULL_ROUTES = [web.get(_ARCHIVE_PATH, get_archive), web.put(_ARCHIVE_PATH, put_archive)]
