"""Whether the ledger's changes of settings follow the sites' requests, judged by those and their answers alone."""

import dataclasses
import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

Values = dict[str, Any]


@dataclasses.dataclass
class SettingsRequest:
    """An approval of `values`, or the withdrawal of one. Without `is_acknowledged`, the outcome is unknown.

    `first_round` was committed before the request. `last_round` is at least the site's newest round at its end.
    """

    values: Values
    is_withdrawal: bool
    first_round: int
    last_round: float = math.inf
    is_acknowledged: bool = False
    proposal_id: str | None = None
    withdrawn_ids: Sequence[str] = ()

    def overrides(self, earlier: "SettingsRequest") -> bool:
        if self.is_withdrawal:
            return self.proposal_id == earlier.proposal_id
        return _is_contradiction(self.values, earlier.values)


def find_unrequested_changes(
    round_number: int,
    requests: Mapping[str, Sequence[SettingsRequest]],
    changes: Sequence[tuple[int, Values]],
    required_count: int,
) -> Iterator[str]:
    """Describe each change of that round's entry which fewer than `required_count` sites still requested.

    `requests` has each site's in order, and `changes` the round and the values of every applied change.
    """
    tables = [values for number, values in changes if number == round_number]
    earlier_changes = [(number, values) for number, values in changes if number < round_number]
    for values in tables:
        names = [
            name for name, items in requests.items() if _is_requested(round_number, items, earlier_changes, values)
        ]
        if len(names) < required_count:
            yield f"entry {round_number} applies {values}, which only {names} still request"
        if any(_is_contradiction(values, other) for other in tables):
            yield f"entry {round_number} applies two values of one setting: {tables}"


def has_standing_request(requests: Sequence[SettingsRequest], values: Values) -> bool:
    """Return whether one of a site's `requests` asks for `values`, without an acknowledged correction or withdrawal."""
    return _is_requested(math.inf, requests, (), values)


def _is_requested(
    round_number: float, requests: Sequence[SettingsRequest], changes: Sequence[tuple[int, Values]], values: Values
) -> bool:
    for index, request in enumerate(requests):
        if request.values != values or request.is_withdrawal or request.first_round >= round_number:
            continue
        is_overridden = any(
            later.is_acknowledged and later.last_round < round_number and later.overrides(request)
            for later in requests[index + 1 :]
        )
        # A change of the same keys ends the request, unless it is one that the request has corrected.
        corrected = [item.values for item in requests[:index] if _is_contradiction(item.values, values)]
        is_ended = any(
            number > request.last_round and other.keys() & values.keys() and other not in corrected
            for number, other in changes
        )
        if not (is_overridden or is_ended):
            return True
    return False


def _is_contradiction(first: Values, second: Values) -> bool:
    return any(first[key] != second[key] for key in first.keys() & second.keys())
