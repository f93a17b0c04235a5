"""study.toml: the settings that a study is founded with."""

from pathlib import Path
from typing import Any

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import read_toml
from swarmledger.ledger.consortium import check_consortium_settings
from swarmledger.ledger.setting_placement import check_file_placement
from swarmledger.ledger.settings import StudySettings, check_best_mode, parse_settings


def read_study_settings(path: Path) -> StudySettings:
    return read_toml(path, _parse_study_table)


def read_consortium_settings(path: Path) -> StudySettings:
    return read_toml(path, _parse_consortium_table)


def _parse_consortium_table(table: dict[str, Any]) -> StudySettings:
    check_consortium_settings(table.keys() - {"name"})
    return _parse_study_table(table)


def _parse_study_table(table: dict[str, Any]) -> StudySettings:
    check_file_placement(table)
    check_best_mode(table)
    settings = parse_settings(table)
    if not settings.name.strip():
        raise SwarmLedgerError("the setting name is blank")
    if settings.clip_distance is not None and settings.merge != "clipped_mean":
        raise SwarmLedgerError(
            f'the setting clip_distance has no effect with merge = "{settings.merge}": set merge = "clipped_mean"'
        )
    return settings
