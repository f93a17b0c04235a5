"""Warnings about faults that would otherwise be silent.

A warning names the site, the cause and the remedy, and ends when its cause does. A healthy study has none. They are
derived from the peer's state on request, in time proportional to its neighbors and to the excluded members.
"""

import asyncio
import logging
import re
from collections.abc import Callable

from swarmledger.api.warnings import exclusions, ledger, liveness, members, models, no_merge, scores, site, training
from swarmledger.api.warnings.alert import Alert
from swarmledger.api.warnings.code import check_agents, check_files
from swarmledger.api.warnings.mismatches import check_mismatches
from swarmledger.peer.agents import is_study_queued
from swarmledger.peer.view import PeerView
from swarmledger.runtime.tasks import TRANSIENT_ERRORS

logger = logging.getLogger(__name__)

_LOG_INTERVAL_TIMEOUTS = 2
_STUDY_COMMAND = re.compile(r"(`swarmledger (?!confirm-disk|study upgrade)[a-z -]+)SITE_DIR")
"""In a consortium, these commands take the study's directory."""


def find_warnings(view: PeerView) -> list[Alert]:
    """Return the current warnings, those that stall rounds first."""
    alerts = _find_alerts(view)
    if view.history.genesis.origin is None:
        return alerts
    return [alert._replace(message=_STUDY_COMMAND.sub(r"\1STUDY_DIR", alert.message)) for alert in alerts]


def _find_alerts(view: PeerView) -> list[Alert]:
    if view.state_name == "forked":
        return [*ledger.check_fork(view)]
    if view.state_name in ("leaving", "removed"):
        return [*site.check_former_member(view)]
    if view.role == "evaluator":
        return [*site.check_evaluator(view), *site.check_disk(view)]
    if view.state_name == "finished":
        return [
            *site.check_waiting_proposals(view),
            *members.check_stalled_disks(view),
            *models.check_replicas(view),
            *check_files(view),
            *check_agents(view),
            *exclusions.check_unmerged_founders(view),
            *training.check_withheld_tensors(view.state),
            *training.check_index_conflict(view.history),
        ]
    unreachable, is_queued = members.find_unreachable_neighbors(view), is_study_queued(view)
    return [
        *members.check_quorum(view, unreachable),
        *members.check_stalled_disks(view),
        *ledger.check_unconfirmed_disks(view),
        *ledger.check_undecidable_round(view),
        *liveness.check_overdue_rounds(view),
        *(() if is_queued else no_merge.check_merges(view)),
        # The members that hold the models may be missing from this peer's ledger.
        *(() if view.has_lost_majority else models.check_replicas(view)),
        *check_files(view),
        *check_mismatches(view),
        *scores.check_score_drop(view.history),
        *training.check_withheld_tensors(view.state),
        *training.check_index_conflict(view.history),
        *training.check_divergences(view.history),
        *training.check_step_counts(view.history),
        *members.check_best_metric(view),
        *site.check_admission(view),
        *check_agents(view),
        *(alert for alert in site.check_trainer(view) if not is_queued or alert.code != "trainer_stopped"),
        *site.check_disk(view),
        *site.check_link_rate(view),
        *liveness.check_degraded_links(view),
        *members.check_connections(view, unreachable),
        *members.check_reports(view),
        *exclusions.check_exclusions(view, unreachable),
        *members.check_clocks(view),
        *site.check_proposals(view),
    ]


async def log_warnings(get_view: Callable[[], PeerView]) -> None:
    """Log each warning once while it lasts. The figures in its message may change meanwhile."""
    logged: set[tuple[str, str]] = set()
    while True:
        await asyncio.sleep(_LOG_INTERVAL_TIMEOUTS * get_view().timeout_seconds)
        current: set[tuple[str, str]] = set()
        try:
            alerts = find_warnings(get_view())
        except TRANSIENT_ERRORS as error:
            logger.warning("cannot determine the warnings: %s", error)
            continue
        for alert in alerts:
            subjects = {(alert.code, subject) for subject in alert.subjects or ("",)}
            if not subjects <= logged:
                logger.warning("%s", alert.message)
            current |= subjects
        logged = current
