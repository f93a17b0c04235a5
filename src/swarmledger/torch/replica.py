"""The site's copy of the study's model: the module that trains, and the committed state that it started from."""

import logging
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, get_args

import torch
from torch.nn.modules.module import register_module_forward_pre_hook

from swarmledger.client.update import LazyWeights
from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.text import format_list
from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.evaluation import use_mode
from swarmledger.torch.frozen_tensors import list_unused_means
from swarmledger.torch.loading import load_tensors, replace_values
from swarmledger.torch.local_state import LocalState, Version
from swarmledger.torch.model_guard import ModelGuard
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.selection import FileMatch, TensorSelection
from swarmledger.torch.state import (
    Tensors,
    copy_to_cpu,
    get_parameters,
    get_state,
    is_finite,
    map_modules_by_prefix,
    map_parameters_to_state_names,
    map_tensors,
    normalize_name,
)
from swarmledger.torch.streams import ModelReceiver, copy_tensors, offer_tensors
from swarmledger.torch.tensor_access import ModuleTensors
from swarmledger.torch.tensor_resets import ResetWatcher
from swarmledger.torch.termination import defer_signals

logger = logging.getLogger("swarmledger.torch")

_RUNNING_STATISTICS = ("running_mean", "running_var", "num_batches_tracked")


