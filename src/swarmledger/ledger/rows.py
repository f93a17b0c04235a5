"""The part of a `History` that grows with members times rounds, and is therefore kept on a disk."""

import functools
from collections.abc import Callable, Iterable, Mapping
from typing import Self

# Holds the rows of the models that a retention policy compares for each entry.
_CACHED_ROW_COUNT = 32

ReadRow = Callable[[str, int], bytes | None]
"""Returns the content of a named row that was saved at a given round."""


class RowStore:
    """Named byte strings, which stay in memory until they are saved.

    A saved row is never overwritten: a later save adds a version. So a copy, or a reader in another process, keeps
    seeing the rows as they were at `saved_round`.
    """

    def __init__(self, read_row: ReadRow = lambda name, saved_round: None, saved_round: int = 0) -> None:
        self.saved_round = saved_round
        self.versions: Mapping[str, int] = {}
        """The round at which each row was last saved. A damaged disk may hide that version, and show an older one."""
        self.unsaved: dict[str, bytes] = {}
        self.unsaved_byte_count = 0
        self._read_row = functools.lru_cache(_CACHED_ROW_COUNT)(read_row)

    def get_row(self, name: str) -> bytes | None:
        return self.unsaved.get(name) or self._read_row(name, self.versions.get(name, self.saved_round))

    def set_row(self, name: str, content: bytes) -> None:
        self.unsaved_byte_count += len(content) - len(self.unsaved.get(name, b""))
        self.unsaved[name] = content

    def compute_versions(self, saved_round: int, names: Iterable[str]) -> dict[str, int]:
        """Return `versions` after `names` are saved at `saved_round`."""
        return {**self.versions, **dict.fromkeys(names, saved_round)}

    def record_saved(self, saved_round: int, rows: Mapping[str, bytes]) -> None:
        """`rows` is what `unsaved` held at `saved_round`."""
        self.saved_round, self.versions = saved_round, self.compute_versions(saved_round, rows)
        self.unsaved = {name: content for name, content in self.unsaved.items() if rows.get(name) is not content}
        self.unsaved_byte_count = sum(map(len, self.unsaved.values()))

    def create_copy(self) -> Self:
        rows = type(self)(self._read_row.__wrapped__, self.saved_round)
        rows.unsaved, rows.unsaved_byte_count = self.unsaved.copy(), self.unsaved_byte_count
        rows.versions = self.versions
        return rows
