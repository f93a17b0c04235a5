"""The training callback, on which those for Lightning and Hugging Face are built.

Weights are loaded in place, so optimizer state and references to parameters stay valid. In a distributed job only
rank 0 talks to the peer, and every branch of the callback depends on a value that rank 0 has broadcast.
"""

import logging
import os
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from typing import Any

import torch
from torch.optim.lr_scheduler import LRScheduler

from swarmledger.client.task import Outcome
from swarmledger.client.update import Metrics, convert_sample_count
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.evaluation import use_mode
from swarmledger.torch.garbage_collection import defer_collections
from swarmledger.torch.local_files import find_state_directory
from swarmledger.torch.local_sync import LocalTensorSync
from swarmledger.torch.metric_schedule import RoundScore
from swarmledger.torch.model_guard import ModelGuard
from swarmledger.torch.optimizer_set import OptimizerSet, is_dropped_round
from swarmledger.torch.options import FrameworkHooks, ModelHook
from swarmledger.torch.pacing import RoundPacer
from swarmledger.torch.privacy import PrivacyMonitor
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.replica import Replica
from swarmledger.torch.schedule_set import ScheduleSet, create_metric_error
from swarmledger.torch.scopes import ScopeStack
from swarmledger.torch.script_hooks import ScriptHooks
from swarmledger.torch.selection import Patterns, TensorSelection
from swarmledger.torch.session import RoundPlan, StudySession
from swarmledger.torch.shared_session import SharedSession
from swarmledger.torch.state import unwrap_model
from swarmledger.torch.termination import TerminationGuard, WaitInterrupted
from swarmledger.torch.untrained import GradientMonitor

logger = logging.getLogger("swarmledger.torch")

MAX_NON_FINITE_UPDATE_COUNT = 3


