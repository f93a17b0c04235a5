"""What the sites measured on each model, and the one definition of a model's score.

A model is identified by the round that produced it, its origin round. A site is represented by its newest key
(`sites.py`). The evaluators' reports have rows of their own, which only `get_evaluator_scores` reads.
"""

import bisect
import copy
import functools
import itertools
import operator
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple, Protocol, Self

import msgspec

from swarmledger.ledger.checkpoint import Departure
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.ledger.entry import Entry, Evaluation, UpdateHeader
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.members import MemberSet
from swarmledger.ledger.ranking import Candidate, compute_mean, find_best_candidate
from swarmledger.ledger.reports import (
    Report,
    compact_reports,
    create_report,
    get_data_size,
    index_reports,
    is_superseded,
    order_site_reports,
    select_format_2_reports,
)
from swarmledger.ledger.reverts import list_reverted_ranges
from swarmledger.ledger.rows import RowStore
from swarmledger.ledger.signing import Key
from swarmledger.ledger.sites import SiteRegistry

SCORE_TIMEOUT_MERGES = 20
"""How long any score or correction is awaited. That covers an outage of three hours at the default round interval."""
# Holds the models that one entry scores.
_DECODED_MODEL_COUNT = 16

SiteScores = dict[str, Report]
"""For each metric, the report of one site that has its value."""
_SiteValues = dict[Key, tuple[int, float]]
"""The weight and the value of one metric at each site."""


class Score(NamedTuple):
    value: float
    estimate_count: int
    """The number of members that count with their value of another model."""


class MemberHistory(Protocol):
    """The part of a `History` that has the members of each round."""

    membership_rounds: list[int]

    def get_members(self, round_number: int) -> MemberSet: ...


