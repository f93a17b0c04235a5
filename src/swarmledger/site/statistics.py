"""The evidence of pooled statistics: the entries up to their release, and the decisions that no entry has yet."""

from collections.abc import Iterable
from typing import Any

from swarmledger.ledger.commands.statistic_records import StatisticOperation
from swarmledger.ledger.commands.statistics import describe_statistic
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.entry import CommittedDecision, check_certificate
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.validation import validate_decision
from swarmledger.site.reader import SiteReader


def find_last_release(reader: SiteReader) -> int:
    """Return the last round in which a total was released, or 0. It may be the open round."""
    return max((statistic.release_round or 0 for statistic in reader.statistics), default=0)


def list_statistic_decisions(reader: SiteReader) -> list[CommittedDecision]:
    """Return the open round's decisions, up to the last one with a command of a statistic."""
    decisions = list(reader.decisions)
    while decisions and not any(
        isinstance(item.operation, StatisticOperation) for item in decisions[-1].value.commands
    ):
        decisions.pop()
    return decisions


def verify_decisions(state: StudyState, decisions: Iterable[CommittedDecision]) -> StudyState:
    for committed in decisions:
        try:
            check_certificate(state.study_id, state.members, hash_value(committed.decision), committed.certificate)
            state = validate_decision(state, committed.decision)
        except LedgerError as error:
            raise LedgerError(
                f"decision {len(state.decisions)} of round {state.round + 1} is invalid: {error}"
            ) from None
    return state


def summarize_statistics(state: StudyState) -> dict[str, Any]:
    return {item.name: describe_statistic(item) for item in state.command_state.statistics if item.total}
