"""Lossless updates: delta coding on the wire, and the merge rule on the exact values.

An array of one float dtype takes one native call for each operation. Any other chunk takes the NumPy rules, which give
the same bytes.
"""

from collections.abc import Sequence

from swarmledger.merge import delta, native
from swarmledger.merge.codecs.interface import Codec, EncodingParameters, MergeParameters
from swarmledger.merge.codecs.sizes import estimate_update_size
from swarmledger.merge.delta import decode_delta, encode_delta
from swarmledger.merge.layout import ChunkLayout, ModelLayout
from swarmledger.merge.rules import MergeInput, MergeRule
from swarmledger.merge.rules.clipped_mean import compute_squared_distance
from swarmledger.merge.rules.mean import MeanRule
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, Buffer, SchemaError
from swarmledger.merge.steps import Steps
from swarmledger.merge.validation import check_encoded_update, compute_magnitude_limit


class ExactArithmetic:
    """The operations of a codec on any ChunkLayout, without validation of values."""

    def __init__(self, layout: ChunkLayout, rule: MergeRule) -> None:
        self._layout = layout
        self._rule = rule

    def encode_chunk(self, index: int, chunk: Buffer, base: Buffer) -> Steps[tuple[Buffer, float]]:
        """Return the encoding and the squared distance. The distance is not finite if a value is not."""
        if (element_type := self._find_kernel_type(index, base)) is None:
            squared_distance = compute_squared_distance(self._layout, index, chunk, base)
            return (yield from delta.create_encoding_steps(self._layout, index, chunk, base)), squared_distance
        self._layout.check_chunk_size(index, chunk)
        encoded, squared_distance = yield "encode_delta", (chunk, base, element_type)
        return encoded or chunk, squared_distance

    def sum_inputs(self, index: int, inputs: Sequence[MergeInput], base: Buffer) -> Buffer:
        if (element_type := self._find_mean_type(index, base)) is None:
            decoded = (item._replace(data=decode_delta(self._layout, index, item.data, base)) for item in inputs)
            return self._rule.reduce_group(self._layout, index, decoded, base)
        sums = native.kernels.sum_deltas(self._weigh_inputs(inputs), base, element_type)
        if sums is None:
            raise SchemaError(f"an update's delta of chunk {index} is malformed")
        return sums

    def combine_sums(
        self, index: int, partials: Sequence[Buffer], total_sample_count: int, base: Buffer, keeps_indices: bool = False
    ) -> Buffer:
        merged: Buffer
        element_type = self._find_mean_type(index, base)
        # The rule raises the error for a partial sum of another size.
        if element_type is not None and {*map(len, partials)} == {self._count_sum_bytes(element_type, base)}:
            inputs = tuple((sums, 1, None) for sums in partials)
            merged = native.kernels.round_means(inputs, total_sample_count, base, element_type)
        else:
            merged = self._rule.combine_groups(self._layout, index, partials, total_sample_count, base)
        if keeps_indices:
            merged = bytearray(merged)
            for byte_range in self._layout.find_index_ranges(index):
                merged[byte_range] = memoryview(base)[byte_range]
        return encode_delta(self._layout, index, merged, base)

    def get_merge_parameters(
        self, updates: Sequence[tuple[int, float]], total_sample_count: int
    ) -> MergeParameters | None:
        if not isinstance(rule := self._rule, MeanRule):
            return None
        weights = ((count, rule.compute_scale(distance), compute_magnitude_limit(count)) for count, distance in updates)
        return MergeParameters(tuple(weights), total_sample_count)

    def create_decoding_steps(self, index: int, encoded: Buffer, base: Buffer) -> Steps[Buffer]:
        return delta.create_decoding_steps(self._layout, index, encoded, base)

    def _weigh_inputs(self, inputs: Sequence[MergeInput]) -> native.KernelInputs:
        assert isinstance(self._rule, MeanRule)
        return tuple((item.data, item.sample_count, self._rule.compute_scale(item.distance)) for item in inputs)

    def _find_mean_type(self, index: int, base: Buffer) -> int | None:
        """The kernels of the mean do not record which float64 elements are changed."""
        element_type = self._find_kernel_type(index, base) if isinstance(self._rule, MeanRule) else None
        return None if element_type == native.KERNEL_TYPES.index("F64") else element_type

    def _count_sum_bytes(self, element_type: int, base: Buffer) -> int:
        return len(base) // NUMPY_DTYPES[native.KERNEL_TYPES[element_type]].itemsize * NUMPY_DTYPES["F64"].itemsize

    def _find_kernel_type(self, index: int, base: Buffer) -> int | None:
        """Return the element type if the native module can process the chunk as one float array."""
        self._layout.check_chunk_size(index, base)
        segment, *other_segments = self._layout.get_segments(index)
        if native.is_enabled() and not other_segments and NUMPY_DTYPES[segment.dtype] in FLOAT_DTYPES:
            return native.KERNEL_TYPES.index(segment.dtype)
        return None


class LosslessCodec(ExactArithmetic, Codec):
    """Updates and merged chunks have the format of `encode_delta`."""

    _layout: ModelLayout

    def get_encoding_parameters(self, sample_count: int, member_name: str) -> EncodingParameters:
        return EncodingParameters()

    def create_encoding_steps(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, member_name: str
    ) -> Steps[tuple[Buffer, float]]:
        encoded, squared_distance = yield from self.encode_chunk(index, chunk, base)
        return encoded, check_encoded_update(self._layout, index, chunk, sample_count, squared_distance)

    def estimate_encoded_fraction(self) -> float:
        return estimate_update_size(self._layout, "lossless") / self._layout.data_size
