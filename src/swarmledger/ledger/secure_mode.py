"""Keeps a study's plain and masked sums apart, because the members could subtract two sums of one base model.

1. `secure_aggregation` is never turned off.
2. The entry that turns it on has a model that no earlier round has replaced.
3. No revert returns to a model that a round has replaced before the last change of the setting.

Voters check the first rule. The others need all model hashes, so the API and the leader check them.
"""

import itertools
from collections.abc import Sequence

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import Change, Revert, SetSettings
from swarmledger.ledger.history import History
from swarmledger.ledger.masked_sums import check_one_way_setting

_TURN_ON = SetSettings({"secure_aggregation": True})


def is_secure_after(change: Change, is_secure: bool) -> bool:
    """Return the value of `secure_aggregation` after `change`, given its value `is_secure` before."""
    return change.values.get("secure_aggregation", is_secure) is True if isinstance(change, SetSettings) else is_secure


def check_mode_separation(history: History, change: Change, model_hash: bytes) -> None:
    """Raise LedgerError if the open round's entry, whose model is `model_hash`, must not apply `change`."""
    is_secure = history.state.settings.secure_aggregation
    check_one_way_setting(is_secure, is_secure_after(change, is_secure))
    if isinstance(change, Revert):
        _check_revert(history, change)
    elif is_secure_after(change, is_secure) != is_secure:
        _require_complete_history(history)
        if _was_replaced(history.model_hashes, model_hash):
            raise LedgerError(
                "secure_aggregation cannot start from this model, because an earlier round took unmasked updates for "
                "it, which the members could subtract from a masked sum; let the study merge a new model first"
            )


def _check_revert(history: History, revert: Revert) -> None:
    state = history.state
    is_secure = state.settings.secure_aggregation
    if is_secure != history.genesis.settings.secure_aggregation or state.configuration.get_generation(_TURN_ON):
        _require_complete_history(history)
    rounds = reversed(history.settings_rounds)
    change_round = next((item for item in rounds if history.get_settings(item).secure_aggregation != is_secure), 0)
    if _was_replaced(history.model_hashes[: change_round + 1], revert.model_hash):
        raise LedgerError(
            f"the model of round {revert.round} precedes the change of secure_aggregation in round {change_round}, so "
            f"the members could subtract a plain and a masked sum of its updates; revert to round {change_round} or "
            "later, or found a successor study"
        )


def _was_replaced(model_hashes: Sequence[bytes], model_hash: bytes) -> bool:
    return any(base_hash == model_hash != next_hash for base_hash, next_hash in itertools.pairwise(model_hashes))


def _require_complete_history(history: History) -> None:
    if not history.is_complete:
        raise LedgerError(f"this peer is still fetching the entries before round {history.first_round}; retry later")
