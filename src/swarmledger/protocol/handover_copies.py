"""An entry changes the members only if a majority of the resulting members reports every retained model and file.

The leader counts the heartbeats, for the member set that all changes of its entry produce. The next members verify
their copies beforehand, and report accepted losses (`archive/model_handover.py`, `archive/removal_readiness.py`).
"""

from collections.abc import Mapping

import numpy as np

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.shared_files import get_model_id
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.protocol.failure_detector import Observation
from swarmledger.protocol.model_copy_count import count_reports
from swarmledger.protocol.reports import Status

MISSING_FILE_REASON = "a majority of the next members has not stored the code or a published model yet"


def count_missing_models(state: StudyState, members: MemberSet, online: Mapping[Key, Observation]) -> int:
    """Return the number of rounds whose model no majority of `members`, the next ones, reports.

    An older model that none of them holds is not counted: it is lost, or a removal needs the acceptance of its loss.
    """
    reports = [seen for key, seen in online.items() if key in members]
    held_counts, _ = count_reports(reports, state.round)
    is_missing = held_counts < members.majority
    if not held_counts.all():
        # The acceptance in a status covers the rounds before its `committed_round`.
        current_reports = (seen for seen in reports if seen.status.committed_round == state.round)
        is_lost = (held_counts == 0) & (count_reports(current_reports, state.round)[1] >= members.majority)
        is_missing[:-1] &= ~is_lost[:-1]
    return int(np.count_nonzero(is_missing))


def can_store_missing_models(state: StudyState, members: MemberSet, online: Mapping[Key, Observation]) -> bool:
    """Return whether each model that one of `members` holds can reach a majority of them, given their disk space."""
    reports = [seen for key, seen in online.items() if key in members]
    full_reports = [seen for seen in reports if seen.progress.lacks_backfill_space or not seen.status.can_store_model]
    refused_counts = count_reports(full_reports, state.round)[1]
    is_held = count_reports(reports, state.round)[0] > 0
    return not (is_held & (len(reports) - refused_counts < members.majority)).any()


def check_file_copies(
    state: StudyState, members: MemberSet, online: Mapping[Key, Status], removal_prefix: bytes | None
) -> None:
    """A removal counts only the copies that were read after its approval.

    A file that no online member holds delays no change, unless the statuses may precede its publication.
    """
    statuses = {key: status for key, status in online.items() if key in state.members or key in members}
    prefixes = {prefix for status in statuses.values() for prefix in status.file_prefixes}
    outdated_keys = {key for key, status in statuses.items() if status.voter.position < state.position}
    has_current_majority = sum(key in members for key in statuses.keys() - outdated_keys) >= members.majority
    prefixes.update(
        get_model_id(model).prefix
        for model in state.command_state.published_models
        if not model.is_retracted and (model.publisher_key in outdated_keys or not has_current_majority)
    )
    reports = [
        status.file_prefixes
        for key, status in statuses.items()
        if key in members and (removal_prefix is None or removal_prefix in status.verified_removal_prefixes)
    ]
    if any(sum(prefix in report for report in reports) < members.majority for prefix in prefixes):
        raise LedgerError(MISSING_FILE_REASON)
