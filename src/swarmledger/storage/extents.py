"""First-fit allocation of byte ranges in a memory mapping or a file. No I/O and no locking."""

import bisect
import collections
import math
import weakref


class ExtentAllocator:
    """Freed extents are sorted and never adjacent, and none of them ends at `end_offset`."""

    def __init__(self, capacity_bytes: float = math.inf) -> None:
        self.end_offset = 0
        """The end of the last allocated extent."""
        self.peak_offset = 0
        """The highest `end_offset` so far."""
        self._capacity_bytes = capacity_bytes
        self._freed: list[tuple[int, int]] = []
        """The start and the end of each free extent below `end_offset`."""
        self._unowned = collections.deque[tuple[int, int]]()
        """The extents whose owners were destroyed. That happens in any thread, also while the caller holds its lock."""

    @property
    def is_empty(self) -> bool:
        self._free_unowned_extents()
        return not self.end_offset

    def allocate_extent(self, byte_count: int) -> int | None:
        """Return the offset of `byte_count` unused bytes, or None if the capacity has no such range."""
        self._free_unowned_extents()
        for index, (start, end) in enumerate(self._freed):
            if end - start >= byte_count:
                self._freed[index : index + 1] = [(start + byte_count, end)] if end - start > byte_count else []
                return start
        if self.end_offset + byte_count > self._capacity_bytes:
            return None
        offset = self.end_offset
        self.end_offset += byte_count
        self.peak_offset = max(self.peak_offset, self.end_offset)
        return offset

    def free_with_owner(self, owner: object, offset: int, byte_count: int) -> None:
        """Free an allocated range when the last reference to `owner` is gone."""
        weakref.finalize(owner, self._unowned.append, (offset, byte_count))

    def reset_peak(self) -> None:
        self._free_unowned_extents()
        self.peak_offset = self.end_offset

    def free_extent(self, offset: int, byte_count: int) -> None:
        """Free a range that `allocate_extent` returned."""
        if not byte_count:
            return
        start = offset
        end = offset + byte_count
        index = bisect.bisect(self._freed, (start, end))
        if index < len(self._freed) and self._freed[index][0] == end:
            _, end = self._freed.pop(index)
        if index and self._freed[index - 1][1] == start:
            index -= 1
            start, _ = self._freed.pop(index)
        if end == self.end_offset:
            self.end_offset = start
        else:
            self._freed.insert(index, (start, end))

    def _free_unowned_extents(self) -> None:
        while self._unowned:
            self.free_extent(*self._unowned.popleft())
