"""Which changes the members may request in a consortium's own ledger, and in that of one of its studies."""

from collections.abc import Iterable

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.governance import AddEvaluator, Change, JoinChange, SetLifecycle, SetSettings
from swarmledger.ledger.history import History

_CONSORTIUM_SETTINGS = "round_interval_seconds", "max_group_size", "max_rollback_count"
"""The settings that affect a ledger without merges. The interval bounds the wait for a change of the members."""


def check_consortium_settings(keys: Iterable[str]) -> None:
    if other_keys := sorted(set(keys) - set(_CONSORTIUM_SETTINGS)):
        raise LedgerError(f"{other_keys[0]} is a setting of a study, and a consortium passes none to its studies")


def check_requested_change(history: History, change: Change) -> None:
    if history.genesis.is_consortium and isinstance(change, SetLifecycle):
        raise LedgerError("a consortium has no rounds; pass the directory of a study, SITE_DIR/studies/NAME")
    if history.genesis.is_consortium and isinstance(change, AddEvaluator):
        raise LedgerError("an evaluator belongs to one study; pass the directory of that study, SITE_DIR/studies/NAME")
    if history.genesis.is_consortium and isinstance(change, SetSettings):
        check_consortium_settings(change.values)
    if history.genesis.origin is not None and isinstance(change, JoinChange):
        known_keys = {*history.departures, *history.state.members.keys}
        if change.member.key not in known_keys and change.site_id not in known_keys:
            raise LedgerError(
                f"{change.member.name!r} joins a consortium's study by approving it; if it is no member of the "
                "consortium yet, repeat this command with SITE_DIR instead of the study's directory, and if it is not "
                "invited, run `swarmledger study invite`"
            )
