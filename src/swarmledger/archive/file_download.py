"""Downloads one shared file from its holders, through the scheduler that also moves the models."""

import asyncio
from collections.abc import Callable, Sequence

from swarmledger.archive.file_store import BATCH_SIZE, CHUNK_BYTES, FileStore
from swarmledger.ledger.shared_files import FileId
from swarmledger.ledger.signing import Key
from swarmledger.merge.manifest import DIGEST_SIZE, get_digest, hash_chunks, split_digests
from swarmledger.protocol.requests import FileChunkRequest, FileManifestRequest
from swarmledger.runtime.context import TaskContext
from swarmledger.storage.disk import File
from swarmledger.storage.shared_files import get_partial_name
from swarmledger.transfer.client import DataClient
from swarmledger.transfer.hedging import call_any_source
from swarmledger.transfer.scheduler import Priority, Transfer, TransferScheduler
from swarmledger.transport.rpc import RpcError


class FileDownloader:
    """A holder's manifest verifies each chunk, also one of an earlier attempt. The file's hash verifies the result."""

    def __init__(
        self, store: FileStore, scheduler: TransferScheduler, client: DataClient, context: TaskContext
    ) -> None:
        self._store = store
        self._scheduler = scheduler
        self._client = client
        self._context = context

    async def download_file(
        self, file_id: FileId, priority: Priority, list_holders: Callable[[], Sequence[Key]]
    ) -> None:
        """Return once the store holds the file. Without a holder, this waits until it is cancelled."""
        store, runtime, name = self._store, self._context.runtime, get_partial_name(file_id)

        async def fetch_manifest(source: Key) -> bytes:
            manifest, _ = await self._client.send_request(source, FileManifestRequest(file_id), bytes)
            if len(manifest) != DIGEST_SIZE * store.count_chunks(file_id):
                raise RpcError(f"the manifest of the file {file_id.content_hash.hex()} has {len(manifest)} bytes")
            return manifest

        manifest = await call_any_source(fetch_manifest, list_holders, self._scheduler.reply_seconds, runtime.random)
        file = await runtime.run_blocking(lambda: store.disk.open_file(name, create=True))
        _, stored_manifest = await store.scan_file(file)
        await runtime.run_blocking(lambda: file.resize(file_id.byte_count))
        stored_digests = dict(enumerate(split_digests(stored_manifest)))
        if indices := [i for i, digest in enumerate(split_digests(manifest)) if digest != stored_digests.get(i)]:
            await self._fetch_chunks(file_id, file, manifest, indices, priority, list_holders)
        if not await store.install_partial(name, file_id):
            raise RpcError(f"the chunks of the file {file_id.content_hash.hex()} give another hash")

    async def _fetch_chunks(
        self,
        file_id: FileId,
        file: File,
        manifest: bytes,
        indices: list[int],
        priority: Priority,
        list_holders: Callable[[], Sequence[Key]],
    ) -> None:
        missing_indices, is_complete = set(indices), asyncio.Event()

        async def fetch_batch(source: Key, batch_indices: list[int]) -> int:
            request = FileChunkRequest(file_id, batch_indices, priority is Priority.BACKFILL)
            buffers = [chunk.data for chunk in await self._client.fetch_chunks(source, request)]

            def write_batch() -> None:
                if hash_chunks(buffers) != [get_digest(manifest, index) for index in batch_indices]:
                    raise RpcError(f"the chunks {batch_indices} of the file {file_id.content_hash.hex()} are corrupt")
                for index, data in zip(batch_indices, buffers, strict=True):
                    file.write(index * CHUNK_BYTES, data)
                # A large backlog of dirty pages would delay the ledger's syncs.
                first_index, last_index = min(batch_indices), max(batch_indices)
                file.start_writeback(first_index * CHUNK_BYTES, (last_index - first_index + 1) * CHUNK_BYTES)

            await self._context.runtime.run_blocking(write_batch)
            missing_indices.difference_update(batch_indices)
            if not missing_indices:
                is_complete.set()
            return sum(map(len, buffers))

        transfer = Transfer(priority, CHUNK_BYTES, fetch_batch, list_holders, max_batch_size=BATCH_SIZE)
        self._scheduler.assign_chunks(transfer, dict.fromkeys(indices))
        try:
            await is_complete.wait()
        finally:
            self._scheduler.cancel_transfer(transfer)
