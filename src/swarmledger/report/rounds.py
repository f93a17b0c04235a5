"""What a report takes from all rounds: the learning curves, and each site's participation."""

import functools
from collections.abc import Iterable, Mapping
from typing import Literal

from swarmledger.ledger.reports import get_data_size
from swarmledger.ledger.reverts import list_reverted_ranges
from swarmledger.ledger.scores import Score, average_metrics
from swarmledger.report.records import LearningCurve, Participation
from swarmledger.site.reader import SiteReader
from swarmledger.site.site_names import SiteNames


def summarize_rounds(reader: SiteReader, model_round: int) -> tuple[list[LearningCurve], list[Participation]]:
    """The curves cover the whole study without its reverted rounds, and the participation ends with `model_round`."""
    history, scoreboard = reader.history, reader.create_scoreboard()
    get_label = functools.cache(SiteNames(history).get_label)
    reverts = {number: target for number, target in scoreboard.index.reverts.items() if number <= model_round}
    reverted_ranges = list_reverted_ranges(reverts)
    sites: dict[str, Participation] = {}
    local_metrics: dict[int, dict[str, Score]] = {}
    for committed in reader.iterate_entries():
        entry = committed.entry
        if entry.updates:
            means = average_metrics((get_data_size(item), item.metrics) for item in entry.updates)
            local_metrics[entry.round] = {name: Score(mean, 0) for name, mean in means.items()}
        if entry.round > model_round:
            continue
        if not sites or entry.round - 1 in history.membership_rounds:
            labels = list(map(get_label, history.get_members(entry.round).keys))
            sites |= {label: Participation(label) for label in labels if label not in sites}
        is_reverted = any(entry.round in rounds for rounds in reverted_ranges)
        for update in entry.updates:
            site = sites[get_label(update.signer)]
            site.round_count += 1
            site.merged_count += 1
            site.reverted_count += is_reverted
            site.first_round, site.last_round = site.first_round or entry.round, entry.round
            site.sample_count = get_data_size(update)
        for index, reason in entry.excluded if entry.updates else ():
            site = sites[labels[index]]
            site.round_count += 1
            site.exclusions[reason.name.lower()] = site.exclusions.get(reason.name.lower(), 0) + 1
    merged_metrics = dict(scoreboard.iterate_scores(history, 0))
    kept_rounds = [number for number in range(history.state.round + 1) if not scoreboard.find_reverting_round(number)]
    curves = _create_curves("merged_model", merged_metrics, kept_rounds)
    curves += _create_curves("local_models", local_metrics, kept_rounds)
    return curves, [sites[label] for label in sorted(sites)]


def _create_curves(
    source: Literal["merged_model", "local_models"], metrics: Mapping[int, Mapping[str, Score]], rounds: Iterable[int]
) -> list[LearningCurve]:
    points: dict[str, list[tuple[int, float]]] = {}
    estimate_counts: dict[str, list[tuple[int, int]]] = {}
    for round_number in rounds:
        for name, (value, estimate_count) in metrics.get(round_number, {}).items():
            points.setdefault(name, []).append((round_number, value))
            if estimate_count:
                estimate_counts.setdefault(name, []).append((round_number, estimate_count))
    return [LearningCurve(source, name, points[name], estimate_counts.get(name, [])) for name in sorted(points)]
