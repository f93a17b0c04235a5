"""What the sites measured on each model, and the one definition of a model's score and of the better model.

A model is identified by the round that produced it. Sites have data of different difficulty, so two models are only
ever compared on the same sites.
"""

import bisect
import copy
import functools
import itertools
import math
import operator
import sys
from collections.abc import Collection, Container, Iterable, Mapping
from typing import NamedTuple, Self

import msgspec

from swarmledger.ledger.entry import Entry, Evaluation, UpdateHeader
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.rows import RowStore
from swarmledger.ledger.signing import Key

# Holds the models that a retention policy compares for each entry.
_DECODED_MODEL_COUNT = 16


class Report(NamedTuple):
    """One site's measurements of one model."""

    sample_count: int
    metrics: dict[str, float]


class _Row(NamedTuple):
    """`sequence` is that of the evaluation, or None for the `base_model_metrics` of an update."""

    site_index: int
    sequence: int | None
    report: Report


class _Candidate(NamedTuple):
    origin_round: int
    values: Mapping[Key, tuple[int, float]]


class ScoreIndex(msgspec.Struct):
    """What a `Scoreboard` holds in memory. It grows with rounds plus sites, not with their product."""

    origin_rounds: list[int] = msgspec.field(default_factory=lambda: [0])
    scored_rounds: list[int] = []
    """The ascending origin rounds that have a report."""
    site_indices: dict[Key, int] = {}
    site_spans: dict[int, tuple[int, int]] = {}
    """For each site index, the first and the last origin round that it scored."""
    metric_names: set[str] = set()


