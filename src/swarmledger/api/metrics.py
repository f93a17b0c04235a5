"""GET /metrics. Every value is read from the peer's state when it is scraped."""

import collections
import typing
from collections.abc import Iterator, Mapping
from typing import Any

from aiohttp import web
from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from swarmledger.api.warnings.alert import AlertCode
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.peer.view import PeerView
from swarmledger.versions import SOFTWARE_VERSION

_STATES = (
    "recovering",
    "catching_up",
    "ready",
    "no_quorum",
    "learner",
    "paused",
    "leaving",
    "removed",
    "finished",
    "forked",
)
_STATUS_GAUGES = {
    "committed_round": "The newest committed round.",
    "model_round": "The round of the newest model that this site holds.",
    "last_merged_round": "The last round that merged an update of this site.",
    "quorum_margin": "How many more voters may fail before rounds stall.",
    "voting": "1 if this peer votes.",
    "round_interval_seconds": "The time between deadlines.",
}
_DIAGNOSTIC_GAUGES = {
    "model_bytes": "The size of one model file.",
    "free_bytes": "The free space for the data directory.",
    "link_bytes_per_second": "The measured rate of this site's link.",
    "required_link_bytes_per_second": "The link rate at which the transfers take a whole interval.",
}


class PeerCollector(Collector):
    def __init__(self, view: PeerView, status: dict[str, Any], diagnostics: dict[str, Any]) -> None:
        self._view = view
        self._status = status
        self._diagnostics = diagnostics

    def collect(self) -> Iterator[Metric]:
        status, diagnostics = self._status, self._diagnostics
        info = GaugeMetricFamily("swarmledger_info", "Identifies this peer.", labels=["name", "study_id", "version"])
        info.add_metric([status["name"], status["study_id"], SOFTWARE_VERSION], 1)
        yield info
        for values, descriptions in ((status, _STATUS_GAUGES), (diagnostics, _DIAGNOSTIC_GAUGES)):
            for name, description in descriptions.items():
                yield GaugeMetricFamily(f"swarmledger_{name}", description, values[name])
        yield CounterMetricFamily("swarmledger_sent_bytes", "Peer traffic sent.", status["bytes_sent"])
        yield CounterMetricFamily("swarmledger_received_bytes", "Peer traffic received.", status["bytes_received"])
        states = {state: state == status["state"] for state in _STATES}
        yield _create_gauge("state", "1 for the current state.", "state", states)
        counts = collections.Counter(warning["code"] for warning in diagnostics["warnings"])
        warnings = {code: counts[code] for code in typing.get_args(AlertCode)}
        yield _create_gauge("warnings", "The number of current warnings.", "code", warnings)
        yield from self._collect_rounds()
        yield from self._collect_members()

    def _collect_rounds(self) -> Iterator[Metric]:
        view, recent = self._view, self._view.history.recent_exclusions
        commit_seconds = view.recent_rounds[-1].commit_seconds if view.recent_rounds else None
        description = "From the end of collection to the commit, in the last merge that this peer observed."
        yield GaugeMetricFamily("swarmledger_commit_seconds", description, commit_seconds)
        counts = collections.Counter(recent[-1].values() if recent else ())
        exclusions = {reason.name.lower(): counts[reason] for reason in ExclusionReason}
        yield _create_gauge("excluded_members", "The members that the last merge excluded.", "reason", exclusions)
        proposal_count = len(view.pending.proposals)
        yield GaugeMetricFamily("swarmledger_pending_proposals", "Proposals that are not applied yet.", proposal_count)

    def _collect_members(self) -> Iterator[Metric]:
        members, merged_rounds = self._view.state.members, self._view.history.last_merged_rounds
        yield GaugeMetricFamily("swarmledger_members", "The number of members of the open round.", len(members))
        online = {member.name: self._view.is_reachable(member.key) for member in members}
        yield _create_gauge("member_online", "1 if this peer reaches the member.", "member", online)
        known_members = (member for member in members if self._view.history.is_complete or member.key in merged_rounds)
        rounds = {member.name: merged_rounds.get(member.key, 0) for member in known_members}
        yield _create_gauge("member_last_merged_round", "The member's last merged round, or 0.", "member", rounds)


def create_metrics_response(view: PeerView, status: dict[str, Any], diagnostics: dict[str, Any]) -> web.Response:
    """`status` and `diagnostics` are the documents of the endpoints with these names."""
    return create_collector_response(PeerCollector(view, status, diagnostics))


def create_collector_response(collector: Collector) -> web.Response:
    registry = CollectorRegistry()
    registry.register(collector)
    ProcessCollector(registry=registry)
    return web.Response(
        body=generate_latest(registry), headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"}
    )


def _create_gauge(name: str, description: str, label: str, values: Mapping[str, float]) -> Metric:
    gauge = GaugeMetricFamily(f"swarmledger_{name}", description, labels=[label])
    for label_value, value in values.items():
        gauge.add_metric([label_value], value)
    return gauge
