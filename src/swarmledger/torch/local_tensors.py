"""A site's local tensors during a study: the frozen ones are compared with the genesis, the trained ones are stored.

The shared tensors depend on the site's trained local ones, so a restarted trainer continues from those of its last
update. Its script's own checkpoint may be older, and cannot be told from a new initialization.
"""

import logging
import os
from collections.abc import Collection, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import SECRET_MODE, write_file
from swarmledger.ledger.formats.rules import get_format_rules
from swarmledger.ledger.tensor_catalog import TensorCatalog
from swarmledger.merge.schema import SchemaError
from swarmledger.torch.extra_state import ExtraState, select_extra_state
from swarmledger.torch.frozen_tensors import (
    check_frozen_tensors,
    compare_with_catalog,
    describe_unrecorded_tensors,
    list_comparable_names,
    list_frozen_names,
    list_trainable_names,
)
from swarmledger.torch.initial_layers import InitialLayers
from swarmledger.torch.loading import load_tensors
from swarmledger.torch.local_files import (
    HISTORIES_KEY,
    STATE_DIRECTORY_VARIABLE,
    TRAINED_ROUND_KEY,
    LocalFiles,
    format_identifier,
    read_tensor_file,
    write_tensor_file,
)
from swarmledger.torch.local_reverts import (
    Revert,
    has_missed_return,
    is_training_undone,
    read_last_valid_record,
    read_predecessor_substitute,
)
from swarmledger.torch.local_state import LocalState, Version
from swarmledger.torch.optimization import list_optimized_parameters
from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.state import Tensors, map_modules_by_prefix, map_parameters_to_state_names

logger = logging.getLogger("swarmledger.torch")

# An operator's file with this suffix makes the trainer ignore the stored tensors, until it has stored new ones.
_RESET_SUFFIX = ".reset"
# One with this suffix makes it accept stored tensors that are older than the site's last merged update, or that
# contain the training of undone rounds.
_ACCEPT_SUFFIX = ".accept"
_CLASSIFIED_KEY = "is_classified"
_REVERT_ROUND_KEY = "revert_round"


