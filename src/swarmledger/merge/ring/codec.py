"""Encodes updates as payloads that can be masked, and turns their unmasked sums into a merged chunk.

A payload has the packed codes of the chunk's matrices, the wide codes of its other tensors, the row flags (rows.py), a
flag for each matrix run, and a last lane of 0, which shows whether a sum's masks were removed.
A run's flag is 1 if the site changes a zero of the base. If no site does, the rounding noise is removed from the run's
zeros, so a pruned matrix stays pruned.
A flag has _NON_NEGATIVE_UNIT added if the site's run has no negative value. If all do, the merged run has none.
The merged chunk has the format of `merged_encoding`, int8 or int2.
"""

import functools
import logging
import math
from collections.abc import Iterable, Mapping, Sequence
from types import ModuleType
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge import native
from swarmledger.merge.codecs.quantized import QuantizedCodec, get_exact_layout
from swarmledger.merge.hadamard import MAX_DIFFERENCE
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.ring import lanes, rotation, rows, vectors
from swarmledger.merge.ring.rotation import RunComparison, RunDecoding, RunEncoding, RunFigures, RunInput
from swarmledger.merge.ring.scale import RingScale, WeightedUpdates, create_decay_mask
from swarmledger.merge.ring.segments import MatrixRun, VectorRun, get_ring_layout
from swarmledger.merge.ring.summary import Measurement, decode_summaries, encode_summary
from swarmledger.merge.rules import create_rule
from swarmledger.merge.rules.clipped_mean import compute_squared_distance
from swarmledger.merge.rules.mean import MeanRule
from swarmledger.merge.schema import Buffer, SchemaError, describe_tensor
from swarmledger.merge.validation import check_encoded_update

# The grid of these is coarser than the rounding of the codes, so a sum of few sites could be solved on it.
_DITHERED_TYPES = frozenset(map(native.KERNEL_TYPES.index, ("BF16", "F16")))
# No dither exceeds this fraction of its value, or else it is below any change of the run.
_MAX_RELATIVE_DITHER = 2.0**-8
_NON_NEGATIVE_UNIT = 2**16
# If a run's scaled norm is within this factor of 1, its float32 rotation neither saturates nor underflows.
_MAX_SCALED_NORM = rotation.MAX_SCALED_DIFFERENCE / 2

ValueT = TypeVar("ValueT")

logger = logging.getLogger(__name__)


class WrongMaskError(SwarmLedgerError):
    """The masks that were removed from a sum are not those that its sites added."""


class UpdateProfile(NamedTuple):
    """The public fields of an update that the scale depends on."""

    sample_count: int
    distance: float
    amplitudes: bytes
    decayed_matrices: tuple[int, ...] = ()


class LaneSecrets(NamedTuple):
    """What hides one site's row flags (rows.py) and index tensors (vectors.py) in an unmasked sum.

    `index_masks` is None for a site outside the scale's `index_sites`, which sends 0 for the index tensors.
    """

    flag_seed: bytes
    index_masks: Sequence[tuple[bytes, bool]] | None


_NO_SECRETS = LaneSecrets(b"", ())


class MeasuredChunk(NamedTuple):
    """`squared_distance` is the chunk's share of the update's. `payload` is None if no scale was given."""

    measurement: Measurement
    squared_distance: float
    payload: bytearray | None