class SwarmCallback:
    """Synchronizes `model` with the study when the round's time is up, or after its limit of steps.

    `evaluate_model(module)` returns metrics. It runs on every rank, on the unwrapped module, in evaluation mode and
    without gradients: once per round for the merged model, and once for the local weights.
    `evaluation_sample_count` is the number of samples that it scores.
    `on_merged_model(module, round_number)` runs while the module holds that round's model: on rank 0, or on every rank
    of a sharded module.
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
        preprocessing_fingerprint: str | None = None,
        allow_differing_ties: bool = False,
    ) -> None:
        self._pacer = RoundPacer(sync_frequency)
        self._model = unwrap_model(model)
        self._optimizers = OptimizerSet(self._model, optimizer, proximal_mu)
        self.should_stop = False
        self.is_terminated = False
        self.round: int | None = None
        self.model_round = 0
        self.model_hash: str | None = None
        self.study_id: str | None = None
        self.max_rounds: int | None = None
        self.progress: float | None = None
        self.config: dict[str, Any] = {}
        self.base_model_metrics: dict[str, float] = {}
        self.last_outcome: Outcome | None = None
        self.framework = FrameworkHooks()
        self.termination = TerminationGuard()
        self.scopes = ScopeStack()
        """The open blocks in which the module's shared tensors are not the training's."""
        self._site_directory = site_directory
        self._sample_count = convert_sample_count("sample_count", sample_count)
        self._session = SharedSession(
            site_directory, dry_run, preprocessing_fingerprint, evaluation_sample_count, self.termination
        )
        self._hooks = ScriptHooks(self._model, self.scopes, self.framework, evaluate_model, on_merged_model, on_revert)
        self._local_tensors, self._allow_differing_ties, self._dry_run = local_tensors, allow_differing_ties, dry_run
        self._schedules = ScheduleSet()
        self._gradients = GradientMonitor()
        self._privacy: PrivacyMonitor | None = None
        self._has_scores = evaluate_model is not None or evaluation_sample_count is not None
        self._round_fraction = 0.0
        self._non_finite_count = 0
        self._is_secure = self._is_closed = self._has_ended = False
        self._loaded_round: int | None = None
        self._needs_model = False
        """Whether an exception has interrupted the wait for a model, its load, its evaluation or its hooks."""
        self._reported_metrics: dict[str, float] = {}

    def attach_scheduler(
        self, scheduler: LRScheduler, total_steps: float | None = None, *, monitor: str | Sequence[str] = ()
    ) -> None:
        """Spread the `total_steps` of `scheduler` over the study. The script's `scheduler.step()` then does nothing.

        A plateau scheduler instead follows the ledger's mean of the metric `monitor`, which may have several spellings.
        """
        metric_names = [monitor] if isinstance(monitor, str) else monitor
        if metric_names and not self._hooks.can_evaluate:
            raise create_metric_error(scheduler, metric_names)
        self._schedules.attach_scheduler(scheduler, total_steps, metric_names)
        if self.round is not None:
            if metric_names:
                with self._stop_on_termination():
                    self._schedules.set_scores(self._fetch_scores(), self._hooks.metric_names)
            self._set_progress(self._round_fraction)

    def on_train_begin(self) -> None:
        """Check the model and its optimizers, wait for an open round, and load the committed model."""
        if self.model_hash is not None:
            return
        # Frameworks create the process group after the script has constructed its callbacks.
        self._ranks = RankGroup()
        self._ranks.collective_functions |= self.framework.collective_functions
        selection = TensorSelection(self._model, self._local_tensors, self._ranks)
        selection.allow_differing_ties, self._shards = self._allow_differing_ties, selection.shards
        directory = find_state_directory(self._site_directory)
        self._replica = self._hooks.replica = Replica(
            self._model, selection, directory, self.framework.has_explicit_steps
        )
        self._local_sync = LocalTensorSync(self._model, self._replica, self._session, directory, self._dry_run)
        self._optimizers.update_optimizers()
        self._schedules.refuse_unattached_schedulers()
        # The script may construct further schedulers from the study's settings.
        self._schedules.is_checked = False
        self._session.open(self._ranks, self._replica.receiver.receive_weights)
        with self._stop_on_termination():
            self._begin_round()
        if self.model_hash is None:
            # The module holds no committed model that the script could save.
            raise SystemExit(128 + signal.SIGTERM)
        if not self._is_closed:
            self.termination.watch_signal()
            # The script may load its checkpoint until its first step.
            self._optimizers.watch_checkpoints()

    def on_batch_begin(self, batch: int | None = None) -> None:
        """Optional: begins a step before its forward pass, so that it may change shared tensors from here on."""
        self.guard.begin_step()

    def on_batch_end(self, batch: int | None = None) -> None:
        """Call after the optimizer's step. `batch` is accepted for HPE Swarm Learning scripts and is not used."""
        self.guard.end_step()
        self._local_sync.keeper.write_overwritten_layers()
        # The number of Opacus's partial batches depends on the sample, so they are no steps.
        if self._privacy is None or self._privacy.has_new_step():
            self._pacer.count_step()
            self._synchronize_if_due()

    def on_epoch_end(self, epoch: int | None = None) -> None:
        self._pacer.warn_about_uncounted_steps()
        if self._pacer.counts_steps:
            self.guard.end_epoch()
        else:
            self.guard.end_step()
        if not self._has_restored_model():
            self._synchronize_if_due()

    def on_train_end(self) -> None:
        """Submit any remaining training, and leave a committed model in the module."""
        self._check_has_begun()
        if self._has_ended:
            return
        has_restored_model = False
        with self._stop_on_termination():
            if not self.should_stop and not self._needs_model:
                self._session.call_function(StudySession.announce_stop)
                if has_restored_model := self._pacer.has_trained and self._has_restored_model():
                    logger.warning("round %s gets no update: the script has restored an earlier model", self.round)
                elif self._pacer.has_trained:
                    self._synchronize_model()
                elif self._hooks.is_modified and not self._replica.has_committed_model():
                    logger.warning("the changes of modify_model are discarded: round %s has no step", self.round)
                if not self.should_stop:
                    self._stop_training()
        if not self._is_closed:
            is_untrained = has_restored_model or (self._pacer.step_count == 0 and not self._needs_model)
            self._local_sync.keep_final_changes(is_untrained)
            self._session.call_function(StudySession.end_training)
        elif self.is_terminated:
            # The loop may have trained on since the signal closed the callback.
            self._replica.restore_committed_state()
        self.close()
        self._has_ended = True

    def close(self) -> None:
        """Submit nothing more, leave the committed model in the module, and release the script's objects."""
        if self._is_closed:
            return
        self._is_closed = self.should_stop = True
        self.termination.release()
        self._gradients.stop_round()
        if self._privacy is not None:
            self._privacy.release()
        self._session.close()
        self._schedules.release()
        self._optimizers.release()
        self._optimizers.continuity.release()
        if self.model_hash is not None:
            self._local_sync.keeper.release()
            self._replica.release()

    @property
    def guard(self) -> ModelGuard:
        self._check_has_begun()
        return self._replica.guard

    @property
    def is_sharded(self) -> bool:
        """Whether the ranks hold shards of the module. It is known from the start of `on_train_begin`."""
        return self._shards.is_sharded

    @contextmanager
    def modify_model(self) -> Iterator[None]:
        """Declare that a `with` block changes shared tensors or modes outside a step. The next update includes that.

        The block always gets the training's weights, also inside a validation or `use_committed_model`.
        """
        with (
            nullcontext() if self.model_hash is None or self._is_closed else self._hooks.modify_model(),
            nullcontext() if self.model_hash is None or self._privacy is None else self._privacy.allow_changes(),
        ):
            yield

    @contextmanager
    def use_committed_model(self, *, block_name: str | None = None) -> Iterator[None]:
        """Hold the last committed model in the module for a `with` block, and then restore the local training.

        What the block writes to local tensors is kept, unless it also replaces shared ones, as by loading an EMA.
        With a `block_name`, that raises. Inside `evaluate_model`, the module keeps the weights that are to be scored.
        """
        self._check_has_begun()
        with self._hooks.use_committed_model(block_name):
            yield
        # After `close`, the file may hold the later tensors of a submitted update. One rank cannot store shards.
        if not (self._hooks.is_evaluating or self._is_closed or self._shards.is_sharded):
            self._local_sync.store_changes()

    def get_committed_state_dict(self) -> dict[str, Any]:
        """Return the module's `state_dict` with the last committed model, for a checkpoint. Do not modify it."""
        self._check_has_begun()
        return self._replica.get_committed_state_dict()

    def call_on_all_ranks(self, name: str, *arguments: Any, **options: Any) -> Any:
        """Call one of `framework.collective_functions`, also from a hook that runs on rank 0 alone."""
        return self._ranks.call_on_all_ranks(name, *arguments, **options)

    def run_deferred_calls(self) -> None:
        """Collective. Run rank 0's pending calls of `termination.defer_call`, which may use `call_on_all_ranks`."""
        with self.termination.defer_handler():
            self._ranks.run_on_rank_zero(self.termination.run_deferred_calls)

    def replace_optimizers(self, optimizers: Sequence[torch.optim.Optimizer]) -> None:
        """For a framework that has rebuilt its optimizers during the training. It then attaches their schedulers."""
        self._schedules.release()
        self._optimizers.replace_optimizers(optimizers)
        if self._privacy is not None:
            self._privacy.watch_optimizer(self._optimizers.optimizers)

    @contextmanager
    def _stop_on_termination(self) -> Iterator[None]:
        with self.termination.defer_handler():
            try:
                yield
            except WaitInterrupted:
                logger.warning("SIGTERM ends this site's training; the module holds the last model that it received")
                self.is_terminated = True
                self.close()

    def _check_has_begun(self) -> None:
        if self.model_hash is None:
            raise SwarmLedgerError("call on_train_begin() before the other hooks: it loads the committed model")

    def _has_restored_model(self) -> bool:
        return any(self._shards.run_on_owners(self.guard.has_restored_model))

    def _synchronize_if_due(self) -> None:
        if self.should_stop:
            return
        self.termination.watch_signal()
        if self._needs_model:
            # The steps since the exception did not start from the open round's model.
            with self._stop_on_termination():
                with use_mode(self._model, is_training=True):
                    self._replica.local_state.record_changes()
                self._begin_round()
            return
        self._pacer.record_hook()
        # An epoch hook that directly follows a synchronization has no training to submit.
        if self._pacer.step_count == 0 and self._pacer.counts_steps:
            return
        if not self._pacer.has_trained:
            self._replica.check_tensor_names()
            self._schedules.refuse_unattached_schedulers()
            self._optimizers.stop_watching_checkpoints()
        self._pacer.has_trained = True
        self._optimizers.check_step()
        round_fraction = self._ranks.broadcast_number(self._pacer.compute_round_fraction(self._session.seconds_left))
        if round_fraction >= 1 and self._ranks.rank == 0:
            self._pacer.warn_about_few_steps()
        if round_fraction < 1 and self._privacy is not None:
            with self._stop_on_termination():
                round_fraction = round_fraction if self._privacy.reserve_next_step() else 1
            if self.should_stop:
                return
        if round_fraction < 1:
            self._set_progress(round_fraction)
        else:
            with self._stop_on_termination(), defer_collections():
                self._synchronize_model()

    def _set_progress(self, round_fraction: float) -> None:
        assert self.round is not None
        self._round_fraction = round_fraction
        # A scheduler's function may read `progress`.
        self.progress = self._schedules.compute_progress(self.round, round_fraction)
        with self.framework.create_schedule_scope():
            self._schedules.advance_schedules(self.round, round_fraction)

    def _fetch_scores(self) -> list[RoundScore]:
        return self._session.wait_for(StudySession.fetch_scores) if self._schedules.list_metric_tracks() else []

    def _synchronize_model(self) -> None:
        assert self.round is not None
        start_time, privacy = time.monotonic(), self._privacy
        with use_mode(self._model, is_training=True):
            if privacy is not None and not privacy.is_update_reserved():
                logger.warning("round %d gets no update, because a step has exceeded the privacy budget", self.round)
                self._discard_training()
                self._stop_private_training(privacy)
                return
            if tensor_names := set(self._ranks.run_on_all_ranks(self._replica.check_update)) - {None}:
                self._recover_from_non_finite_update(min(map(str, tensor_names)))
                return
            self._non_finite_count = 0
            evaluation_start_time = time.monotonic()
            metrics = self._evaluate_local_weights()
            start_time += time.monotonic() - evaluation_start_time
            self._local_sync.store_update(self.round, self._optimizers.update_optimizers)
            self._pacer.preparation_seconds.append(time.monotonic() - start_time - self._local_sync.disk_wait_seconds)
            untrained_names = set[str].intersection(*self._shards.run_on_owners(self._gradients.list_untrained_names))
            self.last_outcome = self._session.submit_update(
                weights=self._replica.export_update(),
                sample_count=self._sample_count,
                step_count=(self._pacer if privacy is None else privacy).step_count or None,
                metrics=metrics,
                base_model_metrics=self._reported_metrics,
                untrained_tensors=sorted(untrained_names),
                privacy_run=privacy and privacy.run,
            )
        if self._dry_run:
            self.should_stop = True
            self.guard.release()
        else:
            self._begin_round()

    def _evaluate_local_weights(self) -> dict[str, float]:
        def plan_evaluation() -> bool:
            return self._dry_run or self._pacer.plan_evaluation(self._session.seconds_left)

        if not (self._hooks.can_evaluate and self._ranks.run_on_rank_zero(plan_evaluation)):
            return {}
        start_time = time.monotonic()
        metrics = self._hooks.compute_metrics()
        self._pacer.evaluation_seconds.append(time.monotonic() - start_time)
        return metrics

    def _begin_round(self) -> None:
        is_retry, self._needs_model, loaded_round = self._needs_model, True, self._loaded_round
        with (
            use_mode(self._model, is_training=True),
            self._optimizers.continuity.watch_load(self._replica.list_shared_parameters(), self._optimizers.optimizers),
            self._replica.receive_model(),
        ):
            plan = self._session.wait_for(lambda session: session.wait_for_round(loaded_round, is_retry))
            privacy = self._start_private_round(plan) if plan.is_private else None
            needs_history = loaded_round is None or plan.follows_revert
            study = self._session.wait_for(StudySession.fetch_site_history) if needs_history else None
            scores, restored_names = self._fetch_scores(), set[str]()
            if study:
                revert_rounds = [number for _, number in study["reverted_ranges"] if number <= plan.model_round]
                self._optimizers.study, self._optimizers.revert_round = study, max(revert_rounds, default=0)
                if self.model_hash is None:
                    restored_names = self._local_sync.start(study)
                self._local_sync.follow_revert(study, self._optimizers.revert_round)
            start_time = time.monotonic()
            # They are views of the committed copy, whose buffer could otherwise not be reused.
            self._optimizers.set_proximal_anchors(dict)
            self._replica.load_committed_model(restored_names)
            if privacy is not None:
                privacy.record_tensors()
            self._hooks.is_modified = False
            self._local_sync.watch_untrained_layers()
        if plan.model_round == loaded_round:
            # `on_merged_model` does not run again, and a copy of the weights descends from this model already.
            self._optimizers.continuity.release()
        self._set_attributes(plan)
        self._start_training()
        if study:
            self._follow_history(plan, study)
        self._optimizers.record_model_round(plan.model_round, plan.model_hash)
        with self._replica.hold_committed_state():
            self._pacer.load_seconds = (load_time := time.monotonic()) - start_time
            self.base_model_metrics = self._hooks.compute_metrics()
            self._pacer.base_evaluation_seconds = time.monotonic() - load_time
            if self._hooks.can_evaluate:
                # It may have fitted the local tensors that it scored.
                self._local_sync.adopt_changes()
            self._reported_metrics = self._local_sync.record_score(plan, self.base_model_metrics)
            self._announce_model(plan, scores)
        self._local_sync.adopt_changes()
        self._loaded_round, self._needs_model = plan.model_round, False
        self._start_training()
        if plan.round is None:
            self._local_sync.confirm_round(plan.model_round)
            self._stop_training()
        else:
            self._local_sync.prune_history()
        if privacy is not None and not privacy.reserve_next_step():
            self._stop_private_training(privacy)
        self._pacer.begin_training(self._session.seconds_left)

    def _start_private_round(self, plan: RoundPlan) -> PrivacyMonitor:
        if self._has_scores:
            raise SwarmLedgerError(
                "a study with [privacy] refuses metrics, which have no noise; remove evaluate_model and "
                "evaluation_sample_count, and score the model for this site alone in on_merged_model"
            )
        if self._privacy is None:
            self._privacy = PrivacyMonitor(
                self._model, self._optimizers.optimizers, self._session, self._ranks, self._dry_run
            )
        self._privacy.start_round(min(filter(None, (plan.max_steps, self._pacer.sync_frequency)), default=None))
        return self._privacy

    def _stop_private_training(self, privacy: PrivacyMonitor) -> None:
        if privacy.has_study_ended():
            self._begin_round()
        else:
            logger.warning(
                "this site's privacy budget is spent, so it stops with the model of round %d", self.model_round
            )
            self._stop_training()

    def _follow_history(self, plan: RoundPlan, study: dict[str, Any]) -> None:
        """Discard the script's state of undone rounds: those of a revert, or those that a successor has dropped."""
        framework, self.study_id = self.framework, study["study_id"]
        reverted_ranges, is_undone = [range(*rounds) for rounds in study["reverted_ranges"]], plan.follows_revert
        if framework.resumed_study_id is not None and framework.resumed_study_id != self.study_id:
            is_undone |= is_dropped_round(study, framework.resumed_model_hash)
            framework.mark_foreign_checkpoints()
            framework.handle_revert(reverted_ranges)
            framework.resumed_study_id, framework.resumed_round = self.study_id, 0
        if is_undone or self._has_missed_revert(study):
            with self._replica.hold_committed_state():
                framework.handle_revert(reverted_ranges)
                self._optimizers.reset_state()
                self._hooks.announce_revert(plan.model_round)
            self._local_sync.adopt_changes()

    def _has_missed_revert(self, study: dict[str, Any]) -> bool:
        """A restarted script has the state of its checkpoint, which may be older than the site's last update."""
        known_round, optimizers = study["last_merged_round"], self._optimizers
        if self.framework.resumed_round is not None:
            known_round = min(known_round, self.framework.resumed_round)
        return known_round < optimizers.revert_round or self._ranks.run_on_rank_zero(optimizers.has_undone_state)

    def _set_attributes(self, plan: RoundPlan) -> None:
        """Call it before any of the script's functions sees the model of `plan`."""
        self.round, self.model_round, self.model_hash = plan.round, plan.model_round, plan.model_hash
        self.config, self.max_rounds, self._is_secure = plan.config, plan.max_rounds, plan.is_secure
        self._schedules.set_limits(
            plan.max_rounds, plan.max_steps or self._pacer.sync_frequency, plan.uncounted_round_count
        )
        self._round_fraction, self.progress = 0.0, self._schedules.compute_progress(plan.model_round + 1, 0.0)

    def _announce_model(self, plan: RoundPlan, scores: list[RoundScore]) -> None:
        """Move the schedules to the open round, and run `on_merged_model`."""
        if plan.round is None:
            self.should_stop = True
        else:
            self._pacer.begin_round(plan.max_steps, self._session.seconds_left)
            self._schedules.set_scores(scores, self._hooks.metric_names)
            self._set_progress(0.0)
            self._optimizers.set_proximal_anchors(self._replica.get_proximal_anchors)
        # A round is trained again after an interrupted wait, or if the peer has lost the update.
        if plan.model_round not in (0, self._loaded_round):
            self._hooks.announce_model(plan.model_round)
            self._schedules.record_hook_rates()

    def _start_training(self) -> None:
        if self._is_secure:
            self._gradients.start_round(self._replica.get_shared_parameters(), self._replica.get_committed_tensor)
        self._pacer.begin_training(self._session.seconds_left)

    def _stop_training(self) -> None:
        self.should_stop = True
        self.guard.release()
        if self._privacy is not None:
            self._privacy.release()
        self._session.report_evaluation(self._reported_metrics)

    def _discard_training(self) -> None:
        self._replica.restore_committed_state()
        self.guard.record_committed_model()
        if self._privacy is not None:
            self._privacy.record_tensors()
        self._start_training()
        self._optimizers.reset_state()

    def _recover_from_non_finite_update(self, tensor_name: str) -> None:
        """Restart the same round, which may need this site's update to reach `min_updates`."""
        self._non_finite_count += 1
        self._discard_training()
        problem = f"tensor {tensor_name!r} has a non-finite value in round {self.round}"
        if self._non_finite_count >= MAX_NON_FINITE_UPDATE_COUNT:
            raise SwarmLedgerError(f"{problem}: {self._non_finite_count} consecutive updates were non-finite")
        logger.warning("%s; reloaded the committed model", problem)
