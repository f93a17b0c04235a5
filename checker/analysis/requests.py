"""The ledger follows the sites' last requests."""

from collections import defaultdict

from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.corrections import CHOICE_KEY
from checker.settings import compute_majority
from harness.request_rules import SettingsRequest, find_unrequested_changes


def check_requests(timeline: Timeline, report: Report) -> None:
    requests = defaultdict(list)
    for event in timeline.get_events("request"):
        requests[event["site"]].append(SettingsRequest(**event["request"]))
    changes = [
        (round_number, change["settings"])
        for round_number, entry in timeline.entries.items()
        for change in entry["changes"]
        if CHOICE_KEY in change.get("settings", {})
    ]
    report.coverage["requested changes"] = len(changes)
    for round_number, values in changes:
        commit_time = timeline.commit_times[round_number]
        times = (event["time"] for event in timeline.get_events("propose") if event.get("settings") == values)
        first_time = min(times, default=commit_time)
        # `cluster approve --all` adds the other sites' approvals to any one request that still stands.
        has_approved_all = any(first_time <= event["time"] <= commit_time for event in timeline.get_events("approve"))
        required_count = 1 if has_approved_all else compute_majority(len(timeline.members[round_number]))
        for message in find_unrequested_changes(round_number, requests, changes, required_count):
            report.add_violation("request", commit_time, message)
