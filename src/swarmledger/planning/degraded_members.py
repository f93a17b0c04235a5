"""Which end is at fault if chunks pass between two members on no route. See `transfer/health.py`.

One such pair cannot tell, so a member is *degraded* only if it is in several. It owns no chunks, and no round waits for
its update, until a chunk or a probe passes again. It still votes.
"""

import collections
from collections.abc import Iterable, Mapping

_MIN_PAIR_COUNT = 2


def find_degraded_members(
    reports: Mapping[int, Iterable[int]], withholding_reports: Mapping[int, Iterable[int]] = {}
) -> set[int]:
    """`reports` has the sources that each receiver gets no chunks from. All members are indices.

    Those in `withholding_reports` have passed the receiver's probes, so such a pair counts only against its source.
    Protocol 7 does not report them, so a tie also goes against the member that most receivers report.
    """
    source_counts = collections.Counter(source for sources in reports.values() for source in sources)
    suspects: dict[tuple[int, int], set[int]] = {}
    for index, sources in reports.items():
        withholding_sources = set(withholding_reports.get(index, ()))
        for source in sources:
            ends = {source} if source in withholding_sources else {index, source}
            suspects.setdefault((min(index, source), max(index, source)), set()).update(ends)
    indices = set()
    while suspects:
        counts = collections.Counter(index for pair in sorted(suspects) for index in sorted(suspects[pair]))
        index = max(counts, key=lambda index: (counts[index], source_counts[index]))
        if counts[index] < _MIN_PAIR_COUNT:
            break
        indices.add(index)
        suspects = {pair: ends for pair, ends in suspects.items() if index not in pair}
    return indices


def find_slow_ends(reports: Mapping[int, Iterable[int]]) -> set[int]:
    """Return the member that is an end of every slow link in `reports`, if there are several links."""
    pairs = _list_pairs(reports)
    return set.intersection(*({*pair} for pair in pairs)) if len(pairs) >= _MIN_PAIR_COUNT else set()


def _list_pairs(reports: Mapping[int, Iterable[int]]) -> set[tuple[int, int]]:
    return {(min(index, source), max(index, source)) for index, sources in reports.items() for source in sources}
