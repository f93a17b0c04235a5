"""The submit step: reads a trainer's safetensors stream into validated and encoded chunks.

The owners can pull a chunk as soon as it is encoded. That is safe, because only a signed update is ever sealed, and
an update is signed only after its last chunk has passed validation. Each chunk carries the distance so far, which
limits a merge before the seal (`planning/prediction.py`).
"""

import abc
import dataclasses
import functools
import math
import threading
from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.ledger.commands.privacy_records import PrivacyDeclaration
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.merge.codecs import Codec, batch_encoder
from swarmledger.merge.codecs.batch_encoder import is_batch_encoder_enabled
from swarmledger.merge.codecs.quantized import CACHED_LAYOUT_COUNT, subtract_vector_distance
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunk, hash_chunks, hash_manifest
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, Buffer, SchemaError, describe_tensor, parse_header_length
from swarmledger.merge.sha256 import Sha256
from swarmledger.merge.unnoised import check_unnoised_tensors
from swarmledger.merge.untrained import parse_untrained_tensors, restore_base_tensors
from swarmledger.merge.validation import limit_squared_distance, needs_value_check
from swarmledger.round.blocks import (
    BlockPipeline,
    BlockSource,
    ChangedBlockError,
    ChunkChecksums,
    StreamSource,
    read_blocks,
)
from swarmledger.round.checks.health import MismatchError
from swarmledger.round.checks.stage import ComputedChunk, NativeRuns, StageCheck
from swarmledger.round.services import RoundServices
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.models import StoredModel
from swarmledger.storage.ranges import choose_batch_bytes
from swarmledger.storage.scratch import Scratch
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk


@dataclasses.dataclass(frozen=True)
class UpdateRequest:
    """What a trainer states about its update."""

    round: int
    base_model_hash: bytes
    sample_count: int
    step_count: int | None = None
    metrics: dict[str, float] = dataclasses.field(default_factory=dict)
    base_model_metrics: dict[str, float] = dataclasses.field(default_factory=dict)
    content_length: int | None = None
    evaluation_sample_count: int | None = None
    preprocessing_fingerprint: str | None = None
    code_hash: str | None = None
    privacy: PrivacyDeclaration | None = None
    update_hash: bytes | None = None


class ChunkFigures(NamedTuple):
    """What the header needs of one chunk. `index_digest` is empty unless the chunk changes an index tensor."""

    squared_distance: float
    squared_matrix_distance: float
    index_digest: bytes


SubmittedChunks = dict[int, ComputedChunk[ChunkFigures]]


