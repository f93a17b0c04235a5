"""The callback for Hugging Face's Trainer: `Trainer(..., callbacks=[SwarmCallback(site, sample_count=n)])`.

While it is active, the Trainer's evaluations and checkpoints use the last committed model, so a monitored score
describes the weights that are saved with it. `TrainingArguments` is never modified.
"""

import copy
import inspect
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import dataclass, field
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
from swarmledger.torch.frameworks import FrameworkAdapter
from swarmledger.torch.metric_schedule import is_metric_scheduler
from swarmledger.torch.overrides import (
    override_members,
    replace_class,
    skip_next_call,
    skip_repeated_calls,
    wrap_method,
)
from swarmledger.torch.reverts import is_reverted, select_best_key
from swarmledger.torch.schedule import save_configuration
from swarmledger.torch.state import SHARDING_REMEDY
from swarmledger.torch.weight_swaps import SwapTracker

__all__ = ["SwarmCallback"]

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
    Trainer's settings do not give it. `swarm` is the PyTorch callback, from the start of training.
    """

    swarm: torch_callback.SwarmCallback

    def __init__(
        self,
        site_directory: str | os.PathLike[str] | None = None,
        *,
        sample_count: int,
        train_until_finished: bool = True,
        schedule_length: int | None = None,
        **options: Unpack[torch_callback.CallbackOptions],
    ) -> None:
        self._adapter = FrameworkAdapter(site_directory, sample_count, train_until_finished, schedule_length, options)
        self._script_step_count: int | None = None
        self._inferred_schedule_length: int | None = None

    def on_init_end(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        """The Trainer computes the bounds of its loop before `on_train_begin`, so that method is overridden here."""
        trainer = _find_trainer()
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
        if trainer.is_deepspeed_enabled or trainer.is_fsdp_enabled or args.fsdp:
            raise SwarmLedgerError(f"TrainingArguments or the launcher enables FSDP or DeepSpeed: {SHARDING_REMEDY}")
        if args.optim.endswith("_layerwise"):
            raise SwarmLedgerError(
                "a layer-wise optimizer and its schedulers step inside the backward pass, so they cannot follow the "
                "study's progress; set optim to the variant without _layerwise"
            )
        if adapter.train_until_finished and self._script_step_count is None:
            raise SwarmLedgerError(
                "pass SwarmCallback in Trainer(callbacks=[...]): with add_callback, the script's epochs would end the "
                "training before the study does"
            )
        try:
            self.swarm = adapter.create_callback(context["model"], context["optimizer"])
            self._attach_scheduler(_unwrap_scheduler(context["lr_scheduler"]), _get_metric_name(args))
            self._connect_trainer(trainer)
            self.swarm.on_train_begin()
            self._swaps.record_training_weights()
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
        self.swarm.restore_added_submodules()
        if self._adapter.train_until_finished:
            # The Trainer stops once `global_step` reaches `max_steps`.
            state.max_steps = max(state.max_steps, state.global_step + 2)

    def on_evaluate(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        if _STATE_KEY in state.stateful_callbacks and hasattr(self, "swarm"):
            state.stateful_callbacks[_STATE_KEY]["evaluated_rounds"][str(state.global_step)] = self.swarm.model_round

    def on_train_end(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        trainer = _find_trainer()
        callbacks = trainer.callback_handler.callbacks
        self._end_training(trainer, callbacks[callbacks.index(self) :] if self in callbacks else [])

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

    def _release_idle_trainer(self, training_thread_id: int) -> None:
        """`add_callback` omits `_override_train`. A loop that still runs needs the overrides to stop."""
        if threading.get_ident() == training_thread_id and _search_call_stack() is None:
            self._adapter.overrides.close()

    def _connect_trainer(self, trainer: Any) -> None:
        adapter, swarm = self._adapter, self.swarm
        record = trainer.state.stateful_callbacks.setdefault(_STATE_KEY, {"round": None, "evaluated_rounds": {}})
        swarm.framework.resumed_round = record["round"]
        swarm.framework.handle_revert = lambda reverted_ranges: _discard_best_score(trainer, reverted_ranges)
        swarm.framework.handle_close = partial(self._release_idle_trainer, threading.get_ident())
        swarm.framework.create_evaluation_scope = partial(_hide_evaluation, trainer, _MetricHistory())
        for name in ("evaluation_loop", "save_model", "_save_checkpoint"):
            adapter.add_override(wrap_method(trainer, name, swarm.use_committed_model))
        self._override_step_end(trainer)
        adapter.add_override(_override_evaluate(trainer, swarm, self._swaps))
        adapter.add_override(wrap_method(trainer, "_load_best_model", lambda: self._end_training_first(trainer)))
        for name in ("evaluate", "predict", "save_model"):
            adapter.share_method(swarm, trainer, name)
        get_batch_samples = type(trainer).get_batch_samples

        def end_epoch_with_stream(trainer: Any, *arguments: Any, **options: Any) -> Any:
            """An epoch of a data set without a length has as many steps as the training, which has no limit."""
            batches, item_count = get_batch_samples(trainer, *arguments, **options)
            trainer.control.should_epoch_stop |= not batches
            return batches, item_count

        adapter.add_override(override_members(trainer, get_batch_samples=end_epoch_with_stream))

    def _override_step_end(self, trainer: Any) -> None:
        """End a step after the `on_step_end` of all callbacks, so that the update has what they change.

        A callback may instead swap in other weights, and swap back in a later hook. If the study ends in such a
        postponed step, the next step stops the Trainer, so that the last checkpoint has a new name.
        """
        handler, add_override = trainer.callback_handler, self._adapter.add_override
        swaps = SwapTracker(
            trainer.model,
            self.swarm,
            lambda: self._end_step(trainer.state, trainer.control),
            lambda name: _run_hooks(trainer, name, [item for item in handler.callbacks if item is not self]),
        )
        self._swaps = swaps

        def end_step(handler: Any, args: Any, state: Any, control: Any, *arguments: Any, **options: Any) -> Any:
            with swaps.watch_step_end(control, is_last_step=state.global_step >= state.max_steps):
                for callback in handler.callbacks:
                    with swaps.watch_callback(callback) if _has_own_step_end(callback) else nullcontext():
                        run_hook = _copy_handler(handler, [callback]).on_step_end
                        control = trainer.control = run_hook(args, state, control, *arguments, **options)
            self._stop_if_finished(args, state, control)
            return control

        add_override(override_members(handler, on_step_end=end_step))
        add_override(wrap_method(handler, "on_save", swaps.watch_save))
        add_override(wrap_method(trainer, "_maybe_log_save_evaluate", swaps.watch_actions))
        add_override(wrap_method(handler, "on_step_begin", swaps.watch_step_begin))

    def _end_training(self, trainer: Any, pending_callbacks: list[Any]) -> None:
        """`pending_callbacks` have not run `on_train_end`, in which one may undo what its `on_step_end` has changed."""

        def run_end_hook(callback: Any) -> None:
            _run_hooks(trainer, "on_train_end", [callback])
            skip_next_call(callback, "on_train_end")

        self._swaps.finish_training(
            partial(run_end_hook, callback) for callback in pending_callbacks if _has_own_step_end(callback)
        )
        self.swarm.on_train_end()
        self._adapter.overrides.close()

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
        state.stateful_callbacks[_STATE_KEY]["round"] = self.swarm.model_round

    @contextmanager
    def _end_training_first(self, trainer: Any) -> Iterator[None]:
        """With `load_best_model_at_end`, the last update is the local training, and the module keeps the best model."""
        self._end_training(trainer, trainer.callback_handler.callbacks)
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


def _has_own_step_end(callback: Any) -> bool:
    """No `on_step_end` of Transformers itself changes weights."""
    return not getattr(callback.on_step_end, "__module__", "").startswith("transformers.")


def _has_own_evaluate_hook(callback: Any) -> bool:
    """No `on_evaluate` of Transformers or of this package uses the weights or adds a metric."""
    return not getattr(callback.on_evaluate, "__module__", "").startswith(("transformers.", "swarmledger."))


def _copy_handler(handler: Any, callbacks: list[Any]) -> Any:
    """Return a handler for `callbacks`. A copy has no overridden methods."""
    handler = copy.copy(handler)
    handler.callbacks = callbacks
    return handler


def _run_hooks(trainer: Any, name: str, callbacks: list[Any]) -> None:
    """Call the hook `name` of `callbacks`, without an effect on the Trainer's `control`."""
    handler = _copy_handler(trainer.callback_handler, callbacks)
    handler.call_event(name, trainer.args, trainer.state, copy.copy(trainer.control))


