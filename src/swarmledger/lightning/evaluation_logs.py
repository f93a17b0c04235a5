"""Keeps what `evaluate_model` logs apart from the scores of the Trainer's own validation."""

import copy
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.lightning.validation_state import restore_validation_state
from swarmledger.text import format_list
from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.overrides import override_members


@contextmanager
def use_batch_hook_name(module: Any) -> Iterator[None]:
    hook_name, module._current_fx_name = module._current_fx_name, "on_train_batch_end"
    try:
        yield
    finally:
        module._current_fx_name = hook_name


@contextmanager
def _expose_results(connector: Any, results: Any, check_results: Callable[[], None]) -> Iterator[None]:
    """Add `results` to `trainer.callback_metrics`, `logged_metrics` and `progress_bar_metrics` for the block."""
    get_training_metrics = type(connector).metrics.fget
    attributes = {"callback": "_callback_metrics", "log": "_logged_metrics", "pbar": "_progress_bar_metrics"}
    previous_values = {kind: dict(getattr(connector, attribute)) for kind, attribute in attributes.items()}
    exposed_keys: set[tuple[str, str]] = set()

    def get_metrics(connector: Any) -> dict[str, Any]:
        check_results()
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


class EvaluationLogs:
    """`evaluate_model` logs into the training's results, where a name would replace the validation's score."""

    def __init__(self, epoch_loop: Any) -> None:
        self._epoch_loop = epoch_loop
        self._logged_names: set[str] = set()

    @contextmanager
    def omit_validation_metrics(self) -> Iterator[None]:
        """The block is `evaluate_model`."""
        block_results = type(self._epoch_loop._results)(training=True)
        log = type(block_results).log
        call_counts: Counter[str] = Counter()
        unweighted_names: set[str] = set()
        module = self._epoch_loop.trainer.lightning_module
        is_train_start = module._current_fx_name == "on_train_start"
        signatures: list[dict[str, Any]] = []

        def log_block_metric(name: str, value: Any, options: dict[str, Any]) -> None:
            # Two hooks may log one name with different options, which Lightning refuses under one hook name.
            signature = options | {"batch_size": None, "name": name, "is_tensor": isinstance(value, torch.Tensor)}
            if signature not in signatures:
                signatures.append(signature)
            # Lightning would take the size of the last training batch.
            options = options | {"batch_size": options["batch_size"] or 1}
            log(block_results, f"evaluate_model_{signatures.index(signature)}", name, value, **options)

        def log_other_metric(results: Any, hook_name: str, name: str, value: Any, **options: Any) -> None:
            # With `on_step` and `sync_dist`, `log` would wait for ranks that may not call it.
            epoch_options = options | {"on_step": False, "on_epoch": True}
            log_block_metric(name, value, epoch_options)
            if options["on_step"] and options["on_epoch"]:
                log_block_metric(f"{name}_epoch", value, epoch_options)
                log_block_metric(f"{name}_step", value, options | {"on_epoch": False, "sync_dist": False})
            if not isinstance(value, torch.Tensor):
                return
            call_counts[name] += 1
            if options["batch_size"] is None and options["reduce_fx"] in ("mean", "avg", torch.mean):
                unweighted_names.add(name)
            if name not in self._list_validation_names():
                self._logged_names.add(name)
                if is_train_start:
                    hook_name, options = "on_train_start", options | {"on_step": False, "on_epoch": True}
                log(results, hook_name, name, value, **options)

        def check_batch_sizes() -> None:
            if names := sorted(name for name in unweighted_names if call_counts[name] > 1):
                raise SwarmLedgerError(
                    f"evaluate_model reads the Trainer's metrics, but has logged {format_list(names)} for several "
                    "batches without batch_size, so their mean is unknown; pass log(..., batch_size=N)"
                )

        with (
            _isolate_metric_objects(module),
            restore_validation_state(module, self._epoch_loop.trainer),
            # `on_train_start` refuses `on_step=True`.
            use_batch_hook_name(module),
            # The Trainer does not refresh its metrics while the results are empty.
            override_members(self._epoch_loop._results, log=log_other_metric, __bool__=lambda results: True),
            _expose_results(self._epoch_loop.trainer._logger_connector, block_results, check_batch_sizes),
        ):
            yield
        if not self._epoch_loop.trainer.enable_validation:
            self._refuse_monitored_names()

    @contextmanager
    def remove_validation_metrics(self) -> Iterator[None]:
        """The block ends a validation. Until the first one, its names are unknown."""
        yield
        results, names = self._epoch_loop._results, self._logged_names & self._list_validation_names()
        for key in [key for key, result in results.items() if result.meta.name in names]:
            del results[key]
        self._logged_names -= names
        self._refuse_monitored_names()

    def _refuse_monitored_names(self) -> None:
        """The training's results would average the scores of committed models and of local weights."""
        trainer = self._epoch_loop.trainer
        for callback in (*trainer.checkpoint_callbacks, *trainer.early_stopping_callbacks):
            monitor = getattr(callback, "monitor", None) or ""
            if self._logged_names & {monitor, monitor.removesuffix("_epoch"), monitor.removesuffix("_step")}:
                raise SwarmLedgerError(
                    f"{type(callback).__name__} monitors {monitor!r}, which evaluate_model logs and no validation "
                    "does. evaluate_model also scores the local weights, so that value describes no saved model; "
                    "pass a validation loader to fit(), and log the name in its validation"
                )

    def _list_validation_names(self) -> set[str]:
        return {result.meta.name for result in self._epoch_loop.val_loop._results.values()}


@contextmanager
def _isolate_metric_objects(module: torch.nn.Module) -> Iterator[None]:
    """Reset each TorchMetrics object for the block, and then restore its state."""
    metrics: list[Any] = [
        item for item in module.modules() if "_defaults" in vars(item) and "Metric" in get_class_names(item)
    ]
    with ExitStack() as stack:
        for metric in metrics:
            for name in (*metric._defaults, "_update_count", "_computed", "_forward_cache"):
                stack.callback(setattr, metric, name, value := getattr(metric, name))
                # `reset` may overwrite a state in place.
                setattr(metric, name, value.clone() if isinstance(value, torch.Tensor) else copy.copy(value))
        for metric in metrics:
            metric.reset()
        yield
