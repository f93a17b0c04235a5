"""The callbacks' invariant: outside training steps, forward passes and `modify_model`, shared tensors do not change.

A change that the script undoes before the next check is invisible, such as a swap of an EMA for a validation. See
journal/callback-contract.md.
"""

import logging
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import chain

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.text import format_list
from swarmledger.torch.disk_copies import copy_temporarily
from swarmledger.torch.dtensors import is_dtensor
from swarmledger.torch.evaluation import use_mode
from swarmledger.torch.forward_calls import ForwardWatcher
from swarmledger.torch.state import (
    Tensors,
    get_parameters,
    get_state,
    map_modules_by_prefix,
    map_parameters_to_state_names,
)
from swarmledger.torch.tensor_access import Checksum, ModuleTensors

logger = logging.getLogger("swarmledger.torch")

_MAX_GRADIENT_HOOK_COUNT = 4
# A comparison waits for the accelerator, so this many steps share one wait.
_MAX_DEFERRED_CHECK_COUNT = 32
# Sampling a tensor takes about 1 microsecond, which is up to 5% of the step's time for one below this size.
_SMALL_TENSOR_ELEMENT_COUNT = 2**14
_SMALL_TENSOR_SAMPLE_COUNT = 8
_MAX_SMALL_TENSOR_STRIDE = 32
_REMEDY = (
    "put it inside `with callback.modify_model():` if it is meant for the study, or list the tensors in local_tensors"
)


