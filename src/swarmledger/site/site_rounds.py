"""What each site did and measured in each round: the rows that `log` exports."""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from swarmledger.ledger.history import History
from swarmledger.ledger.scores import Scoreboard
from swarmledger.ledger.signing import format_fingerprint
from swarmledger.ledger.views import describe_evaluator_scores, describe_site_scores
from swarmledger.site.site_names import SiteNames

METRIC_GROUPS = ("metrics", "base_model_metrics", "evaluation", "evaluation_sample_count", "evaluator_score")
EVALUATOR_OUTCOME = "evaluator"


class SiteRound(NamedTuple):
    round: int
    proposed_at: str
    member: str
    outcome: str | None
    """`merged`, the reason of the exclusion, or `EVALUATOR_OUTCOME`. Round 0 has none."""
    sample_count: int | None
    step_count: int | None
    distance: float | None
    evaluation_sample_count: int | None
    leader: str | None
    model_hash: str
    reverted_by: int | None
    values: dict[tuple[str, str], float]
    """By group and name. The group `evaluation` is the site's score of this round's model.

    An evaluator's score is in the group `evaluator_score` instead, so that no mean of a column includes both.
    The group `evaluation_sample_count` has each score's count if they differ, and the field is then None.
    """


def iterate_site_rounds(
    entries: Iterable[dict[str, Any]], history: History, scoreboard: Scoreboard
) -> Iterator[SiteRound]:
    """Yield a row for each member of each described entry, and for each other site that scored its model."""
    sites, has_reused_name = history.scoreboard.index.sites, history.is_complete and SiteNames(history).has_reused_name
    for entry in entries:
        updates = {update["member"]: update for update in entry["updates"]}
        outcomes = dict.fromkeys(updates, "merged") | {item["member"]: item["reason"] for item in entry["excluded"]}
        members = history.get_members(entry["round"]) if has_reused_name else ()
        site_ids, reports = {member.name: sites.get_site_id(member.key) for member in members}, {}
        for key, site_scores in scoreboard.get_site_scores(entry["round"]).items():
            if (name := history.find_name(key)) is not None:
                if site_ids.setdefault(name, site_id := sites.get_site_id(key)) != site_id:
                    name = f"{name} (site {format_fingerprint(site_id)})"
                reports[name] = describe_site_scores(name, site_scores)
        rows = [
            (name, outcomes.get(name), updates.get(name, {}), reports.get(name, {}), "evaluation")
            for name in dict.fromkeys([*entry["members"], *sorted(reports)])
        ]
        scores = describe_evaluator_scores(scoreboard, entry["round"])
        rows += ((item["member"], EVALUATOR_OUTCOME, {}, item, "evaluator_score") for item in scores)
        for name, outcome, update, report, score_group in rows:
            counts = {metric: count for metric, count in report.get("sample_counts", {}).items() if count}
            tables = update | {score_group: report.get("metrics", {}), "evaluation_sample_count": counts}
            yield SiteRound(
                round=entry["round"],
                proposed_at=entry["proposed_at"],
                member=name,
                outcome=outcome,
                sample_count=update.get("reported_sample_count", update.get("sample_count")),
                step_count=update.get("step_count"),
                distance=update.get("distance"),
                evaluation_sample_count=report.get("sample_count"),
                leader=entry["leader"],
                model_hash=entry["model_hash"],
                reverted_by=entry.get("reverted_by"),
                values={(group, key): value for group in METRIC_GROUPS for key, value in tables.get(group, {}).items()},
            )
