"""Builds a possible next release from the installed one, by the steps of spec/upgrades.md.

It has one more protocol version and ledger format. Its statuses and entries have one more field, and its settings one
more key. Once the study has the new format, it also sends values that the installed release cannot decode.
"""

import ast
import shutil
import sys
from pathlib import Path

import swarmledger
from harness import HarnessError
from harness.processes import Command
from swarmledger.ledger.encoding import LEDGER_FORMAT_VERSION
from swarmledger.versions import PROTOCOL_VERSION

NEXT_FORMAT_VERSION = LEDGER_FORMAT_VERSION + 1
NEXT_SOFTWARE_VERSION = "next"

_APPENDED_LINES = (
    ("ledger/entry.py", "Entry", 'leader_release: str = ""'),
    ("ledger/entry.py", "ExclusionReason", "NOT_CONNECTED = 200"),
    ("ledger/settings.py", "StudySettings", "has_next_feature: bool = False"),
    ("protocol/reports.py", "Status", 'host_name: str = "localhost"'),
)
_REPLACEMENTS = (
    (
        "ledger/encoding.py",
        f"LEDGER_FORMAT_VERSION = {LEDGER_FORMAT_VERSION}",
        f"LEDGER_FORMAT_VERSION = {NEXT_FORMAT_VERSION}",
    ),
    ("versions.py", f"\nPROTOCOL_VERSION = {PROTOCOL_VERSION}", f"\nPROTOCOL_VERSION = {PROTOCOL_VERSION + 1}"),
    ("versions.py", 'importlib.metadata.version("swarmledger")', repr(NEXT_SOFTWARE_VERSION)),
    (
        "ledger/formats/rules.py",
        "        self.has_upgrades =",
        f"        self.has_next_fields = version >= {NEXT_FORMAT_VERSION}\n        self.has_upgrades =",
    ),
    (
        "ledger/settings.py",
        "    if not get_format_rules(format_version).has_optional_settings:",
        '    if table.get("has_next_feature") and not get_format_rules(format_version).has_next_fields:\n'
        '        raise LedgerError("has_next_feature needs `study upgrade`")\n'
        "    if not get_format_rules(format_version).has_optional_settings:",
    ),
    (
        "replica/entry_builder.py",
        "        return replace(entry, pinned_rounds=",
        "        if entry.rules.has_next_fields:\n"
        "            reasons = {ExclusionReason.OFFLINE: ExclusionReason.NOT_CONNECTED}\n"
        "            excluded = tuple((index, reasons.get(reason, reason)) for index, reason in entry.excluded)\n"
        f"            entry = replace(entry, leader_release={NEXT_SOFTWARE_VERSION!r}, excluded=excluded)\n"
        "        return replace(entry, pinned_rounds=",
    ),
    (
        "ledger/views.py",
        '        "updates": [\n',
        '        **({"leader_release": entry.leader_release} if entry.leader_release else {}),\n        "updates": [\n',
    ),
)


def build_next_release(directory: Path) -> Command:
    """Return the command that runs the new package, which is created in `directory`."""
    package = directory / "swarmledger"
    shutil.copytree(Path(swarmledger.__file__).parent, package, ignore=shutil.ignore_patterns("__pycache__"))
    for name, class_name, line in _APPENDED_LINES:
        _append_field(package / name, class_name, line)
    for name, old_text, new_text in _REPLACEMENTS:
        source = (package / name).read_text(encoding="utf-8")
        if (match_count := source.count(old_text)) != 1:
            raise HarnessError(f"{name} has {match_count} matches of {old_text!r}; expected 1")
        (package / name).write_text(source.replace(old_text, new_text), encoding="utf-8")
    return "env", f"PYTHONPATH={directory}", sys.executable, "-m", "swarmledger"


def _append_field(path: Path, class_name: str, line: str) -> None:
    module = ast.parse(path.read_text(encoding="utf-8"))
    (definition,) = (node for node in module.body if isinstance(node, ast.ClassDef) and node.name == class_name)
    definition.body += ast.parse(line).body
    path.write_text(ast.unparse(module), encoding="utf-8")
