"""Runs a script's `evaluate_model`, `on_merged_model` and `on_revert` under the callbacks' contract."""

import logging
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any

import torch
from torch.optim.swa_utils import AveragedModel

from swarmledger.client.update import Metrics
from swarmledger.torch.evaluation import ModeGuard, preserve_random_state, select_finite_metrics, use_evaluation_mode
from swarmledger.torch.optimization import find_instances
from swarmledger.torch.options import FrameworkHooks, ModelHook
from swarmledger.torch.replica import Replica
from swarmledger.torch.scopes import ScopeStack
from swarmledger.torch.state import unwrap_model

logger = logging.getLogger("swarmledger.torch")


class ScriptHooks:
    replica: Replica

    def __init__(
        self,
        module: torch.nn.Module,
        scopes: ScopeStack,
        framework: FrameworkHooks,
        evaluate_model: Callable[[Any], Metrics] | None,
        on_merged_model: ModelHook | None,
        on_revert: ModelHook | None,
    ) -> None:
        self.can_evaluate = evaluate_model is not None
        self.metric_names: set[str] = set()
        """All that `evaluate_model` has returned, finite or not."""
        self.is_evaluating = False
        self.is_modified = False
        """Whether `modify_model` has run since the caller cleared this flag."""
        self._module, self._scopes, self._framework, self._modes = module, scopes, framework, ModeGuard(module)
        self._evaluate_model, self._on_merged_model, self._on_revert = evaluate_model, on_merged_model, on_revert

    @contextmanager
    def modify_model(self) -> Iterator[None]:
        self.is_modified = True
        with self._scopes.suspend_scopes(), self.replica.guard.allow_changes(), self._modes.allow_changes():
            yield

    def use_committed_model(self, block_name: str | None) -> AbstractContextManager[None]:
        if self.is_evaluating:
            return self._scopes.enter_scope(lambda: self.replica.preserve_shared_tensors(block_name, False))
        return self._scopes.enter_scope(lambda: self.replica.use_committed_state(block_name))

    def compute_metrics(self) -> dict[str, float]:
        """Collective. Return rank 0's finite metrics."""
        if self._evaluate_model is None:
            return {}
        self.is_evaluating = True
        try:
            with (
                self.use_committed_model("evaluate_model"),
                self._framework.create_evaluation_scope(),
                use_evaluation_mode(self._module),
            ):
                metrics = self._evaluate_model(self._module)
        finally:
            self.is_evaluating = False
        ranks = self.replica.selection.shards.ranks
        finite_metrics, names = ranks.run_on_rank_zero(lambda: (select_finite_metrics(metrics), set(metrics)))
        self.metric_names |= names
        return finite_metrics

    def announce_model(self, round_number: int) -> None:
        if self._on_merged_model is not None:
            self._run_hook("on_merged_model", self._on_merged_model, round_number)

    def announce_revert(self, round_number: int) -> None:
        if self._on_revert is not None:
            self._run_hook("on_revert", self._on_revert, round_number)
            return
        _reset_averaged_models(self._module)
        logger.warning(
            "the model of round %d undoes earlier rounds. If the script keeps an average of the weights that is no "
            "AveragedModel of the whole module, that still contains them; reset it in on_revert",
            round_number,
        )

    def _run_hook(self, hook_name: str, hook: ModelHook, round_number: int) -> None:
        """Collective. Only rank 0 calls `hook`, unless a forward pass or a checkpoint needs every rank's shards."""

        def call_hook() -> bool:
            with (
                preserve_random_state(self._module),
                self._scopes.enter_scope(lambda: self.replica.preserve_shared_tensors(hook_name, True)),
                self._modes.preserve_modes(hook_name),
            ):
                hook(self._module, round_number)
            return self.is_modified

        if (shards := self.replica.selection.shards).is_sharded:
            call_hook()
        elif shards.ranks.run_on_rank_zero(call_hook):
            with self.modify_model():
                self.replica.broadcast_shared_tensors(shards.ranks)


def _reset_averaged_models(module: torch.nn.Module) -> None:
    """Restart from `module` each `AveragedModel` of this process with the same tensors."""

    def get_shapes(model: torch.nn.Module) -> dict[str, object]:
        return {name: getattr(value, "shape", None) for name, value in model.state_dict().items()}

    for average in find_instances(AveragedModel):
        if get_shapes(averaged_module := unwrap_model(average.module)) == get_shapes(module):
            averaged_module.load_state_dict(module.state_dict())
            average.n_averaged.zero_()
