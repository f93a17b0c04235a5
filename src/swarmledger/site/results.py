"""The evidence of totals, published models, evaluators and spending: the log up to their last change."""

from collections.abc import Iterable
from typing import Any

from swarmledger.ledger.commands.model_records import ModelOperation
from swarmledger.ledger.commands.privacy import describe_privacy
from swarmledger.ledger.commands.privacy_records import ReserveSteps
from swarmledger.ledger.commands.published_models import describe_published_model
from swarmledger.ledger.commands.statistic_records import StatisticOperation
from swarmledger.ledger.commands.statistics import describe_statistic
from swarmledger.ledger.encoding import LedgerError, hash_value
from swarmledger.ledger.entry import CommittedDecision, check_certificate
from swarmledger.ledger.evaluators import describe_admission, list_admissions
from swarmledger.ledger.state import StudyState
from swarmledger.ledger.validation import validate_decision
from swarmledger.site.reader import SiteReader


def find_last_result(reader: SiteReader) -> int:
    """Return the last round that released a total or changed a published model, the evaluators or a spending, or 0.

    It may be the open round.
    """
    state = reader.command_state
    rounds = [item.release_round or 0 for item in state.statistics]
    rounds += (item.round for item in state.evaluator_changes)
    rounds += (account.changed_round for account in state.privacy_accounts)
    return max(rounds + [item.changed_round for item in state.published_models], default=0)


def list_result_decisions(reader: SiteReader) -> list[CommittedDecision]:
    """Return the open round's decisions, up to the last one that `summarize_results` depends on."""
    decisions, types = list(reader.decisions), StatisticOperation | ModelOperation | ReserveSteps
    positions = {(item.round, item.index) for item in reader.command_state.evaluator_changes}
    while decisions and decisions[-1].value.position not in positions:
        if any(isinstance(item.operation, types) for item in decisions[-1].value.commands):
            break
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


def summarize_results(state: StudyState) -> dict[str, Any]:
    """It omits the empty fields, as do the bundles of earlier formats."""
    budget = state.settings.privacy
    results = {
        "statistics": {item.name: describe_statistic(item) for item in state.command_state.statistics if item.total},
        "published_models": [describe_published_model(item) for item in state.command_state.published_models],
        "evaluators": list(map(describe_admission, list_admissions(state.command_state.evaluator_changes))),
        "privacy": budget and describe_privacy(budget, state.command_state.privacy_accounts),
    }
    return {name: value for name, value in results.items() if value}
