"""Decodes and verifies the chunks of a model. It has no event loop state, so worker threads may run it concurrently."""

import contextlib
import functools
from collections.abc import Callable, Sequence
from typing import NamedTuple

from swarmledger.merge.codecs import create_codec
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import get_digest, hash_chunk
from swarmledger.merge.schema import Buffer, SchemaError
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transport.rpc import RpcError

DecodedChunks = dict[int, tuple[Buffer, bytes]]
"""The verified bytes and the digest of each chunk index."""


class ChunkBatch(NamedTuple):
    """The chunks of one reply, which are the unit of decoding and writing. They are encoded against `base`.

    `on_verified` gets each chunk whose decoded bytes have the expected digest, in the thread that decodes it.
    """

    indices: Sequence[int]
    chunks: Sequence[EncodedChunk]
    base: StoredModel | None
    on_verified: Callable[[int, EncodedChunk], None] = lambda index, chunk: None


class ChunkDecoder:
    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        # Decoding depends on neither the merge rule nor the seed.
        self._get_codec = functools.cache(lambda encoding: create_codec(layout, encoding, "mean", None, b""))

    def decode_batch(self, batch: ChunkBatch, manifest: bytes) -> DecodedChunks:
        """Raise RpcError unless each chunk has its digest: that in `manifest`, or if that is empty its sender's."""
        decoded: DecodedChunks = {}
        for index, chunk in zip(batch.indices, batch.chunks, strict=True):
            data = chunk.data
            digest = get_digest(manifest, index) if manifest else chunk.digest
            if chunk.encoding and batch.base is not None:
                base_data = batch.base.content.read_chunks(index)
                with contextlib.suppress(SchemaError):
                    data = self._get_codec(chunk.encoding).decode_merged(index, data, base_data)
            if len(data) != self._layout.get_chunk_range(index)[1] or hash_chunk(data) != digest:
                raise RpcError(f"chunk {index} of a model does not have the digest {digest.hex()}")
            decoded[index] = data, digest
            batch.on_verified(index, chunk)
        return decoded
