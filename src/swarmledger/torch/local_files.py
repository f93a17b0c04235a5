"""The files of a site's trained local tensors: those of its last update, and those with which it scored each model."""

import errno
import json
import logging
import os
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TypeVar

import safetensors.torch

from swarmledger.client.retry import Backoff
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import SECRET_MODE, TEMPORARY_NAME_PATTERN, write_file
from swarmledger.torch.state import Tensors, are_identical

logger = logging.getLogger("swarmledger.torch")

STATE_DIRECTORY_VARIABLE = "SWARMLEDGER_STATE_DIRECTORY"
HISTORIES_KEY = "histories"
"""In a file's metadata, the history directories of the site. A file that is renamed for a new key keeps them."""
DIGESTS_KEY = "digests"
TRAINED_ROUND_KEY = "trained_round"
"""The last round whose training a file's tensors contain."""
_HISTORY_DIRECTORY_NAME = "local-tensor-history"
_IDENTIFIER_LENGTH = 16
_UNTRAINED_FILE_NAME = "untrained.safetensors"
# No write takes this long without changing its temporary file.
_ABANDONED_FILE_AGE_SECONDS = 3600

Result = TypeVar("Result")


def find_state_directory(site_directory: str | os.PathLike[str] | None) -> Path | None:
    directory = os.environ.get(STATE_DIRECTORY_VARIABLE) or site_directory
    return None if directory is None else Path(directory).expanduser()


def format_identifier(study_id: str, member_key: str = "") -> str:
    return f"{study_id[:_IDENTIFIER_LENGTH]}-{member_key[:_IDENTIFIER_LENGTH]}"


def list_member_keys(directory: Path, study_id: str) -> list[str]:
    """Return the key prefixes of the sites that have stored local tensors of a study in `directory`."""
    paths = directory.glob(f"local-tensors-{format_identifier(study_id)}*.safetensors")
    return sorted(path.stem.split("-", 3)[3] for path in paths)


def read_tensor_file(path: Path, advice: str) -> tuple[Tensors, dict[str, str]]:
    """Return the tensors and the metadata."""
    with _explain_read_errors(path, advice):
        return safetensors.torch.load(path.read_bytes()), read_metadata(path, advice)


def read_metadata(path: Path, advice: str) -> dict[str, str]:
    with _explain_read_errors(path, advice), safetensors.safe_open(path, "pt") as file:
        return file.metadata() or {}


@contextmanager
def _explain_read_errors(path: Path, advice: str) -> Iterator[None]:
    try:
        yield
    except (OSError, safetensors.SafetensorError) as error:
        raise SwarmLedgerError(f"cannot read {path}: {error}; restore it from a backup, or {advice}") from error


def write_tensor_file(path: Path, tensors: Tensors, metadata: dict[str, str]) -> None:
    copies = {name: value.to("cpu", copy=True).contiguous() for name, value in tensors.items()}
    write_file(path, safetensors.torch.save(copies, metadata), SECRET_MODE, overwrite=True)


def retry_while_disk_is_full(write_files: Callable[[], Result], is_cancelled: Callable[[], bool]) -> Result:
    """Wait for space, as an update does for its peer's disk."""
    backoff = Backoff()
    while True:
        try:
            return write_files()
        except (OSError, SwarmLedgerError) as error:
            if getattr(error.__cause__ or error, "errno", None) not in (errno.ENOSPC, errno.EDQUOT) or is_cancelled():
                raise
            backoff.sleep(error)


