"""Keeps the models of undone rounds out of a Trainer's choice of its best checkpoint."""

from collections.abc import Mapping, Sequence


def is_reverted(round_number: int | None, reverted_ranges: Sequence[range]) -> bool:
    """A checkpoint without a round precedes the callback's record, so any revert may have undone it."""
    return any(round_number is None or round_number in rounds for rounds in reverted_ranges)


def select_best_key(scores: Mapping[str, float], is_greater_better: bool) -> str | None:
    return (max if is_greater_better else min)(scores, key=scores.__getitem__, default=None)
