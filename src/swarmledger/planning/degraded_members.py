"""Which end is at fault if chunks pass between two members on no route. See `transfer/health.py`.

One such pair cannot tell, so a member is *degraded* only if it is in several. It owns no chunks, and no round waits for
its update, until a chunk or a probe passes again. It still votes.
"""

import collections
from collections.abc import Iterable, Mapping

_MIN_PAIR_COUNT = 2


def find_degraded_members(reports: Mapping[int, Iterable[int]]) -> set[int]:
    """`reports` has the sources that each receiver gets no chunks from. All members are indices."""
    pairs = _list_pairs(reports)
    indices = set()
    while pairs:
        ((index, count),) = collections.Counter(index for pair in sorted(pairs) for index in pair).most_common(1)
        if count < _MIN_PAIR_COUNT:
            break
        indices.add(index)
        pairs = {pair for pair in pairs if index not in pair}
    return indices


def find_slow_ends(reports: Mapping[int, Iterable[int]]) -> set[int]:
    """Return the member that is an end of every slow link in `reports`, if there are several links."""
    pairs = _list_pairs(reports)
    return set.intersection(*({*pair} for pair in pairs)) if len(pairs) >= _MIN_PAIR_COUNT else set()


def _list_pairs(reports: Mapping[int, Iterable[int]]) -> set[tuple[int, int]]:
    return {(min(index, source), max(index, source)) for index, sources in reports.items() for source in sources}
