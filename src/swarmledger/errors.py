"""Exceptions whose messages are shown to users."""


class SwarmLedgerError(Exception):
    """A failure that one line of text explains to an operator."""


class TransientError(SwarmLedgerError):
    """An operation of a peer failed in a way that is expected under faults, and may succeed when it is repeated."""


class RestartRequiredError(SwarmLedgerError):
    """The peer's state in memory or in its database is unusable, and a start rebuilds it."""


class RequestError(SwarmLedgerError):
    """A refused API request. `code` is the `error` field of the HTTP response."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code
