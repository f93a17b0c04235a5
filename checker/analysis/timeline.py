"""Indexes of a history: entries, the sites behind member names, first reports and fault windows."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from checker.history import Event
from checker.machine import HASH_PREFIX_LENGTH
from checker.settings import Settings
from harness import HarnessError
from harness.site import format_site_name


@dataclass
class Fault:
    kind: str
    start_time: float
    end_time: float
    sites: set[str]
    # Sets of sites that exchange no bytes with each other or with the remaining sites.
    groups: list[set[str]] = field(default_factory=list)

    def overlaps(self, start_time: float, end_time: float) -> bool:
        return self.start_time < end_time and self.end_time > start_time


def apply_study_changes(study: dict[str, Any], changes: list[dict[str, Any]]) -> dict[str, Any]:
    for change in changes:
        if change["type"] == "set":
            study = {key: value for key, value in (study | change["settings"]).items() if value is not None}
        elif change["type"] in ("pause", "resume"):
            study = study | {"is_paused": change["type"] == "pause"}
        elif change["type"] == "finish":
            study = study | {"is_finished": True}
    return study


class Timeline:
    def __init__(self, events: list[Event], external_windows: list[dict[str, Any]] | None, skew_seconds: float) -> None:
        self.events = sorted(events, key=lambda event: event["time"])
        self.indexed_events: dict[tuple[str, str | None], list[Event]] = defaultdict(list)
        for event in self.events:
            self.indexed_events[event["type"], None].append(event)
            if event.get("site"):
                self.indexed_events[event["type"], event["site"]].append(event)
        if not self.get_events("agent"):
            raise HarnessError("no history was found")
        self.settings = Settings(**self.get_events("agent")[0]["settings"])
        self.skew_seconds = skew_seconds if len(self.settings.hosts) > 1 else 0.0
        self.sites = {format_site_name(event["index"]): event for event in self.get_events("site")}
        self.sites_by_fingerprint = {event["fingerprint"]: site for site, event in self.sites.items()}
        self.end_time: float = (self.get_events("finish") or self.events[-1:])[0]["time"]
        self.index_rounds()
        self.faults = self.collect_local_faults() + self.collect_external_faults(external_windows)

    def get_events(self, event_type: str, site: str | None = None) -> list[Event]:
        return self.indexed_events.get((event_type, site), [])

    def get_events_between(self, event_type: str, site: str, start_time: float, end_time: float) -> list[Event]:
        events = self.get_events(event_type, site)
        start_index = bisect.bisect_left(events, start_time, key=lambda event: event["time"])
        return events[start_index : bisect.bisect_right(events, end_time, key=lambda event: event["time"])]

    def index_rounds(self) -> None:
        self.entries: dict[int, dict[str, Any]] = {}
        for event in self.get_events("entry"):
            self.entries.setdefault(event["entry"]["round"], event["entry"])
        self.unblind_update_hashes()
        self.first_reports: dict[int, Event] = {}
        for event in self.get_events("report"):
            self.first_reports.setdefault(event["round"], event)
        # commit_times[r] is when round r was first known to be committed; a later round's report implies it.
        self.commit_times = [math.inf] * (max(self.first_reports, default=-1) + 1)
        earliest_time = math.inf
        for round_number in reversed(range(len(self.commit_times))):
            earliest_time = min(earliest_time, self.first_reports.get(round_number, {}).get("time", math.inf))
            self.commit_times[round_number] = earliest_time
        # members[r] maps the names of round r's members to site IDs, as the recorded changes imply.
        founder_ids = self.settings.founder_ids or map(format_site_name, range(self.settings.peer_count))
        founders = {site: site for site in founder_ids}
        self.members = {0: founders}
        # studies[r] holds the settings of round r with dotted keys, "is_paused" and "is_finished".
        self.studies = {0: self.settings.parse_study()}
        while (round_number := len(self.members) - 1) in self.entries:
            changes = self.entries[round_number]["changes"]
            self.members[round_number + 1] = self.apply_changes(self.members[round_number], changes)
            self.studies[round_number + 1] = apply_study_changes(self.studies[round_number], changes)

    def unblind_update_hashes(self) -> None:
        """Replace the keyed hashes of secure entries by those of the bodies. A plain hash there matches no body."""
        hashes = {event.get("blinded_hash"): event["update_hash"] for event in self.get_events("submit")}
        for round_number, entry in self.entries.items():
            if entry.get("secure_aggregation"):
                updates = [
                    update | {"update_hash": hashes.get(update["update_hash"][:HASH_PREFIX_LENGTH], "unknown")}
                    for update in entry["updates"]
                ]
                self.entries[round_number] = entry | {"updates": updates}

    def apply_changes(self, members: dict[str, str], changes: list[dict[str, Any]]) -> dict[str, str]:
        if changes:
            members = dict(members)
        for change in changes:
            if change["type"] in ("remove", "replace"):
                members.pop(change["member"], None)
            if change["type"] in ("add", "replace") and change["fingerprint"] in self.sites_by_fingerprint:
                site = self.sites_by_fingerprint[change["fingerprint"]]
                members[self.sites[site]["name"]] = site
        return members

    def get_member_sites(self, round_number: int) -> set[str]:
        """Rounds after the last recorded entry get the last known members."""
        return set(self.members[min(round_number, len(self.members) - 1)].values())

    def get_parent_round(self, round_number: int) -> int:
        """Return the round whose model this one's follows from: the target of a revert, or else the previous round."""
        changes = self.entries.get(round_number, {}).get("changes", ())
        return next((change["round"] for change in changes if change["type"] == "revert"), round_number - 1)

    def get_origin_round(self, round_number: int) -> int:
        """Return the round that produced the model. A round without a recorded entry counts as a merge."""
        while round_number > 0 and round_number in self.entries and not self.entries[round_number]["updates"]:
            round_number = self.get_parent_round(round_number)
        return round_number

    def list_ancestor_rounds(self, round_number: int) -> list[int]:
        """Return the origin rounds of the round's model and of all that it descends from."""
        rounds = [self.get_origin_round(round_number)]
        while rounds[-1] > 0:
            rounds.append(self.get_origin_round(rounds[-1] - 1))
        return rounds

    @property
    def is_finished(self) -> bool:
        return any(study.get("is_finished") for study in self.studies.values())

    def get_latest_round(self, time: float) -> int:
        return bisect.bisect_right(self.commit_times, time) - 1

    def get_proposal_time(self, round_number: int) -> float:
        return self.get_leader_time(round_number) - self.get_leader_clock_offset(round_number)

    def get_leader_time(self, round_number: int) -> float:
        return datetime.fromisoformat(self.entries[round_number]["proposed_at"]).timestamp()

    def get_leader_clock_offset(self, round_number: int) -> float:
        """Of the offsets that the leader's machine has had, take the one that puts the proposal nearest the commit."""
        leader = self.members.get(round_number, {}).get(self.entries[round_number]["leader"], "")
        host = self.sites.get(leader, {}).get("host")
        offsets = [0.0, *(event["offset_seconds"] for event in self.get_events("clock") if event["host"] == host)]
        error_seconds = self.get_leader_time(round_number) - self.commit_times[round_number]
        return float(min(offsets, key=lambda offset_seconds: abs(error_seconds - offset_seconds)))

    def get_kept_round_count(self) -> float:
        """Return the number of newest models that every retention policy of the run keeps."""
        policies = [study for study in self.studies.values() if any(key.startswith("retention") for key in study)]
        return float(min((study.get("retention.keep_last", 1) for study in policies), default=math.inf))

    def get_disturbed_sites(self, start_time: float, end_time: float) -> set[str]:
        return set().union(*(fault.sites for fault in self.faults if fault.overlaps(start_time, end_time)))

    def is_outbound_only(self, site: str) -> bool:
        return self.settings.is_outbound_only(int(site.removeprefix("site-")))

    def get_host_sites(self, host_indices: list[int]) -> set[str]:
        return {site for site, event in self.sites.items() if event["host"] in host_indices}

    def collect_local_faults(self) -> list[Fault]:
        faults: list[Fault] = []
        open_faults: dict[int, dict[int, Fault]] = defaultdict(dict)
        last_times: dict[int, float] = {}
        for event in self.events:
            host, time = event["host"], event["time"]
            if event["type"] == "fault" and event["sites"]:
                groups = [set(group) for group in event["groups"]]
                faults.append(Fault(event["kind"], time, math.inf, set(event["sites"]), groups))
                open_faults[host][event["id"]] = faults[-1]
            elif event["type"] == "heal" and event["id"] in open_faults[host]:
                open_faults[host].pop(event["id"]).end_time = time
            elif event["type"] == "machine_pause":
                faults.append(Fault("machine_pause", event["start_time"], time, self.get_host_sites([host])))
            elif event["type"] == "agent" and host in last_times:
                for fault in open_faults.pop(host, {}).values():
                    fault.end_time = time
                starts = (start["time"] for start in self.get_events("start") if start["host"] == host)
                restart_time = next((start_time for start_time in starts if start_time >= time), math.inf)
                faults.append(Fault("machine_crash", last_times[host], restart_time, self.get_host_sites([host])))
            last_times[host] = time
        finished_hosts = {event["host"] for event in self.get_events("finish")}
        for host in last_times.keys() - finished_hosts:
            faults.append(Fault("history_ended", last_times[host], math.inf, self.get_host_sites([host])))
        return faults

    def collect_external_faults(self, windows: list[dict[str, Any]] | None) -> list[Fault]:
        if windows is None:
            return self.infer_partitions() if len(self.settings.hosts) > 1 else []
        faults = []
        for window in windows:
            sites = self.get_host_sites(window["hosts"])
            groups = [sites] if window["kind"] == "partition" else []
            faults.append(Fault(f"external_{window['kind']}", window["start"], window["end"], sites, groups))
        return faults

    def infer_partitions(self) -> list[Fault]:
        """Treat a site as cut off while it reports no majority. The final state check catches one that never ends."""
        faults = []
        for site in self.sites:
            start_time = None
            for event in self.get_events("status", site):
                if event["state"] in ("no_quorum", "recovering"):
                    if start_time is None:
                        detection_seconds = self.settings.refusal_limit_seconds if event["state"] == "no_quorum" else 0
                        start_time = event["time"] - detection_seconds
                elif start_time is not None:
                    faults.append(Fault("inferred", start_time, event["time"], {site}))
                    start_time = None
        return faults
