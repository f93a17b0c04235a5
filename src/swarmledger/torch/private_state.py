"""Keeps the optimizer state of unverified steps out of a private update.

A momentum from a warm-up or from another training's checkpoint contains gradients that no budget has counted. A key of
each parameter group marks a state that only verified steps have produced, so a checkpoint carries that over a restart.
"""

import logging
import weakref

from torch.optim.optimizer import Optimizer
from torch.utils.hooks import RemovableHandle

from swarmledger.torch.optimization import flatten_optimizers, reset_optimizer_state, unwrap_optimizers
from swarmledger.torch.parameter_groups import VERIFIED_KEY

logger = logging.getLogger("swarmledger.torch")

_hooks = weakref.WeakKeyDictionary[Optimizer, RemovableHandle]()


def discard_unverified_state(optimizer: Optimizer) -> None:
    """Call before each verified step of Opacus's `optimizer`."""
    inner_optimizers = unwrap_optimizers([optimizer])
    groups = [group for item in inner_optimizers for group in item.param_groups if VERIFIED_KEY not in group]
    states = [item.state for item in flatten_optimizers([optimizer])] if groups else []
    if any(state.get(parameter) for group in groups for parameter in group["params"] for state in states):
        logger.warning("the optimizer's state may contain steps that no privacy budget has counted; reset its state")
        reset_optimizer_state([optimizer])
    for group in groups:
        group[VERIFIED_KEY] = True
    for item in inner_optimizers:
        if (hook := _hooks.pop(item, None)) is not None:
            hook.remove()


def watch_unverified_steps(optimizer: Optimizer) -> None:
    """Until the next `discard_unverified_state`, any step removes the mark."""
    for item in unwrap_optimizers([optimizer]):
        # A wrapper may skip `Optimizer.__init__`, and then has no hooks.
        if item not in _hooks and "_optimizer_step_pre_hooks" in vars(item):
            _hooks[item] = item.register_step_pre_hook(_remove_mark)


def _remove_mark(optimizer: Optimizer, arguments: object, options: object) -> None:
    for group in optimizer.param_groups:
        group.pop(VERIFIED_KEY, None)
