"""Quantized updates: float matrices, as `is_quantized` defines them, travel as rounded differences from the base.

The other tensors of a chunk are joined into its exact part, which the lossless codec handles. An encoded chunk or a
partial sum is the 4-byte length of the exact part's result, that result, and the result for the quantized runs.

A small step changes few bits of a 16-bit float, so its lossless delta can be shorter than its codes. The encoded chunk
is then _DELTA_MARKER, the 8-byte rounding seed and the whole chunk's delta. The owner quantizes such an update before
it sums it, so the choice never changes the model. It is made on the delta of the chunk's first _DELTA_SAMPLE_BYTES.

The flags of constraints.py may precede any other encoding, after their 4-byte length plus _HAS_FLAGS. Without them, an
update or a partial sum has the default flags, and a merged chunk needs no correction.

A narrow update of an int8 study has fewer bits per code. Each of its chunks with quantized runs starts with
_NARROW_MARKER and one byte with that width, so an owner can add it before the update's header is signed.
"""

import functools
import hashlib
from array import array
from collections.abc import Sequence
from types import ModuleType
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import constraints, delta, native, quantization
from swarmledger.merge.bitmap import convert_deflate_stream
from swarmledger.merge.codecs.interface import Codec, EncodingParameters, MergeParameters
from swarmledger.merge.codecs.lossless import ExactArithmetic
from swarmledger.merge.codecs.sizes import estimate_update_size
from swarmledger.merge.constraints import DEFAULT_FLAGS
from swarmledger.merge.layout import ChunkLayout, ModelLayout, Segment, is_index_tensor
from swarmledger.merge.quantization import CODE_BITS, NARROW_CODE_BITS, CodeInputs, Quantization, is_quantized
from swarmledger.merge.rules import MergeInput
from swarmledger.merge.rules.clipped_mean import compute_squared_distance
from swarmledger.merge.rules.mean import MeanRule
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer, SchemaError
from swarmledger.merge.steps import KernelCall, Steps, run_steps
from swarmledger.merge.validation import check_encoded_update, compute_magnitude_limit

ResultT = TypeVar("ResultT")

_LENGTH_BYTES = 4
_SEED_BYTES = 8
_DELTA_MARKER = b"\xff" * _LENGTH_BYTES
_NARROW_MARKER = b"\xfe" + _DELTA_MARKER[1:]
_HAS_FLAGS = 1 << 31
_DELTA_SAMPLE_BYTES = 16 * 1024
# The whole chunk's delta is computed unless its sample is longer than the codes by this factor.
_DELTA_SAMPLE_MARGIN = 1.1
# Rounding a step up can raise a difference above the magnitude limit, but never to twice that limit.
_MAX_MERGED_DIFFERENCE = 2 * compute_magnitude_limit(1)


class _ChunkParts(NamedTuple):
    runs: bytes
    quantized_count: int
    has_16_bit_runs: bool
    exact_slices: list[slice]
    exact_segments: list[Segment]
    byte_count: int


class _ExactLayout(ChunkLayout):
    """The layout of each chunk's exact part, and the division of the chunk that it comes from."""

    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        self.parts = [_divide_chunk(layout, index) for index in range(layout.chunk_count)]
        self._quantizations: dict[int, list[Quantization | None]] = {}

    def list_quantizations(self, code_bits: int) -> list[Quantization | None]:
        """Return each chunk's quantized runs, if it has any."""
        if code_bits not in self._quantizations:
            runs = [Quantization(parts.runs, code_bits) if parts.runs else None for parts in self.parts]
            self._quantizations[code_bits] = runs
        return self._quantizations[code_bits]

    def get_segments(self, index: int) -> list[Segment]:
        return self.parts[index].exact_segments

    def find_counters(self, index: int) -> list[int]:
        return self._layout.find_counters(index)

    def find_index_ranges(self, index: int) -> list[slice]:
        ranges, offset = [], 0
        for spec, begin, end in self._layout.iterate_tensor_ranges(index):
            if is_index_tensor(spec):
                ranges.append(slice(offset, offset + end - begin))
            offset += 0 if is_quantized(spec) else end - begin
        return ranges

    def extract_exact_part(self, index: int, chunk: Buffer) -> Buffer:
        if not 0 <= index < len(self.parts) or len(chunk) != (parts := self.parts[index]).byte_count:
            self._layout.check_chunk_size(index, chunk)
        if not parts.exact_slices:
            return b""
        return b"".join([memoryview(chunk)[part] for part in parts.exact_slices]) if parts.runs else chunk


