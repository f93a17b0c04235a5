"""Promise 5: a minority stalls and refuses, a majority proceeds, and a recovered peer is current in three rounds."""

import itertools
import math
import statistics
from collections import defaultdict

from checker.analysis.report import Report
from checker.analysis.timeline import Fault, Timeline
from checker.settings import compute_majority

RECOVERY_ROUND_LIMIT = 3
# Covers timestamp rounding and the delivery of SIGSTOP.
FAULT_ONSET_SECONDS = 0.05


def is_minority(timeline: Timeline, side: set[str], round_number: int) -> bool:
    members = timeline.get_member_sites(round_number)
    return len(side & members) < compute_majority(len(members))


def check_minorities(timeline: Timeline, report: Report) -> None:
    for fault in timeline.faults:
        if fault.groups:
            for side in (*fault.groups, timeline.sites.keys() - set().union(*fault.groups)):
                check_stall(timeline, report, fault, side)
                check_refusals(timeline, report, fault, side)
    report.figures["last answer without a majority"] = f"{report.latest_minority_answer_seconds:.2f} s after the cut"


def check_stall(timeline: Timeline, report: Report, fault: Fault, side: set[str]) -> None:
    start_time = fault.start_time + timeline.skew_seconds + FAULT_ONSET_SECONDS
    for site in side:
        for event in timeline.get_events_between("report", site, start_time, fault.end_time - timeline.skew_seconds):
            round_number = event["round"]
            if round_number in timeline.entries and timeline.get_proposal_time(round_number) > start_time:
                if is_minority(timeline, side, round_number):
                    message = f"{site} reported round {round_number}, proposed during a {fault.kind}"
                    report.add_violation(
                        "minority_commit", event["time"], f"{message} that left it with {sorted(side)}"
                    )


def check_refusals(timeline: Timeline, report: Report, fault: Fault, side: set[str]) -> None:
    start_time, end_time = fault.start_time + timeline.skew_seconds, fault.end_time - timeline.skew_seconds
    rounds = range(max(0, timeline.get_latest_round(start_time)), timeline.get_latest_round(end_time) + 2)
    if not all(is_minority(timeline, side, round_number) for round_number in rounds):
        return
    for site in side:
        submissions = timeline.get_events_between("submit", site, start_time, end_time)
        sent_times = {event["update_hash"]: event["time"] for event in submissions}
        for event_type in ("latest", "answer"):
            for event in timeline.get_events_between(event_type, site, start_time, end_time):
                sent_time = event.get("sent_time") or sent_times.get(event["update_hash"], 0)
                report.coverage["refusals without a majority"] += event["status"] == 503
                if event["status"] >= 300:
                    continue
                report.latest_minority_answer_seconds = max(
                    report.latest_minority_answer_seconds, sent_time - start_time
                )
                if sent_time > start_time + timeline.settings.refusal_limit_seconds:
                    message = f"{event}, {sent_time - start_time:.1f} s after a {fault.kind} left it without a majority"
                    report.add_violation("minority_answer", event["time"], message)


def check_restarts(timeline: Timeline, report: Report) -> None:
    """A peer, restarted or not, must not call a round the latest that was already superseded at the request."""
    for event in timeline.get_events("latest"):
        if event["status"] == 200:
            expected_round = timeline.get_latest_round(event["sent_time"] - timeline.skew_seconds)
            if event["round"] < expected_round and event["site"] in timeline.get_member_sites(expected_round + 1):
                message = (
                    f"{event['site']} was asked after round {expected_round}, and called {event['round']} the latest"
                )
                report.add_violation("outdated_answer", event["time"], message)


def check_recoveries(timeline: Timeline, report: Report) -> None:
    round_counts = []
    for site in timeline.sites:
        faults = [fault for fault in timeline.faults if site in fault.sites]
        for fault in faults:
            start_time = find_recovery_start(timeline, site, fault.end_time)
            start_round = timeline.get_latest_round(start_time + timeline.skew_seconds)
            deadline_round = start_round + RECOVERY_ROUND_LIMIT + 1
            if start_round < 0 or deadline_round >= len(timeline.commit_times):
                continue
            deadline = timeline.commit_times[deadline_round]
            is_disturbed = any(other.start_time < deadline and other.end_time > fault.end_time for other in faults)
            is_member = all(site in timeline.get_member_sites(number) for number in (start_round, deadline_round))
            if is_disturbed or not is_member or deadline > timeline.end_time:
                continue
            report.coverage["recoveries judged"] += 1
            current_round = find_current_round(timeline, site, start_time)
            if current_round is None or current_round >= deadline_round:
                message = f"{site} came back from a {fault.kind} at round {start_round}"
                report.add_violation(
                    "slow_recovery", start_time, f"{message}, and was current at round {current_round}"
                )
            else:
                round_counts.append(max(0, current_round - start_round))
    if round_counts:
        report.figures["rounds until current"] = f"median {statistics.median(round_counts)}, max {max(round_counts)}"


