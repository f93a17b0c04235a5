"""One warning."""

from collections.abc import Sequence
from typing import Literal, NamedTuple

AlertCode = Literal[
    "forked",
    "no_quorum",
    "unconfirmed_disks",
    "lost_majority",
    "undecidable_round",
    "round_overdue",
    "thin_quorum",
    "model_lost",
    "code_missing",
    "under_replicated",
    "min_updates",
    "no_merge",
    "merge_mismatch",
    "withheld_tensors",
    "divergent_update",
    "score_dropped",
    "unequal_steps",
    "best_metric_missing",
    "not_approved",
    "members_unknown",
    "trainer_stopped",
    "trainer_failed",
    "trainer_queued",
    "never_merged",
    "requirement_unmet",
    "disk_stalled",
    "disk_full",
    "disk_filling",
    "slow_link",
    "link_degraded",
    "unreachable",
    "incompatible",
    "upgrade_required",
    "not_voting",
    "excluded",
    "clock",
    "proposal_waiting",
    "study_failed",
]


class Alert(NamedTuple):
    code: AlertCode
    message: str
    subjects: Sequence[str] = ()
    """The sites or the proposal that it concerns, unless it concerns only this site or the whole study."""
