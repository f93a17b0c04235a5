"""The training callback, on which those for Lightning and Hugging Face are built.

Weights are loaded in place, so optimizer state and references to parameters stay valid. In a distributed job only
rank 0 talks to the peer, and every branch of the callback depends on a value that rank 0 has broadcast.
"""

import logging
import math
import os
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass
from typing import Any, TypedDict

import torch
from torch.optim.lr_scheduler import LRScheduler

from swarmledger.client.task import Outcome
from swarmledger.client.update import Metrics, convert_count, convert_sample_count
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.continuity import ContinuityCheck
from swarmledger.torch.evaluation import preserve_random_state, select_finite_metrics, use_evaluation_mode
from swarmledger.torch.local_tensors import LocalTensorKeeper
from swarmledger.torch.optimization import ProximalTerm, reset_averaged_models, reset_optimizer_state, unwrap_optimizers
from swarmledger.torch.pacing import GapPredictor
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.replica import Replica
from swarmledger.torch.schedule import StudySchedule
from swarmledger.torch.selection import Patterns
from swarmledger.torch.session import RoundPlan, StudySession
from swarmledger.torch.state import unwrap_model
from swarmledger.torch.termination import TerminationGuard, WaitInterrupted

logger = logging.getLogger("swarmledger.torch")

MAX_NON_FINITE_UPDATE_COUNT = 3

ModelHook = Callable[[Any, int], object]


class CallbackOptions(TypedDict, total=False):
    """The optional arguments that the frameworks' callbacks pass on to `SwarmCallback`."""

    evaluate_model: Callable[[Any], Metrics] | None
    evaluation_sample_count: int | None
    sync_frequency: int | None
    local_tensors: Patterns
    on_merged_model: ModelHook | None
    on_revert: ModelHook | None
    proximal_mu: float
    dry_run: bool


@dataclass
class _Training:
    """The training since the committed model was last loaded."""

    last_hook_time: float
    available_seconds: float
    step_count: int = 0
    has_trained: bool = False


