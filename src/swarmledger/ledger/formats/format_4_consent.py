"""Which sites have agreed to send unmasked updates in a study that turned secure aggregation off before format 5.

The entry that turned it off had the approval of every member of its round. Any other key may have joined because the
study was secure, or may have been removed because it disagreed.
"""

from swarmledger.ledger.governance import SetSettings
from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key

_TURN_ON = SetSettings({"secure_aggregation": True})


class UnmaskingConsent:
    def __init__(self, history: History) -> None:
        self._history = history
        self._cache_key: tuple[int, int] | None = None
        self._keys: frozenset[Key] | None = None

    @property
    def needs_history(self) -> bool:
        """Whether a round that a checkpoint has skipped may have been secure, while the open round is not."""
        history, state = self._history, self._history.state
        if history.is_complete or state.settings.secure_aggregation:
            return False
        was_secure = history.genesis.settings.secure_aggregation or state.previous_masked_list is not None
        return was_secure or state.configuration.get_generation(_TURN_ON) > 0

    def is_missing(self, key: Key) -> bool:
        """Return whether a known entry has last turned secure aggregation off without the approval of `key`."""
        history = self._history
        if history.state.settings.secure_aggregation:
            return False
        if self._cache_key != (cache_key := (history.first_round, len(history.settings_rounds))):
            rounds = reversed(history.settings_rounds)
            last_round = next((number for number in rounds if history.get_settings(number).secure_aggregation), None)
            self._keys = None if last_round is None else frozenset(history.get_members(last_round).keys)
            self._cache_key = cache_key
        return self._keys is not None and key not in self._keys
