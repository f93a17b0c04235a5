"""What the callback records in an optimizer's parameter groups, and so in each of its checkpoints."""

import logging
from collections.abc import Mapping, Sequence
from typing import Any

logger = logging.getLogger("swarmledger.torch")

KEY_PREFIX = "swarmledger_"
# The last revert that an optimizer's state follows.
REVERT_KEY = "swarmledger_revert_round"
# The study ID, round and hash of the last loaded model. Only `state_dict` adds it, because a compiled step would be
# compiled again for each new value.
ROUND_KEY = "swarmledger_model_round"
# The position, rate and index with which a parameter group was added. As a key of the group, it is in each checkpoint.
ORIGIN_KEY = "swarmledger_origin"
# For a rate that the script has set: the number of scores before it, the last of them, and the group's former origin.
SCRIPT_RATE_KEY = "swarmledger_script_rate"
# Whether that rate was set in the open round, whose score must then count among those before it.
AWAITS_SCORE_KEY = "swarmledger_awaits_score"
# Marks a group that was not added, and has an origin only for a checkpoint's plateau reductions.
REDUCED_KEY = "swarmledger_is_reduced"
# Marks the groups of a checkpoint that has followed a `StudySchedule`.
SCHEDULED_KEY = "swarmledger_is_scheduled"
# The rate of a checkpoint that has not followed a `StudySchedule`, until the next `advance`.
LOADED_RATE_KEY = "swarmledger_loaded_rate"
# Marks a group whose state only the verified steps of a study with a privacy budget have produced. It is True in
# the process of those steps, and a checksum of the state in a checkpoint.
VERIFIED_KEY = "swarmledger_is_verified"

Group = dict[str, Any]
TimedScores = Sequence[tuple[float, Mapping[str, float]]]


def record_loaded_rate(group: Group) -> None:
    if SCHEDULED_KEY not in group and ORIGIN_KEY not in group:
        group[LOADED_RATE_KEY] = float(group["lr"])


def set_rate(group: Group, rate: Any) -> None:
    """A compiled or captured optimizer step refers to the tensor that holds its rate."""
    if hasattr(group["lr"], "fill_"):
        group["lr"].fill_(rate)
    else:
        group["lr"] = rate


def discard_undone_rates(groups: Sequence[Group], scores: TimedScores) -> None:
    """A rate that the script has set in a reverted round may contain the reductions of reverted rounds."""
    for index, group in enumerate(groups):
        score_count, metrics, former_origin = group.get(SCRIPT_RATE_KEY, (0, None, None))
        if score_count and (score_count > len(scores) or scores[score_count - 1][1] != metrics):
            logger.warning("a revert has undone the learning rates that the script has set in group %d", index)
            del group[SCRIPT_RATE_KEY], group[ORIGIN_KEY]
            group.update({} if former_origin is None else {ORIGIN_KEY: former_origin})


def assign_script_rates_to_scores(groups: Sequence[Group], scores: TimedScores) -> None:
    for group in groups:
        if group.get(AWAITS_SCORE_KEY) and SCRIPT_RATE_KEY in group:
            score_count, _, former_origin = group[SCRIPT_RATE_KEY]
            if score_count < len(scores):
                group[SCRIPT_RATE_KEY] = (score_count + 1, dict(scores[score_count][1]), former_origin)
                group[AWAITS_SCORE_KEY] = False
