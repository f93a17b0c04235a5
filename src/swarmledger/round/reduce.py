"""The reduce step of one update list: where an owner's inputs come from, and how it adds them."""

from collections.abc import Mapping, Sequence
from typing import Protocol

from swarmledger.merge.codecs import Codec, MergeInput
from swarmledger.merge.manifest import hash_chunk, hash_chunks
from swarmledger.merge.schema import Buffer
from swarmledger.round.assignment import Assignment
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.round.merge import Merge
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.chunks import EncodedChunk


class Reducer(Protocol):
    """Runs `merge` on plain or on masked updates."""

    merge: Merge

    @property
    def fetch_specs(self) -> Mapping[bytes, FetchSpec]:
        """What this peer pulls beside the updates."""

    def set_assignment(self, assignment: Assignment) -> None: ...

    def refresh_sources(self) -> bool:
        """Return whether `fetch_specs` or the input chunks may have changed under the same assignment."""

    def list_input_chunks(self) -> list[int]:
        """Return the chunks to pull of each listed update."""

    async def reduce_chunks(self, base: StoredModel) -> None:
        """Run until cancelled, because the assignment may change."""


class PlainReducer:
    """Adds the updates with the study's codec. It is also the `Arithmetic` of its merge."""

    def __init__(self, merge: Merge, inputs: Inputs, codec: Codec, encoding: str) -> None:
        self.merge = merge
        self.code_bits = 0
        self._inputs = inputs
        self._codec = codec
        self._encoding = encoding
        self._update_ids = [update.update_id for update in merge.group_updates]
        inputs.set_merge_objects(self._update_ids, [*merge.sum_ids.values()], merge.difference.chunks)

    @property
    def fetch_specs(self) -> Mapping[bytes, FetchSpec]:
        return self.merge.fetch_specs

    def set_assignment(self, assignment: Assignment) -> None:
        self.merge.set_assignment(assignment)

    def refresh_sources(self) -> bool:
        return False

    def list_input_chunks(self) -> list[int]:
        return self.merge.list_unmerged_chunks()

    async def reduce_chunks(self, base: StoredModel) -> None:
        updates = [self._inputs.get_chunks(update_id) for update_id in self._update_ids]
        await self.merge.reduce_inputs(base, updates, self, self.merge_chunks)

    def sum_inputs(self, index: int, inputs: Sequence[Buffer], base: Buffer) -> Buffer:
        return self._codec.sum_inputs(index, self._weigh_inputs(inputs), base)

    def combine_sums(self, index: int, sums: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        data = self._codec.combine_sums(index, sums, self.merge.sample_count, base, self.merge.keeps_indices)
        return EncodedChunk(data, hash_chunk(self._codec.decode_merged(index, data, base)), self._encoding)

    def merge_chunks(self, inputs: Mapping[int, list[Buffer]], bases: Mapping[int, Buffer]) -> dict[int, EncodedChunk]:
        weighted = {index: self._weigh_inputs(chunks) for index, chunks in inputs.items()}
        merged = self._codec.merge_chunks(weighted, bases, self.merge.sample_count, self.merge.keeps_indices)
        pairs = zip(merged.items(), hash_chunks([chunk for _, chunk in merged.values()]), strict=True)
        return {index: EncodedChunk(data, digest, self._encoding) for (index, (data, _)), digest in pairs}

    def _weigh_inputs(self, inputs: Sequence[Buffer]) -> list[MergeInput]:
        pairs = zip(inputs, self.merge.group_updates, strict=True)
        return [MergeInput(data, header.sample_count, header.distance) for data, header in pairs]
