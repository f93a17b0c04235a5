"""The reduce step of one update list: where an owner's inputs come from, and how it adds them."""

from collections.abc import Mapping, Sequence
from typing import Protocol

from swarmledger.merge.codecs import Codec, MergeInput, batch_merger
from swarmledger.merge.codecs.batch_decoder import is_batch_decoder_enabled
from swarmledger.merge.codecs.batch_merger import MergeBatch
from swarmledger.merge.manifest import hash_chunk, hash_chunks
from swarmledger.merge.schema import Buffer
from swarmledger.round.assignment import Assignment
from swarmledger.round.checks.stage import ComputedChunk, NativeRuns
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.round.merge import Merge
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.chunks import EncodedChunk, LoadedChunks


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
        self._layout = merge.layout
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
        await self.merge.reduce_inputs(base, updates, self, self.merge_chunks, self.merge_natively)

    def sum_inputs(self, index: int, inputs: Sequence[Buffer], base: Buffer) -> Buffer:
        return self._codec.sum_inputs(index, self._weigh_inputs(inputs), base)

    def combine_sums(self, index: int, sums: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        data = self._codec.combine_sums(index, sums, self.merge.sample_count, base, self.merge.keeps_indices)
        return EncodedChunk(data, hash_chunk(self._codec.decode_merged(index, data, base)), self._encoding)

    def merge_chunks(self, inputs: Mapping[int, list[Buffer]], bases: Mapping[int, Buffer]) -> dict[int, EncodedChunk]:
        weighted = {index: self._weigh_inputs(chunks) for index, chunks in inputs.items()}
        merged = batch_merger.merge_chunks(
            self._layout, self._codec, weighted, bases, self.merge.sample_count, self.merge.keeps_indices
        )
        pairs = zip(merged.items(), hash_chunks([chunk for _, chunk in merged.values()]), strict=True)
        return {index: EncodedChunk(data, digest, self._encoding) for (index, (data, _)), digest in pairs}

    def merge_natively(self, loaded: LoadedChunks, bases: Mapping[int, Buffer]) -> NativeRuns[Buffer] | None:
        """Return both runs of `merge_chunks`, or None for chunks that need that method."""
        if not is_batch_decoder_enabled():
            return None
        # Each run has its own arguments, so that the comparison covers their computation too.
        first_batch, second_batch = self._create_batch(loaded, bases), self._create_batch(loaded, bases)
        if first_batch is None or second_batch is None or (test := self.merge.health.get_merge_test()) is None:
            return None
        first, *test_results, second = batch_merger.merge_batches(
            first_batch._replace(with_encoded=True), *test.batches, second_batch._replace(with_input_digests=True)
        )
        are_runs_equal, has_passed_test = first.list_digests() == second.list_digests(), test.has_passed(test_results)
        if None in first.chunks and are_runs_equal and has_passed_test:
            return None
        results: dict[int, ComputedChunk[Buffer]] = {}
        for index, chunk in zip(bases, first.chunks, strict=True):
            data, _, digest, _ = chunk or (b"",) * 4
            results[index] = ComputedChunk(EncodedChunk(data, digest, self._encoding), data)
        loaded.buffer_digests = second.input_digests
        return NativeRuns(results, are_runs_equal, has_passed_test, second.base_checksums)

    def _create_batch(self, loaded: LoadedChunks, bases: Mapping[int, Buffer]) -> MergeBatch | None:
        if (parameters := self._codec.get_merge_parameters(self._list_weights(), self.merge.sample_count)) is None:
            return None
        return batch_merger.create_batch(self._layout, parameters, loaded.buffers, bases)._replace(with_digests=True)

    def _weigh_inputs(self, inputs: Sequence[Buffer]) -> list[MergeInput]:
        return [MergeInput(data, *weight) for data, weight in zip(inputs, self._list_weights(), strict=True)]

    def _list_weights(self) -> list[tuple[int, float]]:
        """Return each sample count and distance. With `step_scales`, the codec clips at a distance of 1."""
        scales = self.merge.step_scales
        return [
            (header.sample_count, 1 / scales.get(header.signer, 1.0) if scales else header.distance)
            for header in self.merge.group_updates
        ]
