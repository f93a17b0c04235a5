"""Finds the local tensors that a site had before the rounds that a revert has undone.

See journal/local-tensors-at-a-revert.md.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmledger.torch.local_files import (
    TRAINED_ROUND_KEY,
    LocalFiles,
    format_identifier,
    read_metadata,
    read_tensor_file,
)
from swarmledger.torch.state import Tensors

RevertedRanges = Sequence[Sequence[int]]
"""For each revert in effect, the first round that it undid and its own round."""


def is_training_undone(trained_round: int, reverted_ranges: RevertedRanges) -> bool:
    """The training for the reverting round itself started from an undone model."""
    return any(first_round <= trained_round <= revert_round for first_round, revert_round in reverted_ranges)


@dataclass(frozen=True)
class Revert:
    """`has_merged_update` tells whether a round has merged an update of this site."""

    round: int
    model_hash: str
    reverted_ranges: RevertedRanges
    has_merged_update: Callable[[int], bool]

    @property
    def target_round(self) -> int:
        return max(first_round for first_round, number in self.reverted_ranges if number == self.round) - 1

    def is_training_current(self, trained_round: int) -> bool:
        """Return whether tensors of `trained_round` contain each merged training in effect, and no undone one."""
        return not is_training_undone(trained_round, self.reverted_ranges) and not any(
            self.has_merged_update(number)
            for number in range(self.target_round, trained_round, -1)
            if not is_training_undone(number, self.reverted_ranges)
        )


def read_last_valid_record(files: LocalFiles, revert: Revert) -> tuple[Tensors, dict[str, str]] | None:
    """For a site that never loaded the revert's model, return the history's file that has its training, if any."""
    candidates: list[tuple[int, int, Path]] = []
    for path, model_round in files.list_history_rounds().items():
        trained_round = _read_trained_round(path, model_round)
        if not is_training_undone(trained_round, revert.reverted_ranges):
            candidates.append((trained_round, -model_round, path))
    if not candidates or not revert.is_training_current(max(candidates)[0]):
        return None
    return read_tensor_file(max(candidates)[2], "delete it")


def read_predecessor_substitute(
    files: LocalFiles, metadata: dict[str, str], round_number: int
) -> tuple[Tensors, dict[str, str]] | None:
    """For a site that never loaded a predecessor's model of `round_number`, return a later file without later training.

    `metadata` is that of the site's last file of the predecessor. No revert may lie between the two models.
    """
    rounds = _list_study_history(files, metadata)
    model_round, path = min((item for item in rounds if item[0] > round_number), default=(0, None))
    # A file without any training may follow a reset of the tensors.
    if path is None or not 0 < _read_trained_round(path, model_round) <= round_number:
        return None
    return read_tensor_file(path, "delete it")


def has_missed_return(files: LocalFiles, metadata: dict[str, str], model_hash: str, revert_round: int) -> bool:
    """Return whether the site has loaded `model_hash`, has continued past it, and has followed no revert since.

    `metadata` is that of the site's last file of the predecessor, and `revert_round` the last revert that it follows.
    """
    rounds = _list_study_history(files, metadata)
    model_rounds = [number for number, path in rounds if path.name.startswith(model_hash)]
    last_round = max((number for number, _ in rounds), default=0)
    reached_round = max(last_round, int(metadata.get(TRAINED_ROUND_KEY, 0)))
    return bool(model_rounds) and max(model_rounds) < reached_round and revert_round <= last_round


def _list_study_history(files: LocalFiles, metadata: dict[str, str]) -> list[tuple[int, Path]]:
    """Return the model round and the path of each history file of the study that `metadata` names."""
    names = [
        name for name in files.list_history_names(metadata) if name.startswith(format_identifier(metadata["study_id"]))
    ]
    return [(number, path) for name in names for path, number in files.list_history_rounds(name).items()]


def _read_trained_round(path: Path, model_round: int) -> int:
    return int(read_metadata(path, "delete it").get(TRAINED_ROUND_KEY, model_round))
