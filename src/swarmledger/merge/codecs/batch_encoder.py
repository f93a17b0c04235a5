"""Encodes batches of an update's chunks in one native call, without running any Python code per chunk.

The bytes are those of `Codec.encode_chunks`. The call validates no value: the caller checks the distances.
"""

import functools
import struct
from array import array
from collections.abc import Iterator, Mapping
from typing import NamedTuple

from swarmledger.merge import delta, native
from swarmledger.merge.codecs.interface import EncodingParameters
from swarmledger.merge.codecs.quantized import CACHED_LAYOUT_COUNT, get_exact_layout
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import DIGEST_SIZE
from swarmledger.merge.schema import FLOAT_DTYPES, NUMPY_DTYPES, Buffer

_FIGURES = struct.Struct(f"<{DIGEST_SIZE}sdd")
_NO_TYPE = -1


class ChunkPlan(NamedTuple):
    """The runs have the format of `Quantization.runs`. With `lossless`, the exact part is the whole chunk."""

    matrix_runs: bytes
    exact_float_runs: bytes
    exact_type: int
    """The element type of the exact part's delta."""
    delta_type: int
    """That of the whole chunk's delta, if such a delta may replace the codes."""


class EncodingBatch(NamedTuple):
    plans: tuple[ChunkPlan, ...]
    chunks: tuple[Buffer, ...]
    bases: tuple[Buffer, ...]
    parameters: EncodingParameters
    with_outputs: bool = False
    with_checksums: bool = False


class EncodedBatch(NamedTuple):
    """A list that the batch did not request is empty. The checksums are taken after the encoding."""

    outputs: list[bytes]
    figures: bytes
    chunk_checksums: list[bytes]
    base_checksums: list[bytes]

    def iterate_figures(self) -> Iterator[tuple[bytes, float, float]]:
        """Yield each encoding's digest, its chunk's squared distance, and the part of that due to its matrices."""
        return _FIGURES.iter_unpack(self.figures)


def is_batch_encoder_enabled() -> bool:
    return native.is_enabled() and native.HAS_BATCH_DIGESTS


def create_batch(
    layout: ModelLayout, parameters: EncodingParameters, chunks: Mapping[int, Buffer], bases: Mapping[int, Buffer]
) -> EncodingBatch:
    """Return the batch of the chunks at the indices of `bases`, in that order."""
    plans = _list_plans(layout, bool(parameters.code_bits))
    return EncodingBatch(
        tuple(map(plans.__getitem__, bases)), tuple(map(chunks.__getitem__, bases)), (*bases.values(),), parameters
    )


def encode_batches(*batches: EncodingBatch) -> list[EncodedBatch]:
    """Run the batches in order, with one release of the GIL."""
    return [EncodedBatch(*result) for result in native.kernels.encode_batches(batches)]


@functools.lru_cache(maxsize=CACHED_LAYOUT_COUNT)
def _list_plans(layout: ModelLayout, is_quantized: bool) -> list[ChunkPlan]:
    exact_layout = get_exact_layout(layout)
    delta_layout = exact_layout if is_quantized else layout
    plans = []
    for index, parts in enumerate(exact_layout.parts):
        float_runs, segments = array("q"), delta_layout.get_segments(index)
        for dtype, offset, byte_count in segments:
            if NUMPY_DTYPES[dtype] in FLOAT_DTYPES:
                element_count = byte_count // NUMPY_DTYPES[dtype].itemsize
                float_runs.extend((native.KERNEL_TYPES.index(dtype), offset, element_count, 0))
        exact_type = delta.choose_element_type(delta_layout, index) if segments else _NO_TYPE
        delta_type = delta.choose_element_type(layout, index) if is_quantized and parts.has_16_bit_runs else _NO_TYPE
        plans.append(ChunkPlan(parts.runs, float_runs.tobytes(), exact_type, delta_type))
    return plans
