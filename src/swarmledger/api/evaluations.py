"""The endpoints for the sites' scores of committed models."""

import asyncio

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, parse_query, read_json_body
from swarmledger.api.rounds import ROUND_PATH
from swarmledger.errors import RequestError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import MAX_METRIC_COUNT, check_update_fields
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.views import describe_evaluations
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import get_round, require_history

MAX_PENDING_EVALUATIONS = 256
"""How many of one site's evaluations may be without an entry, as all are that follow the final round."""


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
    pending_rounds = {item.round for item in peer.gossip.pending.evaluations.values() if item.signer == key}
    if len(pending_rounds - {round_number}) >= MAX_PENDING_EVALUATIONS:
        raise RequestError(
            "too_many_requests",
            f"{name!r} has evaluated {len(pending_rounds)} models since the last committed round, which is the limit",
        )
    metrics = _add_earlier_metrics(peer, round_number, body.metrics)
    # A client that disconnects must not interrupt a write between the disk and the peer's memory.
    if not await asyncio.shield(peer.gossip.add_evaluation(round_number, body.sample_count, metrics)):
        raise RequestError("no_quorum", "the evaluation is stored at this site, but not yet on a majority; repeat it")
    return create_json_response({"member": name, "sample_count": body.sample_count, "metrics": metrics})


async def _require_scores(peer: Peer, round_number: int) -> None:
    """Require a committed round, and the entries since the round that produced its model."""
    await get_round(peer, round_number)
    await require_history(peer, peer.history.scoreboard.origin_rounds[round_number])


def _add_earlier_metrics(peer: Peer, round_number: int, metrics: dict[str, float]) -> dict[str, float]:
    """A site's newest evaluation supersedes its earlier one, so it repeats the scores that it does not replace."""
    scoreboard = create_scoreboard(peer)
    if scoreboard.get_sequence(peer.key, round_number) < 0:
        return metrics
    merged_metrics = scoreboard.get_reports(round_number)[peer.key].metrics | metrics
    if len(merged_metrics) > MAX_METRIC_COUNT:
        raise RequestError(
            "invalid_evaluation",
            f"with this site's earlier scores, the model of round {round_number} would have {len(merged_metrics)} "
            f"metrics; the limit is {MAX_METRIC_COUNT}",
        )
    return merged_metrics


async def get_evaluations(request: web.Request) -> web.Response:
    peer, round_number = request.app[PEER], parse_query(request, _EvaluationQuery).round
    await _require_scores(peer, round_number)
    evaluations = describe_evaluations(peer.history, create_scoreboard(peer), round_number)
    return create_json_response({"evaluations": evaluations})


READ_ROUTES = [web.get(f"{ROUND_PATH}/evaluations", get_evaluations)]
FULL_ROUTES = [web.put(f"{ROUND_PATH}/evaluation", put_evaluation)]
