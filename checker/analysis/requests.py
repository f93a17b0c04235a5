"""The ledger follows the sites' last requests."""

from collections import defaultdict

from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.corrections import CHOICE_KEY
from checker.settings import compute_majority
from harness.request_rules import SettingsRequest, Values, find_unrequested_changes, has_standing_request


def collect_requests(timeline: Timeline, *, has_implicit_approvals: bool) -> dict[str, list[SettingsRequest]]:
    """With `has_implicit_approvals`, `cluster approve --all` is a request of each site for each standing proposal.

    Otherwise that command gets a copy of each site's requests, because its approvals outlast that site's correction.
    """
    requests: dict[str, list[SettingsRequest]] = defaultdict(list)
    copies: dict[str, list[SettingsRequest]] = {}
    proposed_values: list[Values] = []
    for event in timeline.events:
        if event["type"] == "request":
            requests[event["site"]].append(request := SettingsRequest(**event["request"]))
            proposed_values += [] if request.values in proposed_values else [request.values]
        elif event["type"] == "approve" and has_implicit_approvals:
            first_round = timeline.get_latest_round(event["time"])
            known_ids = [(item.values, item.proposal_id) for items in requests.values() for item in items]
            member_requests = [requests[site] for site in timeline.get_member_sites(max(first_round, 0) + 1)]
            for values in proposed_values:
                if not any(has_standing_request(items, values) for items in member_requests):
                    continue
                proposal_id = next((value for table, value in reversed(known_ids) if table == values and value), None)
                for site in event["sites"]:
                    requests[site].append(SettingsRequest(values, False, first_round, proposal_id=proposal_id))
        elif event["type"] == "approve":
            copies |= {f"{site} at {event['time']}": list(items) for site, items in requests.items()}
    return requests | copies


def check_requests(timeline: Timeline, report: Report) -> None:
    """A change needs a majority's standing approvals, and a site's own request that stood at one of them."""
    own_requests = collect_requests(timeline, has_implicit_approvals=False)
    all_requests = collect_requests(timeline, has_implicit_approvals=True)
    changes = [
        (round_number, change["settings"])
        for round_number, entry in timeline.entries.items()
        for change in entry["changes"]
        if CHOICE_KEY in change.get("settings", {})
    ]
    report.coverage["requested changes"] = len(changes)
    for round_number in sorted(dict(changes)):
        members = timeline.get_member_sites(round_number)
        member_requests = {site: items for site, items in all_requests.items() if site in members}
        for requests, required_count in ((own_requests, 1), (member_requests, compute_majority(len(members)))):
            for message in find_unrequested_changes(round_number, requests, changes, required_count):
                report.add_violation("request", timeline.commit_times[round_number], message)
