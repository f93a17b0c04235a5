"""The models that spec/scores.md requires the peers to retain, from the entries and the clients' scores.

No client sees which entry records a score. So a score counts as possibly recorded once it is sent, and as certainly
recorded from its due round on, and the result is a lower bound.
"""

import itertools
from collections import Counter, defaultdict
from typing import Any

from checker.analysis.scores import find_due_round, is_overridden
from checker.analysis.timeline import Timeline
from checker.history import Event
from checker.workload import RANKED_METRIC, compute_model_score

SCORE_TIMEOUT_MERGES = 20
MAX_SCORE_TIMEOUT_MERGES = 100
# A site adds its index to a model's score. A value that is further from it is a mistake.
MAX_SITE_OFFSET = 10_000


def get_model_hash(timeline: Timeline, round_number: int) -> str:
    """A round that nobody reported counts as a new model."""
    return str(timeline.first_reports.get(round_number, {}).get("model_hash", round_number))


class RequiredModels:
    """`hashes[r]` has the models that must be retained after round r. `reason_counts` counts them by rule."""

    def __init__(self, timeline: Timeline, last_round: int) -> None:
        self.timeline, self.last_round = timeline, last_round
        is_merge = (
            bool(timeline.entries.get(number, {"updates": True})["updates"]) for number in range(last_round + 1)
        )
        self.merge_counts = list(itertools.accumulate(is_merge))
        self.rounds_by_hash: dict[str, list[int]] = {}
        self.requests, self.evaluations = self.index_by_hash("evaluation_request"), self.index_by_hash("evaluation")
        self.reporting_names = self.list_reporting_names()
        self.first_rounds = {get_model_hash(timeline, number): number for number in reversed(range(last_round + 1))}
        self.mistaken_hashes = set(filter(self.has_lasting_mistake, list(self.requests)))
        ancestor_rounds = set(timeline.list_ancestor_rounds(last_round))
        self.reverted_hashes = {value for value, number in self.first_rounds.items() if number not in ancestor_rounds}
        answers = [answer for event in timeline.get_events("final_scores") for answer in event["best"]]
        self.named_models = {
            (model_hash, answer["mode"])
            for answer in answers
            if answer["metric"] == RANKED_METRIC and not self.mistaken_hashes
            if self.has_timely_scores(model_hash := get_model_hash(timeline, answer["round"]))
        }
        self.hashes: list[set[str]] = []
        self.reasons: set[tuple[str, str]] = set()
        for round_number in range(last_round + 1):
            self.add_round(round_number)

    @property
    def reason_counts(self) -> Counter[str]:
        return Counter(reason for reason, _ in self.reasons)

    def index_by_hash(self, event_type: str) -> dict[str, list[Event]]:
        events = defaultdict(list)
        for event in self.timeline.get_events(event_type):
            events[get_model_hash(self.timeline, event["round"])].append(event)
        return events

    def count_merges(self, after_round: int, last_round: int) -> int:
        return (
            self.merge_counts[min(last_round, self.last_round)] - self.merge_counts[min(after_round, self.last_round)]
        )

    def list_reporting_names(self) -> list[set[str]]:
        """Return for each round the members of which one of the last 20 merges certainly recorded a score."""
        timeline, names = self.timeline, [set[str]() for _ in range(self.last_round + 1)]
        for model_hash, evaluations in self.evaluations.items():
            for evaluation in evaluations:
                # A repetition need not be recorded again.
                first = next(item for item in self.requests[model_hash] if item["score"] == evaluation["score"])
                sent_round, name = timeline.get_latest_round(first["time"] - timeline.skew_seconds), first["score"][0]
                for number in range(find_due_round(timeline, evaluation), self.last_round + 1):
                    if self.count_merges(max(0, sent_round), number) >= SCORE_TIMEOUT_MERGES:
                        break
                    if name in timeline.members.get(number, ()):
                        names[number].add(name)
        return names

    def has_lasting_mistake(self, model_hash: str) -> bool:
        """Return whether a wrong value of `RANKED_METRIC` may have outlasted the wait for corrections."""
        timeline, first_round = self.timeline, self.first_rounds.get(model_hash, 0)
        corrections = [
            event
            for event in self.evaluations[model_hash]
            if self.count_merges(first_round, find_due_round(timeline, event)) < SCORE_TIMEOUT_MERGES
        ]
        return any(
            not any(is_overridden(timeline, request, correction) for correction in corrections)
            for request in self.requests[model_hash]
            if request["score"][1] == RANKED_METRIC
            and abs(request["score"][2] - compute_model_score(model_hash)) > MAX_SITE_OFFSET
        )

    def has_timely_scores(self, model_hash: str) -> bool:
        """Return whether each site's first request for `RANKED_METRIC` was recorded while it was awaited."""
        first_round = self.first_rounds[model_hash]
        due_rounds = {
            event["score"][0]: find_due_round(self.timeline, event)
            for event in reversed(self.evaluations[model_hash])
            if event["score"][1] == RANKED_METRIC
        }
        names = {event["score"][0] for event in self.requests[model_hash] if event["score"][1] == RANKED_METRIC}
        return names <= due_rounds.keys() and all(
            age < SCORE_TIMEOUT_MERGES or (age < MAX_SCORE_TIMEOUT_MERGES and name in self.reporting_names[number])
            for name, due_round in due_rounds.items()
            for number in range(first_round, min(due_round, self.last_round + 1))
            for age in [self.count_merges(first_round, number)]
        )

    def add_round(self, round_number: int) -> None:
        """Both policies apply to an entry that changes the policy. A model that was not required never returns."""
        studies, model_hash = self.timeline.studies, get_model_hash(self.timeline, round_number)
        self.rounds_by_hash[model_hash] = [*self.rounds_by_hash.pop(model_hash, []), round_number]
        required = {model_hash}.union(*self.hashes[-1:])
        for study in (studies[min(number, len(studies) - 1)] for number in (round_number, round_number + 1)):
            if any(key.startswith("retention") for key in study):
                required = self.apply_policy(required, study, round_number)
        self.hashes.append(required)

    def apply_policy(self, required: set[str], study: dict[str, Any], round_number: int) -> set[str]:
        period, keep_best = study.get("retention.keep_every"), study.get("retention.keep_best")
        kept = set(list(self.rounds_by_hash)[-study.get("retention.keep_last", 1) :])
        kept.update(
            value for value in required if period and any(number % period == 0 for number in self.rounds_by_hash[value])
        )
        if keep_best is None:
            self.rounds_by_hash = {value: rounds for value, rounds in self.rounds_by_hash.items() if value in kept}
            return required & kept
        top_hashes = self.list_top_hashes(keep_best)
        for model_hash in required:
            if reason := self.find_reason(model_hash, round_number, keep_best, model_hash in top_hashes):
                self.reasons.add((reason, model_hash))
                kept.add(model_hash)
        return required & kept

    def list_top_hashes(self, keep_best: dict[str, Any]) -> list[str]:
        """Return the models that fewer than `count` others can outrank. Every site ranks by `compute_model_score`."""
        if keep_best["metric"] != RANKED_METRIC:
            return []
        # The model of a round that nobody reported may be better than all others, and so may a mistaken one.
        known_hashes = {
            value
            for value, rounds in self.rounds_by_hash.items()
            if rounds[0] in self.timeline.first_reports and value not in self.mistaken_hashes
        }
        count = max(0, keep_best.get("count", 1) - len(self.rounds_by_hash) + len(known_hashes))
        ranked_hashes = sorted(known_hashes, key=compute_model_score, reverse=keep_best["mode"] == "max")
        return [value for value in ranked_hashes[:count] if value not in self.reverted_hashes]

    def find_reason(self, model_hash: str, round_number: int, keep_best: dict[str, Any], is_top: bool) -> str | None:
        timeline, metric = self.timeline, keep_best["metric"]
        age = self.count_merges(self.rounds_by_hash[model_hash][-1], round_number)
        evaluations = [event for event in self.evaluations[model_hash] if event["score"][1] == metric]
        if is_top and any(find_due_round(timeline, event) <= round_number for event in evaluations):
            return "among the best"
        if metric == RANKED_METRIC and (model_hash, keep_best["mode"]) in self.named_models:
            return "as the result of log --best"
        if age < SCORE_TIMEOUT_MERGES:
            return "for any score"
        # One of the best models is kept both before and after a score is recorded.
        sent_names = {
            event["score"][0]
            for event in (() if is_top else self.requests[model_hash])
            if event["score"][1] == metric
            and timeline.get_latest_round(event["time"] - timeline.skew_seconds) < round_number
        }
        is_awaited = age < MAX_SCORE_TIMEOUT_MERGES and self.reporting_names[round_number] - sent_names
        return "for a slow evaluator" if is_awaited else None
