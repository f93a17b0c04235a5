"""Encodes updates as payloads that can be masked, and turns their unmasked sums into a merged chunk.

A payload has the packed codes of the chunk's matrices, the wide codes of its other tensors, a flag for each matrix run,
and a last lane of 0, which shows whether a sum's masks were removed. A flag is 1 if the site changes a zero of the
base. If no site does, the rounding noise is removed from the run's zeros, so a pruned matrix stays pruned.
The merged chunk has the format of `merged_encoding`, int8 or int2.
"""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge import native
from swarmledger.merge.codecs.quantized import QuantizedCodec, get_exact_layout
from swarmledger.merge.hadamard import MAX_DIFFERENCE
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring import lanes, rotation, vectors
from swarmledger.merge.ring.scale import RingScale, WeightedUpdates
from swarmledger.merge.ring.segments import MatrixRun, VectorRun, get_ring_layout
from swarmledger.merge.ring.summary import Measurement, decode_summaries, encode_summary
from swarmledger.merge.rules import create_rule
from swarmledger.merge.rules.clipped_mean import compute_squared_distance
from swarmledger.merge.rules.mean import MeanRule
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer, SchemaError
from swarmledger.merge.validation import check_encoded_update

# The grid of these is coarser than the rounding of the codes, so a sum of few sites could be solved on it.
_DITHERED_TYPES = frozenset(map(native.KERNEL_TYPES.index, ("BF16", "F16")))
_MATRIX_DITHER_BITS = 32
_VECTOR_DITHER_BITS = 64
# If a run's scaled norm is within this factor of 1, its float32 rotation neither saturates nor underflows.
_MAX_SCALED_NORM = rotation.MAX_SCALED_DIFFERENCE / 2

_KernelInput = tuple[Buffer, Buffer, int]
"""A run's data, base and element type."""


class WrongMaskError(SwarmLedgerError):
    """The masks that were removed from a sum are not those that its sites added."""


class UpdateProfile(NamedTuple):
    """The public fields of an update that the scale depends on."""

    sample_count: int
    distance: float
    amplitudes: bytes


class MeasuredChunk(NamedTuple):
    """`squared_distance` is the chunk's share of the update's. `payload` is None if no scale was given."""

    measurement: Measurement
    squared_distance: float
    payload: bytearray | None


