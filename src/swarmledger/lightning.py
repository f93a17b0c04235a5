"""The callback for PyTorch Lightning: `Trainer(callbacks=[SwarmCallback(site, sample_count=n)])`.

While it is active, the Trainer's validation and checkpoints use the last committed model, so a monitored score
describes the weights that are saved with it. After `fit`, the Trainer has the script's settings again.
"""

import copy
import dataclasses
import importlib
import importlib.util
import inspect
import logging
import math
import os
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, nullcontext
from typing import Any, Unpack

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.text import format_list
from swarmledger.torch import callback as torch_callback
from swarmledger.torch.continuity import have_most_values_changed, sample_parameters, select_sampled_parameters
from swarmledger.torch.evaluation import undo_renormalization, use_mode
from swarmledger.torch.forward_calls import watch_forward_calls
from swarmledger.torch.frameworks import FrameworkAdapter
from swarmledger.torch.metric_schedule import is_metric_scheduler
from swarmledger.torch.optimization import flatten_optimizers
from swarmledger.torch.overrides import override_members, skip_next_call, wrap_method
from swarmledger.torch.reverts import is_reverted, select_best_key
from swarmledger.torch.schedule import is_step_scheduler, save_configuration
from swarmledger.torch.state import (
    SHARDING_REMEDY,
    Tensors,
    copy_to_cpu,
    get_class_names,
    get_state,
    group_aliases,
    is_finite,
    load_tensors,
    map_parameters_to_state_names,
)

__all__ = ["SwarmCallback"]

logger = logging.getLogger("swarmledger.torch")

_SHARDING_STRATEGIES = {"FSDPStrategy", "XLAFSDPStrategy", "DeepSpeedStrategy", "ModelParallelStrategy"}
_AVERAGING_PROBLEM = (
    "would replace the study's model with an average of this site's local weights; remove it, and average the "
    "committed models in on_merged_model"
)
_PROBLEM_BY_CALLBACK = {
    "StochasticWeightAveraging": _AVERAGING_PROBLEM,
    "WeightAveraging": _AVERAGING_PROBLEM,
    "ModelPruning": "would give each site its own masks and tensor names; remove it, and prune the final model",
}
# Lightning sets a `max_epochs` of 1,000 for a script without limits, before any callback runs. So that value
# is neither known to be the script's length, nor known not to be.
_DEFAULT_LIMITS = (1000, -1)
# Lightning's finders continue the training from such a checkpoint, so it must have the local weights.
_FINDER_CHECKPOINT_PREFIXES = (".lr_find_", ".scale_batch_size_")
_HOOKS_BEFORE_BACKWARD = ("training_step", "on_before_zero_grad", "on_before_backward")