class Scoreboard:
    """The reports of all committed rounds, in one row of `rows` per model."""

    def __init__(self, rows: RowStore | None = None, index: ScoreIndex | None = None) -> None:
        self.index = index or ScoreIndex()
        self._rows = rows or RowStore()

    @property
    def origin_rounds(self) -> list[int]:
        """For each round, the round that produced its model: an earlier one after a revert or without a merge."""
        return self.index.origin_rounds

    def copy_index(self) -> ScoreIndex:
        return ScoreIndex(*map(copy.copy, msgspec.structs.astuple(self.index)))

    def add_entry(self, entry: Entry) -> None:
        self.add_reports(entry.round - 1, entry.updates, ())
        revert = find_revert(entry.proposals)
        self.origin_rounds.append(entry.round if entry.updates else self.origin_rounds[revert.round if revert else -1])
        self._add_evaluations(entry.evaluations)

    def add_reports(
        self, round_number: int, updates: Iterable[UpdateHeader], evaluations: Iterable[Evaluation]
    ) -> None:
        """Record the scores of a round's model. `updates` were trained from it."""
        rows = [
            _Row(self._get_site_index(update.signer), None, Report(update.sample_count, update.base_model_metrics))
            for update in updates
            if update.base_model_metrics
        ]
        for item in evaluations:
            rows.append(_Row(self._get_site_index(item.signer), item.sequence, Report(item.sample_count, item.metrics)))
        if not rows:
            return
        origin_round, index = self.origin_rounds[round_number], self.index
        for row in rows:
            first_round, last_round = index.site_spans.get(row.site_index, (origin_round, origin_round))
            index.site_spans[row.site_index] = min(first_round, origin_round), max(last_round, origin_round)
            index.metric_names.update(row.report.metrics)
        rows = sorted([*self._get_rows(origin_round).values(), *rows], key=lambda row: row.sequence or 0)
        self._rows.set_row(f"scores/{origin_round}", msgspec.msgpack.encode(list(_index_rows(rows).values())))
        if not self._is_scored(origin_round):
            bisect.insort(index.scored_rounds, origin_round)

    def copy_with_evaluations(self, evaluations: Iterable[Evaluation]) -> Self:
        """Return a snapshot that also counts `evaluations`, which no entry has recorded yet."""
        snapshot = type(self)(self._rows.create_copy(), self.copy_index())
        snapshot._add_evaluations(item for item in evaluations if item.round < len(self.origin_rounds))
        return snapshot

    def get_sequence(self, key: Key, round_number: int) -> int:
        """Return the sequence of the site's evaluation of a committed round's model, or -1."""
        row = self._get_rows(self.origin_rounds[round_number]).get((self.index.site_indices.get(key, -1), True))
        return -1 if row is None or row.sequence is None else row.sequence

    def get_reports(self, round_number: int) -> dict[Key, Report]:
        """Return each site's report on a round's model, with the sample count of its evaluation if it has one."""
        return {
            key: Report(
                reports[-1].sample_count, {name: value for item in reports for name, value in item.metrics.items()}
            )
            for key, reports in self._list_site_reports(round_number).items()
        }

    def compute_scores(
        self, member_keys: Container[Key], first_round: int = 0, last_round: int = sys.maxsize
    ) -> dict[int, dict[str, float]]:
        """Return the score of each scored model that a round of the inclusive range produced.

        That is every metric's mean over `member_keys`, weighted by sample count. A member that did not score a model
        counts with its previous report, or else with its first one. All scores are thus over the same sites, and none
        is high because a site with difficult data was absent.
        """
        rounds = self.index.scored_rounds
        substitutes, scores = self._find_substitutes(member_keys, first_round), {}
        for round_number in rounds[bisect.bisect_left(rounds, first_round) : bisect.bisect_right(rounds, last_round)]:
            all_reports = self._list_site_reports(round_number)
            reports = {key: items for key, items in all_reports.items() if key in member_keys}
            substitutes |= reports
            names = {name for report in _flatten_reports(reports) for name in report.metrics}
            scores[round_number] = average_metrics(_flatten_reports(all_reports)) | {
                name: score for name, score in average_metrics(_flatten_reports(substitutes)).items() if name in names
            }
        return scores

    def get_values(self, round_number: int, metric: str) -> dict[Key, tuple[int, float]]:
        """Return the sample count and the value of each site that reported `metric` for a round's model."""
        return {
            key: (report.sample_count, report.metrics[metric])
            for key, reports in self._list_site_reports(round_number).items()
            for report in reports
            if metric in report.metrics
        }

    def is_better(self, round_number: int, other_round: int, metric: str, mode: str) -> bool:
        """Return whether a model beats another on the sites that scored both. The earlier model wins a tie."""
        first, second = (
            _Candidate(self.origin_rounds[number], self.get_values(number, metric))
            for number in (round_number, other_round)
        )
        return _find_winner(first, second, mode) is first

    def find_best_round(self, metric: str, mode: str, round_numbers: Iterable[int] | None = None) -> int | None:
        """Return the round that produced the best model of `round_numbers`, or None if none has `metric`.

        Of models that no site scored together, that is the one scored on the most samples.
        """
        numbers = self.index.scored_rounds if round_numbers is None else round_numbers
        unbeaten: list[_Candidate] = []
        for number in sorted({self.origin_rounds[item] for item in numbers}):
            contender = _Candidate(number, self.get_values(number, metric))
            winners = [_find_winner(contender, other, mode) for other in unbeaten]
            if contender.values and all(winner is None or winner is contender for winner in winners):
                unbeaten = [other for other, winner in zip(unbeaten, winners, strict=True) if winner is None]
                unbeaten.append(contender)
        best = max(unbeaten, key=lambda item: sum(count for count, _ in item.values.values()), default=None)
        return None if best is None else best.origin_round

    def _list_site_reports(self, round_number: int) -> dict[Key, list[Report]]:
        """An evaluation overrides `base_model_metrics` by name. The other metrics keep the update's sample count."""
        keys, reports = list(self.index.site_indices), dict[Key, list[Report]]()
        for (site_index, _), row in sorted(self._get_rows(self.origin_rounds[round_number]).items()):
            reports[keys[site_index]] = [
                *(
                    Report(count, {name: value for name, value in metrics.items() if name not in row.report.metrics})
                    for count, metrics in reports.get(keys[site_index], ())
                ),
                row.report,
            ]
        return reports

    def _find_substitutes(self, member_keys: Container[Key], first_round: int) -> dict[Key, list[Report]]:
        """Return each member's last report before `first_round`, or else its first one."""
        index, substitutes = self.index, dict[Key, list[Report]]()
        keys_by_round: dict[int, list[Key]] = {}
        previous_position = bisect.bisect_left(index.scored_rounds, first_round) - 1
        for key, site_index in index.site_indices.items():
            if key in member_keys:
                first, last = index.site_spans[site_index]
                start_round = first if first >= first_round else min(last, index.scored_rounds[previous_position])
                keys_by_round.setdefault(start_round, []).append(key)
        keys: list[Key] = []
        for round_number in reversed(index.scored_rounds):
            if keys := keys + keys_by_round.get(round_number, []):
                reports = self._list_site_reports(round_number)
                substitutes |= {key: reports[key] for key in keys if key in reports}
                keys = [key for key in keys if key not in reports]
        return substitutes

    def _is_scored(self, origin_round: int) -> bool:
        position = bisect.bisect_left(self.index.scored_rounds, origin_round)
        return self.index.scored_rounds[position : position + 1] == [origin_round]

    def _add_evaluations(self, evaluations: Iterable[Evaluation]) -> None:
        get_round = operator.attrgetter("round")
        for round_number, group in itertools.groupby(sorted(evaluations, key=get_round), get_round):
            self.add_reports(round_number, (), group)

    def _get_rows(self, origin_round: int) -> Mapping[tuple[int, bool], _Row]:
        content = self._is_scored(origin_round) and self._rows.get_row(f"scores/{origin_round}")
        return _decode_rows(content) if content else {}

    def _get_site_index(self, key: Key) -> int:
        return self.index.site_indices.setdefault(key, len(self.index.site_indices))


