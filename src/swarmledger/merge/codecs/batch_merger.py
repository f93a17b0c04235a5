"""Merges batches of chunks in one native call, without running any Python code per input.

The bytes are those of a codec's `sum_inputs` and `combine_sums` for one group. A chunk has no result if an input is
malformed, or if its exact part is not one array of F32, BF16 or F16. Those two methods then raise or compute it.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, TypeAlias

from swarmledger.merge import native
from swarmledger.merge.codecs.batch_decoder import get_chunk_plans
from swarmledger.merge.codecs.interface import Codec, MergeParameters
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.rules import MergeInput
from swarmledger.merge.schema import Buffer


class MergeBatch(NamedTuple):
    plans: tuple[bytes, ...]
    bases: tuple[Buffer, ...]
    inputs: tuple[Buffer, ...]
    """The first update's chunks, then the second's, and so on."""
    parameters: MergeParameters
    with_encoded: bool = False
    with_decoded: bool = False
    with_digests: bool = False
    with_input_digests: bool = False
    """It also requests the bases' checksums."""


MergedChunk: TypeAlias = tuple[bytes, bytes, bytes, bytes]
"""The encoded and the decoded chunk, the digest of the decoded one, and that of the encoded one, as requested."""


class MergedBatch(NamedTuple):
    """The digests of the inputs and the checksums of the bases are taken after the merge."""

    chunks: list[MergedChunk | None]
    input_digests: bytes
    base_checksums: list[bytes]

    def list_digests(self) -> list[tuple[bytes, bytes] | None]:
        return [chunk and chunk[2:] for chunk in self.chunks]


def create_batch(
    layout: ModelLayout, parameters: MergeParameters, inputs: Iterable[Buffer], bases: Mapping[int, Buffer]
) -> MergeBatch:
    """Return the batch of the chunks at the indices of `bases`, in that order."""
    return MergeBatch((*map(get_chunk_plans(layout).__getitem__, bases),), (*bases.values(),), (*inputs,), parameters)


def merge_batches(*batches: MergeBatch) -> list[MergedBatch]:
    """Run the batches in order, with one release of the GIL."""
    return [MergedBatch(*result) for result in native.kernels.merge_batches(batches)]


def merge_chunks(
    layout: ModelLayout,
    codec: Codec,
    inputs: Mapping[int, Sequence[MergeInput]],
    bases: Mapping[int, Buffer],
    total_sample_count: int,
    keeps_indices: bool = False,
) -> dict[int, tuple[Buffer, Buffer]]:
    """For a study with one group, return each chunk's result of `combine_sums` and its decoded bytes."""
    batches = {}
    for index, items in inputs.items() if native.is_enabled() else ():
        layout.check_chunk_size(index, bases[index])
        if parameters := codec.get_merge_parameters([item[1:] for item in items], total_sample_count):
            batch = create_batch(layout, parameters, [item.data for item in items], {index: bases[index]})
            batches[index] = batch._replace(with_encoded=True, with_decoded=True)
    native_results = dict(zip(batches, merge_batches(*batches.values()), strict=True)) if batches else {}
    results: dict[int, tuple[Buffer, Buffer]] = {}
    for index, items in inputs.items():
        if index in native_results and (chunk := native_results[index].chunks[0]):
            results[index] = chunk[:2]
            continue
        sums = codec.sum_inputs(index, items, bases[index])
        encoded = codec.combine_sums(index, [sums], total_sample_count, bases[index], keeps_indices)
        results[index] = encoded, codec.decode_merged(index, encoded, bases[index])
    return results