class ScoreIndex(msgspec.Struct):
    """What a `Scoreboard` holds in memory. It grows with rounds plus sites, not with their product."""

    origin_rounds: list[int] = msgspec.field(default_factory=lambda: [0])
    scored_rounds: list[int] = []
    """The ascending origin rounds that have a report."""
    site_indices: dict[Key, int] = {}
    metric_spans: dict[tuple[int, str], tuple[int, int]] = {}
    """For each site index and metric, the first and the last origin round that have a value."""
    metric_names: set[str] = set()
    reverts: dict[int, int] = {}
    """The target of each round that reverts."""
    successor_keys: dict[Key, Key] = {}
    """For each former key whose site has had a later key, the newest one. The oldest former key is first."""
    data_sizes: dict[Key, int] = {}
    """The sample count of each site's newest merged update."""
    first_data_sizes: dict[Key, tuple[int, int]] = {}
    """That of its first one, and the first origin round whose earlier evaluations it weights.

    `keep_best` may have decided on the models before that round, so their weights must not change.
    """
    sites: SiteRegistry = msgspec.field(default_factory=SiteRegistry)
    evaluator_rounds: set[int] = set()
    """The origin rounds that have an evaluator's report."""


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

    def link_keys(self, departures: Mapping[Key, Departure], members: MemberSet, entry: Entry) -> None:
        """Link each site's keys. `departures` and `members` are those after `entry`."""
        index = self.index
        index.sites.add_entry(entry, departures, members)
        index.successor_keys = index.sites.find_successor_keys(departures, members.keys)
        for key, newest_key in reversed(index.successor_keys.items()):
            if key in index.data_sizes:
                index.data_sizes.setdefault(newest_key, index.data_sizes[key])
                index.first_data_sizes.setdefault(newest_key, index.first_data_sizes[key])

    def get_site_key(self, key: Key) -> Key:
        return self.index.successor_keys.get(key, key)

    def add_entry(self, entry: Entry) -> None:
        for update in entry.updates:
            size = self.index.data_sizes[update.signer] = get_data_size(update)
            if update.signer not in self.index.first_data_sizes:
                self.index.first_data_sizes[update.signer] = size, self._find_first_awaited_round()
        self.add_reports(entry.round - 1, [update for update in entry.updates if update.base_model_metrics])
        if revert := find_revert(entry.proposals):
            self.index.reverts[entry.round] = revert.round
        self.origin_rounds.append(entry.round if entry.updates else self.origin_rounds[revert.round if revert else -1])
        self._add_evaluations(entry.list_evaluations())

    def add_reports(self, round_number: int, records: Iterable[UpdateHeader | Evaluation]) -> None:
        """Record evaluations of a round's model, and the scores in updates that were trained from it."""
        origin_round, index, new_reports = self.origin_rounds[round_number], self.index, []
        for record in records:
            if isinstance(record, Evaluation) and record.is_evaluator:
                self._add_evaluator_report(origin_round, record)
            else:
                report = create_report(record, index.data_sizes.get(record.signer, 0))
                new_reports.append((self._get_site_index(record.signer), report))
        if not new_reports:
            return
        row = dict(self._get_row(origin_round))
        positions = itertools.count(1 + max((item.position for items in row.values() for item in items), default=0))
        for site_index, report in new_reports:
            for name in report.metrics:
                first_round, last_round = index.metric_spans.get((site_index, name), (origin_round, origin_round))
                index.metric_spans[site_index, name] = min(first_round, origin_round), max(last_round, origin_round)
            index.metric_names.update(report.metrics)
            stored = report._replace(position=next(positions)) if report.is_unreserved else report
            row[site_index] = compact_reports([*row[site_index], stored]) if site_index in row else [stored]
        self._rows.set_row(f"scores/{origin_round}", msgspec.msgpack.encode(row))
        if not self._is_scored(origin_round):
            bisect.insort(index.scored_rounds, origin_round)

    def copy_with_evaluations(self, evaluations: Iterable[Evaluation]) -> Self:
        """Return a snapshot that also counts `evaluations`, which no entry has recorded yet."""
        snapshot = type(self)(self._rows.create_copy(), self.copy_index())
        snapshot._add_evaluations(item for item in evaluations if item.round < len(self.origin_rounds))
        return snapshot

    def find_reverting_round(self, round_number: int) -> int | None:
        """Return the round that reverted the model of `round_number`, unless the newest model descends from it."""
        origin_round = self.origin_rounds[round_number]
        ranges = list_reverted_ranges(self.index.reverts)
        if not any(origin_round in rounds for rounds in ranges):
            return None
        # A round that restored an undone model is undone by a later revert than that model's origin round.
        return next(rounds.stop for rounds in ranges if round_number in rounds or origin_round in rounds)

    def list_site_reports(self, key: Key, round_number: int) -> list[Report]:
        """Return one site's reports on a committed round's model, the oldest first."""
        return self._get_row(self.origin_rounds[round_number]).get(self.index.site_indices.get(key, -1), [])

    def has_evaluation(self, evaluation: Evaluation) -> bool:
        """Return whether adding `evaluation` of a committed round would change nothing."""
        if evaluation.is_evaluator:
            reports = self._get_evaluator_row(self.origin_rounds[evaluation.round]).get(evaluation.evaluator_name, [])
        else:
            reports = self.list_site_reports(evaluation.signer, evaluation.round)
        return is_superseded(create_report(evaluation), reports)

    def get_evaluator_scores(self, round_number: int) -> dict[str, SiteScores]:
        """Return each evaluator's scores under its name."""
        row = self._get_evaluator_row(self.origin_rounds[round_number])
        return {name: index_reports(reports) for name, reports in row.items()}

    def get_site_scores(self, round_number: int, format_version: int = LEDGER_FORMAT_VERSION) -> dict[Key, SiteScores]:
        """Return each site's scores under its newest key.

        Up to format 3, each key was a site and the last update counted. Format 2 also counted only the last evaluation.
        """
        keys, successors = list(self.index.site_indices), self.index.successor_keys
        reports = {keys[index]: items for index, items in self._get_row(self.origin_rounds[round_number]).items()}
        if not (rules := get_format_rules(format_version)).links_site_keys:
            return {
                key: index_reports(items if rules.combines_evaluations else select_format_2_reports(items))
                for key, items in reports.items()
            }
        site_reports = {key: [items] for key, items in reports.items()}
        for key, newest_key in reversed(successors.items()):
            if key in site_reports:
                site_reports[newest_key] = site_reports.pop(key) + site_reports.get(newest_key, [])
        uses_positions = get_format_rules(format_version).has_site_ids
        return {
            key: index_reports(
                order_site_reports(items, uses_positions=uses_positions) if items[1:] or items[0][1:] else items[0]
            )
            for key, items in site_reports.items()
        }

    def get_values(self, round_number: int, metric: str, format_version: int = LEDGER_FORMAT_VERSION) -> _SiteValues:
        """Return the weight and the value of each site that reported `metric` for a round's model."""
        site_scores = self.get_site_scores(round_number, format_version)
        reports = {key: report for key, scores in site_scores.items() if (report := scores.get(metric))}
        if not get_format_rules(format_version).links_site_keys:
            return {key: (report.signed_weight, report.metrics[metric]) for key, report in reports.items()}
        return self._weigh_reports(reports, metric, round_number)

    def get_metric_values(self, round_number: int) -> dict[str, _SiteValues]:
        """Return the result of `get_values` for each metric of a round's model."""
        reports: dict[str, dict[Key, Report]] = {}
        for key, scores in self.get_site_scores(round_number).items():
            for name, report in scores.items():
                reports.setdefault(sys.intern(name), {})[key] = report
        return {name: self._weigh_reports(items, name, round_number) for name, items in reports.items()}

    def compute_scores(
        self, history: MemberHistory, first_round: int = 0, last_round: int = sys.maxsize
    ) -> dict[int, dict[str, float]]:
        """Return the score of each scored model that a round of the inclusive range produced.

        That is every metric's weighted mean over the sites that scored the model and those of `list_model_sites`. A
        member without a value counts with an estimate: its previous value of that metric, or else its first one. So
        no score is high because a site with difficult data was absent. A reverted model gives no estimate.
        """
        return {
            round_number: {name: score.value for name, score in scores.items()}
            for round_number, scores in self.iterate_scores(history, first_round, last_round)
        }

    def iterate_scores(
        self, history: MemberHistory, first_round: int, last_round: int = sys.maxsize
    ) -> Iterator[tuple[int, dict[str, Score]]]:
        """Yield the results of `compute_scores`, each with the number of its estimates."""
        rounds, membership_index, member_keys = self.index.scored_rounds, -1, []
        estimates = self._find_estimates(first_round)
        for round_number in rounds[bisect.bisect_left(rounds, first_round) : bisect.bisect_right(rounds, last_round)]:
            if (index := bisect.bisect_right(history.membership_rounds, round_number)) != membership_index:
                membership_index, member_keys = index, self.list_model_sites(history, round_number)
            scores = {}
            for name, site_values in self.get_metric_values(round_number).items():
                known_values = estimates.setdefault(name, {})
                pairs = [known_values[key] for key in member_keys if key not in site_values and key in known_values]
                scores[name] = Score(compute_mean([*site_values.values(), *pairs]), len(pairs))
                if self.find_reverting_round(round_number) is None:
                    known_values.update(site_values)
            yield round_number, scores

    def list_model_sites(self, history: MemberHistory, origin_round: int) -> list[Key]:
        """Return the newest key of each member of the round after `origin_round`, which trains from its model."""
        return list(dict.fromkeys(map(self.get_site_key, history.get_members(origin_round + 1).keys)))

    def find_estimated_keys(self, history: MemberHistory, origin_round: int, metric: str) -> set[Key]:
        """Return the members that count with an estimate in a model's result of `compute_scores`."""
        keys = self._find_estimates(origin_round).get(metric, {}).keys() - self.get_values(origin_round, metric).keys()
        return keys.intersection(self.list_model_sites(history, origin_round))

    def find_best_round(self, metric: str, mode: str, round_numbers: Iterable[int] | None = None) -> int | None:
        """Return the origin round of the best model of `round_numbers` that has `metric` and is not reverted."""
        numbers = self.index.scored_rounds if round_numbers is None else round_numbers
        origin_rounds = sorted({self.origin_rounds[item] for item in numbers})
        rounds = [number for number in origin_rounds if self.find_reverting_round(number) is None]
        best = find_best_candidate(lambda: (Candidate(item, self.get_values(item, metric)) for item in rounds), mode)
        return None if best is None else best.origin_round

    def _weigh_reports(self, reports: Mapping[Key, Report], metric: str, round_number: int) -> _SiteValues:
        weights = fill_weights(
            item.weight or self._get_first_data_size(key, round_number) for key, item in reports.items()
        )
        return {
            key: (weight, item.metrics[metric]) for (key, item), weight in zip(reports.items(), weights, strict=True)
        }

    def _get_first_data_size(self, key: Key, round_number: int) -> int:
        size, first_round = self.index.first_data_sizes.get(key, (0, 0))
        return size if self.origin_rounds[round_number] >= first_round else 0

    def _find_first_awaited_round(self) -> int:
        """Return the oldest origin round that fewer than `SCORE_TIMEOUT_MERGES` merges follow."""
        rounds = (number for number in reversed(range(len(self.origin_rounds))) if self.origin_rounds[number] == number)
        return min(itertools.islice(rounds, SCORE_TIMEOUT_MERGES))

    def _find_estimates(self, first_round: int) -> dict[str, _SiteValues]:
        """Return each site's last value of each metric before `first_round`, or else its first one."""
        index, site_keys = self.index, list(self.index.site_indices)
        position = bisect.bisect_left(index.scored_rounds, first_round)
        spans: dict[tuple[Key, str], tuple[int, ...]] = {}
        for (site_index, name), span in index.metric_spans.items():
            key = self.get_site_key(site_keys[site_index])
            spans[key, name] = spans.get((key, name), ()) + span
        earlier_rounds, later_rounds = index.scored_rounds[:position], index.scored_rounds[position:]
        estimates: dict[str, _SiteValues] = {}
        start_rounds = {
            series: min(max(bounds), earlier_rounds[-1])
            for series, bounds in spans.items()
            if min(bounds) < first_round
        }
        self._collect_estimates(reversed(earlier_rounds), start_rounds, estimates)
        start_rounds = {
            (key, name): max(min(bounds), later_rounds[0])
            for (key, name), bounds in spans.items()
            if max(bounds) >= first_round and key not in estimates.get(name, {})
        }
        self._collect_estimates(later_rounds, start_rounds, estimates)
        return estimates

    def _collect_estimates(
        self, rounds: Iterable[int], start_rounds: Mapping[tuple[Key, str], int], estimates: dict[str, _SiteValues]
    ) -> None:
        """Add each site's and metric's first value in `rounds` from its start round on, skipping reverted models."""
        series_by_round: dict[int, list[tuple[Key, str]]] = {}
        for series, start_round in start_rounds.items():
            series_by_round.setdefault(start_round, []).append(series)
        missing_series: list[tuple[Key, str]] = []
        for round_number in rounds:
            missing_series += series_by_round.get(round_number, [])
            if missing_series and self.find_reverting_round(round_number) is None:
                values = self.get_metric_values(round_number)
                for key, name in missing_series:
                    if pair := values.get(name, {}).get(key):
                        estimates.setdefault(name, {})[key] = pair
                missing_series = [(key, name) for key, name in missing_series if key not in estimates.get(name, {})]

    def _is_scored(self, origin_round: int) -> bool:
        position = bisect.bisect_left(self.index.scored_rounds, origin_round)
        return self.index.scored_rounds[position : position + 1] == [origin_round]

    def _add_evaluations(self, evaluations: Iterable[Evaluation]) -> None:
        get_round = operator.attrgetter("round")
        for round_number, group in itertools.groupby(sorted(evaluations, key=get_round), get_round):
            self.add_reports(round_number, group)

    def _get_row(self, origin_round: int) -> Mapping[int, list[Report]]:
        """Return the ascending reports of each site index."""
        content = self._is_scored(origin_round) and self._rows.get_row(f"scores/{origin_round}")
        return _decode_row(content) if content else {}

    def _add_evaluator_report(self, origin_round: int, evaluation: Evaluation) -> None:
        row, name = self._get_evaluator_row(origin_round), evaluation.evaluator_name
        row[name] = compact_reports([*row.get(name, ()), create_report(evaluation)])
        self._rows.set_row(f"evaluator-scores/{origin_round}", msgspec.msgpack.encode(row))
        self.index.evaluator_rounds.add(origin_round)

    def _get_evaluator_row(self, origin_round: int) -> dict[str, list[Report]]:
        content = origin_round in self.index.evaluator_rounds and self._rows.get_row(f"evaluator-scores/{origin_round}")
        return msgspec.msgpack.decode(content, type=dict[str, list[Report]]) if content else {}

    def _get_site_index(self, key: Key) -> int:
        return self.index.site_indices.setdefault(key, len(self.index.site_indices))


def fill_weights(weights: Iterable[int]) -> list[int]:
    """A site that has neither stated a count nor merged an update has the weight 0, and gets the others' mean."""
    weights = list(weights)
    known_weights = list(filter(None, weights)) or [1]
    mean_weight = sum(known_weights) // len(known_weights)
    return [weight or mean_weight for weight in weights]


def average_metrics(tables: Iterable[tuple[int, dict[str, float]]]) -> dict[str, float]:
    """Return the weighted mean of each metric in (weight, metrics) pairs."""
    samples: dict[str, list[tuple[int, float]]] = {}
    for weight, metrics in tables:
        for name, value in metrics.items():
            samples.setdefault(sys.intern(name), []).append((weight, value))
    return {name: compute_mean(pairs) for name, pairs in samples.items()}


@functools.lru_cache(maxsize=_DECODED_MODEL_COUNT)
def _decode_row(content: bytes) -> Mapping[int, list[Report]]:
    return msgspec.msgpack.decode(content, type=dict[int, list[Report]])