def average_metrics(tables: Iterable[tuple[int, dict[str, float]]]) -> dict[str, float]:
    """Return the weighted mean of each metric in (sample count, metrics) pairs."""
    samples: dict[str, list[tuple[int, float]]] = {}
    for sample_count, metrics in tables:
        for name, value in metrics.items():
            samples.setdefault(sys.intern(name), []).append((sample_count, value))
    return {name: _compute_mean(pairs) for name, pairs in samples.items()}


def _flatten_reports(reports: Mapping[Key, list[Report]]) -> Iterable[Report]:
    return itertools.chain.from_iterable(reports.values())


def _find_winner(first: _Candidate, second: _Candidate, mode: str) -> _Candidate | None:
    """Return None if no site scored both models, or if they are the same one."""
    weights = {key: count + second.values[key][0] for key, (count, _) in first.values.items() if key in second.values}
    if not weights or first.origin_round == second.origin_round:
        return None
    sign = -1 if mode == "max" else 1

    def compute_rank(contender: _Candidate) -> tuple[float, int]:
        mean = _compute_mean([(weight, contender.values[key][1]) for key, weight in weights.items()])
        return sign * mean, contender.origin_round

    return min(first, second, key=compute_rank)


def _compute_mean(pairs: Collection[tuple[int, float]]) -> float:
    total_weight = sum(weight for weight, _ in pairs)
    # Halving keeps the sum finite for values near the float64 maximum.
    return 2 * math.fsum(weight / total_weight / 2 * value for weight, value in pairs)


def _index_rows(rows: Iterable[_Row]) -> dict[tuple[int, bool], _Row]:
    """Key `rows` by site index and by whether they are evaluations. The last row of a key wins."""
    return {(row.site_index, row.sequence is not None): row for row in rows}


@functools.lru_cache(maxsize=_DECODED_MODEL_COUNT)
def _decode_rows(content: bytes) -> Mapping[tuple[int, bool], _Row]:
    return _index_rows(msgspec.msgpack.decode(content, type=list[_Row]))
