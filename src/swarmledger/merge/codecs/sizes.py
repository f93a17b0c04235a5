"""Expected encoded sizes, for plans and advice before any update has been measured."""

import functools
import math

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.quantization import CODE_BITS, STEP_BYTES, get_block_size, is_quantized
from swarmledger.merge.ring.lanes import LANE_BYTES, NARROW_CODE_BITS
from swarmledger.merge.ring.vectors import count_wide_lanes
from swarmledger.merge.schema import NUMPY_DTYPES, compute_tensor_size

# Encoded size / raw size. Real training leaves 0.35 to 0.86 of float32; a 16-bit float has fewer random low bits.
_LOSSLESS_FRACTIONS = {"F32": 0.7, "F16": 0.6, "BF16": 0.45}


@functools.lru_cache(maxsize=16)
def estimate_update_size(layout: ModelLayout, encoding: str) -> int:
    """Return the expected byte count of an encoded update in which every tensor changes."""
    total_size = 0.0
    for spec in layout.tensors:
        size = compute_tensor_size(spec) * _LOSSLESS_FRACTIONS.get(spec.dtype, 1.0)
        if encoding == "masked" and is_quantized(spec):
            size = math.prod(spec.shape) * NARROW_CODE_BITS / 8
        elif encoding == "masked":
            size = LANE_BYTES * count_wide_lanes(NUMPY_DTYPES[spec.dtype], math.prod(spec.shape))
        elif encoding in CODE_BITS and is_quantized(spec):
            bits_per_element = CODE_BITS[encoding] + (8 * STEP_BYTES + 1) / get_block_size(
                CODE_BITS[encoding], spec.dtype
            )
            size = min(size, math.prod(spec.shape) * bits_per_element / 8)
        total_size += size
    return math.ceil(total_size)


def estimate_code_bit_fraction(layout: ModelLayout) -> float:
    """Return the fraction of an int8 update's bytes that each bit per code takes."""
    full_size, half_size = (estimate_update_size(layout, encoding) for encoding in ("int8", "int4"))
    return (full_size - half_size) / (CODE_BITS["int8"] - CODE_BITS["int4"]) / max(1, full_size)
