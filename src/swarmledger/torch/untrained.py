"""Finds the parameters that only their optimizer has moved in a round, with a zero gradient in every step.

Weight decay and momentum still move them, so a secure update declares them as `untrained_tensors`. Any other change is
the script's own training, such as an EMA. See journal/bug-untrained-head-is-not-declared.md.
"""

import weakref
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from swarmledger.torch.dtensors import get_local_tensor
from swarmledger.torch.optimization import StepCall, call_before_update, list_optimized_parameters
from swarmledger.torch.state import are_identical
from swarmledger.torch.tensor_access import sum_bytes


class GradientMonitor:
    """Observes the steps of all optimizers, because a script need not pass its own to the callback.

    At a step, the gradients are already averaged over the ranks. A parameter is read only until its first gradient
    other than zero, so usually only the round's first step has a cost.
    """

    def __init__(self) -> None:
        self._candidates: dict[str, torch.Tensor] = {}
        self._checksums: dict[str, torch.Tensor] = {}
        """For each candidate with a zero gradient, its checksum after its optimizer's last step."""
        self._stepping_names: dict[int, list[str]] = {}
        self._hooks = ExitStack()
        weakref.finalize(self, self._hooks.close)

    def start_round(
        self, parameters: Mapping[str, torch.Tensor], get_committed_tensor: Callable[[str], torch.Tensor]
    ) -> None:
        """`parameters` has the module's own shared parameters, by their names in the study."""
        self.stop_round()
        self._candidates, self._get_committed_tensor = dict(parameters), get_committed_tensor
        get_monitor = weakref.ref(self)

        def begin_step(optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]) -> StepCall | None:
            """A global hook precedes an optimizer's own, so this reads the gradients before FedProx adds to them."""
            if (monitor := get_monitor()) is None:
                return None
            return call_before_update(lambda: monitor._read_gradients(optimizer), arguments, options)

        def end_step(optimizer: Optimizer, arguments: object, options: object) -> None:
            if (monitor := get_monitor()) is not None:
                monitor._record_checksums(monitor._stepping_names.pop(id(optimizer), []))

        self._hooks.callback(register_optimizer_step_pre_hook(begin_step).remove)
        self._hooks.callback(register_optimizer_step_post_hook(end_step).remove)

    def stop_round(self) -> None:
        """Remove the hooks. No tensor counts as untrained until the next `start_round`."""
        self._hooks.close()
        self._candidates, self._checksums, self._stepping_names = {}, {}, {}

    def list_untrained_names(self) -> set[str]:
        """Of a sharded parameter, only this rank's shard counts."""
        return set(filter(self._is_unchanged, self._candidates.keys() & self._checksums.keys()))

    def _read_gradients(self, optimizer: Optimizer) -> None:
        """Other parameters' gradients may have been applied and cleared, or contain FedProx's term."""
        parameter_ids = set(map(id, list_optimized_parameters(optimizer))) if self._candidates else set()
        candidates = [(name, item) for name, item in self._candidates.items() if id(item) in parameter_ids]
        gradients = {name: get_local_tensor(item.grad) for name, item in candidates if item.grad is not None}
        # All reductions are queued before the first result is read, so a GPU is synchronized once.
        flags = {name: (item._values() if item.is_sparse else item).any() for name, item in gradients.items()}
        for name, is_nonzero in flags.items():
            if is_nonzero or not self._is_unchanged(name):
                del self._candidates[name]
        self._stepping_names[id(optimizer)] = list(flags)

    def _is_unchanged(self, name: str) -> bool:
        """Compares with its optimizer's last step, or else with the committed model."""
        value = get_local_tensor(self._candidates[name])
        if name in self._checksums:
            return sum_bytes(value).equal(self._checksums[name])
        return are_identical(value, self._get_committed_tensor(name))

    def _record_checksums(self, names: list[str]) -> None:
        for name in self._candidates.keys() & names:
            self._checksums[name] = sum_bytes(get_local_tensor(self._candidates[name]))
