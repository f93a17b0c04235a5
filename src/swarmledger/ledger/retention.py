"""Which rounds' models the members keep.

The retained set is a pure function of the entries. A round that leaves it never returns, even under a wider policy,
because every member may have deleted its model.
"""

import collections
import math
import sys
from collections.abc import Container, Iterable

from swarmledger.ledger.entry import Entry
from swarmledger.ledger.settings import Retention
from swarmledger.ledger.signing import Key


class ModelScorer:
    """Scores each model by what the sites measured on it, which they report with their next updates.

    An absent member counts with its last report. Otherwise a model would win because a difficult site was offline.
    """

    def __init__(self) -> None:
        self._reports: dict[Key, tuple[int, dict[str, float]]] = {}

    def score_previous_model(self, entry: Entry, members: Container[Key]) -> dict[str, float]:
        """Call for every entry in order, with the members of its round."""
        reports = {
            item.signer: (item.sample_count, item.base_model_metrics)
            for item in entry.updates
            if item.base_model_metrics
        }
        self._reports = {key: report for key, report in self._reports.items() if key in members} | reports
        reported_names = {name for _, metrics in reports.values() for name in metrics}
        return {
            name: score for name, score in average_metrics(self._reports.values()).items() if name in reported_names
        }


def average_metrics(tables: Iterable[tuple[int, dict[str, float]]]) -> dict[str, float]:
    """Return the weighted mean of each metric in (sample count, metrics) pairs."""
    samples: dict[str, list[tuple[int, float]]] = {}
    for sample_count, metrics in tables:
        for name, value in metrics.items():
            samples.setdefault(sys.intern(name), []).append((sample_count, value))
    averages = {}
    for name, pairs in samples.items():
        total_count = sum(count for count, _ in pairs)
        # Halving keeps the sum finite for values near the float64 maximum.
        averages[name] = 2 * math.fsum(count / total_count / 2 * value for count, value in pairs)
    return averages


def rank_rounds(scores: dict[int, dict[str, float]], metric: str, mode: str) -> list[int]:
    """Return the rounds that have `metric`, best first. The earlier round wins a tie."""
    sign = -1 if mode == "max" else 1
    scored_rounds = [round_number for round_number, metrics in scores.items() if metric in metrics]
    return sorted(scored_rounds, key=lambda round_number: (sign * scores[round_number][metric], round_number))


class RetainedModels:
    def __init__(self, initial_model_hash: bytes) -> None:
        self.model_hashes = {0: initial_model_hash}
        """The model hash of each retained round, in ascending round order."""
        self._reference_counts = collections.Counter([initial_model_hash])
        self._scores: dict[int, dict[str, float]] = {}
        self._scorer = ModelScorer()
        self._policy = Retention()
        # The retained rounds that the current policy may still drop, so that an entry does not rescan all rounds.
        self._candidates = [0]

    def __contains__(self, model_hash: object) -> bool:
        return model_hash in self._reference_counts

    @property
    def best_rounds(self) -> set[int]:
        """The rounds that `keep_best` retains."""
        if (keep_best := self._policy.keep_best) is None:
            return set()
        return set(rank_rounds(self._scores, keep_best.metric, keep_best.mode)[: keep_best.count])

    def add_entry(self, entry: Entry, members: Container[Key], policy: Retention) -> list[tuple[int, bytes]]:
        """Retain the model of `entry` and return the (round, model hash) pairs that `policy` drops."""
        if scores := self._scorer.score_previous_model(entry, members):
            self._scores[entry.round - 1] = scores
        self.model_hashes[entry.round] = entry.model_hash
        self._reference_counts[entry.model_hash] += 1
        if policy != self._policy:
            self._policy, self._candidates = policy, list(self.model_hashes)
        elif not policy.keeps_everything:
            self._candidates.append(entry.round)
        if policy.keeps_everything:
            return []
        if policy.keep_every:
            self._candidates = [candidate for candidate in self._candidates if candidate % policy.keep_every]
        last_expired_round = entry.round - (policy.keep_last or 1)
        dropped = {candidate for candidate in self._candidates if candidate <= last_expired_round} - self.best_rounds
        self._candidates = [candidate for candidate in self._candidates if candidate not in dropped]
        return [(round_number, self._drop_round(round_number)) for round_number in sorted(dropped)]

    def _drop_round(self, round_number: int) -> bytes:
        self._scores.pop(round_number, None)
        model_hash = self.model_hashes.pop(round_number)
        self._reference_counts[model_hash] -= 1
        if not self._reference_counts[model_hash]:
            del self._reference_counts[model_hash]
        return model_hash
