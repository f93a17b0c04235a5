"""Serves the stored models: as a lossless delta against a model that both peers hold, or else as plain bytes."""

import functools

from swarmledger.archive.model_store import ModelStore
from swarmledger.merge.delta import create_encoding_steps
from swarmledger.merge.manifest import get_digest
from swarmledger.merge.steps import run_batch
from swarmledger.protocol.requests import ChunkReply
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.chunks import EncodedChunk, pack_chunks
from swarmledger.transport.network import BufferList
from swarmledger.transport.rpc import BulkReply, RpcError


class ModelServer:
    def __init__(self, store: ModelStore) -> None:
        self._store = store

    async def serve_manifest(self, model_hash: bytes) -> bytes:
        return (await self._open_model(model_hash)).manifest

    async def serve_chunks(self, model_hash: bytes, base_hash: bytes, indices: list[int]) -> BulkReply:
        model = await self._open_model(model_hash)
        self._store.renew_lease(base_hash)
        byte_count = len(indices) * model.content.layout.chunk_size
        encode_chunks = functools.partial(_encode_chunks, model, self._store.get_model(base_hash), indices)
        return BulkReply(functools.partial(self._store.run_with_models, byte_count, encode_chunks))

    async def _open_model(self, model_hash: bytes) -> StoredModel:
        if model_hash not in self._store.held:
            raise RpcError(f"the model {model_hash.hex() or 'of the merge'} is not held")
        self._store.renew_lease(model_hash)
        return await self._store.open_model(model_hash)


def _encode_chunks(model: StoredModel, base: StoredModel | None, indices: list[int]) -> tuple[ChunkReply, BufferList]:
    buffers = model.read_chunk_set(indices)
    if base is not None:
        layout = model.content.layout
        pairs = base.read_chunk_set(indices).items()
        buffers = run_batch(
            {index: create_encoding_steps(layout, index, buffers[index], data) for index, data in pairs}
        )
    encoding = "lossless" if base else ""
    return pack_chunks([EncodedChunk(buffers[index], get_digest(model.manifest, index), encoding) for index in indices])