class _PreparedRun(NamedTuple):
    """A site's values of `run`, whose chunk is at `chunk_index`. `digest` is the `hash_chunk` of these values."""

    chunk_index: int
    run: MatrixRun
    values: RunInput
    figures: RunFigures
    is_row_changed: NDArray[np.bool]
    digest: bytes

    @property
    def noise_key(self) -> bytes:
        """An unchanged run gets no dither, so that it keeps its bits."""
        return self.digest if self.run.element_type in _DITHERED_TYPES and self.figures.energy else b""

    def bound_norm(self) -> float:
        """Return about the largest L2 norm that the dithered difference can have."""
        max_dither = _MAX_RELATIVE_DITHER * self.figures.max_magnitude if self.noise_key else 0.0
        count = self.run.code_range.stop - self.run.code_range.start
        return min(math.sqrt(self.figures.energy) + max_dither * math.sqrt(count), MAX_DIFFERENCE)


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
        has_row_flags: bool = True,
    ) -> None:
        rule = create_rule(rule_name, clip_distance)
        if not isinstance(rule, MeanRule):
            raise SwarmLedgerError(f"merge rule {rule_name} needs each update, but secure aggregation gives their sum")
        self.code_bits = code_bits
        self.merged_encoding = merged_encoding
        self._has_row_flags = has_row_flags
        self._layout = layout
        self._rule = rule
        self._ring_layout = get_ring_layout(layout)
        self._exact_layout = get_exact_layout(layout)
        self._merged_codec = QuantizedCodec(layout, rule, merged_encoding, seed)
        self._signs = rotation.create_signs(seed, self._ring_layout.max_run_size)

    @property
    def _kernels(self) -> ModuleType:
        return native.kernels if native.is_enabled() else rotation

    def measure_chunks(
        self,
        chunks: Mapping[int, Buffer],
        base_chunks: Mapping[int, Buffer],
        sample_count: int,
        scale: RingScale | None = None,
        distance: float = 0.0,
        secrets: LaneSecrets = _NO_SECRETS,
    ) -> dict[int, MeasuredChunk]:
        """Validate and measure `chunks`, by their indices. Each step is one native call for all of them.

        The same rotation gives their unmasked payloads at `scale`, which must have passed `check_scale`, for an update
        at `distance` from the base model. A payload that leaves the site needs `secrets`.
        """
        runs = self._prepare_runs(chunks, base_chunks)
        chunk_energies = self._group_by_chunk(chunks, (item.figures.energy for item in runs))
        squared_distances = {
            index: self._validate_chunk(index, chunks[index], base_chunks[index], sample_count, sum(run_energies))
            for index, run_energies in chunk_energies.items()
        }
        weight = self._compute_weight(sample_count, distance)
        codes = {index: self._allocate_codes(index) for index in chunks}
        factors = [weight / scale.steps[item.run.segment] for item in runs] if scale else None
        peaks = self._measure_peaks([codes[item.chunk_index][item.run.code_range] for item in runs], runs, factors)
        wide_codes = self._encode_flags(chunks, runs, secrets.flag_seed, weight != sample_count) if scale else {}
        measurements = {}
        all_codes = {}
        for index, chunk_peaks in self._group_by_chunk(chunks, peaks).items():
            pair = chunks[index], base_chunks[index]
            differences = self._subtract_vectors(index, *pair)
            vector_peaks = self._measure_vector_peaks(index, *pair, differences)
            roundings = [
                vectors.measure_rounding(*(_view_vector(run, data) for data in pair))
                for run in self._ring_layout.vector_runs[index]
                if run.vector is not None
            ]
            measurements[index] = Measurement(chunk_energies[index], chunk_peaks, vector_peaks, roundings)
            if scale:
                self._encode_vectors(wide_codes[index], index, *pair, differences, weight, scale, secrets)
                self._clear_withheld_codes(index, codes[index], wide_codes[index], scale)
                all_codes[index] = codes[index], wide_codes[index]
        payloads = dict(zip(all_codes, lanes.pack_payloads([*all_codes.values()], self.code_bits), strict=True))
        return {i: MeasuredChunk(measurements[i], squared_distances[i], payloads.get(i)) for i in chunks}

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
            create_decay_mask(self._ring_layout, [item.decayed_matrices for item in profiles.values()]),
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
        if scale.format_version >= 4 and scale.has_row_flags != self._has_row_flags:
            raise SchemaError(f"the ring scale's has_row_flags is {scale.has_row_flags}, expected the opposite")

    @functools.cached_property
    def payload_bytes(self) -> int:
        """The size of a masked update."""
        return sum(map(self.get_payload_size, range(self._layout.chunk_count)))

    def get_payload_size(self, index: int) -> int:
        return lanes.LANE_BYTES * (self._count_packed_lanes(index) + self._count_wide_lanes(index))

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
        non_negative_counts, zero_change_counts = np.divmod(sums[-1 - len(runs) : -1], _NON_NEGATIVE_UNIT)
        wide_sums = sums[lane_count * lanes.LANE_BITS // self.code_bits :]
        row_flags = self._view_row_flags(index, wide_sums)
        is_unchanged = np.zeros(len(differences), bool)
        non_negative_runs = (non_negative_counts == update_count).tolist()
        decodings = []
        for run, zero_change_count, is_non_negative in zip(runs, zero_change_counts, non_negative_runs, strict=True):
            if self._has_row_flags:
                rows.mark_unchanged_elements(is_unchanged[run.code_range], run, row_flags[run.row_range])
            decodings.append(
                RunDecoding(
                    differences[run.code_range].data,
                    is_unchanged[run.code_range].data,
                    sums[run.code_range].data,
                    memoryview(base)[run.byte_range],
                    run.element_type,
                    scale.steps[run.segment] / total_sample_count,
                    self._signs,
                    keeps_zeros=not zero_change_count,
                    removes_dither=scale.format_version >= 4,
                    is_non_negative=is_non_negative,
                )
            )
        self._kernels.decode_runs(tuple(decodings))
        exact = []
        for vector_run in self._ring_layout.vector_runs[index]:
            run_sums = wide_sums[vector_run.lane_range]
            run_base = _view_vector(vector_run, base)
            if vector_run.is_index and scale.index_sites:
                merged = _merge_index_run(vector_run, run_sums, run_base, len(scale.index_sites), update_count)
            elif vector_run.vector is None:
                merged = vectors.merge_integers(run_sums, run_base, update_count)
            else:
                factor = scale.vector_steps[vector_run.vector] / total_sample_count
                merged = vectors.merge_floats(
                    run_sums, run_base, factor, update_count if scale.format_version >= 4 else None
                )
            exact.append(merged.tobytes())
        return self._merged_codec.encode_merged(
            index, b"".join(exact), differences, non_negative_runs, is_unchanged, base
        )

    def decode_merged(self, index: int, encoded: Buffer, base: Buffer) -> Buffer:
        return self._merged_codec.decode_merged(index, encoded, base)

    def _compute_weight(self, sample_count: int, distance: float) -> float:
        clip_factor = self._rule.compute_scale(distance)
        return sample_count * (1.0 if clip_factor is None else clip_factor)

    def _count_packed_lanes(self, index: int) -> int:
        return lanes.count_packed_lanes(self._ring_layout.count_codes(index), self.code_bits)

    def _count_wide_lanes(self, index: int) -> int:
        row_count = self._ring_layout.count_rows(index) if self._has_row_flags else 0
        return self._ring_layout.count_wide_lanes(index) + row_count + len(self._ring_layout.matrix_runs[index]) + 1

    def _view_row_flags(self, index: int, wide_codes: NDArray[np.int64]) -> NDArray[np.int64]:
        """The view is empty if the round has none."""
        return wide_codes[self._ring_layout.count_wide_lanes(index) : -1 - len(self._ring_layout.matrix_runs[index])]

    def _allocate_codes(self, index: int) -> NDArray[np.int32]:
        """Return an array for the codes of whole lanes. Only its padding is initialized."""
        codes = np.empty(self._count_packed_lanes(index) * lanes.LANE_BITS // self.code_bits, np.int32)
        codes[self._ring_layout.count_codes(index) :] = 0
        return codes

    def _group_by_chunk(self, indices: Iterable[int], run_values: Iterable[ValueT]) -> dict[int, list[ValueT]]:
        """`run_values` has an item for each matrix run of the chunks at `indices`, in that order."""
        iterator = iter(run_values)
        return {index: [next(iterator) for _ in self._ring_layout.matrix_runs[index]] for index in indices}

    def _validate_chunk(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, matrix_energy: float
    ) -> float:
        """Return the chunk's squared distance, given that of its matrices."""
        exact, exact_base = (self._exact_layout.extract_exact_part(index, data) for data in (chunk, base))
        exact_distance = compute_squared_distance(self._exact_layout, index, exact, exact_base) if exact else 0.0
        return check_encoded_update(self._layout, index, chunk, sample_count, matrix_energy + exact_distance)

    def _prepare_runs(self, chunks: Mapping[int, Buffer], base_chunks: Mapping[int, Buffer]) -> list[_PreparedRun]:
        runs = [(index, run) for index in chunks for run in self._ring_layout.matrix_runs[index]]
        inputs = [_view_run(run, chunks[index], base_chunks[index]) for index, run in runs]
        row_flags = [np.empty(run.row_range.stop - run.row_range.start, bool) for _, run in runs]
        comparisons = tuple(
            RunComparison(flags.data, *values, run.row_size, run.first_column)
            for (_, run), values, flags in zip(runs, inputs, row_flags, strict=True)
        )
        results = map(RunFigures._make, self._kernels.compare_runs(comparisons))
        digests = hash_chunks([values.data for values in inputs])
        return [
            _PreparedRun(index, run, values, figures, flags, digest)
            for (index, run), values, figures, flags, digest in zip(
                runs, inputs, results, row_flags, digests, strict=True
            )
        ]

    def _encode_runs(self, runs: Iterable[tuple[NDArray[np.int32], _PreparedRun, float]]) -> list[float]:
        """Fill the codes of each (codes, run, factor), and return their peaks before the rounding."""
        limit = lanes.get_max_code_sum(self.code_bits)
        jobs = tuple(
            RunEncoding(codes.data, *run.values, factor, self._signs, limit, run.noise_key)
            for codes, run, factor in runs
        )
        return list(self._kernels.encode_runs(jobs)) if jobs else []

    def _measure_peaks(
        self, codes: Sequence[NDArray[np.int32]], inputs: Sequence[_PreparedRun], factors: Sequence[float] | None
    ) -> list[float]:
        """Return the peak of each run's rotated difference. With `factors`, also fill `codes`."""
        norms = [item.bound_norm() for item in inputs]
        peaks = {number: 0.0 for number, norm in enumerate(norms) if not norm}
        if factors is not None:
            for number, scaled_peak in enumerate(self._encode_runs(zip(codes, inputs, factors, strict=True))):
                if 1 / _MAX_SCALED_NORM < norms[number] * factors[number] < _MAX_SCALED_NORM:
                    peaks[number] = scaled_peak / factors[number]
        numbers = [number for number in range(len(norms)) if number not in peaks]
        unit_runs = ((np.empty_like(codes[number]), inputs[number], 1 / norms[number]) for number in numbers)
        for number, unit_peak in zip(numbers, self._encode_runs(unit_runs), strict=True):
            peaks[number] = norms[number] * unit_peak
        return [peaks[number] for number in range(len(norms))]

    def _clear_withheld_codes(
        self, index: int, codes: NDArray[np.int32], wide_codes: NDArray[np.int64], scale: RingScale
    ) -> None:
        matrix_runs = self._ring_layout.matrix_runs[index]
        for flag_index, run in enumerate(matrix_runs, -1 - len(matrix_runs)):
            if run.name in scale.withheld_tensors:
                codes[run.code_range] = wide_codes[flag_index] = 0
                self._view_row_flags(index, wide_codes)[run.row_range] = 0
        for vector_run in self._ring_layout.vector_runs[index]:
            if vector_run.name in scale.withheld_tensors:
                wide_codes[vector_run.lane_range] = 0

    def _subtract_vectors(self, index: int, chunk: Buffer, base: Buffer) -> dict[int, NDArray[np.float64]]:
        """Return the dithered differences of the chunk's float vectors, by vector index."""
        differences = {}
        for run in self._ring_layout.vector_runs[index]:
            if run.vector is not None:
                values = _view_vector(run, chunk)
                noise = vectors.create_vector_noise(values)
                differences[run.vector] = vectors.subtract_with_dither(values, _view_vector(run, base), noise)
        return differences

    def _measure_vector_peaks(
        self, index: int, chunk: Buffer, base: Buffer, differences: Mapping[int, NDArray[np.float64]]
    ) -> list[float]:
        """An unchanged run has the peak 0, so that the exposure rule can count the sites. Its dither may be clamped."""
        return [
            float(np.abs(differences[run.vector]).max())
            if np.any(_view_vector(run, chunk) != _view_vector(run, base))
            else 0.0
            for run in self._ring_layout.vector_runs[index]
            if run.vector is not None
        ]

    def _encode_flags(
        self, indices: Iterable[int], runs: Sequence[_PreparedRun], flag_seed: bytes, is_clipped: bool
    ) -> dict[int, NDArray[np.int64]]:
        """Return the wide codes of each chunk, with only its flags. A clipped update includes a part of the base."""
        wide_codes = {}
        for index, chunk_runs in self._group_by_chunk(indices, runs).items():
            wide_codes[index] = np.zeros(self._count_wide_lanes(index), np.int64)
            row_flags = self._view_row_flags(index, wide_codes[index])
            for flag_index, (_, run, _, figures, is_row_changed, digest) in enumerate(chunk_runs, -1 - len(chunk_runs)):
                has_negative = figures.has_negative or (is_clipped and figures.has_negative_base)
                wide_codes[index][flag_index] = figures.changes_zeros + (0 if has_negative else _NON_NEGATIVE_UNIT)
                if self._has_row_flags:
                    row_flags[run.row_range] = rows.encode_row_flags(is_row_changed, digest, flag_seed)
        return wide_codes

    def _encode_vectors(
        self,
        wide_codes: NDArray[np.int64],
        index: int,
        chunk: Buffer,
        base: Buffer,
        vector_differences: Mapping[int, NDArray[np.float64]],
        weight: float,
        scale: RingScale,
        secrets: LaneSecrets,
    ) -> None:
        for run in self._ring_layout.vector_runs[index]:
            if run.is_index:
                if secrets.index_masks is None:
                    continue
                wide_codes[run.lane_range] = vectors.compute_index_codes(secrets.index_masks, index, run.lane_range)
            if run.vector is None:
                wide_codes[run.lane_range] += vectors.encode_integers(
                    _view_vector(run, chunk), _view_vector(run, base), is_counter=run.is_counter
                )
            else:
                factor = weight / scale.vector_steps[run.vector]
                wide_codes[run.lane_range] = vectors.encode_floats(vector_differences[run.vector], factor)


def _merge_index_run(
    run: VectorRun, sums: NDArray[np.int64], base: NDArray[Any], site_count: int, update_count: int
) -> NDArray[Any]:
    if vectors.has_index_conflict(int(sums[0]), site_count):
        logger.warning("%s is not merged: the sites changed the index tensors differently", describe_tensor(run.name))
        return base
    # The index codes of several groups cancel only modulo the size of a lane.
    return vectors.merge_integers(lanes.wrap_lanes(sums), base, update_count)


def _view_run(run: MatrixRun, chunk: Buffer, base: Buffer) -> RunInput:
    return RunInput(memoryview(chunk)[run.byte_range], memoryview(base)[run.byte_range], run.element_type)


def _view_vector(run: VectorRun, chunk: Buffer) -> NDArray[Any]:
    return np.frombuffer(memoryview(chunk)[run.byte_range], run.dtype)
