"""How the signed reports of one site on one model combine.

Each metric has the value and the sample count of the newest report that names it, and every evaluation is newer than
every update. The result depends only on the set of reports, so their order and repetitions have no effect.
"""

from collections.abc import Iterable
from typing import NamedTuple

from swarmledger.ledger.entry import Evaluation, UpdateHeader

_UPDATE_SEQUENCE = -1
_TIEBREAKER_BYTES = 8


class Report(NamedTuple):
    """An evaluation, or the `base_model_metrics` of an update. `weight` is a sample count if `is_count_stated`."""

    sequence: int
    tiebreaker: bytes
    weight: int
    is_count_stated: bool
    metrics: dict[str, float]

    @property
    def version(self) -> tuple[int, bytes]:
        return self.sequence, self.tiebreaker

    @property
    def is_evaluation(self) -> bool:
        return self.sequence != _UPDATE_SEQUENCE

    @property
    def sample_count(self) -> int | None:
        return self.weight if self.is_count_stated else None


def create_report(record: Evaluation | UpdateHeader) -> Report:
    if isinstance(record, Evaluation):
        tiebreaker = record.signature[:_TIEBREAKER_BYTES]
        return Report(record.sequence, tiebreaker, record.sample_count, record.is_count_stated, record.metrics)
    count = record.evaluation_sample_count
    tiebreaker = record.round.to_bytes(_TIEBREAKER_BYTES)
    return Report(_UPDATE_SEQUENCE, tiebreaker, count or record.sample_count, bool(count), record.base_model_metrics)


def is_superseded(report: Report, others: Iterable[Report]) -> bool:
    """Return whether each metric of `report` is in a report of `others` that is at least as new."""
    names = {name for other in others if other.version >= report.version for name in other.metrics}
    return names.issuperset(report.metrics)


def compact_reports(reports: Iterable[Report]) -> list[Report]:
    """Return the reports in ascending order, without those that newer ones of the same kind supersede."""
    kept: list[Report] = []
    for report in sorted(reports, key=lambda item: item.version, reverse=True):
        if not is_superseded(report, (other for other in kept if other.is_evaluation == report.is_evaluation)):
            kept.append(report)
    return kept[::-1]


def index_reports(reports: Iterable[Report]) -> dict[str, Report]:
    """Return the report that counts for each metric. `reports` are in ascending order."""
    return {name: report for report in reports for name in report.metrics}


def select_format_2_reports(reports: Iterable[Report]) -> list[Report]:
    """Return the newest update and evaluation of the ascending `reports`: all that ledger format 2 counted."""
    return list({report.is_evaluation: report for report in reports}.values())
