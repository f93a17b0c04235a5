"""Finds the local tensors that a site had before the rounds that a revert has undone.

See journal/local-tensors-at-a-revert.md.
"""

from collections.abc import Sequence
from pathlib import Path

from swarmledger.torch.local_files import TRAINED_ROUND_KEY, LocalFiles, read_metadata, read_tensor_file
from swarmledger.torch.state import Tensors

RevertedRanges = Sequence[Sequence[int]]
"""For each revert in effect, the first round that it undid and its own round."""


def is_training_undone(trained_round: int, reverted_ranges: RevertedRanges) -> bool:
    """The training for the reverting round itself started from an undone model."""
    return any(first_round <= trained_round <= revert_round for first_round, revert_round in reverted_ranges)


def read_last_valid_record(files: LocalFiles, reverted_ranges: RevertedRanges) -> tuple[Tensors, dict[str, str]] | None:
    """For a site that never loaded the revert's model, return the history's file with the last training in effect."""
    candidates: list[tuple[int, int, Path]] = []
    for path, model_round in files.list_history_rounds().items():
        trained_round = int(read_metadata(path, "delete it").get(TRAINED_ROUND_KEY, model_round))
        if not is_training_undone(trained_round, reverted_ranges):
            candidates.append((trained_round, -model_round, path))
    return read_tensor_file(max(candidates)[2], "delete it") if candidates else None
