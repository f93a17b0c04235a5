"""A report as one table with one value per row, which a pivot table or a data frame can reshape."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from swarmledger.report.records import Folds, Report

HIDDEN_TEXT = "hidden"


class Row(NamedTuple):
    section: str
    model: str | None = None
    source: str | None = None
    site: str | None = None
    name: str | None = None
    field: str | None = None
    position: str | int | None = None
    value: object = None


def iterate_rows(report: Report) -> Iterator[Row]:
    for field in ("study", "study_id", "round", "model_hash", "min_count"):
        yield Row("report", field=field, value=getattr(report, field))
    yield from (Row("report", field="note", value=note) for note in report.notes)
    for cell in report.scores:
        yield Row("score", cell.model, cell.source, cell.site, cell.metric, cell.scope, value=cell.value)
        if cell.sample_count is not None:
            yield Row(
                "sample_count", cell.model, cell.source, cell.site, cell.metric, cell.scope, None, cell.sample_count
            )
    if report.folds is not None:
        yield from _iterate_fold_rows(report.folds)
    for curve in report.roc_curves:
        for field, value in msgspec.structs.asdict(curve).items():
            if isinstance(value, int | float):
                yield Row("roc", curve.name, field=field, value=value)
        yield from (Row("roc", curve.name, site=site, field="contributor") for site in curve.members)
        for index, point in enumerate(curve.points):
            for field, value in zip(("false_positive_rate", "true_positive_rate"), point, strict=True):
                yield Row("roc_point", curve.name, field=field, position=index, value=value)
    for item in report.learning_curves:
        for number, value in item.points:
            yield Row("learning_curve", source=item.source, name=item.metric, position=number, value=value)
        for number, count in item.estimate_counts:
            yield Row("estimate_count", source=item.source, name=item.metric, position=number, value=count)
    for site in report.participation:
        for field, value in msgspec.structs.asdict(site).items():
            if isinstance(value, int | float):
                yield Row("participation", site=site.site, field=field, value=value)
        for reason, count in site.exclusions.items():
            yield Row("exclusion", site=site.site, field=reason, value=count)
    if (privacy := report.privacy) is not None:
        yield from (Row("privacy_budget", field=field, value=privacy[field]) for field in ("epsilon", "delta"))
        yield from (
            Row("privacy", site=item["member"], field="epsilon", value=item["epsilon"]) for item in privacy["sites"]
        )
    for table in report.statistics:
        yield from (Row("contributor", site=site, name=table.name) for site in table.members)
        for field, values in table.sums.items():
            if field in table.rounded_arrays:
                yield Row("rounding", name=table.name, field=field, value=report.min_count)
            for indices, total in np.ndenumerate(np.array(values, object)):
                position, value = " ".join(map(str, indices)), HIDDEN_TEXT if total is None else total
                yield Row("statistic", name=table.name, field=field, position=position, value=value)


def _iterate_fold_rows(folds: Folds) -> Iterator[Row]:
    yield from (
        Row("fold", name=folds.key, field="round", position=item.study, value=item.round) for item in folds.studies
    )
    for cell in folds.scores:
        columns = cell.model, cell.source, cell.site, cell.metric, cell.scope
        for fold, value in zip(folds.studies, cell.values, strict=True):
            yield Row("fold_score", *columns, fold.study, value)
        yield Row("fold_mean", *columns, value=cell.mean)
        yield Row("fold_standard_deviation", *columns, value=cell.standard_deviation)
