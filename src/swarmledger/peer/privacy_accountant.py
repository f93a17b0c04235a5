"""Epsilon by the Rényi accountant of Google's `dp_accounting`, for one record added or removed.

The library imports SciPy, so only the first reservation imports it. Call these functions in a worker thread.
"""

import bisect
import functools
import logging
import math
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.errors import RequestError
from swarmledger.ledger.commands.privacy import MAX_MECHANISM_COUNT
from swarmledger.ledger.commands.privacy_records import NoisySteps

_EPSILON_SCALE = 10**6
"""Epsilon is rounded up to six decimals."""


def compute_epsilon(totals: Iterable[NoisySteps], delta: float) -> float:
    library = _import_library()
    orders = library.rdp.RdpAccountant().orders
    divergences = sum((item.step_count * _compute_divergences(*item.mechanism) for item in totals), 0 * orders)
    epsilon = float(library.rdp.compute_epsilon(orders, divergences, delta)[0])
    return math.ceil(epsilon * _EPSILON_SCALE) / _EPSILON_SCALE if math.isfinite(epsilon) else math.inf


def find_max_step_count(get_epsilon: Callable[[int], float], step_counts: range, max_epsilon: float) -> int:
    """Return the largest of `step_counts` within `max_epsilon`, or the number before them if there is none."""
    if get_epsilon(step_counts[-1]) <= max_epsilon:
        return step_counts[-1]
    return step_counts.start - 1 + bisect.bisect_right(step_counts, max_epsilon, key=get_epsilon)


@functools.lru_cache(maxsize=4 * MAX_MECHANISM_COUNT)
def _compute_divergences(noise_multiplier: float, sampling_rate: float) -> NDArray[np.float64]:
    """Return one step's Rényi divergence for each order."""
    library = _import_library()
    accountant = library.rdp.RdpAccountant()
    accountant.compose(library.PoissonSampledDpEvent(sampling_rate, library.GaussianDpEvent(noise_multiplier)))
    # For a divergence of NaN, the library would report an epsilon of 0.
    return np.where(np.isnan(accountant.rdp), np.inf, accountant.rdp)


@functools.cache
def _import_library() -> Any:
    try:
        import dp_accounting
    except ImportError as error:
        raise RequestError(
            "requirement_unmet",
            f"a study with [privacy] needs the accountant at this site's peer ({error}); "
            "run `pip install 'swarmledger[privacy]'` in the peer's environment",
        ) from error
    # It warns about each order that it omits, which only makes the bound less tight.
    logging.getLogger("absl").setLevel(logging.ERROR)
    return dp_accounting