def find_recovery_start(timeline: Timeline, site: str, heal_time: float) -> float:
    """A restarted peer has recovered when its API first answers; the interpreter's start is not counted."""
    for start in timeline.get_events_between("start", site, heal_time - 60, heal_time + 2)[-1:]:
        for status in timeline.get_events_between("status", site, start["time"], math.inf)[:1]:
            return max(heal_time, float(status["time"]))
    return heal_time


def find_current_round(timeline: Timeline, site: str, start_time: float) -> int | None:
    """Return the first round whose model `site` held while that round was the latest."""
    observations = [
        (event["time"], event[key])
        for event_type, key in (("model", "round"), ("status", "model_round"))
        for event in timeline.get_events_between(event_type, site, start_time, math.inf)
        if event[key] is not None
    ]
    for time, round_number in sorted(observations):
        if round_number >= timeline.get_latest_round(time - timeline.skew_seconds):
            return int(round_number)
    return None


def collect_disk_losses(timeline: Timeline) -> list[Fault]:
    """A member that lost state is unavailable until it votes again."""
    faults = []
    for loss in timeline.get_events("disk_loss"):
        statuses = timeline.get_events_between("status", loss["site"], loss["time"], math.inf)
        end_time = next((status["time"] for status in statuses if status["voting"]), math.inf)
        faults.append(Fault(loss["kind"], loss["time"], end_time, {loss["site"]}))
    return faults


def check_progress(timeline: Timeline, report: Report) -> None:
    faults = timeline.faults + collect_disk_losses(timeline)
    times = [time for time in timeline.commit_times if time < timeline.end_time] + [timeline.end_time]
    longest_seconds = 0.0
    # Round 1 is not judged, because machines start at different times.
    for round_number, (start_time, end_time) in enumerate(itertools.pairwise(times[1:]), start=2):
        if any(map(timeline.studies.get(round_number, {}).get, ("is_paused", "is_finished"))):
            continue
        overlapping = [fault for fault in faults if fault.overlaps(start_time, end_time)]
        edges = {time for fault in overlapping for time in (fault.start_time, fault.end_time)}
        available_seconds = 0.0
        for left, right in itertools.pairwise(sorted({start_time, end_time} | edges)):
            if left < start_time or right > end_time:
                continue
            disturbed = set().union(
                *(fault.sites for fault in overlapping if fault.start_time <= left < fault.end_time)
            )
            available = timeline.get_member_sites(round_number) - disturbed
            has_open_port = not all(map(timeline.is_outbound_only, available))
            has_majority = has_open_port and not is_minority(timeline, available, round_number)
            available_seconds = available_seconds + right - left if has_majority else 0.0
            longest_seconds = max(longest_seconds, available_seconds)
            if available_seconds > timeline.settings.stall_limit_seconds:
                message = f"round {round_number} stayed open for {available_seconds:.1f} s with a majority available"
                report.add_violation("stall", right, f"{message}; disturbed: {sorted(disturbed)}")
                break
    if gaps := [right - left for left, right in itertools.pairwise(timeline.commit_times[1:])]:
        report.figures["seconds between commits"] = f"median {statistics.median(gaps):.2f}, max {max(gaps):.2f}"
        report.figures["longest wait with a majority available"] = f"{longest_seconds:.2f} s"


def measure_commit_gaps(timeline: Timeline, report: Report) -> None:
    """A gap counts for every kind of fault that overlaps it, and includes the time without a majority."""
    gaps_by_kind = defaultdict(list)
    for start_time, end_time in itertools.pairwise(timeline.commit_times[1:]):
        kinds = {fault.kind for fault in timeline.faults if fault.overlaps(start_time, end_time)}
        for kind in kinds or {"no fault"}:
            gaps_by_kind[kind].append(end_time - start_time)
    for kind, gaps in sorted(gaps_by_kind.items()):
        report.figures[f"seconds between commits, {kind}"] = f"max {max(gaps):.2f} in {len(gaps)} rounds"


def check_final_state(timeline: Timeline, report: Report) -> None:
    """When the faults are over, every member is voting and at most three rounds behind."""
    if not timeline.get_events("finish"):
        return
    end_time = timeline.end_time
    latest_round = timeline.get_latest_round(end_time)
    recent_time = end_time - timeline.settings.stall_limit_seconds / 2 if len(timeline.settings.hosts) > 1 else end_time
    disturbed = set().union(*(fault.sites for fault in timeline.faults if fault.end_time > recent_time))
    members = timeline.get_member_sites(max(0, latest_round - 1)) & timeline.get_member_sites(latest_round + 1)
    for site in sorted(members - disturbed):
        report.coverage["members checked at the end"] += 1
        status = (timeline.get_events_between("status", site, 0, end_time) or [{}])[-1]
        is_current = (status.get("model_round") or 0) >= latest_round - RECOVERY_ROUND_LIMIT
        expected_states = ("finished",) if timeline.is_finished else ("ready", "catching_up")
        if not (is_current and status.get("voting") and status["state"] in expected_states):
            report.add_violation("final_state", end_time, f"{site} has the status {status} at round {latest_round}")
