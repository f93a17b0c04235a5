"""The encoding of a bitmap whose size the decoder knows. csrc/bitmap.c gives the same bytes.

The first byte is the kind. Bits count from the lowest one of each byte.

| Kind | What follows |
|---|---|
| EMPTY | Nothing, because no bit is set |
| RAW | The bitmap |
| ONES | The list of the set bits |
| TRANSITIONS | The list of the bits that differ from their predecessor. The first bit follows a 0. |

A list is the Elias-Fano code of n ascending positions below u: n in 4 bytes, the lowest k = floor(log2(u / n)) bits of
each position, and from the next byte a bitmap of n + (u >> k) bits, in which position i sets bit `(position >> k) + i`.

Ledger format 4 stored DEFLATE streams instead. No such stream starts with a kind, which names a reserved block type.
"""

import contextlib
import zlib

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.schema import Buffer

Bitmap = NDArray[np.uint8]

_KIND_TAG = 6
EMPTY, _RAW, _ONES, _TRANSITIONS = (bytes([_KIND_TAG | number << 3]) for number in range(4))
_LIST_HEADER_BYTES = 5


def encode_bitmap(bitmap: Bitmap) -> bytes:
    bits = np.unpackbits(bitmap, bitorder="little").view(bool)
    lists = {_ONES: bits, _TRANSITIONS: np.diff(bits, prepend=False)}
    kind = min(lists, key=lambda name: np.count_nonzero(lists[name]))
    positions = np.flatnonzero(lists[kind])
    if not (count := len(positions)):
        return EMPTY
    low_bit_count, low_size, high_size = _get_list_layout(count, len(bits))
    if _LIST_HEADER_BYTES + low_size + high_size > len(bitmap):
        return _RAW + bitmap.tobytes()
    low_bits = (positions[:, None] >> np.arange(low_bit_count) & 1).astype(bool)
    high_bits = np.zeros(8 * high_size, bool)
    high_bits[(positions >> low_bit_count) + np.arange(count)] = True
    parts = (np.packbits(part, bitorder="little").tobytes() for part in (low_bits, high_bits))
    return b"".join([kind, count.to_bytes(_LIST_HEADER_BYTES - 1, "little"), *parts])


def decode_bitmap(encoded: Buffer, size: int) -> Bitmap | None:
    """Return the `size` bytes of the bitmap, or None if `encoded` is malformed."""
    kind, data = bytes(encoded[:1]), np.frombuffer(encoded, np.uint8)
    if kind == EMPTY and len(data) == 1:
        return np.zeros(size, np.uint8)
    if kind == _RAW and len(data) == 1 + size:
        return data[1:]
    count = int.from_bytes(encoded[1:_LIST_HEADER_BYTES], "little")
    if kind not in (_ONES, _TRANSITIONS) or not 0 < count <= 8 * size:
        return None
    low_bit_count, low_size, high_size = _get_list_layout(count, 8 * size)
    high_positions = np.flatnonzero(np.unpackbits(data[_LIST_HEADER_BYTES + low_size :], bitorder="little").view(bool))
    if len(data) != _LIST_HEADER_BYTES + low_size + high_size or len(high_positions) != count:
        return None
    low_bits = np.unpackbits(data[_LIST_HEADER_BYTES:], count=count * low_bit_count, bitorder="little")
    low_parts = low_bits.reshape(count, low_bit_count) @ (1 << np.arange(low_bit_count))
    positions = high_positions - np.arange(count) << low_bit_count | low_parts
    if positions.max() >= 8 * size:
        return None
    bits = np.zeros(8 * size, bool)
    bits[positions] = True
    return np.packbits(np.logical_xor.accumulate(bits) if kind == _TRANSITIONS else bits, bitorder="little")


def convert_deflate_stream(encoded: Buffer, max_size: int) -> Buffer:
    """Return the RAW encoding of a valid DEFLATE stream, and any other `encoded` as it is."""
    if encoded and encoded[0] & _KIND_TAG != _KIND_TAG:
        with contextlib.suppress(zlib.error):
            return _RAW + zlib.decompressobj(-zlib.MAX_WBITS).decompress(encoded, max_size)
    return encoded


def _get_list_layout(count: int, bit_count: int) -> tuple[int, int, int]:
    """Return the number of low bits per position, and the byte counts of the low and the high part."""
    low_bit_count = (bit_count // count).bit_length() - 1
    return low_bit_count, -(-count * low_bit_count // 8), -(-(count + (bit_count >> low_bit_count)) // 8)
