"""Builds a model file from other peers' chunks: in the gather step of a merge, a catch-up or a backfill.

A gather knows the model only by its merge ID and pulls each chunk from its owner. Once the model's hash is known,
any holder can serve it, so a gather that a commit overtakes simply continues.
"""

import asyncio
import contextlib
import dataclasses
import functools
import weakref
from collections.abc import Callable, Mapping, Sequence

from swarmledger import tuning
from swarmledger.archive.assembly import DecodedChunks, ModelAssembly
from swarmledger.archive.differences import Difference
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.signing import Key
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.manifest import DIGEST_SIZE, get_digest, hash_chunk, hash_manifest
from swarmledger.merge.schema import SchemaError
from swarmledger.protocol.messages import ModelChunkRequest, ModelId, ModelManifestRequest
from swarmledger.protocol.phases import log_phase
from swarmledger.runtime.tasks import Tasks
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.models import CorruptModelError, StoredModel
from swarmledger.transfer.bandwidth import RateMeter
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transfer.client import DataClient
from swarmledger.transfer.scheduler import Priority, Transfer, TransferScheduler
from swarmledger.transport.rpc import RpcError


@dataclasses.dataclass(eq=False)
class Download:
    """One model's download. It has one owner at a time: a round's session, the catch-up or the backfill."""

    round_number: int
    file_name: str
    target: ModelId | None = None
    difference: Difference | None = None
    """Set for a gather."""
    is_committed: bool = False
    result: ModelId | None = None
    """Set when all bytes are hashed, which is before they are durable."""
    sources: Mapping[int, Key] = dataclasses.field(default_factory=dict)
    meter: RateMeter = dataclasses.field(default_factory=RateMeter)
    """Counts chunks."""
    manifest: bytes = b""
    assembly: ModelAssembly | None = None
    transfer: Transfer | None = None
    task: asyncio.Task[None] | None = None
    """None once the download has succeeded, failed or been cancelled."""

    @property
    def received_chunk_count(self) -> int:
        return len(self.assembly.digests) if self.assembly else 0

    def is_stalled(self, now: float, timeout_seconds: float) -> bool:
        is_waiting = self.assembly is None or (self.transfer is not None and bool(self.transfer.missing))
        return is_waiting and (self.transfer is None or now - self.transfer.progressed_at > timeout_seconds)

    def cancel(self) -> None:
        """A model that is being installed is left to finish, so that the store matches the disk."""
        if self.result is None and self.task is not None and not self.task.cancelling():
            self.task.cancel()