def _create_base_class() -> type:
    """Lightning is published under two package names, and each Trainer accepts only its own package's callbacks."""
    names = [name for name in ("lightning", "pytorch_lightning") if importlib.util.find_spec(name)]
    if not names:
        raise ModuleNotFoundError("swarmledger.lightning needs Lightning: pip install 'swarmledger[lightning]'")
    return type("LightningCallback", tuple(importlib.import_module(name).Callback for name in names), {})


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
        **options: Unpack[torch_callback.CallbackOptions],
    ) -> None:
        self.swarm: torch_callback.SwarmCallback | None = None
        self._adapter = FrameworkAdapter(site_directory, sample_count, train_until_finished, schedule_length, options)
        self._limits: _TrainerLimits | None = None
        self._is_in_fit = False
        self._last_global_step = 0
        self._resumed_position = (0, 0)
        self._has_stepped = False
        self._has_stepped_in_epoch = False
        self._resumed_round: int | None = None
        self._checkpoint_rounds: dict[str, int] = {}
        self._undone_scores: dict[str, dict[str, torch.Tensor]] = {}
        """For each checkpoint callback, the scores that a later revert may restore."""
        self._connected_objects: list[object] = []
        self._schedule_resets: list[Callable[[], None]] = []

    def __getstate__(self) -> dict[str, Any]:
        """Lightning pickles its callbacks for other processes, which cannot share the connection to the peer."""
        return vars(self) | {"swarm": None, "_limits": None, "_schedule_resets": [], "_connected_objects": []}

    def state_dict(self) -> dict[str, Any]:
        """A resumed Trainer must know which of its checkpoints a revert has undone."""
        if self.swarm is None:
            return {}
        state = {"round": self.swarm.model_round, "checkpoint_rounds": dict(self._checkpoint_rounds)}
        return state | {"undone_scores": copy.deepcopy(self._undone_scores)}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        self._resumed_round, self._checkpoint_rounds = state_dict["round"], dict(state_dict["checkpoint_rounds"])
        self._undone_scores = state_dict.get("undone_scores", {})

    def setup(self, trainer: Any, pl_module: Any, stage: str) -> None:
        if stage != "fit":
            if self._is_in_fit:
                raise SwarmLedgerError(
                    "trainer.validate(), test() and predict() cannot run inside trainer.fit(); in evaluate_model and "
                    "on_merged_model, call the module on the batches yourself"
                )
            return
        if get_class_names(trainer.strategy) & _SHARDING_STRATEGIES:
            raise SwarmLedgerError(f"the strategy is {type(trainer.strategy).__name__}: {SHARDING_REMEDY}")
        for callback in trainer.callbacks:
            for class_name in get_class_names(callback) & _PROBLEM_BY_CALLBACK.keys():
                raise SwarmLedgerError(f"{type(callback).__name__} {_PROBLEM_BY_CALLBACK[class_name]}")
        self._resumed_position = (trainer.current_epoch, trainer.global_step)
        self._adapter.add_override(_restore_stop_conditions(trainer))
        self._override_sigterm_handler(trainer._signal_connector)
        if self._adapter.train_until_finished and not trainer.fast_dev_run:
            self._limits = _TrainerLimits(trainer, self._adapter.fetch_study_step_count())
            self._adapter.add_override(self._limits.override_step_estimate())

    def on_load_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: dict[str, Any]) -> None:
        self._resumed_position = (checkpoint.get("epoch", 0), checkpoint.get("global_step", 0))

    def on_fit_start(self, trainer: Any, pl_module: Any) -> None:
        """A checkpoint of a study may lie beyond the script's limits, which `configure_optimizers` has seen by now."""
        epoch_index, global_step = self._resumed_position
        # The steps of an optimizer without Lightning's wrapper do not count in `global_step`.
        if self._limits is not None and (global_step > 0 or epoch_index > 0 or trainer.ckpt_path is not None):
            self._limits.allow_next_epoch(epoch_index)
            self._limits.allow_next_step(global_step)
            self._schedule_resets = [save_configuration(config.scheduler) for config in trainer.lr_scheduler_configs]

    def on_train_start(self, trainer: Any, pl_module: Any) -> None:
        adapter = self._adapter
        # `fast_dev_run` trains on the first batches only, which must not reach the study.
        swarm = self.swarm = adapter.create_callback(pl_module, list(trainer.optimizers), bool(trainer.fast_dev_run))
        while self._schedule_resets:
            self._schedule_resets.pop()()
        if self._limits is not None:
            swarm.framework.create_schedule_scope = self._limits.use_script_limits
        self._connect_optimizers(trainer, swarm)
        adapter.add_override(
            wrap_method(trainer.strategy, "setup_optimizers", lambda: self._rebuild_optimizers(trainer))
        )
        for callback in trainer.early_stopping_callbacks:
            adapter.call_once_per_model(swarm, callback, "_run_early_stopping_check")
        swarm.framework.resumed_round, self._resumed_round = self._resumed_round, None
        swarm.framework.handle_revert = lambda reverted_ranges: self._discard_best_scores(trainer, reverted_ranges)
        # `on_merged_model` may save a checkpoint during `on_train_begin`.
        self._override_checkpoints(trainer, swarm)
        logs = _EvaluationLogs(trainer.fit_loop.epoch_loop)
        swarm.framework.create_evaluation_scope = logs.omit_validation_metrics
        self._is_in_fit = True
        swarm.on_train_begin()
        # The scope encloses the validation hooks of all callbacks, in any order.
        validation_loop = trainer.fit_loop.epoch_loop.val_loop
        validation = _CommittedValidation(swarm, pl_module)
        swarm.framework.finish_step = validation.apply_fitted_parameters
        adapter.overrides.callback(validation.report_pending_parameters)
        adapter.add_override(wrap_method(validation_loop, "run", validation.use_committed_model))
        adapter.add_override(wrap_method(validation_loop, "on_run_start", validation.watch_start_hooks))
        adapter.add_override(wrap_method(validation_loop, "on_run_end", validation.watch_end_hooks))
        adapter.add_override(wrap_method(validation_loop, "on_run_start", logs.reset_metric_objects))
        adapter.add_override(wrap_method(validation_loop, "on_run_end", logs.restore_metric_objects))
        adapter.add_override(wrap_method(validation_loop, "on_run_end", logs.remove_validation_metrics))
        self._last_global_step = trainer.global_step
        self._update_stop_conditions(trainer, swarm)

    def on_train_batch_start(self, trainer: Any, pl_module: Any, batch: Any, batch_idx: int) -> None:
        assert self.swarm is not None
        self.swarm.restore_added_submodules()
        self._follow_optimizers(trainer)

    def on_train_batch_end(self, trainer: Any, pl_module: Any, outputs: Any, batch: Any, batch_idx: int) -> None:
        assert self.swarm is not None
        # During gradient accumulation, the gradients belong to the current weights.
        if trainer.global_step != self._last_global_step or self._has_stepped:
            self._last_global_step, self._has_stepped, self._has_stepped_in_epoch = trainer.global_step, False, True
            _exit_if_terminated(trainer, self.swarm)
            owners: list[Any] = []
            finish_step = self.swarm.framework.finish_step

            def finish_batch() -> None:
                owners.extend(self._run_later_hooks(trainer, outputs, batch, batch_idx))
                finish_step()

            self.swarm.framework.finish_step = finish_batch
            try:
                self.swarm.on_batch_end()
            finally:
                self.swarm.framework.finish_step = finish_step
            for owner in owners:
                skip_next_call(owner, "on_train_batch_end")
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
        with _use_batch_hook_name(pl_module):
            self.swarm.on_train_end()
        self._release_trainer()

    def on_exception(self, trainer: Any, pl_module: Any, exception: BaseException) -> None:
        """Leave the committed model in the module, for the checkpoints that are saved after an exception."""
        self._release_trainer()

    def teardown(self, trainer: Any, pl_module: Any, stage: str) -> None:
        """Lightning's `Tuner` ends its `fit` without another hook."""
        self._release_trainer()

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

    def _override_checkpoints(self, trainer: Any, swarm: torch_callback.SwarmCallback) -> None:
        """`on_save_checkpoint` may read the module itself. A background writer needs tensors that do not change."""
        save_checkpoint = type(trainer).save_checkpoint
        get_local_state_dict = type(trainer.strategy).lightning_module_state_dict

        def save_committed_model(trainer: Any, filepath: Any, *arguments: Any, **options: Any) -> None:
            if os.path.basename(filepath).startswith(_FINDER_CHECKPOINT_PREFIXES):
                with override_members(trainer.strategy, lightning_module_state_dict=get_local_state_dict):
                    save_checkpoint(trainer, filepath, *arguments, **options)
                return
            self._checkpoint_rounds[str(filepath)] = swarm.model_round
            for scores in self._undone_scores.values():
                scores.pop(str(filepath), None)
            with _preserve_pending_graph(trainer.lightning_module), swarm.use_committed_model():
                save_checkpoint(trainer, filepath, *arguments, **options)

        get_state_dict = staticmethod(swarm.get_committed_state_dict)
        self._adapter.add_override(override_members(trainer.strategy, lightning_module_state_dict=get_state_dict))
        self._adapter.add_override(override_members(trainer, save_checkpoint=save_committed_model))
        self._adapter.share_method(swarm, trainer, "save_checkpoint")

    def _watch_optimizer_steps(self, optimizers: list[Any]) -> None:
        """`global_step` counts only the steps that pass through Lightning's wrapper of an optimizer."""

        def record_step(*arguments: object) -> None:
            self._has_stepped = True

        for optimizer in flatten_optimizers(optimizers):
            if hasattr(optimizer, "_optimizer_step_post_hooks"):
                self._adapter.overrides.callback(optimizer.register_step_post_hook(record_step).remove)

    def _run_later_hooks(self, trainer: Any, *arguments: Any) -> list[Any]:
        """Run the hooks that may change the weights, as a clipping does, and return their owners.

        Checkpoint callbacks go on to save the merged model.
        """
        module, later_callbacks = trainer.lightning_module, trainer.callbacks[trainer.callbacks.index(self) + 1 :]
        callbacks = [callback for callback in later_callbacks if callback not in trainer.checkpoint_callbacks]
        for callback in callbacks:
            callback.on_train_batch_end(trainer, module, *arguments)
        module.on_train_batch_end(*arguments)
        return [*callbacks, module]

    def _discard_best_scores(self, trainer: Any, reverted_ranges: list[range]) -> None:
        """The files of undone rounds stay on the disk, and count as the best only if a revert restores them."""
        for saver in [item for item in trainer.checkpoint_callbacks if getattr(item, "monitor", None)]:
            undone_scores = self._undone_scores.get(saver.state_key, {})
            all_scores = {path: score for path, score in undone_scores.items() if saver.file_exists(path, trainer)}
            all_scores |= saver.best_k_models
            paths = [path for path in all_scores if not is_reverted(self._checkpoint_rounds.get(path), reverted_ranges)]
            paths.sort(key=lambda path: float(all_scores[path]), reverse=saver.mode == "max")
            kept_paths = paths if saver.save_top_k == -1 else paths[: saver.save_top_k]
            scores = saver.best_k_models = {path: all_scores.pop(path) for path in kept_paths}
            self._undone_scores[saver.state_key] = all_scores
            saver.best_model_path = select_best_key(scores, saver.mode == "max") or ""
            saver.kth_best_model_path = select_best_key(scores, saver.mode != "max") or ""
            saver.best_model_score = scores.get(saver.best_model_path)
            saver.kth_value = scores.get(saver.kth_best_model_path, _create_worst_score(saver.mode))
        for stopper in trainer.early_stopping_callbacks:
            stopper.best_score, stopper.wait_count = _create_worst_score(stopper.mode), 0

    def _override_sigterm_handler(self, connector: Any) -> None:
        """Lightning's handler informs the other ranks with a broadcast, which blocks once all of them are exiting."""
        notify_ranks = type(connector)._sigterm_notifier_fn

        def handle_sigterm(connector: Any, *arguments: object) -> None:
            if self.swarm is not None and self.swarm.is_terminated:
                connector.received_sigterm = True
            else:
                notify_ranks(connector, *arguments)

        self._adapter.add_override(override_members(connector, _sigterm_notifier_fn=handle_sigterm))

    def _release_trainer(self) -> None:
        self._is_in_fit = False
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


