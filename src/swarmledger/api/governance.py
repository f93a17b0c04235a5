"""The operator's endpoints: /v1/proposals and /v1/disk."""

from collections.abc import Coroutine
from typing import Annotated, Any, Literal

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, get_view, parse_query, read_json_body
from swarmledger.documents import check_depth
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.consortium import check_requested_change
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.governance import (
    AddEvaluator,
    AddMember,
    Change,
    DropModels,
    RemoveMember,
    ReplaceMember,
    SetFormatVersion,
    SetLifecycle,
)
from swarmledger.ledger.setting_placement import check_retention_keys
from swarmledger.ledger.settings import check_best_mode
from swarmledger.peer import approvals
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import (
    has_left_study,
    refuse_evaluator,
    require_history,
    require_membership,
    require_own_records,
    wait_for_proposed_commands,
)
from swarmledger.protocol.admissions import assign_site, check_evaluator_key
from swarmledger.runtime.tasks import run_shielded_request
from swarmledger.site.directory import parse_new_member


class _ProposalBody(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["add", "remove", "replace", "set", "pause", "resume", "finish", "revert", "upgrade", "drop"]
    round: Annotated[int, msgspec.Meta(ge=0)] | None = None
    rounds: list[Annotated[int, msgspec.Meta(ge=0)]] = []
    member: str = ""
    record: dict[str, Any] = {}
    settings: dict[str, Any] = {}
    accept_model_loss: bool = False
    site_id: str | None = None
    exclude_outdated: bool = False
    role: Literal["member", "evaluator"] = "member"


class _ConfirmationQuery(msgspec.Struct):
    accept_vote_loss: bool = False


async def list_proposals(request: web.Request) -> web.Response:
    await require_own_records(peer := request.app[PEER])
    await wait_for_proposed_commands(peer)
    if has_left_study(peer):
        require_membership(peer)
    return create_json_response({"proposals": approvals.list_proposals(get_view(request))})


async def create_proposal(request: web.Request) -> web.Response:
    peer, body = request.app[PEER], await read_json_body(request, _ProposalBody, "invalid_proposal")
    await wait_for_proposed_commands(peer)
    if body.accept_model_loss and body.type not in ("remove", "replace"):
        raise RequestError("invalid_proposal", '"accept_model_loss" needs a proposal of type "remove" or "replace"')
    if body.exclude_outdated and body.type != "upgrade":
        raise RequestError("invalid_proposal", '"exclude_outdated" needs a proposal of type "upgrade"')
    if body.role == "evaluator" and (body.type != "add" or body.site_id is not None):
        raise RequestError("invalid_proposal", 'the role "evaluator" needs a proposal of type "add" without "site_id"')
    if bool(body.rounds) != (body.type == "drop"):
        raise RequestError("invalid_proposal", 'a proposal of type "drop" needs "rounds", which no other type takes')
    refuse_evaluator(peer)
    if body.rounds:
        await require_history(peer, min(body.rounds))
    if body.type in ("add", "replace"):
        # The site IDs follow from all earlier admissions.
        await require_history(peer, 0 if peer.history.departures else peer.history.first_round)
    elif body.site_id is not None:
        raise RequestError("invalid_proposal", '"site_id" needs a proposal of type "add" or "replace"')
    if body.type == "revert" and body.round is not None and not peer.history.genesis.is_consortium:
        return await _run_shielded(approvals.propose_revert(peer, body.round))
    try:
        check_requested_change(peer.history, change := _create_change(peer, body))
    except RequestError:
        raise
    except SwarmLedgerError as error:
        raise RequestError("invalid_proposal", str(error)) from error
    if body.accept_model_loss:
        return await _run_shielded(_propose_with_model_loss(peer, change))
    return await _run_shielded(approvals.propose_change(peer, change))


async def approve_proposal(request: web.Request) -> web.Response:
    return await _run_shielded(approvals.approve_proposal(request.app[PEER], request.match_info["id"]))


async def approve_all_proposals(request: web.Request) -> web.Response:
    return await _run_shielded(approvals.approve_all_proposals(request.app[PEER]))


async def withdraw_approval(request: web.Request) -> web.Response:
    return await _run_shielded(approvals.withdraw_approval(request.app[PEER], request.match_info["id"]))


async def confirm_disk(request: web.Request) -> web.Response:
    await approvals.confirm_disk(request.app[PEER], parse_query(request, _ConfirmationQuery).accept_vote_loss)
    return create_json_response({"is_confirmed": True})


async def _run_shielded(operation: Coroutine[Any, Any, object]) -> web.Response:
    return create_json_response(await run_shielded_request(operation))


async def _propose_with_model_loss(peer: Peer, change: Change) -> dict[str, Any]:
    """The acceptance ends with this site's approval, so the approval must exist first.

    If the study is following the consortium's removal of the member, the acceptance refers to that change.
    """
    if isinstance(change, RemoveMember):
        change = peer.consortium.find_automatic_change(change.key) or change
    response = await approvals.propose_change(peer, change)
    peer.removal_readiness.accept_model_loss(change)
    return response


def _create_change(peer: Peer, body: _ProposalBody) -> Change:
    match body.type:
        case "add" if body.role == "evaluator":
            check_evaluator_key(peer.history, admission := AddEvaluator(parse_new_member(body.record)))
            return admission
        case "add":
            return assign_site(peer.history, AddMember(parse_new_member(body.record)), body.site_id)
        case "remove":
            return approvals.create_removal(peer, body.member)
        case "replace":
            joiner = parse_new_member(body.record)
            change = ReplaceMember(*approvals.find_member(peer, body.member, joiner.key), joiner)
            return assign_site(peer.history, change, body.site_id)
        case "set":
            for dotted_key, value in body.settings.items():
                check_depth(value, dotted_key.count(".") + 1)
            check_best_mode(body.settings)
            check_retention_keys(body.settings)
            return approvals.create_settings_change(peer, body.settings)
        case "drop":
            return DropModels(tuple(sorted(set(body.rounds))))
        case "upgrade":
            return SetFormatVersion(LEDGER_FORMAT_VERSION, body.exclude_outdated)
        case "revert" if not peer.history.genesis.is_consortium:
            raise SwarmLedgerError('a proposal of type "revert" needs the field "round"')
        case _:
            return SetLifecycle(body.type)


READ_ROUTES = [web.get("/v1/proposals", list_proposals)]
FULL_ROUTES = [
    web.post("/v1/disk/confirm", confirm_disk),
    web.post("/v1/proposals", create_proposal),
    web.post("/v1/proposals/all/approve", approve_all_proposals),
    web.post("/v1/proposals/{id}/approve", approve_proposal),
    web.post("/v1/proposals/{id}/withdraw", withdraw_approval),
]
