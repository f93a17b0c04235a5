"""The rule for hedged requests, which keeps every step of a catch-up independent of one peer and of timeouts.

A request that any of several peers can answer goes to one of them. While no reply arrives, it also goes to further
peers, and the first valid reply counts. Entries, checkpoints, the latest round, manifests and chunks all use this rule.
"""

import math
from collections.abc import Collection


def compute_hedge_time(start_times: Collection[float], expected_seconds: float) -> float:
    """Return when to ask another peer, given the `start_times` of the unanswered requests.

    `expected_seconds` is the time that a healthy peer needs for the reply. Each unanswered request doubles the delay,
    so that a slow link of the requester causes few duplicates.
    """
    if not start_times:
        return -math.inf
    return max(start_times) + math.ldexp(expected_seconds, len(start_times))
