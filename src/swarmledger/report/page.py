"""A report as one HTML file, without scripts or external resources."""

import decimal
import importlib.resources
import math
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeVar
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

import numpy as np

from swarmledger.report.elements import Content, annotate_text, create_element, create_row, create_table
from swarmledger.report.plots import create_plot
from swarmledger.report.records import FoldCell, Folds, Report, Scope, ScoreCell, ScoreKey
from swarmledger.report.rows import HIDDEN_TEXT

_CONTENT_POLICY = "default-src 'none'; style-src 'unsafe-inline'"
_MISSING_TEXT = "\N{EN DASH}"
_SCOPES: tuple[Scope, ...] = "member", "weighted_mean", "mean", "site_count", "evaluator"
_SUMMARY_LABELS = {"weighted_mean": "Weighted mean", "mean": "Unweighted mean", "site_count": "Sites in the means"}
_CURVE_CAPTIONS = {"merged_model": "merged model", "local_models": "local models"}

CellT = TypeVar("CellT", bound=ScoreKey)


def render_page(report: Report) -> bytes:
    title, style = f"{report.study}, round {report.round}", Element("style")
    style.text = importlib.resources.files("swarmledger.report").joinpath("report.css").read_text()
    head = create_element(
        "head",
        create_element("meta", charset="utf-8"),
        create_element("meta", http_equiv="Content-Security-Policy", content=_CONTENT_POLICY),
        create_element("meta", name="viewport", content="width=device-width"),
        create_element("title", title),
        style,
    )
    body = create_element(
        "body",
        create_element("h1", title),
        create_element("p", f"Study ID {report.study_id}", Element("br"), f"Model hash {report.model_hash}"),
    )
    if report.notes:
        body.append(create_element("ul", *(create_element("li", note) for note in report.notes)))
    for create_section in (_create_scores, _create_folds, _create_roc, _create_curves, _create_sites, _create_sums):
        body.extend(list(create_section(report)))
    body.extend(list(_create_privacy(report)))
    page = create_element("html", head, body, lang="en")
    return b"<!doctype html>\n" + ElementTree.tostring(page, "unicode", method="html").encode() + b"\n"


def _create_heading(title: str, explanation: str) -> tuple[Element, Element]:
    return create_element("h2", title), create_element("p", explanation)


def _create_scores(report: Report) -> Iterator[Element]:
    def format_cell(cell: ScoreCell) -> Content:
        text = str(cell.value) if cell.scope == "site_count" else _format_score(cell.value)
        return annotate_text(text, f"n = {cell.sample_count:,}") if cell.sample_count else text

    if report.scores:
        yield from _create_heading(
            "Models by sites",
            "Each site's score of each model. The means cover the members that scored it, and no evaluator. A site's "
            "weight is its sample count n, or else the size of its training data.",
        )
        yield from _create_matrices(report.scores, format_cell)


def _create_folds(report: Report) -> Iterator[Element]:
    if (folds := report.folds) is not None and folds.scores:
        yield from _create_heading(
            f"Mean over {folds.key}",
            f"The mean ± the sample standard deviation over {len(folds.studies)} studies. It is missing unless each "
            "study has the score.",
        )
        yield from _create_matrices([cell for cell in folds.scores if cell.scope != "pooled"], _format_fold_mean)
        yield _create_fold_table(folds)


def _create_fold_table(folds: Folds) -> Element:
    names = [annotate_text(item.study, "" if item.round is None else f"round {item.round}") for item in folds.studies]
    rows = [
        create_row(
            [
                annotate_text(
                    cell.model, f"{'pooled' if cell.scope == 'pooled' else 'weighted mean of'} {cell.metric}"
                ),
                *map(_format_score, cell.values),
                _format_fold_mean(cell),
            ]
        )
        for cell in folds.scores
        if cell.scope in ("weighted_mean", "pooled")
    ]
    return create_table("Each study", ["Model", *names, "Mean"], rows)


def _format_fold_mean(cell: FoldCell) -> str:
    if cell.scope == "site_count":
        counts = sorted({round(value or 0) for value in cell.values})
        return f"{counts[0]} to {counts[-1]}" if counts[1:] else str(counts[0])
    if cell.mean is None:
        return _MISSING_TEXT
    return f"{_format_score(cell.mean)} ± {_format_score(cell.standard_deviation)}"


def _create_matrices(cells: Sequence[CellT], format_cell: Callable[[CellT], Content]) -> Iterator[Element]:
    """The sites are the rows, because there are usually more of them than models."""
    for metric in sorted({cell.metric for cell in cells}):
        contents: dict[tuple[Scope, str], dict[tuple[str, str], Content]] = {}
        models: dict[tuple[str, str], None] = {}
        for cell in (cell for cell in cells if cell.metric == metric):
            models[cell.model, cell.source] = None
            contents.setdefault((cell.scope, cell.site or ""), {})[cell.model, cell.source] = format_cell(cell)
        rows = []
        for scope, site in sorted(contents, key=lambda key: (_SCOPES.index(key[0]), key[1])):
            label = annotate_text(site, "evaluator") if scope == "evaluator" else _SUMMARY_LABELS.get(scope, site)
            values = (contents[scope, site].get(model, _MISSING_TEXT) for model in models)
            rows.append(create_row([label, *values], "summary" if scope in _SUMMARY_LABELS else scope))
        header = [annotate_text(name, source) if source == "published" else name for name, source in models]
        yield create_table(metric, ["Site", *header], rows)