class _TrainerLimits:
    """The script's `max_epochs` and `max_steps` in a study that ends the training.

    They are raised only once the training reaches them. Modules divide by them, so they are not set to -1.
    """

    def __init__(self, trainer: Any, study_step_count: int) -> None:
        self._trainer = trainer
        self._script_limits = (trainer.max_epochs, trainer.max_steps)
        self._step_count: int = study_step_count if trainer.max_steps == -1 else trainer.max_steps
        self._get_trainer_estimate = type(trainer).estimated_stepping_batches.fget
        self._script_step_count: float | None = None
        self._has_script_read_estimate = False

    def override_step_estimate(self) -> Any:
        """Make `trainer.estimated_stepping_batches`, from which scripts build schedules, the same at every site."""

        def get_estimate(trainer: Any) -> float:
            self._has_script_read_estimate = True
            # Lightning's own estimate sets up the data loader, which draws from the random state.
            self._count_script_steps()
            return self._step_count

        return override_members(self._trainer, estimated_stepping_batches=property(get_estimate))

    def infer_schedule_length(self, config: Any) -> float | None:
        """Return the number of `step()` calls of a scheduler, or None if that depends on the site's size."""
        frequency: int = config.frequency
        max_epochs, max_steps = self._script_limits
        if not self._trainer.lightning_module.automatic_optimization:
            return self._step_count if self._has_script_read_estimate else None
        if config.interval == "epoch":
            has_epoch_limit = max_epochs not in (None, -1) and self._script_limits != _DEFAULT_LIMITS
            return max_epochs / frequency if has_epoch_limit else None
        # Otherwise, the script may have computed a length from the size of its data set.
        is_shared = self._has_script_read_estimate or max_epochs == -1 or max_steps != -1
        return self._step_count / frequency if is_shared or self._step_count == self._count_script_steps() else None

    def allow_next_epoch(self, epoch_index: int) -> None:
        if self._trainer.max_epochs not in (None, -1):
            self._trainer.fit_loop.max_epochs = max(self._trainer.max_epochs, epoch_index + 2)

    def allow_next_step(self, global_step: int) -> None:
        if self._trainer.max_steps != -1:
            self._trainer.fit_loop.epoch_loop.max_steps = max(self._trainer.max_steps, global_step + 1)

    @contextmanager
    def use_script_limits(self) -> Iterator[None]:
        """A schedule's function may read the limits, which a small site raises sooner than a large one."""
        with _restore_stop_conditions(self._trainer):
            self._trainer.fit_loop.max_epochs, self._trainer.fit_loop.epoch_loop.max_steps = self._script_limits
            yield

    def _count_script_steps(self) -> float:
        if self._script_step_count is None:
            with self.use_script_limits():
                self._script_step_count = self._get_trainer_estimate(self._trainer)
        assert self._script_step_count is not None
        return self._script_step_count


