"""How the signed reports of one site on one model combine.

Each metric has the value and the sample count of the newest evaluation that names it, or else of the first update.
A later update from the same model follows a revert, and may have scored it with the local tensors of undone rounds.
The result depends only on the set of reports, so their order and repetitions have no effect.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from swarmledger.ledger.entry import Evaluation, UpdateHeader

FIRST_RESERVED_SEQUENCE = 2**42
"""Release 0.3.0 used the wall clock's milliseconds. Higher sequence numbers also order the records of a site's keys."""
_UPDATE_SEQUENCE = -1
_TIEBREAKER_BYTES = 8


class Report(NamedTuple):
    """An evaluation, or the `base_model_metrics` of an update.

    `weight` is the score's sample count if `is_count_stated`, and else the size of the site's data, or 0 if that is
    unknown. `signed_weight` is what ledger formats 2 and 3 used in its place.
    """

    sequence: int
    tiebreaker: bytes
    weight: int
    is_count_stated: bool
    metrics: dict[str, float]
    signed_weight: int
    position: int = 0
    """The order in which the ledger recorded one model's evaluations of release 0.3.0."""

    @property
    def version(self) -> tuple[int, bytes]:
        return self.sequence, self.tiebreaker

    @property
    def is_evaluation(self) -> bool:
        return self.sequence != _UPDATE_SEQUENCE

    @property
    def is_unreserved(self) -> bool:
        return self.is_evaluation and self.sequence < FIRST_RESERVED_SEQUENCE

    @property
    def sample_count(self) -> int | None:
        return self.weight if self.is_count_stated else None


def get_data_size(update: UpdateHeader) -> int:
    """Return the trainer's sample count, without the factor of a reweighted secure round."""
    return update.reported_sample_count or update.sample_count


def create_report(record: Evaluation | UpdateHeader, data_size: int = 0) -> Report:
    """`data_size` is the weight of an evaluation that states no count."""
    if isinstance(record, Evaluation):
        tiebreaker = record.signature[:_TIEBREAKER_BYTES]
        weight = record.sample_count if record.is_count_stated else data_size
        return Report(record.sequence, tiebreaker, weight, record.is_count_stated, record.metrics, record.sample_count)
    count = record.evaluation_sample_count
    tiebreaker = record.round.to_bytes(_TIEBREAKER_BYTES)
    weight, signed_weight = count or get_data_size(record), count or record.sample_count
    return Report(_UPDATE_SEQUENCE, tiebreaker, weight, bool(count), record.base_model_metrics, signed_weight)


def is_superseded(report: Report, others: Iterable[Report]) -> bool:
    """Return whether each metric of `report` is in a report of `others` that is at least as new."""
    names = {name for other in others if other.version >= report.version for name in other.metrics}
    return names.issuperset(report.metrics)


def compact_reports(reports: Iterable[Report]) -> list[Report]:
    """Return the reports in ascending order, without the evaluations that newer ones supersede."""
    kept: list[Report] = []
    for report in sorted(reports, key=lambda item: item.version, reverse=True):
        if not (report.is_evaluation and is_superseded(report, kept)):
            kept.append(report)
    return kept[::-1]


def order_site_reports(reports_by_key: Iterable[Sequence[Report]], *, uses_positions: bool) -> list[Report]:
    """Merge the ascending reports of each key of a site, the oldest key first, into the order of `index_reports`.

    Two keys' sequence numbers of release 0.3.0 are unrelated. Their positions order them, or else the keys do.
    """
    updates, evaluations = [], []
    for reports in reports_by_key:
        position = 0
        for report in reports:
            position = max(position, report.position) if uses_positions else 0
            if report.is_evaluation:
                evaluations.append((max(report.sequence, FIRST_RESERVED_SEQUENCE), position, report))
            else:
                updates.append(report)
    updates.sort(key=lambda item: item.version, reverse=True)
    return [*updates, *(report for _, _, report in sorted(evaluations, key=lambda item: item[:2]))]


def index_reports(reports: Iterable[Report]) -> dict[str, Report]:
    """Return the report that counts for each metric. A later one of `reports` overrides an earlier one."""
    return {name: report for report in reports for name in report.metrics}


def select_format_2_reports(reports: Iterable[Report]) -> list[Report]:
    """Return the newest update and evaluation of the ascending `reports`: all that ledger format 2 counted."""
    return list({report.is_evaluation: report for report in reports}.values())
