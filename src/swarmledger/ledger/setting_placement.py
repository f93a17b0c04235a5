"""Refuses a study setting that an operator wrote into a table where it has no effect.

In TOML, a line that is appended to the file belongs to the last table. The `training` table accepts any key, so a
setting there would look active, however it is spelled.
"""

import difflib
import re
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.settings import KeepBest, Retention, StudySettings

# One added or missing letter in a name of eight or more letters.
_MIN_TYPO_SIMILARITY = 0.93
_MAX_KEY_LENGTH = 100


def check_file_placement(table: Mapping[str, Any]) -> None:
    """Check a parsed study.toml."""
    for table_name, key, name in _find_misplaced_settings(table, table):
        position = "below [retention]" if name in Retention.__struct_fields__ else "above the first [table] header"
        remedy = f"move it {position}" + (f", as {name}" if name != key else "")
        advice = "; if it is meant for the trainers, rename it" if table_name.startswith("training") else ""
        raise LedgerError(f"the setting {key} has no effect below [{table_name}]: {remedy}{advice}")
    if misplaced_keys := table.keys() & Retention.__struct_fields__:
        raise LedgerError(f"the setting {min(misplaced_keys)} is at the top level: move it below [retention]")


def check_proposal_placement(values: Mapping[str, Any], settings: StudySettings) -> None:
    """Check the dotted keys of a proposal that results in `settings`. Removing a key is always allowed."""
    for dotted_key, value in values.items():
        if value is None:
            continue
        for key in reversed(dotted_key.split(".")):
            value = {key: value}
        for table_name, key, name in _find_misplaced_settings(value, msgspec.to_builtins(settings)):
            path = f"retention.{name}" if name in Retention.__struct_fields__ else name
            raise LedgerError(
                f"{table_name}.{key} has no effect on the study: set {path}; if it is meant for the trainers, rename it"
            )


def check_retention_keys(values: Mapping[str, Any]) -> None:
    """Refuse an unknown dotted key in `retention`. The ledger accepts its removal as a change without effect."""
    fields_by_table = {"retention": Retention.__struct_fields__, "retention.keep_best": KeepBest.__struct_fields__}
    for dotted_key in values:
        parts = dotted_key.split(".")
        for index, key in enumerate(parts):
            if (fields := fields_by_table.get(".".join(parts[:index]))) and key not in fields:
                raise LedgerError(f"invalid study settings: unknown key {dotted_key}; expected {', '.join(fields)}")


def _find_misplaced_settings(table: Mapping[str, Any], settings: Mapping[str, Any]) -> Iterator[tuple[str, str, str]]:
    """Yield the table name, the key and the setting's name. `settings` has the values that take effect."""
    for table_name, key, value in _iterate_nested_keys(table):
        field = _find_setting(key)
        if field is None:
            continue
        is_retention = field.name in Retention.__struct_fields__
        if is_retention and table_name == "retention":
            continue
        effective_table = settings.get("retention") if is_retention else settings
        if not table_name.startswith("training") or not _is_for_trainers(field, value, effective_table):
            yield table_name, key, field.name


def _iterate_nested_keys(table: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, str, Any]]:
    """Yield the dotted table name, the key and the value of every key that is not at the top level."""
    for key, value in table.items():
        if prefix:
            yield prefix.removesuffix("."), key, value
        for child in value if isinstance(value, list) else [value]:
            if isinstance(child, dict):
                yield from _iterate_nested_keys(child, f"{prefix}{key}.")


def _find_setting(key: str) -> msgspec.structs.FieldInfo | None:
    """Match any case and any separators. Trainers have keys such as keep_last_n, so retention allows no typo."""
    letters = _normalize_key(key)
    fields = {_normalize_key(field.name): field for field in msgspec.structs.fields(StudySettings)}
    del fields["training"]
    if matches := difflib.get_close_matches(letters, fields, n=1, cutoff=_MIN_TYPO_SIMILARITY):
        return fields[matches[0]]
    return next((field for field in msgspec.structs.fields(Retention) if _normalize_key(field.name) == letters), None)


def _normalize_key(key: str) -> str:
    return re.sub(r"[\W_]", "", key[:_MAX_KEY_LENGTH]).casefold()


def _is_for_trainers(field: msgspec.structs.FieldInfo, value: object, effective_table: object) -> bool:
    """Trainers may get a copy of a setting, and may use a one-word key such as `name` or `merge` for other purposes."""
    if isinstance(effective_table, dict) and field.name in effective_table:
        if field.name == "name" or effective_table[field.name] == value:
            return True
    try:
        msgspec.convert(value, field.type)
    except msgspec.ValidationError:
        return "_" not in field.name
    return False
