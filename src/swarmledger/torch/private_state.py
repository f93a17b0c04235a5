"""Keeps the optimizer state of unverified steps out of a private update.

A momentum from a warm-up or from another training's checkpoint contains gradients that no budget has counted. A key of
each parameter group marks a state that only verified steps have produced, so a checkpoint carries that over a restart.
No hook watches the steps that precede the callback in a new process, so a checkpoint's mark is a checksum of its state.
"""

import logging
import weakref
import zlib
from typing import Any

from torch.optim.optimizer import Optimizer
from torch.utils.hooks import RemovableHandle

from swarmledger.torch.dtensors import is_dtensor
from swarmledger.torch.host_buffers import view_bytes
from swarmledger.torch.optimization import flatten_optimizers, reset_optimizer_state, unwrap_optimizers
from swarmledger.torch.parameter_groups import VERIFIED_KEY, Group
from swarmledger.torch.state import is_dense_tensor

logger = logging.getLogger("swarmledger.torch")

_hooks = weakref.WeakKeyDictionary[Optimizer, RemovableHandle]()
_marked_optimizers = weakref.WeakSet[Optimizer]()


def discard_unverified_state(optimizer: Optimizer) -> None:
    """Call before each verified step of Opacus's `optimizer`."""
    inner_optimizers = unwrap_optimizers([optimizer])
    groups = [group for item in inner_optimizers for group in item.param_groups if not _verify_mark(item, group)]
    states = [item.state for item in flatten_optimizers([optimizer])] if groups else []
    if any(state.get(parameter) for group in groups for parameter in group["params"] for state in states):
        logger.warning("the optimizer's state may contain steps that no privacy budget has counted; reset its state")
        reset_optimizer_state([optimizer])
    for group in groups:
        group[VERIFIED_KEY] = True
    for item in inner_optimizers:
        if (hook := _hooks.pop(item, None)) is not None:
            hook.remove()
        if item not in _marked_optimizers and "_optimizer_state_dict_post_hooks" in vars(item):
            _marked_optimizers.add(item)
            item.register_state_dict_post_hook(_add_checksums)


def watch_unverified_steps(optimizer: Optimizer) -> None:
    """Until the next `discard_unverified_state`, any step removes the mark."""
    for item in unwrap_optimizers([optimizer]):
        # A wrapper may skip `Optimizer.__init__`, and then has no hooks.
        if item not in _hooks and "_optimizer_step_pre_hooks" in vars(item):
            _hooks[item] = item.register_step_pre_hook(_remove_mark)


def _verify_mark(optimizer: Optimizer, group: Group) -> bool:
    if type(mark := group.get(VERIFIED_KEY)) is int:
        group[VERIFIED_KEY] = mark == _compute_checksum(optimizer, group)
    return group.get(VERIFIED_KEY) is True


def _add_checksums(optimizer: Optimizer, state_dict: dict[str, Any]) -> None:
    for group, saved_group in zip(optimizer.param_groups, state_dict.get("param_groups", ()), strict=False):
        if saved_group.get(VERIFIED_KEY) is True:
            saved_group[VERIFIED_KEY] = _compute_checksum(optimizer, group)


def _compute_checksum(optimizer: Optimizer, group: Group) -> int:
    """It omits shards, which a restart may divide differently. A load casts the state to its parameter's dtype."""
    return sum(
        zlib.crc32(view_bytes(value.detach().to("cpu", parameter.dtype).contiguous()).numpy().data)
        for parameter in group["params"]
        for value in optimizer.state.get(parameter, {}).values()
        if is_dense_tensor(value) and not is_dtensor(value) and value.numel()
    )


def _remove_mark(optimizer: Optimizer, arguments: object, options: object) -> None:
    for group in optimizer.param_groups:
        group.pop(VERIFIED_KEY, None)
