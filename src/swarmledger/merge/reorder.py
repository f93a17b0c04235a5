"""Cutting the data section of a file with any tensor order into canonical chunks, as its bytes arrive."""

import collections
from collections.abc import Iterable
from typing import NamedTuple

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import Buffer, SchemaError


class Piece(NamedTuple):
    chunk_index: int
    chunk_offset: int
    data: memoryview


class ChunkSplitter:
    """`runs` is the result of `ModelLayout.map_header`. Only incomplete chunks are buffered."""

    def __init__(self, layout: ModelLayout, runs: Iterable[tuple[int, int]]) -> None:
        self._layout = layout
        self._runs = collections.deque(runs)
        self._pieces: dict[int, list[tuple[int, memoryview]]] = {}
        self._byte_counts: collections.Counter[int] = collections.Counter()

    def feed(self, data: Buffer, pieces: list[Piece] | None = None) -> list[tuple[int, Buffer]]:
        """Return the (index, bytes) of each chunk that `data` completes. The caller must not modify `data` later.

        The part of `data` in each chunk is appended to `pieces`.
        """
        view, chunks = memoryview(data), list[tuple[int, Buffer]]()
        while view:
            if not self._runs:
                raise SchemaError(f"the file continues after its {self._layout.data_size} bytes of tensor data")
            offset, run_byte_count = self._runs.popleft()
            index, chunk_offset = divmod(offset, self._layout.chunk_size)
            byte_count = min(len(view), run_byte_count, self._layout.chunk_size - chunk_offset)
            if byte_count < run_byte_count:
                self._runs.appendleft((offset + byte_count, run_byte_count - byte_count))
            if pieces is not None:
                pieces.append(Piece(index, chunk_offset, view[:byte_count]))
            if byte_count == self._layout.chunk_size:
                chunks.append((index, view[:byte_count]))
                view = view[byte_count:]
                continue
            self._pieces.setdefault(index, []).append((chunk_offset, view[:byte_count]))
            self._byte_counts[index] += byte_count
            if self._byte_counts[index] == self._layout.get_chunk_range(index)[1]:
                del self._byte_counts[index]
                views = [item for _, item in sorted(self._pieces.pop(index), key=lambda piece: piece[0])]
                chunks.append((index, views[0] if len(views) == 1 else b"".join(views)))
            view = view[byte_count:]
        return chunks
