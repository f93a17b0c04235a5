"""study.toml: the settings that a study is founded with."""

from pathlib import Path
from typing import Any

from swarmledger.errors import SwarmLedgerError
from swarmledger.files import read_toml
from swarmledger.ledger.consortium import check_consortium_settings
from swarmledger.ledger.setting_placement import check_file_placement
from swarmledger.ledger.settings import StudySettings, check_best_mode, parse_settings
from swarmledger.ledger.shared_files import FileId


def read_study_settings(path: Path, archive_id: FileId | None = None) -> StudySettings:
    """`archive_id` is that of the archive which `[code]` runs."""
    return read_toml(path, lambda table: _parse_study_table(_complete_code_table(table, archive_id)))


def read_consortium_settings(path: Path) -> StudySettings:
    return read_toml(path, _parse_consortium_table)


def _complete_code_table(table: dict[str, Any], archive_id: FileId | None) -> dict[str, Any]:
    code_table = table.get("code")
    if archive_id is None:
        if code_table is not None:
            raise SwarmLedgerError(
                "[code] needs its files: pass --code DIR to `swarmledger study create`, or remove the table and run "
                "`swarmledger code propose` once the study runs"
            )
        return table
    if not isinstance(code_table, dict) or not isinstance(code_table.get("command"), list):
        raise SwarmLedgerError('--code needs the table [code], with a line such as command = ["python", "train.py"]')
    check_file_placement(table)
    if keys := code_table.keys() - {"command"}:
        raise SwarmLedgerError(f"unknown key code.{min(keys)}; [code] has only the key command")
    archive_values = {"archive_hash": archive_id.content_hash.hex(), "archive_bytes": archive_id.byte_count}
    return table | {"code": code_table | archive_values}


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
