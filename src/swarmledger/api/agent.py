"""The endpoint at which the site's agent reports a trainer's state. It needs api.token, which no trainer has."""

from typing import Annotated

import msgspec
from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response, get_view, read_json_body
from swarmledger.api.monitoring import describe_status
from swarmledger.errors import RequestError
from swarmledger.peer.agents import is_in_progress, is_viable
from swarmledger.peer.queries import refuse_evaluator
from swarmledger.protocol.agent_report import AgentReport, AgentState


class _Report(msgspec.Struct, forbid_unknown_fields=True):
    state: str
    exit_code: Annotated[int, msgspec.Meta(ge=-255, le=255)] | None


class _ReportBody(msgspec.Struct, forbid_unknown_fields=True):
    report: _Report | None


async def put_report(request: web.Request) -> web.Response:
    refuse_evaluator(request.app[PEER])
    if (report := (await read_json_body(request, _ReportBody, "bad_request")).report) is not None:
        if (state := AgentState.__members__.get(report.state.upper())) is None:
            raise RequestError("bad_request", f"{report.state!r} is not the state of an agent")
        request.app[PEER].trainer.record_agent_report(AgentReport(state, report.exit_code), request.app[PEER].now)
    view = get_view(request)
    return create_json_response(
        {"status": describe_status(view), "is_viable": is_viable(view), "is_in_progress": is_in_progress(view)}
    )


FULL_ROUTES = [web.put("/v1/agent", put_report)]