# A codec lasts for one round, and a layout for the study. A process may run many studies.
CACHED_LAYOUT_COUNT = 64
get_exact_layout = functools.lru_cache(maxsize=CACHED_LAYOUT_COUNT)(_ExactLayout)


def subtract_vector_distance(layout: ModelLayout, index: int, chunk: Buffer, base: Buffer, total: float) -> float:
    """Return the part of a chunk's `total` squared distance that is due to its matrices."""
    exact_layout = get_exact_layout(layout)
    parts = exact_layout.parts[index]
    if not (parts.runs and parts.exact_slices):
        return total if parts.runs else 0.0
    exact, exact_base = (exact_layout.extract_exact_part(index, data) for data in (chunk, base))
    remainder = total - compute_squared_distance(exact_layout, index, exact, exact_base)
    if remainder > 1e-6 * total:
        return remainder
    # The subtraction cannot tell a small change of the matrices from none, which the contribution rule must.
    matrices = bytearray(chunk)
    for part in parts.exact_slices:
        matrices[part] = memoryview(base)[part]
    return compute_squared_distance(layout, index, matrices, base)


class QuantizedCodec(Codec):
    """Encoded bytes may depend on the native module. Decoded values never do."""

    def __init__(
        self, layout: ModelLayout, rule: MeanRule, compression: str, seed: bytes, narrow_code_bits: int = 0
    ) -> None:
        self._layout = layout
        self._rule = rule
        self._compression = compression
        self._narrow_code_bits = narrow_code_bits
        self._derive_seed = functools.cache(functools.partial(_derive_seed, seed))
        self._exact_layout = get_exact_layout(layout)
        self._quantizations = self._exact_layout.list_quantizations(CODE_BITS[compression])
        self._exact_codec = ExactArithmetic(self._exact_layout, rule)

    @property
    def _kernels(self) -> ModuleType:
        return native.kernels if native.is_enabled() else quantization

    @property
    def _flag_kernels(self) -> ModuleType:
        return native.kernels if native.is_enabled() else constraints

    def get_encoding_parameters(self, sample_count: int, member_name: str) -> EncodingParameters:
        code_bits = self._narrow_code_bits or CODE_BITS[self._compression]
        prefix = _NARROW_MARKER + bytes([code_bits]) if self._narrow_code_bits else b""
        limit = compute_magnitude_limit(sample_count)
        return EncodingParameters(code_bits, prefix, DEFAULT_FLAGS, limit, self._derive_seed(member_name))

    def create_encoding_steps(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, member_name: str
    ) -> Steps[tuple[Buffer, float]]:
        runs, exact_base = self._split_chunk(index, base)
        exact, codes, flags = self._exact_layout.extract_exact_part(index, chunk), b"", DEFAULT_FLAGS
        has_16_bit_runs, samples = self._exact_layout.parts[index].has_16_bit_runs, []
        exact_distance = quantized_distance = 0.0
        if exact_base:
            exact, exact_distance = yield from self._exact_codec.encode_chunk(index, exact, exact_base)
        seed = self._derive_seed(member_name)
        prefix = b""
        if runs and self._narrow_code_bits:
            runs = runs._replace(code_bits=self._narrow_code_bits)
            prefix = _NARROW_MARKER + bytes([runs.code_bits])
        if runs:
            sample_calls = self._list_delta_sample_calls(index, chunk, base) if has_16_bit_runs else []
            results = yield from _encode_runs(runs, chunk, base, sample_count, seed, sample_calls)
            (codes, quantized_distance), flags, *samples = results
        distance = check_encoded_update(self._layout, index, chunk, sample_count, exact_distance + quantized_distance)
        encoded = _join_parts(exact, codes, None if flags == DEFAULT_FLAGS else flags)
        if has_16_bit_runs:
            encoded = yield from self._replace_by_shorter_delta(index, encoded, chunk, base, seed, samples)
        return prefix + encoded, distance

    def sum_inputs(self, index: int, inputs: Sequence[MergeInput], base: Buffer) -> Buffer:
        runs, exact_base = self._split_chunk(index, base)
        if not runs:
            exact_inputs = [item._replace(data=self._split_result(index, item.data)[0]) for item in inputs]
            return _join_parts(self._exact_codec.sum_inputs(index, exact_inputs, exact_base), b"")
        exact_inputs, quantized_inputs, flag_inputs = run_steps(self._split_updates(index, inputs, runs, base))
        flags, _ = _check_flags(self._flag_kernels.intersect_flags(runs, flag_inputs, base))
        sums = self._kernels.sum_codes(runs, quantized_inputs, base)
        if sums is None:
            raise SchemaError(f"an update's codes for chunk {index} are malformed")
        exact_sums = self._exact_codec.sum_inputs(index, exact_inputs, exact_base) if exact_base else b""
        return _join_parts(exact_sums, sums, None if flags == DEFAULT_FLAGS else flags)

    def combine_sums(
        self, index: int, partials: Sequence[Buffer], total_sample_count: int, base: Buffer, keeps_indices: bool = False
    ) -> Buffer:
        runs, exact = self._split_chunk(index, base)
        group_flags, group_sums = zip(*map(_split_flags, partials), strict=True)
        exact_sums, quantized_sums = zip(*(self._split_result(index, sums) for sums in group_sums), strict=True)
        if exact:
            exact = self._exact_codec.combine_sums(index, exact_sums, total_sample_count, exact, keeps_indices)
        if not runs:
            return _join_parts(exact, b"")
        expected_size = self._exact_layout.parts[index].quantized_count * NUMPY_DTYPES["F64"].itemsize
        for sums in quantized_sums:
            if len(sums) != expected_size:
                raise SchemaError(f"a sum of chunk {index} has {len(sums)} bytes, expected {expected_size}")
        sum_inputs = tuple((sums, 1, None) for sums in quantized_sums)
        differences = self._kernels.average_sums(sum_inputs, total_sample_count, _MAX_MERGED_DIFFERENCE)
        if differences is None:
            raise SchemaError(f"the sums of chunk {index} are not finite or exceed the magnitude limit")
        flag_inputs = tuple((DEFAULT_FLAGS if flags is None else flags, 1, None) for flags in group_flags)
        flags, has_flags = _check_flags(self._flag_kernels.intersect_flags(runs, flag_inputs, base))
        codes = self._kernels.quantize_differences(runs, differences, base, self._derive_seed(""))
        if not has_flags and not self._exact_layout.parts[index].has_16_bit_runs:
            return _join_parts(exact, codes)
        return run_steps(self._join_merged(index, exact, codes, flags if has_flags else None, base))[0]

    def get_merge_parameters(
        self, updates: Sequence[tuple[int, float]], total_sample_count: int
    ) -> MergeParameters | None:
        exact = self._exact_codec.get_merge_parameters(updates, total_sample_count)
        fields = CODE_BITS[self._compression], DEFAULT_FLAGS, _MAX_MERGED_DIFFERENCE, self._derive_seed("")
        return exact and MergeParameters(exact.weights, total_sample_count, *fields)

    def get_merged_quantization(self, index: int) -> tuple[Quantization, int]:
        """Return the runs, which may be none, and the seed for the `quantize_differences` of a merged chunk."""
        return self._quantizations[index] or Quantization(b"", CODE_BITS[self._compression]), self._derive_seed("")

    def encode_merged(
        self,
        index: int,
        exact: Buffer,
        codes: bytes,
        non_negative_runs: list[bool],
        is_unchanged: NDArray[np.bool],
        base: Buffer,
    ) -> Steps[tuple[Buffer, Buffer]]:
        """Return the steps from `codes` to the encoded and the merged chunk. Only int2 reads `is_unchanged`."""
        runs, exact_base = self._split_chunk(index, base)
        if exact_base:
            exact = delta.encode_delta(self._exact_layout, index, exact, exact_base)
        if not runs:
            return self._join_merged(index, exact, b"", None, base)
        flags = constraints.encode_run_flags(runs, non_negative_runs, is_unchanged, base)
        return self._join_merged(index, exact, codes, flags, base)

    def create_decoding_steps(self, index: int, encoded: Buffer, base: Buffer) -> Steps[Buffer]:
        runs, exact_base = self._split_chunk(index, base)
        if runs and _is_delta(encoded):
            return (yield from self._decode_as_delta(index, encoded, base))[0]
        encoded_flags, encoded = _split_flags(encoded) if runs else (None, encoded)
        exact, codes = self._split_result(index, encoded)
        if exact_base:
            exact = yield from self._exact_codec.create_decoding_steps(index, exact, exact_base)
        if not runs:
            return exact
        flag_arguments = () if encoded_flags is None else (convert_deflate_stream(encoded_flags, len(base)),)
        chunk: Buffer | None
        if native.is_enabled():
            chunk = yield "apply_codes", (runs, codes, base, exact, *flag_arguments)
        elif (chunk := quantization.apply_codes(runs, codes, base, exact)) and flag_arguments:
            chunk = constraints.apply_flags(runs, *flag_arguments, base, chunk)
        if chunk is None:
            raise SchemaError(f"the merged codes or the flags of a chunk are malformed, at the index {index}")
        return chunk

    def estimate_encoded_fraction(self) -> float:
        return estimate_update_size(self._layout, self._compression) / self._layout.data_size

    def _split_updates(
        self, index: int, inputs: Sequence[MergeInput], runs: Quantization, base: Buffer
    ) -> Steps[tuple[list[MergeInput], CodeInputs, native.KernelInputs]]:
        """Return the exact parts, the codes and the flags of the updates' encoded chunks."""
        exact_inputs, quantized_inputs, flag_inputs = [], [], []
        for data, sample_count, distance in inputs:
            update_runs, marker = runs, bytes(data[:_LENGTH_BYTES])
            if marker == _NARROW_MARKER:
                update_runs, data = _split_code_bits(runs, data)
                marker = bytes(data[:_LENGTH_BYTES])
            if marker == _DELTA_MARKER:
                chunk, seed = yield from self._decode_as_delta(index, data, base)
                exact = self._split_chunk(index, chunk)[1]
                (codes, _), flags = yield from _encode_runs(update_runs, chunk, base, sample_count, seed)
            else:
                flags, data = _split_flags(data)
                exact, codes = self._split_result(index, data)
            scale = self._rule.compute_scale(distance)
            if exact:
                exact_inputs.append(MergeInput(exact, sample_count, distance))
            quantized_inputs.append((codes, sample_count, scale, update_runs.code_bits))
            flag_inputs.append((DEFAULT_FLAGS if flags is None else flags, sample_count, scale))
        return exact_inputs, tuple(quantized_inputs), tuple(flag_inputs)

    def _join_merged(
        self, index: int, exact: Buffer, codes: bytes, flags: bytes | None, base: Buffer
    ) -> Steps[tuple[Buffer, Buffer]]:
        encoded = _join_parts(exact, codes)
        chunk = yield from self.create_decoding_steps(index, encoded, base)
        if flags is not None:
            corrected = _check_flags((yield from _apply_flags(self._split_chunk(index, base)[0], flags, base, chunk)))
            if corrected != chunk:
                encoded, chunk = _join_parts(exact, codes, flags), corrected
        if self._exact_layout.parts[index].has_16_bit_runs:
            encoded = yield from self._replace_by_shorter_delta(index, encoded, chunk, base)
        return encoded, chunk

    def _replace_by_shorter_delta(
        self, index: int, encoded: bytes, chunk: Buffer, base: Buffer, seed: int = 0, samples: Sequence[Any] = ()
    ) -> Steps[bytes]:
        """`samples` has the results of `_list_delta_sample_calls`, if the caller has made them."""
        if not samples and (calls := self._list_delta_sample_calls(index, chunk, base)):
            samples = yield calls
        for sample, _ in samples:
            sample_size = len(sample) or _DELTA_SAMPLE_BYTES
            if sample_size * len(base) > _DELTA_SAMPLE_MARGIN * len(encoded) * _DELTA_SAMPLE_BYTES:
                return encoded
        data = yield from delta.create_encoding_steps(self._layout, index, chunk, base)
        return min(encoded, _DELTA_MARKER + seed.to_bytes(_SEED_BYTES, "little") + data, key=len)

    def _list_delta_sample_calls(self, index: int, chunk: Buffer, base: Buffer) -> list[KernelCall]:
        if len(base) < 4 * _DELTA_SAMPLE_BYTES or not native.IS_AVAILABLE:
            return []
        return [delta.create_prefix_call(self._layout, index, chunk, base, _DELTA_SAMPLE_BYTES)]

    def _decode_as_delta(self, index: int, encoded: Buffer, base: Buffer) -> Steps[tuple[Buffer, int]]:
        """Return the chunk and the seed."""
        view = memoryview(encoded)[len(_DELTA_MARKER) :]
        chunk = yield from delta.create_decoding_steps(self._layout, index, view[_SEED_BYTES:], base)
        return chunk, int.from_bytes(view[:_SEED_BYTES], "little")

    def _split_chunk(self, index: int, chunk: Buffer) -> tuple[Quantization | None, Buffer]:
        """Return the chunk's quantized runs, if it has any, and its exact part."""
        exact = self._exact_layout.extract_exact_part(index, chunk)
        return self._quantizations[index], exact

    def _split_result(self, index: int, data: Buffer) -> tuple[Buffer, Buffer]:
        """The inverse of `_join_parts`. A part is present exactly if the chunk has such tensors."""
        parts, view = self._exact_layout.parts[index], memoryview(data)
        end = _LENGTH_BYTES + int.from_bytes(view[:_LENGTH_BYTES], "little")
        exact, quantized = view[_LENGTH_BYTES:end], view[end:]
        if end > len(view) or (not exact) != (not parts.exact_slices) or (not quantized) != (not parts.runs):
            raise SchemaError(f"the encoding of chunk {index}, of {len(view)} bytes, is malformed")
        return exact, quantized