@contextmanager
def _restore_stop_conditions(trainer: Any) -> Iterator[None]:
    names_by_owner = {
        trainer: ("check_val_every_n_epoch",),
        trainer.fit_loop: ("min_epochs", "max_epochs"),
        trainer.fit_loop.epoch_loop: ("min_steps", "max_steps"),
    }
    values = [(owner, name, getattr(owner, name)) for owner, names in names_by_owner.items() for name in names]
    try:
        yield
    finally:
        for owner, name, value in values:
            setattr(owner, name, value)


@contextmanager
def _preserve_pending_graph(module: Any) -> Iterator[None]:
    """The block restores the tensors that it overwrites, but a pending backward pass would refuse their versions."""
    with ExitStack() as stack:
        if module._current_fx_name in _HOOKS_BEFORE_BACKWARD:
            for tensor in (*module.parameters(), *module.buffers()):
                if not tensor.is_inference():
                    stack.enter_context(torch.autograd.grad_mode._unsafe_preserve_version_counter(tensor))
        yield


@contextmanager
def _use_batch_hook_name(module: Any) -> Iterator[None]:
    hook_name, module._current_fx_name = module._current_fx_name, "on_train_batch_end"
    try:
        yield
    finally:
        module._current_fx_name = hook_name


@contextmanager
def _expose_results(connector: Any, results: Any) -> Iterator[None]:
    """Add `results` to `trainer.callback_metrics`, `logged_metrics` and `progress_bar_metrics` for the block."""
    get_training_metrics = type(connector).metrics.fget
    attributes = {"callback": "_callback_metrics", "log": "_logged_metrics", "pbar": "_progress_bar_metrics"}
    previous_values = {kind: dict(getattr(connector, attribute)) for kind, attribute in attributes.items()}
    exposed_keys: set[tuple[str, str]] = set()

    def get_metrics(connector: Any) -> dict[str, Any]:
        step_metrics, epoch_metrics = results.metrics(on_step=True), results.metrics(on_step=False)
        exposed_keys.update((kind, name) for kind in attributes for name in step_metrics[kind] | epoch_metrics[kind])
        metrics = get_training_metrics(connector)
        return {kind: values | step_metrics[kind] | epoch_metrics[kind] for kind, values in metrics.items()}

    try:
        with override_members(connector, metrics=property(get_metrics)):
            yield
    finally:
        # The block's assignments to other names stay.
        for kind, name in exposed_keys:
            cache = getattr(connector, attributes[kind])
            if name in previous_values[kind]:
                cache[name] = previous_values[kind][name]
            else:
                cache.pop(name, None)


