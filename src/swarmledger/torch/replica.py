"""The site's copy of the study's model: the module that trains, and the committed state that it started from."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
from torch.utils.hooks import RemovableHandle

from swarmledger.client.model import Weights
from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.selection import FileMatch, Patterns, TensorSelection
from swarmledger.torch.state import (
    Tensors,
    convert_to_array,
    copy_to_cpu,
    get_state,
    is_dense_tensor,
    is_finite,
    load_tensors,
    map_parameters_to_state_names,
    normalize_name,
    replace_values,
)

logger = logging.getLogger("swarmledger.torch")

_RUNNING_STATISTICS = ("running_mean", "running_var", "num_batches_tracked")


class Replica:
    """The committed state is the committed model, plus the values that the local tensors had when it was loaded."""

    def __init__(self, module: torch.nn.Module, local_tensors: Patterns) -> None:
        self._module = module
        self.selection = TensorSelection(module, local_tensors)
        # Refuses unsupported state now: the first round may open hours later.
        self.selection.select_file_tensors()
        self._check_local_parameter_names()
        self._match = FileMatch({}, {}, {})
        self._local_snapshot: Tensors = {}
        self._frozen_layers: dict[torch.nn.Module, RemovableHandle] = {}

    def load_committed_model(self, tensors: Tensors) -> None:
        match = self.selection.match_file(tensors, allow_cast=False)
        if not self._match.values:
            self._warn_about_overwritten_buffers(match)
        self.selection.load_file(match)
        self._match = match
        # A parameter that is frozen now cannot change, and may be a backbone of many gigabytes.
        frozen_names = self.selection.parameter_names - self._get_trainable_parameters().keys()
        skipped_names = match.values.keys() | frozen_names | self.selection.loss_buffer_names
        state = get_state(self._module)
        self._freeze_normalization_layers(frozen_names)
        self._local_snapshot = copy_to_cpu(
            {name: state[name] for name in state.keys() - skipped_names if is_dense_tensor(state[name])}
        )

    def release_layers(self) -> None:
        """Let the script's `train()` control the frozen normalization layers again."""
        self._set_frozen_layers(set())

    def restore_committed_state(self) -> None:
        load_tensors(self._module, self._get_committed_state())

    @contextmanager
    def use_committed_state(self) -> Iterator[None]:
        state = self._get_current_state()
        trained_state = copy_to_cpu({name: state[name] for name in self._get_committed_state()})
        self.restore_committed_state()
        try:
            yield
        finally:
            load_tensors(self._module, trained_state)

    def get_committed_state_dict(self) -> dict[str, Any]:
        return replace_values(self._module.state_dict(), self._get_committed_state())

    def check_tensor_names(self) -> None:
        """Raise now, and not after a round of training, if the module has lost a tensor of the study."""
        self._get_current_state()

    def export_update(self) -> Weights:
        """Return arrays with the committed model's names. They share memory with CPU tensors of the module."""
        state = self._get_current_state()
        tensors = self._match.constants | {key: state[name] for key, name in self._match.shared_names.items()}
        return {name: convert_to_array(name, tensor) for name, tensor in tensors.items()}

    def find_non_finite_tensor(self) -> str | None:
        state = self._get_current_state()
        local_names = self._local_snapshot.keys() & self.selection.trainable_names & state.keys()
        names = [*self._match.shared_names.values(), *local_names]
        return next((name for name in names if not is_finite(state[name])), None)

    def get_proximal_anchors(self) -> dict[torch.Tensor, torch.Tensor]:
        """Return the committed value of each shared parameter, on the parameter's device."""
        values = self._match.values
        names = map_parameters_to_state_names(self._module)
        return {parameter: values[name].to(parameter.device) for parameter, name in names.items() if name in values}

    def _check_local_parameter_names(self) -> None:
        """Whether a local tensor is frozen or trained is looked up by its name in `named_parameters`."""
        local_names = self.selection.matched_names - self.selection.parameter_names
        for name in local_names.intersection(map_parameters_to_state_names(self._module).values()):
            raise SwarmLedgerError(
                f"the local {describe_tensor(name)} has different names in state_dict() and named_parameters(); "
                "remove the wrapper or hook that renames it"
            )

    def _get_current_state(self) -> dict[str, Any]:
        """Return the module's state, which must still have the study's tensors."""
        state = get_state(self._module)
        if missing_names := self._match.values.keys() - state.keys():
            raise SwarmLedgerError(
                f"{describe_tensor(min(missing_names))} has left the module's state_dict during the training, as after "
                "torch.nn.utils.prune or a parametrization. A study's tensors are fixed: make such a change before "
                "save_model writes the initial model and at every site, or apply it to the final model"
            )
        return state

    def _get_committed_state(self) -> Tensors:
        """A local cache that was resized or removed since the snapshot keeps its current state."""
        state = get_state(self._module)
        snapshot = self._local_snapshot.items()
        return self._match.values | {
            name: value for name, value in snapshot if name in state and state[name].shape == value.shape
        }

    def _get_trainable_parameters(self) -> dict[str, torch.nn.Parameter]:
        parameters = self._module.named_parameters(remove_duplicate=False)
        return {normalize_name(name): parameter for name, parameter in parameters if parameter.requires_grad}

    def _freeze_normalization_layers(self, frozen_names: set[str]) -> None:
        """Hold the normalization layers of a frozen, local backbone in evaluation mode.

        `requires_grad` does not stop their statistics from changing. The shared tensors would then fit each site's
        statistics, and not the backbone with which the study's model is used (journal/trainer-callbacks.md).
        """
        local_names, layers = self.selection.matched_names, set()
        local_parameter_names = local_names & self.selection.parameter_names
        for path, layer in self._module.named_modules():
            prefix = normalize_name(f"{path}.")
            # A layer without parameters is frozen if all local parameters are.
            names = {f"{prefix}{name}" for name, _ in layer.named_parameters(recurse=False)} or local_parameter_names
            if f"{prefix}running_mean" in local_names and names and names <= local_names and names <= frozen_names:
                layers.add(layer)
        self._set_frozen_layers(layers)

    def _set_frozen_layers(self, layers: set[torch.nn.Module]) -> None:
        for layer in self._frozen_layers.keys() - layers:
            self._frozen_layers.pop(layer).remove()
        for layer in layers - self._frozen_layers.keys():
            self._frozen_layers[layer] = layer.register_forward_pre_hook(_enter_evaluation_mode)

    def _warn_about_overwritten_buffers(self, match: FileMatch) -> None:
        """Such a constant may hold site-specific values, such as class weights outside a loss module."""
        state = get_state(self._module)
        names = [
            name
            for name in sorted(
                match.values.keys() - (self.selection.parameter_names - self.selection.constant_parameter_names)
            )
            if not name.endswith(_RUNNING_STATISTICS) and not torch.equal(state[name].cpu(), match.values[name])
        ]
        if names:
            logger.warning(
                "the study's model overwrites different values in %d constant tensors (%s); "
                "list any that belong to this site in local_tensors",
                len(names),
                ", ".join(names[:10]),
            )


def _enter_evaluation_mode(layer: torch.nn.Module, inputs: object) -> None:
    layer.training = False