def _create_roc(report: Report) -> Iterator[Element]:
    if not report.roc_curves:
        return
    yield from _create_heading(
        "Pooled ROC curves",
        "From the sites' added score histograms, under the names that the sites gave them. The interval assumes "
        "independent samples from these sites. Between two points of a curve, each class has no sample or at least "
        f"{max(1, report.min_count)}; the AUC uses all bins.",
    )
    header = ["Name", "Sites", "Positives", "Negatives", "AUC", "95% interval", "Binning error, at most"]
    rows = [
        create_row(
            [
                curve.name,
                *map(_format_total, (len(curve.members), curve.positive_count, curve.negative_count)),
                f"{curve.auc:.3f}",
                f"{curve.lower_bound:.3f} to {curve.upper_bound:.3f}",
                _format_upper_bound(curve.max_binning_error),
            ]
        )
        for curve in report.roc_curves
    ]
    yield create_element("div", create_table("AUC", header, rows))
    for curve in report.roc_curves:
        plot = create_plot(curve.points, "false positive rate", "true positive rate", 300, [(0, 0), (1, 1)])
        yield create_element("figure", create_element("figcaption", curve.name), plot)


def _create_curves(report: Report) -> Iterator[Element]:
    # A metric of one round, such as a test score, is no curve.
    if curves := [curve for curve in report.learning_curves if len(curve.points) > 1]:
        yield from _create_heading(
            "Learning curves",
            "Weighted means over each round's sites, without reverted rounds. At an orange point, a member did not "
            "score the merged model, and counts with its previous score, or else its first. "
            f"The dashed line marks round {report.round}.",
        )
    for curve in curves:
        reference = [(report.round, -math.inf), (report.round, math.inf)]
        caption = create_element("figcaption", annotate_text(curve.metric, _CURVE_CAPTIONS[curve.source]))
        plot = create_plot(curve.points, "round", curve.metric, 170, reference, 1, dict(curve.estimate_counts))
        yield create_element("figure", caption, plot)


def _create_sites(report: Report) -> Iterator[Element]:
    if not report.participation:
        return
    yield from _create_heading(
        "Participation", f"The rounds up to {report.round} that merged updates while the site was a member."
    )
    header = ["Site", "Rounds", "Merged", "Later reverted", "First round", "Last round", "Samples", "Excluded"]
    rows = []
    for site in report.participation:
        counts = site.round_count, site.merged_count, site.reverted_count, site.first_round, site.last_round
        texts = [_MISSING_TEXT if count is None else f"{count:,}" for count in (*counts, site.sample_count)]
        exclusions = ", ".join(f"{reason}: {count:,}" for reason, count in sorted(site.exclusions.items()))
        rows.append(create_row([site.site, *texts, exclusions or _MISSING_TEXT]))
    yield create_table("Updates", header, rows)


def _create_privacy(report: Report) -> Iterator[Element]:
    if (privacy := report.privacy) is not None:
        yield from _create_heading(
            "Differential privacy",
            f"The budget is epsilon = {privacy['epsilon']:g} at delta = {privacy['delta']:g}. Each site's epsilon is "
            "rounded up, and covers all steps that it has declared so far, also those of later and reverted rounds.",
        )
        rows = [create_row([site["member"], _format_upper_bound(site["epsilon"])]) for site in privacy["sites"]]
        yield create_table("Spending", ["Site", "Epsilon"], rows)


def _create_sums(report: Report) -> Iterator[Element]:
    if report.statistics:
        rule = f"Counts below {report.min_count} are hidden, and so are neighboring values from which a total would "
        yield from _create_heading(
            "Pooled statistics", f"{rule}reveal them." if report.min_count else "No count is hidden."
        )
    for statistic in report.statistics:
        yield create_element("h3", statistic.name)
        yield create_element("p", f"The totals of {len(statistic.members)} sites: {', '.join(statistic.members)}")
        for name, values in statistic.sums.items():
            suffix = f", rounded to multiples of {report.min_count}" if name in statistic.rounded_arrays else ""
            yield _create_array_table(name + suffix, values)


def _create_array_table(name: str, values: Any) -> Element:
    """The last axis is the columns."""
    array = np.atleast_1d(np.array(values, object))
    rows = [
        create_row([", ".join(map(str, indices)) or "Total", *map(_format_total, array[indices])])
        for indices in np.ndindex(array.shape[:-1])
    ]
    header = ["Index", *map(str, range(array.shape[-1]))] if isinstance(values, list) else ["", "Value"]
    return create_table(name, header, rows)


def _format_total(value: float | None) -> Content:
    if value is None:
        return create_element("small", HIDDEN_TEXT)
    return f"{value:,}" if isinstance(value, int) else f"{value:,.10g}"


def _format_upper_bound(value: float) -> str:
    with decimal.localcontext(rounding=decimal.ROUND_CEILING):
        return f"{decimal.Decimal(repr(value)):.4f}"


def _format_score(value: float | None) -> str:
    if value is None:
        return _MISSING_TEXT
    return f"{value:.3f}" if value == 0 or 0.01 <= abs(value) < 1e6 else f"{value:.2g}"