def _unwrap_scheduler(scheduler: Any) -> Any:
    return getattr(scheduler, "scheduler", scheduler)


def _get_metric_name(args: Any) -> str | None:
    return None if args.metric_for_best_model is None else "eval_" + args.metric_for_best_model.removeprefix("eval_")


def _override_evaluate(
    trainer: Any, swarm: torch_callback.SwarmCallback, swaps: SwapTracker
) -> AbstractContextManager[None]:
    """Run `evaluate` on the committed model, since a subclass or `on_evaluate` may score or save the module itself.

    If the module may hold a swap, `on_evaluate` runs afterward, because it may swap the training's weights back.
    """
    evaluate, handler = type(trainer).evaluate, trainer.callback_handler

    def run_hooks(handler: Any, metrics: Any, context: dict[str, Any]) -> None:
        trainer.control = handler.on_evaluate(trainer.args, trainer.state, trainer.control, metrics, **context)

    def run_hooks_separately(metrics: Any, context: dict[str, Any]) -> None:
        for callback in handler.callbacks:
            run_hook = partial(run_hooks, _copy_handler(handler, [callback]), metrics, context)
            if _has_own_evaluate_hook(callback):
                swaps.run_evaluate_hook(callback, run_hook)
            else:
                run_hook()
        swaps.check_evaluate_hooks()

    def evaluate_committed_model(*arguments: Any, **options: Any) -> Any:
        if swaps.has_training_weights():
            with swaps.use_committed_model(), wrap_method(handler, "on_evaluate", swaps.watch_evaluate_hooks):
                return evaluate(*arguments, **options)
        calls = []

        def defer_call(handler: Any, args: Any, state: Any, control: Any, metrics: Any, **context: Any) -> Any:
            calls.append((metrics, context))
            return trainer.control

        with override_members(handler, on_evaluate=defer_call), swarm.use_committed_model():
            result = evaluate(*arguments, **options)
        has_postponed_weights = swaps.has_postponed_weights()
        for metrics, context in calls:
            previous_metrics = copy.copy(metrics)
            if has_postponed_weights:
                run_hooks_separately(metrics, context)
            else:
                run_hooks(handler, metrics, context)
            if isinstance(result, dict) and isinstance(metrics, dict):
                # With several evaluation sets, `result` is a copy of their metrics.
                result |= {name: value for name, value in metrics.items() if value is not previous_metrics.get(name)}
        return result

    return override_members(trainer, evaluate=evaluate_committed_model)


