"""The endpoints under /v1/rounds."""

import asyncio
import contextlib
import re
from collections.abc import AsyncIterator
from typing import Annotated

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, parse_query
from swarmledger.api.handover import BODY_IDLE_TIMEOUT_SECONDS, CHANNELS
from swarmledger.api.privacy import parse_declaration
from swarmledger.api.shared_body import SharedBody
from swarmledger.channels import (
    CHANNEL_HEADER,
    HEADER_DIGEST_HEADER,
    QUERY_CHECKSUM_HEADER,
    UPDATE_HASH_HEADER,
    UPDATE_LENGTH_HEADER,
    compute_query_checksum,
)
from swarmledger.errors import RequestError
from swarmledger.ledger.entry import MAX_SAMPLE_COUNT
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import Buffer
from swarmledger.peer import queries
from swarmledger.peer.submission import get_update_outcome, submit_update
from swarmledger.round.submit import UpdateRequest
from swarmledger.storage.disk import LocalFile
from swarmledger.storage.models import CorruptModelError, StoredModel

MAX_WAIT_SECONDS = 300.0
ROUND_PATH = r"/v1/rounds/{round:0|[1-9][0-9]{0,17}}"


class _RoundQuery(msgspec.Struct):
    round: int
    wait: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    brief: bool = False

    @property
    def wait_seconds(self) -> float:
        return min(self.wait, MAX_WAIT_SECONDS)


class _UpdateQuery(msgspec.Struct):
    round: int
    base_model_hash: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-fA-F]{64}\Z")]
    sample_count: int
    preprocessing_fingerprint: str | None = None
    code_hash: str | None = None
    privacy: str | None = None
    step_count: int | None = None
    metrics: str = "{}"
    base_model_metrics: str = "{}"
    evaluation_sample_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SAMPLE_COUNT)] | None = None


async def get_latest_round(request: web.Request) -> web.Response:
    return create_json_response(await queries.get_latest_round(request.app[PEER]))


async def get_round(request: web.Request) -> web.Response:
    query = parse_query(request, _RoundQuery)
    if query.brief:
        await queries.wait_for_commit(request.app[PEER], query.round, query.wait_seconds)
        return create_json_response({"round": query.round})
    return create_json_response(await queries.get_round(request.app[PEER], query.round, query.wait_seconds))


async def get_model(request: web.Request) -> web.StreamResponse:
    peer, query = request.app[PEER], parse_query(request, _RoundQuery)
    model = await queries.open_round_model(peer, query.round, query.wait_seconds)
    if not _send_descriptor(request, model):
        return await _stream_model(request, model)
    headers = {"X-Model-Hash": model.model_hash.hex(), HEADER_DIGEST_HEADER: hash_chunk(peer.layout.header).hex()}
    return web.Response(body=model.manifest, headers=headers)


def _send_descriptor(request: web.Request, model: StoredModel) -> bool:
    """Return False without a channel, without a full file, or if the file can no longer be opened."""
    if CHANNEL_HEADER in request.headers and isinstance(file := model.content.file, LocalFile):
        with (
            request.app[CHANNELS].use_channel(request.headers[CHANNEL_HEADER]) as channel,
            contextlib.suppress(OSError),
        ):
            channel.send_file(file.descriptor)
            return True
    return False


async def _stream_model(request: web.Request, model: StoredModel) -> web.StreamResponse:
    """Corruption that is found after the first block aborts the connection, so a complete response is correct."""
    peer = request.app[PEER]
    response = web.StreamResponse(
        headers={"Content-Type": "application/octet-stream", "X-Model-Hash": model.model_hash.hex()}
    )
    response.content_length = peer.layout.file_size
    try:
        async with contextlib.aclosing(queries.stream_model(peer, model)) as blocks:
            async for block in blocks:
                if not response.prepared:
                    await response.prepare(request)
                    await response.write(peer.layout.header)
                async with asyncio.timeout(BODY_IDLE_TIMEOUT_SECONDS):
                    await response.write(block)
    except CorruptModelError as error:
        if not response.prepared:
            raise RequestError("catching_up", f"{error}; this peer is fetching it again") from error
        if request.transport is not None:
            request.transport.abort()
    except (ConnectionError, TimeoutError):
        if request.transport is not None:
            request.transport.abort()
    return response


