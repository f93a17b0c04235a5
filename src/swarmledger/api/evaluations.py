"""The endpoints for the sites' scores of committed models."""

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, parse_query, read_json_body
from swarmledger.api.rounds import ROUND_PATH
from swarmledger.ledger.views import create_evaluator_field, describe_evaluations
from swarmledger.peer.evaluations import create_scoreboard, require_own_evaluations, require_scores, submit_evaluation
from swarmledger.peer.queries import is_log_confirmed, require_known_end, wait_for_proposed_commands
from swarmledger.preprocessing import check_preprocessing_fingerprint


class _EvaluationQuery(msgspec.Struct):
    round: int


class EvaluationBody(msgspec.Struct, forbid_unknown_fields=True):
    metrics: dict[str, float]
    sample_count: int | None = None
    preprocessing_fingerprint: str | None = None


async def read_evaluation(request: web.Request) -> EvaluationBody:
    peer, body = request.app[PEER], await read_json_body(request, EvaluationBody, "invalid_evaluation")
    if body.preprocessing_fingerprint != (study_fingerprint := peer.history.state.settings.preprocessing_fingerprint):
        require_known_end(peer)
        check_preprocessing_fingerprint(body.preprocessing_fingerprint, study_fingerprint)
    return body


async def put_evaluation(request: web.Request) -> web.Response:
    peer, round_number = request.app[PEER], parse_query(request, _EvaluationQuery).round
    body = await read_evaluation(request)
    result = await submit_evaluation(peer, round_number, body.sample_count, body.metrics)
    await peer.trainer.record_evaluation()
    return create_json_response(result)


async def get_evaluations(request: web.Request) -> web.Response:
    peer, round_number = request.app[PEER], parse_query(request, _EvaluationQuery).round
    await require_own_evaluations(peer)
    await require_scores(peer, round_number)
    await wait_for_proposed_commands(peer)
    scoreboard = create_scoreboard(peer)
    return create_json_response(
        {
            "evaluations": describe_evaluations(peer.history, scoreboard, round_number),
            **create_evaluator_field(scoreboard, round_number),
            "is_confirmed": is_log_confirmed(peer),
        }
    )


READ_ROUTES = [web.get(f"{ROUND_PATH}/evaluations", get_evaluations)]
FULL_ROUTES = [web.put(f"{ROUND_PATH}/evaluation", put_evaluation)]
