"""The endpoints for published models and their scores."""

import asyncio
import contextlib
from typing import Annotated

import msgspec
from aiohttp import web

from swarmledger.api.evaluations import read_evaluation
from swarmledger.api.handling import PEER, create_json_response, parse_query
from swarmledger.api.handover import BODY_IDLE_TIMEOUT_SECONDS
from swarmledger.api.rounds import read_body
from swarmledger.archive.file_store import MissingFileError
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.model_records import PublishedModel, PublishedModels, RetractModel, ScoreModel
from swarmledger.ledger.commands.published_models import describe_published_model, find_published_model
from swarmledger.ledger.shared_files import FileId, get_model_id
from swarmledger.peer.evaluations import require_own_evaluations
from swarmledger.peer.file_copies import wait_for_copies
from swarmledger.peer.peer import Peer
from swarmledger.peer.published_models import (
    get_published_model,
    publish_model,
    submit_model_operation,
)
from swarmledger.peer.queries import read_commands, refuse_if_forked, require_known_end, wait_for_leader_log
from swarmledger.site.published_scores import may_mix_sites, separate_scores
from swarmledger.site.site_names import SiteNames
from swarmledger.text import format_bytes

_MODEL_PATH = "/v1/models/{name:[^/]+}"
_WAIT_SECONDS = 10.0


class _PublishQuery(msgspec.Struct):
    name: str
    model_hash: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{64}\Z")]


async def get_models(request: web.Request) -> web.Response:
    peer = request.app[PEER]
    refuse_if_forked(peer)
    require_known_end(peer)
    await require_own_evaluations(peer)
    await wait_for_leader_log(peer)
    models = await _read_published_models(peer)
    return create_json_response({"models": [describe_published_model(model) for model in models]})


async def put_model(request: web.Request) -> web.Response:
    query = parse_query(request, _PublishQuery)
    file_id = FileId(bytes.fromhex(query.model_hash), request.content_length or 0)
    return await _create_response(
        request, await publish_model(request.app[PEER], query.name, file_id, read_body(request))
    )


async def delete_model(request: web.Request) -> web.Response:
    return await _create_response(
        request, await submit_model_operation(request.app[PEER], RetractModel(request.match_info["name"]))
    )


async def put_evaluation(request: web.Request) -> web.Response:
    body = await read_evaluation(request)
    operation = ScoreModel(request.match_info["name"], body.sample_count, body.metrics)
    return await _create_response(request, await submit_model_operation(request.app[PEER], operation))


async def get_copies(request: web.Request) -> web.Response:
    peer = request.app[PEER]
    copy_count = await wait_for_copies(peer, await _get_file_id(request), _WAIT_SECONDS)
    return create_json_response({"copy_count": copy_count, "majority": peer.history.state.members.majority})


async def get_file(request: web.Request) -> web.StreamResponse:
    """Corruption aborts the connection, so a complete response is correct."""
    peer, file_id = request.app[PEER], await _get_file_id(request)
    files = peer.data.files
    if not await peer.stepper.wait_until(lambda: file_id in files.store.manifests, _WAIT_SECONDS):
        if file_id in files.deferred_ids:
            missing_bytes = format_bytes(await files.count_missing_bytes(file_id))
            raise RequestError("disk_full", f"the model and the rounds need another {missing_bytes} of disk")
        cause = "is fetching it" if files.list_holders(file_id) else "reaches no member that has it"
        raise RequestError("catching_up", f"this peer lacks the model {request.match_info['name']!r}, and {cause}")
    headers = {"Content-Type": "application/octet-stream", "X-Model-Hash": file_id.content_hash.hex()}
    response = web.StreamResponse(headers=headers)
    response.content_length = file_id.byte_count
    with contextlib.suppress(MissingFileError, ConnectionError, TimeoutError):
        await response.prepare(request)
        async for block in files.store.iterate_content(file_id):
            async with asyncio.timeout(BODY_IDLE_TIMEOUT_SECONDS):
                await response.write(block)
        return response
    if request.transport is not None:
        request.transport.abort()
    return response


async def _get_file_id(request: web.Request) -> FileId:
    model = await get_published_model(request.app[PEER], request.match_info["name"])
    if model.is_retracted:
        raise RequestError("pruned", f"the model {model.name!r} was retracted")
    return get_model_id(model)


async def _read_published_models(peer: Peer) -> PublishedModels:
    """Return the committed models, with each site's own scores."""
    state = peer.history.state
    if not may_mix_sites(peer.history, models := state.command_state.published_models):
        return models
    commands = await read_commands(peer, state, ScoreModel)
    return separate_scores(SiteNames(peer.history), models, commands)


async def _create_response(request: web.Request, model: PublishedModel) -> web.Response:
    model = find_published_model(await _read_published_models(request.app[PEER]), model.name) or model
    return create_json_response(describe_published_model(model))


READ_ROUTES = [web.get("/v1/models", get_models), web.get(f"{_MODEL_PATH}/copies", get_copies)]
FULL_ROUTES = [
    web.put(_MODEL_PATH, put_model),
    web.delete(_MODEL_PATH, delete_model),
    web.get(f"{_MODEL_PATH}/file", get_file, allow_head=False),
    web.put(f"{_MODEL_PATH}/evaluation", put_evaluation),
]
