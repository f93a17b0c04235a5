"""The masked chunks of a site's update. Those in a file are freed once they are sent or added.

The kernel would write them to the disk, ahead of the files that the round must sync. The staged update gives them
again for another owner or list. See journal/large-secure-rounds.md.
"""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence

from swarmledger.storage.scratch import Scratch
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk


class ServedChunks(ChunkSet):
    """`on_demand` runs on the event loop when a freed chunk is needed again."""

    def __init__(self, scratch: Scratch, on_demand: Callable[[], None]) -> None:
        super().__init__(scratch)
        self._on_demand = on_demand
        self._freed_indices: set[int] = set()

    def find_needed(self, indices: Iterable[int]) -> Iterator[int]:
        """Yield the indices whose chunks must be computed."""
        return itertools.filterfalse(self._freed_indices.__contains__, self.find_missing(indices))

    def require_chunks(self, indices: Sequence[int]) -> None:
        if self._freed_indices and not self._freed_indices.isdisjoint(indices):
            self._freed_indices.difference_update(indices)
            self._on_demand()

    def remove_chunks(self, indices: Iterable[int]) -> None:
        """Only `require_chunks` makes them needed again."""
        self._freed_indices.update(indices := list(indices))
        super().remove_chunks(indices)

    def free_spilled_chunks(self, indices: Iterable[int]) -> None:
        self.remove_chunks(self.list_spilled_indices(indices))

    def load_chunks(self, indices: Sequence[int]) -> list[EncodedChunk]:
        """Only a reply calls this."""
        chunks = super().load_chunks(indices)
        self.free_spilled_chunks(indices)
        return chunks

    async def wait_for_chunks(self, indices: list[int], timeout_seconds: float | None) -> bool:
        def is_wait_over() -> bool:
            """Another reply may free some of the chunks during the wait."""
            self.require_chunks(indices)
            return self._is_final or self.has_chunks(indices)

        await self.changed.wait_until(is_wait_over, timeout_seconds)
        return self.has_chunks(indices)
