"""Connects the hooks of Lightning's Trainer to the PyTorch callback."""

import importlib
import importlib.util
import os
import signal
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from typing import Any, Unpack

from swarmledger.errors import SwarmLedgerError
from swarmledger.lightning.checkpoints import Checkpoints
from swarmledger.lightning.evaluation_logs import EvaluationLogs, use_batch_hook_name
from swarmledger.lightning.limits import TrainerLimits, record_explicit_limits, restore_stop_conditions
from swarmledger.torch import callback as torch_callback
from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.frameworks import FrameworkAdapter
from swarmledger.torch.metric_schedule import is_metric_scheduler
from swarmledger.torch.optimization import flatten_optimizers
from swarmledger.torch.options import CallbackOptions
from swarmledger.torch.overrides import override_members, skip_next_call, wrap_method
from swarmledger.torch.state import SHARDING_REMEDY
from swarmledger.torch.step_track import is_step_scheduler, save_configuration

_REFUSED_STRATEGIES = {"FSDPStrategy", "XLAFSDPStrategy", "DeepSpeedStrategy"}
_AVERAGING_PROBLEM = (
    "would replace the study's model with an average of this site's local weights; remove it, and average the "
    "committed models in on_merged_model"
)
_PROBLEM_BY_CALLBACK = {
    "StochasticWeightAveraging": _AVERAGING_PROBLEM,
    "WeightAveraging": _AVERAGING_PROBLEM,
    "ModelPruning": "would give each site its own masks and tensor names; remove it, and prune the final model",
}


def _create_base_class() -> type:
    """Lightning is published under two package names, and each Trainer accepts only its own package's callbacks."""
    names = [name for name in ("lightning", "pytorch_lightning") if importlib.util.find_spec(name)]
    if not names:
        raise ModuleNotFoundError("swarmledger.lightning needs Lightning: pip install 'swarmledger[lightning]'")
    packages = [importlib.import_module(name) for name in names]
    for package in packages:
        record_explicit_limits(package.Trainer)
    return type("LightningCallback", tuple(package.Callback for package in packages), {})


_LightningCallback: Any = _create_base_class()


