"""Passes another peer's request to the part that serves it."""

import dataclasses
from collections.abc import Awaitable, Callable

from swarmledger.archive.copy_survey import CopySurvey
from swarmledger.ledger.signing import Key
from swarmledger.peer.data_path import DataPath
from swarmledger.peer.driver import Driver
from swarmledger.protocol.requests import (
    ConsortiumRequest,
    DeferralRequest,
    FileCopiesRequest,
    ForwardedRequest,
    ModelCopiesRequest,
    ModelSurveyRequest,
    ReplicaRequest,
    Request,
)
from swarmledger.transport.rpc import RpcError

ConsortiumHandler = Callable[[Key, ConsortiumRequest], Awaitable[object]]


@dataclasses.dataclass(frozen=True)
class RequestDispatcher:
    key: Key
    driver: Driver
    data: DataPath
    copy_survey: CopySurvey
    list_deferred_ids: Callable[[], list[bytes]]
    get_consortium_handler: Callable[[], ConsortiumHandler | None]

    async def dispatch_request(self, source: Key, request: Request) -> object:
        if isinstance(request, ReplicaRequest):
            return await self.driver.serve_request(source, request)
        match request:
            case DeferralRequest():
                return self.list_deferred_ids()
            case _ if isinstance(request, ConsortiumRequest):
                if (serve_consortium := self.get_consortium_handler()) is None:
                    raise RpcError("this peer runs no consortium")
                return await serve_consortium(source, request)
            case FileCopiesRequest():
                return self.data.files.count_current_copies(request.file_id)
            case ModelCopiesRequest():
                return await self.copy_survey.serve_copies(request)
            case ModelSurveyRequest():
                return await self.copy_survey.serve_survey(source, request)
            case ForwardedRequest() if request.destination != self.key:
                return await self.data.client.forward_request(request)
            case ForwardedRequest():
                return await self.data.serve_request(request.caller, request.request)
            case _:
                return await self.data.serve_request(source, request)
