"""Which members delay a merge, judged from the members' progress reports. Members are indices here."""

import collections
import heapq
import statistics
from collections.abc import Collection, Iterable, Mapping

from swarmledger import tuning
from swarmledger.protocol.reports import MergeProgress, Progress


def predict_delays(sites: Mapping[int, Progress | None]) -> dict[int, float]:
    """Return the remaining seconds of the uploads that have hardly begun, once most others have ended.

    Such a site's uplink cannot also carry merged chunks. While most links are busy, a move costs more than it saves.
    """
    progresses = {index: progress for index, progress in sites.items() if progress}
    busy_count = sum(item.upload_remaining_fraction > tuning.ENDED_UPLOAD_FRACTION for item in progresses.values())
    if 2 * busy_count >= len(progresses):
        return {}
    return {
        index: item.upload_seconds_left
        for index, item in progresses.items()
        if 100 * item.upload_remaining_fraction > tuning.LAGGING_PERCENT
    }


def project_owner_delays(missing_percents: Mapping[int, int], gather_seconds: float) -> dict[int, float]:
    """Return how long after the median owner the slowest ones will have delivered, even at the median pace.

    The result is empty until the median owner has nearly finished, because a late move repeats the fewest uploads.
    """
    median_percent = statistics.median_low(missing_percents.values() or [100])
    if median_percent > tuning.NEARLY_GATHERED_PERCENT:
        return {}
    slowest = heapq.nlargest(tuning.MAX_LATE_MOVE_COUNT, missing_percents, key=missing_percents.__getitem__)
    lags = {index: missing_percents[index] - median_percent for index in slowest}
    return {index: gather_seconds * lag / 100 for index, lag in lags.items() if lag >= tuning.MIN_OWNER_LAG_PERCENT}


def find_awaited_sources(reports: Iterable[Mapping[int, int]], min_percent: int = 0) -> dict[int, bool]:
    """Return whether most receivers lack more than `min_percent` of each source. `reports` are of one stage."""
    return {source: percent > min_percent for source, percent in compute_missing_percents(reports).items()}


def compute_missing_percents(reports: Iterable[Mapping[int, int]]) -> dict[int, int]:
    """Return what the median receiver lacks of each source."""
    percents = collections.defaultdict(list)
    for report in reports:
        for source, percent in report.items():
            percents[source].append(percent)
    return {source: statistics.median_low(values) for source, values in percents.items()}


def find_lagging_sources(reports: Iterable[Mapping[int, int]], min_percent: int = 0) -> list[int]:
    """Return the awaited sources of one stage, unless they are most of several: then none is slower than the rest."""
    awaited = find_awaited_sources(reports, min_percent)
    return sorted(filter(awaited.get, awaited)) if _is_minority(awaited.values()) else []


def find_bottlenecks(reports: Iterable[MergeProgress]) -> list[int]:
    """Return the lagging sources of the first stage that has any. A later stage's may only be waiting for them."""
    reports = list(filter(_is_receiving, reports))
    return (
        find_lagging_sources(report.inputs for report in reports)
        or find_lagging_sources((report.partial_sums for report in reports), tuning.LAGGING_PERCENT)
        or find_lagging_sources((report.merged_chunks for report in reports), tuning.LAGGING_PERCENT)
    )


def count_waiting_receivers(reports: Iterable[MergeProgress]) -> collections.Counter[int]:
    """Return how many members lack a partial sum or a merged chunk of each owner."""
    counts: collections.Counter[int] = collections.Counter()
    for report in reports:
        counts.update({i for stage in (report.partial_sums, report.merged_chunks) for i in stage if stage[i]})
    return counts


def _is_receiving(report: MergeProgress) -> bool:
    """A member that lacks most of its sources in every stage is slow itself, or the merge has just begun."""
    stages = report.inputs, report.partial_sums, report.merged_chunks
    sources = {source for stage in stages for source in stage}
    least_percents = (min(stage.get(source, 100) for stage in stages) for source in sources)
    return _is_minority([percent > tuning.LAGGING_PERCENT for percent in least_percents])


def _is_minority(flags: Collection[bool]) -> bool:
    return len(flags) == 1 or 2 * sum(flags) <= len(flags)
