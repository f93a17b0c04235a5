"""Starts downloads, and has the plan for a model whose hash is known: its chunks come from any holder."""

import asyncio
import functools
import weakref
from collections.abc import Callable, Sequence

from swarmledger.archive.download import Download, DownloadPlan, DownloadServices
from swarmledger.ledger.signing import Key
from swarmledger.merge.manifest import DIGEST_SIZE, hash_manifest
from swarmledger.protocol.reports import ModelId
from swarmledger.protocol.requests import ModelChunkRequest, ModelManifestRequest
from swarmledger.runtime.tasks import wait_for_futures
from swarmledger.transfer.client import DataClient
from swarmledger.transfer.decoding import ChunkBatch
from swarmledger.transfer.hedging import call_any_source
from swarmledger.transfer.scheduler import Priority
from swarmledger.transport.rpc import RpcError


class _ModelPlan:
    """The chunks may be encoded against this peer's newest model.

    A first attempt needs no manifest: each chunk has its sender's digest, and the result must be the target. An attempt
    that finds a partial file checks the stored and the new chunks against the manifest, so it replaces any wrong one.
    """

    def __init__(self, target: ModelId, client: DataClient, services: DownloadServices) -> None:
        self.merge_id: bytes | None = None
        self.chunk_bytes: float = services.store.files.layout.chunk_size
        self._target = target
        self._client = client
        self._services = services

    async def run_steps(self, download: Download) -> None:
        services = self._services
        if self._target.model_hash not in services.store.held:
            # Without a verified base model, the holders would send plain bytes instead of a difference.
            if services.store.get_newest_model() is None:
                await services.store.wait_for_newest_model()
            manifest = b""
            if download.file_name in await services.context.runtime.run_blocking(services.store.files.list_partials):
                download.begin_manifest()
                manifest = await call_any_source(
                    self._fetch_manifest,
                    download.list_holders,
                    services.scheduler.reply_seconds,
                    services.context.runtime.random,
                )
            await download.store_model(await download.assemble_model(manifest))

    async def fetch_batch(self, download: Download, source: Key, indices: list[int]) -> int:
        base = self._services.store.get_newest_model()
        is_backfill = download.priority is Priority.BACKFILL
        request = ModelChunkRequest(
            b"", self._target.model_hash, indices, base.model_hash if base else b"", is_backfill
        )
        return await download.add_batch(ChunkBatch(indices, await self._client.fetch_chunks(source, request), base))

    async def _fetch_manifest(self, source: Key) -> bytes:
        manifest, _ = await self._client.send_request(source, ModelManifestRequest(self._target.model_hash), bytes)
        is_complete = len(manifest) == DIGEST_SIZE * self._services.store.files.layout.chunk_count
        if not is_complete or hash_manifest(manifest) != self._target.manifest_hash:
            raise RpcError(f"the manifest of the model {self._target.model_hash.hex()} has another hash")
        return manifest


class Downloader:
    """Two downloads of the same file run one after the other, and the later one keeps the valid chunks."""

    def __init__(
        self,
        services: DownloadServices,
        client: DataClient,
        find_holders: Callable[[Download], Sequence[Key]],
    ) -> None:
        self._services = services
        self._client = client
        self._find_holders = find_holders
        self._running: dict[str, Download] = {}
        self._file_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()

    def start_download(
        self,
        round_number: int,
        file_name: str,
        plan: DownloadPlan,
        priority: Priority = Priority.MODEL,
        get_holders: Callable[[], Sequence[Key]] = tuple,
    ) -> Download:
        """Replace any other download of `file_name`. `get_holders` overrides the announced holders."""
        if previous := self._running.get(file_name):
            previous.cancel()
        self._services.store.active_partials.append(file_name)
        self._running[file_name] = download = Download(
            round_number,
            file_name,
            plan,
            priority,
            lambda download: get_holders() or self._find_holders(download),
            self._file_locks.setdefault(file_name, asyncio.Lock()),
            self._services,
        )
        download.ended.add_done_callback(functools.partial(self._release_download, download))
        return download

    def start_model_download(
        self,
        round_number: int,
        target: ModelId,
        priority: Priority = Priority.MODEL,
        get_holders: Callable[[], Sequence[Key]] = tuple,
    ) -> Download:
        plan = _ModelPlan(target, self._client, self._services)
        download = self.start_download(round_number, target.model_hash.hex(), plan, priority, get_holders)
        download.set_target(target)
        return download

    async def backfill_model(
        self, round_number: int, target: ModelId, get_holders: Callable[[], Sequence[Key]]
    ) -> None:
        """Fetch a committed model at the lowest priority. Return when the download has ended, stalled or no holder."""
        own_download = None
        timeout_seconds = self._services.context.get_timeout_seconds()
        if (download := self._running.get(target.model_hash.hex())) is None:
            download = own_download = self.start_model_download(round_number, target, Priority.BACKFILL, get_holders)
            download.mark_committed()
        try:
            while download.is_running and download.idle_seconds <= timeout_seconds and get_holders():
                await wait_for_futures([download.ended], timeout_seconds=timeout_seconds / 2)
        finally:
            if own_download is not None:
                own_download.cancel()

    def _release_download(self, download: Download, _: object) -> None:
        if self._running.get(download.file_name) is download:
            del self._running[download.file_name]
        self._services.store.active_partials.remove(download.file_name)
        self._services.context.on_change()
