"""Encodes updates as payloads that can be masked, and turns their unmasked sums into a merged chunk.

payloads.py describes a payload. The merged chunk has the format of `merged_encoding`, int8 or int2.
"""

import functools
import logging
from array import array
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge import native
from swarmledger.merge.codecs.quantized import QuantizedCodec, get_exact_layout
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import DIGEST_SIZE, hash_chunks
from swarmledger.merge.ring import decoding, lanes, payloads, rotation, vectors
from swarmledger.merge.ring.decoding import PayloadDecoding
from swarmledger.merge.ring.payloads import NON_NEGATIVE_UNIT, WITHHELD_FACTOR, PayloadEncoding
from swarmledger.merge.ring.scale import RingScale, WeightedUpdates, create_decay_mask, create_shrinkage_mask
from swarmledger.merge.ring.segments import RingLayout, VectorRun, get_ring_layout
from swarmledger.merge.ring.summary import Measurement, decode_summaries, encode_summary
from swarmledger.merge.rules import create_rule
from swarmledger.merge.rules.clipped_mean import compute_squared_distance
from swarmledger.merge.rules.mean import MeanRule
from swarmledger.merge.schema import Buffer, SchemaError, describe_tensor
from swarmledger.merge.steps import Steps, run_batch
from swarmledger.merge.validation import check_encoded_update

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
    """`squared_distance` is the chunk's share of the update's. `payload` is None if no scale was given.

    `digest` is the chunk's `hash_chunk` if the encoding has computed that, and otherwise empty.
    """

    measurement: Measurement
    squared_distance: float
    payload: bytearray | None
    digest: bytes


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
        limits_dither: bool = False,
        separates_large_values: bool = False,
    ) -> None:
        rule = create_rule(rule_name, clip_distance)
        if not isinstance(rule, MeanRule):
            raise SwarmLedgerError(f"merge rule {rule_name} needs each update, but secure aggregation gives their sum")
        self.code_bits = code_bits
        self.merged_encoding = merged_encoding
        self._has_row_flags = has_row_flags
        self._limits_dither = limits_dither
        self._separates_large_values = separates_large_values
        self._layout = layout
        self._rule = rule
        self._ring_layout = get_ring_layout(layout)
        self._exact_layout = get_exact_layout(layout)
        self._merged_codec = QuantizedCodec(layout, rule, merged_encoding, seed)
        self._payload_sizes = _list_payload_sizes(self._ring_layout, code_bits, has_row_flags)
        self._signs = rotation.create_signs(seed, self._ring_layout.max_run_size)

    def measure_chunks(
        self,
        chunks: Mapping[int, Buffer],
        base_chunks: Mapping[int, Buffer],
        sample_count: int,
        scale: RingScale | None = None,
        distance: float = 0.0,
        secrets: LaneSecrets = _NO_SECRETS,
        has_checksums: bool = False,
        member_name: str = "",
    ) -> dict[int, MeasuredChunk]:
        """Validate and measure `chunks`, by their indices. One native call encodes the matrices of all.

        The same rotation gives their unmasked payloads at `scale`, which must have passed `check_scale`, for an update
        at `distance` from the base model. A payload that leaves the site needs `secrets`. With `has_checksums`, its
        last lane is that of `masking/checksums.py`. `member_name` selects the limits of its weight in `scale`.
        """
        matrix_runs = self._ring_layout.matrix_runs
        merged_count, weight = self._compute_weight(member_name, sample_count, distance, scale)
        flag_key = secrets.flag_seed[:DIGEST_SIZE].ljust(DIGEST_SIZE, b"\0")
        computes_digests = native.is_enabled() and native.HAS_BATCH_DIGESTS
        jobs = {}
        for index, chunk in chunks.items():
            self._layout.check_chunk_size(index, chunk)
            factors = [
                weight / scale.steps[run.segment]
                if scale and run.name not in scale.withheld_tensors
                else WITHHELD_FACTOR
                for run in matrix_runs[index]
            ]
            digests = bytearray(DIGEST_SIZE * len(factors))
            if not computes_digests:
                digests[:] = b"".join(hash_chunks([memoryview(chunk)[run.byte_range] for run in matrix_runs[index]]))
            jobs[index] = PayloadEncoding(
                native.allocate_buffer(self.get_payload_size(index) if scale else 0),
                memoryview(array("d", 2 * factors)),
                chunk,
                base_chunks[index],
                self._ring_layout.run_tables[index],
                array("d", factors).tobytes(),
                digests,
                self._signs,
                flag_key,
                self.code_bits,
                self._has_row_flags,
                is_clipped=weight != merged_count,
                computes_digests=computes_digests,
                limits_dither=self._limits_dither,
            )
        lane_sums = (native.kernels if native.is_enabled() else payloads).encode_payloads(tuple(jobs.values()))
        results = {}
        for (index, job), lane_sum in zip(jobs.items(), lane_sums, strict=True):
            figures: list[Any] = job.figures.tolist()
            squared_distance = self._validate_chunk(index, job.chunk, job.base, sample_count, sum(figures[::2]))
            measurement = Measurement(figures[::2], figures[1::2], [], [], [], [])
            if self._ring_layout.vector_runs[index]:
                differences = self._measure_vectors(measurement, index, job.chunk, job.base)
                if scale:
                    codes = self._encode_vectors(index, job.chunk, job.base, differences, weight, scale, secrets)
                    lanes.write_lanes(job.payload, self._count_packed_lanes(index), codes)
                    lane_sum += int(codes.sum())
            if scale and has_checksums:
                lanes.write_last_lane(job.payload, lane_sum)
            is_one_run = len(matrix_runs[index]) == 1 and not self._ring_layout.vector_runs[index]
            digest = bytes(job.digests) if is_one_run else b""
            results[index] = MeasuredChunk(measurement, squared_distance, job.payload or None, digest)
        return results

    def summarize(self, measurements: Sequence[Measurement]) -> bytes:
        """Return the public summary, given the measurements of all chunks in order."""
        return encode_summary(self._ring_layout, measurements)

    def weigh_updates(
        self, profiles: Mapping[str, UpdateProfile], groups: Mapping[str, int], scale: RingScale | None = None
    ) -> WeightedUpdates:
        """`profiles` and `groups` map members' names to their updates and groups. `scale` can limit the weights."""
        pairs = {
            name: self._compute_weight(name, item.sample_count, item.distance, scale) for name, item in profiles.items()
        }
        weights = np.array([weight for _, weight in pairs.values()])
        min_distance = min((item.distance for item in profiles.values() if item.distance), default=0.0)
        _, max_clip_factor = self._compute_weight("", 1, min_distance, None)
        summaries = decode_summaries(self._ring_layout, [item.amplitudes for item in profiles.values()])
        decayed_matrices = [item.decayed_matrices for item in profiles.values()]
        return WeightedUpdates(
            self._ring_layout,
            {name: sample_count for name, (sample_count, _) in pairs.items()},
            np.array([groups[name] for name in profiles], np.intp),
            create_decay_mask(self._ring_layout, decayed_matrices),
            create_shrinkage_mask(self._ring_layout, decayed_matrices),
            weights,
            max_clip_factor * np.array([item.sample_count for item in profiles.values()]),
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
        if len(scale.large_value_steps) not in (0, self._separates_large_values * self._ring_layout.vector_count):
            raise SchemaError(
                f"the ring scale has an invalid count of {len(scale.large_value_steps)} large_value_steps"
            )
        if scale.format_version >= 4 and scale.has_row_flags != self._has_row_flags:
            raise SchemaError(f"the ring scale's has_row_flags is {scale.has_row_flags}, expected the opposite")

    @functools.cached_property
    def payload_bytes(self) -> int:
        """The size of a masked update."""
        return sum(self._payload_sizes)

    def get_payload_size(self, index: int) -> int:
        return self._payload_sizes[index]

    def combine_sums(
        self,
        group_sums: Mapping[int, Sequence[Buffer]],
        base_chunks: Mapping[int, Buffer],
        update_count: int,
        total_sample_count: int,
        scale: RingScale,
    ) -> dict[int, tuple[Buffer, Buffer]]:
        """Return each merged chunk, encoded and decoded, given the unmasked sum of each non-empty group's payloads."""
        jobs = {
            index: self._create_decoding(index, sums, base_chunks[index], update_count, total_sample_count, scale)
            for index, sums in group_sums.items()
        }
        codes = (native.kernels if native.is_enabled() else decoding).decode_payloads(tuple(jobs.values()))
        pairs = zip(jobs.items(), codes, strict=True)
        return run_batch({i: self._join_merged(i, job, item, total_sample_count, scale) for (i, job), item in pairs})

    def _create_decoding(
        self,
        index: int,
        group_sums: Sequence[Buffer],
        base: Buffer,
        update_count: int,
        total_sample_count: int,
        scale: RingScale,
    ) -> PayloadDecoding:
        if sizes := set(map(len, group_sums)) - {self.get_payload_size(index)}:
            raise SchemaError(f"a sum of chunk {index} has {min(sizes)} bytes, expected {self.get_payload_size(index)}")
        if last_lane := sum(map(lanes.read_last_lane, group_sums)) % 2**lanes.LANE_BITS:
            raise WrongMaskError(f"a sum of chunk {index} is still masked: its last lane is {last_lane}, expected 0")
        self._layout.check_chunk_size(index, base)
        factors = [scale.steps[run.segment] / total_sample_count for run in self._ring_layout.matrix_runs[index]]
        quantization, seed = self._merged_codec.get_merged_quantization(index)
        return PayloadDecoding(
            bytearray(8 * _count_wide_lanes(self._ring_layout, index, self._has_row_flags)),
            bytearray(),
            # Only the flags of int2 mark unchanged elements.
            native.allocate_buffer(self._ring_layout.count_codes(index) if quantization.code_bits == 2 else 0),
            tuple(group_sums),
            base,
            self._ring_layout.run_tables[index],
            array("d", factors).tobytes(),
            self._signs,
            quantization,
            seed,
            update_count,
            self.code_bits,
            self._has_row_flags,
            removes_dither=scale.format_version >= 4,
        )

    def _join_merged(
        self, index: int, job: PayloadDecoding, codes: bytes, total_sample_count: int, scale: RingScale
    ) -> Steps[tuple[Buffer, Buffer]]:
        """Merge the chunk's other tensors, and join them with the `codes` of its matrices."""
        base, update_count, wide_sums = job.base, job.update_count, np.frombuffer(job.wide_sums, np.int64)
        run_flags = wide_sums[-1 - len(self._ring_layout.matrix_runs[index]) : -1].tolist()
        non_negative_runs = [flag // NON_NEGATIVE_UNIT == update_count for flag in run_flags]
        exact = []
        for vector_run in self._ring_layout.vector_runs[index]:
            run_sums = wide_sums[vector_run.lane_range]
            run_base = _view_vector(vector_run, base)
            if vector_run.is_index and scale.index_sites:
                merged = _merge_index_run(vector_run, run_sums, run_base, len(scale.index_sites), update_count)
            elif vector_run.vector is None:
                merged = vectors.merge_integers(run_sums, run_base, update_count)
            else:
                factor = _select_vector_steps(scale, vector_run.vector, run_base) / total_sample_count
                merged = vectors.merge_floats(
                    run_sums, run_base, factor, update_count if scale.format_version >= 4 else None
                )
            exact.append(merged.tobytes())
        is_unchanged = np.frombuffer(job.is_unchanged, bool)
        return self._merged_codec.encode_merged(index, b"".join(exact), codes, non_negative_runs, is_unchanged, base)

    def _compute_weight(
        self, member_name: str, sample_count: int, distance: float, scale: RingScale | None
    ) -> tuple[int, float]:
        """Return the update's term in the mean's divisor, and the factor of its step."""
        step_scale = self._rule.compute_scale(distance)
        if scale is not None:
            sample_count = scale.limit_sample_count(member_name, sample_count)
            step_scale = scale.step_scales.get(member_name, step_scale)
        return sample_count, sample_count * (1.0 if step_scale is None else step_scale)

    def _count_packed_lanes(self, index: int) -> int:
        return lanes.count_packed_lanes(self._ring_layout.count_codes(index), self.code_bits)

    def _validate_chunk(
        self, index: int, chunk: Buffer, base: Buffer, sample_count: int, matrix_energy: float
    ) -> float:
        """Return the chunk's squared distance, given that of its matrices."""
        exact_distance = 0.0
        if self._ring_layout.vector_runs[index]:
            exact, exact_base = (self._exact_layout.extract_exact_part(index, data) for data in (chunk, base))
            exact_distance = compute_squared_distance(self._exact_layout, index, exact, exact_base)
        return check_encoded_update(self._layout, index, chunk, sample_count, matrix_energy + exact_distance)

    def _measure_vectors(
        self, measurement: Measurement, index: int, chunk: Buffer, base: Buffer
    ) -> dict[int, NDArray[np.float64]]:
        """Add the chunk's float vectors to `measurement`, and return their dithered differences by vector index.

        The peak covers only the changed elements. So the exposure rule can count the sites, and the dither of a large
        constant does not set the vector's step. That dither may be clamped, and still rounds to the constant.
        """
        differences = {}
        for run in self._ring_layout.vector_runs[index]:
            if run.vector is not None:
                values, base_values = _view_vector(run, chunk), _view_vector(run, base)
                difference = vectors.subtract_with_dither(values, base_values, vectors.create_vector_noise(values))
                changes = np.where(values != base_values, np.abs(difference), 0.0)
                is_large = vectors.find_large_values(base_values) & self._separates_large_values
                measurement.vector_peaks.append(float(changes.max(where=~is_large, initial=0)))
                measurement.large_value_peaks.append(float(changes.max(where=is_large, initial=0)))
                measurement.vector_roundings.append(vectors.measure_rounding(values, base_values))
                measurement.vector_changes.append(
                    (0.0, 0.0)
                    if self._separates_large_values
                    else vectors.measure_changes(run.name, values, base_values)
                )
                differences[run.vector] = difference
        return differences

    def _encode_vectors(
        self,
        index: int,
        chunk: Buffer,
        base: Buffer,
        vector_differences: Mapping[int, NDArray[np.float64]],
        weight: float,
        scale: RingScale,
        secrets: LaneSecrets,
    ) -> NDArray[np.int64]:
        wide_codes = np.zeros(self._ring_layout.count_wide_lanes(index), np.int64)
        for run in self._ring_layout.vector_runs[index]:
            if run.name in scale.withheld_tensors:
                continue
            if run.is_index:
                if secrets.index_masks is None:
                    continue
                wide_codes[run.lane_range] = vectors.compute_index_codes(secrets.index_masks, index, run.lane_range)
            if run.vector is None:
                wide_codes[run.lane_range] += vectors.encode_integers(
                    _view_vector(run, chunk), _view_vector(run, base), is_counter=run.is_counter
                )
            else:
                factor = weight / _select_vector_steps(scale, run.vector, _view_vector(run, base))
                wide_codes[run.lane_range] = vectors.encode_floats(vector_differences[run.vector], factor)
        return wide_codes


def _count_wide_lanes(layout: RingLayout, index: int, has_row_flags: bool) -> int:
    row_count = layout.count_rows(index) if has_row_flags else 0
    return layout.count_wide_lanes(index) + row_count + len(layout.matrix_runs[index]) + 1


@functools.lru_cache(maxsize=8)
def _list_payload_sizes(layout: RingLayout, code_bits: int, has_row_flags: bool) -> list[int]:
    indices = range(len(layout.matrix_runs))
    packed_counts = [lanes.count_packed_lanes(layout.count_codes(index), code_bits) for index in indices]
    return [lanes.LANE_BYTES * (packed_counts[i] + _count_wide_lanes(layout, i, has_row_flags)) for i in indices]


def _merge_index_run(
    run: VectorRun, sums: NDArray[np.int64], base: NDArray[Any], site_count: int, update_count: int
) -> NDArray[Any]:
    if vectors.has_index_conflict(int(sums[0]), site_count):
        logger.warning("%s is not merged: the sites changed the index tensors differently", describe_tensor(run.name))
        return base
    # The index codes of several groups cancel only modulo the size of a lane.
    return vectors.merge_integers(lanes.wrap_lanes(sums), base, update_count)


def _select_vector_steps(scale: RingScale, vector: int, base: NDArray[Any]) -> float | NDArray[np.float64]:
    if not scale.large_value_steps:
        return scale.vector_steps[vector]
    return np.where(vectors.find_large_values(base), scale.large_value_steps[vector], scale.vector_steps[vector])


def _view_vector(run: VectorRun, chunk: Buffer) -> NDArray[Any]:
    return np.frombuffer(memoryview(chunk)[run.byte_range], run.dtype)