class _EvaluationLogs:
    """`evaluate_model` logs into the training's results, where a name would replace the validation's score."""

    def __init__(self, epoch_loop: Any) -> None:
        self._epoch_loop = epoch_loop
        self._logged_names: set[str] = set()
        self._update_counts: dict[int, int] = {}
        """After the last `evaluate_model`, by the `id` of each TorchMetrics object that was unused before it."""
        self._saved_states: list[tuple[Any, dict[str, Any]]] = []

    @contextmanager
    def omit_validation_metrics(self) -> Iterator[None]:
        """The block is `evaluate_model`. A logged TorchMetrics object is reset, since a validation may continue it."""
        block_results = type(self._epoch_loop._results)(training=True)
        log, metric_objects = type(block_results).log, []
        module = self._epoch_loop.trainer.lightning_module
        is_train_start = module._current_fx_name == "on_train_start"
        signatures: list[dict[str, Any]] = []

        def log_block_metric(name: str, value: Any, options: dict[str, Any]) -> None:
            # Two hooks may log one name with different options, which Lightning refuses under one hook name.
            signature = options | {"batch_size": None, "name": name, "is_tensor": isinstance(value, torch.Tensor)}
            if signature not in signatures:
                signatures.append(signature)
            if options["batch_size"] is None:
                options = options | {"batch_size": _infer_batch_size(self._epoch_loop.trainer)}
            log(block_results, f"evaluate_model_{signatures.index(signature)}", name, value, **options)

        def log_other_metric(results: Any, hook_name: str, name: str, value: Any, **options: Any) -> None:
            # With `on_step` and `sync_dist`, `log` would wait for ranks that may not call it.
            epoch_options = options | {"on_step": False, "on_epoch": True}
            log_block_metric(name, value, epoch_options)
            if options["on_step"] and options["on_epoch"]:
                log_block_metric(f"{name}_epoch", value, epoch_options)
                log_block_metric(f"{name}_step", value, options | {"on_epoch": False, "sync_dist": False})
            if not isinstance(value, torch.Tensor):
                metric_objects.append(value)
            elif name not in self._list_validation_names():
                self._logged_names.add(name)
                if is_train_start:
                    hook_name, options = "on_train_start", options | {"on_step": False, "on_epoch": True}
                log(results, hook_name, name, value, **options)

        unused_objects = self._list_unused_metric_objects()
        with (
            # `on_train_start` refuses `on_step=True`.
            _use_batch_hook_name(module),
            # The Trainer does not refresh its metrics while the results are empty.
            override_members(self._epoch_loop._results, log=log_other_metric, __bool__=lambda results: True),
            _expose_results(self._epoch_loop.trainer._logger_connector, block_results),
        ):
            yield
        for metric in metric_objects:
            metric.reset()
        self._update_counts = {id(metric): metric._update_count for metric in unused_objects}

    @contextmanager
    def reset_metric_objects(self) -> Iterator[None]:
        """The block starts a validation, whose TorchMetrics objects must not count the batches of `evaluate_model`."""
        yield
        self._saved_states = [
            (metric, {name: copy.copy(getattr(metric, name)) for name in (*metric._defaults, "_update_count")})
            for metric in self._list_unused_metric_objects()
            if metric._update_count
        ]
        for metric, _ in self._saved_states:
            metric.reset()
        self._update_counts = {}

    @contextmanager
    def restore_metric_objects(self) -> Iterator[None]:
        """The block ends a validation. An object that the validation has not updated belongs to `evaluate_model`."""
        saved_states, self._saved_states = self._saved_states, []
        with ExitStack() as stack:
            for metric, state in saved_states:
                if not metric._update_count:
                    stack.enter_context(self._defer_metric_restore(metric, state))
            yield

    @contextmanager
    def _defer_metric_restore(self, metric: Any, state: dict[str, Any]) -> Iterator[None]:
        """Restore `state` at the first `compute` or after the block, unless a hook has updated `metric` by then."""
        compute = metric.compute

        def restore_state() -> None:
            if state and not metric._update_count:
                for name, value in state.items():
                    setattr(metric, name, value)
                self._update_counts[id(metric)] = metric._update_count
            state.clear()

        def compute_after_restore(*arguments: Any, **options: Any) -> Any:
            restore_state()
            return compute(*arguments, **options)

        # TorchMetrics keeps `compute` in the instance, and omits it from pickles and copies.
        metric.compute = compute_after_restore
        try:
            yield
        finally:
            metric.compute = compute
            restore_state()

    def _list_unused_metric_objects(self) -> list[Any]:
        """Return the TorchMetrics objects that nothing but `evaluate_model` has updated since their last reset."""
        return [
            item
            for item in self._epoch_loop.trainer.lightning_module.modules()
            if vars(item).get("_update_count") in (0, self._update_counts.get(id(item), 0))
            and "Metric" in get_class_names(item)
        ]

    @contextmanager
    def remove_validation_metrics(self) -> Iterator[None]:
        """The block ends a validation. Until the first one, its names are unknown."""
        yield
        results, names = self._epoch_loop._results, self._logged_names & self._list_validation_names()
        for key in [key for key, result in results.items() if result.meta.name in names]:
            del results[key]
        self._logged_names -= names

    def _list_validation_names(self) -> set[str]:
        return {result.meta.name for result in self._epoch_loop.val_loop._results.values()}


