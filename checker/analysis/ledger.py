"""Promise 1 (one model per round) and promise 4 (members and settings change only at recorded boundaries)."""

from collections import defaultdict
from typing import Any

from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.machine import digest_json
from checker.settings import compute_majority

ROTATION_ROUND_LIMIT = 5


def check_agreement(timeline: Timeline, report: Report) -> None:
    reporters = defaultdict(set)
    for event in timeline.get_events("report"):
        first = timeline.first_reports[event["round"]]
        reporters[event["round"]].add(event["site"])
        if any(event[key] != first[key] for key in ("entry_hash", "model_hash", "digest")):
            report.add_violation("fork", event["time"], f"two entries for round {event['round']}: {first} and {event}")
    report.coverage["rounds"] = len(reporters.keys() - {0})
    report.coverage["rounds reported by several peers"] = sum(len(sites) > 1 for sites in reporters.values())
    report.coverage["reports compared"] = len(timeline.get_events("report"))
    for event in (*timeline.get_events("model"), *timeline.get_events("export")):
        report.coverage["models read"] += 1
        expected_hash = timeline.first_reports.get(event["round"], event)["model_hash"]
        if event["model_hash"] != expected_hash:
            report.add_violation("model_bytes", event["time"], f"{event} differs from the entry's {expected_hash}")
    for round_number, entry in timeline.entries.items():
        parent = timeline.entries.get(round_number - 1)
        if round_number > 0 and (parent is None or entry["parent_hash"] != parent["entry_hash"]):
            message = f"round {round_number} has parent {entry['parent_hash']}, not {parent and parent['entry_hash']}"
            report.add_violation("chain", timeline.commit_times[round_number], message)


def check_rotation(timeline: Timeline, report: Report) -> None:
    leaders = {entry["leader"] for entry in timeline.entries.values()} - {None}
    report.coverage["distinct leaders"] = len(leaders)
    if len(leaders) == 1 and len(timeline.entries) > ROTATION_ROUND_LIMIT:
        report.add_violation("rotation", timeline.end_time, f"{leaders.pop()} led every round")


def check_outbound_only_leaders(timeline: Timeline, report: Report) -> None:
    """An outbound-only site leads only if no other site can. Rounds near any fault are not judged."""
    for round_number in range(2, len(timeline.members) - 1):
        entry, members = timeline.entries[round_number], timeline.members[round_number]
        outbound_names = {name for name, site in members.items() if timeline.is_outbound_only(site)}
        if not outbound_names:
            continue
        report.coverage["votes of outbound-only sites"] += len(outbound_names & set(entry["voters"]))
        time = timeline.commit_times[round_number]
        start_time = timeline.commit_times[round_number - 1] - timeline.settings.refusal_limit_seconds
        if entry["leader"] in outbound_names and len(outbound_names) < len(members):
            if not timeline.get_disturbed_sites(start_time, time):
                report.add_violation("outbound_leader", time, f"{entry['leader']} led round {round_number}")


def check_settings(timeline: Timeline, report: Report) -> None:
    for event in timeline.get_events("status"):
        if (study := timeline.studies.get(event["committed_round"] + 1)) is not None:
            expected = {key.removeprefix("training."): study[key] for key in study if key.startswith("training.")}
            if event["training"] != expected:
                report.add_violation("status_settings", event["time"], f"{event} differs from the ledger's {expected}")
    for round_number, study in timeline.studies.items():
        if study.get("is_paused") and round_number in timeline.entries:
            report.coverage["rounds of a paused study"] += 1
            if timeline.entries[round_number]["updates"]:
                message = f"round {round_number} merges updates while the study is paused"
                report.add_violation("paused_merge", timeline.commit_times[round_number], message)