class _LazyMetrics(dict[str, Any]):
    """A lookup of a missing name first adds `compute_metrics(name, is_required)`. A copy is a plain dict."""

    def __init__(self, metrics: dict[str, Any], compute_metrics: Callable[[str, bool], dict[str, Any]]) -> None:
        super().__init__(metrics)
        self._compute_metrics = compute_metrics

    def __getitem__(self, name: str) -> Any:
        self._add_missing_metric(name, is_required=True)
        return super().__getitem__(name)

    def __contains__(self, name: object) -> bool:
        self._add_missing_metric(name, is_required=False)
        return super().__contains__(name)

    def get(self, name: str, default: Any = None, /) -> Any:
        self._add_missing_metric(name, is_required=False)
        return super().get(name, default)

    def pop(self, name: str, /, *default: Any) -> Any:
        self._add_missing_metric(name, is_required=not default)
        return super().pop(name, *default)

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (dict(self),)

    def _add_missing_metric(self, name: object, is_required: bool) -> None:
        if isinstance(name, str) and not super().__contains__(name):
            self.update(self._compute_metrics(name, is_required))


@dataclass
class _MetricHistory:
    """The metrics that `on_evaluate` hooks have added inside `evaluate_model`, and the `id` of their callbacks."""

    names: set[str] = field(default_factory=set)
    callback_ids: set[int] = field(default_factory=set)
    is_first_evaluation: bool = True


