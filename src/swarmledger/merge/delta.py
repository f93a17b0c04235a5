"""Lossless coding of a chunk against the same chunk of another model. csrc/delta.c describes the format.

A chunk is coded as one array of the type of its largest segment. Any type is lossless for any bytes; the right one
only compresses better. If the encoding is not shorter than the chunk, it is the chunk itself, recognized by its length.

A peer without the native module sends raw chunks, and decodes in NumPy.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import native
from swarmledger.merge.layout import ChunkLayout
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer, SchemaError
from swarmledger.merge.steps import KernelCall, Steps, run_steps

# Element width, exponent shift and exponent mask. 64-bit values are coded as pairs of 32-bit integers.
_FLOAT_FORMATS = {"F32": (4, 23, 0xFF), "BF16": (2, 7, 0xFF), "F16": (2, 10, 0x1F)}
_BLOCK_SIZE, _OFFSET_BYTES, _PADDING_BYTES, _MAX_CLASS, _SPARSE = 256, 4, 8, 33, 2


def encode_delta(layout: ChunkLayout, index: int, data: Buffer, base: Buffer) -> Buffer:
    return run_steps(create_encoding_steps(layout, index, data, base))


def decode_delta(layout: ChunkLayout, index: int, encoded: Buffer, base: Buffer) -> Buffer:
    """Return the chunk. There is no checksum: the caller verifies the result against the manifest."""
    return run_steps(create_decoding_steps(layout, index, encoded, base))


def create_encoding_steps(layout: ChunkLayout, index: int, data: Buffer, base: Buffer) -> Steps[Buffer]:
    dtype = _choose_dtype(layout, index, base)
    layout.check_chunk_size(index, data)
    if not native.IS_AVAILABLE:
        return data
    encoded, _ = yield "encode_delta", (data, base, native.KERNEL_TYPES.index(dtype))
    # NumPy has no encoder, so in place of one it confirms that both decoders restore `data`.
    if encoded and not native.is_enabled():
        decoded = yield "decode_delta", (encoded, base, native.KERNEL_TYPES.index(dtype))
        if not decoded == _decode_with_numpy(encoded, base, dtype) == bytes(data):
            return data
    return encoded or data


def create_prefix_call(layout: ChunkLayout, index: int, data: Buffer, base: Buffer, byte_count: int) -> KernelCall:
    """Return the call that encodes a chunk's first `byte_count` bytes, which is a multiple of 8."""
    element_type = native.KERNEL_TYPES.index(_choose_dtype(layout, index, base))
    return "encode_delta", (memoryview(data)[:byte_count], memoryview(base)[:byte_count], element_type)


def create_decoding_steps(layout: ChunkLayout, index: int, encoded: Buffer, base: Buffer) -> Steps[Buffer]:
    dtype = _choose_dtype(layout, index, base)
    if len(encoded) == len(base):
        return encoded
    data: bytes | None
    if native.IS_AVAILABLE:
        data = yield "decode_delta", (encoded, base, native.KERNEL_TYPES.index(dtype))
    else:
        data = _decode_with_numpy(encoded, base, dtype)
    if data is None:
        raise SchemaError(f"the delta of chunk {index} is malformed")
    return data


def choose_element_type(layout: ChunkLayout, index: int) -> int:
    """Return the index in KERNEL_TYPES of the type with which the chunk is coded."""
    segments = layout.get_segments(index)
    dtype = (segments[0] if len(segments) == 1 else max(segments, key=lambda segment: segment.byte_count)).dtype
    item_size = NUMPY_DTYPES[dtype].itemsize
    if (segments[-1].offset + segments[-1].byte_count) % item_size:
        return native.KERNEL_TYPES.index("I8")
    return native.KERNEL_TYPES.index(dtype if dtype in native.KERNEL_TYPES else f"I{min(8 * item_size, 32)}")


def _choose_dtype(layout: ChunkLayout, index: int, base: Buffer) -> str:
    layout.check_chunk_size(index, base)
    return native.KERNEL_TYPES[choose_element_type(layout, index)]


def _decode_with_numpy(encoded: Buffer, base: Buffer, dtype: str) -> bytes | None:
    """Return the chunk, or None if `encoded` is malformed."""
    width, exponent_shift, exponent_mask = _FLOAT_FORMATS.get(dtype, (min(NUMPY_DTYPES[dtype].itemsize, 4), 0, 0))
    elements = np.frombuffer(base, f"<u{width}").astype(np.uint32)
    data, block_count = np.frombuffer(encoded, np.uint8), -(-len(elements) // _BLOCK_SIZE)
    residuals_offset, scales_offset = (
        _OFFSET_BYTES + block_count // 4 + 1,
        int.from_bytes(encoded[:_OFFSET_BYTES], "little"),
    )
    if not residuals_offset < scales_offset < len(data) - _PADDING_BYTES:
        return None
    words = np.ndarray(len(data) - 7, "<u8", data, strides=(1,))

    def read_fields(positions: NDArray[Any]) -> NDArray[np.uint32]:
        return np.asarray(words.take(positions >> 3) >> (positions & 7).astype(np.uint8), np.uint32)

    modes = read_fields(8 * _OFFSET_BYTES + 2 * np.arange(block_count)) & 3
    is_changed, modes = np.repeat(modes != 0, _BLOCK_SIZE)[: len(elements)], modes[modes != 0]
    values, classes_offset = elements[is_changed], scales_offset + 9 * len(modes) // 8 + 1
    ones = np.flatnonzero(np.unpackbits(data[classes_offset:], bitorder="little").view(bool))[: len(values)]
    classes = np.diff(ones, prepend=-1).astype(np.int32) - 1
    end_offset = classes_offset + (int(ones[-1]) + 1 if len(ones) else 0) // 8 + 1 + _PADDING_BYTES
    if len(ones) < len(values) or end_offset != len(data) or classes.max(initial=0) > _MAX_CLASS:
        return None
    scales = (read_fields(8 * scales_offset + 9 * np.arange(len(modes))) & 511).view(np.int32)
    orders = np.repeat(scales, _BLOCK_SIZE)[: len(values)] - (values >> exponent_shift & exponent_mask).view(np.int32)
    excess = classes - np.repeat(modes == _SPARSE, _BLOCK_SIZE)[: len(values)]
    lengths = (orders.clip(0, 8 * width - 1) + excess - (excess > 0)) * (excess >= 0) & 31
    if residuals_offset + int(lengths.sum()) // 8 + 1 != scales_offset:
        return None
    leading_ones = np.uint32(1) << lengths.view(np.uint32)
    residuals = read_fields(8 * residuals_offset + lengths.cumsum() - lengths) & leading_ones - 1
    residuals |= leading_ones * (excess > 0)
    elements[is_changed] = values + (residuals >> 1 ^ -(residuals & 1))
    return elements.astype(f"<u{width}").tobytes()
