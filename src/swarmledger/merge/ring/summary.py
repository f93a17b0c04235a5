"""An update's public summary: bounds on the size of its change in each tensor, from which the scale is chosen.

| Figure | One for each | Rounded | Proves |
|---|---|---|---|
| Peak of the rotated difference | Segment | Up, by less than 19% | That the sum of the codes cannot overflow |
| RMS of the difference | Matrix | Down, by less than 16% | That the rounding error is small |
| Minimum of that RMS for the error bound | 16-bit matrix | Down, by up to 41% | That the error is small for the dtype |
| Peak of the difference | Float vector | Up, by less than a factor of 64 | Both |

A figure is stored as its index in a logarithmic table, and an RMS as its offset from the matrix's largest peak.
The minimum is another such offset, in the high bits of the first. It is 0 if absent.
A vector's index has _ROUNDING_FLAG added if rounding alone can explain its change (`vectors.measure_rounding`).
"""

import itertools
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.ring.segments import FloatArray, RingLayout
from swarmledger.merge.schema import SchemaError

# The table has only exact operations, so that every voter computes the same bounds. It spans a float32's differences,
# and the rotation of the largest difference that the kernels allow.
_OCTAVE_FRACTIONS = np.array([1.0, 1.189, 1.414, 1.682])
_MAGNITUDES = np.append(0.0, np.ldexp(_OCTAVE_FRACTIONS, np.arange(-200, 230)[:, None]))
_VECTOR_LEVEL_STRIDE = 6 * len(_OCTAVE_FRACTIONS)
_ROUNDING_FLAG = 256
_MIN_AMPLITUDE_UNIT = 2**11
_MIN_AMPLITUDE_LEVEL_STRIDE = 2
_MAX_MIN_AMPLITUDE_OFFSET = 31
# Covers the float32 rounding of the rotation, which differs with the step at which the peak was measured.
_PEAK_MARGIN = 1 + 2.0**-6


class Measurement(NamedTuple):
    """The exact figures of each run of a chunk. Unlike a summary, they must not leave the site.

    The peaks include the dither. `energies` do not, because the error bound is relative to the site's own change.
    `spacings` has the number of dithered elements of each matrix run, and the dtype's spacing at their median.
    """

    energies: list[float]
    peaks: list[float]
    vector_peaks: list[float]
    vector_roundings: list[tuple[float, float]]
    spacings: list[tuple[int, float]]


class Summaries(NamedTuple):
    """Each array has a row for each update. `norms` has the L2 norm of each matrix's difference.

    `trained_vector_peaks` are the `vector_peaks`, but 0 for a change that is only rounding noise.
    `reference_norms` are those of the error bound: the `norms`, but at least a 16-bit matrix's minimum.
    """

    peaks: FloatArray
    norms: FloatArray
    vector_peaks: FloatArray
    trained_vector_peaks: FloatArray
    reference_norms: FloatArray


def encode_summary(layout: RingLayout, measurements: Sequence[Measurement]) -> bytes:
    """Return the summary of an update, given the measurements of all its chunks in order."""
    energies, run_peaks, vector_run_peaks, run_roundings, run_spacings = (
        np.array([*itertools.chain(*figures)], np.float64) for figures in zip(*measurements, strict=True)
    )
    peak_levels = _find_peak_levels(run_peaks, layout.run_segments, layout.segment_count)
    vector_levels = _find_peak_levels(vector_run_peaks, layout.run_vectors, layout.vector_count)
    segment_energies = np.bincount(layout.run_segments, energies, layout.segment_count).astype(np.float64)
    amplitudes = np.sqrt(layout.sum_by_matrix(segment_energies) / layout.matrix_sizes)
    amplitude_levels = np.searchsorted(_MAGNITUDES, amplitudes, "right") - 1
    max_peak_levels = np.maximum.reduceat(peak_levels, layout.first_segments)
    offsets = (max_peak_levels - amplitude_levels).clip(min=0)
    min_levels = np.searchsorted(_MAGNITUDES, _compute_min_amplitudes(layout, run_spacings), "right") - 1
    min_offsets = (-((min_levels - max_peak_levels) // _MIN_AMPLITUDE_LEVEL_STRIDE)).clip(min=1)
    has_minimum = (min_levels > amplitude_levels) & (min_offsets <= _MAX_MIN_AMPLITUDE_OFFSET)
    offsets += _MIN_AMPLITUDE_UNIT * min_offsets * has_minimum
    roundings = np.zeros((layout.vector_count, 2))
    np.maximum.at(roundings, layout.run_vectors, run_roundings.reshape(-1, 2))
    flags = _ROUNDING_FLAG * ((vector_levels > 0) & (roundings[:, 0] <= roundings[:, 1]))
    levels = np.concatenate([peak_levels, offsets, flags - (-vector_levels // _VECTOR_LEVEL_STRIDE)]).astype("<u2")
    # The low bytes precede the high bytes, which are nearly constant.
    return zlib.compress(levels.view(np.uint8).reshape(-1, 2).T.tobytes(), wbits=-zlib.MAX_WBITS)


def decode_summaries(layout: RingLayout, summaries: Sequence[bytes]) -> Summaries:
    column_counts = np.cumsum([layout.segment_count, len(layout.first_segments), layout.vector_count]).tolist()
    data = b"".join(_decompress_summary(summary, 2 * column_counts[-1]) for summary in summaries)
    planes = np.frombuffer(data, np.uint8).reshape(len(summaries), 2, column_counts[-1]).astype(np.intp)
    peak_levels, offsets, vector_levels = np.split(planes[:, 0] + 256 * planes[:, 1], column_counts[:-1], axis=1)
    min_offsets, offsets = np.divmod(offsets, _MIN_AMPLITUDE_UNIT)
    max_peak_levels = np.maximum.reduceat(peak_levels, layout.first_segments, axis=1)
    amplitude_levels = max_peak_levels - offsets
    min_levels = (min_offsets > 0) * (max_peak_levels - _MIN_AMPLITUDE_LEVEL_STRIDE * min_offsets)
    vector_peaks = _MAGNITUDES.take(vector_levels % _ROUNDING_FLAG * _VECTOR_LEVEL_STRIDE, mode="clip")
    return Summaries(
        _MAGNITUDES.take(peak_levels, mode="clip"),
        _MAGNITUDES.take(amplitude_levels, mode="clip") * np.sqrt(layout.matrix_sizes),
        vector_peaks,
        vector_peaks * (vector_levels < _ROUNDING_FLAG),
        _MAGNITUDES.take(np.maximum(amplitude_levels, min_levels), mode="clip") * np.sqrt(layout.matrix_sizes),
    )


def _compute_min_amplitudes(layout: RingLayout, run_spacings: FloatArray) -> FloatArray:
    """Return each matrix's RMS difference if every dithered element changed by half of the median spacing.

    The codes must hold the dither, however small the change is. With the median, a few large elements do not loosen the
    error bound of the others.
    """
    counts, spacings = run_spacings.reshape(-1, 2).T
    run_matrices = layout.segment_matrices[layout.run_segments]
    runs = np.flatnonzero(counts)
    runs = runs[np.lexsort((spacings[runs], run_matrices[runs]))]
    totals = np.bincount(run_matrices, counts, len(layout.matrix_names)).astype(np.float64)
    median_indices = np.searchsorted(np.cumsum(counts[runs]), np.cumsum(totals) - totals / 2)
    return np.asarray(np.append(spacings[runs], 0.0)[median_indices] / 2 * np.sqrt(totals / layout.matrix_sizes))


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