class ModelGuard:
    """Construct it once the module holds the first committed model. No method is collective.

    With `has_explicit_steps`, only `begin_step` begins a step. Otherwise, so do a training forward pass and a gradient.
    """

    def __init__(self, module: torch.nn.Module, tensors: ModuleTensors, has_explicit_steps: bool) -> None:
        self._module = module
        self._tensors = tensors
        self._has_explicit_steps = has_explicit_steps
        self._watcher = ForwardWatcher(self._enter_forward, self._exit_forward)
        self._gradient_hooks = ExitStack()
        self._checksums: list[Checksum] = []
        """The recorded checksum, and that after later forward passes, whose writes a script may undo."""
        self._full_checksum: Checksum | None = None
        """Of all values, until a step or a validation begins. A change of a few values can miss every sample."""
        self._swapped_values: dict[str, bytes] = {}
        """The full checksum of each tensor that had changed when a validation began."""
        self._deferred_checks: list[tuple[Checksum, list[Checksum], bool]] = []
        self._step_names: frozenset[str] | None = None
        """The tensors that steps compare. None stands for all, until the round's training has changed a parameter."""
        self._recorded_names: frozenset[str] | None = None
        self._violating_names: set[str] = set()
        self._parameter_names: set[str] = set()
        self._element_counts: dict[str, int] = {}
        self._foldable_names: set[str] = set()
        """Frozen weights into which a layer's own `train` may fold an adapter, with a rounding error."""
        self._model_digests: set[int] = set()
        self._reported_names: set[str] = set()
        self._forward_count = 0
        self._block_depth = 0
        self._is_released = False
        self._is_in_step = False
        self._has_gradient = False
        self._has_gradient_hooks = True
        """FSDP calls none, so a training forward pass then stands for a gradient."""
        self._is_forward_exempt = False

    @property
    def is_between_steps(self) -> bool:
        """Whether the module should hold the weights that the last step has left."""
        return not (self._is_in_step or self._block_depth)

    def record_committed_model(self) -> None:
        """Call after each load of a committed model."""
        self._classify_parameters()
        self._step_names = None
        self._record_checksum()
        self._model_digests.add(self._hash_parameters())

    def release(self) -> None:
        """Call once no update can follow."""
        self._is_released = True
        self._gradient_hooks.close()
        self._update_watcher()

    def begin_step(self, has_gradient: bool = True, ignores_buffers: bool = False) -> None:
        if self._block_depth or self._is_released:
            return
        if not self._is_in_step:
            self._defer_check(ignores_buffers)
            if self._checksums[0].is_on_cpu or len(self._deferred_checks) >= _MAX_DEFERRED_CHECK_COUNT:
                self._run_deferred_checks()
            self._is_in_step, self._full_checksum = True, None
            self._watcher.disable_hooks()
        self._has_gradient |= has_gradient

    def end_step(self) -> None:
        """If nothing has begun the step, as in a training without gradients, it began at the end of the last one."""
        if self._is_released:
            return
        if self._violating_names or (self._has_explicit_steps and not self._is_in_step):
            self.verify_model_state()
        previous_checksum = self._checksums[0]
        self._record_checksum()
        if self._step_names is None and (
            trained_names := self._checksums[0].list_changed_names(previous_checksum) & self._parameter_names
        ):
            self._step_names = _select_step_names(self._element_counts, trained_names)

    def end_epoch(self) -> None:
        """End a step of leftover batches. Forward passes without a gradient were a validation, and no step."""
        if not self._has_gradient:
            if self.has_restored_model():
                return
            self.verify_model_state()
        self.end_step()

    def verify_model_state(self, are_tensors_located: bool = False) -> None:
        """Raise if a shared tensor has changed since the last step ended, or between any two earlier steps."""
        if not self._is_released:
            if not are_tensors_located:
                self._tensors.locate_tensors()
            self._defer_check(ignores_buffers=self._is_in_step)
            self._run_deferred_checks()

    def list_changed_names(self) -> set[str]:
        return self._compare_checksums(self._compute_checksum(), self._checksums)

    def has_restored_model(self) -> bool:
        """Return whether the script has replaced its training with a committed model that this process has loaded."""
        if self._is_released or self.list_changed_names().isdisjoint(self._parameter_names):
            return False
        return self._hash_parameters() in self._model_digests

    @contextmanager
    def allow_changes(self) -> Iterator[None]:
        was_in_step = self._is_in_step
        self.begin_step(has_gradient=not was_in_step)
        try:
            yield
        finally:
            self._checksums = [self._compute_checksum()]
            if not was_in_step:
                self._record_full_checksum()
                self._is_in_step = self._has_gradient = False
                self._update_watcher()

    @contextmanager
    def preserve_tensors(
        self, committed_tensors: Tensors, loads_committed_model: bool, block_name: str | None
    ) -> Iterator[set[str]]:
        """Undo what the block writes to shared tensors, since it may stem from validation samples.

        The yielded set gets the tensors that the block leaves changed other than by forward passes. With a
        `block_name`, they raise.
        """
        with use_mode(self._module, is_training=True):
            trained_tensors = copy_temporarily(self._tensors.select_differing_tensors(committed_tensors))
            if trained_tensors and loads_committed_model:
                self._tensors.load_tensors(committed_tensors)
        previous_tensors = committed_tensors | trained_tensors
        # A layer that initializes a tensor from its first batch may record that in a Python flag or counter.
        layers = map_modules_by_prefix(self._module)
        flags = {prefix: _get_integer_attributes(layer) for prefix, layer in layers.items()}
        previous_checksums, forward_count = self._checksums, self._forward_count
        self._checksums = [self._tensors.compute_checksum()]
        self._block_depth += 1
        self._update_watcher()
        undeclared_names: set[str] = set()
        try:
            yield undeclared_names
        finally:
            block_checksums, self._checksums = self._checksums, previous_checksums
            self._block_depth -= 1
            self._update_watcher()
            with use_mode(self._module, is_training=True):
                block_tensors = committed_tensors if loads_committed_model else previous_tensors
                changed_names = set(self._tensors.select_differing_tensors(block_tensors))
                checksum = self._tensors.compute_checksum()
                undeclared_names |= self._compare_checksums(checksum, block_checksums)
                if changed_names and self._forward_count == forward_count:
                    undeclared_names |= (changed_names - self._foldable_names) & checksum.map_names_to_bytes().keys()
                if changed_names or (trained_tensors and loads_committed_model):
                    self._tensors.load_tensors(previous_tensors)
            for prefix in {name.rpartition(".")[0] for name in changed_names - self._foldable_names} & layers.keys():
                vars(layers[prefix]).update(flags[prefix])
        if block_name is not None:
            if undeclared_names and not self._is_released:
                raise SwarmLedgerError(
                    f"{block_name} has changed the shared tensors {format_list(sorted(undeclared_names))} outside a "
                    f"forward pass, and has not restored them. Undo the change before {block_name} ends, {_REMEDY}"
                )
            self._report_discarded_changes(block_name, changed_names - self._foldable_names)

    def _classify_parameters(self) -> None:
        """A script may freeze or unfreeze parameters at any time, so this runs once per round."""
        state, layers = get_state(self._module), list(self._module.modules())
        self._element_counts = {name: value.numel() for name, value in self._tensors.locate_tensors(state).items()}
        shared_names, state_names = self._element_counts.keys(), map_parameters_to_state_names(self._module, state)
        parameters = {name: value for value, name in state_names.items()} | get_parameters(self._module)
        self._parameter_names = parameters.keys() & shared_names
        folding_layers = [layer for layer in layers if type(layer).train is not torch.nn.Module.train]
        foldable_values = {value for layer in folding_layers for value in layer.parameters() if not value.requires_grad}
        self._foldable_names = {name for name in self._parameter_names if parameters[name] in foldable_values}
        self._watcher.set_layers(layer for layer in layers if _has_tensors(layer))
        self._gradient_hooks.close()
        self._has_gradient_hooks = not any(map(is_dtensor, state_names))
        if not self._has_explicit_steps:
            self._watch_gradients(value for value, name in state_names.items() if name in shared_names)

    def _watch_gradients(self, shared_parameters: Iterable[torch.Tensor]) -> None:
        """A compiled function's forward pass is not reported, and has changed the buffers by its first gradient."""
        parameters = [value for value in shared_parameters if value.requires_grad and not value.is_inference()]
        hook = torch.utils.hooks.unserializable_hook(lambda gradient: self.begin_step(ignores_buffers=True))
        for parameter in parameters[:: -(len(parameters) // _MAX_GRADIENT_HOOK_COUNT + 1)]:
            self._gradient_hooks.callback(parameter.register_hook(hook).remove)

    def _enter_forward(self, layer: torch.nn.Module) -> None:
        self._is_forward_exempt = False
        is_training_pass = torch.is_grad_enabled() and getattr(layer, "training", False)
        if is_training_pass and not (self._block_depth or self._has_explicit_steps):
            self.begin_step(has_gradient=not self._has_gradient_hooks)
        else:
            self._forward_count += 1
            if self._full_checksum is not None and not self._block_depth:
                self._record_swapped_values(self._full_checksum)
            self._is_forward_exempt = not self.list_changed_names()

    def _exit_forward(self) -> None:
        if self._is_forward_exempt:
            self._checksums = [self._checksums[0], self._compute_checksum()]

    def _compute_checksum(self) -> Checksum:
        return self._tensors.compute_checksum(None if self._block_depth else self._recorded_names)

    def _defer_check(self, ignores_buffers: bool) -> None:
        self._deferred_checks.append((self._compute_checksum(), self._checksums, ignores_buffers))
        if (checksum := self._full_checksum) is not None and not self._block_depth:
            self._deferred_checks.append((self._tensors.compute_full_checksum(), [checksum], ignores_buffers))
        if self._swapped_values and not self._block_depth:
            values = self._tensors.compute_full_checksum().map_names_to_bytes()
            self._violating_names |= {name for name, _ in self._swapped_values.items() & values.items()}
            self._swapped_values = {}

    def _record_swapped_values(self, previous_checksum: Checksum) -> None:
        """The forward passes of a validation may write, so only an earlier change that stays is a violation."""
        checksum, self._full_checksum = self._tensors.compute_full_checksum(), None
        names = self._compare_checksums(checksum, [previous_checksum]) & self._parameter_names
        values = checksum.map_names_to_bytes() if names else {}
        self._swapped_values = {name: values[name] for name in names}

    def _record_full_checksum(self) -> None:
        self._swapped_values = {}
        self._full_checksum = None if self._is_released else self._tensors.compute_full_checksum()

    def _record_checksum(self) -> None:
        self._recorded_names = self._step_names
        self._record_full_checksum()
        self._checksums = [self._compute_checksum()]
        self._is_in_step = self._has_gradient = False
        self._update_watcher()

    def _update_watcher(self) -> None:
        if self._block_depth or not (self._is_in_step or self._is_released):
            self._watcher.enable_hooks()
        else:
            self._watcher.disable_hooks()

    def _compare_checksums(self, checksum: Checksum, accepted_checksums: list[Checksum]) -> set[str]:
        if names := checksum.list_changed_names(accepted_checksums[-1]):
            return (names & checksum.list_changed_names(accepted_checksums[0])) - self._foldable_names
        return names

    def _run_deferred_checks(self) -> None:
        """The error repeats, because later steps may have trained on the changed values."""
        while self._deferred_checks:
            checksum, accepted_checksums, ignores_buffers = self._deferred_checks.pop()
            if names := self._compare_checksums(checksum, accepted_checksums):
                self._violating_names |= names & self._parameter_names if ignores_buffers else names
        if self._violating_names:
            raise SwarmLedgerError(
                f"the shared tensors {format_list(sorted(self._violating_names))} have changed outside a training "
                "step, so this trainer submits no further update. Restore a checkpoint before on_train_begin or after "
                f"on_train_end. Make any other change between a step's forward pass and its on_batch_end, {_REMEDY}"
            )

    def _hash_parameters(self) -> int:
        samples = self._tensors.compute_checksum().map_names_to_bytes()
        return hash(frozenset(item for item in samples.items() if item[0] in self._parameter_names))

    def _report_discarded_changes(self, block_name: str, names: set[str]) -> None:
        if new_names := names - self._reported_names:
            self._reported_names |= new_names
            logger.warning(
                "%s has changed the shared tensors %s, and that change is discarded; %s",
                block_name,
                format_list(sorted(new_names)),
                _REMEDY,
            )


def _select_step_names(element_counts: dict[str, int], trained_names: set[str]) -> frozenset[str]:
    """Return all large tensors and evenly spaced small ones. A restored checkpoint changes the trained ones."""
    names = {name for name, count in element_counts.items() if count >= _SMALL_TENSOR_ELEMENT_COUNT}
    for group in (trained_names - names, element_counts.keys() - trained_names - names):
        stride = min(len(group) // _SMALL_TENSOR_SAMPLE_COUNT, _MAX_SMALL_TENSOR_STRIDE) or 1
        names.update(sorted(group)[::stride])
    return frozenset(names)


def _has_tensors(layer: torch.nn.Module) -> bool:
    """A layer without tensors, such as an augmentation, may run before a step or in a data loader's worker."""
    has_own_parameter = any(value is not None for value in layer._parameters.values())
    return has_own_parameter or next(chain(layer.parameters(), layer.buffers()), None) is not None


def _get_integer_attributes(layer: torch.nn.Module) -> dict[str, int]:
    return {name: value for name, value in vars(layer).items() if isinstance(value, int) and name != "training"}