class Submission(abc.ABC):
    """One update, from HTTP or shared memory."""

    def __init__(
        self,
        member_name: str,
        sample_count: int,
        scratch: Scratch,
        services: RoundServices,
    ) -> None:
        store, runtime = services.store, services.context.runtime
        self.update_id = runtime.create_token(16)
        self.sample_count = sample_count
        self.scratch = scratch
        self.chunks = ChunkSet(scratch)
        self.min_matrix_distance = 0.0
        """Of a plain update: the first positive distance after `EARLY_DISTANCE_BYTES`. It changes only once."""
        self._member_name = member_name
        self._on_change = services.context.on_change
        self._store = store
        self._health = services.kernel_health
        self._check = StageCheck(services.kernel_health)
        self._layout = store.files.layout
        self._runtime = runtime
        self._body_hash = Sha256()
        self._untrained_names = frozenset[str]()
        self._is_private = False
        self._digests: dict[int, bytes] = {}
        self._index_digests: dict[int, bytes] = {}
        """For each chunk that changes an index tensor, the digest of its part of these tensors."""
        self._squared_distances: list[float] = []
        self._squared_matrix_distances: list[float] = []
        self._squared_matrix_distance = 0.0
        """The running sum of that list, whose rounding depends on the order of the threads."""
        self._distance_lock = threading.Lock()

    def compute_distances(self) -> tuple[float, float]:
        """Return the `distance` and the `matrix_distance` of the chunks that were read."""
        return math.sqrt(math.fsum(self._squared_distances)), math.sqrt(math.fsum(self._squared_matrix_distances))

    async def read_update(self, request: UpdateRequest, body: AsyncIterator[Buffer], base: StoredModel) -> UpdateHeader:
        """Return the unsigned header. Raises SchemaError as soon as the stream is found invalid."""
        layout, runtime = self._layout, self._runtime
        header, remainder = await _read_header(body)
        self._body_hash.add_buffers([header])
        runs = await runtime.run_compute(len(header), lambda: layout.map_header(header[HEADER_PREFIX_BYTES:]))
        self._untrained_names = parse_untrained_tensors(layout, header)
        self._is_private = request.privacy is not None
        source = body if isinstance(body, BlockSource) else StreamSource(body, choose_batch_bytes(layout), runtime)
        encode_chunks = functools.partial(self._encode_chunks, base=base)
        pipeline = BlockPipeline(source, remainder, self._body_hash, ChunkSplitter(layout, runs), encode_chunks)
        try:
            with self._store.invalidate_on_corruption():
                await pipeline.process_blocks(self._report_progress)
        except ChangedBlockError as error:
            self._health.record_mismatch(str(error))
            raise MismatchError(str(error)) from error
        return self._create_header(request)

    def _report_progress(self) -> None:
        self.chunks.changed.notify()

    def _encode_chunks(self, chunks: dict[int, Buffer], base: StoredModel) -> ChunkChecksums:
        """Several threads call this at once. The header's sums of the distances are exact, so order has no effect."""
        restored = self._restore_untrained_tensors(chunks, base)
        if self._is_private:
            check_unnoised_tensors(self._layout, chunks | restored, base.read_chunk_set)
        checksums = self._store_checked_chunks(chunks | restored, base)
        if restored != self._restore_untrained_tensors(chunks, base):
            raise ChangedBlockError(f"one of the chunks {sorted(restored)} changed during its encoding")
        return None if restored else checksums

    def _store_results(self, results: SubmittedChunks) -> None:
        figures = {index: result.details for index, result in results.items()}
        self._index_digests.update({index: item.index_digest for index, item in figures.items() if item.index_digest})
        matrix_distances = [item.squared_matrix_distance for item in figures.values()]
        with self._distance_lock:
            self._squared_distances += [item.squared_distance for item in figures.values()]
            self._squared_matrix_distances += matrix_distances
            self._squared_matrix_distance += sum(matrix_distances)
        distance = math.sqrt(self._squared_matrix_distance)
        self.chunks.store_chunks(
            {index: EncodedChunk(*result.chunk[:3], distance) for index, result in results.items()}
        )
        self._digests.update({index: result.chunk.digest for index, result in results.items()})

    def _restore_untrained_tensors(self, chunks: Mapping[int, Buffer], base: StoredModel) -> dict[int, Buffer]:
        """Return a copy of each chunk that has untrained tensors, with the base's values in them."""
        bases = base.read_chunk_set(chunks) if self._untrained_names else {}
        restore_chunk = functools.partial(restore_base_tensors, self._layout, self._untrained_names)
        restored = {index: restore_chunk(index, chunks[index], data) for index, data in bases.items()}
        return {index: chunk for index, chunk in restored.items() if chunk is not chunks[index]}

    @abc.abstractmethod
    def _store_checked_chunks(self, chunks: Mapping[int, Buffer], base: StoredModel) -> ChunkChecksums:
        """Validate `chunks`, and call `_store_results`. Raise an error unless the results pass `_check`."""

    def _compute_figures(self, index: int, chunk: Buffer, base: Buffer, squared_distance: float) -> ChunkFigures:
        values = base_values = b""
        if ranges := self._layout.find_index_ranges(index):
            values, base_values = (b"".join(memoryview(data)[item] for item in ranges) for data in (chunk, base))
        return ChunkFigures(
            squared_distance,
            subtract_vector_distance(self._layout, index, chunk, base, squared_distance),
            b"" if values == base_values else hash_chunk(values),
        )

    def _create_header(self, request: UpdateRequest) -> UpdateHeader:
        layout = self._layout
        if missing_indices := set(range(layout.chunk_count)) - self._digests.keys():
            tensor, _ = layout.find_element(sum(layout.get_chunk_range(min(missing_indices))) - 1)
            raise SchemaError(f"the file is truncated: data is missing in or before {describe_tensor(tensor.name)}")
        distance, matrix_distance = self.compute_distances()
        return UpdateHeader(
            signer=b"",
            signature=b"",
            round=request.round,
            base_model_hash=request.base_model_hash,
            update_hash=self._body_hash.finish_digest(),
            manifest_hash=hash_digests(self._digests),
            sample_count=request.sample_count,
            step_count=request.step_count,
            metrics={name: float(value) for name, value in request.metrics.items()},
            base_model_metrics={name: float(value) for name, value in request.base_model_metrics.items()},
            distance=distance,
            update_id=self.update_id,
            matrix_distance=matrix_distance,
            evaluation_sample_count=request.evaluation_sample_count,
            index_digest=hash_value(sorted(self._index_digests.items())) if self._index_digests else b"",
        )


