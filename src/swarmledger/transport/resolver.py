"""Name resolution in which one host's timeouts delay no other host.

`getaddrinfo` blocks for up to 30 s and cannot be cancelled, so a few unanswered names would fill any shared thread
pool. Each name therefore has its own thread, and a further dial joins the pending lookup.
"""

import asyncio
import concurrent.futures
import contextlib
import socket
import threading
from collections.abc import Sequence
from typing import Any

AddressInfos = Sequence[tuple[Any, ...]]

_lookups: dict[tuple[str, int], concurrent.futures.Future[AddressInfos]] = {}


async def look_up_host(host: str, port: int) -> AddressInfos:
    with contextlib.suppress(socket.gaierror):
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    if (lookup := _lookups.get((host, port))) is None:
        lookup = _lookups[host, port] = concurrent.futures.Future()
        # A running future ignores the cancellation of one of its waiters.
        lookup.set_running_or_notify_cancel()
        threading.Thread(target=_run_lookup, args=(host, port, lookup), name=f"resolve {host}", daemon=True).start()
    return await asyncio.wrap_future(lookup)


def _run_lookup(host: str, port: int, lookup: concurrent.futures.Future[AddressInfos]) -> None:
    try:
        try:
            address_infos = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        finally:
            _lookups.pop((host, port), None)
    except Exception as error:
        lookup.set_exception(error)
    else:
        lookup.set_result(address_infos)
