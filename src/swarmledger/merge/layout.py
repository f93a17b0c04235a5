"""The canonical model file and its division into chunks.

The canonical file is what the safetensors library writes without metadata: tensors sorted by dtype and then by name,
compact JSON, and a header padded with spaces to a multiple of 8 bytes. Wider dtypes come first, so every element is
aligned to its size and a power-of-two chunk size never splits one. Chunks cover the data section only.
"""

import math
import re
import zlib
from abc import ABC, abstractmethod
from array import array
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from itertools import accumulate
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.schema import (
    HEADER_PREFIX_BYTES,
    MAX_TENSOR_COUNT,
    METADATA_KEY,
    NUMPY_DTYPES,
    Buffer,
    HeaderEntry,
    SchemaError,
    TensorSpec,
    check_header_length,
    compute_tensor_size,
    describe_tensor,
    parse_header,
)

MIN_CHUNK_SIZE = 1024
MAX_PREFERRED_CHUNK_SIZE = 512 * 1024
TARGET_CHUNK_COUNT = 256
MAX_CHUNK_COUNT = 16384

_COUNT_NAME = re.compile(r"(^|[._/])(counts?|steps)\Z")
_DTYPE_RANKS = {name: rank for rank, name in enumerate(NUMPY_DTYPES)}


class Segment(NamedTuple):
    """A run of one dtype. `offset` is in bytes from the start of the chunk."""

    dtype: str
    offset: int
    byte_count: int


def is_counter(spec: TensorSpec) -> bool:
    """Return whether `spec` is a single int64, like BatchNorm's `num_batches_tracked`."""
    return spec.dtype == "I64" and math.prod(spec.shape) == 1


def is_index_tensor(spec: TensorSpec) -> bool:
    """Return whether `spec` has several integers that may be valid only together. Counts merge one by one."""
    return spec.dtype[0] in "IU" and math.prod(spec.shape) > 1 and not _COUNT_NAME.search(spec.name)


