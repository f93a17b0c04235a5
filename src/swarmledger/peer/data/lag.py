"""Finds the chunk owners for which this peer waits too long. The leader acts when enough members agree."""

import collections
from collections.abc import Container, Iterable, Mapping

from swarmledger.ledger.signing import Key
from swarmledger.peer.context import Context
from swarmledger.peer.timing import get_grace_seconds

# The only owner of a group exchanges partial sums, which are twice as large as chunks, in both directions.
_SOLE_OWNER_TIME_FACTOR = 4


class LagDetector:
    """Serves one plan of one merge. `owners` omits the chunks that this peer owns."""

    def __init__(self, context: Context, owners: Mapping[int, Key], owned_chunks: list[int]) -> None:
        self._context = context
        self._owners = owners
        self._owned_chunks = owned_chunks
        self._planned_at = context.now
        self._half_done_at: float | None = None
        self._reduced_at: float | None = None

    def find_group_owners(self, gathered_chunks: Container[int]) -> list[Key]:
        """Return the owners that have not delivered half of their chunks well after most owners have finished."""
        context, totals = self._context, collections.Counter(self._owners.values())
        missing = collections.Counter(owner for index, owner in self._owners.items() if index not in gathered_chunks)
        # A single other owner can only be compared with this peer.
        is_ahead = (
            len(totals) == 1
            and context.state.members.group_count > 1
            and bool(self._owned_chunks)
            and all(index in gathered_chunks for index in self._owned_chunks)
        )
        if self._half_done_at is None and (is_ahead or 2 * len(missing) <= len(totals)):
            self._half_done_at = context.now
        if self._half_done_at is None:
            return []
        slack_seconds = max((self._half_done_at - self._planned_at) / 4, context.timeout_seconds / 4)
        if context.now <= self._half_done_at + slack_seconds:
            return []
        return [key for key, count in missing.items() if 2 * count > totals[key]]

    def find_sole_owners(self, awaited_keys: Iterable[Key], is_reduced: bool) -> list[Key]:
        """Return `awaited_keys`, the only owners of other groups, once the grace period of their uploads is over."""
        context = self._context
        if self._reduced_at is None and is_reduced:
            self._reduced_at = context.now
        if self._reduced_at is None:
            return []
        due_at = self._reduced_at + _SOLE_OWNER_TIME_FACTOR * (self._reduced_at - self._planned_at)
        slack_seconds = get_grace_seconds(context.state.settings) + context.timeout_seconds
        return list(awaited_keys) if context.now > max(due_at, context.round.deadline) + slack_seconds else []
