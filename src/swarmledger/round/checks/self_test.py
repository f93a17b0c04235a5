"""A known-answer test of the kernels: it merges a fixed model with every encoding and merge rule.

spec/merge.md defines the merged bytes, so the expected digests are the same on every CPU, with or without `csrc/`.
"""

import functools
import hashlib
import logging
import math
from collections.abc import Callable

import numpy as np

from swarmledger.masking.checksums import apply_checksum
from swarmledger.masking.seeds import Mask
from swarmledger.merge.codecs import MergeInput, create_codec
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.ring.codec import RingCodec
from swarmledger.merge.ring.lanes import add_payload
from swarmledger.merge.ring.scale import RingScale
from swarmledger.merge.ring.segments import get_ring_layout
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer, TensorSpec
from swarmledger.round.secure.masks import apply_masks

logger = logging.getLogger(__name__)

_SAMPLE_COUNTS = (3, 100, 4321)
_CLIP_DISTANCE = 0.25
_TENSORS = [
    *(TensorSpec(f"{dtype}.weight", dtype, (17, 35)) for dtype in ("F64", "F32", "BF16", "F16")),
    TensorSpec("bias", "F32", (21,)),
    TensorSpec("counts", "I32", (5,)),
]

_Merged = tuple[list[Buffer], float]
"""The chunks of a merged model, and the sum of the updates' squared distances."""


def run_self_test() -> list[str]:
    """Return the names of the cases whose merged model is wrong."""
    failed_names = []
    for name, (merge_updates, expected_digest) in _CASES.items():
        try:
            chunks, squared_distance = merge_updates()
            digest = hashlib.sha256(b"".join(hash_chunks(chunks)) + f"{squared_distance:.3g}".encode()).hexdigest()[:16]
        except Exception as error:
            digest = repr(error)
        if digest != expected_digest:
            logger.error("the kernel self-test %r gives %s, expected %s", name, digest, expected_digest)
            failed_names.append(name)
    return failed_names


@functools.cache
def _create_models() -> tuple[ModelLayout, list[dict[int, Buffer]]]:
    """Return the chunks of the base model and of each update. Every float32 operation here is exact."""
    layout = ModelLayout(_TENSORS)

    def create_values(spec: TensorSpec, seed: int) -> bytes:
        noise = [hashlib.shake_128(f"{spec.name} {item}".encode()).digest(math.prod(spec.shape)) for item in (0, seed)]
        base, step = (np.frombuffer(item, np.int8).astype(np.float32) for item in noise)
        return (base / 16 + step / 1024).astype(NUMPY_DTYPES[spec.dtype]).tobytes()

    models = (b"".join(create_values(spec, seed) for spec in layout.tensors) for seed in (0, *_SAMPLE_COUNTS))
    ranges = [layout.get_chunk_range(index) for index in range(layout.chunk_count)]
    return layout, [dict(enumerate(data[offset : offset + size] for offset, size in ranges)) for data in models]


def _merge_plain_updates(compression: str, rule_name: str) -> _Merged:
    layout, (bases, *updates) = _create_models()
    codec = create_codec(layout, compression, rule_name, _CLIP_DISTANCE, b"seed")
    encoded = {
        count: codec.encode_chunks(update, bases, count, str(count))
        for update, count in zip(updates, _SAMPLE_COUNTS, strict=True)
    }
    chunks = []
    for index, base in bases.items():
        sums = codec.sum_inputs(index, [MergeInput(item[index][0], count, 1) for count, item in encoded.items()], base)
        chunks.append(codec.decode_merged(index, codec.combine_sums(index, [sums], sum(_SAMPLE_COUNTS), base), base))
    return chunks, sum(square for update in encoded.values() for _, square in update.values())


def _merge_masked_updates(code_bits: int) -> _Merged:
    layout, (bases, *updates) = _create_models()
    ring_layout = get_ring_layout(layout)
    codec = RingCodec(layout, "mean", None, b"seed", code_bits)
    steps, vector_steps = [0.25] * ring_layout.segment_count, [2.0**-40] * ring_layout.vector_count
    scale = RingScale(code_bits, steps, vector_steps, format_version=4)
    masks = [Mask(hashlib.sha256(bytes(count)).digest(), True) for count in _SAMPLE_COUNTS]
    sums = {index: bytearray(codec.get_payload_size(index)) for index in bases}
    squared_distance = 0.0
    for update, count in zip(updates, _SAMPLE_COUNTS, strict=True):
        for index, chunk in codec.measure_chunks(update, bases, count, scale).items():
            assert chunk.payload is not None
            apply_checksum(chunk.payload)
            add_payload(sums[index], chunk.payload)
            squared_distance += chunk.squared_distance
    apply_masks(sums, masks)
    # A wrong keystream would cancel in the merged model.
    chunks: list[Buffer] = [bytes(sums[0])]
    apply_masks(sums, masks, is_removal=True)
    for index, base in bases.items():
        apply_checksum(sums[index], is_removal=True)
        encoded = codec.combine_sums(index, [sums[index]], len(updates), sum(_SAMPLE_COUNTS), base, scale)
        chunks.append(codec.decode_merged(index, encoded, base))
    return chunks, squared_distance


_CASES: dict[str, tuple[Callable[[], _Merged], str]] = {
    "lossless mean": (functools.partial(_merge_plain_updates, "lossless", "mean"), "b47bff124e2f43e5"),
    "lossless median": (functools.partial(_merge_plain_updates, "lossless", "median"), "f8488951df1f66d6"),
    "lossless clipped_mean": (functools.partial(_merge_plain_updates, "lossless", "clipped_mean"), "0a090d060d8f4e6a"),
    "int8 mean": (functools.partial(_merge_plain_updates, "int8", "mean"), "bf9e96b8428ce0f3"),
    "int4 clipped_mean": (functools.partial(_merge_plain_updates, "int4", "clipped_mean"), "704b73e8cf9ecc16"),
    "int2 mean": (functools.partial(_merge_plain_updates, "int2", "mean"), "823209ecee4cfad3"),
    "masked 16 bits": (functools.partial(_merge_masked_updates, 16), "4b5499f9106f083d"),
    "masked 24 bits": (functools.partial(_merge_masked_updates, 24), "22bf7592ef3742ac"),
}
