"""Counts the steps of Opacus's optimizer in a study with a privacy budget.

Invariant: the module changes only through noised steps that the ledger has reserved. So neither an update nor a
checkpoint of the optimizer or of local tensors depends on a step that was not spent.

`private_steps.py` verifies each step. Classes are matched by name, so that Opacus need not be installed.
"""

import gc
import secrets
import weakref
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch.optim.optimizer import Optimizer

from swarmledger.client.privacy import PrivacyRun
from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.optimization import find_optimizers
from swarmledger.torch.private_clipping import check_opacus_class
from swarmledger.torch.private_sampling import SampleRegistry
from swarmledger.torch.private_state import discard_unverified_state, watch_unverified_steps
from swarmledger.torch.private_steps import StepVerifier
from swarmledger.torch.private_tensors import TensorChecksums
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.session import StudySession
from swarmledger.torch.shared_session import SharedSession

_MIN_RESERVATION_STEPS = 8
_monitors: "weakref.WeakSet[PrivacyMonitor]" = weakref.WeakSet()


class PrivacyMonitor:
    """Only rank 0 has a `run`. The methods that say so are collective."""

    def __init__(
        self,
        module: torch.nn.Module,
        optimizers: Sequence[Optimizer],
        session: SharedSession,
        ranks: RankGroup,
        dry_run: bool,
    ) -> None:
        self.run: PrivacyRun | None = None
        self.step_count = 0
        """The noised steps since `start_round`."""
        self._module, self._session, self._ranks, self._dry_run = module, session, ranks, dry_run
        self._runs: dict[tuple[float, float], PrivacyRun] = {}
        self._step_limit: int | None = None
        self._previous_step_count = self._reported_step_count = 0
        self._is_overdrawn = False
        self._checksums = TensorChecksums(module)
        # After an exception, a notebook creates another callback without closing the earlier one.
        for monitor in [item for item in _monitors if item._module is module]:
            monitor.release()
        optimizer = _find_private_optimizer(module, optimizers)
        self._samples = SampleRegistry(optimizer, ranks.run_on_rank_zero(lambda: secrets.token_bytes(32)))
        self._start_verifier(optimizer)
        _monitors.add(self)

    def watch_optimizer(self, optimizers: Sequence[Optimizer]) -> None:
        """`optimizers` are those that the callback knows of."""
        if self in _monitors:
            self._verifier.release()
            watch_unverified_steps(self._optimizer)
            self._start_verifier(_find_private_optimizer(self._module, optimizers))

    def release(self) -> None:
        _monitors.discard(self)
        self._verifier.release()
        watch_unverified_steps(self._optimizer)
        self._samples.release()

    def start_round(self, step_limit: int | None) -> None:
        """Collective. Start the round's reservation, which then overlaps the load of its model."""
        self._previous_step_count = max(self._previous_step_count // 2, self.step_count)
        self._step_limit, self.step_count, self._reported_step_count = step_limit, 0, 0
        self._session.call_function(lambda session: self._prefetch_steps(self._select_run(session)))

    def record_tensors(self) -> None:
        """Call after each load of a committed model."""
        self._checksums.record_tensors(self._optimizer)

    @contextmanager
    def allow_changes(self) -> Iterator[None]:
        """Trust the script that its changes of the noised parameters in a `with` block do not depend on the records."""
        if self in _monitors:
            self._checksums.verify_parameters(self._optimizer.params)
        try:
            yield
        finally:
            self._checksums.record_parameters(self._optimizer.params)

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
        self._ranks.run_on_all_ranks(lambda: self._checksums.verify_tensors(self._optimizer))
        return self._session.call_function(lambda _: not self._is_overdrawn)

    def _start_verifier(self, optimizer: Any) -> None:
        self._optimizer = optimizer
        self._verifier = StepVerifier(
            self._module, optimizer, self._ranks, self._samples, self._checksums, self._count_step
        )

    def _select_run(self, session: StudySession) -> PrivacyRun:
        """A scheduler may have changed the noise multiplier."""
        if (mechanism := (float(self._optimizer.noise_multiplier), self._verifier.sampling_rate)) not in self._runs:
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
        # A dry run reserves no step.
        (watch_unverified_steps if self._dry_run else discard_unverified_state)(self._optimizer)
        if (session := self._session.local_session) is not None:
            # `reserve_next_step` has waited already, unless the noise multiplier has changed since.
            self.run = self._select_run(session)
            self._prefetch_steps(self.run)
            self._is_overdrawn |= not self.run.take_steps(1)
        self.step_count += 1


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
    check_opacus_class(found[0])
    return found[0]
