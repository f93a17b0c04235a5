"""The one definition of the better model.

Sites have data of different difficulty, so two models are only ever compared on the sites that scored both.
Whether one model outranks another depends on no third one. So a model that `keep_best` has pruned stays outranked, and
`find_best_candidate` never returns it, unless a score of those two changes. The rules are a part of the ledger format.
"""

import math
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from swarmledger.ledger.signing import Key


class Candidate(NamedTuple):
    """A model, with the weight and the value of each site that reported one metric for it."""

    origin_round: int
    values: Mapping[Key, tuple[int, float]]


def compute_precedence(candidate: Candidate, mode: str) -> tuple[int, float, int]:
    """Return the sort key of a scored model: its site count, its mean over those sites, and its age."""
    mean = compute_mean(candidate.values.values())
    return len(candidate.values), mean if mode == "max" else -mean, -candidate.origin_round


def is_outranked(candidate: Candidate, rival: Candidate, mode: str) -> bool:
    """Return whether `rival` is better on the common sites and has the higher precedence.

    The comparison on common sites alone has cycles. The precedence is a total order, so this relation has none.
    """
    return (
        len(rival.values) >= len(candidate.values)
        and find_winner(candidate, rival, mode) is rival
        and compute_precedence(rival, mode) > compute_precedence(candidate, mode)
    )


def find_best_candidate(iterate_candidates: Callable[[], Iterable[Candidate]], mode: str) -> Candidate | None:
    """Return the best of the models that no model outranks. The order of the candidates has no effect.

    They are iterated twice, so that a long study's scores need not be in memory at once.
    """
    finalists: list[Candidate] = []
    for candidate in iterate_candidates():
        if candidate.values and not any(is_outranked(candidate, other, mode) for other in finalists):
            finalists = [*(other for other in finalists if not is_outranked(other, candidate, mode)), candidate]
    # The relation is not transitive, so a discarded candidate can outrank a finalist.
    for candidate in iterate_candidates() if len(finalists) > 1 else ():
        finalists = [other for other in finalists if not is_outranked(other, candidate, mode)]
    # Of two finalists, the one with the lower precedence wins on any common sites, so these comparisons have no cycle.
    winners = [item for item in finalists if all(find_winner(item, other, mode) is not other for other in finalists)]
    return max(winners, key=lambda item: (_sum_weights(item), compute_precedence(item, mode)), default=None)


def find_winner(first: Candidate, second: Candidate, mode: str) -> Candidate | None:
    """Return None if no site scored both models, or if they are the same one. The earlier model wins a tie."""
    if first.origin_round == second.origin_round or (means := compute_common_means(first, second)) is None:
        return None
    sign = -1 if mode == "max" else 1
    return first if (sign * means[0], first.origin_round) < (sign * means[1], second.origin_round) else second


def compute_common_means(first: Candidate, second: Candidate) -> tuple[float, float] | None:
    """Return both models' means over the sites that scored both, with the same weights."""
    first_pairs, second_pairs = [], []
    for key, (weight, value) in first.values.items():
        if other := second.values.get(key):
            first_pairs.append((weight + other[0], value))
            second_pairs.append((weight + other[0], other[1]))
    return (compute_mean(first_pairs), compute_mean(second_pairs)) if first_pairs else None


def compute_mean(pairs: Collection[tuple[int, float]]) -> float:
    """Return the weighted mean of (weight, value) pairs."""
    total_weight = sum([weight for weight, _ in pairs])
    # Halving keeps the sum finite for values near the float64 maximum.
    return 2 * math.fsum([weight / total_weight / 2 * value for weight, value in pairs])


def _sum_weights(candidate: Candidate) -> int:
    return sum(weight for weight, _ in candidate.values.values())
