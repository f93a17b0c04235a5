"""What the request handlers share."""

import asyncio
from typing import TypeVar

import msgspec
from aiohttp import web

from swarmledger.documents import (
    DocumentError,
    NestingError,
    check_depth,
    convert_document,
    decode_json,
    describe_validation_error,
)
from swarmledger.errors import RequestError
from swarmledger.peer.peer import Peer
from swarmledger.peer.view import PeerView, create_view

ValueT = TypeVar("ValueT")

PEER = web.AppKey("peer", Peer)
_JSON_TIMEOUT_SECONDS = 60.0


def get_view(request: web.Request) -> PeerView:
    return create_view(request.app[PEER])


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def parse_query(request: web.Request, query_type: type[ValueT], error_code: str = "bad_request") -> ValueT:
    try:
        return msgspec.convert({**request.query, **request.match_info}, query_type, strict=False)
    except msgspec.ValidationError as error:
        cause = describe_validation_error(error, query_type)
    except UnicodeError:
        cause = "expected percent-encoded UTF-8"
    raise RequestError(error_code, f"invalid request parameter: {cause}")


async def read_json_body(request: web.Request, body_type: type[ValueT], error_code: str) -> ValueT:
    """Return the validated body. One that is declared too large is refused before it arrives."""
    if (byte_count := request.content_length or 0) > request.client_max_size:
        raise RequestError("too_large", f"the body has {byte_count} bytes; the limit is {request.client_max_size}")
    try:
        async with asyncio.timeout(_JSON_TIMEOUT_SECONDS):
            content = await request.read()
    except (TimeoutError, ConnectionError, web.RequestPayloadError) as error:
        raise RequestError("upload_interrupted", "the request body ended early or stalled") from error
    try:
        document = decode_json(content.decode("utf-8-sig"))
        check_depth(document)
        return convert_document(document, body_type)
    except UnicodeDecodeError:
        raise RequestError(error_code, "the body is not UTF-8 text") from None
    except NestingError as error:
        raise RequestError("too_large", f"invalid request body: {error}") from None
    except DocumentError as error:
        raise RequestError(error_code, f"invalid request body: {error}") from None
