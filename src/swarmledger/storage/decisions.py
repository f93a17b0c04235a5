"""Stores the decisions of the open round, each under its own name. The round's entry replaces them."""

from collections.abc import Sequence

from swarmledger.ledger.entry import CommittedDecision
from swarmledger.storage.database import Database

_DECISION_PREFIX = "decision/"
_FORMAT_4_NAME = "decisions"
"""Data directories of formats 1 to 4 have all decisions in this value."""


def read_decisions(database: Database) -> tuple[CommittedDecision, ...]:
    decisions = sorted(database.read_values(_DECISION_PREFIX, CommittedDecision), key=lambda item: item.value.position)
    return (*(database.read_value(_FORMAT_4_NAME, tuple[CommittedDecision, ...]) or ()), *decisions)


def build_decision_values(
    stored: Sequence[CommittedDecision], decisions: Sequence[CommittedDecision]
) -> dict[str, object]:
    """Return the values that replace `stored` with `decisions`, which extend them or belong to a later round."""
    values: dict[str, object] = {}
    if stored and not (decisions and decisions[0].value.round == stored[0].value.round):
        values, stored = dict.fromkeys([_FORMAT_4_NAME, *map(_get_name, stored)]), ()
    return values | {_get_name(committed): committed for committed in decisions[len(stored) :]}


def _get_name(committed: CommittedDecision) -> str:
    return f"{_DECISION_PREFIX}{committed.decision.index}"
