"""The offline check of a consortium's history: each study as a standalone one, and then what connects them."""

import math
from dataclasses import replace

from checker.analysis import check_errors, check_promises, durability, ledger
from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.history import Event

SITE_EVENT_TYPES = "site", "start", "fault", "heal", "machine_pause", "clock"
REQUIRED_COVERAGE = {
    "studies": 2,
    "merges recomputed": 2,
    "rounds checked on a majority of disks": 2,
    "audit bundles verified": 2,
    "changes that follow the consortium": 1,
    "isolation probes of a site": 1,
    "isolation probes of a token": 1,
}


def analyze_consortium(events: list[Event], merge_limit: int | None = None, job_count: int = 1) -> Report:
    consortium, report = Timeline([event for event in events if "study" not in event], None, 0), Report()
    for check in (ledger.check_agreement, ledger.check_membership, durability.check_disks, check_errors):
        check(consortium, report)
    durability.check_votes_after_disk_loss(consortium, report)
    for name in dict.fromkeys(event["study"] for event in events if "study" in event):
        own_events = [item for item in events if item.get("study") == name or item["type"] in SITE_EVENT_TYPES]
        if not any(event["type"] == "agent" for event in own_events):
            report.add_violation("stall", consortium.end_time, f"{name} was never founded")
            continue
        timeline, study_report = Timeline(own_events, None, 0), Report()
        check_promises(timeline, study_report, merge_limit, job_count)
        check_participants(consortium, timeline, study_report)
        check_isolation(timeline, study_report)
        report.violations += [replace(item, message=f"{name}: {item.message}") for item in study_report.violations]
        report.coverage += study_report.coverage
        report.coverage.update({"studies": 1, "audit bundles verified": len(timeline.get_events("audit"))})
        report.figures[f"seconds between commits of {name}"] = study_report.figures.get("seconds between commits", "")
    report.coverage.update(f"faults: {event['name']}" for event in consortium.get_events("scenario"))
    required = REQUIRED_COVERAGE | {f"faults: {name}": 1 for name in consortium.get_events("agent")[0]["scenarios"]}
    for name, minimum in required.items():
        if report.coverage[name] < minimum:
            message = f"{name}: {report.coverage[name]}, expected at least {minimum}"
            report.add_violation("vacuous", consortium.end_time, message)
    return report


def check_participants(consortium: Timeline, study: Timeline, report: Report) -> None:
    """A study admits only invited members of the consortium that consent, and removes only those that have left it."""

    def find_change_time(site: str, is_member: bool) -> float:
        """Return the proposal time of the consortium's entry that admitted or removed `site`."""
        rounds = [number for number, members in consortium.members.items() if site in members.values()]
        number = (rounds[0] - 1 if is_member else rounds[-1]) if rounds else math.inf
        if number <= 0:
            return 0.0
        return consortium.get_proposal_time(int(number)) if number in consortium.entries else math.inf

    for number in range(len(study.members) - 1):
        time, sites = study.commit_times[number], study.get_member_sites(number + 1)
        previous_sites = study.get_member_sites(number) if number else set()
        report.coverage["changes that follow the consortium"] += len(sites ^ previous_sites) if number else 0
        for site in sorted(sites - previous_sites):
            times = [
                min((item["time"] for item in study.get_events(kind, site)), default=math.inf)
                for kind in ("invitation", "consent")
            ]
            if max(*times, find_change_time(site, is_member=True)) > time:
                message = f"round {number} admits {site} without an invitation, its consent or the consortium's entry"
                report.add_violation("consent", time, message)
        for site in sorted(previous_sites - sites):
            if find_change_time(site, is_member=False) > time:
                report.add_violation("approval", time, f"round {number} removes {site}, a member of the consortium")


def check_isolation(study: Timeline, report: Report) -> None:
    for event in study.get_events("isolation"):
        report.coverage[f"isolation probes of a {event['reader'].split()[0]}"] += 1
        if event["found"]:
            message = f"the {event['reader']} at {event['site']} reads {event['found']}"
            report.add_violation("isolation", event["time"], message)