class SwarmCallback(_LightningCallback):  # type: ignore[misc]
    """Trains the LightningModule in a study. `options` are those of `swarmledger.torch.SwarmCallback`.

    With `train_until_finished`, the study ends the training instead of `max_epochs` or `max_steps`, and the
    learning-rate schedules are spread over the study. `schedule_length` is their number of `step()` calls, if the
    Trainer's settings do not give it. `swarm` is the PyTorch callback, from the start of training.
    """

    def __init__(
        self,
        site_directory: str | os.PathLike[str] | None = None,
        *,
        sample_count: int,
        train_until_finished: bool = True,
        schedule_length: int | None = None,
        **options: Unpack[CallbackOptions],
    ) -> None:
        self.swarm: torch_callback.SwarmCallback | None = None
        self._adapter = FrameworkAdapter(site_directory, sample_count, train_until_finished, schedule_length, options)
        self._limits: TrainerLimits | None = None
        self._is_in_fit = False
        self._last_global_step = 0
        self._resumed_position = (0, 0)
        self._has_stepped = False
        self._has_stepped_in_epoch = False
        self._resumed_round: int | None = None
        self._resumed_study_id: str | None = None
        self._resumed_model_hash: str | None = None
        self._checkpoints = Checkpoints()
        self._handles_requeue = False
        self._connected_objects: list[object] = []
        self._schedule_resets: list[Callable[[], None]] = []

    def __getstate__(self) -> dict[str, Any]:
        """Lightning pickles its callbacks for other processes, which cannot share the connection to the peer."""
        return vars(self) | {"swarm": None, "_limits": None, "_schedule_resets": [], "_connected_objects": []}

    def state_dict(self) -> dict[str, Any]:
        """A resumed Trainer must know which of its checkpoints a revert has undone."""
        if self.swarm is None:
            return {}
        state = {"round": self.swarm.model_round, "study_id": self.swarm.study_id, "model_hash": self.swarm.model_hash}
        return state | self._checkpoints.get_state()

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        self._resumed_round, self._resumed_study_id = state_dict["round"], state_dict.get("study_id")
        self._resumed_model_hash = state_dict.get("model_hash")
        self._checkpoints.load_state(state_dict)

    def modify_model(self) -> AbstractContextManager[None]:
        """Declare that a `with` block changes shared tensors outside a training step."""
        return nullcontext() if self.swarm is None else self.swarm.modify_model()

    def setup(self, trainer: Any, pl_module: Any, stage: str) -> None:
        if stage != "fit":
            if self._is_in_fit:
                raise SwarmLedgerError(
                    "trainer.validate(), test() and predict() cannot run inside trainer.fit(); in evaluate_model and "
                    "on_merged_model, call the module on the batches yourself"
                )
            return
        if get_class_names(trainer.strategy) & _REFUSED_STRATEGIES:
            raise SwarmLedgerError(
                f"{type(trainer.strategy).__name__}: {SHARDING_REMEDY}, which ModelParallelStrategy runs"
            )
        for callback in trainer.callbacks:
            for class_name in get_class_names(callback) & _PROBLEM_BY_CALLBACK.keys():
                raise SwarmLedgerError(f"{type(callback).__name__} {_PROBLEM_BY_CALLBACK[class_name]}")
        self._resumed_position = (trainer.current_epoch, trainer.global_step)
        self._adapter.add_override(restore_stop_conditions(trainer))
        self._override_sigterm_handler(trainer._signal_connector)
        if self._adapter.train_until_finished and not trainer.fast_dev_run:
            self._limits = TrainerLimits(trainer, self._adapter.fetch_study_step_count())
            self._adapter.add_override(self._limits.override_step_estimate())

    def on_load_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: dict[str, Any]) -> None:
        self._resumed_position = (checkpoint.get("epoch", 0), checkpoint.get("global_step", 0))
        if trainer.strategy.restore_checkpoint_after_setup:
            self._extend_limits(trainer)

    def on_fit_start(self, trainer: Any, pl_module: Any) -> None:
        """The strategy decides whether `on_load_checkpoint` runs before this hook or after it."""
        if self._limits is not None:
            self._schedule_resets = [save_configuration(config.scheduler) for config in trainer.lr_scheduler_configs]
        self._extend_limits(trainer)

    def on_train_start(self, trainer: Any, pl_module: Any) -> None:
        adapter = self._adapter
        # `fast_dev_run` trains on the first batches only, which must not reach the study.
        swarm = self.swarm = adapter.create_callback(pl_module, list(trainer.optimizers), bool(trainer.fast_dev_run))
        resets, self._schedule_resets = self._schedule_resets, []
        for reset_schedule in reversed(resets) if self._is_resumed(trainer) else ():
            reset_schedule()
        if self._limits is not None:
            swarm.framework.create_schedule_scope = self._limits.use_script_limits
        self._connect_optimizers(trainer, swarm)
        adapter.add_override(
            wrap_method(trainer.strategy, "setup_optimizers", lambda: self._rebuild_optimizers(trainer))
        )
        for callback in trainer.early_stopping_callbacks:
            adapter.call_once_per_model(swarm, callback, "_run_early_stopping_check")
        swarm.framework.resumed_round, self._resumed_round = self._resumed_round, None
        swarm.framework.resumed_study_id, self._resumed_study_id = self._resumed_study_id, None
        swarm.framework.resumed_model_hash, self._resumed_model_hash = self._resumed_model_hash, None
        swarm.framework.mark_foreign_checkpoints = self._checkpoints.mark_foreign_checkpoints
        swarm.framework.handle_revert = partial(self._checkpoints.discard_best_scores, trainer)
        # `on_merged_model` may save a checkpoint during `on_train_begin`.
        self._checkpoints.override_saving(trainer, swarm, adapter)
        self._override_requeue_handler(trainer, swarm)
        logs = EvaluationLogs(trainer.fit_loop.epoch_loop)
        swarm.framework.create_evaluation_scope = logs.omit_validation_metrics
        self._is_in_fit = True
        swarm.on_train_begin()
        # The scope encloses the validation hooks of all callbacks, in any order.
        validation_loop = trainer.fit_loop.epoch_loop.val_loop
        create_scope = partial(swarm.use_committed_model, block_name="the validation")
        adapter.add_override(wrap_method(validation_loop, "run", create_scope))
        adapter.add_override(wrap_method(validation_loop, "on_run_end", logs.remove_validation_metrics))
        adapter.add_override(self._reorder_callbacks(trainer))
        self._last_global_step = trainer.global_step
        self._update_stop_conditions(trainer, swarm)

    def on_train_batch_start(self, trainer: Any, pl_module: Any, batch: Any, batch_idx: int) -> None:
        self._follow_optimizers(trainer)

    def on_train_batch_end(self, trainer: Any, pl_module: Any, outputs: Any, batch: Any, batch_idx: int) -> None:
        assert self.swarm is not None
        # The module's own hook is part of the step, and may update an EMA or clip the weights.
        pl_module.on_train_batch_end(outputs, batch, batch_idx)
        # During gradient accumulation, the gradients belong to the current weights.
        if trainer.global_step != self._last_global_step or self._has_stepped:
            self._last_global_step, self._has_stepped, self._has_stepped_in_epoch = trainer.global_step, False, True
            _exit_if_terminated(trainer, self.swarm)
            self.swarm.on_batch_end()
        else:
            self.swarm.guard.end_step()
        if self._handles_requeue:
            self.swarm.run_deferred_calls()
        self._update_stop_conditions(trainer, self.swarm)

    def on_train_epoch_end(self, trainer: Any, pl_module: Any) -> None:
        assert self.swarm is not None
        # A module may update its weights without an optimizer. Its epoch then counts as one step.
        if not self._has_stepped_in_epoch and not pl_module.automatic_optimization:
            self.swarm.on_batch_end()
            self._update_stop_conditions(trainer, self.swarm)
        self._has_stepped_in_epoch = False
        if self._limits is not None and not trainer.should_stop:
            self._limits.allow_next_epoch(trainer.current_epoch)

    def on_train_end(self, trainer: Any, pl_module: Any) -> None:
        assert self.swarm is not None
        # The script's hooks may call `log` as in the other rounds, which Lightning refuses in `on_train_end`.
        with use_batch_hook_name(pl_module):
            self.swarm.on_train_end()
        self._release_trainer()

    def on_exception(self, trainer: Any, pl_module: Any, exception: BaseException) -> None:
        """Leave the committed model in the module, for the checkpoints that are saved after an exception."""
        self._release_trainer()

    def teardown(self, trainer: Any, pl_module: Any, stage: str) -> None:
        """Lightning's `Tuner` ends its `fit` without another hook."""
        self._release_trainer()

    def _is_resumed(self, trainer: Any) -> bool:
        """The steps of an optimizer without Lightning's wrapper do not count in `global_step`."""
        return any(self._resumed_position) or trainer.ckpt_path is not None

    def _extend_limits(self, trainer: Any) -> None:
        """A checkpoint of a study may lie beyond the script's limits, which `configure_optimizers` has seen by now."""
        if self._limits is not None and self._is_resumed(trainer):
            self._limits.allow_next_epoch(self._resumed_position[0])
            self._limits.allow_next_step(self._resumed_position[1])

    @contextmanager
    def _reorder_callbacks(self, trainer: Any) -> Iterator[None]:
        """A step begins after the start hooks of the other callbacks, and ends before their end hooks."""
        index, last_callback = trainer.callbacks.index(self), _LastCallback(self)
        trainer.callbacks = [self, *(item for item in trainer.callbacks if item is not self), last_callback]
        try:
            yield
        finally:
            callbacks = [item for item in trainer.callbacks if item is not self and item is not last_callback]
            trainer.callbacks = [*callbacks[:index], self, *callbacks[index:]]

    def _connect_optimizers(self, trainer: Any, swarm: torch_callback.SwarmCallback) -> None:
        adapter, self._connected_objects = self._adapter, _list_optimization_objects(trainer)
        configs = trainer.lr_scheduler_configs
        if trainer.fast_dev_run:
            # Step schedulers stay unattached, so the other schedulers of their optimizers must too.
            optimizers = [config.scheduler.optimizer for config in configs if is_step_scheduler(config.scheduler)]
            configs = [config for config in configs if config.scheduler.optimizer not in optimizers]
        for config in configs:
            if config.reduce_on_plateau or is_metric_scheduler(config.scheduler):
                adapter.follow_metric_scheduler(swarm, config.scheduler, [config.monitor] if config.monitor else [])
            elif self._limits is not None:
                adapter.attach_scheduler(swarm, config.scheduler, self._limits.infer_schedule_length(config))
        if not trainer.lightning_module.automatic_optimization:
            self._watch_optimizer_steps(trainer.optimizers)

    def _follow_optimizers(self, trainer: Any) -> None:
        """A script may replace its optimizers or schedulers, as after it has unfrozen a layer."""
        assert self.swarm is not None
        if _list_optimization_objects(trainer) != self._connected_objects and not self.swarm.should_stop:
            self.swarm.replace_optimizers(list(trainer.optimizers))
            self._connect_optimizers(trainer, self.swarm)

    @contextmanager
    def _rebuild_optimizers(self, trainer: Any) -> Iterator[None]:
        with nullcontext() if self._limits is None else self._limits.use_script_limits():
            yield
        self._follow_optimizers(trainer)

    def _watch_optimizer_steps(self, optimizers: list[Any]) -> None:
        """`global_step` counts only the steps that pass through Lightning's wrapper of an optimizer."""

        def record_step(*arguments: object) -> None:
            self._has_stepped = True

        for optimizer in flatten_optimizers(optimizers):
            if hasattr(optimizer, "_optimizer_step_post_hooks"):
                self._adapter.overrides.callback(optimizer.register_step_post_hook(record_step).remove)

    def _override_sigterm_handler(self, connector: Any) -> None:
        """Lightning's handler informs the other ranks with a broadcast, which blocks once all of them are exiting."""
        notify_ranks = type(connector)._sigterm_notifier_fn

        def handle_sigterm(connector: Any, *arguments: object) -> None:
            if self.swarm is not None and self.swarm.is_terminated:
                connector.received_sigterm = True
            else:
                notify_ranks(connector, *arguments)

        self._adapter.add_override(override_members(connector, _sigterm_notifier_fn=handle_sigterm))

    def _override_requeue_handler(self, trainer: Any, swarm: torch_callback.SwarmCallback) -> None:
        """Lightning's handler of Slurm's requeue signal saves a checkpoint, which is a collective operation.

        A rank that waits for rank 0 cannot run a handler. So only rank 0's signal counts, and the other ranks join.
        """
        environment = getattr(trainer.strategy, "cluster_environment", None)
        if environment is None or trainer.world_size == 1 or not getattr(environment, "auto_requeue", False):
            return
        if not callable(handler := signal.getsignal(environment.requeue_signal)):
            return

        def defer_handler(signal_number: int, frame: Any) -> None:
            if trainer.is_global_zero:
                swarm.termination.defer_call(partial(handler, signal_number, frame))

        self._handles_requeue = True
        signal.signal(environment.requeue_signal, defer_handler)
        self._adapter.overrides.callback(signal.signal, environment.requeue_signal, handler)

    def _release_trainer(self) -> None:
        self._is_in_fit = self._handles_requeue = False
        self._limits = None
        self._adapter.overrides.close()

    def _update_stop_conditions(self, trainer: Any, swarm: torch_callback.SwarmCallback) -> None:
        if swarm.should_stop:
            _exit_if_terminated(trainer, swarm)
            trainer.should_stop = True
            # The final model gets its validation and its checkpoint, in whichever epoch the study ends.
            trainer.check_val_every_n_epoch = trainer.check_val_every_n_epoch and 1
            trainer.fit_loop.min_epochs, trainer.fit_loop.epoch_loop.min_steps = 0, None
        elif self._limits is not None:
            self._limits.allow_next_step(trainer.global_step)


