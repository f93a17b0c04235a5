"""The model on which the members' results agree. One member's hash may be wrong, so it is never proposed alone."""

import collections
from collections.abc import Mapping

from swarmledger.ledger.signing import Key
from swarmledger.protocol.messages import MergeResult, ModelId

_MIN_AGREEING_COUNT = 2


class ResultTally:
    """Serves one planner."""

    def __init__(self, majority: int) -> None:
        self.dissenting_keys: set[Key] = set()
        """The members that have reported another model for the current merge than the agreed one."""
        self._min_count = min(_MIN_AGREEING_COUNT, majority)
        self._merge_id = b""
        self._first_models: dict[Key, ModelId] = {}
        """A member replaces a disputed result, so only its first one shows the fault."""

    def find_agreed_model(self, merge_id: bytes, results: Mapping[Key, MergeResult]) -> ModelId | None:
        if merge_id != self._merge_id:
            self._merge_id, self._first_models, self.dissenting_keys = merge_id, {}, set()
        models = {key: result.model for key, result in results.items() if result.merge_id == merge_id}
        if not models:
            return None
        self._first_models = models | self._first_models
        ((model, count),) = collections.Counter(models.values()).most_common(1)
        if count < self._min_count:
            return None
        self.dissenting_keys = {key for key, first_model in self._first_models.items() if first_model != model}
        return model
