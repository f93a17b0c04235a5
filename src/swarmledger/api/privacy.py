"""The endpoint with which a trainer reserves noisy steps before it takes them."""

from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, read_json_body
from swarmledger.documents import DocumentError, convert_document, decode_json
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.privacy_records import PrivacyDeclaration
from swarmledger.peer.privacy import reserve_steps


def parse_declaration(text: str) -> PrivacyDeclaration:
    """Parse the parameter `privacy` of an update."""
    try:
        return convert_document(decode_json(text), PrivacyDeclaration)
    except DocumentError as error:
        raise RequestError("invalid_update", f"invalid request parameter privacy: {error}") from None


async def post_reservation(request: web.Request) -> web.Response:
    declaration = await read_json_body(request, PrivacyDeclaration, "bad_request")
    return create_json_response(await reserve_steps(request.app[PEER], declaration, is_partial=True))


FULL_ROUTES = [web.post("/v1/privacy/reservations", post_reservation)]
