"""A known-answer test of the kernels: it merges a fixed model with every encoding and merge rule.

A peer runs all cases at its start and after a mismatch, and a stage's cases in each of its batches.
spec/merge.md defines the merged bytes, so the expected digests are the same on every CPU.
"""

import functools
import hashlib
import logging
import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.settings import StudySettings
from swarmledger.masking.checksums import remove_checksums
from swarmledger.masking.seeds import Mask
from swarmledger.merge import native
from swarmledger.merge.codecs import Codec, MergeInput, batch_encoder, batch_merger, create_codec
from swarmledger.merge.codecs.batch_encoder import EncodedBatch, EncodingBatch
from swarmledger.merge.codecs.batch_merger import MergeBatch, MergedBatch
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunk, hash_chunks
from swarmledger.merge.ring.codec import LaneSecrets, RingCodec
from swarmledger.merge.ring.lanes import add_payloads
from swarmledger.merge.ring.scale import RingScale
from swarmledger.merge.ring.segments import get_ring_layout
from swarmledger.merge.schema import NUMPY_DTYPES, Buffer, TensorSpec
from swarmledger.round.secure.masks import apply_masks

logger = logging.getLogger(__name__)

_SAMPLE_COUNTS = (3, 100, 4321)
_NARROW_CODE_BITS = (0, 0, 5)
_CLIP_DISTANCE = 0.25
# Some kernels take only chunks of one dtype. Each float dtype has such a chunk of 1 KiB, and the third one is mixed.
_TENSORS = [
    TensorSpec("a", "F64", (8, 16)),
    TensorSpec("b", "F32", (16, 16)),
    TensorSpec("c", "F32", (5, 35)),
    TensorSpec("d", "F32", (61,)),
    TensorSpec("e", "I32", (20,)),
    TensorSpec("f", "BF16", (16, 32)),
    TensorSpec("g", "F16", (13, 35)),
]

_Stages = Iterator[list[Buffer]]
"""Yields the encoded updates with their distance, and then the chunks of the merged model."""


class _Case(NamedTuple):
    encoding: str
    rule_name: str
    expected_digests: tuple[str, str]
    code_bits: int = 0


class EncodingTest(NamedTuple):
    """The updates of a plain case, which a submission encodes in the same native call as its own chunks."""

    batches: list[EncodingBatch]
    expected_digest: str

    def has_passed(self, results: Iterable[EncodedBatch]) -> bool:
        figures = [item for result in results for item in result.iterate_figures()]
        distance_digest = hash_chunk(_encode_distance(sum(square for _, square, _ in figures)))
        return _join_digests([*(digest for digest, _, _ in figures), distance_digest]) == self.expected_digest


@functools.cache
def get_encoding_test(encoding: str) -> EncodingTest:
    case = next(case for case in _CASES if case.encoding == encoding)
    layout, (bases, *updates) = _create_models()
    batches = [
        batch_encoder.create_batch(layout, codec.get_encoding_parameters(count, str(count)), update, bases)
        for update, count, codec in zip(updates, _SAMPLE_COUNTS, _create_update_codecs(case), strict=True)
    ]
    return EncodingTest(batches, case.expected_digests[0])


class MergeTest(NamedTuple):
    """The merges of plain cases, which an owner computes in the same native call as its own chunks."""

    batches: list[MergeBatch]
    expected_digests: list[list[tuple[bytes, bytes] | None]]

    def has_passed(self, results: Iterable[MergedBatch]) -> bool:
        return [result.list_digests() for result in results] == self.expected_digests


_merge_tests: dict[tuple[str, str], MergeTest] = {}


def get_merge_test(encoding: str, rule_name: str) -> MergeTest | None:
    """Return None while the kernels cannot build the test, because its answers differ from the known ones.

    The case of `lossless` has the kernels of the exact parts.
    """
    if (test := _merge_tests.get((encoding, rule_name))) is not None:
        return test
    layout, (bases, *_) = _create_models()
    test, total_count = MergeTest([], []), sum(_SAMPLE_COUNTS)
    for case in (case for case in _CASES if case.encoding in (encoding, "lossless") and case.rule_name == rule_name):
        codec = _create_update_codecs(case)[0]
        parameters = codec.get_merge_parameters([(count, 1) for count in _SAMPLE_COUNTS], total_count)
        assert parameters is not None
        try:
            inputs = _list_merge_inputs(_encode_plain_updates(case))
            merged = _merge_inputs(codec, inputs)
        except SwarmLedgerError:
            return None
        if _compute_digest([chunk for _, chunk in merged]) != case.expected_digests[1]:
            return None
        buffers = [item.data for update in zip(*inputs.values(), strict=True) for item in update]
        test.batches.append(batch_merger.create_batch(layout, parameters, buffers, bases)._replace(with_digests=True))
        (result,) = batch_merger.merge_batches(test.batches[-1])
        pairs = zip(result.chunks, merged, strict=True)
        test.expected_digests.append([item and (hash_chunk(chunk), hash_chunk(data)) for item, (data, chunk) in pairs])
    return _merge_tests.setdefault((encoding, rule_name), test)


