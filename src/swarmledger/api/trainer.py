"""The endpoints with which a trainer tells its peer whether the rounds should wait for it."""

import asyncio
import contextlib
import socket

from aiohttp import web

from swarmledger.api.handling import PEER, create_json_response
from swarmledger.peer.peer import Peer
from swarmledger.peer.queries import refuse_evaluator
from swarmledger.protocol.reports import TrainerState

# A proxy closes a connection without data. The trainer's kernel acknowledges the data also while its process is busy.
_KEEPALIVE_SECONDS = 2
# The lease closes after 100 s without an acknowledgement, of that data or of the probes that replace it.
_KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 10, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 9, "TCP_USER_TIMEOUT": 98_000}
_LEASE_HEADER = "X-Lease"
_RENEWAL_HEADER = "X-Lease-Renewal"


async def start_training(request: web.Request) -> web.Response:
    refuse_evaluator(peer := request.app[PEER])
    await peer.trainer.record_training()
    return _create_state_response(peer)


async def end_training(request: web.Request) -> web.Response:
    peer = request.app[PEER]
    await peer.trainer.end_training()
    return _create_state_response(peer)


async def release_leases(request: web.Request) -> web.Response:
    peer = request.app[PEER]
    peer.trainer.release_leases(request.headers.get(_LEASE_HEADER))
    return _create_state_response(peer)


async def hold_lease(request: web.Request) -> web.StreamResponse:
    """The response never ends. aiohttp cancels this handler when the connection closes."""
    refuse_evaluator(peer := request.app[PEER])
    response = web.StreamResponse()
    _enable_keepalive(request)
    with peer.trainer.hold_lease(request.headers.get(_LEASE_HEADER)):
        if _RENEWAL_HEADER not in request.headers or peer.trainer.state is not TrainerState.ENDED:
            await peer.trainer.record_training()
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            while True:
                await asyncio.sleep(_KEEPALIVE_SECONDS)
                await response.write(b"\n")
    return response


def _enable_keepalive(request: web.Request) -> None:
    if (stream := request.get_extra_info("socket")) is not None:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
        for name in _KEEPALIVE_OPTIONS.keys() & vars(socket).keys():
            stream.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), _KEEPALIVE_OPTIONS[name])


def _create_state_response(peer: Peer) -> web.Response:
    peer.stepper.wake()
    return create_json_response({"trainer": peer.get_trainer_state().name.lower()})


FULL_ROUTES = [
    web.post("/v1/trainer/start", start_training),
    web.post("/v1/trainer/end", end_training),
    web.post("/v1/trainer/lease", hold_lease),
    web.post("/v1/trainer/release", release_leases),
]
