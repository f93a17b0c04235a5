"""The endpoints for the sites' scores of committed models."""

import asyncio

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, parse_query, read_json_body
from swarmledger.api.rounds import ROUND_PATH
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import MAX_METRIC_COUNT, check_update_fields
from swarmledger.ledger.reports import index_reports
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.views import describe_evaluations, describe_site_scores
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import get_round, require_history

MAX_PENDING_EVALUATIONS = 256
"""How many models one site may have evaluated without an entry, which no evaluation after the final round gets."""


class _EvaluationQuery(msgspec.Struct):
    round: int


class _EvaluationBody(msgspec.Struct, forbid_unknown_fields=True):
    metrics: dict[str, float]
    sample_count: int | None = None


def create_scoreboard(peer: Peer) -> Scoreboard:
    """Return a snapshot of all scores that this peer knows of, which a worker thread may read."""
    return peer.history.scoreboard.copy_with_evaluations(peer.gossip.pending.evaluations.values())


async def put_evaluation(request: web.Request) -> web.Response:
    peer, round_number = request.app[PEER], parse_query(request, _EvaluationQuery).round
    body = await read_json_body(request, _EvaluationBody, "invalid_evaluation")
    try:
        check_update_fields(body.sample_count, None, metrics=body.metrics)
    except LedgerError as error:
        raise RequestError("invalid_evaluation", str(error)) from error
    if not body.metrics:
        raise RequestError("invalid_evaluation", "metrics must have at least one value")
    await _require_scores(peer, round_number)
    key, name = peer.key, peer.config.name
    if key not in peer.history.state.members:
        raise RequestError("not_member", f"{name!r} is not a member, so it cannot report an evaluation")
    _check_limits(peer, round_number, body.metrics)
    # A client that disconnects must not interrupt a write between the disk and the peer's memory.
    if not await asyncio.shield(peer.gossip.add_evaluation(round_number, body.sample_count, body.metrics)):
        raise RequestError("no_quorum", "the evaluation is stored at this site, but not yet on a majority; repeat it")
    reports = create_scoreboard(peer).list_site_reports(key, round_number)
    scores = index_reports(report for report in reports if report.is_evaluation)
    return create_json_response(describe_site_scores(name, scores))


async def _require_scores(peer: Peer, round_number: int) -> None:
    """Require a committed round, and the entries since the round that produced its model."""
    await get_round(peer, round_number)
    await require_history(peer, peer.history.scoreboard.origin_rounds[round_number])


def _check_limits(peer: Peer, round_number: int, metrics: dict[str, float]) -> None:
    pending = [item for item in peer.gossip.pending.evaluations.values() if item.signer == peer.key]
    pending_rounds = {item.round for item in pending}
    if len(pending_rounds - {round_number}) >= MAX_PENDING_EVALUATIONS:
        raise RequestError(
            "too_many_requests",
            f"{peer.config.name!r} has evaluated {len(pending_rounds)} models since the last committed round, which "
            "is the limit",
        )
    reports = create_scoreboard(peer).list_site_reports(peer.key, round_number)
    names = set(metrics).union(*(report.metrics for report in reports if report.is_evaluation))
    if len(names) > MAX_METRIC_COUNT and not names <= {name for report in reports for name in report.metrics}:
        raise RequestError(
            "invalid_evaluation",
            f"with this site's earlier scores, the model of round {round_number} would have {len(names)} "
            f"metrics; the limit is {MAX_METRIC_COUNT}",
        )


async def get_evaluations(request: web.Request) -> web.Response:
    peer, round_number = request.app[PEER], parse_query(request, _EvaluationQuery).round
    await _require_scores(peer, round_number)
    evaluations = describe_evaluations(peer.history, create_scoreboard(peer), round_number)
    return create_json_response({"evaluations": evaluations})


READ_ROUTES = [web.get(f"{ROUND_PATH}/evaluations", get_evaluations)]
FULL_ROUTES = [web.put(f"{ROUND_PATH}/evaluation", put_evaluation)]
