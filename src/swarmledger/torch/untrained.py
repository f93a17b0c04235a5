"""Finds the parameters whose gradient was zero in every optimizer step of a round.

Weight decay and momentum still move them, so a secure update declares them as `untrained_tensors`. A parameter whose
gradient is always None is not declared: the optimizer skips it, and any change is the script's own.
"""

import logging
import weakref
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook

from swarmledger.text import format_list
from swarmledger.torch.dtensors import get_local_tensor
from swarmledger.torch.optimization import StepCall, call_before_update, list_optimized_parameters
from swarmledger.torch.tensor_access import sum_bytes

logger = logging.getLogger("swarmledger.torch")


class GradientMonitor:
    """Observes the steps of all optimizers, because a script need not pass its own to the callback.

    At a step, the gradients are already averaged over the ranks. A parameter is read only until its first gradient
    other than zero, so usually only the round's first step has a cost.
    """

    def __init__(self) -> None:
        self._candidates: dict[str, torch.Tensor] = {}
        self._zero_gradient_names: set[str] = set()
        self._modified_names: set[str] = set()
        self._hooks = ExitStack()
        weakref.finalize(self, self._hooks.close)

    def start_round(self, parameters: Mapping[str, torch.Tensor]) -> None:
        """`parameters` has the module's own shared parameters, by their names in the study."""
        self.stop_round()
        self._candidates = dict(parameters)
        get_reader = weakref.WeakMethod(self._read_gradients)

        def handle_step(optimizer: Optimizer, arguments: tuple[Any, ...], options: dict[str, Any]) -> StepCall | None:
            """A global hook precedes an optimizer's own, so this reads the gradients before FedProx adds to them."""
            if (read_gradients := get_reader()) is None:
                return None
            return call_before_update(lambda: read_gradients(optimizer), arguments, options)

        self._hooks.callback(register_optimizer_step_pre_hook(handle_step).remove)

    def stop_round(self) -> None:
        """Remove the hooks. No tensor counts as untrained until the next `start_round`."""
        self._hooks.close()
        self._candidates, self._zero_gradient_names = {}, set()

    def list_untrained_names(self) -> set[str]:
        """Of a sharded parameter, only this rank's shard counts."""
        return self._candidates.keys() & self._zero_gradient_names

    @contextmanager
    def watch_changes(self) -> Iterator[None]:
        """Record which of the parameters that may still be untrained the block changes."""
        sums = {name: sum_bytes(get_local_tensor(item)) for name, item in self._candidates.items()}
        yield
        new_sums = {name: sum_bytes(get_local_tensor(item)) for name, item in self._candidates.items()}
        self._modified_names |= {name for name, value in new_sums.items() if not value.equal(sums.get(name, value))}

    def report_discarded_changes(self, untrained_names: set[str]) -> None:
        """Such a change may depend on no data, as a clamp does, and would then expose another site's update."""
        if names := self._modified_names & untrained_names:
            logger.warning(
                "modify_model has changed %s, but their gradients were zero in every step, so the secure update omits "
                "that change; set requires_grad=False for a tensor that the script fits by itself",
                format_list(sorted(names)),
            )
        self._modified_names = set()

    def _read_gradients(self, optimizer: Optimizer) -> None:
        """FedProx may have added to the gradients of another optimizer's parameters already."""
        parameter_ids = set(map(id, list_optimized_parameters(optimizer))) if self._candidates else set()
        candidates = [(name, item) for name, item in self._candidates.items() if id(item) in parameter_ids]
        gradients = {name: get_local_tensor(item.grad) for name, item in candidates if item.grad is not None}
        # All reductions are queued before the first result is read, so a GPU is synchronized once.
        flags = {name: (item._values() if item.is_sparse else item).any() for name, item in gradients.items()}
        for name, is_nonzero in flags.items():
            if is_nonzero:
                self._candidates.pop(name, None)
            else:
                self._zero_gradient_names.add(name)
