"""Listening and connecting TCP sockets, for every address of a host name and for both IP versions."""

import asyncio
import contextlib
import errno
import ipaddress
import itertools
import socket
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NamedTuple

from swarmledger import tuning
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.members import split_address
from swarmledger.transport.network import describe_error
from swarmledger.transport.resolver import look_up_host

# RFC 6298, section 2.1. After this time the kernel retransmits a SYN, with exponential backoff.
_INITIAL_RETRANSMISSION_SECONDS = 1.0
_UNAVAILABLE_ADDRESS_ERRORS = errno.EAFNOSUPPORT, errno.EADDRNOTAVAIL


class Endpoint(NamedTuple):
    family: socket.AddressFamily
    socket_address: tuple[Any, ...]


def bind_sockets(address: str) -> list[socket.socket]:
    """Bind each IP address of the host that this machine has, or raise OSError. `[::]` also accepts IPv4."""
    host, port = split_address(address)
    if host == "::" and not socket.has_dualstack_ipv6():
        host = "0.0.0.0"
    endpoints = _list_endpoints(socket.getaddrinfo(encode_host(host), port, type=socket.SOCK_STREAM))
    sockets: list[socket.socket] = []
    with contextlib.ExitStack() as rollback:
        for endpoint in endpoints:
            try:
                listener = socket.create_server(
                    endpoint.socket_address, family=endpoint.family, dualstack_ipv6=host == "::"
                )
                sockets.append(rollback.enter_context(listener))
            except OSError as error:
                if error.errno not in _UNAVAILABLE_ADDRESS_ERRORS or (endpoint is endpoints[-1] and not sockets):
                    raise
        rollback.pop_all()
    return sockets


def bind_setting(setting_name: str, address: str) -> list[socket.socket]:
    """Like `bind_sockets`, with an error that names the key of peer.toml."""
    try:
        return bind_sockets(address)
    except OSError as error:
        raise SwarmLedgerError(
            f"cannot listen on {address} ({setting_name} in peer.toml): {describe_error(error)}"
        ) from error


def is_loopback_name(host: str) -> bool:
    """A name that does not resolve gives False, so that the error of binding it is reported."""
    try:
        address_infos = socket.getaddrinfo(encode_host(host), 0, type=socket.SOCK_STREAM)
    except OSError:
        return False
    return all(ipaddress.ip_address(info[4][0]).is_loopback for info in address_infos)


def encode_host(host: str) -> str:
    """Return the ASCII form of `host` that DNS, TLS and HTTP carry."""
    try:
        return host.encode("idna").decode()
    except UnicodeError:
        raise OSError(f"invalid host name {host!r}") from None


async def resolve_host(host: str, port: int) -> list[Endpoint]:
    return _list_endpoints(await look_up_host(encode_host(host), port))


async def connect_endpoint(endpoint: Endpoint) -> socket.socket:
    with contextlib.ExitStack() as rollback:
        stream_socket = rollback.enter_context(socket.socket(endpoint.family))
        stream_socket.setblocking(False)
        await asyncio.get_running_loop().sock_connect(stream_socket, endpoint.socket_address)
        rollback.pop_all()
    return stream_socket


async def race_connections(
    endpoints: Sequence[Endpoint], connect: Callable[[Endpoint], Awaitable[socket.socket]], retry_seconds: float
) -> tuple[Endpoint, socket.socket]:
    """Return the first connection to any endpoint, or raise the first OSError once every endpoint has failed.

    The first attempts start in turn, as in RFC 8305, and have no timeout, so that a path with a long delay connects.
    A short attempt follows every `retry_seconds`, so that a repaired path does not wait for the kernel's SYN backoff.
    """
    loop = asyncio.get_running_loop()
    winner: asyncio.Future[tuple[Endpoint, socket.socket]] = loop.create_future()
    errors: dict[Endpoint, Exception] = {}

    async def attempt_connection(endpoint: Endpoint) -> None:
        try:
            stream_socket = await connect(endpoint)
        except Exception as error:
            errors.setdefault(endpoint, error)
            if len(errors) == len(endpoints) and not winner.done():
                winner.set_exception(next(iter(errors.values())))
        else:
            if winner.done():
                stream_socket.close()
            else:
                winner.set_result((endpoint, stream_socket))

    attempts = []
    try:
        for count, endpoint in enumerate(itertools.cycle(endpoints), 1):
            attempts.append(attempt := loop.create_task(attempt_connection(endpoint)))
            if count > len(endpoints):
                loop.call_later(max(retry_seconds, _INITIAL_RETRANSMISSION_SECONDS), attempt.cancel)
            timeout_seconds = tuning.MIN_REDIAL_SECONDS if count < len(endpoints) else retry_seconds
            await asyncio.wait([winner], timeout=timeout_seconds)  # noqa: TID251 - a dial holds no file or buffer.
            if winner.done():
                break
    except asyncio.CancelledError:
        if not winner.cancel() and winner.exception() is None:
            winner.result()[1].close()
        raise
    finally:
        for attempt in attempts:
            attempt.cancel()
    return winner.result()


def _list_endpoints(address_infos: Sequence[tuple[Any, ...]]) -> list[Endpoint]:
    return list(dict.fromkeys(Endpoint(info[0], info[4]) for info in address_infos))