def _encode_runs(
    runs: Quantization, chunk: Buffer, base: Buffer, sample_count: int, seed: int, calls: Sequence[KernelCall] = ()
) -> Steps[Any]:
    """Return the results of `quantize_update`, of `encode_flags` and of the further `calls`."""
    arguments = runs, chunk, base, compute_magnitude_limit(sample_count), seed
    if native.is_enabled():
        return (yield [("quantize_update", arguments), ("encode_flags", arguments[:3]), *calls])
    results = (yield [*calls]) if calls else []
    return quantization.quantize_update(*arguments), constraints.encode_flags(*arguments[:3]), *results


def _apply_flags(*arguments: Any) -> Steps[Buffer | None]:
    chunk: Buffer | None = (
        (yield "apply_flags", arguments) if native.is_enabled() else constraints.apply_flags(*arguments)
    )
    return chunk


def _check_flags(result: ResultT | None) -> ResultT:
    if result is None:
        raise SchemaError("the flags of a chunk are malformed")
    return result


def _derive_seed(round_seed: bytes, member_name: str) -> int:
    return int.from_bytes(hashlib.sha256(round_seed + member_name.encode()).digest()[:_SEED_BYTES], "little")


def _is_delta(encoded: Buffer) -> bool:
    return encoded[:_LENGTH_BYTES] == _DELTA_MARKER


