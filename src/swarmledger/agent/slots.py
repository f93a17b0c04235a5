"""Which studies get a site's slots. No I/O.

A study is *viable* if enough of its members would train it for a merge. A member that waits for a slot counts, so
viability depends on no site's choice, and every member computes the same. All sites rank the viable studies in one
order, and a study preempts those after it. So the first viable study has a slot at each of its sites and finishes,
whatever the order of the approvals and whichever sites each study has. Then the next one is first.

Other studies get the remaining slots, and preempt nothing.
"""

from collections.abc import Iterable
from typing import NamedTuple


class SlotRequest(NamedTuple):
    study_name: str
    is_viable: bool
    has_committed_round: bool
    """See `peer.agents.is_in_progress`. Such a study ranks before a new one, which therefore interrupts no training."""
    has_run: bool


def assign_slots(requests: Iterable[SlotRequest], slot_count: int) -> list[str]:
    """Return the names of the studies that should run, in order."""

    def compute_rank(request: SlotRequest) -> tuple[bool, bool, bool, str]:
        must_wait = not (request.is_viable or request.has_run)
        return not request.is_viable, must_wait, not request.has_committed_round, request.study_name

    return [request.study_name for request in sorted(requests, key=compute_rank)[:slot_count]]