class Replica:
    """The committed state is the committed model, plus the values that the local tensors had when it was loaded.

    A change of a local tensor while the module holds the committed model, as by a hook, becomes part of that state.
    """

    local_state: LocalState
    guard: ModelGuard
    _shared_tensors: ModuleTensors

    def __init__(
        self,
        module: torch.nn.Module,
        selection: TensorSelection,
        state_directory: Path | None,
        has_explicit_steps: bool,
    ) -> None:
        self._module = module
        self._state_directory = state_directory
        self.selection = selection
        self.receiver = ModelReceiver(module, selection)
        # Refuses unsupported state now: the first round may open hours later.
        self.selection.select_file_tensors()
        self._check_local_parameter_names()
        self._match = FileMatch({}, {}, {})
        self._frozen_layers: dict[torch.nn.Module, _FrozenLayer] = {}
        self.unfrozen_mean_names: set[str] = set()
        """The `running_mean` of each local normalization layer that has no weight and may train in this round."""
        self._site_statistics_names: set[str] = set()
        self._is_holding = False
        self._conflicting_names: set[str] = set()
        self._has_explicit_steps = has_explicit_steps
        # A buffer that is registered as None, such as a cache, may get its value later.
        self._declared_names = get_state(module).keys() | {
            f"{prefix}.{key}".removeprefix(".")
            for prefix, layer in map_modules_by_prefix(module).items()
            for key, _ in layer._buffers.items()
        }

    @contextmanager
    def receive_model(self) -> Iterator[None]:
        """The block downloads a model and loads it. If it fails in between, the module holds no part of that model."""
        try:
            yield
        finally:
            with defer_signals():
                if names := self.receiver.overwritten_names.values():
                    load_tensors(self._module, {name: self._match.values[name] for name in names})
                    self.guard.record_committed_model()
                self.receiver.clear()

    def load_committed_model(self, restored_names: Collection[str]) -> None:
        """Load the receiver's model. `restored_names` are the local tensors that an earlier process has trained."""
        match = self.selection.match_file(self.receiver.tensors, allow_cast=False)
        if self._match.values:
            with defer_signals():
                try:
                    loaded_ids = {id(self.receiver.tensors[name]) for name in self.receiver.overwritten_names}
                    loaded_names = {name for name, value in match.values.items() if id(value) in loaded_ids}
                    self.selection.load_file(match, loaded_names | match.backbone_values.keys())
                    self._replace_committed_copy(match)
                finally:
                    self.guard.record_committed_model()
                self.local_state.take_snapshot()
        else:
            self._warn_about_overwritten_buffers(match)
            self.selection.load_file(match, restored_names)
            self._shared_tensors = ModuleTensors(self._module, match.values)
            self.guard = ModelGuard(self._module, self._shared_tensors, self._has_explicit_steps)
            self.guard.record_committed_model()
            self.local_state = LocalState(self._module, match.values, restored_names, self._state_directory)
            self.local_state.is_empty = self._declared_names <= match.values.keys()
            self.selection.shards.sources |= {
                version: partial(self.local_state.get_version, version) for version in get_args(Version)
            }
            self._site_statistics_names = {*restored_names, *list_unused_means(self.local_state.snapshot)}
            self._match, self.receiver.overwrites_module = match, True
        unfrozen_names = self.local_state.trainable_names | self.local_state.trained_names
        self._freeze_normalization_layers(self.selection.parameter_names - unfrozen_names)

    def _replace_committed_copy(self, match: FileMatch) -> None:
        """The previous copy's buffer is reused, unless the script still has a view of it, as in a checkpoint."""
        self._match = match
        tensors = {name: self.receiver.tensors[name] for name in self.receiver.overwritten_names}
        copies = {id(tensors[name]): value for name, value in copy_tensors(tensors).items()}
        match.values.update({name: copies.get(id(value), value) for name, value in match.values.items()})
        self.receiver.clear()

    def release(self) -> None:
        """Remove all hooks, and undo the training, which may have continued after the study's end."""
        self.guard.release()
        self.local_state.release()
        self._set_frozen_layers(set())
        self.restore_committed_state()

    def restore_committed_state(self) -> None:
        with use_mode(self._module, is_training=True):
            snapshot, tensors = self.local_state.snapshot, self._get_committed_state()
            tensors |= {name: snapshot[name] for name in self.local_state.list_non_finite_names()}
            load_tensors(self._module, tensors, allow_resize=True)

    def has_committed_model(self) -> bool:
        return not self._shared_tensors.select_differing_tensors(self._match.values)

    @contextmanager
    def hold_committed_state(self) -> Iterator[None]:
        """For a block in which the module's local tensors are the committed ones, whatever the block writes to them."""
        was_holding, self._is_holding = self._is_holding, True
        try:
            yield
        finally:
            self._is_holding = was_holding

    @contextmanager
    def use_committed_state(self, block_name: str | None) -> Iterator[None]:
        """With a `block_name`, the block must not change shared tensors."""
        with use_mode(self._module, is_training=True):
            state, committed_state = get_state(self._module), self._get_committed_state()
            committed_state = {name: committed_state[name] for name in committed_state.keys() - self._match.values}
            if self._is_holding:
                # `_get_committed_state` has not compared them, and the enclosing block may have changed one.
                self.local_state.compare_disk_copies()
            disk_copies = self.local_state.get_disk_copies()
            trained_state = copy_to_cpu({name: state[name] for name in committed_state})
            other_names = (self.local_state.snapshot.keys() & state.keys()) - committed_state.keys()
            other_local_state = copy_to_cpu({name: state[name] for name in other_names})
            changed_names = set() if self._is_holding else self.local_state.list_changed_names()
            load_tensors(self._module, committed_state)
            state = get_state(self._module) if changed_names else {}
            watched_state = {name: state[name] for name in changed_names & committed_state.keys()}
            resets = ResetWatcher(watched_state, self._module.parameters())
        replaced_names: set[str] = set()
        try:
            with (
                self.hold_committed_state(),
                self.preserve_shared_tensors(block_name, True) as replaced_names,
                resets.watch_tensors(),
            ):
                yield
        finally:
            with use_mode(self._module, is_training=True):
                if replaced_names or self._list_new_names():
                    # The local tensors belong to the model that the block has loaded, such as an EMA.
                    self._warn_about_replaced_model(replaced_names)
                    other_local_state |= self.local_state.select_differing_copies(disk_copies)
                    load_tensors(self._module, other_local_state, allow_resize=True)
                elif not self._is_holding:
                    changes = self.local_state.adopt_changes(changed_names - committed_state.keys())
                    reset_names = resets.list_final_resets(partial(get_state, self._module))
                    trained_state |= {name: committed_state[name] for name in reset_names}
                    changed_names -= resets.reset_names
                    for name in changes.keys() & trained_state.keys():
                        value, trained_value = changes[name], trained_state[name]
                        # The block's values stay, except in the elements that this round's training has changed.
                        if name in changed_names and value.shape == trained_value.shape and not _is_reset(value):
                            is_untrained = trained_value == committed_state[name]
                            if ((value != committed_state[name]) & ~is_untrained).any():
                                self._warn_about_discarded_write(name)
                            value = torch.where(is_untrained, value, trained_value)
                        trained_state[name] = value
                load_tensors(self._module, trained_state)

    @contextmanager
    def preserve_shared_tensors(self, block_name: str | None, loads_committed_model: bool) -> Iterator[set[str]]:
        with self.guard.preserve_tensors(self._match.values, loads_committed_model, block_name) as replaced_names:
            yield replaced_names
        self.check_tensor_names()

    def get_committed_state_dict(self) -> dict[str, Any]:
        """The result shares no memory with the local tensors that the training changes."""
        with use_mode(self._module, is_training=True):
            tensors = self._get_committed_state()
            if self._is_holding:
                current_tensors = self.local_state.get_current_tensors()
                names = self.local_state.snapshot.keys() & current_tensors.keys()
                tensors |= copy_to_cpu({name: current_tensors[name] for name in names})
            return replace_values(self._module.state_dict(), tensors)

    def check_tensor_names(self, state: Tensors | None = None) -> None:
        """Raise if the module has lost a tensor of the study, or has gained one since `on_train_begin`."""
        state = get_state(self._module) if state is None else state
        self._shared_tensors.locate_tensors(state)
        if names := state.keys() - self._declared_names:
            raise SwarmLedgerError(
                f"the tensors {format_list(sorted(names))} were created after on_train_begin, so they can be neither "
                "shared nor restored at a restart. Create them before the training starts, and either include them in "
                "the study's initial model or list them in local_tensors"
            )

    def list_shared_parameters(self) -> list[torch.nn.Parameter]:
        local_names = self.selection.matched_names
        return [value for name, value in self._module.named_parameters() if normalize_name(name) not in local_names]

    def get_shared_parameters(self) -> Tensors:
        """Return the module's own shared parameters, with the committed model's names."""
        parameters = get_parameters(self._module)
        return {key: parameters[name] for key, name in self._match.shared_names.items() if name in parameters}

    def get_committed_tensor(self, file_name: str) -> torch.Tensor:
        return self._match.values[self._match.shared_names[file_name]]

    def export_update(self) -> LazyWeights:
        """Call it on every rank. The result has the committed model's names, and reads the module when it is used."""
        state = self._shared_tensors.export_tensors()
        tensors = self._match.constants | {key: state[name] for key, name in self._match.shared_names.items()}
        return offer_tensors(self.selection.shards, tensors, self.selection.resolve_names(tensors))

    def broadcast_shared_tensors(self, ranks: RankGroup) -> None:
        with use_mode(self._module, is_training=True):
            load_tensors(self._module, ranks.broadcast_tensors(self._shared_tensors.export_tensors), allow_resize=True)

    def check_update(self) -> str | None:
        """Raise if the script has broken the contract. Return the name of a tensor with a non-finite value."""
        state = get_state(self._module)
        self.check_tensor_names(state)
        self.guard.verify_model_state(are_tensors_located=True)
        if self.selection.shards.ranks.rank and not self.selection.shards.is_sharded:
            return None
        state = self._shared_tensors.export_tensors(state)
        results = map_tensors(lambda name: is_finite(state[name]), state)
        names = [name for name in self._match.shared_names.values() if not results[name]]
        self.local_state.compare_disk_copies()
        return next(iter(names or self.local_state.list_non_finite_names()), None)

    def get_proximal_anchors(self) -> dict[torch.Tensor, torch.Tensor]:
        """Return the committed value of each shared parameter, on the parameter's device."""
        values = self._match.values
        names = map_parameters_to_state_names(self._module)
        return {parameter: values[name].to(parameter.device) for parameter, name in names.items() if name in values}

    def _list_new_names(self) -> set[str]:
        return get_state(self._module).keys() - self._declared_names

    def _check_local_parameter_names(self) -> None:
        """Whether a local tensor is frozen or trained is looked up by its name in `named_parameters`."""
        local_names = self.selection.matched_names - self.selection.parameter_names
        for name in local_names.intersection(map_parameters_to_state_names(self._module).values()):
            raise SwarmLedgerError(
                f"the local {describe_tensor(name)} has different names in state_dict() and named_parameters(); "
                "remove the wrapper or hook that renames it"
            )

    def _get_committed_state(self) -> Tensors:
        """A loss's constants, and a local cache that was resized or removed since the snapshot, keep their state."""
        if not self._is_holding:
            self.local_state.compare_disk_copies()
            self.local_state.check_restorable()
        state = get_state(self._module)
        snapshot = {} if self._is_holding else self.local_state.snapshot
        names = (snapshot.keys() & state.keys()) - self.selection.loss_buffer_names
        return self._match.values | {
            name: snapshot[name] for name in names if state[name].shape == snapshot[name].shape
        }

    def _freeze_normalization_layers(self, frozen_names: set[str]) -> None:
        """Hold the normalization layers of a frozen, local backbone in evaluation mode.

        `requires_grad` does not stop their statistics from changing. The shared tensors would then fit each site's
        statistics, and not the backbone with which the study's model is used (journal/trainer-callbacks.md).
        """
        local_names, layers = self.selection.matched_names, set()
        local_parameter_names = local_names & self.selection.parameter_names
        self.unfrozen_mean_names = set()
        for path, layer in self._module.named_modules() if local_names else ():
            prefix = normalize_name(f"{path}.")
            if f"{prefix}running_mean" not in local_names:
                continue
            names = {f"{prefix}{name}" for name, _ in layer.named_parameters(recurse=False)}
            # A layer without parameters is frozen if all local parameters are, and it has pretrained statistics.
            if not names and f"{prefix}running_mean" not in self._site_statistics_names:
                names = local_parameter_names
            if names and names <= local_names and names <= frozen_names:
                layers.add(layer)
            elif getattr(layer, "weight", None) is None:
                self.unfrozen_mean_names.add(f"{prefix}running_mean")
        self._set_frozen_layers(layers)

    def _set_frozen_layers(self, layers: set[torch.nn.Module]) -> None:
        for layer in self._frozen_layers.keys() - layers:
            self._frozen_layers.pop(layer).release()
        for layer in layers - self._frozen_layers.keys():
            self._frozen_layers[layer] = _FrozenLayer(layer, self._module)

    def _warn_about_replaced_model(self, names: set[str]) -> None:
        if self.local_state.snapshot and not names <= self._conflicting_names:
            self._conflicting_names |= names
            logger.warning(
                "use_committed_model() ends with other values in the shared tensors %s, so what its block has written "
                "to local tensors is discarded too",
                format_list(sorted(names)),
            )

    def _warn_about_discarded_write(self, name: str) -> None:
        if name not in self._conflicting_names:
            self._conflicting_names.add(name)
            logger.warning(
                "both the training and a validation or use_committed_model() changed the same elements of the local "
                "%s, and the training's values continue; reset it in a training hook instead",
                describe_tensor(name),
            )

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


