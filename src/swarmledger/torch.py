"""The PyTorch adapter: `SwarmCallback`, `save_model` and `load_model`.

Weights are loaded in place, so optimizer state and references to parameters stay valid. In a distributed job only
rank 0 talks to the peer, and every branch of the callback depends on a value that rank 0 has broadcast.
"""

import logging
import math
import os
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from swarmledger.client.client import Client
from swarmledger.client.model import Weights
from swarmledger.client.task import Outcome, Task
from swarmledger.client.update import Metrics, convert_count
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.entry import check_update_fields

try:
    import torch
except ModuleNotFoundError as error:
    raise ModuleNotFoundError("swarmledger.torch needs PyTorch: pip install 'swarmledger[torch]'") from error

from swarmledger.client.torch_ranks import RankGroup
from swarmledger.client.torch_state import (
    export_weights,
    get_tensors,
    load_model,
    load_weights,
    save_model,
    unwrap_model,
)

__all__ = ["SwarmCallback", "load_model", "save_model"]

logger = logging.getLogger(__name__)

MAX_NON_FINITE_UPDATE_COUNT = 3


@dataclass
class _RoundProgress:
    """The training since the committed model was last loaded."""

    last_hook_time: float
    longest_gap_seconds: float = 0.0
    step_count: int = 0
    has_trained: bool = False


