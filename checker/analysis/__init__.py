"""The offline check of a history against every promise. It needs no peer and no site directory."""

from typing import Any

from checker.analysis import availability, durability, inclusion, ledger, requests, scores, updates
from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.fault_actions import DISK_LOSS_KINDS
from checker.history import Event

REQUIRED_COVERAGE = {
    "rounds": 3,
    "rounds reported by several peers": 3,
    "models read": 3,
    "updates accepted through shared memory": 1,
    "merges recomputed": 2,
    "timely updates": 1,
    "rounds checked on a majority of disks": 1,
}
# What a run on a single machine must have shown if it included the scenario.
SCENARIO_COVERAGE = {
    "audit": "rounds checked on disks stopped before the next round",
    "partition": "refusals without a majority",
    **{name: f"disk losses: {kind}" for name, kind in DISK_LOSS_KINDS.items()},
    "checkpoint": "starts from a checkpoint",
    "kill": "recoveries judged",
    "membership": "membership changes",
    "settings": "study changes: set",
    "combined_changes": "models checked at a change of the members",
    "statistics": "pooled totals checked",
}
SCORING_COVERAGE = (
    *("best models compared", "evaluations replaced by their key", "models kept for a slow evaluator"),
    *("pruned models requested", "study changes: set"),
)


def analyze_events(
    events: list[Event],
    external_windows: list[dict[str, Any]] | None = None,
    skew_seconds: float = 0.1,
    merge_limit: int | None = None,
    job_count: int = 1,
) -> Report:
    timeline, report = Timeline(events, external_windows, skew_seconds), Report()
    check_promises(timeline, report, merge_limit, job_count)
    check_coverage(timeline, report)
    return report


def check_promises(timeline: Timeline, report: Report, merge_limit: int | None, job_count: int) -> None:
    ledger.check_agreement(timeline, report)
    ledger.check_membership(timeline, report)
    ledger.check_settings(timeline, report)
    requests.check_requests(timeline, report)
    ledger.check_former_members(timeline, report)
    ledger.check_rotation(timeline, report)
    ledger.check_outbound_only_leaders(timeline, report)
    durability.check_disks(timeline, report)
    durability.check_final_copies(timeline, report)
    durability.check_handovers(timeline, report)
    check_statistics(timeline, report)
    scores.check_evaluations(timeline, report)
    scores.check_best_models(timeline, report)
    durability.check_pruning(timeline, report)
    durability.check_votes_after_disk_loss(timeline, report)
    updates.check_answers(timeline, report)
    updates.check_listed_updates(timeline, report)
    updates.check_contributions(timeline, report)
    updates.check_outliers(timeline, report)
    updates.check_narrow_updates(timeline, report)
    updates.check_outcomes(timeline, report)
    updates.check_merges(timeline, report, merge_limit, job_count)
    inclusion.check_inclusion(timeline, report)
    availability.check_minorities(timeline, report)
    availability.check_restarts(timeline, report)
    availability.check_recoveries(timeline, report)
    availability.check_progress(timeline, report)
    availability.measure_commit_gaps(timeline, report)
    availability.check_final_state(timeline, report)
    check_errors(timeline, report)


def check_statistics(timeline: Timeline, report: Report) -> None:
    for event in timeline.get_events("statistic"):
        report.coverage["pooled totals checked"] += 1
        if not event["is_correct"]:
            report.add_violation("statistic", event["time"], f"{event['site']} has a wrong total {event['index']}")


def check_errors(timeline: Timeline, report: Report) -> None:
    for event in timeline.get_events("error"):
        report.add_violation("peer_error", event["time"], f"{event['site']}: {event['message']}")


def check_coverage(timeline: Timeline, report: Report) -> None:
    for fault in timeline.faults:
        report.coverage[f"faults: {fault.kind}"] += 1
    for event in timeline.get_events("disk_loss"):
        report.coverage[f"disk losses: {event['kind']}"] += 1
    report.coverage["audit bundles verified"] = len(timeline.get_events("audit"))
    report.coverage["starts from a checkpoint"] = len(timeline.get_events("checkpoint"))
    report.coverage["updates accepted through shared memory"] = len(timeline.get_events("shared_memory"))
    report.coverage["models read by Client"] = sum("is_from_library" in event for event in timeline.get_events("model"))
    report.coverage["clock steps"] = len(timeline.get_events("clock"))
    report.coverage["rounds led with a wrong clock"] = sum(
        timeline.get_leader_clock_offset(round_number) != 0 for round_number in timeline.entries.keys() - {0}
    )
    required = dict(REQUIRED_COVERAGE)
    plan = timeline.get_events("agent")[0]
    required["study changes: set"] = plan["settings_change_count"]
    required["study changes: revert"] = int(plan.get("reverts_model", False))
    if plan.get("replaces_disks"):
        founders = timeline.get_member_sites(0) & timeline.get_member_sites(len(timeline.commit_times))
        wiped_sites = {event["site"] for event in timeline.get_events("disk_loss") if event["kind"] == "wipe"}
        report.coverage["founders wiped"], required["founders wiped"] = len(founders & wiped_sites), len(founders)
    if 0 < timeline.settings.outbound_only_period <= timeline.settings.peer_count:
        required |= {"votes of outbound-only sites": 1, "timely updates of outbound-only sites merged": 1}
    if "retention.keep_best" in timeline.studies[0]:
        required["models kept among the best"] = 1
    if timeline.settings.scores_every_model:
        required |= dict.fromkeys(SCORING_COVERAGE, 1)
    if final_peer_count := timeline.settings.final_peer_count:
        wiped_sites = {event["site"] for event in timeline.get_events("disk_loss") if event["kind"] == "wipe"}
        report.coverage["sites wiped"] = len(wiped_sites)
        required |= {
            "membership changes: add": final_peer_count - 1,
            "membership changes: replace": final_peer_count,
            "sites wiped": final_peer_count,
            "disk losses: backup": final_peer_count,
            "study changes: finish": 1,
            "retained rounds checked at the end": 1,
        }
    if timeline.settings.bad_submission_fraction:
        required["bad submissions refused"] = 1
    if len(timeline.settings.hosts) == 1:
        required |= {SCENARIO_COVERAGE[name]: 1 for name in plan["scenarios"] if name in SCENARIO_COVERAGE}
    report.coverage["hosts"] = len({event["host"] for event in timeline.get_events("agent")})
    required["hosts"] = len(timeline.settings.hosts)
    for name, minimum in required.items():
        if report.coverage[name] < minimum:
            message = f"{name}: {report.coverage[name]}, expected at least {minimum}"
            report.add_violation("vacuous", timeline.end_time, message)