def _split_code_bits(runs: Quantization, data: Buffer) -> tuple[Quantization, Buffer]:
    """Return `runs` with the width of the narrow update's chunk `data`, and the rest of `data`."""
    view = memoryview(data)[_LENGTH_BYTES:]
    code_bits = int.from_bytes(view[:1], "little")
    if runs.code_bits != CODE_BITS["int8"] or code_bits not in NARROW_CODE_BITS:
        raise SchemaError(f"an update's chunk has {code_bits} bits per code in an int{runs.code_bits} study")
    return runs._replace(code_bits=code_bits), view[1:]


def _split_flags(data: Buffer) -> tuple[Buffer | None, Buffer]:
    """Return the flags, if any, and the rest. A length beyond the end leaves an empty encoding, which is malformed."""
    end = _LENGTH_BYTES + int.from_bytes(data[:_LENGTH_BYTES], "little") - _HAS_FLAGS
    return (None, data) if end < _LENGTH_BYTES else ((view := memoryview(data))[_LENGTH_BYTES:end], view[end:])


def _join_parts(exact: Buffer, quantized: Buffer, flags: bytes | None = None) -> bytes:
    prefix = [] if flags is None else [(_HAS_FLAGS + len(flags)).to_bytes(_LENGTH_BYTES, "little"), flags]
    return b"".join([*prefix, len(exact).to_bytes(_LENGTH_BYTES, "little"), exact, quantized])