def run_self_test(
    settings: StudySettings | None = None, *, code_bits: int = 0, is_merge_tested: bool = True
) -> list[str]:
    """Return the names of the cases with a wrong result.

    With `settings`, run only those of such a study's updates, which are masked codes unless `code_bits` is 0.
    """
    failed_names = []
    for case in _CASES if settings is None else _select_cases(settings, code_bits, is_merge_tested):
        update_digest, model_digest = case.expected_digests
        if not native.IS_AVAILABLE:
            update_digest = _UPDATE_DIGESTS_WITHOUT_DELTAS.get(case.encoding, update_digest)
        expected_digests = (update_digest, model_digest)[: 1 + is_merge_tested]
        try:
            stages = _merge_masked_updates(case.code_bits) if case.code_bits else _merge_plain_updates(case)
            digests = tuple(_compute_digest(next(stages)) for _ in expected_digests)
            if settings is None and not case.code_bits and batch_encoder.is_batch_encoder_enabled():
                test = get_encoding_test(case.encoding)
                if not test.has_passed(batch_encoder.encode_batches(*test.batches)):
                    digests += ("a wrong result of encode_batches",)
        except Exception as error:
            digests = (repr(error),)
        if digests != expected_digests:
            failed_names.append(name := f"{case.encoding}{case.code_bits or ''} {case.rule_name}")
            logger.error("the kernel self-test %r gives %s, expected %s", name, digests, expected_digests)
    return failed_names


def _select_cases(settings: StudySettings, code_bits: int, is_merge_tested: bool) -> list[_Case]:
    """A masked case encodes its merged chunks as int8, so only the plain case covers another `merged_encoding`."""
    plain_key = settings.merged_encoding, settings.merge
    cases = [case for case in _CASES if code_bits and case.code_bits == code_bits]
    if not cases or (is_merge_tested and settings.merged_encoding != "int8"):
        cases += [case for case in _CASES if (case.encoding, case.rule_name) == plain_key]
    return cases


def _compute_digest(chunks: list[Buffer]) -> str:
    return _join_digests(hash_chunks(chunks))


def _join_digests(digests: list[bytes]) -> str:
    return hashlib.sha256(b"".join(digests)).hexdigest()[:16]


def _encode_distance(squared_distance: float) -> bytes:
    """The order of its sum is not specified, so only three digits count."""
    return f"{squared_distance:.3g}".encode()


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


@functools.cache
def _create_update_codecs(case: _Case) -> list[Codec]:
    """Return the codec of each update. The first has the study's code size."""
    widths = _NARROW_CODE_BITS if case.encoding == "int8" else (0,) * len(_SAMPLE_COUNTS)
    layout = _create_models()[0]
    return [create_codec(layout, case.encoding, case.rule_name, _CLIP_DISTANCE, b"seed", width) for width in widths]


def _encode_plain_updates(case: _Case) -> list[dict[int, tuple[Buffer, float]]]:
    bases, *updates = _create_models()[1]
    triples = zip(updates, _SAMPLE_COUNTS, _create_update_codecs(case), strict=True)
    return [codec.encode_chunks(update, bases, count, str(count)) for update, count, codec in triples]


def _list_merge_inputs(encoded: list[dict[int, tuple[Buffer, float]]]) -> dict[int, list[MergeInput]]:
    pairs = list(zip(encoded, _SAMPLE_COUNTS, strict=True))
    return {index: [MergeInput(update[index][0], count, 1) for update, count in pairs] for index in encoded[0]}


