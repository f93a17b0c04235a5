"""What the callback does to a script's optimizers: FedProx, the check of their continuity, and resets."""

import logging
import math
from collections.abc import Callable, Sequence
from contextlib import ExitStack

import torch
from torch.optim import Optimizer

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.continuity import ContinuityCheck
from swarmledger.torch.group_records import GroupRecords
from swarmledger.torch.optimization import (
    Anchors,
    ProximalTerm,
    find_optimizers,
    flatten_optimizers,
    list_optimized_parameters,
    reset_optimizer_state,
    unwrap_optimizers,
)
from swarmledger.torch.parameter_groups import REVERT_KEY

logger = logging.getLogger("swarmledger.torch")


class OptimizerSet:
    """`optimizers` are those that the script has passed, or else those that update the module."""

    def __init__(
        self, module: torch.nn.Module, optimizer: Optimizer | Sequence[Optimizer] | None, proximal_mu: float
    ) -> None:
        optimizers = [] if optimizer is None else optimizer if isinstance(optimizer, Sequence) else [optimizer]
        if not 0 <= proximal_mu < math.inf:
            raise ValueError(f"proximal_mu must be finite and at least 0, got {proximal_mu}")
        if proximal_mu and not optimizers:
            raise ValueError("proximal_mu needs the optimizer argument")
        self.revert_round = 0
        """The last revert that the committed model descends from, or 0."""
        self.optimizers: list[Optimizer] = []
        self.continuity = ContinuityCheck()
        self._module, self._script_optimizers, self._proximal_mu = module, optimizers, proximal_mu
        self._proximal_term = self._create_proximal_term({})
        self._load_hooks = ExitStack()
        self._records: GroupRecords | None = None
        self._untrained_optimizers: list[Optimizer] = []
        """Those without state at the last `record_revert`."""

    def update_optimizers(self) -> list[Optimizer]:
        """Add those that the script has created since, and refuse any that cannot continue from a loaded model."""
        self.optimizers = flatten_optimizers(self._script_optimizers or find_optimizers(self._module))
        innermost_optimizers = unwrap_optimizers(self.optimizers)
        optimized_parameters = {
            parameter for optimizer in innermost_optimizers for parameter in list_optimized_parameters(optimizer)
        }
        if optimized_parameters and optimized_parameters.isdisjoint(self._module.parameters()):
            raise SwarmLedgerError(
                f"{type(innermost_optimizers[0]).__name__} updates no parameter of the model, so it would discard each "
                "merged model. Create it from model.parameters(), and use autocast instead of master weights. "
                "With FSDP2, create it after fully_shard"
            )
        self.optimizers = [optimizer for optimizer in self.optimizers if isinstance(optimizer, Optimizer)]
        for optimizer in self.optimizers:
            # Accelerate's wrapper has `eval` whether or not its optimizer does.
            if "train_mode" in vars(optimizer) or (optimizer in innermost_optimizers and hasattr(optimizer, "eval")):
                raise SwarmLedgerError(
                    f"{type(optimizer).__name__} keeps different weights for training and for evaluation, and only one "
                    "set can be merged; use an optimizer such as AdamW, with a learning-rate schedule"
                )
        for optimizer in self._list_hookable_optimizers():
            if self._records is not None:
                self._records.watch_optimizer(optimizer)
        return self.optimizers

    def restore_groups(self, records: GroupRecords) -> None:
        """Collective. Complete a checkpoint that the script has loaded, and record those that it saves from now on."""
        self._records = records
        self.update_optimizers()
        for optimizer in self._list_hookable_optimizers():
            records.restore_groups(optimizer)

    def check_step(self) -> None:
        # The script may have created its optimizer after `on_train_begin`.
        if not (self.optimizers or self.continuity.has_stepped):
            self.update_optimizers()
        self.continuity.check_step(self.optimizers)

    def replace_optimizers(self, optimizers: Sequence[Optimizer]) -> None:
        anchors, self._script_optimizers = self._proximal_term.anchors, optimizers
        self.release()
        self.update_optimizers()
        self.record_revert()
        self._proximal_term = self._create_proximal_term(anchors)

    def set_proximal_anchors(self, get_anchors: Callable[[], Anchors]) -> None:
        self._proximal_term.anchors = get_anchors() if self._proximal_mu else {}

    def reset_state(self) -> None:
        reset_optimizer_state(self.update_optimizers())

    def record_revert(self) -> None:
        for optimizer in self.update_optimizers() if self.revert_round else ():
            self._mark_groups(optimizer)
        self._untrained_optimizers = [item for item in self._list_hookable_optimizers() if not _has_trained_state(item)]

    def has_state_before_revert(self) -> bool:
        return self.revert_round > 0 and any(map(self._is_outdated, unwrap_optimizers(self.optimizers)))

    def watch_checkpoints(self) -> None:
        """Until `stop_watching_checkpoints`, reset an optimizer that loads state from before the revert."""
        for optimizer in self._list_hookable_optimizers():
            # It precedes the schedule's hook, which needs the restored keys.
            hook = optimizer.register_load_state_dict_post_hook(self._check_checkpoint, prepend=True)
            self._load_hooks.callback(hook.remove)
        for optimizer in self._untrained_optimizers if self.revert_round else ():
            # A distributed checkpoint from before the revert would not load into groups with this key.
            for group in optimizer.param_groups:
                group.pop(REVERT_KEY, None)
            self._load_hooks.callback(self._mark_groups, optimizer)

    def stop_watching_checkpoints(self) -> None:
        self._load_hooks.close()

    def release(self) -> None:
        self._load_hooks.close()
        self._proximal_term.release()

    def _list_hookable_optimizers(self) -> list[Optimizer]:
        """A wrapper may skip `Optimizer.__init__`, and then has no hooks."""
        optimizers = unwrap_optimizers(self.optimizers)
        return [optimizer for optimizer in optimizers if "_optimizer_load_state_dict_post_hooks" in vars(optimizer)]

    def _create_proximal_term(self, anchors: Anchors) -> ProximalTerm:
        optimizers = unwrap_optimizers(self._script_optimizers) if self._proximal_mu else []
        return ProximalTerm(optimizers, self._proximal_mu, anchors)

    def _check_checkpoint(self, optimizer: Optimizer) -> None:
        assert self._records is not None
        self._records.restore_groups(optimizer)
        if not self.revert_round:
            return
        if self._is_outdated(optimizer):
            logger.warning(
                "the optimizer's checkpoint precedes the revert of round %d; reset its state", self.revert_round
            )
            reset_optimizer_state([optimizer])
        self._mark_groups(optimizer)

    def _mark_groups(self, optimizer: Optimizer) -> None:
        for group in getattr(optimizer, "param_groups", []):
            group[REVERT_KEY] = self.revert_round

    def _is_outdated(self, optimizer: Optimizer) -> bool:
        """Return whether it has state that is not known to follow the revert."""
        return _has_trained_state(optimizer) and all(
            group.get(REVERT_KEY, 0) < self.revert_round for group in optimizer.param_groups
        )


def _has_trained_state(optimizer: Optimizer) -> bool:
    return any(map(_is_trained_state, optimizer.state.values()))


def _is_trained_state(state: object) -> bool:
    """Some constructors, such as Adagrad's, create each parameter's state with a `step` of 0."""
    return isinstance(state, dict) and len(state) > 0 and bool(torch.as_tensor(state.get("step", 1)).any())
