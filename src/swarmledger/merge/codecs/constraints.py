"""What the rounding of a chunk's matrices must preserve: non-negative blocks, and with int2 unchanged elements.

The *flags* of a chunk are two packed bitmaps. The first has a bit for each block of BLOCK_SIZE positions, which is set
if the block has no negative value. The second exists only with int2, because int8 and int4 round a difference of 0 to
0. It has a bit for each element, which is set if the element has the bits of the base. The flags of a merge are the
AND of its updates' flags.

Flags travel as the DEFLATE stream of their XOR with the default flags, which are those of a matrix with both signs
that changes everywhere except in its zeros. The empty stream stands for the flags of the base.
"""

import functools
import zlib
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge.quantization import BLOCK_SIZE, Quantization, get_runs, view_runs
from swarmledger.merge.schema import Buffer, SchemaError

Flags = NDArray[np.uint8]


class ChunkConstraints:
    """The flags of the quantized `runs` of one chunk, whose previous bytes are `base`."""

    def __init__(self, runs: Quantization, base: Buffer) -> None:
        self._runs = runs
        self._base = base
        self._base_bits = self._view_bits(base)
        self._block_starts = _find_block_starts(runs)
        self._block_count = sum(map(len, self._block_starts))
        self._has_element_flags = runs.code_bits == 2

    @functools.cached_property
    def base_flags(self) -> Flags:
        return self.measure_flags(self._base)

    @functools.cached_property
    def _default_flags(self) -> Flags:
        return self._pack_flags([np.zeros(self._block_count, bool)], (bits << 1 == 0 for bits in self._base_bits))

    def measure_flags(self, chunk: Buffer) -> Flags:
        run_bits = self._view_bits(chunk)
        maxima = map(np.maximum.reduceat, run_bits, self._block_starts)
        return self._pack_flags((~find_negatives(bits) for bits in maxima), map(np.equal, run_bits, self._base_bits))

    def create_run_flags(self, non_negative_runs: Iterable[bool], is_unchanged: NDArray[np.bool]) -> Flags:
        """Return flags that mark whole runs as non-negative. `is_unchanged` has the elements of all runs."""
        pairs = zip(self._block_starts, non_negative_runs, strict=True)
        block_flags = (np.full(len(starts), is_non_negative) for starts, is_non_negative in pairs)
        return self._pack_flags(block_flags, [is_unchanged])

    def encode_flags(self, flags: Flags) -> bytes:
        if np.array_equal(flags, self.base_flags):
            return b""
        return zlib.compress((flags ^ self._default_flags).tobytes(), 1, -zlib.MAX_WBITS)

    def encode_unless_default(self, flags: Flags) -> bytes | None:
        return None if np.array_equal(flags, self._default_flags) else self.encode_flags(flags)

    def decode_flags(self, encoded: Buffer | None) -> Flags:
        if encoded is None:
            return self._default_flags
        if not encoded:
            return self.base_flags
        expected_size = len(self._default_flags)
        try:
            data = zlib.decompressobj(-zlib.MAX_WBITS).decompress(encoded, expected_size + 1)
        except zlib.error as error:
            raise SchemaError(f"the flags of a chunk are malformed: {error}") from error
        if len(data) != expected_size:
            raise SchemaError(f"the flags of a chunk expand to {len(data)} bytes, expected {expected_size}")
        return np.frombuffer(data, np.uint8) ^ self._default_flags

    def apply_flags(self, flags: Flags, chunk: Buffer) -> bytes:
        """Return `chunk` with +0.0 for the negative values of flagged blocks, and the base's flagged elements."""
        result = bytearray(chunk)
        block_flags = np.unpackbits(flags, count=self._block_count).view(bool)
        element_flags = np.unpackbits(flags[-(-self._block_count // 8) :]).view(bool)
        for bits, base_bits, starts in zip(self._view_bits(result), self._base_bits, self._block_starts, strict=True):
            is_non_negative = np.repeat(block_flags[: len(starts)], np.diff(starts, append=len(bits)))
            bits[is_non_negative & find_negatives(bits)] = 0
            if self._has_element_flags:
                np.copyto(bits, base_bits, where=element_flags[: len(bits)])
            block_flags, element_flags = block_flags[len(starts) :], element_flags[len(bits) :]
        return bytes(result)

    def _view_bits(self, chunk: Buffer) -> list[NDArray[Any]]:
        return [values.view(f"<u{values.itemsize}") for values in view_runs(self._runs, chunk)]

    def _pack_flags(self, block_flags: Iterable[NDArray[Any]], element_flags: Iterable[NDArray[Any]]) -> Flags:
        """Each argument has an array for each run. `element_flags` is evaluated only with int2."""
        bitmaps = [block_flags, element_flags] if self._has_element_flags else [block_flags]
        return np.concatenate([np.packbits(np.concatenate([*arrays])) for arrays in bitmaps])


def find_negatives(bits: NDArray[Any]) -> NDArray[np.bool]:
    """`bits` is an unsigned view of floats. -0.0 is not negative."""
    return np.asarray(bits > 1 << 8 * bits.itemsize - 1)


def _find_block_starts(runs: Quantization) -> list[NDArray[np.int64]]:
    """Return the index of each block's first element in its run, for each run."""
    table = get_runs(runs).tolist()
    return [np.arange(-(position % BLOCK_SIZE), count, BLOCK_SIZE).clip(min=0) for _, _, count, position in table]