def _merge_inputs(codec: Codec, inputs: dict[int, list[MergeInput]]) -> list[tuple[Buffer, Buffer]]:
    """Return each encoded and decoded chunk. The second is empty if the separate operations give another result."""
    (layout, (bases, *_)), total_count = _create_models(), sum(_SAMPLE_COUNTS)
    chunks = []
    for index, (data, chunk) in batch_merger.merge_chunks(layout, codec, inputs, bases, total_count).items():
        sums = codec.sum_inputs(index, inputs[index], bases[index])
        # A study with one group merges in one operation, and any other in two.
        is_equal = data == codec.combine_sums(index, [sums], total_count, bases[index])
        chunks.append((data, chunk if is_equal and chunk == codec.decode_merged(index, data, bases[index]) else b""))
    return chunks


def _merge_plain_updates(case: _Case) -> _Stages:
    encoded = _encode_plain_updates(case)
    results = [result for update in encoded for result in update.values()]
    yield [*(data for data, _ in results), _encode_distance(sum(square for _, square in results))]
    yield [chunk for _, chunk in _merge_inputs(_create_update_codecs(case)[0], _list_merge_inputs(encoded))]


@functools.cache
def _create_masked_round(code_bits: int) -> tuple[RingCodec, RingScale, list[Mask], Codec]:
    """The last result decodes the merged chunks."""
    layout = _create_models()[0]
    ring_layout = get_ring_layout(layout)
    codec = RingCodec(layout, "mean", None, b"seed", code_bits)
    steps, vector_steps = [0.25] * ring_layout.segment_count, [2.0**-40] * ring_layout.vector_count
    scale = RingScale(code_bits, steps, vector_steps, format_version=5)
    masks = [Mask(hashlib.sha256(bytes(count)).digest(), True) for count in _SAMPLE_COUNTS]
    return codec, scale, masks, create_codec(layout, codec.merged_encoding, "mean", None, b"")


def _merge_masked_updates(code_bits: int) -> _Stages:
    bases, *updates = _create_models()[1]
    codec, scale, masks, decoder = _create_masked_round(code_bits)
    sums = {index: bytearray(codec.get_payload_size(index)) for index in bases}
    squared_distance = 0.0
    for update, count in zip(updates, _SAMPLE_COUNTS, strict=True):
        chunks = codec.measure_chunks(update, bases, count, scale, 0.0, LaneSecrets(b"", ()), True).values()
        add_payloads(zip(sums.values(), (chunk.payload or b"" for chunk in chunks), strict=True))
        squared_distance += sum(chunk.squared_distance for chunk in chunks)
    apply_masks(sums, masks)
    # A wrong keystream would cancel in the merged model.
    yield [*sums.values(), _encode_distance(squared_distance)]
    apply_masks(sums, masks, is_removal=True)
    remove_checksums([*sums.values()])
    merged = codec.combine_sums(
        {index: [sums[index]] for index in sums}, bases, len(updates), sum(_SAMPLE_COUNTS), scale
    )
    yield [chunk if chunk == decoder.decode_merged(i, data, bases[i]) else b"" for i, (data, chunk) in merged.items()]


_CASES = (
    _Case("lossless", "mean", ("c48e3e7d52ec1f8f", "975c5acd8a9967ce")),
    _Case("lossless", "clipped_mean", ("c48e3e7d52ec1f8f", "17edb56baa38aa9c")),
    _Case("lossless", "median", ("c48e3e7d52ec1f8f", "1124defb73ec8246")),
    _Case("int8", "mean", ("7da5d007d9cfe92b", "7c3ed04fda8c3741")),
    _Case("int8", "clipped_mean", ("7da5d007d9cfe92b", "8b0e6ec0908ddc03")),
    _Case("int4", "mean", ("54d542a16ff82f94", "e209c5be68d61b2a")),
    _Case("int4", "clipped_mean", ("54d542a16ff82f94", "e6197b22e513c5f5")),
    _Case("int2", "mean", ("716f1118cd9e4dcf", "b6646047ac584d82")),
    _Case("int2", "clipped_mean", ("716f1118cd9e4dcf", "ed628468740401a9")),
    _Case("masked", "mean", ("90c9a4a4c63a5ac4", "0d6186238b54f47a"), 16),
    _Case("masked", "mean", ("4684e3998f8c5ba4", "0d6186238b54f47a"), 24),
)

# Without `csrc/`, an update has raw bytes in place of its lossless deltas. The merged model is the same.
_UPDATE_DIGESTS_WITHOUT_DELTAS = {
    "lossless": "2b49e1d0ca3bd230",
    "int8": "9b850dd5c4f2942d",
    "int4": "cb6c0736a4f3bc3a",
    "int2": "d95805984626ef6f",
}
