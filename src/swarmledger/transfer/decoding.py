"""Decodes and verifies the chunks of a model. It has no event loop state, so worker threads may run it concurrently."""

import functools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import NamedTuple

from swarmledger.merge import native
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.codecs.batch_decoder import (
    ENCODING_NUMBERS,
    create_jobs,
    create_type_mask,
    is_batch_decoder_enabled,
)
from swarmledger.merge.distance import combine_squares, get_noise_factors, measure_distances
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import get_digest
from swarmledger.merge.schema import Buffer, SchemaError
from swarmledger.merge.steps import run_batch
from swarmledger.storage.disk import LocalFile
from swarmledger.storage.models import ChunkFile, StoredModel
from swarmledger.storage.ranges import get_max_batch_bytes
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transport.rpc import RpcError

ChunkDigests = dict[int, bytes]
"""The digest of each written chunk, by its index."""


class DistanceMeter(NamedTuple):
    """`distances` gets the result of `measure_distances` for each verified chunk that was encoded."""

    distances: dict[int, float | None]
    is_masked: bool


class ChunkBatch(NamedTuple):
    """The chunks of one reply, which one job decodes and writes. They are encoded against `base`.

    `on_verified` gets the chunks once their decoded bytes have the expected digests, in the thread that decodes them.
    """

    indices: Sequence[int]
    chunks: Sequence[EncodedChunk]
    base: StoredModel | None
    on_verified: Callable[[Mapping[int, EncodedChunk]], None] = lambda chunks: None
    meter: DistanceMeter | None = None


class ChunkDecoder:
    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        # Decoding depends on neither the merge rule nor the seed.
        self._get_codec = functools.cache(lambda encoding: create_codec(layout, encoding, "mean", None, b""))

    def decode_reply(self, batch: ChunkBatch, manifest: bytes, content: ChunkFile) -> Iterator[ChunkDigests]:
        """Write the chunks of `batch` to `content`, unless that is a view, and yield their digests in parts.

        Raise RpcError unless each chunk has its digest: that in `manifest`, or if that is empty its sender's.
        """
        if written := self._decode_natively(batch, manifest, content):
            yield written
        remainder = [pair for pair in zip(batch.indices, batch.chunks, strict=True) if pair[0] not in written]
        # The parts are equal, and their decoded size is bounded.
        part_count = math.ceil(len(remainder) * self._layout.chunk_size / get_max_batch_bytes(self._layout))
        for number in range(part_count):
            part = remainder[len(remainder) * number // part_count : len(remainder) * (number + 1) // part_count]
            indices, chunks = zip(*part, strict=True)
            yield self.decode_batch(batch._replace(indices=indices, chunks=chunks), manifest, content)

    def decode_batch(self, batch: ChunkBatch, manifest: bytes, content: ChunkFile) -> ChunkDigests:
        """Like `decode_reply`, with the codecs and for any kind of file."""
        chunks = dict(zip(batch.indices, batch.chunks, strict=True))
        buffers = {index: chunk.data for index, chunk in chunks.items()}
        bases: dict[int, Buffer] = {}
        if batch.base is not None and (indices := [index for index, chunk in chunks.items() if chunk.encoding]):
            bases = dict(zip(indices, batch.base.read_unverified_chunks(indices), strict=True))
            steps = {
                index: self._get_codec(chunks[index].encoding).create_decoding_steps(index, buffers[index], base_data)
                for index, base_data in bases.items()
            }
            try:
                buffers |= run_batch(steps)
            except SchemaError as error:
                raise RpcError(f"cannot decode the chunks {indices} of a model: {error}") from error
        digests = [get_digest(manifest, index) if manifest else chunks[index].digest for index in buffers]
        sizes = [self._layout.get_chunk_range(index)[1] for index in buffers]
        if [*map(len, buffers.values())] != sizes:
            raise RpcError(f"the chunks {[*buffers]} of a model do not have the sizes {sizes}")
        if (position := content.verifier.find_wrong_received_chunk([*buffers.values()], digests)) is not None:
            raise _create_digest_error([*buffers][position], digests[position])
        if (meter := batch.meter) is not None:
            decoded = {index: buffers[index] for index in bases}
            meter.distances.update(measure_distances(self._layout, decoded, bases, is_masked=meter.is_masked))
        batch.on_verified(chunks)
        if not content.is_view:
            content.write_chunks(buffers)
        return dict(zip(buffers, digests, strict=True))

    def _decode_natively(self, batch: ChunkBatch, manifest: bytes, content: ChunkFile) -> ChunkDigests:
        """Like `decode_batch`, in one native call. It leaves out the chunks that only `decode_batch` can judge."""
        base_file, meter = batch.base.content.file if batch.base else None, batch.meter
        target_descriptor = content.file.descriptor if isinstance(content.file, LocalFile) else -1
        if not is_batch_decoder_enabled() or (target_descriptor < 0 and not content.is_view):
            return {}
        base_descriptor = base_file.descriptor if isinstance(base_file, LocalFile) else -1
        encodings = ("",) if base_descriptor < 0 else ENCODING_NUMBERS
        items = [
            (index, chunk.encoding, chunk.data, get_digest(manifest, index) if manifest else chunk.digest)
            for index, chunk in zip(batch.indices, batch.chunks, strict=True)
            if chunk.encoding in encodings
        ]
        if not items:
            return {}
        noise_factors = get_noise_factors(meter.is_masked) if meter else {}
        results = native.kernels.decode_chunks(
            create_jobs(self._layout, items),
            base_descriptor,
            target_descriptor,
            meter is not None,
            create_type_mask(noise_factors),
        )
        written, checksums, distances = {}, {}, {}
        for (index, encoding, _, expected_digest), result in zip(items, results, strict=True):
            if result is not None:
                digest, checksum, squares = result
                if digest != expected_digest:
                    raise _create_digest_error(index, expected_digest)
                if math.isfinite(sum(squares)):
                    written[index], checksums[digest] = digest, checksum
                    if meter is not None and encoding:
                        distances[index] = combine_squares(self._layout, index, squares, noise_factors)
        content.verifier.add_checksums(checksums)
        if meter is not None:
            meter.distances.update(distances)
        if written:
            pairs = zip(batch.indices, batch.chunks, strict=True)
            batch.on_verified({index: chunk for index, chunk in pairs if index in written})
        return written


def _create_digest_error(index: int, expected_digest: bytes) -> RpcError:
    return RpcError(f"chunk {index} of a model does not have the digest {expected_digest.hex()}")