class Downloader:
    """Runs downloads. Two of the same file run one after the other, and the later one keeps the valid chunks."""

    def __init__(
        self,
        key: Key,
        store: ModelStore,
        scheduler: TransferScheduler,
        client: DataClient,
        tasks: Tasks,
        runtime: Runtime,
        find_holders: Callable[[Download], Sequence[Key]],
        get_timeout_seconds: Callable[[], float],
        on_change: Callable[[], None],
    ) -> None:
        self._key = key
        self._store = store
        self._layout = layout = store.files.layout
        self._scheduler = scheduler
        self._client = client
        self._tasks = tasks
        self._runtime = runtime
        self._find_holders = find_holders
        self._get_timeout_seconds = get_timeout_seconds
        self._on_change = on_change
        self._running: dict[str, Download] = {}
        self._file_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        # Decoding depends on neither the merge rule nor the seed.
        self._get_decoder = functools.cache(lambda encoding: create_codec(layout, encoding, "mean", None, b""))

    def start_download(
        self, download: Download, priority: Priority = Priority.MODEL, get_holders: Callable[[], Sequence[Key]] = tuple
    ) -> Download:
        """Start `download` in place of any other one of its file. `get_holders` overrides the announced holders."""
        if previous := self._running.get(download.file_name):
            previous.cancel()
        self._running[download.file_name] = download
        self._store.active_partials.append(download.file_name)
        download.transfer = Transfer(
            priority,
            download.difference.chunk_bytes if download.difference else self._layout.chunk_size,
            functools.partial(self._fetch_chunks, download),
            lambda: get_holders() or self._find_holders(download),
            progressed_at=self._tasks.loop.time(),
        )
        download.task = self._tasks.start_task(self._run_download(download, download.transfer))
        download.task.add_done_callback(lambda _: self._release_download(download))
        return download

    async def download_model(
        self, round_number: int, target: ModelId, get_holders: Callable[[], Sequence[Key]]
    ) -> None:
        """Fetch a committed model at the lowest priority. Return when the download has ended or stalled."""
        name, own_download, timeout_seconds = target.model_hash.hex(), None, self._get_timeout_seconds()
        if (download := self._running.get(name)) is None:
            download = own_download = Download(round_number, name, target, is_committed=True)
            self.start_download(download, Priority.BACKFILL, get_holders)
        try:
            while download.task is not None and not download.is_stalled(self._tasks.loop.time(), timeout_seconds):
                await asyncio.wait([download.task], timeout=timeout_seconds / 2)
        finally:
            if own_download is not None:
                own_download.cancel()

    def assign_sources(self, download: Download, sources: Mapping[int, Key]) -> None:
        """Pull the missing chunks from `sources`, which may name this peer, and the others from any holder."""
        download.sources = sources
        if download.assembly is not None and download.transfer is not None:
            missing = (index for index in range(self._layout.chunk_count) if index not in download.assembly.digests)
            self._scheduler.assign_chunks(download.transfer, {index: sources.get(index) for index in missing})

    async def _run_download(self, download: Download, transfer: Transfer) -> None:
        async with self._file_locks.setdefault(download.file_name, asyncio.Lock()):
            if download.difference is None and download.target is not None:
                if download.target.model_hash in self._store.held:
                    return
                download.manifest = await self._fetch_manifest(download.target, transfer)
            model = await self._assemble_model(download, transfer)
            result = ModelId(model.model_hash, hash_manifest(model.manifest))
            if download.target not in (None, result):
                raise CorruptModelError(None, f"the chunks of round {download.round_number} give another model")
            download.result = result
            log_phase(download.round_number, "gathered")
            self._on_change()
            await self._store.install_model(
                download.file_name, model, download.round_number, lambda: download.is_committed
            )
        if download.difference is not None:
            download.difference.set_model_hash(result.model_hash)
        log_phase(download.round_number, "stored")

    async def _fetch_manifest(self, target: ModelId, transfer: Transfer) -> bytes:
        while True:
            holders = transfer.find_holders()
            for holder in self._runtime.random.sample(holders, len(holders)):
                with contextlib.suppress(RpcError):
                    manifest, _ = await self._client.send_request(
                        holder, ModelManifestRequest(target.model_hash), bytes
                    )
                    is_complete = len(manifest) == DIGEST_SIZE * self._layout.chunk_count
                    if is_complete and hash_manifest(manifest) == target.manifest_hash:
                        return manifest
            await asyncio.sleep(tuning.SCHEDULER_TICK_SECONDS)

    async def _assemble_model(self, download: Download, transfer: Transfer) -> StoredModel:
        content, did_exist = await self._store.open_partial(download.file_name)
        digests = {}
        if did_exist and download.manifest:
            digests = await self._runtime.run_blocking(lambda: content.rewrite_valid_chunks(download.manifest))
        download.assembly = assembly = ModelAssembly(content, digests, self._tasks, self._runtime)
        try:
            self.assign_sources(download, download.sources)
            return await assembly.hash_model()
        finally:
            self._scheduler.cancel_transfer(transfer)
            download.sources = {}
            await assembly.close()

    async def _fetch_chunks(self, download: Download, source: Key, indices: list[int]) -> int:
        difference = download.difference
        base = self._store.get_model(difference.base_hash) if difference else self._store.get_newest_model()
        if source == self._key and difference is not None:
            if not await difference.chunks.wait_for_chunks(indices, None):
                raise RpcError(f"this peer has not merged the chunks {indices}")
            chunks = [difference.chunks.load_chunk(index) for index in indices]
        else:
            merge_id, model_hash = difference and difference.merge_id, download.target and download.target.model_hash
            is_backfill = download.transfer is not None and download.transfer.priority is Priority.BACKFILL
            base_hash = base.model_hash if base else b""
            request = ModelChunkRequest(merge_id or b"", model_hash or b"", indices, base_hash, is_backfill)
            chunks = await self._client.fetch_chunks(source, request)
        assert download.assembly is not None
        try:
            await download.assembly.add_chunks(functools.partial(self._decode_chunks, download, base, indices, chunks))
        except RpcError:
            # The base is not verified when it is read, because the result is.
            if base is not None and base.model_hash in self._store.held:
                self._store.verify_model(base.model_hash)
            raise
        if difference is not None:
            difference.chunks.changed.notify()
        download.meter.record_delivery(len(indices), self._tasks.loop.time())
        return sum(len(chunk.data) for chunk in chunks)

    def _decode_chunks(
        self, download: Download, base: StoredModel | None, indices: list[int], chunks: list[EncodedChunk]
    ) -> DecodedChunks:
        decoded: DecodedChunks = {}
        for index, chunk in zip(indices, chunks, strict=True):
            data, digest = chunk.data, get_digest(download.manifest, index) if download.manifest else chunk.digest
            if chunk.encoding and base is not None:
                with contextlib.suppress(SchemaError):
                    data = self._get_decoder(chunk.encoding).decode_merged(index, data, base.content.read_chunks(index))
            if len(data) != self._layout.get_chunk_range(index)[1] or hash_chunk(data) != digest:
                raise RpcError(f"chunk {index} of the model of round {download.round_number} has another digest")
            decoded[index] = data, digest
            if download.difference is not None:
                download.difference.keep_chunk(index, chunk)
        return decoded

    def _release_download(self, download: Download) -> None:
        """Drop the references that would keep the file open after it was pruned."""
        download.task = download.transfer = download.assembly = None
        if self._running.get(download.file_name) is download:
            del self._running[download.file_name]
        self._store.active_partials.remove(download.file_name)
        self._on_change()
