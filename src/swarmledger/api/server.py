"""One study's HTTP application: its routes and error responses."""

import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from aiohttp import web

from swarmledger.api import (
    agent,
    code,
    dashboard,
    evaluations,
    governance,
    handover,
    monitoring,
    privacy,
    published_models,
    rounds,
    statistics,
    status_check,
    trainer,
)
from swarmledger.api.access import create_access_check
from swarmledger.api.connections import ConnectionLimiter
from swarmledger.api.dashboard_scores import ScoreCache
from swarmledger.api.handling import PEER, create_json_response
from swarmledger.errors import RequestError
from swarmledger.peer.peer import Peer
from swarmledger.storage.database import CorruptDatabaseError
from swarmledger.storage.disk import is_disk_full
from swarmledger.text import format_message

logger = logging.getLogger(__name__)

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]

_STATUS_CODES = {
    400: ("bad_request",),
    401: ("unauthorized",),
    403: ("forbidden", "not_member", "requirement_unmet", "privacy_violation", "budget_spent"),
    404: ("not_found", "not_committed", "not_released"),
    408: ("upload_interrupted",),
    409: (
        "upgrade_required",
        "stale_round",
        "future_round",
        "wrong_base_model",
        "preprocessing_mismatch",
        "code_mismatch",
        "conflicting_update",
        "conflicting_statistics",
        "finished",
        "forked",
        "lost_state",
    ),
    410: ("pruned", "abandoned"),
    413: ("too_large",),
    422: ("invalid_update", "invalid_proposal", "invalid_evaluation", "invalid_statistics", "invalid_model"),
    429: ("too_many_requests",),
    500: ("internal_error",),
    503: ("no_quorum", "recovering", "catching_up", "paused", "no_channel"),
    507: ("disk_full",),
}
_STATUS_BY_CODE = {code: status for status, codes in _STATUS_CODES.items() for code in codes}


class RouteOverrides(NamedTuple):
    """Further routes for read.token and for api.token. Each replaces the route with its method and path."""

    read: Sequence[web.RouteDef] = ()
    full: Sequence[web.RouteDef] = ()


def create_application(peer: Peer, limiter: ConnectionLimiter, overrides: RouteOverrides) -> web.Application:
    public_routes = dashboard.PUBLIC_ROUTES
    read_routes = [
        *monitoring.READ_ROUTES,
        *dashboard.READ_ROUTES,
        *rounds.READ_ROUTES,
        *evaluations.READ_ROUTES,
        *statistics.READ_ROUTES,
        *published_models.READ_ROUTES,
        *governance.READ_ROUTES,
        *code.READ_ROUTES,
    ]
    full_routes = [
        *status_check.FULL_ROUTES,
        *rounds.FULL_ROUTES,
        *evaluations.FULL_ROUTES,
        *statistics.FULL_ROUTES,
        *published_models.FULL_ROUTES,
        *privacy.FULL_ROUTES,
        *trainer.FULL_ROUTES,
        *agent.FULL_ROUTES,
        *handover.FULL_ROUTES,
        *governance.FULL_ROUTES,
        *code.FULL_ROUTES,
    ]
    public_handlers = {route.handler for route in public_routes}
    full_handlers = {route.handler for route in (*full_routes, *overrides.full)}
    check_access = create_access_check(public_handlers, full_handlers)
    application = web.Application(middlewares=[_convert_errors, check_access, limiter.track_request])
    application[PEER] = peer
    application[dashboard.SCORE_CACHE] = ScoreCache()
    application.cleanup_ctx.append(monitoring.run_warning_log)
    routes = *public_routes, *read_routes, *full_routes, *overrides.read, *overrides.full
    application.add_routes({(route.method, route.path): route for route in routes}.values())
    return application


def create_error_response(code: str, message: str) -> web.Response:
    return create_json_response({"error": code, "message": format_message(message)}, _STATUS_BY_CODE[code])


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        if request.app[PEER].tasks.failure.done():
            raise RequestError("recovering", "this peer is stopping after an error")
        return await handler(request)
    except RequestError as error:
        code, message = error.code, str(error)
    except web.HTTPException as error:
        code = {404: "not_found", 413: "too_large"}.get(error.status, "bad_request")
        return create_json_response(
            {"error": code, "message": f"{request.method} {request.path}: {error.reason}"}, error.status
        )
    except CorruptDatabaseError as error:
        request.app[PEER].tasks.report_failure(error)
        code, message = "recovering", str(error)
    except ConnectionError:
        raise
    except Exception as error:
        code, message = "disk_full" if is_disk_full(error) else "internal_error", str(error)
        logger.exception("%s %s failed", request.method, request.rel_url.raw_path)
    return create_error_response(code, message)
