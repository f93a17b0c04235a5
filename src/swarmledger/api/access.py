"""Which requests each kind of token opens. The listener identifies the token, and each application enforces this."""

import enum
from collections.abc import Container
from contextvars import ContextVar

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from swarmledger.channels import OPEN_PATH
from swarmledger.errors import RequestError


class Role(enum.Enum):
    OPERATOR = "api.token"
    READER = "read.token"
    TRAINER = "a trainer's token"


ROLE = ContextVar[Role | None]("role", default=None)
"""That of the current request, or None without a valid token."""

# Every other route, and therefore every new one, is closed to a trainer's token.
TRAINER_ROUTES = frozenset(
    {
        ("GET", "/v1/status"),
        ("GET", "/v1/tensor-catalog"),
        ("GET", "/v1/code/archives/{archive_hash}"),
        ("GET", "/v1/rounds/latest"),
        ("GET", "/v1/rounds/{round}"),
        ("GET", "/v1/rounds/{round}/model"),
        ("GET", "/v1/rounds/{round}/update"),
        ("PUT", "/v1/rounds/{round}/update"),
        ("GET", "/v1/rounds/{round}/evaluations"),
        ("PUT", "/v1/rounds/{round}/evaluation"),
        ("GET", "/v1/statistics/{name}"),
        ("PUT", "/v1/statistics/{name}"),
        ("GET", "/v1/models"),
        ("GET", "/v1/models/{name}/file"),
        ("PUT", "/v1/models/{name}/evaluation"),
        ("POST", "/v1/privacy/reservations"),
        ("POST", "/v1/trainer/start"),
        ("POST", "/v1/trainer/end"),
        ("POST", "/v1/trainer/lease"),
        ("POST", "/v1/trainer/release"),
        ("POST", OPEN_PATH),
    }
)


def get_token(request: web.BaseRequest) -> bytes | None:
    scheme, _, credentials = request.headers.get("Authorization", "").partition(" ")
    return credentials.strip().encode(errors="replace") if scheme.lower() == "bearer" else None


def create_access_check(public_handlers: Container[object], full_handlers: Container[object]) -> Middleware:
    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        role, route = ROLE.get(), request.match_info.route
        is_public = route.handler in public_handlers
        # A public route needs no token, but refuses a wrong one like any other route.
        if role is None and not (is_public and get_token(request) is None):
            raise RequestError(
                "unauthorized",
                "the token is missing, wrong or revoked; expected the header 'Authorization: Bearer TOKEN', and "
                "`swarmledger token create` issues a trainer's TOKEN",
            )
        # Without a resource, the handler answers 404 or 405.
        is_closed_to_trainer = route.resource and (route.method, route.resource.canonical) not in TRAINER_ROUTES
        if (role is Role.READER and route.handler in full_handlers) or (
            role is Role.TRAINER and is_closed_to_trainer and not is_public
        ):
            raise RequestError("forbidden", f"{role.value} does not open this request; use api.token")
        return await handler(request)

    return check_access
