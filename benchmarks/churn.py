"""Joins and removals of spare sites. Every founder approves each proposal with its own request, or all with one."""

import time
from concurrent.futures import Future, ThreadPoolExecutor

from benchmarks.cluster import LocalCluster
from benchmarks.driver import retry_request
from benchmarks.scenario import Scenario
from harness.rendezvous import Rendezvous
from harness.site import Site

_MAX_APPROVING_SITE_COUNT = 64


class ChurnOperator:
    """Proposes the changes of this host's spares, and approves those of all hosts."""

    def __init__(self, scenario: Scenario, cluster: LocalCluster, rendezvous: Rendezvous) -> None:
        self._churn = scenario.churn
        self._is_batched = scenario.batch_approvals
        self._cluster = cluster
        self._rendezvous = rendezvous
        indices = (site_index - scenario.peers for site_index in scenario.local_spares)
        self._spares = dict(zip(indices, cluster.spares, strict=True))
        """By spare index, those whose removal has not been proposed."""

    def start_changes(self, round_number: int) -> Future[dict] | None:
        """Return the event that says when this host's sites had approved everything, or None if nothing is due."""
        start_time = time.monotonic()
        proposer = next(iter(self._cluster.sites.values()))
        bodies = self._take_due_changes(round_number, proposer)
        local_ids = [_post_request(proposer, "/v1/proposals", body)["proposal_id"] for body in bodies]
        host_ids = self._rendezvous.broadcast_value(self._rendezvous.gather_values(local_ids))
        if not (proposal_ids := [proposal_id for ids in host_ids for proposal_id in ids]):
            return None

        def approve_proposals(site: Site) -> None:
            for proposal_id in ["all"] if self._is_batched else proposal_ids:
                _post_request(site, f"/v1/proposals/{proposal_id}/approve")

        def approve_at_all_sites() -> dict:
            with ThreadPoolExecutor(_MAX_APPROVING_SITE_COUNT) as site_pool:
                list(site_pool.map(approve_proposals, self._cluster.sites.values()))
            return {"type": "approved", "round": round_number, "start_time": start_time, "end_time": time.monotonic()}

        pool = ThreadPoolExecutor(1)
        future = pool.submit(approve_at_all_sites)
        pool.shutdown(wait=False)
        return future

    def _take_due_changes(self, round_number: int, proposer: Site) -> list[dict]:
        """A removal is postponed until `proposer` knows of the join, which it may have missed through a fault."""
        get_due_round = self._churn.get_due_round
        joiners = [spare for index, spare in self._spares.items() if get_due_round("join", index) == round_number]
        bodies = [{"type": "add", "record": spare.record} for spare in joiners]
        if due_indices := [index for index in self._spares if get_due_round("removal", index) <= round_number]:
            members = retry_request(lambda: proposer.request("GET", "/v1/members", timeout_seconds=60))["members"]
            names = {member["name"] for member in members}
            leavers = [self._spares.pop(index) for index in due_indices if self._spares[index].name in names]
            bodies += [{"type": "remove", "member": spare.name} for spare in leavers]
        return bodies


def _post_request(site: Site, path: str, body: object = None) -> dict:
    return retry_request(lambda: site.request("POST", path, body, timeout_seconds=60))