class _CommittedValidation:
    """Runs validations on the committed model, and reports what they change in it.

    A hook's change of a parameter raises, since it cannot reach the training. A forward pass may clamp or mask a
    parameter in place, which the training's own passes repeat. What the batches write to a parameter that the round's
    training leaves unchanged, such as a temperature, enters the update.
    """

    def __init__(self, swarm: torch_callback.SwarmCallback, module: torch.nn.Module) -> None:
        self._swarm = swarm
        self._module = module
        self._reported_names: set[str] = set()
        self._names_changed_at_start: set[str] = set()
        self._names_changed_by_batches: set[str] = set()
        self._fitted_parameters: Tensors = {}
        self._fitted_model_hash: str | None = None

    @contextmanager
    def use_committed_model(self) -> Iterator[None]:
        parameters = select_sampled_parameters(self._module)
        with self._swarm.use_committed_model():
            committed_sample = sample_parameters(parameters)
            with undo_renormalization(self._module):
                yield
            with use_mode(self._module, is_training=True):
                names = self._swarm.list_changed_shared_names()
                fitted_names = self._record_fitted_parameters(names)
            hook_names = (names & self._list_parameter_names()) - self._names_changed_by_batches
            if (hook_names or have_most_values_changed(parameters, committed_sample)) and not self._swarm.should_stop:
                raise SwarmLedgerError(
                    f"a validation hook has changed the model's parameters {format_list(sorted(hook_names or names))} "
                    "and has not restored them. Validation runs on the committed model, so restore them in "
                    "on_validation_end, change them in a training hook, or list them in local_tensors"
                )
            self._report_discarded_changes(names - fitted_names)

    def apply_fitted_parameters(self) -> None:
        """Call before an update is taken. Only then is it known which parameters the training has left unchanged."""
        tensors, self._fitted_parameters = self._fitted_parameters, {}
        if tensors and self._fitted_model_hash == self._swarm.model_hash:
            with use_mode(self._module, is_training=True):
                trained_names = self._swarm.list_changed_shared_names() & tensors.keys()
                load_tensors(self._module, {name: tensors[name] for name in tensors.keys() - trained_names})
            self._report_discarded_changes(trained_names)

    def report_pending_parameters(self) -> None:
        """Call when the training ends. No update can contain the fitted parameters then."""
        self._report_discarded_changes(set(self._fitted_parameters))

    def _record_fitted_parameters(self, changed_names: set[str]) -> set[str]:
        """Return their names with all aliases.

        A buffer or a frozen parameter with several elements may hold validation samples, which must stay at the site.
        """
        names = changed_names & self._names_changed_by_batches
        state = get_state(self._module) if names and not self._swarm.should_stop else {}
        # A weight into which `train` folds an adapter differs before the first batch, so `names` lacks it.
        state_names = map_parameters_to_state_names(self._module) if state else {}
        parameter_names = {name for tensor, name in state_names.items() if tensor.requires_grad or tensor.numel() == 1}
        groups = [aliases for aliases in group_aliases(state) if parameter_names.intersection(aliases)]
        tensors = copy_to_cpu(
            {name: state[name] for aliases in groups for name in names.intersection(aliases) if is_finite(state[name])}
        )
        if self._fitted_model_hash != self._swarm.model_hash:
            self._fitted_model_hash, self._fitted_parameters = self._swarm.model_hash, {}
        self._fitted_parameters |= tensors
        return set(tensors)

    def _report_discarded_changes(self, names: set[str]) -> None:
        if new_names := names - self._reported_names:
            self._reported_names |= new_names
            logger.warning(
                "a validation has changed the shared tensors %s of the committed model, and that change is "
                "discarded; make it in a training hook, or list them in local_tensors",
                format_list(sorted(new_names)),
            )

    @contextmanager
    def watch_start_hooks(self) -> Iterator[None]:
        """What a forward pass of the hooks changes counts as a batch's. Only a layer's first pass is compared."""
        compared_layers: set[torch.nn.Module] = set()
        forward_names: set[str] = set()
        entry_names: list[set[str] | None] = []

        def enter_forward(layer: torch.nn.Module) -> None:
            is_compared = not entry_names and layer not in compared_layers
            entry_names.append(self._swarm.list_changed_shared_names() if is_compared else None)

        def exit_forward(layer: torch.nn.Module) -> None:
            if (names := entry_names.pop()) is not None:
                compared_layers.add(layer)
                forward_names.update(self._swarm.list_changed_shared_names() - names)

        with watch_forward_calls(set(self._module.modules()), enter_forward, exit_forward):
            yield
        self._names_changed_at_start = self._swarm.list_changed_shared_names() - forward_names

    @contextmanager
    def watch_end_hooks(self) -> Iterator[None]:
        self._names_changed_by_batches = self._swarm.list_changed_shared_names() - self._names_changed_at_start
        yield

    def _list_parameter_names(self) -> set[str]:
        """Omit frozen weights into which a layer's own `train` may fold an adapter, with a rounding error."""
        layers = [layer for layer in self._module.modules() if type(layer).train is not torch.nn.Module.train]
        foldable_parameters = {value for layer in layers for value in layer.parameters() if not value.requires_grad}
        names = map_parameters_to_state_names(self._module)
        return {name for parameter, name in names.items() if parameter not in foldable_parameters}


