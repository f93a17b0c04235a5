"""Counts the steps of Opacus's optimizer in a study with a privacy budget.

Invariant: the module changes only through noised steps that the ledger has reserved. So neither an update nor a
checkpoint of the optimizer or of local tensors depends on a step that was not spent.

In Opacus 1.5 and 1.6, `DPOptimizer.step` calls `step_hook` after it has added the noise, and then steps
`original_optimizer`. It does neither for the partial batches of `BatchMemoryManager`. The hook that `make_private`
attaches holds the sampling rate. Classes are matched by name, so that Opacus need not be installed.
"""

import gc
import inspect
import secrets
import weakref
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any

import torch
from torch.nn.modules.batchnorm import _BatchNorm
from torch.optim.optimizer import Optimizer, register_optimizer_step_pre_hook
from torch.utils.data import DataLoader

from swarmledger.client.privacy import PrivacyRun
from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.optimization import (
    find_instances,
    find_optimizers,
    flatten_optimizers,
    list_optimized_parameters,
)
from swarmledger.torch.session import StudySession
from swarmledger.torch.shared_session import SharedSession
from swarmledger.torch.state import get_state, map_parameters_to_state_names
from swarmledger.torch.tensor_access import sum_bytes

_MIN_RESERVATION_STEPS = 8
_monitors: "weakref.WeakSet[PrivacyMonitor]" = weakref.WeakSet()


