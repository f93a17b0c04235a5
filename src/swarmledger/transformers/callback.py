"""Connects the hooks of Hugging Face's Trainer to the PyTorch callback."""

import copy
import inspect
import os
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial, wraps
from typing import Any, Unpack

try:
    from transformers import EarlyStoppingCallback, Trainer, TrainerCallback
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(
        "swarmledger.transformers needs Transformers: pip install 'swarmledger[transformers]'"
    ) from error

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch import callback as torch_callback
from swarmledger.torch.frameworks import FOREIGN_ROUND, FrameworkAdapter, is_reverted, select_best_key
from swarmledger.torch.metric_schedule import is_metric_scheduler
from swarmledger.torch.options import CallbackOptions
from swarmledger.torch.overrides import override_members, replace_class, skip_repeated_calls, wrap_method
from swarmledger.torch.state import SHARDING_REMEDY
from swarmledger.torch.step_track import save_configuration
from swarmledger.transformers.events import EventDispatcher, hide_evaluation

_UNLIMITED_STEP_COUNT = 10**9
# Indexes into the result of `Trainer.set_initial_training_values`.
_SAMPLE_COUNT_INDEX = 3
_MAX_STEPS_INDEX = -1
# The key in `TrainerState.stateful_callbacks`, which is part of every checkpoint.
_STATE_KEY = "swarmledger"
_PENDING_ACTIONS = ("should_log", "should_evaluate", "should_save")


