"""What the rounding of a chunk's matrices must preserve: non-negative blocks, and with int2 unchanged elements.

The *flags* of a chunk are two packed bitmaps. The first has a bit for each block of BLOCK_SIZE positions, which is set
if the block has no negative value. The second exists only with int2, because int8 and int4 round a difference of 0 to
0. It has a bit for each element, which is set if the element has the bits of the base. The flags of a merge are the
AND of its updates' flags.

Flags travel as the `encode_bitmap` of their XOR with the default flags, which are those of a matrix with both signs
that changes everywhere except in its zeros. The empty string stands for the flags of the base.

csrc/constraints.c has the same three kernels, and gives the same bytes. They return None for malformed flags.
"""

import functools
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.merge import bitmap
from swarmledger.merge.native import KernelInputs
from swarmledger.merge.quantization import BLOCK_SIZE, Quantization, get_runs, view_runs
from swarmledger.merge.schema import Buffer

Flags = NDArray[np.uint8]
DEFAULT_FLAGS = bitmap.EMPTY


def encode_flags(runs: Quantization, chunk: Buffer, base: Buffer, /) -> bytes:
    constraints = _ChunkConstraints(runs, base)
    return constraints.encode_flags(constraints.measure_flags(chunk))


def intersect_flags(runs: Quantization, inputs: KernelInputs, base: Buffer, /) -> tuple[bytes, bool] | None:
    """Return the AND of the flags of `inputs`, and whether it has any flag."""
    constraints = _ChunkConstraints(runs, base)
    flags = np.full_like(constraints.default_flags, 0xFF)
    for encoded, _, scale in inputs:
        if (input_flags := constraints.decode_flags(encoded)) is None:
            return None
        # A clipped update lies between its values and the base.
        flags &= input_flags if scale is None else input_flags & constraints.base_flags
    return constraints.encode_flags(flags), bool(flags.any())


def apply_flags(runs: Quantization, encoded: Buffer, base: Buffer, chunk: Buffer, /) -> bytes | None:
    """Return `chunk` with +0.0 for the negative values of flagged blocks, and the base's flagged elements."""
    constraints = _ChunkConstraints(runs, base)
    flags = constraints.decode_flags(encoded)
    return None if flags is None else constraints.apply_flags(flags, chunk)


def encode_run_flags(
    runs: Quantization, non_negative_runs: list[bool], is_unchanged: NDArray[np.bool], base: Buffer
) -> bytes | None:
    """Return flags that mark whole runs as non-negative, or None if none is set. `is_unchanged` has all elements."""
    if not any(non_negative_runs) and not (runs.code_bits == 2 and is_unchanged.any()):
        return None
    constraints = _ChunkConstraints(runs, base)
    return constraints.encode_flags(constraints.create_run_flags(non_negative_runs, is_unchanged))


class _ChunkConstraints:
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
    def default_flags(self) -> Flags:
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
        changes = flags ^ self.default_flags
        return b"" if changes.any() and np.array_equal(flags, self.base_flags) else bitmap.encode_bitmap(changes)

    def decode_flags(self, encoded: Buffer) -> Flags | None:
        if not encoded:
            return self.base_flags
        changes = bitmap.decode_bitmap(encoded, len(self.default_flags))
        return None if changes is None else changes ^ self.default_flags

    def apply_flags(self, flags: Flags, chunk: Buffer) -> bytes:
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
