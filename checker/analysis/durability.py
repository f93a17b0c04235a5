"""Promise 2: a reported round is on a majority of its members' disks.

Each member is judged by the first inspection of its disk after the round's first report. A disk that lacks the round
then either lacked it at the report or lost it since. Members without such an inspection, and disks that the checker
replaced or damaged since the proposal, count as possible holders, so a violation is certain.
"""

import math

from checker.analysis.report import Report
from checker.analysis.retention import RequiredModels, get_model_hash
from checker.analysis.timeline import Timeline
from checker.disks import VOTE_PRESERVING_KINDS
from checker.history import Event
from checker.settings import compute_majority


def check_disks(timeline: Timeline, report: Report) -> None:
    for disk in timeline.get_events("disk"):
        report.coverage["disks inspected"] += 1
        first = timeline.first_reports.get(disk["committed_round"])
        if first and not disk["entry_hash"].startswith(first["entry_hash"]):
            message = f"the disk of {disk['site']} holds entry {disk['entry_hash']}, not that of {first}"
            report.add_violation("fork", disk["time"], message)
    kept_round_count = timeline.get_kept_round_count()
    for round_number, first in timeline.first_reports.items():
        if round_number > 0 and round_number in timeline.members:
            check_round(timeline, report, first, kept_round_count)


def check_pruning(timeline: Timeline, report: Report) -> None:
    """A peer answers 410 only for a round that retention no longer keeps."""
    required = RequiredModels(timeline, len(timeline.commit_times))
    retained_hashes = required.hashes
    report.coverage.update({f"models kept {reason}": count for reason, count in required.reason_counts.items()})
    for event in timeline.get_events("pruned"):
        report.coverage["pruned models requested"] += 1
        # The peer may know of one commit that no client has seen yet.
        peer_round = timeline.get_latest_round(event["time"] + timeline.skew_seconds) + 1
        if get_model_hash(timeline, event["round"]) in retained_hashes[peer_round]:
            report.add_violation("pruned", event["time"], f"{event} is still retained after round {peer_round}")


def check_final_copies(timeline: Timeline, report: Report) -> None:
    """At the end, a majority of the members holds each entry and each retained model, however many disks were lost."""
    latest_round = timeline.get_latest_round(timeline.end_time)
    members = timeline.get_member_sites(max(0, latest_round))
    disks = [
        disk for site in members for disk in timeline.get_events_between("disk", site, timeline.end_time, math.inf)[-1:]
    ]
    last_round = max([0, latest_round, *(disk["committed_round"] for disk in disks)])
    retained_hashes = RequiredModels(timeline, last_round).hashes[-1]
    for event in timeline.get_events("final_scores"):
        for answer in event["best"]:
            for number in {answer["round"], answer.get("better_pruned_round")} - {None, answer["best_retained_round"]}:
                if get_model_hash(timeline, number) in retained_hashes:
                    report.add_violation("pruned", event["time"], f"{event['site']} has pruned the model of {answer}")
    for round_number, first in timeline.first_reports.items():
        if round_number > latest_round:
            continue
        lacking_sites = {"entry": [disk["site"] for disk in disks if not has_entry(disk, first)]}
        if first["model_hash"] in retained_hashes:
            report.coverage["retained rounds checked at the end"] += len(disks) == len(members)
            lacking_sites["model"] = [disk["site"] for disk in disks if first["model_hash"] not in disk["model_hashes"]]
        for subject, sites in lacking_sites.items():
            if len(members) - len(sites) < compute_majority(len(members)):
                message = f"at the end, these disks lack the {subject} of round {round_number}: {sorted(sites)}"
                report.add_violation("final_copies", timeline.end_time, message)


def check_handovers(timeline: Timeline, report: Report) -> None:
    """Directly after a change of the members, a majority of them has each model that is still retained later."""
    for event in timeline.get_events("handover"):
        last_round = timeline.get_latest_round(event["time"] + timeline.skew_seconds) + 1
        retained_hashes = RequiredModels(timeline, last_round).hashes[last_round]
        model_hashes = {get_model_hash(timeline, number) for number in range(event["round"] + 1)} & retained_hashes
        start_time = event["time"] - timeline.settings.stall_limit_seconds
        damaged_sites = {
            item["site"]
            for item in (*timeline.get_events("disk_loss"), *timeline.get_events("model_damage"))
            if start_time < item["time"] < event["time"]
        }
        report.coverage["models checked at a change of the members"] += len(model_hashes)
        for model_hash in sorted(model_hashes):
            holders = damaged_sites & event["model_hashes"].keys()
            holders |= {site for site, hashes in event["model_hashes"].items() if model_hash in hashes}
            if len(holders) < compute_majority(len(event["model_hashes"])):
                message = f"after round {event['round']}, only {sorted(holders)} hold the model {model_hash}"
                report.add_violation("handover_copies", event["time"], message)