def check_former_members(timeline: Timeline, report: Report) -> None:
    """A former member gets no entry and no model after its last round. The checker never admits a key twice."""
    last_rounds = {site: number for number, members in timeline.members.items() for site in members.values()}
    for site, last_round in last_rounds.items():
        if last_round < len(timeline.members) - 1:
            report.coverage["former members checked"] += 1
            for event in (*timeline.get_events("report", site), *timeline.get_events("model", site)):
                if event["round"] > last_round:
                    report.add_violation("former_member", event["time"], f"{event} follows its last round {last_round}")


def check_membership(timeline: Timeline, report: Report) -> None:
    for round_number in range(len(timeline.members) - 1):
        entry, time = timeline.entries[round_number], timeline.commit_times[round_number]
        for key, expected in (("members", round_number), ("next_members", round_number + 1)):
            if sorted(entry[key]) != sorted(timeline.members[expected]):
                difference = sorted(set(entry[key]) ^ set(timeline.members[expected]))
                message = f"`{key}` of round {round_number} differs from the recorded changes by {difference}"
                report.add_violation("membership", time, message)
        voters, members = set(entry["voters"]), set(entry["members"])
        if round_number > 0 and (
            len(voters & members) < compute_majority(len(members)) or entry["leader"] not in members
        ):
            message = f"round {round_number} has leader {entry['leader']} and voters {voters} of members {members}"
            report.add_violation("certificate", time, message)
        for change in entry["changes"]:
            subject = "membership" if "member" in change else "study"
            report.coverage[f"{subject} changes"] += 1
            report.coverage[f"{subject} changes: {change['type']}"] += 1
            follows_consortium = subject == "membership" and timeline.settings.founder_ids
            if not follows_consortium and not is_authorized(timeline, round_number, change):
                report.add_violation("approval", time, f"round {round_number} applies {change} without a majority")
    digests = {round_number: digest_json(sorted(members)) for round_number, members in timeline.members.items()}
    for event in timeline.get_events("status"):
        if event["members_digest"] != digests.get(event["committed_round"] + 1, event["members_digest"]):
            report.add_violation("status_members", event["time"], f"{event} has other members than the ledger")
    for event in timeline.get_events("batch")[:1]:
        members = timeline.get_member_sites(len(timeline.commit_times))
        if unapplied := (set(event["joiners"]) - members) | (set(event["leavers"]) & members):
            report.add_violation("batch", timeline.end_time, f"the changes of {sorted(unapplied)} were never applied")


def is_authorized(timeline: Timeline, round_number: int, change: dict[str, Any]) -> bool:
    """A majority of the round's members was asked to approve after the proposal, or the member removed itself.

    Turning secure aggregation off needs every member.
    """
    old_site = timeline.members[round_number].get(change.get("member", "")) if change["type"] != "add" else None
    new_site = timeline.sites_by_fingerprint.get(change.get("fingerprint")) if change["type"] != "remove" else None
    commit_time = timeline.commit_times[round_number] + timeline.skew_seconds
    proposals = [
        event
        for event in timeline.get_events("propose")
        if (event["kind"], event["old"], event["new"]) == (change["type"], old_site, new_site)
        and event.get("settings") == change.get("settings")
        and event.get("target_round") == change.get("round")
        and event["time"] <= commit_time
    ]
    if not proposals:
        return False
    approvers = {event["site"] for event in proposals}
    if change["type"] == "remove" and old_site in approvers:
        return True
    # On several machines, an approval command that started before the proposal may still have seen it.
    earliest_time = proposals[0]["time"] if len(timeline.settings.hosts) == 1 else 0
    for event in timeline.get_events("approve"):
        if earliest_time <= event["time"] <= commit_time:
            approvers.update(event["sites"])
    members = timeline.get_member_sites(round_number)
    was_secure, is_secure = (timeline.studies[round_number + step].get("secure_aggregation") for step in (0, 1))
    if was_secure and not is_secure and "secure_aggregation" in change.get("settings", {}):
        return members <= approvers
    return len(approvers & members) >= compute_majority(len(members))