class _FrozenLayer:
    """Runs a layer in evaluation mode until the script unfreezes it, which may happen within a round."""

    def __init__(self, layer: torch.nn.Module, module: torch.nn.Module) -> None:
        self._was_training = layer.training
        self._scripted_layer = layer if "RecursiveScriptModule" in get_class_names(layer) else None
        if self._scripted_layer is None:
            # TorchScript compiles no hook that is a bound method, and PyTorch 2.6 traces no `WeakKeyDictionary`.
            vars(layer)["_swarmledger_was_training"] = layer.training
            self._hooks = [
                layer.register_forward_pre_hook(_enter_frozen_call),
                layer.register_forward_hook(_exit_frozen_call, always_call=True),
            ]
            return
        # TorchScript runs only global hooks, and only for the outermost module of a call. An exported method runs
        # none, so the layer also stays in evaluation mode between calls.
        owners = {
            item for item in module.modules() if isinstance(item, torch.jit.ScriptModule) and layer in item.modules()
        }

        def enter_call(owner: torch.nn.Module, inputs: object) -> None:
            if owner in owners:
                set_mode(self._was_training)

        def set_mode(mode: bool = True) -> torch.nn.Module:
            type(layer).train(layer, mode)
            self._was_training, layer.training = layer.training, _is_unfrozen(layer)
            return layer

        vars(layer)["train"] = set_mode
        set_mode(layer.training)
        self._hooks = [register_module_forward_pre_hook(enter_call)]

    def release(self) -> None:
        for hook in self._hooks:
            hook.remove()
        if self._scripted_layer is not None:
            vars(self._scripted_layer).pop("train", None)
            self._scripted_layer.training = self._was_training


