"""The stored tensors of submodules that a script adds after `on_train_begin`, which a new module may lack."""

import json
import logging
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

import torch

from swarmledger.text import format_list
from swarmledger.torch.evaluation import use_mode
from swarmledger.torch.local_files import write_tensor_file
from swarmledger.torch.optimization import list_optimized_parameters
from swarmledger.torch.roles import list_loss_constants
from swarmledger.torch.state import (
    Tensors,
    are_identical,
    get_state,
    group_aliases,
    is_dense_tensor,
    load_tensors,
    map_modules_by_prefix,
    map_parameters_to_state_names,
)

logger = logging.getLogger("swarmledger.torch")

_ADDED_SUBMODULES_KEY = "added_submodules"


class AddedSubmodules:
    """Construct it in `on_train_begin`."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._initial_paths = set(map_modules_by_prefix(module))
        self._known_names = set(get_state(module))
        self._added_paths: set[str] = set()
        """Also those of earlier rounds and processes, whose tensors the history may have."""
        self._visited_paths: set[str] = set()
        self.pending_tensors: Tensors = {}
        """The stored tensors that are not loaded. They stay in the site's file."""
        self.has_stepped = False
        """A submodule that appears after this process's first step may stem from its training, as a calibration."""

    def create_metadata(self) -> dict[str, str]:
        self._added_paths |= map_modules_by_prefix(self._module).keys() - self._initial_paths
        return {_ADDED_SUBMODULES_KEY: json.dumps(sorted(self._added_paths))} if self._added_paths else {}

    def defer_absent_tensors(self, tensors: Tensors, metadata: dict[str, str]) -> Tensors:
        """Keep the stored `tensors` of absent submodules for a later load, and return the others."""
        self._added_paths = _read_added_paths(metadata)
        self.pending_tensors = {name: tensors[name] for name in _list_absent_names(self._module, tensors, metadata)}
        return {name: value for name, value in tensors.items() if name not in self.pending_tensors}

    def load_pending_tensors(self, back_up_tensors: Callable[[Tensors], None]) -> set[str]:
        """Load the tensors of the submodules that have appeared since the last call, and return their names."""
        if self.has_stepped:
            return set()
        if not (paths := {name.rpartition(".")[0] for name in self.pending_tensors} - self._visited_paths):
            return set()
        owners = map_modules_by_prefix(self._module)
        if not (paths := paths & owners.keys()):
            return set()
        with use_mode(self._module, is_training=True):
            names = self._select_loadable_names({path: owners[path] for path in paths})
            # A loss's constants, such as class weights, are the script's.
            names = names.difference(*(list_loss_constants(path, owner) for path, owner in owners.items()))
            state = {name: value for name, value in get_state(self._module).items() if is_dense_tensor(value)}
            equal_names = {
                name for name in names & state.keys() if are_identical(state[name], self.pending_tensors[name])
            }
            back_up_tensors({name: state[name] for name in (names - equal_names) & state.keys()})
            load_tensors(self._module, {name: self.pending_tensors[name] for name in names}, allow_resize=True)
        self._visited_paths |= paths
        self.discard_pending_tensors(names)
        if names:
            logger.warning("restored the local tensors %s of this site's last update", format_list(sorted(names)))
        return names

    def back_up_replaced_tensors(self, new_tensors: Tensors, backup_path: Path) -> None:
        """Move the pending tensors that have other values in `new_tensors` to `backup_path`, unless that exists."""
        tensors = self.pending_tensors
        names = [name for name in tensors.keys() & new_tensors if not are_identical(new_tensors[name], tensors[name])]
        # After a second restart in one round, the existing file has the longer training.
        if names and not backup_path.exists():
            write_tensor_file(backup_path, {name: tensors[name] for name in names}, {"format": "pt"})
            logger.warning(
                "the local tensors %s continue from the script's values, and the stored ones are now in %s; for a "
                "restart to load them, create their submodules before on_train_begin, and list them in local_tensors",
                format_list(sorted(names)),
                backup_path,
            )
        self.discard_pending_tensors(new_tensors)

    def discard_pending_tensors(self, names: Collection[str]) -> None:
        self.pending_tensors = {name: value for name, value in self.pending_tensors.items() if name not in names}

    def report_unshared_parameters(self, optimizers: Sequence[torch.optim.Optimizer]) -> None:
        parameters = {parameter for optimizer in optimizers for parameter in list_optimized_parameters(optimizer)}
        state_names = map_parameters_to_state_names(self._module)
        if not (names := {name for value, name in state_names.items() if value in parameters} - self._known_names):
            return
        groups = [group for group in group_aliases(get_state(self._module)) if self._known_names.intersection(group)]
        self._known_names |= names
        if names := names.difference(*groups):
            logger.warning(
                "the trained parameters %s were created after on_train_begin, so they are not shared; to share them, "
                "create them before save_model writes the study's initial model",
                format_list(sorted(names)),
            )

    def _select_loadable_names(self, owners: dict[str, torch.nn.Module]) -> set[str]:
        state, names = get_state(self._module), set()
        for name, value in self.pending_tensors.items():
            path, _, attribute = name.rpartition(".")
            has_same_shape = is_dense_tensor(state.get(name)) and state[name].shape == value.shape
            if path in owners and (has_same_shape or attribute in owners[path]._buffers):
                names.add(name)
        # An average may hold a reference to the trained network, which has the study's model by now.
        return names.difference(*(group for group in group_aliases(state) if not names.issuperset(group)))


def omit_absent_submodules(module: torch.nn.Module, tensors: Tensors, metadata: dict[str, str]) -> Tensors:
    """Return `tensors` without those of the added submodules in `metadata` that `module` lacks."""
    if names := _list_absent_names(module, tensors, metadata):
        logger.warning(
            "the stored local tensors %s are not loaded, because the module lacks their submodules; to load them, "
            "create those before load_model, and list them in local_tensors",
            format_list(sorted(names)),
        )
    return {name: value for name, value in tensors.items() if name not in names}


def _list_absent_names(module: torch.nn.Module, tensors: Tensors, metadata: dict[str, str]) -> set[str]:
    paths = _read_added_paths(metadata) - map_modules_by_prefix(module).keys()
    return {name for name in tensors if name.rpartition(".")[0] in paths} - get_state(module).keys()


def _read_added_paths(metadata: dict[str, str]) -> set[str]:
    return set(json.loads(metadata.get(_ADDED_SUBMODULES_KEY, "[]")))