def _infer_batch_size(trainer: Any) -> int | None:
    """Return the batch size of the running `validation_step`. A wrapper would invalidate `torch.compile`'s guards."""
    code = getattr(inspect.unwrap(trainer.lightning_module.validation_step), "__code__", None)
    frame = inspect.currentframe()
    while frame is not None and frame.f_code is not code:
        frame = frame.f_back
    if frame is None or frame.f_code.co_argcount < 2:
        return None
    return _find_batch_size(frame.f_locals.get(frame.f_code.co_varnames[1]))


def _find_batch_size(batch: Any) -> int | None:
    """Return the first tensor's length. Lightning's search would also consume iterators and iterate over arrays."""
    if isinstance(batch, torch.Tensor):
        return len(batch) if batch.ndim else 1
    if dataclasses.is_dataclass(batch):
        batch = [getattr(batch, field.name, None) for field in dataclasses.fields(batch)]
    items = batch.values() if isinstance(batch, Mapping) else batch if isinstance(batch, list | tuple) else ()
    return next((size for size in map(_find_batch_size, items) if size is not None), None)


def _list_optimization_objects(trainer: Any) -> list[object]:
    return [*trainer.optimizers, *(config.scheduler for config in trainer.lr_scheduler_configs)]


def _create_worst_score(mode: str) -> torch.Tensor:
    return torch.tensor(-math.inf if mode == "max" else math.inf)


def _exit_if_terminated(trainer: Any, swarm: torch_callback.SwarmCallback) -> None:
    """Lightning would first wait for the next round, or validate."""
    if trainer.received_sigterm or swarm.is_terminated:
        package_name = type(trainer.fit_loop).__module__.rpartition(".loops")[0]
        raise importlib.import_module(f"{package_name}.utilities.exceptions").SIGTERMException
