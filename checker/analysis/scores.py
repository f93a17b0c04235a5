"""An acknowledged score is never lost, no other one is served, and `log --best` follows spec/scores.md."""

import math
from collections import defaultdict
from collections.abc import Iterator
from fractions import Fraction
from typing import Any

from checker.analysis.report import Report
from checker.analysis.timeline import Timeline
from checker.history import Event

EVALUATION_ROUND_LIMIT = 10
# The sample count and the value of each member name.
Values = dict[str, tuple[int, Fraction]]


def find_due_round(timeline: Timeline, evaluation: Event) -> int:
    """Return the round by which the ledger has the acknowledged evaluation, even if its key has left."""
    return timeline.get_latest_round(evaluation["time"]) + EVALUATION_ROUND_LIMIT


def index_by_model(timeline: Timeline, event_type: str) -> dict[int, list[Event]]:
    events = defaultdict(list)
    for event in timeline.get_events(event_type):
        events[timeline.get_origin_round(event["round"])].append(event)
    return events


def is_overridden(timeline: Timeline, request: Event, later: Event) -> bool:
    """Return whether the acknowledged evaluation `later` certainly follows `request`, and replaces its metric."""
    if request["score"][:2] != later["score"][:2] or request["score"] == later["score"]:
        return False
    if request["site"] != later["site"]:
        return bool(timeline.sites[request["site"]]["index"] < timeline.sites[later["site"]]["index"])
    times = request["time"], later["sent_time"]
    acknowledgments = timeline.get_events_between("evaluation", request["site"], *times)
    is_acknowledged = any(event["sent_time"] == request["time"] for event in acknowledgments)
    return is_acknowledged or bool(timeline.get_events_between("start", request["site"], *times))


def iterate_answers(timeline: Timeline) -> Iterator[Event]:
    """The final scores are read after the evaluations have ended, so every acknowledged one is due."""
    yield from timeline.get_events("evaluations")
    for event in timeline.get_events("final_scores"):
        for round_number, scores in enumerate(event["scores"]):
            fields = {"round": round_number, "known_round": math.inf, "scores": scores}
            yield {"site": event["site"], "time": event["time"], **fields}


def check_evaluations(timeline: Timeline, report: Report) -> None:
    """Every peer that is `EVALUATION_ROUND_LIMIT` rounds further serves the metric, with its own sample count."""
    requests, evaluations = index_by_model(timeline, "evaluation_request"), index_by_model(timeline, "evaluation")
    for answer in iterate_answers(timeline):
        origin_round = timeline.get_origin_round(answer["round"])
        served_requests = [request for request in requests[origin_round] if request["score"] in answer["scores"]]
        sent_scores = [request["score"] for request in served_requests]
        if any(score not in sent_scores for score in answer["scores"]):
            report.add_violation("unsent_evaluation", answer["time"], f"{answer} has other scores than {sent_scores}")
        elif len({(name, metric) for name, metric, *_ in answer["scores"]}) < len(answer["scores"]):
            report.add_violation("unsent_evaluation", answer["time"], f"{answer} counts a site twice")
        for evaluation in evaluations[origin_round]:
            if answer["known_round"] >= find_due_round(timeline, evaluation):
                report.coverage["acknowledged evaluations read back"] += 1
                candidates = [request for request in served_requests if request["score"][:2] == evaluation["score"][:2]]
                if all(is_overridden(timeline, request, evaluation) for request in candidates):
                    report.add_violation("lost_evaluation", answer["time"], f"{answer} lacks {evaluation}")
                elif evaluation["score"] not in answer["scores"]:
                    is_same_key = candidates[-1]["site"] == evaluation["site"]
                    report.coverage[f"evaluations replaced by {'their' if is_same_key else 'a new'} key"] += 1


def compute_mean(values: Values) -> Fraction:
    total = sum((count * value for count, value in values.values()), Fraction())
    return total / sum(count for count, _ in values.values())


def is_winner(models: dict[int, Values], first: int, second: int) -> bool:
    """Compare over the sites that scored both models, each with one weight. The earlier model wins a tie."""
    pairs = [(models[first][name], models[second][name]) for name in models[first].keys() & models[second].keys()]
    lead = sum((left[0] + right[0]) * (left[1] - right[1]) for left, right in pairs)
    return bool(pairs) and (lead, second) > (0, first)


def list_best_rounds(models: dict[int, Values]) -> list[int]:
    """Return the winners among the models that none outranks. There are several only without common sites."""
    ranks = {number: (len(values), compute_mean(values), -number) for number, values in models.items()}
    finalists = [
        number
        for number in models
        if not any(ranks[rival] > ranks[number] and is_winner(models, rival, number) for rival in models)
    ]
    return [number for number in finalists if not any(is_winner(models, rival, number) for rival in finalists)]


def collect_values(timeline: Timeline, scores: list[list[Any]], metric: str, mode: str) -> dict[int, Values]:
    """Return the scored models that the last one descends from. A larger value is better in either `mode`."""
    sign = 1 if mode == "max" else -1
    models = {
        number: {name: (count, sign * Fraction(value)) for name, key, value, count in scores[number] if key == metric}
        for number in timeline.list_ancestor_rounds(len(scores) - 1)
    }
    return {number: values for number, values in models.items() if values}


def check_best_models(timeline: Timeline, report: Report) -> None:
    """`check_evaluations` has compared the same scores with the clients' requests."""
    for event in timeline.get_events("final_scores"):
        for answer in event["best"]:
            report.coverage["best models compared"] += 1
            models = collect_values(timeline, event["scores"], answer["metric"], answer["mode"])
            rankings = [(answer["round"], models)]
            if (pruned_round := answer.get("better_pruned_round")) is not None:
                # `retained_models` was read after the answer, so it lacks the named model if that was pruned since.
                retained_models = {
                    number: values
                    for number, values in models.items()
                    if timeline.entries[number]["model_hash"] in event["retained_models"]
                    or number == answer["best_retained_round"]
                }
                rankings = [(pruned_round, models), (answer["round"], retained_models or models)]
            has_model_hash = answer["model_hash"] == timeline.entries[answer["round"]]["model_hash"]
            for named_round, candidates in rankings:
                if named_round not in (expected := list_best_rounds(candidates)) or not has_model_hash:
                    message = f"{event['site']} names {answer}; expected one of the rounds {expected}"
                    report.add_violation("best_model", event["time"], message)