class SwarmCallback(TrainerCallback):  # type: ignore[misc]
    """Trains the Trainer's model in a study. `options` are those of `swarmledger.torch.SwarmCallback`.

    With `train_until_finished`, the study ends the training instead of `num_train_epochs` or `max_steps`, and the
    learning-rate schedule is spread over the study. `schedule_length` is its number of `step()` calls, if the
    Trainer's settings do not give it. `metric_callbacks` are the callbacks whose `on_evaluate` also runs if
    `evaluate_model` calls `trainer.evaluate()`. `swarm` is the PyTorch callback, from the start of training.
    """

    swarm: torch_callback.SwarmCallback

    def __init__(
        self,
        site_directory: str | os.PathLike[str] | None = None,
        *,
        sample_count: int,
        train_until_finished: bool = True,
        schedule_length: int | None = None,
        metric_callbacks: Sequence[TrainerCallback] | None = None,
        **options: Unpack[CallbackOptions],
    ) -> None:
        self._adapter = FrameworkAdapter(site_directory, sample_count, train_until_finished, schedule_length, options)
        self._metric_callbacks = metric_callbacks
        self._trainer_ids: set[int] = set()
        self._script_step_count: int | None = None
        self._inferred_schedule_length: int | None = None

    def modify_model(self) -> AbstractContextManager[None]:
        """Declare that a `with` block changes shared tensors outside a training step."""
        return self.swarm.modify_model() if hasattr(self, "swarm") else nullcontext()

    def on_init_end(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        """The Trainer computes the bounds of its loop before `on_train_begin`, so that method is overridden here."""
        trainer = _find_trainer()
        self._trainer_ids.add(id(trainer))
        self._override_train(trainer)
        if not self._adapter.train_until_finished:
            return
        compute_script_values = type(trainer).set_initial_training_values

        def compute_values(trainer: Any, args: Any, *arguments: Any, **options: Any) -> tuple[Any, ...]:
            script_values = compute_script_values(trainer, args, *arguments, **options)
            if self not in trainer.callback_handler.callbacks:
                return tuple(script_values)
            unlimited_args = copy.copy(args)
            unlimited_args.max_steps = _UNLIMITED_STEP_COUNT
            values = list(compute_script_values(trainer, unlimited_args, *arguments, **options))
            values[_SAMPLE_COUNT_INDEX] = script_values[_SAMPLE_COUNT_INDEX]
            values[_MAX_STEPS_INDEX] = self._select_step_count(trainer, script_values[_MAX_STEPS_INDEX])
            return tuple(values)

        load_script_state = type(trainer)._load_optimizer_and_scheduler

        def load_state(trainer: Any, checkpoint: str | None) -> None:
            restore_configuration = save_configuration(_unwrap_scheduler(trainer.lr_scheduler))
            load_script_state(trainer, checkpoint)
            if checkpoint is not None and self in trainer.callback_handler.callbacks:
                restore_configuration()

        replace_class(trainer, set_initial_training_values=compute_values, _load_optimizer_and_scheduler=load_state)

    def on_train_begin(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        trainer = _find_trainer()
        adapter = self._adapter
        # `auto_find_batch_size` starts again after an exception, within the same `train()`.
        adapter.overrides.close()
        uses_fsdp1 = (trainer.is_fsdp_enabled or args.fsdp) and not getattr(trainer.accelerator, "is_fsdp2", False)
        if trainer.is_deepspeed_enabled or uses_fsdp1:
            raise SwarmLedgerError(f"TrainingArguments or the launcher selects the sharding: {SHARDING_REMEDY}")
        if args.optim.endswith("_layerwise"):
            raise SwarmLedgerError(
                "a layer-wise optimizer and its schedulers step inside the backward pass, so they cannot follow the "
                "study's progress; set optim to the variant without _layerwise"
            )
        if id(trainer) not in self._trainer_ids:
            raise SwarmLedgerError(
                "pass SwarmCallback in Trainer(callbacks=[...]): after add_callback, it can neither extend the "
                "script's epochs nor release the Trainer after an exception"
            )
        try:
            self.swarm = adapter.create_callback(context["model"], context["optimizer"])
            self._attach_scheduler(_unwrap_scheduler(context["lr_scheduler"]), _get_metric_name(args))
            self._connect_trainer(trainer)
            self.swarm.on_train_begin()
            self._record_round(state)
        except BaseException:
            adapter.overrides.close()
            raise
        if adapter.train_until_finished:
            # An interval that is a fraction refers to the script's own length.
            state.compute_steps(args, self._script_step_count)
        for callback in trainer.callback_handler.callbacks:
            if isinstance(callback, EarlyStoppingCallback):
                adapter.add_override(skip_repeated_calls(callback, "on_evaluate", self._get_monitored_model))

    def on_step_begin(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        if self._adapter.train_until_finished:
            # The Trainer stops once `global_step` reaches `max_steps`.
            state.max_steps = max(state.max_steps, state.global_step + 2)

    def on_evaluate(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        if _STATE_KEY in state.stateful_callbacks and hasattr(self, "swarm"):
            state.stateful_callbacks[_STATE_KEY]["evaluated_rounds"][str(state.global_step)] = self.swarm.model_round

    def _override_train(self, trainer: Any) -> None:
        """The Trainer has no hook for an exception, after which it must use the weights that the script loads."""
        base_class = type(trainer)

        @wraps(base_class.train)
        def release_on_exception(trainer: Any, *arguments: Any, **options: Any) -> Any:
            try:
                return base_class.train(trainer, *arguments, **options)
            except BaseException:
                self._adapter.overrides.close()
                raise

        replace_class(trainer, train=release_on_exception)

    def _connect_trainer(self, trainer: Any) -> None:
        adapter, swarm = self._adapter, self.swarm
        record = trainer.state.stateful_callbacks.setdefault(_STATE_KEY, {"round": None, "evaluated_rounds": {}})
        swarm.framework.resumed_round, swarm.framework.resumed_study_id = record["round"], record.get("study_id")
        swarm.framework.resumed_model_hash = record.get("model_hash")
        swarm.framework.mark_foreign_checkpoints = partial(_mark_foreign_checkpoints, trainer.state)
        swarm.framework.handle_revert = lambda reverted_ranges: _discard_best_score(trainer, reverted_ranges)
        swarm.framework.create_evaluation_scope = partial(hide_evaluation, trainer, self._metric_callbacks)
        # A subclass's `evaluate` may score or save the module itself.
        for name in ("evaluate", "evaluation_loop", "save_model", "_save_checkpoint"):
            create_scope = partial(swarm.use_committed_model, block_name=f"Trainer.{name}")
            adapter.add_override(wrap_method(trainer, name, create_scope))
        self._override_events(trainer)
        for name in ("evaluate", "predict", "save_model"):
            adapter.share_method(swarm, trainer, name)
        get_batch_samples = type(trainer).get_batch_samples

        def end_epoch_with_stream(trainer: Any, *arguments: Any, **options: Any) -> Any:
            """An epoch of a data set without a length has as many steps as the training, which has no limit."""
            batches, item_count = get_batch_samples(trainer, *arguments, **options)
            trainer.control.should_epoch_stop |= not batches
            return batches, item_count

        adapter.add_override(override_members(trainer, get_batch_samples=end_epoch_with_stream))

    def _override_events(self, trainer: Any) -> None:
        """A step begins after the `on_step_begin` of all callbacks. It and the training end before their end hooks."""
        handler, add_override = trainer.callback_handler, self._adapter.add_override
        handler_class = type(handler)

        def begin_step(*arguments: Any, **options: Any) -> Any:
            control = handler_class.on_step_begin(*arguments, **options)
            self.swarm.on_batch_begin()
            return control

        def end_step(handler: Any, args: Any, state: Any, control: Any, **options: Any) -> Any:
            self._end_step(state, control)
            control = handler_class.on_step_end(handler, args, state, control, **options)
            self._stop_if_finished(args, state, control)
            return control

        call_event = staticmethod(EventDispatcher(handler, self.swarm).call_event)
        add_override(override_members(handler, on_step_begin=begin_step, on_step_end=end_step, call_event=call_event))
        add_override(wrap_method(handler, "on_train_end", self._end_training_first))
        add_override(wrap_method(trainer, "_load_best_model", self._end_training_first))

    def _end_step(self, state: Any, control: Any) -> None:
        pending_actions = [name for name in _PENDING_ACTIONS if getattr(control, name)]
        self.swarm.on_batch_end()
        # A hook that calls `evaluate`, `log` or `save_model` has cleared the flag of the Trainer's own action.
        for name in pending_actions:
            setattr(control, name, True)
        self._record_round(state)

    def _stop_if_finished(self, args: Any, state: Any, control: Any) -> None:
        if self.swarm.should_stop:
            state.max_steps = state.global_step
            control.should_training_stop = True
            control.should_evaluate |= args.eval_strategy == "steps"
            control.should_save |= args.save_strategy == "steps"

    def _get_monitored_model(self, callback: Any, args: Any, *arguments: Any, metrics: Any, **context: Any) -> Any:
        """Of several evaluation sets, only one has the metric that early stopping counts."""
        return self.swarm.model_hash if _get_metric_name(args) in metrics else None

    def _record_round(self, state: Any) -> None:
        state.stateful_callbacks[_STATE_KEY].update(
            round=self.swarm.model_round, study_id=self.swarm.study_id, model_hash=self.swarm.model_hash
        )

    @contextmanager
    def _end_training_first(self) -> Iterator[None]:
        """The last update is the local training, and the module keeps what the block loads, such as the best model."""
        self.swarm.on_train_end()
        self._adapter.overrides.close()
        yield

    def _select_step_count(self, trainer: Any, script_step_count: int) -> int:
        """Return the length for which the Trainer builds its scheduler. Epochs would give each site another one."""
        step_limit = script_step_count if trainer.args.max_steps > 0 else None
        step_count = self._adapter.schedule_length or step_limit or self._adapter.fetch_study_step_count()
        has_script_scheduler = trainer.lr_scheduler is not None and not trainer._created_lr_scheduler
        is_site_specific = has_script_scheduler and step_count != script_step_count
        self._script_step_count = script_step_count
        self._inferred_schedule_length = None if is_site_specific else step_count
        return step_count

    def _attach_scheduler(self, scheduler: Any, metric_name: str | None) -> None:
        if is_metric_scheduler(scheduler):
            metric_names = [] if metric_name is None else [metric_name, metric_name.removeprefix("eval_")]
            self._adapter.follow_metric_scheduler(self.swarm, scheduler, metric_names)
        elif self._adapter.train_until_finished:
            self._adapter.attach_scheduler(self.swarm, scheduler, self._inferred_schedule_length)


def _unwrap_scheduler(scheduler: Any) -> Any:
    return getattr(scheduler, "scheduler", scheduler)


def _get_metric_name(args: Any) -> str | None:
    return None if args.metric_for_best_model is None else "eval_" + args.metric_for_best_model.removeprefix("eval_")


def _mark_foreign_checkpoints(state: Any) -> None:
    steps = {state.best_global_step, *(record["step"] for record in state.log_history)} - {None}
    state.stateful_callbacks[_STATE_KEY]["evaluated_rounds"] = dict.fromkeys(map(str, steps), FOREIGN_ROUND)


def _discard_best_score(trainer: Any, reverted_ranges: list[range]) -> None:
    """Select the best of the checkpoints that `save_total_limit` has left. A revert may also restore undone ones."""
    state, metric_name = trainer.state, _get_metric_name(trainer.args)
    for callback in trainer.callback_handler.callbacks:
        if isinstance(callback, EarlyStoppingCallback):
            callback.early_stopping_patience_counter = 0
    rounds = state.stateful_callbacks[_STATE_KEY]["evaluated_rounds"]
    if metric_name is None:
        return
    prefix = os.path.join(trainer.args.output_dir, "checkpoint-")
    scores = {
        step: record[metric_name]
        for record in state.log_history
        if metric_name in record
        and not is_reverted(rounds.get(step := str(record["step"])), reverted_ranges)
        and os.path.isdir(prefix + step)
    }
    if not is_reverted(rounds.get(last_best_step := str(state.best_global_step)), reverted_ranges):
        scores = {last_best_step: state.best_metric} | scores if state.best_metric is not None else scores
        if select_best_key(scores, trainer.args.greater_is_better) == last_best_step:
            return
    best_step = select_best_key(scores, trainer.args.greater_is_better)
    state.best_metric = state.best_global_step = state.best_model_checkpoint = None
    if best_step is not None:
        state.best_metric, state.best_global_step = scores[best_step], int(best_step)
        state.best_model_checkpoint = prefix + best_step


def _find_trainer() -> Any:
    """Return the Trainer that has called the current hook. It passes its callbacks no reference to itself."""
    frame = inspect.currentframe()
    while frame is not None and not isinstance(trainer := frame.f_locals.get("self"), Trainer):
        frame = frame.f_back
    if frame is None:
        raise SwarmLedgerError("swarmledger.transformers.SwarmCallback works only in a transformers.Trainer")
    return trainer
