"""An acknowledged metric is never lost, and `keep_best` keeps the best models."""

from collections import defaultdict

from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.history import Event
from checker.workload import RANKED_METRIC, compute_model_score

EVALUATION_ROUND_LIMIT = 10
# As in docs/configuration.md. A round is at most one merge.
SCORE_TIMEOUT_MERGES = 20


def check_evaluations(timeline: Timeline, report: Report) -> None:
    """Every peer that is `EVALUATION_ROUND_LIMIT` rounds further serves the metric, with its own sample count."""
    evaluations_by_round = defaultdict(list)
    for evaluation in timeline.get_events("evaluation"):
        evaluations_by_round[evaluation["round"]].append(evaluation)
    for answer in timeline.get_events("evaluations"):
        for evaluation in evaluations_by_round[answer["round"]]:
            due_round = find_due_round(timeline, evaluation)
            if due_round is not None and answer["known_round"] >= due_round:
                report.coverage["acknowledged evaluations read back"] += 1
                if evaluation["score"] not in answer["scores"]:
                    report.add_violation("lost_evaluation", answer["time"], f"{answer} lacks {evaluation}")
    best_hashes = compute_best_hashes(timeline, len(timeline.commit_times))
    report.coverage["models that keep_best had to keep"] = len(set().union(*best_hashes))


def find_due_round(timeline: Timeline, evaluation: Event) -> int | None:
    """Return the round by which the ledger has the evaluation, unless its site has left by then."""
    due_round = timeline.get_latest_round(evaluation["time"]) + EVALUATION_ROUND_LIMIT
    return due_round if evaluation["site"] in timeline.get_member_sites(due_round) else None


def compute_best_hashes(timeline: Timeline, last_round: int) -> list[set[str]]:
    """Return the models that `keep_best` must keep after each round, if it is set for the whole run.

    Those were scored in time and never reverted, and fewer than `count` models of any kind are better. The result ends
    with the first round that nobody reported, whose model may be better.
    """
    best_hashes: list[set[str]] = [set() for _ in range(last_round + 1)]
    policy = timeline.studies[0].get("retention.keep_best", {})
    is_constant = all(study.get("retention.keep_best") == policy for study in timeline.studies.values())
    if policy.get("metric") != RANKED_METRIC or not is_constant:
        return best_hashes
    hashes = {number: first["model_hash"] for number, first in timeline.first_reports.items()}
    required_hashes = {
        hashes[event["round"]]
        for event in timeline.get_events("evaluation")
        if event["score"][1] == RANKED_METRIC and (due_round := find_due_round(timeline, event)) is not None
        if due_round
        <= min(number for number in hashes if hashes[number] == hashes[event["round"]]) + SCORE_TIMEOUT_MERGES
    }
    for round_number, entry in timeline.entries.items():
        for target_round in (change["round"] for change in entry["changes"] if change["type"] == "revert"):
            undone_hashes = {hashes.get(number) for number in range(target_round + 1, round_number)}
            required_hashes -= undone_hashes - {hashes.get(target_round)}
    top_hashes: list[str] = []
    for round_number in range(last_round + 1):
        if round_number not in hashes:
            break
        candidates = {*top_hashes, hashes[round_number]}
        top_hashes = sorted(candidates, key=compute_model_score, reverse=policy["mode"] == "max")[
            : policy.get("count", 1)
        ]
        best_hashes[round_number] = required_hashes.intersection(top_hashes)
    return best_hashes
