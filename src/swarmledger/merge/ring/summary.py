"""An update's public summary: bounds on the size of its change in each tensor, from which the scale is chosen.

| Figure | One for each | Rounded | Proves |
|---|---|---|---|
| Peak of the rotated difference | Segment | Up, by less than 19% | That the sum of the codes cannot overflow |
| RMS of the difference | Matrix | Down, by less than 16% | That the rounding error is small |
| Peak of the difference | Float vector | Up, by less than a factor of 64 | Both |

A figure is stored as its index in a logarithmic table, and an RMS as its offset from the matrix's largest peak.
A vector's index has _ROUNDING_FLAG added if rounding alone can explain its change (`vectors.measure_rounding`).
From format 6 on, its large values have a peak of their own, whose index is added in units of _LARGE_PEAK_UNIT.
"""

import itertools
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.ring.vectors import MAX_CHANGE_RATIO
from swarmledger.merge.schema import SchemaError, describe_tensor

# The table has only exact operations, so that every voter computes the same bounds. It spans a float32's differences,
# and the rotation of the largest difference that the kernels allow.
_OCTAVE_FRACTIONS = np.array([1.0, 1.189, 1.414, 1.682])
_MAGNITUDES = np.append(0.0, np.ldexp(_OCTAVE_FRACTIONS, np.arange(-200, 230)[:, None]))
_VECTOR_LEVEL_STRIDE = 6 * len(_OCTAVE_FRACTIONS)
VECTOR_PEAK_RESOLUTION = 2 ** (_VECTOR_LEVEL_STRIDE // len(_OCTAVE_FRACTIONS))
"""A summary rounds the peak of a vector up by less than this factor."""
_ROUNDING_FLAG = 256
_LARGE_PEAK_UNIT = 512
# Covers the float32 rounding of the rotation, which differs with the step at which the peak was measured.
_PEAK_MARGIN = 1 + 2.0**-6


class Measurement(NamedTuple):
    """The exact figures of each run of a chunk. Unlike a summary, they must not leave the site.

    The peaks include the dither. `energies` do not, because the error bound is relative to the site's own change.
    """

    energies: list[float]
    peaks: list[float]
    vector_peaks: list[float]
    vector_roundings: list[tuple[float, float]]
    vector_changes: list[tuple[float, float]]
    large_value_peaks: list[float]


class Summaries(NamedTuple):
    """Each array has a row for each update. `norms` has the L2 norm of each matrix's difference.

    `trained_vector_peaks` are the `vector_peaks`, but 0 for a change that is only rounding noise.
    `vector_part_peaks` has the peak of each vector's ordinary values, and then that of each one's large values.
    """

    peaks: FloatArray
    norms: FloatArray
    vector_peaks: FloatArray
    trained_vector_peaks: FloatArray
    vector_part_peaks: FloatArray


def encode_summary(layout: RingLayout, measurements: Sequence[Measurement]) -> bytes:
    """Return the summary of an update, given the measurements of all its chunks in order."""
    energies, run_peaks, vector_run_peaks, run_roundings, _, large_run_peaks = (
        np.array([*itertools.chain(*figures)], np.float64) for figures in zip(*measurements, strict=True)
    )
    peak_levels = _find_peak_levels(run_peaks, layout.run_segments, layout.segment_count)
    vector_levels = _find_peak_levels(vector_run_peaks, layout.run_vectors, layout.vector_count)
    large_levels = _find_peak_levels(large_run_peaks, layout.run_vectors, layout.vector_count)
    segment_energies = np.bincount(layout.run_segments, energies, layout.segment_count).astype(np.float64)
    amplitudes = np.sqrt(layout.sum_by_matrix(segment_energies) / layout.matrix_sizes)
    amplitude_levels = np.searchsorted(_MAGNITUDES, amplitudes, "right") - 1
    offsets = (np.maximum.reduceat(peak_levels, layout.first_segments) - amplitude_levels).clip(min=0)
    roundings = np.zeros((layout.vector_count, 2))
    np.maximum.at(roundings, layout.run_vectors, run_roundings.reshape(-1, 2))
    flags = _ROUNDING_FLAG * ((vector_levels + large_levels > 0) & (roundings[:, 0] <= roundings[:, 1]))
    flags -= _LARGE_PEAK_UNIT * (-large_levels // _VECTOR_LEVEL_STRIDE)
    levels = np.concatenate([peak_levels, offsets, flags - (-vector_levels // _VECTOR_LEVEL_STRIDE)]).astype("<u2")
    # The low bytes precede the high bytes, which are nearly constant.
    return zlib.compress(levels.view(np.uint8).reshape(-1, 2).T.tobytes(), wbits=-zlib.MAX_WBITS)


def decode_summaries(layout: RingLayout, summaries: Sequence[bytes]) -> Summaries:
    column_counts = np.cumsum([layout.segment_count, len(layout.first_segments), layout.vector_count]).tolist()
    data = b"".join(_decompress_summary(summary, 2 * column_counts[-1]) for summary in summaries)
    planes = np.frombuffer(data, np.uint8).reshape(len(summaries), 2, column_counts[-1]).astype(np.intp)
    peak_levels, offsets, vector_levels = np.split(planes[:, 0] + 256 * planes[:, 1], column_counts[:-1], axis=1)
    amplitude_levels = np.maximum.reduceat(peak_levels, layout.first_segments, axis=1) - offsets
    large_levels, vector_levels = np.divmod(vector_levels, _LARGE_PEAK_UNIT)
    part_levels = np.hstack([vector_levels % _ROUNDING_FLAG, large_levels])
    part_peaks = _MAGNITUDES.take(part_levels * _VECTOR_LEVEL_STRIDE, mode="clip")
    vector_peaks = np.maximum(*np.split(part_peaks, 2, axis=1))
    return Summaries(
        _MAGNITUDES.take(peak_levels, mode="clip"),
        _MAGNITUDES.take(amplitude_levels, mode="clip") * np.sqrt(layout.matrix_sizes),
        vector_peaks,
        vector_peaks * (vector_levels < _ROUNDING_FLAG),
        part_peaks,
    )


def check_vector_resolution(layout: RingLayout, measurements: Sequence[Measurement]) -> None:
    """Raise SchemaError if the change of a large value would truncate the codes of its vector's other elements to 0."""
    run_changes = np.reshape([item for measurement in measurements for item in measurement.vector_changes], (-1, 2))
    changes = np.zeros((layout.vector_count, 2))
    np.maximum.at(changes, layout.run_vectors, run_changes)
    for index in np.flatnonzero((changes[:, 1] > 0) & (changes[:, 0] / MAX_CHANGE_RATIO > changes[:, 1])):
        raise SchemaError(
            f"{describe_tensor(layout.vector_names[index])} has a large value that changes by {changes[index, 0]:.3g}, "
            f"so a secure sum cannot resolve its other changes of up to {changes[index, 1]:.3g}; exclude that tensor "
            "from weight decay, or keep its large values in a separate tensor"
        )


def _find_peak_levels(run_peaks: FloatArray, run_parts: NDArray[np.intp], part_count: int) -> NDArray[np.intp]:
    """Return the level of an upper bound for each segment or vector. `run_parts` has the part of each run."""
    peaks = np.zeros(part_count)
    np.maximum.at(peaks, run_parts, run_peaks)
    return np.searchsorted(_MAGNITUDES, peaks * _PEAK_MARGIN)


def _decompress_summary(summary: bytes, expected_size: int) -> bytes:
    try:
        data = zlib.decompressobj(-zlib.MAX_WBITS).decompress(summary, expected_size + 1)
    except zlib.error as error:
        raise SchemaError(f"an update's summary is malformed: {error}") from error
    if len(data) != expected_size:
        raise SchemaError(f"an update's summary expands to {len(data)} bytes, expected {expected_size}")
    return data