class RingCodec:
    """Immutable and thread-safe. `base` is always chunk `index` of the previous model, and `seed` its entry's hash."""

    def __init__(
        self,
        layout: ModelLayout,
        rule_name: str,
        clip_distance: float | None,
        seed: bytes,
        code_bits: int,
        merged_encoding: str = "int8",
    ) -> None:
        rule = create_rule(rule_name, clip_distance)
        if not isinstance(rule, MeanRule):
            raise SwarmLedgerError(f"merge rule {rule_name} needs each update, but secure aggregation gives their sum")
        self.code_bits = code_bits
        self.merged_encoding = merged_encoding
        self._layout = layout
        self._rule = rule
        self._ring_layout = get_ring_layout(layout)
        self._exact_layout = get_exact_layout(layout)
        self._merged_codec = QuantizedCodec(layout, rule, merged_encoding, seed)
        self._kernels = native.kernels if native.IS_AVAILABLE else rotation
        self._signs = rotation.create_signs(seed, self._ring_layout.max_run_size)

    def measure_chunk(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, scale: RingScale | None = None
    ) -> MeasuredChunk:
        """Validate and measure `chunk`. The same rotation gives its payload at `scale`, for an unclipped update."""
        runs = self._ring_layout.matrix_runs[index]
        exact, exact_base = (self._exact_layout.extract_exact_part(index, data) for data in (chunk, base))
        energies = [self._kernels.measure_run(*_view_run(run, chunk, base)) for run in runs]
        exact_distance = compute_squared_distance(self._exact_layout, index, exact, exact_base) if exact else 0.0
        squared_distance = check_encoded_update(self._layout, index, chunk, sample_count, sum(energies, exact_distance))
        codes = self._allocate_codes(index)
        peaks = []
        for run_index, run in enumerate(runs):
            kernel_input = _dither_run(run, chunk, base)
            if run.element_type in _DITHERED_TYPES:
                energies[run_index] = self._kernels.measure_run(*kernel_input)
            factor = sample_count / scale.steps[run.segment] if scale else None
            peaks.append(self._measure_peak(codes[run.code_range], kernel_input, energies[run_index], factor))
        differences = self._subtract_vectors(index, chunk, base)
        vector_peaks = [float(np.abs(values).max()) for values in differences.values()]
        payload = self._pack_payload(index, chunk, base, codes, differences, sample_count, scale) if scale else None
        return MeasuredChunk(Measurement(energies, peaks, vector_peaks), squared_distance, payload)

    def summarize(self, measurements: Sequence[Measurement]) -> bytes:
        """Return the public summary, given the measurements of all chunks in order."""
        return encode_summary(self._ring_layout, measurements)

    def weigh_updates(self, profiles: Mapping[str, UpdateProfile], groups: Mapping[str, int]) -> WeightedUpdates:
        """`profiles` and `groups` map members' names to their updates and to their groups."""
        weights = np.array([self._compute_weight(item.sample_count, item.distance) for item in profiles.values()])
        summaries = decode_summaries(self._ring_layout, [item.amplitudes for item in profiles.values()])
        return WeightedUpdates(
            self._ring_layout,
            {name: item.sample_count for name, item in profiles.items()},
            np.array([groups[name] for name in profiles], np.intp),
            *(weights[:, None] * figures for figures in summaries),
        )

    def check_scale(self, scale: RingScale) -> None:
        """Raise SchemaError unless `scale` is for this model and this round's code size."""
        actual = (scale.code_bits, len(scale.steps), len(scale.vector_steps))
        expected = (self.code_bits, self._ring_layout.segment_count, self._ring_layout.vector_count)
        if actual != expected:
            raise SchemaError(
                f"the ring scale's code_bits, steps and vector_steps number {actual}, expected {expected}"
            )

    def get_payload_size(self, index: int) -> int:
        return lanes.LANE_BYTES * (self._count_packed_lanes(index) + self._count_wide_lanes(index))

    def encode_update(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, distance: float, scale: RingScale
    ) -> bytearray:
        """Return the unmasked payload. `chunk` must have passed `measure_chunk`, and `scale` `check_scale`."""
        weight = self._compute_weight(sample_count, distance)
        codes = self._allocate_codes(index)
        for run in self._ring_layout.matrix_runs[index]:
            self._encode_run(codes[run.code_range], _dither_run(run, chunk, base), weight / scale.steps[run.segment])
        return self._pack_payload(index, chunk, base, codes, self._subtract_vectors(index, chunk, base), weight, scale)

    def combine_sums(
        self,
        index: int,
        group_sums: Sequence[Buffer],
        update_count: int,
        total_sample_count: int,
        base: Buffer,
        scale: RingScale,
    ) -> Buffer:
        """Return the encoded merged chunk, given the unmasked sum of each non-empty group's payloads, in any order."""
        if sizes := set(map(len, group_sums)) - {self.get_payload_size(index)}:
            raise SchemaError(f"a sum of chunk {index} has {min(sizes)} bytes, expected {self.get_payload_size(index)}")
        lane_count = self._count_packed_lanes(index)
        sums = functools.reduce(np.add, (lanes.unpack_payload(item, lane_count, self.code_bits) for item in group_sums))
        if sums[-1]:
            raise WrongMaskError(f"a sum of chunk {index} is still masked: its last lane is {sums[-1]}, expected 0")
        differences = np.empty(self._ring_layout.count_codes(index))
        runs = self._ring_layout.matrix_runs[index]
        for run, zero_change_count in zip(runs, sums[-1 - len(runs) : -1], strict=True):
            values = sums[run.code_range].astype(np.float32)
            self._kernels.undo_rotation(values.data, self._signs)
            if not zero_change_count:
                values[_find_zeros(run, base)] = 0
            factor = scale.steps[run.segment] / total_sample_count
            np.multiply(values, factor, differences[run.code_range], dtype=np.float64)
        wide_sums = sums[lane_count * lanes.LANE_BITS // self.code_bits :]
        exact = []
        for vector_run in self._ring_layout.vector_runs[index]:
            run_sums = wide_sums[vector_run.lane_range]
            run_base = _view_vector(vector_run, base)
            if vector_run.vector is None:
                merged = vectors.merge_integers(run_sums, run_base, update_count)
            else:
                factor = scale.vector_steps[vector_run.vector] / total_sample_count
                merged = vectors.merge_floats(run_sums, run_base, factor)
            exact.append(merged.tobytes())
        return self._merged_codec.encode_merged(index, b"".join(exact), differences, base)

    def decode_merged(self, index: int, encoded: Buffer, base: Buffer) -> Buffer:
        return self._merged_codec.decode_merged(index, encoded, base)

    def _compute_weight(self, sample_count: int, distance: float) -> float:
        clip_factor = self._rule.compute_scale(distance)
        return sample_count * (1.0 if clip_factor is None else clip_factor)

    def _count_packed_lanes(self, index: int) -> int:
        return lanes.count_packed_lanes(self._ring_layout.count_codes(index), self.code_bits)

    def _count_wide_lanes(self, index: int) -> int:
        return self._ring_layout.count_wide_lanes(index) + len(self._ring_layout.matrix_runs[index]) + 1

    def _allocate_codes(self, index: int) -> NDArray[np.int32]:
        """Return an array for the codes of whole lanes. Only its padding is initialized."""
        codes = np.empty(self._count_packed_lanes(index) * lanes.LANE_BITS // self.code_bits, np.int32)
        codes[self._ring_layout.count_codes(index) :] = 0
        return codes

    def _encode_run(self, codes: NDArray[np.int32], kernel_input: _KernelInput, factor: float) -> float:
        """Fill `codes`, and return their peak before the rounding."""
        limit = lanes.get_max_code_sum(self.code_bits)
        return float(self._kernels.encode_run(codes.data, *kernel_input, factor, self._signs, limit))

    def _measure_peak(
        self, codes: NDArray[np.int32], kernel_input: _KernelInput, energy: float, factor: float | None
    ) -> float:
        """Return the peak of a run's rotated difference. With a `factor`, also fill `codes`."""
        norm = min(math.sqrt(energy), MAX_DIFFERENCE)
        if factor is not None:
            scaled_peak = self._encode_run(codes, kernel_input, factor)
            if 1 / _MAX_SCALED_NORM < norm * factor < _MAX_SCALED_NORM:
                return scaled_peak / factor
        return norm and norm * self._encode_run(np.empty_like(codes), kernel_input, 1 / norm)

    def _subtract_vectors(self, index: int, chunk: Buffer, base: Buffer) -> dict[int, NDArray[np.float64]]:
        """Return the dithered differences of the chunk's float vectors, by vector index."""
        return {
            run.vector: vectors.subtract_with_dither(
                _view_vector(run, chunk), _view_vector(run, base), _VECTOR_DITHER_BITS
            )
            for run in self._ring_layout.vector_runs[index]
            if run.vector is not None
        }

    def _pack_payload(
        self,
        index: int,
        chunk: Buffer,
        base: Buffer,
        codes: NDArray[np.int32],
        vector_differences: Mapping[int, NDArray[np.float64]],
        weight: float,
        scale: RingScale,
    ) -> bytearray:
        wide_codes = np.zeros(self._count_wide_lanes(index), np.int64)
        runs = self._ring_layout.matrix_runs[index]
        wide_codes[-1 - len(runs) : -1] = [_changes_zeros(run, chunk, base) for run in runs]
        for run in self._ring_layout.vector_runs[index]:
            if run.vector is None:
                wide_codes[run.lane_range] = vectors.encode_integers(
                    _view_vector(run, chunk), _view_vector(run, base), is_counter=run.is_counter
                )
            else:
                factor = weight / scale.vector_steps[run.vector]
                wide_codes[run.lane_range] = vectors.encode_floats(vector_differences[run.vector], factor)
        return lanes.pack_payload(codes, wide_codes, self.code_bits)


def _dither_run(run: MatrixRun, chunk: Buffer, base: Buffer) -> _KernelInput:
    """An unchanged run gets no dither, so that it keeps its bits."""
    data, run_base, element_type = _view_run(run, chunk, base)
    if element_type not in _DITHERED_TYPES or bytes(data) == bytes(run_base):
        return data, run_base, element_type
    dtype = NUMPY_DTYPES[native.KERNEL_TYPES[element_type]]
    values = np.frombuffer(data, dtype)
    differences = vectors.subtract_with_dither(values, np.frombuffer(run_base, dtype), _MATRIX_DITHER_BITS)
    return differences.tobytes(), bytes(differences.nbytes), native.KERNEL_TYPES.index("F64")


def _find_zeros(run: MatrixRun, chunk: Buffer) -> NDArray[np.bool]:
    """NumPy compares 16-bit floats slowly, so their sign bit is shifted out instead."""
    values = np.frombuffer(memoryview(chunk)[run.byte_range], NUMPY_DTYPES[native.KERNEL_TYPES[run.element_type]])
    return np.asarray((values.view(np.uint16) << 1 if values.itemsize == 2 else values) == 0)


def _changes_zeros(run: MatrixRun, chunk: Buffer, base: Buffer) -> bool:
    is_zero = _find_zeros(run, base)
    return bool(is_zero.any() and (is_zero > _find_zeros(run, chunk)).any())


def _view_run(run: MatrixRun, chunk: Buffer, base: Buffer) -> _KernelInput:
    return memoryview(chunk)[run.byte_range], memoryview(base)[run.byte_range], run.element_type


def _view_vector(run: VectorRun, chunk: Buffer) -> NDArray[Any]:
    return np.frombuffer(memoryview(chunk)[run.byte_range], run.dtype)