class SwarmCallback:
    """Synchronizes `model` with the study when the round's time is up, or after its limit of steps.

    `evaluate_model(module)` returns metrics. It runs on every rank, on the unwrapped module, in evaluation mode and
    without gradients: once per round for the merged model, and once for the local weights.
    `evaluation_sample_count` is the number of samples that it scores.
    `on_merged_model(module, round_number)` runs on rank 0 while the module holds that round's model.
    `on_revert` precedes it with the same arguments if that model undoes earlier rounds. Without it, each
    `AveragedModel` of the module restarts from that model.
    `proximal_mu` adds FedProx's term to the steps of `optimizer`. The state of `optimizer` is reset after a
    non-finite update and after a revert, since it stems from the discarded steps. A dry run stops after one update.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        site_directory: str | os.PathLike[str] | None = None,
        *,
        sample_count: int,
        evaluate_model: Callable[[Any], Metrics] | None = None,
        evaluation_sample_count: int | None = None,
        sync_frequency: int | None = None,
        local_tensors: Patterns = (),
        on_merged_model: ModelHook | None = None,
        on_revert: ModelHook | None = None,
        optimizer: torch.optim.Optimizer | Sequence[torch.optim.Optimizer] | None = None,
        proximal_mu: float = 0.0,
        dry_run: bool = False,
    ) -> None:
        if sync_frequency is not None and convert_count("sync_frequency", sync_frequency) < 1:
            raise ValueError(f"sync_frequency must be at least 1, got {sync_frequency}")
        optimizers = [] if optimizer is None else optimizer if isinstance(optimizer, Sequence) else [optimizer]
        if not 0 <= proximal_mu < math.inf:
            raise ValueError(f"proximal_mu must be finite and at least 0, got {proximal_mu}")
        if proximal_mu and not optimizers:
            raise ValueError("proximal_mu needs the optimizer argument")
        self.should_stop = False
        self.is_terminated = False
        self.round: int | None = None
        self.model_hash: str | None = None
        self.max_rounds: int | None = None
        self.progress: float | None = None
        self.config: dict[str, Any] = {}
        self.base_model_metrics: dict[str, float] = {}
        self.last_outcome: Outcome | None = None
        self._model = unwrap_model(model)
        self._site_directory = site_directory
        self._sample_count = convert_sample_count("sample_count", sample_count)
        if evaluation_sample_count is not None:
            evaluation_sample_count = convert_sample_count("evaluation_sample_count", evaluation_sample_count)
        self._evaluation_sample_count = evaluation_sample_count
        self._evaluate_model = evaluate_model
        self._sync_frequency = sync_frequency
        self._local_tensors = local_tensors
        self._on_merged_model = on_merged_model
        self._on_revert = on_revert
        self._optimizers = optimizers
        self._proximal_term = ProximalTerm(unwrap_optimizers(optimizers), proximal_mu) if proximal_mu else None
        self._dry_run = dry_run
        self._schedules: list[StudySchedule] = []
        self._training: _Training | None = None
        self._step_limit: int | None = None
        self._gaps = GapPredictor()
        self._preparation_seconds = 0.0
        self._uses_batch_hook = False
        self._non_finite_count = 0
        self._is_evaluating = False
        self._is_closed = False
        self._termination = TerminationGuard()
        self._session: StudySession | None = None  # Only rank 0 has one.

    def attach_scheduler(self, scheduler: LRScheduler, total_steps: float | None = None) -> None:
        """Spread the `total_steps` of `scheduler` over the study. The script's `scheduler.step()` then does nothing."""
        self._schedules.append(StudySchedule(scheduler, total_steps))
        if self.progress is not None:
            self._schedules[-1].advance(self.progress)

    def on_train_begin(self) -> None:
        """Check the model and its optimizers, wait for an open round, and load the committed model."""
        if self._training is not None:
            return
        # Frameworks create the process group after the script has constructed its callbacks.
        self._ranks = RankGroup()
        self._replica = Replica(self._model, self._local_tensors)
        self._continuity = ContinuityCheck(self._model, self._optimizers)
        self._keeper = LocalTensorKeeper(self._model, self._replica.selection, self._site_directory, self._dry_run)
        self._ranks.run_on_rank_zero(self._create_session)
        with self._stop_on_termination():
            self._begin_round()
        if self._training is None:
            # The module holds no committed model that the script could save.
            raise SystemExit(128 + signal.SIGTERM)

    def on_batch_end(self, batch: int | None = None) -> None:
        """Call after the optimizer's step. `batch` is accepted for HPE Swarm Learning scripts and is not used."""
        self._get_training().step_count += 1
        self._uses_batch_hook = True
        self._synchronize_if_due()

    def on_epoch_end(self, epoch: int | None = None) -> None:
        if self._step_limit is not None and not self._uses_batch_hook and not self._get_training().has_trained:
            logger.warning("the limit of %d steps per round needs on_batch_end() after each step", self._step_limit)
        self._synchronize_if_due()

    def on_train_end(self) -> None:
        """Submit any remaining training, and leave a committed model in the module."""
        has_trained = self._get_training().has_trained
        with self._stop_on_termination():
            if not self.should_stop:
                self._run_session(StudySession.announce_stop)
                if has_trained:
                    self._synchronize_model()
            if not self.should_stop:
                self._stop_training()
        if not self._is_closed:
            self._run_session(StudySession.end_training)
        self.close()

    def close(self) -> None:
        """Submit nothing more, leave the committed model in the module, and release the script's objects."""
        if self._is_closed:
            return
        self._is_closed = self.should_stop = True
        if self._session is not None:
            self._session.close()
        for schedule in reversed(self._schedules):
            schedule.release()
        if self._proximal_term is not None:
            self._proximal_term.release()
        if self._training is not None:
            self._continuity.release()
            self._replica.release_layers()
            # The loop may have trained on until the end of its epoch after the study finished.
            self._replica.restore_committed_state()

    def use_committed_model(self) -> AbstractContextManager[None]:
        """Hold the last committed model in the module for a `with` block, and then restore the local training.

        Inside `evaluate_model`, the module keeps the weights that are to be scored.
        """
        self._get_training()
        return nullcontext() if self._is_evaluating else self._replica.use_committed_state()

    def get_committed_state_dict(self) -> dict[str, Any]:
        """Return the module's `state_dict` with the last committed model, for a checkpoint. Do not modify it."""
        self._get_training()
        return self._replica.get_committed_state_dict()

    def _create_session(self) -> None:
        self._session = StudySession(self._site_directory, self._dry_run)

    def _run_session(self, function: Callable[[StudySession], Any]) -> Any:
        """Return the result of `function` for rank 0's session on every rank."""
        return self._ranks.run_on_rank_zero(lambda: None if self._session is None else function(self._session))

    def _wait_for_peer(self, function: Callable[[StudySession], Any]) -> Any:
        """`_run_session` for a call that may wait without a limit."""
        return self._run_session(lambda session: self._termination.run_wait(lambda: function(session)))

    @contextmanager
    def _stop_on_termination(self) -> Iterator[None]:
        with self._termination.defer_handler():
            try:
                yield
            except WaitInterrupted:
                logger.warning("SIGTERM ends this site's training; the module holds the last model that it received")
                self.is_terminated = True
                self.close()

    def _get_training(self) -> _Training:
        if self._training is None:
            raise SwarmLedgerError("call on_train_begin() before the other hooks: it loads the committed model")
        return self._training

    def _get_seconds_left(self) -> float:
        return 0.0 if self._session is None or self._session.task is None else self._session.task.seconds_left

    def _synchronize_if_due(self) -> None:
        training, now = self._get_training(), time.monotonic()
        if self.should_stop:
            return
        self._gaps.record_gap(now - training.last_hook_time)
        training.last_hook_time = now
        # An epoch hook that directly follows a synchronization has no training to submit.
        if training.step_count == 0 and self._uses_batch_hook:
            return
        if not training.has_trained:
            self._replica.check_tensor_names()
        training.has_trained = True
        self._continuity.check_step()
        round_fraction = self._ranks.broadcast_number(self._compute_round_fraction(training))
        if round_fraction >= 1:
            with self._stop_on_termination():
                self._synchronize_model()
        else:
            self._set_progress(round_fraction)

    def _compute_round_fraction(self, training: _Training) -> float:
        """Return the used fraction of the round's time or steps, whichever is larger. At 1 the update is due."""
        seconds_left = self._get_seconds_left()
        if seconds_left <= self._gaps.predict_next_gap() + self._preparation_seconds:
            return 1.0
        step_fraction = 0.0 if self._step_limit is None else training.step_count / self._step_limit
        return max(step_fraction, 1 - seconds_left / training.available_seconds)

    def _set_progress(self, round_fraction: float) -> None:
        assert self.round is not None
        self.progress = self.max_rounds and min(1.0, (self.round - 1 + round_fraction) / self.max_rounds)
        for schedule in self._schedules:
            schedule.advance(self.progress)

    def _synchronize_model(self) -> None:
        tensor_name = self._ranks.run_on_rank_zero(self._replica.find_non_finite_tensor)
        if tensor_name is not None:
            self._recover_from_non_finite_update(tensor_name)
            return
        self._non_finite_count = 0
        metrics = self._compute_metrics()
        self._run_session(lambda session: self._keeper.save(session.model_round + 1))
        self.last_outcome = self._wait_for_peer(lambda session: self._submit_update(session, metrics))
        if self._dry_run:
            self.should_stop = True
        else:
            self._begin_round()

    def _submit_update(self, session: StudySession, metrics: Metrics) -> Outcome:
        assert session.task is not None
        return session.task.submit(
            self._replica.export_update(),
            self._sample_count,
            step_count=self._get_training().step_count or None,
            metrics=metrics,
            base_model_metrics=self.base_model_metrics,
            evaluation_sample_count=self._evaluation_sample_count,
        )

    def _begin_round(self) -> None:
        plan: RoundPlan = self._wait_for_peer(StudySession.wait_for_round)
        tensors = self._ranks.broadcast_tensors({} if self._session is None else self._session.tensors)
        with self._continuity.watch_load():
            self._keeper.start(self._ranks, tensors)
            start_time = time.monotonic()
            self._replica.load_committed_model(tensors)
        self.round, self.model_hash = plan.round, plan.model_hash
        self._start_training()
        self.base_model_metrics = self._compute_metrics()
        # Exporting and evaluating the local weights costs about as much as loading and evaluating the merged ones.
        self._preparation_seconds = time.monotonic() - start_time
        if plan.follows_revert:
            self._handle_revert(plan.model_round)
        if plan.round is None:
            self.should_stop = True
        else:
            self.config, self.max_rounds = plan.config, plan.max_rounds
            self._step_limit = min(filter(None, (self._sync_frequency, plan.max_steps)), default=None)
            self._gaps.begin_round(self._get_seconds_left())
            self._set_progress(0.0)
            if self._proximal_term is not None:
                self._proximal_term.anchors = self._replica.get_proximal_anchors()
        if plan.model_round > 0:
            self._run_script_hook(self._on_merged_model, plan.model_round)
        if plan.round is None:
            self._stop_training()
        self._start_training()

    def _handle_revert(self, round_number: int) -> None:
        reset_optimizer_state(self._continuity.optimizers)
        self._run_script_hook(self._on_revert, round_number)
        if self._on_revert is None and not reset_averaged_models(self._model):
            logger.warning(
                "the model of round %d undoes earlier rounds. An average of the weights that the script keeps, such as "
                "an EMA in on_merged_model, still contains them; reset it in on_revert",
                round_number,
            )

    def _run_script_hook(self, hook: ModelHook | None, round_number: int) -> None:
        def run_hook(session: StudySession) -> None:
            if hook is not None:
                with preserve_random_state(self._model):
                    hook(self._model, round_number)

        self._run_session(run_hook)

    def _start_training(self) -> None:
        self._training = _Training(time.monotonic(), self._get_seconds_left())

    def _stop_training(self) -> None:
        self.should_stop = True
        metrics, sample_count = self.base_model_metrics, self._evaluation_sample_count
        self._wait_for_peer(lambda session: session.report_evaluation(metrics, sample_count))

    def _recover_from_non_finite_update(self, tensor_name: str) -> None:
        """Restart the same round, which may need this site's update to reach `min_updates`."""
        self._non_finite_count += 1
        self._replica.restore_committed_state()
        self._start_training()
        reset_optimizer_state(self._continuity.optimizers)
        problem = f"tensor {tensor_name!r} has a non-finite value in round {self.round}"
        if self._non_finite_count >= MAX_NON_FINITE_UPDATE_COUNT:
            raise SwarmLedgerError(f"{problem}: {self._non_finite_count} consecutive updates were non-finite")
        logger.warning("%s; reloaded the committed model", problem)

    def _compute_metrics(self) -> dict[str, float]:
        if self._evaluate_model is None:
            return {}
        self._is_evaluating = True
        try:
            with use_evaluation_mode(self._model):
                metrics = self._evaluate_model(self._model)
        finally:
            self._is_evaluating = False
        return self._ranks.run_on_rank_zero(lambda: select_finite_metrics(metrics))
