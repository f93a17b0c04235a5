"""Counts a trainer's noisy steps, and reserves them in the study's privacy budget before they are taken."""

import contextlib
import secrets
import threading
from typing import SupportsFloat, SupportsIndex

import msgspec

from swarmledger.client.http import ApiConnection
from swarmledger.client.retry import Backoff
from swarmledger.client.update import InvalidUpdateError, convert_count
from swarmledger.documents import DocumentError, convert_document
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.commands.privacy_records import PrivacyDeclaration

# The peer's first reservation imports the accountant, and each waits for a majority.
_REQUEST_TIMEOUT_SECONDS = 120.0


class PrivacyRun:
    """One process's steps with one noise multiplier and Poisson sampling rate. `Client.create_privacy_run` returns it.

    A reserved step is spent, also if the process ends without taking it.
    """

    def __init__(
        self, connection: ApiConnection, noise_multiplier: SupportsFloat, sampling_rate: SupportsFloat, dry_run: bool
    ) -> None:
        self.mechanism = float(noise_multiplier), float(sampling_rate)
        self.step_count = 0
        """The steps that `take_steps` has granted."""
        self.requested_count = 0
        """The highest total that was requested."""
        self.has_study_ended = False
        """Whether the study has finished, or has removed this site."""
        self._connection, self._dry_run = connection, dry_run
        self._run_id = secrets.token_hex(16)
        self._reserved_count = 0
        self._is_spent = False
        self._lock = threading.Lock()
        self._thread: threading.Thread | None = None
        self._create_declaration(1)

    @property
    def available_count(self) -> int:
        """The steps that are reserved, and not granted yet."""
        return self._reserved_count - self.step_count

    def take_steps(self, step_count: SupportsIndex, timeout_seconds: float | None = None) -> int:
        """Return how many of `step_count` further steps the trainer may take, which is 0 once the budget is spent.

        It waits only for steps that are not reserved yet, and retries outages for `timeout_seconds`.
        """
        granted_count = self.reserve_steps(step_count, timeout_seconds)
        self.step_count += granted_count
        return granted_count

    def reserve_steps(self, step_count: SupportsIndex, timeout_seconds: float | None = None) -> int:
        """Like `take_steps`, but the steps stay available."""
        total = self.step_count + _convert_step_count(step_count)
        backoff = Backoff(timeout_seconds)
        if total > self._reserved_count and self._thread is not None:
            self._thread.join(timeout_seconds)
        while total > self._reserved_count and not (self._is_spent or self.has_study_ended):
            try:
                self._request_total(total, self._connection.limit_timeouts(backoff.attempt_timeout_seconds))
            except SwarmLedgerError as error:
                backoff.handle_error(error)
        return min(total, self._reserved_count) - self.step_count

    def prefetch_steps(self, step_count: SupportsIndex) -> None:
        """Start to reserve `step_count` further steps in a thread, so that `take_steps` need not wait for them."""
        total = self.step_count + _convert_step_count(step_count)

        def request_total() -> None:
            # `reserve_steps` repeats a failed request, and raises its error.
            with contextlib.suppress(SwarmLedgerError):
                self._request_total(total, self._connection)

        is_busy = self._thread is not None and self._thread.is_alive()
        if total > self._reserved_count and not (is_busy or self._is_spent or self.has_study_ended):
            self.requested_count = max(self.requested_count, total)
            self._thread = threading.Thread(target=request_total, name="swarmledger-privacy", daemon=True)
            self._thread.start()

    def create_declaration(self) -> PrivacyDeclaration:
        """Return that of an update after the granted steps."""
        if not self.step_count:
            raise InvalidUpdateError("the privacy run has no step; call take_steps before the training")
        return self._create_declaration(self.step_count)

    def _create_declaration(self, step_count: int) -> PrivacyDeclaration:
        values = self._run_id, *self.mechanism, step_count
        try:
            fields = dict(zip(PrivacyDeclaration.__struct_fields__, values, strict=True))
            return convert_document(fields, PrivacyDeclaration)
        except DocumentError as error:
            raise InvalidUpdateError(f"invalid privacy declaration: {error}") from None

    def _request_total(self, total: int, connection: ApiConnection) -> None:
        body, reserved_count = msgspec.to_builtins(self._create_declaration(total)), total
        try:
            if not self._dry_run:
                response = connection.request_json("POST", "/v1/privacy/reservations", body, _REQUEST_TIMEOUT_SECONDS)
                reserved_count = response["step_count"]
        except RequestError as error:
            if error.code not in ("finished", "not_member"):
                raise
            self.has_study_ended = True
            return
        with self._lock:
            self.requested_count = max(self.requested_count, total)
            self._reserved_count = max(self._reserved_count, reserved_count)
            self._is_spent |= reserved_count < total


def _convert_step_count(step_count: SupportsIndex) -> int:
    if (count := convert_count("step_count", step_count)) < 0:
        raise InvalidUpdateError(f"step_count must be at least 0, got {count}")
    return count