class _LastCallback(_LightningCallback):  # type: ignore[misc]
    """The hooks of a `SwarmCallback` that follow those of all other callbacks, and precede the module's."""

    def __init__(self, owner: SwarmCallback) -> None:
        self._owner = owner

    def on_train_batch_start(self, trainer: Any, pl_module: Any, batch: Any, batch_idx: int) -> None:
        assert self._owner.swarm is not None
        self._owner.swarm.on_batch_begin()

    def on_train_batch_end(self, trainer: Any, pl_module: Any, outputs: Any, batch: Any, batch_idx: int) -> None:
        """The owner has called the module's hook. Lightning's default does nothing, and may run twice."""
        if not getattr(pl_module.on_train_batch_end, "__qualname__", "").startswith("ModelHooks."):
            skip_next_call(pl_module, "on_train_batch_end")


def _list_optimization_objects(trainer: Any) -> list[object]:
    return [*trainer.optimizers, *(config.scheduler for config in trainer.lr_scheduler_configs)]


def _exit_if_terminated(trainer: Any, swarm: torch_callback.SwarmCallback) -> None:
    """Lightning would first wait for the next round, or validate."""
    if trainer.received_sigterm or swarm.is_terminated:
        package_name = type(trainer.fit_loop).__module__.rpartition(".loops")[0]
        raise importlib.import_module(f"{package_name}.utilities.exceptions").SIGTERMException
