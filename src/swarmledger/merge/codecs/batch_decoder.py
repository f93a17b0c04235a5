"""Decodes many chunks of a model file in one native call, which also reads their base and can write the results.

The bytes are those of `Codec.decode_merged`. A chunk without a result is malformed, has an unreadable base, or has the
flags of ledger format 4. Its codec then raises the error that names the cause, or decodes it.
"""

import functools
from array import array
from collections.abc import Collection, Iterable
from typing import TypeAlias

from swarmledger.merge import delta, native
from swarmledger.merge.codecs.quantized import CACHED_LAYOUT_COUNT, get_exact_layout
from swarmledger.merge.layout import ModelLayout, Segment
from swarmledger.merge.quantization import CODE_BITS
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, Buffer

ENCODING_NUMBERS = {"": 0, "lossless": 1, **CODE_BITS}
"""The values of `encoding` in csrc/chunks.h."""

DecodingJob: TypeAlias = tuple[bytes, int, int, Buffer, bytes]
"""A chunk's plan, its offset in both files, the number of its encoding, its encoded bytes and its expected digest."""
DecodingResult: TypeAlias = tuple[bytes, bytes, tuple[float, ...]]
"""The digest and the checksum of the decoded bytes, and the `squares` of `distance.combine_squares`."""


class _Plans(dict[int, bytes]):
    """The `ChunkPlan` of csrc/chunks.h for each chunk index. It is built at its first use."""

    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout

    def __missing__(self, index: int) -> bytes:
        layout, exact_layout = self._layout, get_exact_layout(self._layout)
        _, byte_count = layout.get_chunk_range(index)
        parts, segments = exact_layout.parts[index], array("q")
        for dtype, offset, segment_bytes in layout.get_segments(index):
            if NUMPY_DTYPES[dtype] in FLOAT_DTYPES:
                element_count = segment_bytes // NUMPY_DTYPES[dtype].itemsize
                segments.extend((native.KERNEL_TYPES.index(dtype), offset, element_count, 0))
        exact_bytes = sum(segment.byte_count for segment in parts.exact_segments)
        exact_type = delta.choose_element_type(exact_layout, index) if exact_bytes else 0
        header = array("q", (byte_count, exact_bytes, delta.choose_element_type(layout, index), exact_type))
        header.extend(map(_find_mean_type, (layout.get_segments(index), parts.exact_segments)))
        header.extend((parts.has_16_bit_runs, len(parts.runs) // (4 * segments.itemsize), len(segments) // 4))
        plan = self[index] = header.tobytes() + parts.runs + segments.tobytes()
        return plan


def _find_mean_type(segments: list[Segment]) -> int:
    """Return -1 unless the kernels of the mean can take the segments as one array."""
    is_supported = len(segments) == 1 and segments[0].dtype in ("F32", "BF16", "F16")
    return native.KERNEL_TYPES.index(segments[0].dtype) if is_supported else -1


get_chunk_plans = functools.lru_cache(maxsize=CACHED_LAYOUT_COUNT)(_Plans)


def is_batch_decoder_enabled() -> bool:
    return native.is_enabled() and native.HAS_BATCH_DIGESTS


def create_jobs(layout: ModelLayout, chunks: Iterable[tuple[int, str, Buffer, bytes]]) -> tuple[DecodingJob, ...]:
    """Each of `chunks` has its index, its encoding, which is in `ENCODING_NUMBERS`, its data and its digest."""
    plans, header_size, chunk_size = get_chunk_plans(layout), layout.header_size, layout.chunk_size
    return tuple(
        (plans[index], header_size + index * chunk_size, ENCODING_NUMBERS[encoding], data, digest)
        for index, encoding, data, digest in chunks
    )


def create_type_mask(dtypes: Collection[str]) -> int:
    return sum(1 << number for number, dtype in enumerate(native.KERNEL_TYPES) if dtype in dtypes)
