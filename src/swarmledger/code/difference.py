"""The difference between two versions of the code, as an operator reviews it."""

import difflib
from collections.abc import Iterator
from typing import NamedTuple

from swarmledger.code.archive import CodeFile, CodeFiles

# difflib takes quadratic time in the worst case.
_MAX_TEXT_BYTES = 1024 * 1024


class FileChange(NamedTuple):
    path: str
    kind: str
    """One of added, removed and modified."""
    lines: list[str]
    """A unified diff, without line ends."""


def list_changes(old_files: CodeFiles, new_files: CodeFiles) -> list[FileChange]:
    changes = []
    for path in sorted(old_files.keys() | new_files.keys()):
        if (old := old_files.get(path)) != (new := new_files.get(path)):
            kind = "added" if old is None else "removed" if new is None else "modified"
            changes.append(FileChange(path, kind, list(_compare_files(path, old, new))))
    return changes


def _compare_files(path: str, old: CodeFile | None, new: CodeFile | None) -> Iterator[str]:
    yield f"--- a/{path}" if old else "--- /dev/null"
    yield f"+++ b/{path}" if new else "+++ /dev/null"
    old, new = old or CodeFile(b""), new or CodeFile(b"")
    if old.is_executable != new.is_executable:
        yield f"The file is {'now' if new.is_executable else 'no longer'} executable."
    old_lines, new_lines = _split_lines(old.content), _split_lines(new.content)
    if old_lines is not None and new_lines is not None:
        yield from list(difflib.unified_diff(old_lines, new_lines, lineterm=""))[2:]
    elif old.content != new.content:
        yield f"The content is binary or too large to compare: {len(old.content)} bytes before, {len(new.content)} now."


def _split_lines(content: bytes) -> list[str] | None:
    """Only a line feed ends a line, and invalid UTF-8 is kept, so that every changed byte changes a line."""
    if b"\0" in content or len(content) > _MAX_TEXT_BYTES:
        return None
    *lines, last_line = content.decode(errors="surrogateescape").split("\n")
    return [*lines, last_line, "\\ No newline at end of file"] if last_line else lines
