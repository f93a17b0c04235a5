"""Limits how often a proxy sees credentials that it may reject.

A proxy usually checks credentials against a directory, which locks the account after a few failures within about
half an hour. A peer dials many members at once, so it tests its credentials with one request before it sends more.
"""

import asyncio
import contextlib
import math
import time

from swarmledger.transport.network import RefusalError

# The first retry covers a short outage of the directory. Later ones come after the directory has reset its count.
_FIRST_RETRY_SECONDS = 60.0
_LATER_RETRY_SECONDS = 3600.0
# A password can expire at any time, so an acceptance covers only the dials that start right after it.
_ACCEPTANCE_SECONDS = 1.0
# A proxy authenticates before it connects. A request without an answer after this time waits for its target.
_AUTHENTICATION_SECONDS = 2.0


class CredentialGate:
    def __init__(self) -> None:
        self._accepted_until = -math.inf
        self._testing_until = -math.inf
        self._rejected_until = -math.inf
        self._rejection = ""
        self._answered = asyncio.Event()

    async def acquire_permission(self) -> None:
        """Return when a request may carry the credentials, or repeat the proxy's rejection until its retry is due."""
        while (now := time.monotonic()) < self._testing_until:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._answered.wait(), self._testing_until - now)
        if now < self._rejected_until:
            raise RefusalError(self._rejection)
        if now >= self._accepted_until:
            self._testing_until = now + _AUTHENTICATION_SECONDS

    def record_acceptance(self) -> None:
        self._accepted_until = time.monotonic() + _ACCEPTANCE_SECONDS
        self._rejected_until = -math.inf
        self._rejection = ""
        self._end_test()

    def record_rejection(self, message: str) -> None:
        now = time.monotonic()
        if now >= self._rejected_until:
            self._rejected_until = now + (_LATER_RETRY_SECONDS if self._rejection else _FIRST_RETRY_SECONDS)
        self._accepted_until = -math.inf
        self._rejection = message
        self._end_test()

    def _end_test(self) -> None:
        self._testing_until = -math.inf
        self._answered.set()
        self._answered = asyncio.Event()
