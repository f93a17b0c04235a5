"""Finds the parameters whose gradient was zero in every optimizer step of a round.

Weight decay and momentum still move them, so a secure update declares them as `untrained_tensors`. A parameter whose
gradient is always None is not declared: the optimizer skips it, and any change is the script's own.
"""

import weakref
from collections.abc import Mapping
from contextlib import ExitStack
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from swarmledger.torch.dtensors import get_local_tensor


class GradientMonitor:
    """Observes the steps of all optimizers, because a script need not pass its own to the callback.

    At a step, the gradients are already averaged over the ranks. A parameter is read only until its first gradient
    other than zero, so usually only the round's first step has a cost.
    """

    def __init__(self) -> None:
        self._candidates: dict[str, torch.Tensor] = {}
        self._zero_gradient_names: set[str] = set()
        self._hooks = ExitStack()
        weakref.finalize(self, self._hooks.close)

    def start_round(self, parameters: Mapping[str, torch.Tensor]) -> None:
        """`parameters` has the module's own shared parameters, by their names in the study."""
        self.stop_round()
        self._candidates = dict(parameters)
        get_reader = weakref.WeakMethod(self._read_gradients)

        def read_gradients(arguments: tuple[Any, ...], options: dict[str, Any], *, is_after_step: bool) -> None:
            """A closure computes the gradients inside the step. Otherwise they are read before FedProx adds to them."""
            has_closure = any(map(callable, (*arguments[1:], options.get("closure"))))
            if has_closure == is_after_step and (reader := get_reader()):
                reader()

        for handle in (
            register_optimizer_step_pre_hook(lambda _, *call: read_gradients(*call, is_after_step=False)),
            register_optimizer_step_post_hook(lambda _, *call: read_gradients(*call, is_after_step=True)),
        ):
            self._hooks.callback(handle.remove)

    def stop_round(self) -> None:
        """Remove the hooks. No tensor counts as untrained until the next `start_round`."""
        self._hooks.close()
        self._candidates, self._zero_gradient_names = {}, set()

    def list_untrained_names(self) -> set[str]:
        """Of a sharded parameter, only this rank's shard counts."""
        return self._candidates.keys() & self._zero_gradient_names

    def _read_gradients(self) -> None:
        candidates = [*self._candidates.items()]
        gradients = {name: get_local_tensor(item.grad) for name, item in candidates if item.grad is not None}
        # All reductions are queued before the first result is read, so a GPU is synchronized once.
        flags = {name: (item._values() if item.is_sparse else item).any() for name, item in gradients.items()}
        for name, is_nonzero in flags.items():
            if is_nonzero:
                self._candidates.pop(name, None)
            else:
                self._zero_gradient_names.add(name)
