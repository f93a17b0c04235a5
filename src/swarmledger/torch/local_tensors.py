"""A site's local tensors during a study: the frozen ones are compared with the genesis, the trained ones are stored.

The shared tensors depend on the site's trained local ones, so a restarted trainer continues from those of its last
update. Its script's own checkpoint may be older, and cannot be told from a new initialization.
"""

import logging
import os
from collections.abc import Collection
from pathlib import Path
from typing import Any

import msgspec
import safetensors.torch
import torch

from swarmledger.client.client import Client
from swarmledger.errors import SwarmLedgerError
from swarmledger.files import SECRET_MODE, write_file
from swarmledger.ledger.tensor_catalog import FIRST_CATALOG_FORMAT_VERSION, TensorCatalog
from swarmledger.merge.schema import SchemaError, describe_tensor
from swarmledger.torch.frozen_tensors import check_frozen_tensors, describe_unrecorded_tensors, list_frozen_names
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.state import Tensors, get_state, is_dense_tensor, load_tensors, normalize_name

logger = logging.getLogger("swarmledger.torch")

STATE_DIRECTORY_VARIABLE = "SWARMLEDGER_STATE_DIRECTORY"
# An operator's file with this suffix makes the trainer ignore the stored tensors, until it has stored new ones.
_RESET_SUFFIX = ".reset"
# One with this suffix makes it accept stored tensors that are older than the site's last merged update.
_ACCEPT_SUFFIX = ".accept"


class LocalTensorKeeper:
    """`start` is collective. Only rank 0 has the file, and calls `save`."""

    def __init__(
        self,
        module: torch.nn.Module,
        selection: TensorSelection,
        site_directory: str | os.PathLike[str] | None,
        dry_run: bool,
    ) -> None:
        self._module = module
        self._selection = selection
        self._site_directory = site_directory
        self._dry_run = dry_run
        self._is_started = False
        self._study: dict[str, Any] = {}
        self._stored_names: set[str] = set()

    def start(self, ranks: RankGroup, committed_tensors: Tensors) -> None:
        """Check the frozen tensors and restore the trained ones, before the first model is loaded."""
        if self._is_started or not self._selection.matched_names:
            return
        self._selection.match_file(committed_tensors, allow_cast=False)
        self._study = ranks.run_on_rank_zero(lambda: Client(self._site_directory).get_tensor_catalog())
        catalog = msgspec.convert(self._study["tensor_catalog"], TensorCatalog)
        self._check_random_tensors(catalog, committed_tensors)
        stored_tensors: Tensors = {}
        ranks.run_on_rank_zero(lambda: stored_tensors.update(self._read_stored_tensors()))
        load_tensors(self._module, ranks.broadcast_tensors(stored_tensors))
        self._stored_names = ranks.run_on_rank_zero(lambda: set(stored_tensors))
        # A layer that the site has trained may be frozen again in a restarted script.
        ranks.run_on_rank_zero(lambda: check_frozen_tensors(self._module, self._selection, catalog, self._stored_names))
        self._is_started = True

    def save(self, round_number: int) -> None:
        """Store the trained local tensors that belong to the update that is about to be submitted."""
        self._stored_names |= self._list_trained_names()
        if self._stored_names and not self._dry_run:
            state = get_state(self._module)
            tensors = {name: state[name].to("cpu", copy=True).contiguous() for name in self._stored_names}
            path = self._get_writable_path()
            metadata = {"study_id": self._study["study_id"], "round": str(round_number)}
            write_file(path, safetensors.torch.save(tensors, metadata), SECRET_MODE, overwrite=True)
            for suffix in (_RESET_SUFFIX, _ACCEPT_SUFFIX):
                path.with_suffix(suffix).unlink(missing_ok=True)

    def _check_random_tensors(self, catalog: TensorCatalog, file_names: Collection[str]) -> None:
        """An earlier release's study may run correctly on equal seeds, which its sites cannot verify."""
        if (problem := describe_unrecorded_tensors(self._selection, catalog, file_names)) is None:
            return
        if self._study["format_version"] >= FIRST_CATALOG_FORMAT_VERSION:
            raise SchemaError(problem)
        logger.warning("%s", problem)

    def _list_trained_names(self) -> set[str]:
        """Return the local parameters that require gradients now, and the running statistics of local layers."""
        selection, state = self._selection, get_state(self._module)
        parameters = self._module.named_parameters(remove_duplicate=False)
        names = {normalize_name(name) for name, parameter in parameters if parameter.requires_grad}
        for name in selection.matched_names - list_frozen_names(selection):
            if name.endswith(".running_mean"):
                prefix = name.removesuffix("running_mean")
                names |= {name, f"{prefix}running_var", f"{prefix}num_batches_tracked"}
        return {name for name in names & selection.matched_names if is_dense_tensor(state.get(name))}

    def _find_path(self) -> Path | None:
        directory = os.environ.get(STATE_DIRECTORY_VARIABLE) or self._site_directory
        name = f"local-tensors-{self._study['study_id'][:16]}-{self._study['member_key'][:16]}.safetensors"
        return None if directory is None else Path(directory).expanduser() / name

    def _get_writable_path(self) -> Path:
        path = self._find_path()
        if path is None or not os.access(path.parent, os.W_OK):
            problem = "has no site directory" if path is None else f"cannot write to {path.parent}"
            raise SwarmLedgerError(
                f"the trained local tensors must survive a restart, but this trainer {problem}; "
                f"set {STATE_DIRECTORY_VARIABLE} to a persistent, writable directory"
            )
        return path

    def _read_stored_tensors(self) -> Tensors:
        path, state = self._find_path(), get_state(self._module)
        if self._list_trained_names():
            path = self._get_writable_path()
        elif path is None or not path.exists():
            return {}
        reset_path = path.with_suffix(_RESET_SUFFIX)
        advice = f"create the empty file {reset_path} to start from the script's values instead"
        if reset_path.exists():
            return {}
        if not path.exists():
            if self._study["has_contributed"] and not self._dry_run:
                raise SwarmLedgerError(
                    f"this site has contributed before, but {path} does not exist; copy the site's last "
                    f"local-tensors-*.safetensors there, from a backup or its former directory, or {advice}"
                )
            return {}
        try:
            tensors = safetensors.torch.load(path.read_bytes())
            with safetensors.safe_open(path, "pt") as file:
                metadata = file.metadata() or {}
        except (OSError, safetensors.SafetensorError) as error:
            raise SwarmLedgerError(f"cannot read {path}: {error}; restore it from a backup, or {advice}") from error
        self._check_age(path, metadata)
        for name, value in tensors.items():
            if name not in self._selection.matched_names or state[name].shape != value.shape:
                raise SchemaError(f"{describe_tensor(name)} of {path} is no local tensor of this shape; {advice}")
        logger.warning("restored %d local tensors of this site's last update from %s; %s", len(tensors), path, advice)
        return tensors

    def _check_age(self, path: Path, metadata: dict[str, str]) -> None:
        """The file is written before each submission. One of a predecessor study precedes every round of this study."""
        stored_round = int(metadata["round"]) if metadata.get("study_id") == self._study["study_id"] else 0
        merged_round, accept_path = self._study["last_merged_round"], path.with_suffix(_ACCEPT_SUFFIX)
        if stored_round < merged_round and not (self._dry_run or accept_path.exists()):
            origin = f"round {stored_round}" if stored_round else "no round of this study"
            raise SwarmLedgerError(
                f"{path} is outdated: it is from {origin}, but round {merged_round} has merged an update of this "
                f"site; copy the site's last file there, or create the empty file {accept_path} to continue from this "
                "one and lose the later local training"
            )