def _divide_chunk(layout: ModelLayout, index: int) -> _ChunkParts:
    chunk_offset, chunk_bytes = layout.get_chunk_range(index)
    runs, exact_slices, exact_sizes = array("q"), list[slice](), dict[str, int]()
    for spec, begin, end in layout.iterate_tensor_ranges(index):
        if is_quantized(spec):
            item_size, element_type = NUMPY_DTYPES[spec.dtype].itemsize, native.KERNEL_TYPES.index(spec.dtype)
            runs.extend((element_type, begin, (end - begin) // item_size, (chunk_offset + begin) // item_size))
            continue
        exact_sizes[spec.dtype] = exact_sizes.get(spec.dtype, 0) + end - begin
        is_adjacent = exact_slices and exact_slices[-1].stop == begin
        exact_slices.append(slice(exact_slices.pop().start if is_adjacent else begin, end))
    segments, offset = [], 0
    for dtype, byte_count in exact_sizes.items():
        segments.append(Segment(dtype, offset, byte_count))
        offset += byte_count
    has_16_bit_runs = any(native.KERNEL_TYPES[element_type] in ("BF16", "F16") for element_type in runs[::4])
    return _ChunkParts(runs.tobytes(), sum(runs[2::4]), has_16_bit_runs, exact_slices, segments, chunk_bytes)
