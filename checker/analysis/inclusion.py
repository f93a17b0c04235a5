"""Timely updates are merged. Dropping sites breaks no safety promise, and makes any system look fast.

An update is timely if its peer accepted it while the last status still left training time, and the site was
undisturbed from the start of the previous round to the commit. Outliers are not expected to be merged, and neither is
any update of a round that reverts. A round with fewer than `min_updates` timely contributors may merge nothing if it
has an outlier, a timely idle trainer or a change to commit, or if the late updates that it awaited were idle.
With secure aggregation, that minimum also applies to each group.
"""

from collections import Counter, defaultdict
from typing import Any

from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.analysis.updates import (
    DEFAULT_MAX_GROUP_SIZE,
    count_groups,
    find_revert,
    get_content,
    get_min_updates,
    index_by_update_hash,
    list_outliers,
)
from checker.history import Event
from checker.workload import FIRST_OUTLIER_SEED

MIN_INCLUSION = 0.9
# Fewer timely updates than this, of a site or of the rounds without a fault, are not judged.
MIN_UPDATE_COUNT = 7


def collect_contributors(timeline: Timeline) -> set[tuple[int, str]]:
    """Return the round and the site of each accepted update that is trained and not diverged, late ones included."""
    submissions = index_by_update_hash(timeline, "submit")
    accepted = (submissions[item["update_hash"]] for item in timeline.get_events("answer") if item["status"] == 202)
    return {
        (submission["round"], submission["site"])
        for submission in accepted
        if get_content(submission) == "trained" and submission["seed"] < FIRST_OUTLIER_SEED
    }


def may_end_wait(timeline: Timeline, entry: dict[str, Any], contributors: set[tuple[int, str]]) -> bool:
    """Return whether the announced updates had too few contributors, and the round had no reason to wait for more.

    The wait after the deadline is an interval for each round since the last merge. Half an interval is allowed for a
    late report of the previous round.
    """
    round_number, min_updates = entry["round"], get_min_updates(timeline, entry)
    sites = [timeline.members[round_number].get(update["member"], "") for update in entry["excluded_updates"]]
    if sum((round_number, site) in contributors for site in sites) >= min_updates:
        return False
    merge_round = next((number for number in reversed(range(round_number)) if timeline.entries[number]["updates"]), 0)
    seconds = timeline.commit_times[round_number] - timeline.commit_times[round_number - 1]
    has_waited = seconds >= (round_number - merge_round + 0.5) * timeline.settings.interval_seconds
    return bool(entry["changes"]) or (len(sites) >= min_updates and (has_waited or len(sites) == len(entry["members"])))


def collect_timely_updates(timeline: Timeline) -> dict[int, list[Event]]:
    submissions, updates_by_round = index_by_update_hash(timeline, "submit"), defaultdict(list)
    for answer in timeline.get_events("answer"):
        if answer["status"] == 202 and (answer["seconds_left"] or 0) > 0:
            submission = submissions[answer["update_hash"]]
            if submission["seed"] < FIRST_OUTLIER_SEED:
                updates_by_round[submission["round"]].append(submission)
    return updates_by_round


def drop_unmergeable_groups(timeline: Timeline, entry: dict[str, Any], submissions: list[Event]) -> list[Event]:
    """Omit each group that was left out because it had too few timely contributors for a masked sum."""
    names, sites = entry["members"], timeline.members[entry["round"]]
    max_group_size = timeline.studies[entry["round"]].get("max_group_size", DEFAULT_MAX_GROUP_SIZE)
    group_count = count_groups(len(names), max_group_size)
    if not entry.get("secure_aggregation") or group_count == 1:
        return submissions
    groups = {sites[name]: index % group_count for index, name in enumerate(names)}
    minimum = min(get_min_updates(timeline, entry), len(names) // group_count // 2 + 2)
    counts = Counter(groups.get(item["site"]) for item in submissions if get_content(item) == "trained")
    unmergeable_sites = {
        sites[exclusion["member"]]
        for exclusion in entry["excluded"]
        if exclusion["reason"] == "too_few_updates" and counts[groups[sites[exclusion["member"]]]] < minimum
    }
    return [submission for submission in submissions if submission["site"] not in unmergeable_sites]


def check_inclusion(timeline: Timeline, report: Report) -> None:
    # Each list holds the sample count of every timely update, and whether it was merged.
    samples: dict[str, list[tuple[int, bool]]] = defaultdict(list)
    timely_counts: Counter[str] = Counter()
    merged_sites, contributors = set(), collect_contributors(timeline)
    for round_number, submissions in collect_timely_updates(timeline).items():
        if not 2 <= round_number < len(timeline.members) - 1:
            continue
        entry = timeline.entries[round_number]
        trained_count = sum(get_content(submission) == "trained" for submission in submissions)
        has_noncontributors = list_outliers(entry) or trained_count < len(submissions)
        may_close = has_noncontributors or (not entry["updates"] and may_end_wait(timeline, entry, contributors))
        lacks_contributors = may_close and trained_count < get_min_updates(timeline, entry)
        if not entry["updates"] and (find_revert(entry) or lacks_contributors):
            continue
        disturbed = timeline.get_disturbed_sites(*timeline.commit_times[round_number - 2 : round_number + 1 : 2])
        merged = {
            timeline.members[round_number].get(update["member"]) for update in timeline.entries[round_number]["updates"]
        }
        merged_sites |= merged
        undisturbed = timeline.get_member_sites(round_number) - disturbed
        for submission in drop_unmergeable_groups(timeline, entry, submissions):
            if (site := submission["site"]) in undisturbed:
                timely_counts[site] += 1
                report.coverage["timely updates"] += 1
                samples["with a fault" if disturbed else "without a fault"].append(
                    (submission["sample_count"], site in merged)
                )
                if timeline.is_outbound_only(site):
                    report.coverage["timely updates of outbound-only sites merged"] += site in merged
    for site, update_count in timely_counts.items():
        if update_count >= MIN_UPDATE_COUNT and site not in merged_sites:
            report.add_violation("starved_site", timeline.end_time, f"{site} had {update_count} timely updates dropped")
    for condition, updates in sorted(samples.items()):
        inclusion = sum(count for count, is_merged in updates if is_merged) / sum(count for count, _ in updates)
        summary = f"{inclusion:.1%} of the samples of {len(updates)} timely updates"
        report.figures[f"inclusion in rounds {condition}"] = summary
        if condition == "without a fault" and len(updates) >= MIN_UPDATE_COUNT and inclusion < MIN_INCLUSION:
            report.add_violation("inclusion", timeline.end_time, f"rounds without a fault merged {summary}")
