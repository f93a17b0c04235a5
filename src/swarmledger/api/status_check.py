"""The endpoint of `status --check`. It needs api.token, because it makes every member read its models."""

import math
from typing import Annotated

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, get_view, parse_query
from swarmledger.api.monitoring import describe_status
from swarmledger.api.warnings.erasure import check_erasure


class _CheckQuery(msgspec.Struct, forbid_unknown_fields=True):
    max_age_seconds: Annotated[float, msgspec.Meta(ge=0)] = math.inf


def get_max_age_seconds(request: web.Request) -> float:
    return parse_query(request, _CheckQuery).max_age_seconds


async def check_status(request: web.Request) -> web.Response:
    result = await check_erasure(request.app[PEER], get_max_age_seconds(request))
    fields = {"warnings": [alert.message for alert in result.alerts], "is_verifying": result.is_verifying}
    return create_json_response(describe_status(get_view(request)) | fields)


FULL_ROUTES = [web.post("/v1/status/check", check_status)]
