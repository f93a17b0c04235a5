"""The one definition of the better model.

Sites have data of different difficulty, so two models are only ever compared on the sites that scored both.
"""

import math
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from swarmledger.ledger.signing import Key


class Candidate(NamedTuple):
    """A model, with the weight and the value of each site that reported one metric for it."""

    origin_round: int
    values: Mapping[Key, tuple[int, float]]


class Ranking:
    """How many of the other candidates beat each one, by model hash. A change takes one comparison per candidate."""

    def __init__(self, mode: str) -> None:
        self.mode = mode
        self.candidates: dict[bytes, Candidate] = {}
        self.defeat_counts: dict[bytes, int] = {}

    def set_candidate(self, model_hash: bytes, candidate: Candidate) -> None:
        if self.candidates.get(model_hash) != candidate:
            self.discard_candidate(model_hash)
            self.defeat_counts[model_hash] = self._count_defeats(candidate, 1)
            self.candidates[model_hash] = candidate

    def discard_candidate(self, model_hash: bytes) -> None:
        if candidate := self.candidates.pop(model_hash, None):
            del self.defeat_counts[model_hash]
            self._count_defeats(candidate, -1)

    def _count_defeats(self, candidate: Candidate, increment: int) -> int:
        """Add `increment` to the count of each model that `candidate` beats, and return how many beat it."""
        defeat_count = 0
        for model_hash, other in self.candidates.items():
            winner = find_winner(candidate, other, self.mode)
            defeat_count += winner is other
            self.defeat_counts[model_hash] += increment * (winner is candidate)
        return defeat_count


def find_best_candidate(candidates: Iterable[Candidate], mode: str) -> Candidate | None:
    """Of models that no site scored together, the best is the one scored with the most weight."""
    unbeaten: list[Candidate] = []
    for candidate in candidates:
        winners = [find_winner(candidate, other, mode) for other in unbeaten]
        if candidate.values and all(winner is None or winner is candidate for winner in winners):
            unbeaten = [other for other, winner in zip(unbeaten, winners, strict=True) if winner is None]
            unbeaten.append(candidate)
    return max(unbeaten, key=lambda item: sum(weight for weight, _ in item.values.values()), default=None)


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
