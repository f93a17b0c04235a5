"""The interface between the peer and a merge rule. Rules hold no mutable state, so threads can share one."""

from collections.abc import Iterable
from typing import NamedTuple, Protocol

from swarmledger.merge.layout import ChunkLayout
from swarmledger.merge.schema import Buffer


class MergeInput(NamedTuple):
    """One update's chunk. `distance` is the Euclidean distance of the whole update from the base model."""

    data: Buffer
    sample_count: int
    distance: float


class MergeRule(Protocol):
    def reduce_group(self, layout: ChunkLayout, index: int, inputs: Iterable[MergeInput], base: Buffer) -> bytes:
        """Return one group's partial result for chunk `index`.

        `inputs` is non-empty and consumed in order. An input's buffer is not read after the next input is requested.
        `base` is the same chunk of the previous model.
        """

    def combine_groups(
        self, layout: ChunkLayout, index: int, partials: Iterable[Buffer], total_sample_count: int, base: Buffer
    ) -> bytes:
        """Return the merged chunk, given the partial results of all non-empty groups in group order."""