class ChunkLayout(ABC):
    """The dtypes of each chunk, which is all that merge rules and delta coding need."""

    @abstractmethod
    def get_segments(self, index: int) -> list[Segment]:
        """Return the non-empty runs of one dtype that make up a chunk."""

    @abstractmethod
    def find_counters(self, index: int) -> list[int]:
        """Return the indices of the counters among the elements of a chunk's I64 segment."""

    @abstractmethod
    def find_index_ranges(self, index: int) -> list[slice]:
        """Return the byte ranges of the index tensors in a chunk."""

    def check_chunk_size(self, index: int, data: Buffer) -> None:
        _, offset, byte_count = self.get_segments(index)[-1]
        if len(data) != offset + byte_count:
            raise SchemaError(f"chunk {index} has {len(data)} bytes, expected {offset + byte_count}")

    def view_chunk(self, index: int, data: Buffer) -> list[NDArray[Any]]:
        """Return one array per segment, sharing memory with `data`."""
        self.check_chunk_size(index, data)
        return [
            np.frombuffer(data, NUMPY_DTYPES[dtype], byte_count // NUMPY_DTYPES[dtype].itemsize, offset)
            for dtype, offset, byte_count in self.get_segments(index)
        ]


class ModelLayout(ChunkLayout):
    """Immutable and thread-safe. Memory is proportional to the tensor count, not the chunk count."""

    def __init__(self, tensors: Iterable[TensorSpec]) -> None:
        # Code point order equals the library's UTF-8 byte order. compute_tensor_size refuses unknown dtypes.
        self.tensors = tuple(sorted(tensors, key=lambda spec: (_DTYPE_RANKS.get(spec.dtype, -1), spec.name)))
        _check_names(self.tensors)
        offsets = list(accumulate(map(compute_tensor_size, self.tensors), initial=0))
        self.data_size = offsets[-1]
        if not 0 < self.data_size < 2**63:
            raise SchemaError(f"the model has {self.data_size} bytes of tensor data; expected 1 to 2^63 - 1")
        self._offsets = array("q", offsets)
        self._dtype_ends = {spec.dtype: end for spec, end in zip(self.tensors, offsets[1:], strict=True)}
        self._header = _encode_header(self.tensors, offsets)
        self._header_checksum = zlib.crc32(self._header)
        self._damaged_headers: list[bytes] = []
        """They stay allocated, so that their memory is not used again."""
        self.header_size = len(self._header)
        self.file_size = self.header_size + self.data_size
        self.parameter_count = sum(math.prod(spec.shape) for spec in self.tensors)
        self.chunk_size = _choose_chunk_size(self.data_size)
        self.chunk_count = -(-self.data_size // self.chunk_size)
        self._has_index_tensors = any(map(is_index_tensor, self.tensors))
        # Every stage asks for each chunk's segments several times, and all chunks inside one dtype have the same ones.
        self._segment_starts = sorted(
            {0, *(end // self.chunk_size + step for end in self._dtype_ends.values() for step in (0, 1))}
        )
        self._segments = [self._find_segments(index) for index in self._segment_starts if index < self.chunk_count]

    @property
    def header(self) -> bytes:
        """The file's bytes before its data. No chunk digest covers them, so each access verifies them."""
        if zlib.crc32(header := self._header) != self._header_checksum:
            self._damaged_headers.append(header)
            self._header = header = _encode_header(self.tensors, self._offsets.tolist())
            self._header_checksum = zlib.crc32(header)
        return header

    @property
    def header_repair_count(self) -> int:
        return len(self._damaged_headers)

    def get_chunk_range(self, index: int) -> tuple[int, int]:
        """Return (offset in the data section, byte count)."""
        if not 0 <= index < self.chunk_count:
            raise SchemaError(f"chunk index {index} is outside the range 0 to {self.chunk_count - 1}")
        offset = index * self.chunk_size
        return offset, self.chunk_size if index + 1 < self.chunk_count else self.data_size - offset

    def get_segments(self, index: int) -> list[Segment]:
        if not 0 <= index < self.chunk_count:
            return self._find_segments(index)
        return self._segments[bisect_right(self._segment_starts, index) - 1]

    def _find_segments(self, index: int) -> list[Segment]:
        chunk_offset, byte_count = self.get_chunk_range(index)
        segments = []
        begin = 0
        for dtype, dtype_end in self._dtype_ends.items():
            end = min(dtype_end - chunk_offset, byte_count)
            if end > begin:
                segments.append(Segment(dtype, begin, end - begin))
                begin = end
        return segments

    def find_counters(self, index: int) -> list[int]:
        begins = [(spec, begin) for spec, begin, _ in self.iterate_tensor_ranges(index) if spec.dtype == "I64"]
        return [(begin - begins[0][1]) // NUMPY_DTYPES["I64"].itemsize for spec, begin in begins if is_counter(spec)]

    def find_index_ranges(self, index: int) -> list[slice]:
        if not self._has_index_tensors:
            return []
        return [slice(begin, end) for spec, begin, end in self.iterate_tensor_ranges(index) if is_index_tensor(spec)]

    def iterate_tensor_ranges(self, index: int) -> Iterator[tuple[TensorSpec, int, int]]:
        """Yield (tensor, begin, end) for each tensor with bytes in a chunk. Offsets are from the start of the chunk."""
        chunk_offset, byte_count = self.get_chunk_range(index)
        tensor_index, begin = bisect_right(self._offsets, chunk_offset) - 1, 0
        while begin < byte_count:
            end = min(self._offsets[tensor_index + 1] - chunk_offset, byte_count)
            if end > begin:
                yield self.tensors[tensor_index], begin, end
            tensor_index, begin = tensor_index + 1, end

    def find_element(self, data_offset: int) -> tuple[TensorSpec, int]:
        """Return the tensor that contains `data_offset`, and the flat index of that element."""
        tensor_index = bisect_right(self._offsets, data_offset) - 1
        spec = self.tensors[tensor_index]
        return spec, (data_offset - self._offsets[tensor_index]) // NUMPY_DTYPES[spec.dtype].itemsize

    def map_header(self, header_json: bytes) -> list[tuple[int, int]]:
        """Check another file's header against the schema.

        Return (canonical data offset, byte count) runs in that file's order, coalesced and non-empty.
        """
        remaining = {spec.name: (spec, offset) for spec, offset in zip(self.tensors, self._offsets, strict=False)}
        runs: list[tuple[int, int]] = []
        for spec, begin, end in parse_header(header_json):
            if spec.name not in remaining:
                raise SchemaError(f"{describe_tensor(spec.name)} is unexpected: the study's model has no such tensor")
            expected, offset = remaining.pop(spec.name)
            _check_spec(spec, expected)
            if runs and sum(runs[-1]) == offset:
                runs[-1] = (runs[-1][0], runs[-1][1] + end - begin)
            elif end > begin:
                runs.append((offset, end - begin))
        if remaining:
            raise SchemaError(
                f"{describe_tensor(next(iter(remaining)))} is missing "
                f"({len(remaining)} of {len(self.tensors)} tensors are missing)"
            )
        return runs


def _check_names(tensors: tuple[TensorSpec, ...]) -> None:
    if len(tensors) > MAX_TENSOR_COUNT:
        raise SchemaError(f"the model has {len(tensors)} tensors; the limit is {MAX_TENSOR_COUNT}")
    names = set()
    for spec in tensors:
        if spec.name == METADATA_KEY:
            raise SchemaError(f"{describe_tensor(spec.name)} has a name that safetensors reserves")
        if spec.name in names:
            raise SchemaError(f"{describe_tensor(spec.name)} is listed more than once")
        names.add(spec.name)


def _check_spec(spec: TensorSpec, expected: TensorSpec) -> None:
    if spec.dtype != expected.dtype:
        raise SchemaError(f"{describe_tensor(spec.name)} has dtype {spec.dtype}, expected {expected.dtype}")
    if spec.shape != expected.shape:
        raise SchemaError(f"{describe_tensor(spec.name)} has shape {list(spec.shape)}, expected {list(expected.shape)}")


def _encode_header(tensors: tuple[TensorSpec, ...], offsets: list[int]) -> bytes:
    header_json = msgspec.json.encode(
        {spec.name: HeaderEntry(spec.dtype, spec.shape, (offsets[i], offsets[i + 1])) for i, spec in enumerate(tensors)}
    )
    header_json += b" " * (-len(header_json) % 8)
    check_header_length(len(header_json))
    return len(header_json).to_bytes(HEADER_PREFIX_BYTES, "little") + header_json


def _choose_chunk_size(data_size: int) -> int:
    chunk_size = MIN_CHUNK_SIZE
    while chunk_size < MAX_PREFERRED_CHUNK_SIZE and 2 * chunk_size * TARGET_CHUNK_COUNT <= data_size:
        chunk_size *= 2
    while chunk_size * MAX_CHUNK_COUNT < data_size:
        chunk_size *= 2
    return chunk_size
