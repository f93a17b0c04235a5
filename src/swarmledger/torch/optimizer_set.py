"""What the callback does to a script's optimizers: FedProx, the check of their continuity, and resets."""

import logging
import math
import weakref
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from typing import Any

import torch
from torch.optim import Optimizer

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.continuity import ContinuityCheck
from swarmledger.torch.optimization import (
    Anchors,
    ProximalTerm,
    find_optimizers,
    flatten_optimizers,
    list_optimized_parameters,
    reset_optimizer_state,
    unwrap_optimizers,
)
from swarmledger.torch.parameter_groups import REVERT_KEY, ROUND_KEY

logger = logging.getLogger("swarmledger.torch")

# It outlives a callback, because a script may save its checkpoint after the training.
_model_rounds = weakref.WeakKeyDictionary[Optimizer, tuple[str, int, str]]()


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
        self.study: Mapping[str, Any] = {}
        """The result of `fetch_site_history`."""
        self.optimizers: list[Optimizer] = []
        self.continuity = ContinuityCheck()
        self._module, self._script_optimizers, self._proximal_mu = module, optimizers, proximal_mu
        self._proximal_term = self._create_proximal_term({})
        self._load_hooks = ExitStack()
        self._model_round: tuple[str, int, str] | None = None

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
        for optimizer in self._list_hookable_optimizers() if self._model_round else ():
            if optimizer not in _model_rounds:
                self._record_model_round(optimizer)
        return self.optimizers

    def check_step(self) -> None:
        # The script may have created its optimizer after `on_train_begin`.
        if not (self.optimizers or self.continuity.has_stepped):
            self.update_optimizers()
        self.continuity.check_step(self.optimizers)

    def replace_optimizers(self, optimizers: Sequence[Optimizer]) -> None:
        anchors, self._script_optimizers = self._proximal_term.anchors, optimizers
        self.release()
        self.update_optimizers()
        self._mark_optimizers()
        self._proximal_term = self._create_proximal_term(anchors)

    def set_proximal_anchors(self, get_anchors: Callable[[], Anchors]) -> None:
        self._proximal_term.anchors = get_anchors() if self._proximal_mu else {}

    def reset_state(self) -> None:
        reset_optimizer_state(self.update_optimizers())

    def record_model_round(self, round_number: int, model_hash: str) -> None:
        """Call once the state contains no undone round. Each `state_dict` then names this round and the last revert."""
        self._model_round = self.study["study_id"], round_number, model_hash
        if self.revert_round:
            self.update_optimizers()
        self._mark_optimizers()

    def has_undone_state(self) -> bool:
        return any(map(self._is_outdated, unwrap_optimizers(self.optimizers)))

    def watch_checkpoints(self) -> None:
        """Until `stop_watching_checkpoints`, reset an optimizer that loads the state of undone rounds."""
        for optimizer in self._list_hookable_optimizers():
            self._load_hooks.callback(optimizer.register_load_state_dict_post_hook(self._check_checkpoint).remove)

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
        if self._is_outdated(optimizer):
            logger.warning("the optimizer's checkpoint may contain rounds that the study has undone; reset its state")
            reset_optimizer_state([optimizer])
        self._mark_optimizers([optimizer])

    def _mark_optimizers(self, optimizers: Sequence[Optimizer] = ()) -> None:
        for optimizer in optimizers or self.optimizers:
            for group in getattr(optimizer, "param_groups", []):
                group.pop(ROUND_KEY, None)
                if self.revert_round:
                    group[REVERT_KEY] = self.revert_round
                else:
                    # A predecessor's revert is none of this study.
                    group.pop(REVERT_KEY, None)
        for optimizer in optimizers or self._list_hookable_optimizers():
            self._record_model_round(optimizer)

    def _record_model_round(self, optimizer: Optimizer) -> None:
        if self._model_round is not None:
            if optimizer not in _model_rounds:
                optimizer.register_state_dict_post_hook(_add_model_round)
            _model_rounds[optimizer] = self._model_round

    def _is_outdated(self, optimizer: Optimizer) -> bool:
        """Return whether it has state of a round that a successor has dropped, or not known to follow the revert."""
        groups = getattr(optimizer, "param_groups", [])
        model_round = next((group[ROUND_KEY] for group in groups if ROUND_KEY in group), _model_rounds.get(optimizer))
        if model_round is not None and model_round[0] != self.study["study_id"]:
            is_undone = self.revert_round > 0 or is_dropped_round(self.study, model_round[2])
        else:
            is_undone = self.revert_round > 0 and all(group.get(REVERT_KEY, 0) < self.revert_round for group in groups)
        return is_undone and _has_trained_state(optimizer)


def is_dropped_round(study: Mapping[str, Any], model_hash: str | None) -> bool:
    """Return whether `study` is a successor whose initial model is not known to contain another study's `model_hash`.

    Round numbers cannot show that: a revert in the predecessor may have undone an earlier round, and an entry without
    updates repeats the model in a later one.
    """
    return study["predecessor"] is not None and model_hash != study["initial_model_hash"]


def _add_model_round(optimizer: Optimizer, state_dict: dict[str, Any]) -> None:
    """A group has the key itself only between a load and the callback's check."""
    for group in state_dict.get("param_groups", ()) if optimizer in _model_rounds else ():
        group.setdefault(ROUND_KEY, _model_rounds[optimizer])


def _has_trained_state(optimizer: Optimizer) -> bool:
    return any(map(_is_trained_state, optimizer.state.values()))


def _is_trained_state(state: object) -> bool:
    """Some constructors, such as Adagrad's, create each parameter's state with a `step` of 0."""
    return isinstance(state, dict) and len(state) > 0 and bool(torch.as_tensor(state.get("step", 1)).any())
