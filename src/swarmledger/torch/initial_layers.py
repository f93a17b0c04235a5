"""The founder's values of a local layer, kept from its first gradient until an update stores its trained values.

A script's checkpoint from that interval has values that belong to no update, and the genesis has only hashes. See
journal/bug-checkpoint-of-unfrozen-layer-is-refused.md.
"""

import hashlib
import logging
from collections import defaultdict
from collections.abc import Collection
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.tensor_catalog import TensorCatalog
from swarmledger.torch.frozen_tensors import compare_with_catalog, list_comparable_names
from swarmledger.torch.local_files import LocalFiles, read_tensor_file, write_tensor_file
from swarmledger.torch.local_state import LocalState, watch_gradient
from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.state import Tensors, are_identical, get_state, map_parameters_to_state_names

logger = logging.getLogger("swarmledger.torch")


class InitialLayers:
    """Has one file per layer in the history directory, because a layer's statistics change with its parameters."""

    def __init__(
        self, module: torch.nn.Module, selection: TensorSelection, catalog: TensorCatalog, files: LocalFiles
    ) -> None:
        self._module = module
        self._selection = selection
        self._catalog = catalog
        self._files = files
        self._names_by_path: dict[Path, set[str]] = defaultdict(set)
        comparable_names = list_comparable_names(selection) if catalog.local_tensors else set()
        for aliases in selection.groups:
            for name in comparable_names.intersection(aliases):
                self._names_by_path[self._compute_path(name)].update(aliases)
        self._pending_paths: set[Path] = set()
        self._gradient_hooks = ExitStack()
        self._parameters: Tensors = {}
        """The frozen ones of the pending layers."""
        self._versions: list[int] = []
        self._local_state: LocalState | None = None

    def read_tensors(self, founder_names: set[str], stored_names: Collection[str]) -> Tensors:
        """Return the kept layers in which one of `founder_names` differs from the genesis, without `stored_names`."""
        state, tensors = get_state(self._module), {}
        for path in self._list_paths():
            names = self._names_by_path[path].difference(stored_names)
            if not all(
                compare_with_catalog(self._module, self._selection, self._catalog, names & founder_names).values()
            ):
                for name, value in read_tensor_file(path, "delete it")[0].items():
                    if name in names and value.shape == state[name].shape:
                        tensors[name] = value
        if tensors:
            logger.warning(
                "restored the initial values of %d local tensors (%s), because no update has stored their training",
                len(tensors),
                ", ".join(sorted(tensors)[:10]),
            )
        return tensors

    def watch_gradients(self, local_state: LocalState, names: set[str]) -> None:
        """Write the committed values of a layer at the first gradient of one of its `names`. Replaces earlier calls."""
        self.release()
        self._pending_paths = self._names_by_path.keys() - self._list_paths()
        for parameter, name in map_parameters_to_state_names(self._module).items():
            if name in names and (path := self._compute_path(name)) in self._pending_paths:
                self._gradient_hooks.callback(watch_gradient(parameter, partial(self._write_layer, local_state, path)))
                if not (parameter.requires_grad or parameter.is_inference()):
                    self._parameters[name] = parameter
        self._local_state, self._versions = local_state, self._list_versions()

    def write_overwritten_layers(self) -> None:
        """Write the committed values of each frozen layer that the script has changed. It misses `.data`."""
        if self._local_state is None or (versions := self._list_versions()) == self._versions:
            return
        copies = self._local_state.get_disk_copies() | self._local_state.snapshot
        for (name, parameter), version, old_version in zip(
            self._parameters.items(), versions, self._versions, strict=True
        ):
            if version != old_version and (path := self._compute_path(name)) in self._pending_paths:
                if self._names_by_path[path] <= copies.keys() and not are_identical(parameter.detach(), copies[name]):
                    self._write_layer(self._local_state, path)
        self._versions = versions

    def write_layers(self, local_state: LocalState, names: set[str]) -> None:
        """Write the committed values of the layers of `names`, which get no gradient. Call after `watch_gradients`."""
        for name in names:
            self._write_layer(local_state, self._compute_path(name))

    def remove_files(self, stored_names: set[str]) -> None:
        """Delete the file of each layer whose parameters, or without any its means, are all among `stored_names`."""
        for path in self._list_paths():
            names = self._names_by_path[path]
            mean_names = {name for name in names if name.endswith("running_mean")}
            if (names & self._selection.parameter_names or mean_names) <= stored_names:
                with suppress(FileNotFoundError, PermissionError):
                    path.unlink()

    def release(self) -> None:
        self._gradient_hooks.close()
        self._pending_paths.clear()
        self._parameters, self._local_state = {}, None

    def _list_versions(self) -> list[int]:
        return [parameter._version for parameter in self._parameters.values()]

    def _compute_path(self, name: str) -> Path:
        digest = hashlib.sha256(name.rpartition(".")[0].encode()).hexdigest()
        return self._files.history_directory / f"{digest}.initial.safetensors"

    def _list_paths(self) -> set[Path]:
        return self._names_by_path.keys() & self._files.history_directory.glob("*.initial.safetensors")

    def _write_layer(self, local_state: LocalState, path: Path) -> None:
        """A failure must not end the training: without the file, a restart refuses a checkpoint's other values."""
        if path not in self._pending_paths:
            return
        self._pending_paths.discard(path)
        names, state = self._names_by_path[path], local_state.get_disk_copies() | local_state.snapshot
        if not names <= state.keys():
            # A large parameter may have only a hash. Its first step has not happened yet.
            state = local_state.get_current_tensors() | state
        tensors = {name: state[name] for name in names & state.keys()}
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            write_tensor_file(path, tensors, {})
        except (OSError, SwarmLedgerError) as error:
            self._pending_paths.clear()
            logger.warning(
                "the initial values of the local tensor %r are not kept for a restart: %s", min(names), error
            )
