"""The figures and checks of a run, computed from its events.

Times count from the start of the last submit call that was merged, or from the deadline if a straggler missed it.
The victim of a fault is left out of the adoption times until it is current; its recovery is reported instead.
"""

import collections
import json
import math
import statistics
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TextIO

from benchmarks.scenario import MAX_CHANGE_ROUND_COUNT, Scenario
from benchmarks.slowest_link import describe_slowest_link
from harness.site import format_site_name
from swarmledger.text import format_list

_MAX_LISTED_FAILURES = 10
_OVERALL_FIGURES = ("commit_seconds", "last_adoption_seconds", "inclusion", "max_sent_models", "max_received_models")
_CHANGE_TYPES = {"join": "add", "removal": "remove"}


def compute_floor(model_size: int, rates_mbit: list[float] | None) -> dict[str, float] | None:
    """Return lower bounds for the last adoption without compression or delay.

    After the last submission, the slowest link carries one model. An all-reduce sends 2(n - 1) models in total.
    """
    if not rates_mbit:
        return None
    model_mbit = 8e-6 * model_size
    one_model_seconds = model_mbit / min(rates_mbit)
    all_reduce_seconds = 2 * (len(rates_mbit) - 1) * model_mbit / sum(rates_mbit)
    return {"all_at_once": max(one_model_seconds, all_reduce_seconds), "spread": one_model_seconds}


def print_json(value: dict, file: TextIO = sys.stdout) -> None:
    print(json.dumps(_round_floats(value), separators=(",", ":")), file=file, flush=True)


def _round_floats(value: object) -> object:
    if isinstance(value, dict):
        return {key: _round_floats(item) for key, item in value.items()}
    if isinstance(value, list):
        return [_round_floats(item) for item in value]
    return round(value, 3) if isinstance(value, float) else value


