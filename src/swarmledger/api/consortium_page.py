"""The parts of a consortium's page that summarize its studies."""

from typing import Any

from swarmledger.api.dashboard import describe_open_round
from swarmledger.api.study_runner import StudyRunner
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.api.warnings import find_warnings
from swarmledger.api.warnings.alert import Alert
from swarmledger.peer.view import create_view

# Their cause is a site or its machine, and only their figures differ between studies.
_SITE_WARNING_CODES = frozenset({"unreachable", "clock", "no_quorum", "thin_quorum"})


def describe_round_timing(runner: StudyRunner) -> dict[str, Any] | None:
    """Return the fields from which a study's own page derives "overdue" and "stalled"."""
    if runner.peer is None or not (view := create_view(runner.peer)).state.is_training:
        return None
    if view.key not in view.state.members:
        return None
    status = {
        "seconds_to_deadline": view.deadline - view.now,
        "round_interval_seconds": view.state.settings.round_interval_seconds,
    }
    return {"status": status, "open_round": {"phase": describe_open_round(view)["phase"]}}


def group_warnings(supervisor: StudySupervisor) -> list[dict[str, Any]]:
    """Return each warning once, with the studies that have it."""
    alerts: list[tuple[str | None, Alert]] = [
        (None, alert) for alert in find_warnings(create_view(supervisor.root)) + supervisor.find_site_warnings()
    ]
    alerts += [(name, alert) for name, runner in sorted(supervisor.runners.items()) for alert in runner.find_warnings()]
    groups: dict[object, dict[str, Any]] = {}
    for name, alert in alerts:
        key = alert.code, frozenset(alert.subjects) if alert.code in _SITE_WARNING_CODES else alert.message
        group = groups.setdefault(key, {"code": alert.code, "message": alert.message, "studies": []})
        group["studies"] += [] if name is None else [name]
    return list(groups.values())
