"""A leader's failure detector and planner, fed with heartbeats that a test scripts."""

from types import SimpleNamespace

from swarmledger.ledger.entry import compute_merge_id
from swarmledger.planning.list_policy import PlainListPolicy
from swarmledger.planning.planner import Planner
from swarmledger.protocol.failure_detector import FailureDetector
from swarmledger.protocol.reports import MergeProgress, TrainerState, compute_plan_id
from tests.ledger.builders import Study

UPDATE_BYTES = 800_000_000
STATUS = {
    "committed_round": 0,
    "is_recovered": True,
    "is_candidate": False,
    "led_ballot": None,
    "is_receiving_update": False,
    "update": None,
    "merge_result": None,
    "stored_plan_id": b"",
    "silent_members": (),
    "disconnected_members": (),
    "leader_failure": None,
    "non_serving_members": (),
    "withholding_members": (),
    "lost_update_ids": (),
    "announcement": None,
    "model_round": 0,
    "can_store_model": True,
    "is_catching_up": False,
    "is_link_too_slow": False,
    "has_mismatch": False,
    "has_faulty_kernels": False,
    "has_lost_masking_key": False,
    "is_disk_stalled": False,
    "trainer_state": TrainerState.TRAINING,
    "has_had_trainer": True,
    "is_trainer_queued": False,
    "agent": None,
}
PROGRESS = {
    "submit_seconds": 1.2,
    "upload_remaining_fraction": 0.0,
    "upload_seconds_left": 0.0,
    "processed_chunk_count": 0,
    "catch_up_seconds_left": None,
    "model_download_seconds": None,
    "disk_delay_seconds": 0.0,
    "link_bytes_per_second": 125e6,
    "merge": None,
    "slow_links": (),
}
HEARTBEAT = {"link_delay_seconds": 0.0}


class Leader:
    """Site 0 of a study with rounds of 600 s: the grace period is 30 s and the failure timeout 5 s."""

    def __init__(self, member_count=10, deadline=0.0, now=-100.0, **settings):
        self.study = Study(member_count, round_interval_seconds=600.0, **settings)
        self.state, self.keys, self.deadline, self.now = self.study.state, self.study.keys, deadline, now
        self.fields = {index: {**STATUS, **PROGRESS, **HEARTBEAT} for index in range(member_count)}
        self.stopped_indices, self.delays, self.links = set(), {}, {}
        self.detector = FailureDetector(self.keys[0], lambda members: 2 * len(members) > member_count)
        self.planner = self.create_planner()

    @property
    def online_indices(self):
        return sorted(map(self.keys.index, self.detector.online))

    @property
    def listed_indices(self):
        return sorted(self.keys.index(update.signer) for update in self.planner.plan.updates)

    @property
    def merge_id(self):
        return compute_merge_id(self.state.entry_hash, self.planner.plan.updates, self.planner.plan.scale)

    def create_planner(self, policy=None):
        return Planner(
            self.study.history,
            policy or PlainListPolicy(UPDATE_BYTES),
            self.detector,
            lambda key: True,
            lambda key: key not in self.study.history.departures,
        )

    def set_fields(self, indices, **fields):
        assert fields.keys() <= STATUS.keys() | PROGRESS.keys() | HEARTBEAT.keys()
        for index in indices:
            self.fields[index].update(fields)

    def announce_updates(self, indices=None, **fields):
        for index in self.fields if indices is None else indices:
            self.set_fields([index], update=self.study.create_update(index), **fields)

    def report_merge(self, missing_inputs=(), missing_chunks=()):
        """The arguments hold (source, receiver) pairs, of which nothing has arrived. Everything else has."""
        plan = self.planner.plan
        plan_id = compute_plan_id(self.merge_id, plan.owner_weights, plan.excluded_owners)
        owners = [index for index in self.fields if plan.owner_weights[index] and index not in plan.excluded_owners]
        for index in self.fields:
            sites = self.listed_indices if index in owners else ()
            inputs = {site: 100 * ((site, index) in missing_inputs) for site in sites if site != index}
            chunks = {owner: 100 * ((owner, index) in missing_chunks) for owner in owners if owner != index}
            self.set_fields([index], merge=MergeProgress(plan_id, inputs, {}, chunks))

    def report_lost_update(self, site_index, reporter_index):
        self.set_fields([reporter_index], lost_update_ids=(self.fields[site_index]["update"].update_id,))

    def run_tick(self, lag_seconds=0.0):
        self.detector.update_timeouts(self.state, 0.0, lag_seconds, self.now)
        for index, fields in self.fields.items():
            if index not in self.stopped_indices:
                fields["processed_chunk_count"] += 1
                heartbeat = SimpleNamespace(
                    process_id=b"process",
                    counter=fields["processed_chunk_count"],
                    sent_at=self.now - self.delays.get(index, 0),
                    link_delay_seconds=fields["link_delay_seconds"],
                    is_idle=False,
                )
                status = SimpleNamespace(**{name: fields[name] for name in STATUS})
                progress = SimpleNamespace(**{name: fields[name] for name in PROGRESS})
                self.detector.record_heartbeat(self.keys[index], heartbeat, status, progress, self.now)
        links = {self.keys[index]: create_activity(self.now) for index, create_activity in self.links.items()}
        self.detector.update_peers(self.state, links, self.now)
        return self.planner.update_plan(self.deadline, self.now)

    def run_until(self, end_time):
        while self.now < end_time:
            self.now += 0.25
            self.run_tick()
        return self.planner.plan