class Report:
    def __init__(self, scenario: Scenario, model_size: int) -> None:
        self._scenario, self._model_size = scenario, model_size
        self._events: dict[tuple[str, int], list[dict]] = collections.defaultdict(list)
        self._rounds = range(1, scenario.rounds + 1)
        self.round_count = 0

    def add_round(self, events: list[dict]) -> None:
        """Add the events up to the end of the next round. They may include late ones of earlier rounds."""
        self.round_count += 1
        for event in events:
            self._events[event["type"], event["round"]].append(event)

    def describe_rounds(self) -> list[dict]:
        return [self.describe_round(round_number) for round_number in range(1, self.round_count + 1)]

    def describe_round(self, round_number: int) -> dict:
        summary = self._get_entry_summary(round_number)
        absent_sites = self._find_absent_sites(round_number)
        collection_end_time = self._find_collection_end(round_number, absent_sites)
        fault = self._scenario.get_fault(round_number)
        kind = "first" if round_number == 1 else "recovery" if absent_sites else "steady"
        if (churn := self._scenario.churn) and not churn.is_continuous:
            kind = self._find_open_change(round_number, round_number - 1) or kind
        kind = kind if summary["merged"] else "empty"
        return {
            "round": round_number,
            "kind": f"{fault.action}:{fault.target}" if fault else kind,
            "leader": summary["leader"],
            "merged_updates": len(summary["merged"]),
            **({"narrow_code_bits": widths} if (widths := summary.get("narrow_code_bits")) else {}),
            "applied_changes": len(summary["changes"]),
            "excluded": dict(collections.Counter(reason for _, reason in summary["excluded"])),
            "inclusion": self._compute_inclusion(round_number, absent_sites),
            **self._describe_times(round_number, collection_end_time, absent_sites),
            **self._describe_usage(round_number),
            **self._describe_fault(round_number, collection_end_time),
            **self._describe_approvals(round_number),
        }

    def write_timeline(self, path: Path) -> None:
        """Write each round's description, and the Unix times that the peers' logs lack."""
        offset_seconds = time.time() - time.monotonic()
        rounds = self.describe_rounds()
        for description in rounds:
            absent_sites = self._find_absent_sites(description["round"])
            description["origin_time"] = self._find_collection_end(description["round"], absent_sites) + offset_seconds
            description["adoption_times"] = {
                format_site_name(event["site"]): event["end_time"] + offset_seconds
                for event in self._events["adopted", description["round"]]
                if event["site"] not in absent_sites
            }
        rates = {format_site_name(site): rate for site, rate in enumerate(self._scenario.link_mbit)}
        path.write_text(json.dumps({"link_mbit": rates, "rounds": rounds}))

    def summarize_run(self) -> dict:
        """Return [median, worst] over the rounds of each kind, or the value itself if there is one such round."""
        rounds, summary = self.describe_rounds(), {}
        if self._scenario.churn and self._scenario.churn.is_continuous:
            summary["all"] = {name: _summarize_column(rounds, name) for name in _OVERALL_FIGURES}
        for kind in sorted({description["kind"] for description in rounds}, key=lambda kind: kind == "steady"):
            selected = [description for description in rounds if description["kind"] == kind]
            names = ["commit_seconds", "median_adoption_seconds", "last_adoption_seconds", "inclusion"]
            names += ["median_cpu_seconds", "max_cpu_seconds", "max_peak_anonymous_mb"]
            names += ["max_sent_models", "max_received_models"]
            if kind == "steady" or len(rounds) == 1:
                names = [name for name, value in selected[0].items() if isinstance(value, float)]
            elif kind in _CHANGE_TYPES:
                names.append("approval_seconds")
            elif ":" in kind:
                names += ["rounds_until_current", "seconds_until_current", "fault_preceded_commit"]
            summary[kind] = {"round_count": len(selected)} | {name: _summarize_column(selected, name) for name in names}
        return summary

    def check_results(self) -> dict:
        failures = [failure for round_number in self._rounds for failure in self._find_failures(round_number)]
        if churn := self._scenario.churn:
            last_round = self._scenario.rounds
            due_round = last_round - (MAX_CHANGE_ROUND_COUNT - 1) * churn.is_continuous
            if kind := self._find_open_change(due_round, last_round):
                failures.append(f"round {last_round} has not applied every {kind} that was due in round {due_round}")
        verified = [self._events["verified", round_number] for round_number in self._rounds]
        block_counts = [len({index for event in events for index in event["blocks"]}) for events in verified]
        return {
            "passed": not failures,
            "failures": failures[:_MAX_LISTED_FAILURES],
            "hashed_downloads": sum(map(len, verified)),
            "reproduced_fraction": statistics.mean(block_counts) / self._scenario.workload.block_count,
        }

    def _find_failures(self, round_number: int) -> Iterable[str]:
        entries, verified = self._events["entry", round_number], self._events["verified", round_number]
        prefix = f"round {round_number}:"
        if len({event["site"] for event in entries}) != self._scenario.peers:
            yield f"{prefix} {len(entries)} of {self._scenario.peers} sites reported the entry"
        if len({(event["entry_hash"], event["model_hash"]) for event in entries}) != 1:
            yield f"{prefix} the sites report different hashes"
        for event in self._events["adopted", round_number] + verified:
            if event["model_hash"] != entries[0]["model_hash"]:
                yield f"{prefix} {format_site_name(event['site'])} served a model whose hash is not the ledger's"
        for event in verified:
            if event["wrong_blocks"]:
                yield f"{prefix} NumPy does not reproduce the blocks {event['wrong_blocks'][:5]}"
        if not any(event["blocks"] for event in verified):
            yield f"{prefix} no block of the model was reproduced"
        submitting_sites = {event["site"] for event in self._events["submitted", round_number]}
        for site, sample_count in self._get_entry_summary(round_number)["merged"]:
            if site not in submitting_sites or sample_count != self._scenario.site_sample_counts[site]:
                yield f"{prefix} the entry lists an update that {format_site_name(site)} did not submit"
        if self._scenario.get_fault(round_number) and not self._events["fault", round_number]:
            yield f"{prefix} the fault was not injected, because its victim did not take part in the round"

    def _find_open_change(self, due_round: int, applied_round: int) -> str | None:
        """Return the kind of a change that was due by `due_round`, and was not applied by `applied_round`."""
        summaries = [self._get_entry_summary(round_number) for round_number in range(1, applied_round + 1)]
        for kind, change_type in _CHANGE_TYPES.items():
            applied_count = sum(summary["changes"].count(change_type) for summary in summaries)
            if applied_count < self._scenario.churn.count_due_changes(kind, due_round):
                return kind
        return None

    def _describe_approvals(self, round_number: int) -> dict:
        if not (events := self._events["approved", round_number]):
            return {}
        return {
            "approval_seconds": max(item["end_time"] for item in events) - min(item["start_time"] for item in events)
        }

    def _get_entry_summary(self, round_number: int) -> dict:
        return next(event["summary"] for event in self._events["entry", round_number] if event["summary"])

    def _get_commit_time(self, round_number: int) -> float:
        return min((event["commit_time"] for event in self._events["adopted", round_number]), default=math.inf)

    def _find_recovery(self, fault: dict) -> dict | None:
        """Return the victim's first adoption after the fault of a model that was still the newest."""
        for round_number in range(fault["round"], self._scenario.rounds + 1):
            for event in self._events["adopted", round_number]:
                is_current = fault["undo_time"] < event["end_time"] < self._get_commit_time(round_number + 1)
                if event["site"] == fault["site"] and is_current:
                    return event
        return None

    def _find_absent_sites(self, round_number: int) -> set[int]:
        """Return the victims that were not current when this round's submissions began."""
        start_time = min((event["start_time"] for event in self._events["submitted", round_number]), default=math.inf)
        faults = [fault for earlier in range(1, round_number + 1) for fault in self._events["fault", earlier]]
        return {
            fault["site"]
            for fault in faults
            if (recovery := self._find_recovery(fault)) is None
            or fault["round"] == round_number
            or recovery["end_time"] > start_time
        }

    def _find_collection_end(self, round_number: int, absent_sites: set[int]) -> float:
        deadlines = [event["deadline_time"] for event in self._events["deadline", round_number]]
        if deadlines and self._scenario.get_stragglers(round_number):
            return statistics.median(deadlines)
        sites = {site for site, _ in self._get_entry_summary(round_number)["merged"]}
        if not self._scenario.is_synchronized:
            # During a failover, a victim's update can still be merged although it started after the deadline.
            sites = sites - absent_sites or sites
        start_times = [
            event["start_time"] for event in self._events["submitted", round_number] if event["site"] in sites
        ]
        return max(start_times, default=self._get_commit_time(round_number))

    def _compute_inclusion(self, round_number: int, absent_sites: set[int]) -> float:
        """Only a straggler or a victim can be unable to meet the deadline. A slow link is no excuse."""
        merged_sites = {site for site, _ in self._get_entry_summary(round_number)["merged"]}
        unable_sites = (self._scenario.get_stragglers(round_number) | absent_sites) - merged_sites
        counts = self._scenario.site_sample_counts
        return sum(counts[site] for site in merged_sites) / (sum(counts) - sum(counts[site] for site in unable_sites))

    def _describe_times(self, round_number: int, origin_time: float, absent_sites: set[int]) -> dict:
        adoptions = [event for event in self._events["adopted", round_number] if event["site"] not in absent_sites]
        submissions = [event for event in self._events["submitted", round_number] if event["site"] not in absent_sites]
        commit_time = self._get_commit_time(round_number)
        description = {
            "commit_seconds": commit_time - origin_time,
            **_describe_values("adoption_seconds", [event["end_time"] - origin_time for event in adoptions], "last"),
            **_describe_values("submit_seconds", [event["end_time"] - event["start_time"] for event in submissions]),
            "adopting_sites": len(adoptions),
        }
        uploads = self._events["uploaded", round_number]
        description |= describe_slowest_link(uploads, adoptions, origin_time, self._scenario.interval)
        if rates_mbit := self._scenario.link_mbit:
            description["max_adoption_after_commit_in_own_downloads"] = max(
                (event["end_time"] - commit_time) / (8e-6 * self._model_size / rates_mbit[event["site"]])
                for event in adoptions
            )
        return description

    def _describe_usage(self, round_number: int) -> dict:
        description = {}
        for name, field, unit in (
            ("sent_models", "bytes_sent", self._model_size),
            ("received_models", "bytes_received", self._model_size),
            ("peak_anonymous_mb", "peak_anonymous_bytes", 1e6),
            ("pss_mb", "pss_bytes", 1e6),
            ("uss_mb", "uss_bytes", 1e6),
            ("cpu_seconds", "cpu_seconds", 1),
            ("connections", "connections", 1),
        ):
            description |= _describe_values(
                name, [event[field] / unit for event in self._events["usage", round_number]]
            )
        driver_seconds = sum(event["driver_cpu_seconds"] for event in self._events["host", round_number])
        return description | {"driver_cpu_seconds_per_site": driver_seconds / self._scenario.peers}

    def _describe_fault(self, round_number: int, origin_time: float) -> dict:
        """With several victims, the figures are those of the first fault and of the last recovery."""
        if not (faults := self._events["fault", round_number]):
            return {}
        fault_time, recoveries = min(fault["fault_time"] for fault in faults), list(map(self._find_recovery, faults))
        description = {
            "victims": format_list([format_site_name(fault["site"]) for fault in faults]),
            "fault_seconds": fault_time - origin_time,
            "fault_preceded_commit": fault_time < self._get_commit_time(round_number),
        }
        if all(recoveries):
            description["rounds_until_current"] = max(recovery["round"] for recovery in recoveries) - round_number
            description["seconds_until_current"] = max(
                recovery["end_time"] - fault["undo_time"] for recovery, fault in zip(recoveries, faults, strict=True)
            )
        return description


def _describe_values(name: str, values: list[float], maximum_prefix: str = "max") -> dict[str, float]:
    return {f"median_{name}": statistics.median(values), f"{maximum_prefix}_{name}": max(values)} if values else {}


def _summarize_column(rounds: list[dict], name: str) -> object:
    values = [description[name] for description in rounds if description.get(name) is not None]
    if name == "fault_preceded_commit":
        return len(values) == len(rounds) and all(values)
    if len(values) <= 1:
        return values[0] if values else None
    return [statistics.median(values), min(values) if name == "inclusion" else max(values)]
