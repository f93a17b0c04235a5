"""The matrix of models by sites. A mean covers exactly the members' scores that the matrix shows."""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Literal

from swarmledger.ledger.commands.published_models import describe_published_model
from swarmledger.ledger.ranking import compute_mean
from swarmledger.ledger.scores import Scoreboard, fill_weights
from swarmledger.ledger.signing import Key
from swarmledger.ledger.views import describe_evaluator_scores
from swarmledger.report.records import SWARM_MODEL_NAME, ScoreCell
from swarmledger.site.published_scores import read_published_models
from swarmledger.site.reader import SiteReader
from swarmledger.site.site_names import SiteNames

_SiteScore = tuple[float, int | None, int]
"""The value, the stated sample count, and the weight, which is 0 if it is unknown."""


def collect_score_cells(reader: SiteReader, round_number: int) -> list[ScoreCell]:
    scoreboard, names = reader.create_scoreboard(), SiteNames(reader.history)
    cells = list(_iterate_cells(SWARM_MODEL_NAME, "round", _collect_round_scores(scoreboard, names, round_number)))
    cells += _iterate_evaluator_cells(SWARM_MODEL_NAME, "round", describe_evaluator_scores(scoreboard, round_number))
    for model in read_published_models(reader):
        description = describe_published_model(model)
        scores: dict[str, dict[str, _SiteScore]] = {}
        # A renamed site's score under its newer name overrides the other.
        for item in sorted(description["evaluations"], key=lambda item: names.get_last_round(item["member"])):
            key = scoreboard.get_site_key(names.get_last_key(item["member"]))
            for metric, value, count in _list_metrics(item):
                weight = count or scoreboard.index.data_sizes.get(key, 0)
                scores.setdefault(metric, {})[names.get_label(key)] = value, count, weight
        cells += _iterate_cells(model.name, "published", scores)
        cells += _iterate_evaluator_cells(model.name, "published", description.get("evaluator_scores", []))
    return cells


def _collect_round_scores(
    scoreboard: Scoreboard, names: SiteNames, round_number: int
) -> dict[str, dict[str, _SiteScore]]:
    reports = scoreboard.get_site_scores(round_number)

    def create_score(key: Key, metric: str, weight: int, value: float) -> _SiteScore:
        return value, reports[key][metric].sample_count, weight

    return {
        metric: {names.get_label(key): create_score(key, metric, *pair) for key, pair in pairs.items()}
        for metric, pairs in scoreboard.get_metric_values(round_number).items()
    }


def _list_metrics(evaluation: Mapping[str, Any]) -> Sequence[tuple[str, float, int | None]]:
    counts = evaluation.get("sample_counts", {})
    return [
        (name, value, counts.get(name, evaluation["sample_count"])) for name, value in evaluation["metrics"].items()
    ]


def _iterate_evaluator_cells(
    model: str, source: Literal["round", "published"], evaluations: Sequence[Mapping[str, Any]]
) -> Iterator[ScoreCell]:
    for item in evaluations:
        for metric, value, count in _list_metrics(item):
            yield ScoreCell(model, source, metric, "evaluator", item["member"], value=value, sample_count=count)


def _iterate_cells(
    model: str, source: Literal["round", "published"], scores: Mapping[str, Mapping[str, _SiteScore]]
) -> Iterator[ScoreCell]:
    for metric, site_scores in sorted(scores.items()):
        for site, (value, count, _) in sorted(site_scores.items()):
            yield ScoreCell(model, source, metric, "member", site, value=value, sample_count=count)
        values, _, weights = zip(*site_scores.values(), strict=True)
        pairs = list(zip(fill_weights(weights), values, strict=True))
        yield ScoreCell(model, source, metric, "weighted_mean", value=compute_mean(pairs))
        yield ScoreCell(model, source, metric, "mean", value=compute_mean([(1, value) for value in values]))
        yield ScoreCell(model, source, metric, "site_count", value=len(values))
