"""Runs a script's `evaluate_model`, `on_merged_model` and `on_revert` under the callbacks' contract."""

from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any

import torch

from swarmledger.client.update import Metrics
from swarmledger.torch.evaluation import ModeGuard, preserve_random_state, select_finite_metrics, use_evaluation_mode
from swarmledger.torch.options import ModelHook
from swarmledger.torch.replica import Replica
from swarmledger.torch.scopes import ScopeStack


class ScriptHooks:
    def __init__(self, module: torch.nn.Module, replica: Replica, scopes: ScopeStack) -> None:
        self.metric_names: set[str] = set()
        """All that `evaluate_model` has returned, finite or not."""
        self.is_evaluating = False
        self.is_modified = False
        """Whether `modify_model` has run since the caller cleared this flag."""
        self._module, self._replica, self._scopes = module, replica, scopes
        self._shards = replica.selection.shards
        self._modes = ModeGuard(module)

    @contextmanager
    def modify_model(self) -> Iterator[None]:
        self.is_modified = True
        with self._scopes.suspend_scopes(), self._replica.guard.allow_changes(), self._modes.allow_changes():
            yield

    def compute_metrics(
        self, evaluate_model: Callable[[Any], Metrics] | None, create_scope: Callable[[], AbstractContextManager[None]]
    ) -> dict[str, float]:
        """Collective. Return rank 0's finite metrics."""
        if evaluate_model is None:
            return {}
        self.is_evaluating = True
        try:
            with (
                self._scopes.enter_scope(lambda: self._replica.preserve_shared_tensors("evaluate_model", False)),
                create_scope(),
                use_evaluation_mode(self._module),
            ):
                metrics = evaluate_model(self._module)
        finally:
            self.is_evaluating = False
        finite_metrics, names = self._shards.ranks.run_on_rank_zero(
            lambda: (select_finite_metrics(metrics), set(metrics))
        )
        self.metric_names |= names
        return finite_metrics

    def run_hook(self, hook_name: str, hook: ModelHook | None, round_number: int) -> None:
        """Collective. Only rank 0 calls `hook`, unless a forward pass or a checkpoint needs every rank's shards."""
        if hook is None:
            return

        def call_hook() -> bool:
            with (
                preserve_random_state(self._module),
                self._scopes.enter_scope(lambda: self._replica.preserve_shared_tensors(hook_name, True)),
                self._modes.preserve_modes(hook_name),
            ):
                hook(self._module, round_number)
            return self.is_modified

        if self._shards.is_sharded:
            call_hook()
        elif self._shards.ranks.run_on_rank_zero(call_hook):
            with self.modify_model():
                self._replica.broadcast_shared_tensors(self._shards.ranks)