@contextmanager
def _hide_evaluation(trainer: Any, history: _MetricHistory) -> Iterator[None]:
    """`evaluate_model` may call `trainer.evaluate()` on the local weights, which no log or callback must count.

    `on_evaluate` runs only for a lookup of a missing metric, until a callback has added it. The first evaluation, which
    has the committed model, thus fills `history`. From then on, its callbacks precede the others, and a lookup that
    tolerates a missing name runs only them, and only for its names.
    """
    evaluate, handler = type(trainer).evaluate, trainer.callback_handler
    callbacks, handler.callbacks = handler.callbacks, []
    calls: list[tuple[Any, dict[str, Any]]] = []
    record_count = len(trainer.state.log_history)

    def record_call(handler: Any, args: Any, state: Any, control: Any, metrics: Any, **context: Any) -> Any:
        calls.append((metrics, context))
        return control

    def evaluate_without_hooks(*arguments: Any, **options: Any) -> Any:
        start_index = len(calls)
        result = evaluate(*arguments, **options)
        end_index = len(calls)
        pending_callbacks = [callback for callback in callbacks if _has_own_evaluate_hook(callback)]
        pending_callbacks.sort(key=lambda callback: id(callback) not in history.callback_ids)

        def compute_metrics(name: str, is_required: bool) -> dict[str, Any]:
            added_metrics: dict[str, Any] = {}
            while pending_callbacks and name not in added_metrics:
                is_known = name in history.names and id(pending_callbacks[0]) in history.callback_ids
                if not (is_required or is_known or history.is_first_evaluation):
                    break
                run_hook = _copy_handler(handler, [callback := pending_callbacks.pop(0)]).on_evaluate
                for metrics, context in calls[start_index:end_index]:
                    previous_names = set(metrics)
                    run_hook(trainer.args, trainer.state, copy.copy(trainer.control), metrics, **context)
                    if new_metrics := {key: value for key, value in metrics.items() if key not in previous_names}:
                        history.callback_ids.add(id(callback))
                        history.names.update(new_metrics)
                        added_metrics |= new_metrics
            return added_metrics

        return _LazyMetrics(result, compute_metrics) if type(result) is dict else result

    try:
        with (
            override_members(trainer, evaluate=evaluate_without_hooks),
            override_members(handler, on_evaluate=record_call),
        ):
            yield
    finally:
        # A later lookup would run the hooks on other weights.
        calls.clear()
        history.is_first_evaluation = False
        del trainer.state.log_history[record_count:]
        handler.callbacks = callbacks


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
    if (trainer := _search_call_stack()) is None:
        raise SwarmLedgerError("swarmledger.transformers.SwarmCallback works only in a transformers.Trainer")
    return trainer


def _search_call_stack() -> Any:
    """Return the innermost Trainer that runs a method in this thread, or None."""
    frame = inspect.currentframe()
    while frame is not None:
        if isinstance(owner := frame.f_locals.get("self"), Trainer):
            return owner
        frame = frame.f_back
    return None
