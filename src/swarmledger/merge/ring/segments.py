"""The division of a model into the parts that secure aggregation rounds.

A *run* is the part of a tensor in one chunk. A matrix's run is rotated as a whole. A *segment* is a few consecutive
runs of one matrix: it has one peak in an update's summary, and one step in the scale. A float vector has one of each.
"""

import functools
import math
from array import array
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import native
from swarmledger.merge.layout import ModelLayout, is_counter, is_index_tensor
from swarmledger.merge.quantization import is_quantized
from swarmledger.merge.ring.vectors import count_wide_lanes
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, TensorSpec, compute_tensor_size

# A summary is public. These bound its size and its resolution: a segment that is not a whole matrix has at least
# half of _MIN_SEGMENT_BYTES.
_MAX_SPLIT_COUNT = 512
_MIN_SEGMENT_BYTES = 4096

FloatArray = NDArray[np.float64]


class MatrixRun(NamedTuple):
    """The run starts at `first_column` of a row. `row_range` indexes the chunk's row flags (rows.py)."""

    element_type: int
    byte_range: slice
    code_range: slice
    segment: int
    name: str
    row_size: int
    first_column: int
    row_range: slice


class VectorRun(NamedTuple):
    """`lane_range` indexes the chunk's wide lanes. `vector` is None for integers and booleans."""

    dtype: np.dtype
    byte_range: slice
    lane_range: slice
    vector: int | None
    is_counter: bool
    is_index: bool
    name: str


class RingLayout:
    """The runs of each chunk. Segments, matrices and float vectors are numbered in file order, unless empty."""

    def __init__(self, layout: ModelLayout) -> None:
        self.matrix_runs: list[list[MatrixRun]] = [[] for _ in range(layout.chunk_count)]
        self.vector_runs: list[list[VectorRun]] = [[] for _ in range(layout.chunk_count)]
        self.matrix_names: list[str] = []
        self.is_16_bit_matrix: list[bool] = []
        self.vector_names: list[str] = []
        self.integer_names: list[str] = []
        self.segment_count = 0
        self._span = max(2, _MIN_SEGMENT_BYTES // layout.chunk_size, -(-layout.chunk_count // _MAX_SPLIT_COUNT))
        first_segments = []
        for spec, byte_ranges in _list_byte_ranges(layout):
            if is_quantized(spec):
                first_segments.append(self.segment_count)
                self._add_matrix(spec, byte_ranges)
            else:
                self._add_vector(spec, byte_ranges)
        all_runs = [run for runs in self.matrix_runs for run in runs]
        run_sizes = [run.code_range.stop - run.code_range.start for run in all_runs]
        self.run_tables = [b"".join(map(_encode_run, runs)) for runs in self.matrix_runs]
        """For each chunk, the int64 type, byte offset, element count, row size and first column of its matrix runs."""
        self.max_run_size = max(run_sizes, default=0)
        self.run_segments = np.array([run.segment for run in all_runs], np.intp)
        self.run_vectors = np.array(
            [run.vector for runs in self.vector_runs for run in runs if run.vector is not None], np.intp
        )
        self.first_segments = np.array(first_segments, np.intp)
        self.segment_matrices = np.searchsorted(self.first_segments, np.arange(self.segment_count), "right") - 1
        self.segment_sizes = np.bincount(self.run_segments, run_sizes, self.segment_count).astype(np.float64)
        self.matrix_sizes = self.sum_by_matrix(self.segment_sizes)

    @property
    def vector_count(self) -> int:
        return len(self.vector_names)

    def sum_by_matrix(self, segment_values: FloatArray) -> FloatArray:
        """Add the items of each matrix's segments, along the last axis."""
        return np.add.reduceat(segment_values, self.first_segments, axis=-1)

    def count_codes(self, index: int) -> int:
        runs = self.matrix_runs[index]
        return runs[-1].code_range.stop if runs else 0

    def count_rows(self, index: int) -> int:
        runs = self.matrix_runs[index]
        return runs[-1].row_range.stop if runs else 0

    def count_wide_lanes(self, index: int) -> int:
        runs = self.vector_runs[index]
        return runs[-1].lane_range.stop if runs else 0

    def _add_matrix(self, spec: TensorSpec, byte_ranges: dict[int, slice]) -> None:
        element_type = native.KERNEL_TYPES.index(spec.dtype)
        split_count = max(1, len(byte_ranges) // self._span)
        row_size, first_column = math.prod(spec.shape) // next(length for length in spec.shape if length > 1), 0
        for run_index, (index, byte_range) in enumerate(byte_ranges.items()):
            first_code = self.count_codes(index)
            code_range = slice(first_code, first_code + _count_elements(spec, byte_range))
            segment = self.segment_count + run_index * split_count // len(byte_ranges)
            first_row, end_column = self.count_rows(index), first_column + _count_elements(spec, byte_range)
            row_range = slice(first_row, first_row - (-end_column // row_size))
            self.matrix_runs[index].append(
                MatrixRun(element_type, byte_range, code_range, segment, spec.name, row_size, first_column, row_range)
            )
            first_column = end_column % row_size
        self.segment_count += split_count
        self.matrix_names.append(spec.name)
        self.is_16_bit_matrix.append(NUMPY_DTYPES[spec.dtype].itemsize == 2)

    def _add_vector(self, spec: TensorSpec, byte_ranges: dict[int, slice]) -> None:
        dtype = NUMPY_DTYPES[spec.dtype]
        vector = self.vector_count if dtype in FLOAT_DTYPES else None
        for index, byte_range in byte_ranges.items():
            first_lane = self.count_wide_lanes(index)
            lane_range = slice(first_lane, first_lane + count_wide_lanes(dtype, _count_elements(spec, byte_range)))
            self.vector_runs[index].append(
                VectorRun(dtype, byte_range, lane_range, vector, is_counter(spec), is_index_tensor(spec), spec.name)
            )
        (self.integer_names if vector is None else self.vector_names).append(spec.name)


# A codec lasts for one round, and a layout for the study.
get_ring_layout = functools.lru_cache(maxsize=4)(RingLayout)


def _encode_run(run: MatrixRun) -> bytes:
    count = run.code_range.stop - run.code_range.start
    return array("q", (run.element_type, run.byte_range.start, count, run.row_size, run.first_column)).tobytes()


def _list_byte_ranges(layout: ModelLayout) -> list[tuple[TensorSpec, dict[int, slice]]]:
    """Return each non-empty tensor with its bytes in each chunk, by chunk index."""
    byte_ranges: dict[str, dict[int, slice]] = {}
    for index in range(layout.chunk_count):
        for spec, begin, end in layout.iterate_tensor_ranges(index):
            byte_ranges.setdefault(spec.name, {})[index] = slice(begin, end)
    return [(spec, byte_ranges[spec.name]) for spec in layout.tensors if compute_tensor_size(spec)]


def _count_elements(spec: TensorSpec, byte_range: slice) -> int:
    return int(byte_range.stop - byte_range.start) // NUMPY_DTYPES[spec.dtype].itemsize
