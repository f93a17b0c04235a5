"""Decides which of the script's callbacks get a Trainer's event, and which weights they see."""

import copy
import logging
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext
from typing import Any

from swarmledger.errors import SwarmLedgerError
from swarmledger.text import format_list
from swarmledger.torch.callback import SwarmCallback
from swarmledger.torch.overrides import override_members

logger = logging.getLogger("swarmledger.torch")

_COMMITTED_MODEL_EVENTS = ("on_evaluate", "on_save")


class EventDispatcher:
    """Runs `on_evaluate` and `on_save` on the committed model, which the Trainer has scored or saved.

    A callback that has swapped other weights in since the last step, such as an EMA, instead gets the module as it has
    left it, until it swaps back. The next step raises if it has not.
    """

    def __init__(self, handler: Any, swarm: SwarmCallback) -> None:
        self._handler = handler
        self._swarm = swarm
        self._swapping_callbacks: list[object] = []
        self._has_reported_swap = False

    def call_event(self, event: str, args: Any, state: Any, control: Any, **context: Any) -> Any:
        handler = _copy_handler(self._handler, [])
        for callback in self._handler.callbacks:
            handler.callbacks = [callback]
            with self._select_weights(callback, event) if _has_script_hook(callback, event) else nullcontext():
                control = handler.call_event(event, args, state, control, **context)
        return control

    @contextmanager
    def _select_weights(self, callback: object, event: str) -> Iterator[None]:
        swarm = self._swarm
        if callback in self._swapping_callbacks and event in _COMMITTED_MODEL_EVENTS:
            self._report_swap(callback)
            with swarm.scopes.suspend_scopes(), self._record_swap(callback):
                yield
        elif event in _COMMITTED_MODEL_EVENTS:
            with swarm.use_committed_model(block_name=f"{type(callback).__name__}.{event}"):
                yield
        else:
            with self._record_swap(callback) if swarm.guard.is_between_steps else nullcontext():
                yield

    @contextmanager
    def _record_swap(self, callback: object) -> Iterator[None]:
        previous_names = self._swarm.guard.list_changed_names()
        yield
        if not (names := self._swarm.guard.list_changed_names()):
            self._swapping_callbacks = []
        elif names - previous_names:
            self._swapping_callbacks.append(callback)

    def _report_swap(self, callback: object) -> None:
        if not self._has_reported_swap:
            self._has_reported_swap = True
            logger.warning(
                "%s has swapped other weights into the module, but the Trainer evaluates and saves the committed model",
                type(callback).__name__,
            )


@contextmanager
def hide_evaluation(trainer: Any, metric_callbacks: Sequence[object] | None) -> Iterator[None]:
    """`evaluate_model` may call `trainer.evaluate()` on the local weights, which only `metric_callbacks` must see."""
    evaluate, handler = type(trainer).evaluate, trainer.callback_handler
    callbacks, handler.callbacks = handler.callbacks, []
    record_count = len(trainer.state.log_history)

    def check_and_evaluate(*arguments: Any, **options: Any) -> Any:
        if _has_script_hook(trainer, "log"):
            raise SwarmLedgerError(
                f"evaluate_model calls trainer.evaluate(), so {type(trainer).__name__}.log would record the scores of "
                'local weights; call trainer.predict(dataset, metric_key_prefix="eval").metrics instead'
            )
        names = [type(callback).__name__ for callback in callbacks if _has_script_hook(callback, "on_evaluate")]
        if names and metric_callbacks is None:
            raise SwarmLedgerError(
                f"evaluate_model calls trainer.evaluate(), and on_evaluate of {format_list(names)} may add metrics; "
                "pass the callbacks that do in SwarmCallback(metric_callbacks=[...]), or an empty list"
            )
        return evaluate(*arguments, **options)

    def run_metric_callbacks(handler: Any, args: Any, state: Any, control: Any, metrics: Any, **context: Any) -> Any:
        _copy_handler(handler, metric_callbacks or []).on_evaluate(args, state, copy.copy(control), metrics, **context)
        return control

    try:
        with (
            override_members(trainer, evaluate=check_and_evaluate),
            override_members(handler, on_evaluate=run_metric_callbacks),
        ):
            yield
    finally:
        del trainer.state.log_history[record_count:]
        handler.callbacks = callbacks


def _has_script_hook(owner: object, name: str) -> bool:
    """No hook of Transformers or of this package changes weights or adds a metric."""
    return not getattr(getattr(owner, name), "__module__", "").startswith(("transformers.", "swarmledger."))


def _copy_handler(handler: Any, callbacks: Sequence[object]) -> Any:
    """Return a handler for `callbacks`. A copy has no overridden methods."""
    handler = copy.copy(handler)
    handler.callbacks = list(callbacks)
    return handler