def check_round(timeline: Timeline, report: Report, first: Event, kept_round_count: float) -> None:
    round_number = first["round"]
    members = timeline.get_member_sites(round_number)
    majority = compute_majority(len(members))
    disks = []
    for site in members:
        for disk in timeline.get_events_between("disk", site, first["time"] + timeline.skew_seconds, math.inf)[:1]:
            losses = timeline.get_events_between("disk_loss", site, 0, disk["time"])
            if not any(loss["kind"] != "reboot" and is_after_proposal(timeline, loss, round_number) for loss in losses):
                disks.append(disk)
    without_entry = [disk["site"] for disk in disks if not has_entry(disk, first)]
    without_model = [
        disk["site"]
        for disk in disks
        if first["model_hash"] not in disk["model_hashes"] and disk["committed_round"] - round_number < kept_round_count
    ]
    for check, lacking_sites in (("entry_durability", without_entry), ("model_durability", without_model)):
        if len(members) - len(lacking_sites) < majority:
            message = f"{first['site']} reported round {round_number} of {len(members)} members"
            report.add_violation(check, first["time"], f"{message}, but these disks lack it: {sorted(lacking_sites)}")
    difference_count = sum(first["model_hash"] in disk.get("difference_hashes", ()) for disk in disks)
    if difference_count and len(members) - len(without_model) - difference_count < majority:
        report.coverage["rounds whose majority depends on difference files"] += 1
    if len(disks) >= majority:
        report.coverage["rounds checked on a majority of disks"] += 1
        if all(disk["committed_round"] <= round_number for disk in disks) and first["time"] < timeline.end_time:
            if any(disk["time"] < timeline.end_time for disk in disks):
                report.coverage["rounds checked on disks stopped before the next round"] += 1
                report.coverage["rounds on exactly a majority of disks"] += (
                    len(members) - len(without_entry) == majority
                )


def is_after_proposal(timeline: Timeline, loss: Event, round_number: int) -> bool:
    if round_number not in timeline.entries:
        return True
    return bool(loss["time"] >= timeline.get_proposal_time(round_number) - timeline.skew_seconds)


def has_entry(disk: Event, first: Event) -> bool:
    if disk["committed_round"] >= first["round"]:
        return bool(disk.get("first_round", 0) <= first["round"])
    return bool(disk["accepted"] and disk["accepted"]["entry_hash"].startswith(first["entry_hash"]))


def check_votes_after_disk_loss(timeline: Timeline, report: Report) -> None:
    """A member that lost state is in no certificate until an entry records its new data directory."""
    for loss in timeline.get_events("disk_loss"):
        if loss["kind"] in VOTE_PRESERVING_KINDS:
            continue
        site, name = loss["site"], timeline.sites[loss["site"]]["name"]
        statuses = timeline.get_events_between("status", site, loss["time"], math.inf)
        # A power loss before the peer's next start may undo the deletion.
        if not statuses or any(
            agent["host"] == loss["host"] and loss["time"] < agent["time"] < statuses[0]["time"]
            for agent in timeline.get_events("agent")
        ):
            continue
        report.coverage["disk losses with votes checked"] += 1
        for round_number in range(timeline.get_latest_round(loss["time"]) + 1, len(timeline.members) - 1):
            entry = timeline.entries[round_number]
            is_new = timeline.get_proposal_time(round_number) > loss["time"] + timeline.skew_seconds
            if name in entry["new_incarnations"] or timeline.members[round_number].get(name) != site:
                break
            if is_new and name in entry["voters"]:
                message = f"{site} voted in round {round_number} after a {loss['kind']} that no entry has recorded"
                report.add_violation("unrecorded_voter", timeline.commit_times[round_number], message)
                break