class LocalFiles:
    """`path` has the tensors of the last update. The history has one file per model, named `HASH-ROUND`."""

    def __init__(self, directory: Path, study_id: str, member_key: str) -> None:
        identifier = format_identifier(study_id, member_key)
        self.path = directory / f"local-tensors-{identifier}.safetensors"
        self.history_directory = directory / _HISTORY_DIRECTORY_NAME / identifier

    def find_copied_file(self, former_identifiers: Collection[str], include_empty: bool) -> Path | None:
        """Return a file of another key or study. A state directory may also have those of unrelated trainers."""
        prefixes = tuple(f"local-tensors-{identifier}" for identifier in former_identifiers)
        paths = sorted(self.path.parent.glob("local-tensors-*.safetensors"))
        is_shared = bool(os.environ.get(STATE_DIRECTORY_VARIABLE))
        paths = [path for path in paths if not is_shared or path.name.startswith(prefixes)]
        return next((path for path in paths if include_empty or read_tensor_file(path, "delete it")[0]), None)

    def list_history_names(self, metadata: dict[str, str]) -> list[str]:
        """Return this key's history directory, and then those that the `metadata` of `path` names."""
        names = [self.history_directory.name, *metadata.get(HISTORIES_KEY, "").split(",")]
        return list(dict.fromkeys(filter(None, names)))

    def read_history(
        self, model_hash: str, metadata: dict[str, str] | None = None
    ) -> tuple[Tensors, dict[str, str]] | None:
        """With the `metadata` of `path`, also search the histories of the site's former keys and studies."""
        for name in self.list_history_names(metadata or {}):
            for path in (self.history_directory.parent / name).glob(f"{model_hash}-*.safetensors"):
                return read_tensor_file(path, "delete it")
        return None

    def list_history_rounds(self, history_name: str | None = None) -> dict[Path, int]:
        """Return the round of the model of each file in a history, by default this key's."""
        directory = self.history_directory.with_name(history_name or self.history_directory.name)
        texts = {path: path.stem.partition("-")[2] for path in directory.glob("*-*.safetensors")}
        return {path: int(text) for path, text in texts.items() if text.isdecimal()}

    def read_untrained_values(self, metadata: dict[str, str]) -> Tensors:
        """Return the values that the site's tensors had before their first change."""
        tensors: Tensors = {}
        for name in self.list_history_names(metadata):
            if (path := self.history_directory.parent / name / _UNTRAINED_FILE_NAME).exists():
                tensors = read_tensor_file(path, "delete it")[0] | tensors
        return tensors

    def add_untrained_values(self, tensors: Tensors) -> None:
        self.history_directory.mkdir(parents=True, exist_ok=True)
        write_tensor_file(self.history_directory / _UNTRAINED_FILE_NAME, self.read_untrained_values({}) | tensors, {})

    def record_score(
        self,
        model_hash: str,
        round_number: int,
        tensors: Tensors,
        metrics: dict[str, float],
        digests: dict[str, str],
        extra_state: dict[str, str],
        trained_round: int,
    ) -> dict[str, float]:
        """Add `tensors` to the history, and return the metrics of the tensors that it then has for that model.

        The first ones stay. After a restart or a round without a merge, a model meets later local tensors.
        `digests` are the hashes of local tensors that were not trained yet. `extra_state` is further metadata.
        """
        record = self.read_history(model_hash)
        # A trainer that restarts before its first update may have other initial values.
        is_reinitialized = (
            record is not None
            and not (tensors or record[0] or extra_state)
            and json.loads(record[1].get(DIGESTS_KEY, "{}")) != digests
        )
        if record is not None and not is_reinitialized:
            recorded_tensors, metadata = record
            is_same = tensors.keys() == recorded_tensors.keys() and all(
                are_identical(value, recorded_tensors[name]) for name, value in tensors.items()
            )
            return (
                metrics
                if is_same and extra_state.items() <= metadata.items()
                else dict(json.loads(metadata["metrics"]))
            )
        self.history_directory.mkdir(parents=True, exist_ok=True)
        for outdated_path in self.history_directory.glob(f"{model_hash}-*.safetensors"):
            outdated_path.unlink(missing_ok=True)
        path = self.history_directory / f"{model_hash}-{round_number}.safetensors"
        metadata = {"metrics": json.dumps(metrics), DIGESTS_KEY: json.dumps(digests)}
        write_tensor_file(path, tensors, metadata | {TRAINED_ROUND_KEY: str(trained_round)} | extra_state)
        return metrics

    def remove_abandoned_files(self) -> None:
        """Delete the temporary files of writes that were killed. Other processes may write to the same directory.

        A killed `export --max-shard-gb` leaves a directory of such a name, which stays.
        """
        for directory in (self.path.parent, self.history_directory):
            for path in directory.glob(TEMPORARY_NAME_PATTERN):
                with suppress(FileNotFoundError, PermissionError, IsADirectoryError):
                    if time.time() - path.stat().st_mtime > _ABANDONED_FILE_AGE_SECONDS:
                        path.unlink()

    def prune_history(
        self, retained_hashes: Collection[str], committed_round: int, retained_rounds: Mapping[int, str]
    ) -> None:
        """Delete the files of the models that the study had dropped by `committed_round`.

        For a retained model that the site never loaded, the next file has the tensors of that round, and stays.
        """
        rounds = self.list_history_rounds()
        hashes = {path: path.stem.partition("-")[0] for path in rounds}
        recorded_hashes = set(hashes.values())
        substitute_rounds = {
            min((number for number in rounds.values() if number > retained_round), default=None)
            for retained_round, model_hash in retained_rounds.items()
            if model_hash not in recorded_hashes
        }
        for path, number in rounds.items():
            if number <= committed_round and hashes[path] not in retained_hashes and number not in substitute_rounds:
                path.unlink(missing_ok=True)