def _is_reset(value: torch.Tensor) -> bool:
    """Whether a changed buffer holds only zeros, or only ones like a new variance. A counter can reach 1 by adding."""
    return not value.any() or (value.is_floating_point() and value.numel() > 1 and bool(value.eq(1).all()))


def _is_unfrozen(layer: torch.nn.Module) -> bool:
    return layer.training and any(value.requires_grad for value in layer.parameters(recurse=False))


def _enter_frozen_call(layer: torch.nn.Module, inputs: tuple[torch.Tensor]) -> None:
    """`torch.jit.script` compiles a layer's hooks, and requires the annotations of its `forward`."""
    if torch.jit.is_scripting():  # type: ignore[attr-defined]
        layer.training = False
    else:
        layer._swarmledger_was_training = layer.training  # type: ignore[assignment]
        layer.training = _is_unfrozen(layer)


def _exit_frozen_call(layer: torch.nn.Module, inputs: tuple[torch.Tensor], output: torch.Tensor) -> None:
    if not torch.jit.is_scripting():  # type: ignore[attr-defined]
        # `fuse_modules` moves this hook to a layer without the attribute.
        layer.training = getattr(layer, "_swarmledger_was_training", layer.training)


def _enter_evaluation_mode(layer: torch.nn.Module, inputs: object) -> None:
    """A module that was pickled during a training with 0.3.0 or earlier refers to this hook by its name."""
    layer.training = False