class SwarmCallback:
    """Synchronizes `model` with the study when the round's time is up, or after `sync_frequency` batches.

    `evaluate_model(module)` returns metrics. It runs on every rank, on the unwrapped module, in evaluation mode and
    without gradients: once per round for the merged model, and once for the local weights. The state of `optimizer`
    is cleared after a non-finite update, since it is then usually non-finite too. A dry run stops after one update.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        site_directory: str | os.PathLike[str] | None = None,
        *,
        sample_count: int,
        evaluate_model: Callable[[Any], Metrics] | None = None,
        sync_frequency: int | None = None,
        optimizer: torch.optim.Optimizer | None = None,
        dry_run: bool = False,
    ) -> None:
        if sync_frequency is not None and sync_frequency < 1:
            raise ValueError(f"sync_frequency must be at least 1, got {sync_frequency}")
        self.should_stop = False
        self.round: int | None = None
        self.config: dict[str, Any] = {}
        self.base_model_metrics: dict[str, float] = {}
        self.last_outcome: Outcome | None = None
        self._model = unwrap_model(model)
        self._sample_count = convert_count("sample_count", sample_count)
        check_update_fields(self._sample_count, step_count=None)
        self._evaluate_model = evaluate_model
        self._sync_frequency = sync_frequency
        self._optimizer = optimizer
        self._dry_run = dry_run
        self._progress: _RoundProgress | None = None
        self._preparation_seconds = 0.0
        self._uses_batch_hook = False
        self._non_finite_count = 0
        # Only rank 0 sets these.
        self._task: Task | None = None
        self._committed_weights: Weights = {}
        self._ranks = RankGroup()
        self._ranks.run_on_rank_zero(lambda: self._create_client(site_directory))

    def on_train_begin(self) -> None:
        """Wait for an open round, and load the committed model."""
        if self._progress is None:
            self._begin_round()

    def on_batch_end(self, batch: int | None = None) -> None:
        """Call after the optimizer's step. `batch` is accepted for HPE Swarm Learning scripts and is not used."""
        self._get_progress().step_count += 1
        self._uses_batch_hook = True
        self._synchronize_if_due()

    def on_epoch_end(self, epoch: int | None = None) -> None:
        self._synchronize_if_due()

    def on_train_end(self) -> None:
        """Submit any remaining training, and leave a committed model in the module."""
        if self._get_progress().has_trained and not self.should_stop:
            self._synchronize_model()
        # The loop may have trained on until the end of its epoch after the study finished.
        self._load_committed_weights()
        self.should_stop = True

    def _create_client(self, site_directory: str | os.PathLike[str] | None) -> None:
        self._client = Client(site_directory, dry_run=self._dry_run)
        self._tasks = self._client.iter_tasks()

    def _get_progress(self) -> _RoundProgress:
        if self._progress is None:
            raise SwarmLedgerError("call on_train_begin() before the other hooks: it loads the committed model")
        return self._progress

    def _synchronize_if_due(self) -> None:
        progress, now = self._get_progress(), time.monotonic()
        if self.should_stop:
            return
        progress.longest_gap_seconds = max(progress.longest_gap_seconds, now - progress.last_hook_time)
        progress.last_hook_time = now
        # An epoch hook that directly follows a synchronization has no training to submit.
        if progress.step_count == 0 and self._uses_batch_hook:
            return
        progress.has_trained = True
        reserve_seconds = progress.longest_gap_seconds + self._preparation_seconds
        is_time_up = self._task is not None and self._task.seconds_left <= reserve_seconds
        if self._ranks.broadcast_flag(is_time_up or progress.step_count == self._sync_frequency):
            self._synchronize_model()

    def _synchronize_model(self) -> None:
        tensor_name = self._ranks.run_on_rank_zero(self._find_non_finite_tensor)
        if tensor_name is not None:
            self._recover_from_non_finite_update(tensor_name)
            return
        self._non_finite_count = 0
        metrics = self._compute_metrics()
        self.last_outcome = self._ranks.run_on_rank_zero(lambda: self._submit_update(metrics))
        if self._dry_run:
            self.should_stop = True
        else:
            self._begin_round()

    def _begin_round(self) -> None:
        self.round, config = self._ranks.run_on_rank_zero(self._fetch_task)
        self.should_stop = self.round is None
        self.config = self.config if config is None else config
        start_time = time.monotonic()
        self._load_committed_weights()
        self.base_model_metrics = self._compute_metrics()
        # Exporting and evaluating the local weights costs about as much as loading and evaluating the merged ones.
        self._preparation_seconds = time.monotonic() - start_time
        self._progress = _RoundProgress(time.monotonic())

    def _fetch_task(self) -> tuple[int | None, dict[str, Any] | None]:
        self._task = next(self._tasks, None)
        if self._task is None:
            self._committed_weights = self._client.get_model().weights
            return None, None
        self._committed_weights = self._task.weights
        return self._task.round, self._task.config

    def _load_committed_weights(self) -> None:
        self._ranks.run_on_rank_zero(lambda: load_weights(self._model, self._committed_weights))
        self._ranks.broadcast_state(self._model)

    def _submit_update(self, metrics: Metrics) -> Outcome:
        assert self._task is not None
        return self._task.submit(
            export_weights(self._model, self._committed_weights),
            self._sample_count,
            step_count=self._get_progress().step_count or None,
            metrics=metrics,
            base_model_metrics=self.base_model_metrics,
        )

    def _find_non_finite_tensor(self) -> str | None:
        return next((name for name, tensor in get_tensors(self._model).items() if not tensor.isfinite().all()), None)

    def _recover_from_non_finite_update(self, tensor_name: str) -> None:
        """Restart the same round, which may need this site's update to reach `min_updates`."""
        self._non_finite_count += 1
        self._load_committed_weights()
        self._progress = _RoundProgress(time.monotonic())
        if self._optimizer is not None:
            self._optimizer.state.clear()
        problem = f"tensor {tensor_name!r} has a non-finite value in round {self.round}"
        if self._non_finite_count >= MAX_NON_FINITE_UPDATE_COUNT:
            raise SwarmLedgerError(f"{problem}: {self._non_finite_count} consecutive updates were non-finite")
        logger.warning("%s; reloaded the committed model", problem)

    def _compute_metrics(self) -> dict[str, float]:
        if self._evaluate_model is None:
            return {}
        training_modes = {module: module.training for module in self._model.modules()}
        self._model.eval()
        try:
            with torch.no_grad():
                metrics = {name: float(value) for name, value in self._evaluate_model(self._model).items()}
        finally:
            for module, is_training in training_modes.items():
                module.training = is_training
        # An AUC is undefined on a validation set with one class; that must not cost the site its update.
        finite_metrics = {name: value for name, value in metrics.items() if math.isfinite(value)}
        if len(finite_metrics) < len(metrics):
            logger.warning("omitted non-finite metrics: %s", ", ".join(sorted(metrics.keys() - finite_metrics.keys())))
        return finite_metrics
