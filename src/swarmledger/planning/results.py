"""The model on which the members' results agree. One member's hash may be wrong, so it is never proposed alone."""

import collections
from collections.abc import Iterable

from swarmledger.protocol.reports import MergeResult, ModelId

_MIN_AGREEING_COUNT = 2


def find_agreed_model(results: Iterable[MergeResult], majority: int) -> ModelId | None:
    """`results` are those of one merge."""
    for model, count in collections.Counter(result.model for result in results).most_common(1):
        if count >= min(_MIN_AGREEING_COUNT, majority):
            return model
    return None