async def put_update(request: web.Request) -> web.Response:
    if CHANNEL_HEADER not in request.headers:
        return await _submit_update(request, request.content_length, read_body(request))
    with request.app[CHANNELS].use_channel(request.headers[CHANNEL_HEADER]) as channel:
        length_text = request.headers.get(UPDATE_LENGTH_HEADER, "")
        if not re.fullmatch(r"[1-9][0-9]{0,17}", length_text):
            raise RequestError("bad_request", f"the {UPDATE_LENGTH_HEADER} header must be a positive integer")
        peer = request.app[PEER]
        body = SharedBody(channel, int(length_text), peer.layout.chunk_size, peer.runtime.thread_count)
        return await _submit_update(request, int(length_text), body)


async def _submit_update(request: web.Request, content_length: int | None, body: AsyncIterator[Buffer]) -> web.Response:
    _verify_query(request)
    query = parse_query(request, _UpdateQuery, "invalid_update")
    update = UpdateRequest(
        round=query.round,
        base_model_hash=bytes.fromhex(query.base_model_hash),
        sample_count=query.sample_count,
        preprocessing_fingerprint=query.preprocessing_fingerprint,
        code_hash=query.code_hash and query.code_hash.lower(),
        step_count=query.step_count,
        metrics=_parse_metrics("metrics", query.metrics),
        base_model_metrics=_parse_metrics("base_model_metrics", query.base_model_metrics),
        evaluation_sample_count=query.evaluation_sample_count,
        content_length=content_length,
        privacy=None if query.privacy is None else parse_declaration(query.privacy),
        update_hash=_parse_update_hash(request),
    )
    update_hash = await submit_update(request.app[PEER], update, body)
    return create_json_response({"update_hash": update_hash.hex()}, 202)


async def get_update(request: web.Request) -> web.Response:
    return create_json_response(await get_update_outcome(request.app[PEER], parse_query(request, _RoundQuery).round))


def _verify_query(request: web.Request) -> None:
    """A proxy may add parameters of its own."""
    if (checksum := request.headers.get(QUERY_CHECKSUM_HEADER)) is not None:
        parameters = [item for item in request.query.items() if item[0] in _UpdateQuery.__struct_fields__]
        if checksum != compute_query_checksum(parameters):
            raise RequestError("upload_interrupted", f"the parameters do not match the {QUERY_CHECKSUM_HEADER} header")


def _parse_update_hash(request: web.Request) -> bytes | None:
    if (text := request.headers.get(UPDATE_HASH_HEADER)) is not None and not re.fullmatch(r"[0-9a-fA-F]{64}", text):
        raise RequestError("bad_request", f"the {UPDATE_HASH_HEADER} header must be 64 hexadecimal digits")
    return None if text is None else bytes.fromhex(text)


def _parse_metrics(name: str, text: str) -> dict[str, float]:
    try:
        return msgspec.json.decode(text, type=dict[str, float])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise RequestError("invalid_update", f"{name} must be a flat JSON object of finite numbers: {error}") from error


async def read_body(request: web.Request) -> AsyncIterator[bytes]:
    while not request.content.at_eof():
        try:
            async with asyncio.timeout(BODY_IDLE_TIMEOUT_SECONDS):
                data, _ = await request.content.readchunk()
        except (TimeoutError, ConnectionError, web.RequestPayloadError) as error:
            raise RequestError("upload_interrupted", "the request body ended early or stalled") from error
        yield data


READ_ROUTES = [
    web.get("/v1/rounds/latest", get_latest_round),
    web.get(ROUND_PATH, get_round),
    web.get(f"{ROUND_PATH}/update", get_update),
]
FULL_ROUTES = [
    web.get(f"{ROUND_PATH}/model", get_model, allow_head=False),
    web.put(f"{ROUND_PATH}/update", put_update),
]
