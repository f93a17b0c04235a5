"""GET /metrics of a consortium's site: the consortium's own samples, and each study's with the label `study`."""

import collections
from collections.abc import Iterator

from aiohttp import web
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from swarmledger.api.metrics import PeerCollector, create_collector_response
from swarmledger.api.monitoring import describe_diagnostics, describe_status
from swarmledger.api.supervisor import StudySupervisor
from swarmledger.api.warnings.alert import Alert
from swarmledger.peer.peer import Peer
from swarmledger.peer.view import create_view


class _SiteCollector(Collector):
    """A scrape resumes no suspended study, which has only `swarmledger_study_*` and its last warnings."""

    def __init__(self, supervisor: StudySupervisor) -> None:
        self._supervisor = supervisor

    def collect(self) -> Iterator[Metric]:
        supervisor = self._supervisor
        families = {family.name: family for family in _collect_peer(supervisor.root, supervisor.find_site_warnings())}
        for name, runner in supervisor.runners.items():
            if runner.peer is not None and not runner.peer.links.is_passive:
                for family in _collect_peer(runner.peer, []):
                    samples = [item._replace(labels={**item.labels, "study": name}) for item in family.samples]
                    families[family.name].samples += samples
            else:
                for code, count in collections.Counter(alert.code for alert in runner.find_warnings()).items():
                    families["swarmledger_warnings"].add_sample(
                        "swarmledger_warnings", {"code": code, "study": name}, count
                    )
        yield from families.values()
        states = GaugeMetricFamily(
            "swarmledger_study_state", "1 for a study's current state.", labels=["study", "state"]
        )
        rounds = GaugeMetricFamily("swarmledger_study_committed_round", "A study's newest round.", labels=["study"])
        for study in supervisor.describe_studies():
            states.add_metric([study["name"], study["state"]], 1)
            if study["committed_round"] is not None:
                rounds.add_metric([study["name"]], study["committed_round"])
        yield from (states, rounds)


def create_site_metrics_response(supervisor: StudySupervisor) -> web.Response:
    return create_collector_response(_SiteCollector(supervisor))


def _collect_peer(peer: Peer, other_alerts: list[Alert]) -> Iterator[Metric]:
    view = create_view(peer)
    diagnostics = describe_diagnostics(view)
    diagnostics["warnings"] += [{"code": alert.code, "message": alert.message} for alert in other_alerts]
    return PeerCollector(view, describe_status(view), diagnostics).collect()
