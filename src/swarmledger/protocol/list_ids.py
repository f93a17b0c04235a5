"""The IDs of a list's merge and of its partial sums. Equal IDs mean equal bytes.

An update ID stands for a body and a sample count. The scale of a step also depends on the rest of the list.
"""

from collections.abc import Collection, Mapping, Sequence

from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import UpdateHeader, compute_merge_id
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState


def compute_step_scales(state: StudyState, updates: Collection[UpdateHeader]) -> dict[Key, float]:
    """Return the factors below 1 that the owners apply. A masked update has its factor in its codes."""
    if state.settings.secure_aggregation:
        return {}
    return {key: limit.step_scale for key, limit in state.contribution_rule.compute_weight_limits(updates).items()}


def compute_list_id(state: StudyState, updates: Sequence[UpdateHeader], ring_scale: bytes) -> bytes:
    step_scales = compute_step_scales(state, updates)
    return compute_merge_id(
        state.entry_hash, updates, compute_sum_id(updates, step_scales) if step_scales else ring_scale
    )


def compute_sum_id(updates: Sequence[UpdateHeader], step_scales: Mapping[Key, float]) -> bytes:
    return hash_value(
        [
            (item.update_id, step_scales[item.signer]) if item.signer in step_scales else item.update_id
            for item in updates
        ]
    )
