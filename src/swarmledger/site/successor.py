"""Compares a successor's study.toml with the settings that the members of its predecessor last agreed on."""

import json
from typing import Any, NamedTuple

import msgspec

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.settings import DEFAULT_MIN_UPDATES, StudySettings, flatten_table


class SettingChange(NamedTuple):
    """None stands for a key that is not set."""

    key: str
    predecessor_value: Any
    value: Any

    def format_change(self) -> str:
        old_text, new_text = (
            "unset" if value is None else json.dumps(value, ensure_ascii=False)
            for value in (self.predecessor_value, self.value)
        )
        return f"{self.key} from {old_text} to {new_text}"


def list_setting_changes(old: StudySettings, new: StudySettings) -> list[SettingChange]:
    old_values, new_values = (dict(flatten_table(msgspec.to_builtins(settings))) for settings in (old, new))
    changes = (SettingChange(key, old_values.get(key), new_values.get(key)) for key in old_values | new_values)
    return [change for change in changes if change.predecessor_value != change.value]


def check_successor_settings(founded: StudySettings, latest: StudySettings, successor: StudySettings) -> None:
    """Refuse to undo a `study set` by reusing the `founded` settings, and to protect the sites' updates less."""
    refused_keys = {change.key for change in list_setting_changes(founded, latest)}
    refused_keys -= {change.key for change in list_setting_changes(founded, successor)}
    if latest.secure_aggregation:
        refused_keys.add("secure_aggregation")
    if (successor.min_updates or DEFAULT_MIN_UPDATES) < (latest.min_updates or DEFAULT_MIN_UPDATES):
        refused_keys.add("min_updates")
    if changes := [change for change in list_setting_changes(latest, successor) if change.key in refused_keys]:
        change_list = "; ".join(change.format_change() for change in changes)
        raise SwarmLedgerError(
            f"the successor would change what the members agreed on: {change_list}. "
            "Write the former values into study.toml, or pass --allow-setting-changes"
        )
