"""What the callback does to a script's optimizers: FedProx, the check of their continuity, and resets."""

import math
from collections.abc import Sequence
from contextlib import ExitStack

import torch
from torch.optim import Optimizer

from swarmledger.torch.continuity import ContinuityCheck
from swarmledger.torch.optimization import (
    ProximalTerm,
    record_revert,
    reset_optimizer_state,
    reset_outdated_checkpoints,
    unwrap_optimizers,
)


class OptimizerSet:
    continuity: ContinuityCheck

    def __init__(self, optimizer: Optimizer | Sequence[Optimizer] | None, proximal_mu: float) -> None:
        optimizers = [] if optimizer is None else optimizer if isinstance(optimizer, Sequence) else [optimizer]
        if not 0 <= proximal_mu < math.inf:
            raise ValueError(f"proximal_mu must be finite and at least 0, got {proximal_mu}")
        if proximal_mu and not optimizers:
            raise ValueError("proximal_mu needs the optimizer argument")
        self.revert_round = 0
        """The last revert that the committed model descends from, or 0."""
        self.proximal_term = ProximalTerm(unwrap_optimizers(optimizers), proximal_mu) if proximal_mu else None
        self._script_optimizers, self._proximal_mu = optimizers, proximal_mu
        self._load_hooks = ExitStack()

    def check_optimizers(self, module: torch.nn.Module) -> None:
        self.continuity = ContinuityCheck(module, self._script_optimizers)

    def replace_optimizers(self, optimizers: Sequence[Optimizer]) -> None:
        anchors = {} if self.proximal_term is None else self.proximal_term.anchors
        self.release()
        self._script_optimizers = optimizers
        self.continuity.replace_optimizers(optimizers)
        self.record_revert()
        if self.proximal_term is not None:
            self.proximal_term = ProximalTerm(unwrap_optimizers(optimizers), self._proximal_mu)
            self.proximal_term.anchors = anchors

    def reset_state(self) -> None:
        reset_optimizer_state(self.continuity.update_optimizers())

    def record_revert(self) -> None:
        if self.revert_round:
            record_revert(self.continuity.update_optimizers(), self.revert_round)

    def watch_checkpoints(self) -> None:
        """Until `stop_watching_checkpoints`, reset an optimizer that loads state from before the revert."""
        if self.revert_round:
            self._load_hooks.enter_context(reset_outdated_checkpoints(self.continuity.optimizers, self.revert_round))

    def stop_watching_checkpoints(self) -> None:
        self._load_hooks.close()

    def release(self) -> None:
        self._load_hooks.close()
        if self.proximal_term is not None:
            self.proximal_term.release()
