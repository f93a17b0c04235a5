"""What stored data of ledger format 1 means. Its hashes, settings and audit bundles must never change."""

from collections.abc import Mapping
from typing import Any

SETTING_NAMES = (
    "name",
    "round_interval_seconds",
    "close_early",
    "min_updates",
    "merge",
    "clip_distance",
    "start_paused",
    "max_rounds",
    "max_group_size",
    "retention",
    "training",
)
"""The settings that the study ID covers, in their encoded order."""

ENTRY_VIEW_FIELDS = (
    "round",
    "entry_hash",
    "parent_hash",
    "model_hash",
    "leader",
    "proposed_at",
    "members",
    "next_members",
    "updates",
    "excluded",
    "changes",
    "new_incarnations",
    "voters",
    "merge",
    "clip_distance",
)
"""The fields of the entry in an audit bundle's summary."""


def upgrade_settings(table: Mapping[str, Any]) -> dict[str, Any]:
    """Return `table` with the defaults of format 1 wherever they differ from the current ones."""
    upgraded = {"min_updates": 1, "max_distance_ratio": 0, **table}
    match upgraded:
        case {"retention": {"keep_best": dict(keep_best)} as retention}:
            upgraded["retention"] = {**retention, "keep_best": {"mode": "max", **keep_best}}
    return upgraded
