"""The disk space of a round, when retained models will fill a disk, and the link rate that a study needs."""

import bisect

from swarmledger import tuning
from swarmledger.ledger.history import History
from swarmledger.ledger.keep_best import SCORE_TIMEOUT_MERGES
from swarmledger.ledger.settings import Retention, StudySettings
from swarmledger.merge.codecs import estimate_update_size
from swarmledger.merge.layout import ModelLayout
from swarmledger.storage.differences import compute_difference_capacity
from swarmledger.storage.reserve import RESERVE_BYTES
from swarmledger.storage.scratch import get_max_memory_bytes

# About a week at the default interval. A limit in rounds keeps a short trial with fast rounds free of warnings.
_HORIZON_ROUND_COUNT = 1000
_HORIZON_SECONDS = 7 * 86400
# The open round needs space for its update and its merged model.
WORKING_MODEL_COUNT = 2
# The base model stays until the merged one is written, and by then the next round has reserved its file.
_PEAK_MODEL_COUNT = 3
# The database and its log in a young study.
_DATABASE_BYTES = 2 * tuning.MIB
# A member stores its own masked sums and those of two other owners.
_MASKED_SUM_COPY_COUNT = 3


def estimate_peak_bytes(
    layout: ModelLayout, settings: StudySettings, member_count: int, *, has_equal_links: bool = False
) -> int:
    """Return the peak size of a data directory that retains one model, if every member can own chunks.

    With unequal links, as few as `MIN_FAST_LINK_FRACTION` of a group own all of them. See `planning/owners.py`.
    """
    # The size of a lossless update depends on its values.
    is_lossless = settings.update_encoding == "lossless"
    update_bytes = layout.data_size if is_lossless else estimate_update_size(layout, settings.update_encoding)
    group_size = min(member_count, settings.effective_group_size)
    owner_count = group_size if has_equal_links else int(tuning.MIN_FAST_LINK_FRACTION * group_size) + 1
    owned_bytes = update_bytes // owner_count
    input_bytes = (group_size - 1) * update_bytes // owner_count
    difference_bytes = compute_difference_capacity(layout, settings.merged_encoding)
    keeps_all_chunks = settings.merged_encoding != "lossless" and not difference_bytes
    merged_bytes = estimate_update_size(layout, settings.merged_encoding) if keeps_all_chunks else owned_bytes
    # The size and the memory budget of each scratch in `round/workspace.py`. The excess goes to a temporary file.
    memory_bytes = get_max_memory_bytes(layout)
    scratches = [(update_bytes, memory_bytes), (input_bytes, memory_bytes)]
    scratches += tuning.KEPT_DIFFERENCE_COUNT * [(merged_bytes, min(layout.data_size, memory_bytes) // 8)]
    sum_bytes = 0
    if settings.secure_aggregation:
        scratches[0] = (layout.data_size, memory_bytes)
        scratches.append((2 * update_bytes, 5 * memory_bytes))
        sum_bytes = min(owner_count, _MASKED_SUM_COPY_COUNT) * owned_bytes
    scratch_bytes = sum(max(0, byte_count - budget_bytes) for byte_count, budget_bytes in scratches)
    model_bytes = _PEAK_MODEL_COUNT * layout.file_size + tuning.KEPT_DIFFERENCE_COUNT * difference_bytes
    return model_bytes + scratch_bytes + sum_bytes + RESERVE_BYTES + _DATABASE_BYTES + tuning.FREE_SPACE_MARGIN_BYTES


def estimate_lifetime_bytes(layout: ModelLayout, settings: StudySettings, member_count: int) -> int:
    """Add the models that the study retains within the forecast horizon. Unbounded growth counts as none."""
    policy, round_count = settings.retention, min(settings.max_rounds or 0, _HORIZON_ROUND_COUNT)
    model_count = round_count
    if not policy.keeps_everything:
        model_count = (
            _count_rotating_models(policy) - 1 + (round_count // policy.keep_every if policy.keep_every else 0)
        )
        # In the worst case, each member's first update is merged in another round.
        model_count += member_count if policy.keeps_base_models else 0
        model_count = min(model_count, round_count or _HORIZON_ROUND_COUNT)
    return estimate_peak_bytes(layout, settings, member_count) + model_count * layout.file_size


def _count_rotating_models(policy: Retention) -> int:
    count = policy.keep_last or 1
    return count if policy.keep_best is None else max(count, SCORE_TIMEOUT_MERGES + 1) + policy.keep_best.count


def estimate_rounds_until_full(history: History, free_bytes: int, model_bytes: int, missing_count: int) -> int | None:
    """Return how many more rounds fit, or None if the disk lasts until the study's end or the forecast horizon.

    `missing_count` is the number of retained models that this site has yet to download.
    """
    settings, policy = history.state.settings, history.state.settings.retention
    horizon_count = min(_HORIZON_ROUND_COUNT, int(_HORIZON_SECONDS / settings.round_interval_seconds) + 1)
    if history.state.last_round is not None:
        horizon_count = min(horizon_count, history.state.last_round - history.state.round)
    unfilled_count = max(0, _count_rotating_models(policy) - len(history.retained.model_hashes))
    if policy.keeps_base_models:
        # A base model displaces no rotating one, and each member without a contribution may add one.
        lineage = history.retained.lineage
        rotating_count = len(history.retained.model_hashes.keys() - lineage.base_rounds)
        unfilled_count = max(0, _count_rotating_models(policy) - rotating_count)
        unfilled_count += len(set(history.state.members.keys) - lineage.contributor_keys)

    def compute_required_bytes(round_count: int) -> int:
        permanent_count = round_count // policy.keep_every if policy.keep_every else 0
        added_count = round_count if policy.keeps_everything else min(round_count, unfilled_count + permanent_count)
        return (added_count + missing_count + WORKING_MODEL_COUNT) * model_bytes

    round_count = bisect.bisect_right(range(1, horizon_count + 1), free_bytes, key=compute_required_bytes)
    return round_count if round_count < horizon_count else None


def compute_required_link_rate(model_bytes: int, round_interval_seconds: float) -> float:
    """Return the bytes per second at which one upload and then one download take a whole interval."""
    return 2 * model_bytes / round_interval_seconds