class LocalTensorKeeper:
    """Every rank calls `start`. Only rank 0 has the files, and calls the rest.

    `study` is the peer's answer to `GET /v1/tensor-catalog`.
    """

    def __init__(
        self,
        module: torch.nn.Module,
        selection: TensorSelection,
        study: dict[str, Any],
        directory: Path | None,
        dry_run: bool,
    ) -> None:
        self._module = module
        self._selection = selection
        self._study = study
        self._rules = get_format_rules(study["format_version"])
        self._catalog = msgspec.convert(study["tensor_catalog"], TensorCatalog)
        self._files = None if directory is None else LocalFiles(directory, study["study_id"], study["member_key"])
        self._history_names = [] if self._files is None else self._files.list_history_names({})
        # A rank cannot gather a layer's shards in its backward pass.
        is_sharded = selection.shards.is_sharded
        self._initial_layers = (
            None if self._files is None or is_sharded else InitialLayers(module, selection, self._catalog, self._files)
        )
        self._dry_run = dry_run
        self._extra_state = ExtraState(module, selection)
        self._stored_metadata: dict[str, str] = {}
        self._stored_names: set[str] = set()
        self._stored_round = 0
        self._trained_round = 0
        self._revert_round = max((number for _, number in study["reverted_ranges"]), default=0)
        """The last revert that the local tensors have followed."""
        self._backup_path: Path | None = None
        """Set while the file still has the tensors from before that revert."""
        self._file_names: set[str] = set()
        """The tensors that the file has. The history has their untrained values."""
        self._unset_buffers = {
            f"{prefix}.{name}".removeprefix("."): partial(setattr, layer, name, None)
            for prefix, layer in map_modules_by_prefix(module).items()
            for name, value in layer._buffers.items()
            if value is None
        }
        """For each buffer that the script has registered as None, the function that sets it to None again."""
        self._is_classified = False
        """Whether a round of training has shown that each tensor is either stored or has the founder's values."""
        self._differing_names: set[str] = set()
        """The tensors that lack the founder's values, and so must turn out to be trained."""
        self._parameters_with_gradient: set[torch.Tensor] = set()
        self._gradient_hooks = ExitStack()
        self._may_have_lost_tensors = False
        """The site has contributed, and no file says whether its training changed any local tensor."""

    def start(self, committed_tensors: Tensors) -> set[str]:
        """Check the frozen tensors and restore the trained ones, before the first model is loaded. Return those."""
        ranks = self._selection.shards.ranks
        self._selection.omit_buffers([item.name for item in self._catalog.local_tensors if item.sha256 is None])
        if self._rules.shares_loss_parameters:
            self._selection.share_loss_parameters(committed_tensors)
        match = self._selection.match_file(committed_tensors, allow_cast=False)
        self._check_random_tensors(committed_tensors)
        tensors = ranks.broadcast_tensors(lambda: self._read_stored_tensors(match.values))
        initial_tensors = ranks.broadcast_tensors(lambda: self._read_initial_tensors(tensors))
        load_tensors(self._module, initial_tensors | tensors, allow_resize=True)
        self._extra_state.load_metadata(ranks.run_on_rank_zero(lambda: self._stored_metadata))
        ranks.run_on_rank_zero(lambda: self._compare_with_genesis(set(tensors)))
        return set(tensors)

    def watch_untrained_layers(self, local_state: LocalState, unfrozen_mean_names: set[str]) -> None:
        """Call after each load of a model. The layers of `unfrozen_mean_names` may change without a gradient."""
        if self._initial_layers and self._selection.matched_names and self._is_writable() and not self._dry_run:
            names = self._list_founder_names() - self._stored_names - self._differing_names
            self._initial_layers.watch_gradients(local_state, names)
            self._initial_layers.write_layers(local_state, names & unfrozen_mean_names)

    def write_overwritten_layers(self) -> None:
        if self._initial_layers:
            self._initial_layers.write_overwritten_layers()

    def check_unchanged_tensors(self, local_state: LocalState, optimizers: Sequence[torch.optim.Optimizer]) -> None:
        """Compare the tensors that the first training has left unchanged with the genesis, whatever their flags.

        A parameter that an optimizer holds and that got a gradient is trained, even if its first steps were zero.
        """
        parameters = self._parameters_with_gradient
        if optimizers:
            parameters &= {value for optimizer in optimizers for value in list_optimized_parameters(optimizer)}
        state_names = map_parameters_to_state_names(self._module)
        names = {name for parameter, name in state_names.items() if parameter in parameters}
        trained_names = {name for aliases in self._selection.groups if names.intersection(aliases) for name in aliases}
        unchanged_names = self._differing_names - trained_names - local_state.trained_names
        check_frozen_tensors(self._module, self._selection, self._catalog, unchanged_names)
        self._stored_names |= trained_names
        self._differing_names, self._is_classified = set(), True
        self._gradient_hooks.close()

    @property
    def has_unchecked_tensors(self) -> bool:
        return bool(self._selection.matched_names) and (not self._is_classified or bool(self._differing_names))

    def release(self) -> None:
        self.write_overwritten_layers()
        self._gradient_hooks.close()
        if self._initial_layers:
            self._initial_layers.release()

    def save(self, local_state: LocalState, version: Version, round_number: int) -> None:
        """Store the trained tensors of `version`, from which a restart continues once `round_number` is merged."""
        local_state.check_storable()
        if self._dry_run:
            return
        self._stored_names |= local_state.trained_names
        if self._stored_names and self._may_have_lost_tensors:
            raise _create_missing_file_error(self._get_writable_path())
        self._may_have_lost_tensors = False
        # A hook may write the first file, which must cover the updates that needed none.
        self._stored_round = max(self._stored_round, self._study["last_merged_round"], round_number)
        self._trained_round = max(self._trained_round, round_number)
        # An empty file records that nothing is trained, for a later restart in which something is.
        has_local_tensors = bool(self._selection.matched_names or local_state.snapshot)
        if not self._stored_names and not (has_local_tensors and self._is_writable()):
            return
        path = self._get_writable_path()
        metadata = {"study_id": self._study["study_id"], "round": str(self._stored_round)}
        metadata |= {TRAINED_ROUND_KEY: str(self._trained_round), _REVERT_ROUND_KEY: str(self._revert_round)}
        metadata[HISTORIES_KEY] = ",".join(self._history_names)
        metadata |= self._extra_state.create_metadata()
        metadata |= {_CLASSIFIED_KEY: "true"} if self._is_classified else {}
        trained_tensors = self._gather_tensors(version, self._stored_names & local_state.get_version(version).keys())
        self._keep_untrained_values(local_state, trained_tensors.keys() - self._file_names)
        self._back_up_reverted_file(path)
        write_tensor_file(path, trained_tensors, metadata)
        self._file_names, self._backup_path = set(trained_tensors), None
        local_state.untrained_values.clear()
        for suffix in (_RESET_SUFFIX, _ACCEPT_SUFFIX):
            path.with_suffix(suffix).unlink(missing_ok=True)
        if self._initial_layers:
            self._initial_layers.remove_files(self._stored_names)

    def _gather_tensors(self, version: Version, names: Collection[str]) -> Tensors:
        return self._selection.shards.gather_tensors(version, names) if names else {}

    def _keep_untrained_values(self, local_state: LocalState, new_names: set[str]) -> None:
        values = local_state.snapshot | local_state.untrained_values
        if self._files is not None and (names := (new_names & values.keys()) - self._unset_buffers.keys()):
            self._files.add_untrained_values(self._gather_tensors("untrained", names))
            # A retry on a full disk need not repeat this write.
            self._file_names |= names

    def _back_up_reverted_file(self, path: Path) -> None:
        if self._backup_path is not None and path.exists() and not self._backup_path.exists():
            write_file(self._backup_path, path.read_bytes(), SECRET_MODE, overwrite=True)

    def follow_revert(self, revert: Revert) -> None:
        """Load the local tensors that belong to the revert's `model_hash`. The next `record_score` stores them."""
        ranks, tensors = self._selection.shards.ranks, Tensors()
        result = ranks.run_on_rank_zero(lambda: self._read_revert_target(tensors, revert))
        if result is not None:
            metadata, unset_names = result
            load_tensors(self._module, ranks.broadcast_tensors(lambda: tensors), allow_resize=True)
            for name in unset_names:
                self._unset_buffers[name]()
            self._extra_state.load_metadata(metadata)
        self._revert_round = max(revert.round, self._revert_round)

    def _read_revert_target(self, tensors: Tensors, revert: Revert) -> tuple[dict[str, str], set[str]] | None:
        """Fill `tensors`, and return their metadata and the buffers that were None. None means that nothing changes."""
        has_trained_state = bool(self._file_names or self._extra_state.create_metadata())
        if self._files is None or revert.round <= self._revert_round or not has_trained_state:
            return None
        path, is_undone = self._files.path, is_training_undone(self._trained_round, revert.reverted_ranges)
        record = self._files.read_history(revert.model_hash, self._stored_metadata)
        if record is None and not revert.is_training_current(self._trained_round):
            record, is_undone = read_last_valid_record(self._files, revert), True
        values = self._read_earlier_values(self._files, record, f"round {revert.round}" if is_undone else None)
        if record is None or values is None:
            return None
        tensors.update(values)
        self._stored_names |= tensors.keys()
        self._trained_round = int(record[1].get(TRAINED_ROUND_KEY, revert.target_round))
        self._backup_path = path.with_suffix(f".reverted-{revert.round}")
        logger.warning(
            "round %d reverts the local tensors to round %d; their later values move to %s",
            revert.round,
            revert.target_round,
            self._backup_path,
        )
        return record[1], self._file_names - values.keys()

    def _read_earlier_values(
        self, files: LocalFiles, record: tuple[Tensors, dict[str, str]] | None, undone_by: str | None
    ) -> Tensors | None:
        """Return the file's tensors as of the history's `record`, or None if they may keep their values.

        `undone_by` names what has undone their training, if anything has.
        """
        values = {} if record is None else files.read_untrained_values(self._stored_metadata) | record[0]
        if record is not None and not self._file_names - values.keys() - self._unset_buffers.keys():
            return {name: values[name] for name in (self._file_names | self._unset_buffers.keys()) & values.keys()}
        if undone_by is None or self._is_accepted(files.path):
            return None
        raise SwarmLedgerError(
            f"{undone_by} has undone the training of this site's local tensors, and {files.history_directory.parent} "
            f"lacks their earlier values; restore it from a backup or the site's former directory, or create the empty "
            f"file {files.path.with_suffix(_ACCEPT_SUFFIX)} to keep that training, or {_describe_reset(files.path)}"
        )

    def _read_predecessor_values(self, files: LocalFiles) -> Tensors | None:
        """A successor that continues from an earlier round undoes the later ones, as a revert does."""
        metadata, predecessor = self._stored_metadata, self._study["predecessor"]
        if predecessor is None or metadata.get("study_id") != predecessor["study_id"]:
            return None
        last_valid_round, is_reverted = predecessor["round"], self._has_missed_predecessor_revert(metadata)
        is_later = is_reverted or int(metadata["round"]) > last_valid_round
        if not is_later or not (self._file_names or select_extra_state(metadata)):
            return None
        is_undone = is_reverted or int(metadata.get(TRAINED_ROUND_KEY, metadata["round"])) > last_valid_round
        record = files.read_history(self._study["initial_model_hash"], metadata)
        if record is None and is_undone and int(metadata.get(_REVERT_ROUND_KEY, metadata["round"])) <= last_valid_round:
            record = read_predecessor_substitute(files, metadata, last_valid_round)
        undone_by = f"continuing from round {predecessor['round']}" if is_undone else None
        values = self._read_earlier_values(files, record, undone_by)
        if record is not None and values is not None:
            self._stored_metadata = record[1] | {HISTORIES_KEY: metadata.get(HISTORIES_KEY, "")}
            self._backup_path = files.path.with_suffix(".reverted-0")
        return values

    def _has_missed_predecessor_revert(self, metadata: dict[str, str]) -> bool:
        """A trainer that has stopped before a revert has undone training, although the successor's round is later."""
        if self._files is None or int(metadata["round"]) > self._study["predecessor"]["round"]:
            return False
        revert_round = int(metadata.get(_REVERT_ROUND_KEY, metadata["round"]))
        return has_missed_return(self._files, metadata, self._study["initial_model_hash"], revert_round)

    def confirm_round(self, local_state: LocalState, round_number: int) -> None:
        """Record that the file is current as of the last round, for a successor that continues from it."""
        if self._is_classified:
            check_frozen_tensors(self._module, self._selection, self._catalog, self._differing_names)
        if self._is_classified and self._stored_round < round_number:
            self.save(local_state, "committed", round_number)

    def record_score(
        self, local_state: LocalState, model_hash: str, round_number: int, metrics: dict[str, float]
    ) -> dict[str, float]:
        """Keep the local tensors that were scored with a committed model. Return the metrics for the ledger."""
        if self._backup_path is not None:
            self.save(local_state, "committed", 0)
        buffer_names = self._selection.matched_names - self._selection.parameter_names
        if self._may_have_lost_tensors and metrics and buffer_names - list_frozen_names(self._selection):
            logger.warning(
                "the score of round %d is not reported: this site has contributed before, but has no current "
                "local-tensors-*.safetensors, so its local buffers may have lost their training",
                round_number,
            )
            return {}
        if self._is_classified and self._differing_names:
            # The script's checkpoint has local tensors of a round that was not submitted, or wrong ones.
            return {}
        names = self._stored_names & local_state.snapshot.keys()
        if self._files is None or self._dry_run or not (names or self._has_untrained_history()):
            return metrics
        tensors = self._gather_tensors("committed", names)
        hashed_names = {item.name for item in self._catalog.local_tensors if item.sha256} - self._differing_names
        other_names = (self._selection.matched_names & local_state.snapshot.keys()) - names - hashed_names
        digests = self._selection.shards.hash_tensors(local_state.snapshot, other_names)
        extra_state = self._extra_state.create_full_metadata()
        return self._files.record_score(
            model_hash, round_number, tensors, metrics, digests, extra_state, self._trained_round
        )

    @property
    def has_history(self) -> bool:
        return bool(self._stored_names or self._has_untrained_history()) and not self._dry_run

    def _has_untrained_history(self) -> bool:
        """Unchanged local state may change in a later round, but does not require a writable directory."""
        has_local_state = bool(self._selection.matched_names or self._extra_state.create_full_metadata())
        return bool(self._extra_state.create_metadata()) or (has_local_state and self._is_writable())

    def prune_history(self, study: dict[str, Any]) -> None:
        if self._files is None:
            return
        self._files.remove_abandoned_files()
        if study["retained_models"] is not None:
            # A peer of 0.5.0 omits `retained_rounds`.
            retained_rounds = dict(study.get("retained_rounds") or ())
            self._files.prune_history(set(study["retained_models"]), study["committed_round"], retained_rounds)

    def _list_founder_names(self) -> set[str]:
        """Return the tensors that have the founder's values in the committed state, unless they are stored."""
        return (list_comparable_names if self._is_classified else list_frozen_names)(self._selection)

    def _read_initial_tensors(self, stored_names: Collection[str]) -> Tensors:
        if self._initial_layers is None:
            return {}
        return self._initial_layers.read_tensors(self._list_founder_names(), stored_names)

    def _compare_with_genesis(self, restored_names: set[str]) -> None:
        """A layer that the site has trained may be frozen again in a restarted script."""
        module, selection = self._module, self._selection
        if not selection.matched_names:
            self._stored_names = restored_names
            return
        frozen_names, comparable_names = list_frozen_names(selection), list_comparable_names(selection)
        if self._is_classified:
            # The script's checkpoint may be from the round that first trains a tensor. The training then shows that.
            trainable_names = (comparable_names & list_trainable_names(selection)) - restored_names
            results = compare_with_catalog(module, selection, self._catalog, trainable_names)
            frozen_names |= {name for name in comparable_names if results.get(name, True)}
        check_frozen_tensors(module, selection, self._catalog, frozen_names - restored_names)
        other_names = selection.matched_names - frozen_names - restored_names
        results = compare_with_catalog(module, selection, self._catalog, other_names)
        self._differing_names = {name for name in comparable_names if results.get(name) is False}
        # Until it changes, a trainable tensor needs no copy if it has the founder's values.
        own_names = {name for name in other_names & selection.trainable_names if not results.get(name)}
        self._stored_names = restored_names | (own_names - self._differing_names)
        for parameter, name in map_parameters_to_state_names(module).items():
            if name in other_names and parameter.requires_grad:
                hook = parameter.register_post_accumulate_grad_hook(self._parameters_with_gradient.add)
                self._gradient_hooks.callback(hook.remove)

    def _check_random_tensors(self, file_names: Collection[str]) -> None:
        """An earlier release's study may run correctly on equal seeds, which its sites cannot verify."""
        if (problem := describe_unrecorded_tensors(self._selection, self._catalog, file_names)) is None:
            return
        if self._rules.has_tensor_catalog:
            raise SchemaError(problem)
        logger.warning("%s", problem)

    def _is_writable(self) -> bool:
        return self._files is not None and os.access(self._files.path.parent, os.W_OK)

    def _get_writable_path(self) -> Path:
        if self._files is None or not self._is_writable():
            problem = "has no site directory" if self._files is None else f"cannot write to {self._files.path.parent}"
            raise SwarmLedgerError(
                f"the trained local tensors must survive a restart, but this trainer {problem}; "
                f"set {STATE_DIRECTORY_VARIABLE} to a persistent, writable directory"
            )
        return self._files.path

    def _read_stored_tensors(self, shared_names: Collection[str]) -> Tensors:
        """A missing file raises now if the site is known to have had one, and else once a tensor changes."""
        needs_file = bool(
            list_trainable_names(self._selection) or (self._selection.matched_names and self._is_writable())
        )
        path = None if self._files is None else self._files.path
        if needs_file:
            path = self._get_writable_path()
        if path is not None and path.with_suffix(_RESET_SUFFIX).exists():
            return {}
        if path is None or not path.exists():
            self._may_have_lost_tensors = self._study["has_contributed"] and not self._dry_run
            self._check_copied_files()
            if path is not None and self._may_have_lost_tensors and needs_file:
                raise _create_missing_file_error(path)
            return {}
        advice = _describe_reset(path)
        tensors, metadata = read_tensor_file(path, advice)
        assert self._files is not None
        self._history_names = self._files.list_history_names(metadata)
        # The file is written before each submission. One of a predecessor study precedes every round of this study.
        is_own_study = metadata.get("study_id") == self._study["study_id"]
        self._stored_round = int(metadata["round"]) if is_own_study else 0
        # A file of 0.4.0 has neither key. Its training after a revert is kept.
        self._trained_round = int(metadata.get(TRAINED_ROUND_KEY, self._stored_round)) if is_own_study else 0
        self._revert_round = int(metadata.get(_REVERT_ROUND_KEY, self._stored_round - 1)) if is_own_study else 0
        self._file_names = set(tensors)
        if (problem := self._describe_outdated_file(metadata)) and not self._is_accepted(path):
            if tensors or needs_file:
                raise SwarmLedgerError(
                    f"{path} is outdated: {problem}; copy the site's last file there, or create the empty file "
                    f"{path.with_suffix(_ACCEPT_SUFFIX)} to continue from this one and lose the later local training"
                )
            self._may_have_lost_tensors = True
        self._stored_metadata = metadata
        self._is_classified = _CLASSIFIED_KEY in metadata and not self._may_have_lost_tensors
        self._selection.check_local_tensors(tensors, shared_names, path, advice)
        if (earlier_tensors := self._read_predecessor_values(self._files)) is not None:
            logger.warning(
                "the local tensors return to round %d of the predecessor; their later values move to %s",
                self._study["predecessor"]["round"],
                self._backup_path,
            )
            return earlier_tensors
        if tensors:
            logger.warning(
                "restored %d local tensors of this site's last update from %s; %s", len(tensors), path, advice
            )
        return tensors

    def _check_copied_files(self) -> None:
        """A site with a new key or in a successor has copied its file, whose name has the former key and study."""
        study, files = self._study, self._files
        identifiers = [format_identifier(study["study_id"], key) for key in study["former_keys"]]
        identifiers += [format_identifier(study["predecessor"]["study_id"])] if study["predecessor"] else []
        if files is None or self._dry_run:
            return
        # Only a trainer with `local_tensors` is required to have a file, even an empty one.
        if copied_path := files.find_copied_file(identifiers, include_empty=bool(self._selection.matched_names)):
            history = "this site has contributed before, but " if study["has_contributed"] else ""
            raise SwarmLedgerError(
                f"{history}{files.path} does not exist, and {copied_path.name} is of another key or study; if that is "
                f"this site's last file, copy it there, or else {_describe_reset(files.path)}"
            )

    def _is_accepted(self, path: Path) -> bool:
        return self._dry_run or path.with_suffix(_ACCEPT_SUFFIX).exists()

    def _describe_outdated_file(self, metadata: dict[str, str]) -> str | None:
        merged_round, predecessor = self._study["last_merged_round"], self._study["predecessor"]
        if self._stored_round < merged_round:
            origin = f"round {self._stored_round}" if self._stored_round else "no round of this study"
            return f"it is from {origin}, but round {merged_round} has merged an update of this site"
        if predecessor is None or metadata.get("study_id") == self._study["study_id"]:
            return None
        if metadata.get("study_id") != predecessor["study_id"]:
            return "it is from neither this study nor its predecessor"
        if int(metadata["round"]) < predecessor["round"] and not self._has_missed_predecessor_revert(metadata):
            return f"it is from round {metadata['round']}, but this study continues from round {predecessor['round']}"
        return None


def _describe_reset(path: Path) -> str:
    return f"create the empty file {path.with_suffix(_RESET_SUFFIX)} to start from the script's values instead"


def _create_missing_file_error(path: Path) -> SwarmLedgerError:
    return SwarmLedgerError(
        f"this site has contributed before, but {path} {'is outdated' if path.exists() else 'does not exist'}; copy "
        f"the site's last local-tensors-*.safetensors there, from a backup or its former directory, or "
        + _describe_reset(path)
    )
