"""The callback for Hugging Face's Trainer: `Trainer(..., callbacks=[SwarmCallback(site, sample_count=n)])`.

While it is active, the Trainer's evaluations and checkpoints use the last committed model, so a monitored score
describes the weights that are saved with it. `TrainingArguments` is never modified.
"""

import copy
import inspect
import os
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any, Unpack

try:
    from transformers import EarlyStoppingCallback, Trainer, TrainerCallback
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(
        "swarmledger.transformers needs Transformers: pip install 'swarmledger[transformers]'"
    ) from error

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch import callback as torch_callback
from swarmledger.torch.frameworks import FrameworkAdapter, is_metric_scheduler
from swarmledger.torch.overrides import replace_class, wrap_method
from swarmledger.torch.state import SHARDING_REMEDY

__all__ = ["SwarmCallback"]

_UNLIMITED_STEP_COUNT = 10**9
# Indexes into the result of `Trainer.set_initial_training_values`.
_SAMPLE_COUNT_INDEX = 3
_MAX_STEPS_INDEX = -1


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
        if not self._adapter.train_until_finished:
            return
        trainer = _find_trainer()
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

        replace_class(trainer, set_initial_training_values=compute_values)

    def on_train_begin(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        trainer = _find_trainer()
        adapter = self._adapter
        # The Trainer has no hook for an exception, and `auto_find_batch_size` starts again after one.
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
            self._attach_scheduler(getattr(context["lr_scheduler"], "scheduler", context["lr_scheduler"]))
            self.swarm.on_train_begin()
        except BaseException:
            adapter.overrides.close()
            raise
        if adapter.train_until_finished:
            # An interval that is a fraction refers to the script's own length.
            state.compute_steps(args, self._script_step_count)
        for callback in trainer.callback_handler.callbacks:
            if isinstance(callback, EarlyStoppingCallback):
                adapter.call_once_per_model(self.swarm, callback, "on_evaluate")
        # No hook of another callback runs inside these methods' scopes, except `on_prediction_step`.
        adapter.add_override(wrap_method(trainer, "evaluation_loop", self.swarm.use_committed_model))
        adapter.add_override(wrap_method(trainer, "save_model", self.swarm.use_committed_model))
        adapter.add_override(wrap_method(trainer, "_load_best_model", self._end_training_first))

    def on_step_begin(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        if self._adapter.train_until_finished:
            # The Trainer stops once `global_step` reaches `max_steps`.
            state.max_steps = max(state.max_steps, state.global_step + 2)

    def on_step_end(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        self.swarm.on_batch_end()
        if self.swarm.should_stop:
            state.max_steps = state.global_step
            control.should_training_stop = True
            control.should_evaluate |= args.eval_strategy == "steps"
            control.should_save |= args.save_strategy == "steps"

    def on_train_end(self, args: Any, state: Any, control: Any, **context: Any) -> None:
        self.swarm.on_train_end()
        self._adapter.overrides.close()

    @contextmanager
    def _end_training_first(self) -> Iterator[None]:
        """With `load_best_model_at_end`, the last update is the local training, and the module keeps the best model."""
        self.swarm.on_train_end()
        self._adapter.overrides.close()
        yield

    def _select_step_count(self, trainer: Any, script_step_count: int) -> int:
        """Return the length for which the Trainer builds its scheduler. Epochs would give each site another one."""
        study_step_count = None if trainer.args.max_steps > 0 else self._adapter.fetch_study_step_count()
        step_count = self._adapter.schedule_length or study_step_count or script_step_count
        has_script_scheduler = trainer.lr_scheduler is not None and not trainer._created_lr_scheduler
        is_site_specific = has_script_scheduler and step_count != script_step_count
        self._script_step_count = script_step_count
        self._inferred_schedule_length = None if is_site_specific else step_count
        return step_count

    def _attach_scheduler(self, scheduler: Any) -> None:
        if is_metric_scheduler(scheduler):
            self._adapter.follow_metric_scheduler(self.swarm, scheduler)
        elif self._adapter.train_until_finished:
            self._adapter.attach_scheduler(self.swarm, scheduler, self._inferred_schedule_length)


def _find_trainer() -> Any:
    """Return the Trainer that has called the current hook. It passes its callbacks no reference to itself."""
    frame = inspect.currentframe()
    while frame is not None:
        if isinstance(owner := frame.f_locals.get("self"), Trainer):
            return owner
        frame = frame.f_back
    raise SwarmLedgerError("swarmledger.transformers.SwarmCallback works only in a transformers.Trainer")
