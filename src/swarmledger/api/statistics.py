"""The endpoints for pooled statistics."""

from typing import Annotated

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, parse_query, read_json_body
from swarmledger.api.rounds import MAX_WAIT_SECONDS
from swarmledger.ledger.statistics import ArrayValues
from swarmledger.peer.statistics import submit_statistics, wait_for_total

_STATISTIC_PATH = "/v1/statistics/{name:.+}"


class _StatisticQuery(msgspec.Struct):
    name: str
    wait: Annotated[float, msgspec.Meta(ge=0)] = 0


class _StatisticBody(msgspec.Struct, forbid_unknown_fields=True):
    arrays: dict[str, ArrayValues]
    members: list[str] | None = None


async def put_statistic(request: web.Request) -> web.Response:
    name = parse_query(request, _StatisticQuery).name
    body = await read_json_body(request, _StatisticBody, "invalid_statistics")
    return create_json_response(await submit_statistics(request.app[PEER], name, body.arrays, body.members))


async def get_statistic(request: web.Request) -> web.Response:
    query = parse_query(request, _StatisticQuery)
    return create_json_response(await wait_for_total(request.app[PEER], query.name, min(query.wait, MAX_WAIT_SECONDS)))


READ_ROUTES = [web.get(_STATISTIC_PATH, get_statistic)]
FULL_ROUTES = [web.put(_STATISTIC_PATH, put_statistic)]