class PrivacyMonitor:
    """Only rank 0 has a `run`. The methods that say so are collective."""

    def __init__(self, module: torch.nn.Module, optimizers: Sequence[Optimizer], session: SharedSession) -> None:
        self.run: PrivacyRun | None = None
        self.step_count = 0
        """The noised steps since `start_round`."""
        self._module, self._session = module, session
        self._runs: dict[tuple[float, float], PrivacyRun] = {}
        self._step_limit: int | None = None
        self._previous_step_count = self._reported_step_count = 0
        self._is_noised = self._is_overdrawn = False
        self._checksums: dict[str, int] = {}
        self._hooks = ExitStack()
        # After an exception, a notebook creates another callback without closing the earlier one.
        for monitor in [item for item in _monitors if item._module is module]:
            monitor.release()
        _monitors.add(self)
        self.watch_optimizer(optimizers)

    def watch_optimizer(self, optimizers: Sequence[Optimizer]) -> None:
        """`optimizers` are those that the callback knows of."""
        self.release()
        optimizer = self._optimizer = _find_private_optimizer(self._module, optimizers)
        _check_embeddings(self._module)
        accountant_hook = optimizer.step_hook
        loaders = [item for item in find_instances(DataLoader) if "DPDataLoader" in get_class_names(item)]
        self._sampling_rate = _get_sampling_rate(accountant_hook, loaders)
        _seed_generators(optimizer, loaders)
        self._batch_norms = {name: item for name, item in self._module.named_modules() if isinstance(item, _BatchNorm)}

        def handle_noise(optimizer: Any) -> None:
            self._count_step()
            accountant_hook(optimizer)

        optimizer.attach_step_hook(handle_noise)
        self._hooks.callback(optimizer.attach_step_hook, accountant_hook)
        self._hooks.callback(register_optimizer_step_pre_hook(self._check_step).remove)

    def release(self) -> None:
        self._hooks.close()

    def start_round(self, step_limit: int | None) -> None:
        """Collective. Start the round's reservation, which then overlaps the load of its model."""
        self._previous_step_count = max(self._previous_step_count // 2, self.step_count)
        self._step_limit, self.step_count, self._reported_step_count = step_limit, 0, 0
        self._session.call_function(lambda session: self._prefetch_steps(self._select_run(session)))

    def record_constants(self) -> None:
        self._checksums = self._compute_checksums()

    def has_new_step(self) -> bool:
        """Return whether a noised step has ended since the last call."""
        reported_count, self._reported_step_count = self._reported_step_count, self.step_count
        return reported_count != self.step_count

    def reserve_next_step(self) -> bool:
        """Collective. Return whether the budget permits a further step."""

        def reserve_step(session: StudySession) -> bool:
            if (run := self._select_run(session)).available_count or self._is_overdrawn:
                return not self._is_overdrawn
            return self._session.termination.run_wait(lambda: run.reserve_steps(1) == 1)

        return self._session.call_function(reserve_step)

    def has_study_ended(self) -> bool:
        """Collective."""
        return self._session.call_function(lambda session: self._select_run(session).has_study_ended)

    def is_update_reserved(self) -> bool:
        """Collective. Raises if a tensor has changed without noise."""
        for name, checksum in self._compute_checksums().items():
            if checksum != self._checksums.get(name, checksum):
                raise SwarmLedgerError(
                    f"a study with [privacy] refuses a change of {describe_tensor(name)}, to which Opacus adds no "
                    "noise; keep every buffer, and every parameter outside the DPOptimizer, constant"
                )
        return self._session.call_function(lambda _: not self._is_overdrawn)

    def _select_run(self, session: StudySession) -> PrivacyRun:
        """A scheduler may have changed the noise multiplier."""
        if (mechanism := (float(self._optimizer.noise_multiplier), self._sampling_rate)) not in self._runs:
            self._runs[mechanism] = session.create_privacy_run(*mechanism)
        return self._runs[mechanism]

    def _prefetch_steps(self, run: PrivacyRun) -> None:
        """A crash wastes the unused reservation, so that exceeds neither one round's steps nor the run's so far."""
        round_count = max(self._previous_step_count, self.step_count)
        step_count = max(_MIN_RESERVATION_STEPS, min(run.step_count, round_count))
        if self._step_limit is not None and self.step_count < self._step_limit:
            step_count = min(step_count, self._step_limit - self.step_count)
        if not self.step_count or 4 * (run.requested_count - run.step_count) <= step_count:
            run.prefetch_steps(step_count)

    def _count_step(self) -> None:
        if self._optimizer.accumulated_iterations > 1:
            raise SwarmLedgerError(
                f"a study with [privacy] refuses a step that accumulates {self._optimizer.accumulated_iterations} "
                "Poisson batches, because a record may be in several; use Opacus's BatchMemoryManager"
            )
        for name, layer in self._batch_norms.items():
            if layer.training or layer.running_mean is None:
                raise SwarmLedgerError(
                    f"a study with [privacy] refuses the layer {name!r}, whose batch statistics mix the records' "
                    "gradients; replace it with GroupNorm, or keep it frozen in evaluation mode"
                )
        if (session := self._session.local_session) is not None:
            # `reserve_next_step` has waited already, unless the noise multiplier has changed since.
            self.run = self._select_run(session)
            self._prefetch_steps(self.run)
            self._is_overdrawn |= not self.run.take_steps(1)
        self._is_noised = True
        self.step_count += 1

    def _check_step(self, optimizer: Optimizer, arguments: object, options: object) -> None:
        wrapped_optimizers = flatten_optimizers([self._optimizer])
        if optimizer is self._optimizer.original_optimizer and self._is_noised:
            self._is_noised = False
        elif optimizer is self._optimizer.original_optimizer or (
            set(wrapped_optimizers).isdisjoint(flatten_optimizers([optimizer]))
            and not set(self._module.parameters()).isdisjoint(list_optimized_parameters(optimizer))
        ):
            raise SwarmLedgerError(
                f"a study with [privacy] refuses this step of {type(optimizer).__name__}, which has no noise; step "
                "only the optimizer that make_private has returned, and attach its hooks before on_train_begin"
            )

    def _compute_checksums(self) -> dict[str, int]:
        """Local tensors count too: one without noise would make each record's gradient depend on the others."""
        state, names = get_state(self._module), map_parameters_to_state_names(self._module)
        noised_tensors = [state[names[item]] for item in self._optimizer.params if names.get(item) in state]
        # Tied parameters have several names.
        noised_addresses = {tensor.data_ptr() for tensor in noised_tensors}
        return {
            name: int(sum_bytes(value))
            for name, value in state.items()
            if isinstance(value, torch.Tensor) and value.layout is torch.strided and value.numel()
            if value.data_ptr() not in noised_addresses
        }


def _find_private_optimizer(module: torch.nn.Module, optimizers: Sequence[Optimizer]) -> Any:
    def select_private(candidates: Sequence[Any]) -> list[Any]:
        return [item for item in candidates if "DPOptimizer" in get_class_names(item) and "step_hook" in vars(item)]

    if len(found := select_private(optimizers)) != 1:
        gc.collect()
        found = select_private(find_optimizers(module))
    if len(found) != 1:
        raise SwarmLedgerError(
            f"a study with [privacy] needs exactly one Opacus optimizer of the model, found {len(found)}; call "
            "PrivacyEngine.make_private before on_train_begin, and pass its optimizer to the callback"
        )
    return found[0]


def _check_embeddings(module: torch.nn.Module) -> None:
    for name, layer in module.named_modules():
        if isinstance(layer, torch.nn.Embedding | torch.nn.EmbeddingBag) and layer.max_norm is not None:
            raise SwarmLedgerError(
                f"a study with [privacy] refuses the layer {name!r}, whose forward pass rescales the rows of the "
                "records' indices without noise; remove max_norm"
            )


def _seed_generators(optimizer: Any, loaders: Sequence[Any]) -> None:
    """Draw the noise and the samples from generators that the operating system seeds, unless they have their own.

    Other members can know the global seed: Hugging Face's Trainer sets it to 42 by default.
    """

    def create_generator(device: torch.device | str) -> torch.Generator:
        return torch.Generator(device).manual_seed(secrets.randbits(64))

    if optimizer.generator is None:
        if len(devices := {parameter.device for parameter in optimizer.params}) == 1:
            optimizer.generator = create_generator(*devices)
        else:
            # Opacus takes one generator, which serves one device.
            torch.seed()
    for sampler in (loader.batch_sampler for loader in loaders):
        sampler.generator = sampler.generator or create_generator("cpu")


def _get_sampling_rate(accountant_hook: Callable[[Any], None] | None, loaders: Sequence[Any]) -> float:
    """Return the rate of Opacus's own accountant. It rounds the number of batches down, so it is an upper bound."""
    variables = inspect.getclosurevars(accountant_hook).nonlocals if inspect.isfunction(accountant_hook) else {}
    if (rate := variables.get("sample_rate")) is None:
        raise SwarmLedgerError(
            "a study with [privacy] reads the sampling rate from the accountant's step hook, which this DPOptimizer "
            "lacks; create it with PrivacyEngine.make_private, and do not replace that hook"
        )
    if not any(loader.sample_rate <= rate for loader in loaders):
        raise SwarmLedgerError(
            f"a study with [privacy] needs Poisson sampling, but no DPDataLoader samples at {rate:g} or less; "
            "train on the loader that make_private returns with poisson_sampling=True"
        )
    return float(rate)
