"""What the frameworks' callbacks pass to the PyTorch callback."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from typing import Any, TypedDict

from swarmledger.client.update import Metrics
from swarmledger.torch.roles import Patterns

ModelHook = Callable[[Any, int], object]


@dataclass
class FrameworkHooks:
    """How a framework's callback takes part in the synchronization. Each function runs on every rank."""

    resumed_round: int | None = None
    """The round of the checkpoint from which the Trainer has resumed."""
    resumed_study_id: str | None = None
    """The study of that checkpoint. Those of 0.5.0 and earlier have none."""
    resumed_model_hash: str | None = None
    """The model hash of that round. Checkpoints of 0.5.0 and earlier have none."""
    mark_foreign_checkpoints: Callable[[], None] = lambda: None
    """Precedes `handle_revert` if that is another study, whose checkpoints must then count as undone."""
    handle_revert: Callable[[list[range]], None] = lambda reverted_ranges: None
    has_explicit_steps: bool = False
    """Whether `on_batch_begin` precedes every step, so that no forward pass begins one."""
    create_evaluation_scope: Callable[[], AbstractContextManager[None]] = nullcontext
    create_schedule_scope: Callable[[], AbstractContextManager[None]] = nullcontext
    collective_functions: dict[str, Callable[..., Any]] = field(default_factory=dict)
    """The Trainer's methods that all ranks must call, for `call_on_all_ranks`."""


class CallbackOptions(TypedDict, total=False):
    """The optional arguments that the frameworks' callbacks pass on to `SwarmCallback`."""

    evaluate_model: Callable[[Any], Metrics] | None
    evaluation_sample_count: int | None
    sync_frequency: int | None
    local_tensors: Patterns
    on_merged_model: ModelHook | None
    on_revert: ModelHook | None
    proximal_mu: float
    dry_run: bool
    preprocessing_fingerprint: str | None
    allow_differing_ties: bool