class PlainSubmission(Submission):
    """Stores the chunks as `codec` encodes them."""

    def __init__(
        self, member_name: str, sample_count: int, scratch: Scratch, codec: Codec, services: RoundServices
    ) -> None:
        super().__init__(member_name, sample_count, scratch, services)
        self._codec = codec
        self._parameters = codec.get_encoding_parameters(sample_count, member_name)

    def _report_progress(self) -> None:
        """A smaller rest than `EARLY_DISTANCE_BYTES` is signed before a further status would reach the leader."""
        super()._report_progress()
        read_bytes = self.chunks.chunk_count * self._layout.chunk_size
        is_early = tuning.EARLY_DISTANCE_BYTES <= read_bytes <= self._layout.data_size - tuning.EARLY_DISTANCE_BYTES
        if is_early and not self.min_matrix_distance and 0 < self.chunks.matrix_distance < math.inf:
            self.min_matrix_distance = self.chunks.matrix_distance
            self._on_change()

    def _store_checked_chunks(self, chunks: Mapping[int, Buffer], base: StoredModel) -> ChunkChecksums:
        checksums: dict[int, bytes] = {}

        def encode_natively(bases: Mapping[int, Buffer]) -> NativeRuns[ChunkFigures] | None:
            checksums.clear()
            if not is_batch_encoder_enabled():
                return None
            batch = batch_encoder.create_batch(self._layout, self._parameters, chunks, bases)
            test = self._health.get_encoding_test()
            first, *test_results, second = batch_encoder.encode_batches(
                batch._replace(with_outputs=True), *test.batches, batch._replace(with_checksums=True)
            )
            results = {
                index: ComputedChunk(EncodedChunk(data, digest), ChunkFigures(square, matrix_square, b""))
                for index, data, (digest, square, matrix_square) in zip(
                    bases, first.outputs, first.iterate_figures(), strict=True
                )
            }
            are_runs_equal, has_passed_test = first.figures == second.figures, test.has_passed(test_results)
            squared_distance = sum(result.details.squared_distance for result in results.values())
            # A finite distance proves that all values are finite. Otherwise the codec finds the invalid one.
            if are_runs_equal and has_passed_test and limit_squared_distance(squared_distance) == math.inf:
                return None
            checksums.update(zip(bases, second.chunk_checksums, strict=True))
            return NativeRuns(results, are_runs_equal, has_passed_test, second.base_checksums)

        def encode_chunks(bases: Mapping[int, Buffer]) -> SubmittedChunks:
            selected = {index: chunks[index] for index in bases}
            encoded = self._codec.encode_chunks(selected, bases, self.sample_count, self._member_name)
            digests = hash_chunks([data for data, _ in encoded.values()])
            return {
                index: ComputedChunk(
                    EncodedChunk(data, digest), self._compute_figures(index, chunks[index], bases[index], square)
                )
                for (index, (data, square)), digest in zip(encoded.items(), digests, strict=True)
            }

        # The two functions round distances differently, and a deferred sample repeats only a part of its batch. So
        # the choice between them depends on the chunk alone.
        special_indices = (chunks.keys() & _find_special_chunks(self._layout)) | self._codec.find_unbatched_chunks(
            chunks
        )
        arguments = encode_chunks, self._layout.chunk_count - 1, self._store_results
        self._check.compute_and_store(
            base, chunks.keys() - special_indices, *arguments, compute_natively=encode_natively
        )
        if special_indices:
            self._check.compute_and_store(base, special_indices, *arguments)
        return checksums


@functools.lru_cache(maxsize=CACHED_LAYOUT_COUNT)
def _find_special_chunks(layout: ModelLayout) -> frozenset[int]:
    """Return the chunks that need a check of their values or an index digest, which the batch encoder lacks."""
    indices = range(layout.chunk_count)
    return frozenset(index for index in indices if needs_value_check(layout, index) or layout.find_index_ranges(index))


def hash_digests(digests: Mapping[int, bytes]) -> bytes:
    """Return the hash of the manifest, given the digest of every chunk by its index."""
    return hash_manifest(b"".join(digests[index] for index in range(len(digests))))


async def hash_body(body: AsyncIterator[Buffer], runtime: Runtime) -> bytes:
    """Return the SHA-256 of a request body, which is computed in worker threads."""
    body_hash = Sha256()
    async for block in read_blocks(body, tuning.WORK_BATCH_BYTES):
        await runtime.run_blocking(functools.partial(body_hash.add_buffers, block.parts))
    return body_hash.finish_digest()


async def _read_header(body: AsyncIterator[Buffer]) -> tuple[bytes, bytes]:
    """Return the header with its length prefix, and the bytes that were read past it."""
    received = bytearray()
    async for data in body:
        received += data
        if len(received) >= HEADER_PREFIX_BYTES:
            end = HEADER_PREFIX_BYTES + parse_header_length(bytes(received[:HEADER_PREFIX_BYTES]))
            if len(received) >= end:
                return bytes(received[:end]), bytes(received[end:])
    raise SchemaError(f"the file is truncated: it ends after {len(received)} bytes, inside the safetensors header")
