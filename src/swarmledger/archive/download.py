"""The states of one model file that is built from other peers' chunks, and the steps that change them.

A download has one owner at a time: the gather, the catch-up or the backfill. The owner's `DownloadPlan` orders the
steps and gets the chunks. A commit that overtakes a gather passes its download to the catch-up, and it continues.
"""

import asyncio
import contextlib
import enum
import functools
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping, Sequence
from typing import Any, NamedTuple, Protocol

from swarmledger import tuning
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.signing import Key
from swarmledger.merge.manifest import hash_manifest
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.reports import ModelId
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.pipeline import run_pipeline
from swarmledger.storage.differences import DifferenceWriter
from swarmledger.storage.models import ChunkFile, CorruptModelError, StoredModel
from swarmledger.transfer.assembly import ModelAssembly
from swarmledger.transfer.bandwidth import RateMeter
from swarmledger.transfer.decoding import ChunkBatch, ChunkDecoder
from swarmledger.transfer.scheduler import Priority, Transfer, TransferScheduler
from swarmledger.transport.rpc import RpcError


class DownloadState(enum.Enum):
    """A download passes through these in order, but may skip some. Only the two fetching states wait for peers."""

    QUEUED = enum.auto()
    """An earlier download of the same file has not ended."""
    FETCHING_MANIFEST = enum.auto()
    OPENING_FILE = enum.auto()
    FETCHING_CHUNKS = enum.auto()
    STORING = enum.auto()
    """All bytes are hashed, so `result` is set, but they are not durable."""
    STORED = enum.auto()
    FAILED = enum.auto()
    """It raised an error or was cancelled."""


class DownloadPlan(Protocol):
    """What differs between the download of a named model and the gather of a merge."""

    merge_id: bytes | None
    chunk_bytes: float
    """The expected encoded size of a chunk."""

    async def run_steps(self, download: "Download") -> None:
        """Call the steps of `download`. The model must be in the store on return."""

    async def fetch_batch(self, download: "Download", source: Key, indices: list[int]) -> int:
        """Get the chunks at `indices`, pass them to `download.add_batch`, and return their encoded size."""


class DownloadServices(NamedTuple):
    store: ModelStore
    scheduler: TransferScheduler
    decoder: ChunkDecoder
    context: TaskContext
    record_model: Callable[[ModelId], None]
    """Gets each computed and each expected ID, and detects a manifest with two hashes."""


class Download:
    """Only its own methods write its fields. `Downloader.start_download` creates and starts it."""

    def __init__(
        self,
        round_number: int,
        file_name: str,
        plan: DownloadPlan,
        priority: Priority,
        find_holders: Callable[["Download"], Sequence[Key]],
        file_lock: asyncio.Lock,
        services: DownloadServices,
    ) -> None:
        self.round_number = round_number
        self.file_name = file_name
        self.merge_id = plan.merge_id
        self.priority = priority
        self.state = DownloadState.QUEUED
        self.target: ModelId | None = None
        """The model that the result must be. A gather learns it from the leader's proposal."""
        self.result: ModelId | None = None
        self.is_committed = False
        self.digests: dict[int, bytes] = {}
        """The digest of each written chunk."""
        self.meter = RateMeter()
        """Counts chunks."""
        self.max_idle_seconds = 0.0
        """The longest wait for the holders of `target` so far."""
        self._inherited_idle_seconds = 0.0
        self._services = services
        self._get_time = services.context.get_time
        self._find_holders = find_holders
        self._manifest = b""
        self._sources: Mapping[int, Key] = {}
        self._target_set_at = self._get_time()
        self._assembly: ModelAssembly | None = None
        fetch_batch = functools.partial(plan.fetch_batch, self)
        self._transfer = Transfer(priority, plan.chunk_bytes, fetch_batch, self.list_holders)
        self._task: asyncio.Task[None] | None = services.context.tasks.start_task(self._run_plan(plan, file_lock))
        self._task.add_done_callback(self._finish_task)
        self.ended: asyncio.Future[None] = services.context.tasks.loop.create_future()

    @property
    def is_running(self) -> bool:
        return self.state not in (DownloadState.STORED, DownloadState.FAILED)

    @property
    def has_file(self) -> bool:
        """Whether the model's disk space is allocated."""
        return self.state in (DownloadState.FETCHING_CHUNKS, DownloadState.STORING, DownloadState.STORED)

    @property
    def received_chunk_count(self) -> int:
        return len(self.digests)

    @property
    def hashed_chunk_count(self) -> int:
        return self._assembly.hashed_count if self._assembly else 0

    @property
    def idle_seconds(self) -> float:
        """For how long it has been waiting for other peers without receiving anything."""
        is_waiting = self.state is DownloadState.FETCHING_MANIFEST or bool(self._transfer.missing)
        return self._get_time() - self._transfer.progressed_at if is_waiting else 0.0

    @property
    def inherited_idle_seconds(self) -> float:
        """The wait of the downloads that this one replaces, until its own first chunk arrives."""
        return 0.0 if self.digests else self._inherited_idle_seconds

    @property
    def is_refused(self) -> bool:
        """Whether a request has failed, and none has succeeded."""
        return self._transfer.has_failed_request and not self.digests

    def list_holders(self) -> Sequence[Key]:
        if self.target is not None:
            idle_seconds = min(self.idle_seconds, self._get_time() - self._target_set_at) + self.inherited_idle_seconds
            self.max_idle_seconds = max(self.max_idle_seconds, idle_seconds)
        return self._find_holders(self)

    # The owner calls these.

    def set_target(self, target: ModelId) -> None:
        """From now on, every holder of `target` can serve the chunks."""
        assert self.target is None, f"the download of round {self.round_number} already has a target"
        self.target = target
        self._target_set_at = self._get_time()

    def mark_committed(self) -> None:
        assert self.target is not None, f"the download of round {self.round_number} has no target"
        self.is_committed = True
        self._transfer.is_urgent = self.priority is Priority.MODEL

    def continue_from(self, previous: "Download") -> None:
        """Take over the wait for holders from `previous`. Their refusals of its model say nothing about this one."""
        self._inherited_idle_seconds = previous.idle_seconds + previous.inherited_idle_seconds
        self._services.scheduler.clear_retry_delays(self.priority)

    def use_slow_start(self) -> None:
        """TCP limits each holder's connection, but not their sum, which would overflow the link's queue at once."""
        self._transfer.window_bytes = tuning.INITIAL_CATCH_UP_WINDOW_BYTES

    def assign_sources(self, sources: Mapping[int, Key]) -> None:
        """Pull the missing chunks from `sources`, which may name this peer, and the others from any holder."""
        self._sources = sources
        if self.state is DownloadState.FETCHING_CHUNKS and self._assembly is not None:
            indices = range(self._services.store.files.layout.chunk_count)
            missing = {index: sources.get(index) for index in indices if index not in self.digests}
            self._services.scheduler.assign_chunks(self._transfer, missing)

    def cancel(self) -> None:
        """A model that is being stored is left to finish, so that the store matches the disk."""
        if self._task is not None and self.state is not DownloadState.STORING and not self._task.cancelling():
            self._task.cancel()

    # The plan calls these steps.

    def begin_manifest(self) -> None:
        self.state = DownloadState.FETCHING_MANIFEST
        self._transfer.progressed_at = self._get_time()

    async def assemble_model(
        self,
        manifest: bytes = b"",
        *,
        defers_writeback: bool = False,
        view: ChunkFile | None = None,
        hashes_twice: bool = False,
    ) -> StoredModel:
        """Fetch, write and hash all chunks. With a `manifest`, the valid chunks of an existing file are kept.

        With `defers_writeback`, the file gets only the disk's bandwidth that is left by its base and by the difference
        that `store_model` will get. With a `view` of that difference, the file is only reserved.
        """
        services = self._services

        def is_disk_idle() -> bool:
            return view is None and services.store.is_disk_idle()

        self.state = DownloadState.OPENING_FILE
        self._manifest = manifest
        content, did_exist = await services.store.open_partial(self.file_name)
        if did_exist and manifest:
            self.digests = await self._find_valid_chunks(content)
        self._assembly = assembly = ModelAssembly(view or content, self.digests, services.context)
        self.state = DownloadState.FETCHING_CHUNKS
        try:
            self.assign_sources(self._sources)
            model = await assembly.hash_model(is_disk_idle if defers_writeback else None)
        finally:
            self._assembly = None
            services.scheduler.cancel_transfer(self._transfer)
            await assembly.close()
        result = ModelId(model.model_hash, hash_manifest(model.manifest))
        for model_id in filter(None, (self.target, result)):
            services.record_model(model_id)
        if hashes_twice:
            repeated = await ModelAssembly(model.content, self.digests, services.context).hash_model(lambda: False)
            services.record_model(ModelId(repeated.model_hash, result.manifest_hash))
            if repeated.model_hash != model.model_hash:
                raise CorruptModelError(None, f"the model of round {self.round_number} gave two different hashes")
        if self.target not in (None, result):
            raise CorruptModelError(None, f"the chunks of round {self.round_number} give another model")
        self.result = result
        self.state = DownloadState.STORING
        log_phase(self.round_number, "gathered")
        services.context.on_change()
        return model

    async def add_batch(self, batch: ChunkBatch) -> int:
        """Decode, verify and write `batch`, and return its encoded size."""
        store, decoder = self._services.store, self._services.decoder
        assert self._assembly is not None, f"a download in the state {self.state.name} got chunks"
        try:
            with store.invalidate_on_corruption():
                batches = decoder.decode_reply(batch, self._manifest, self._assembly.content)
                await self._assembly.add_chunks(len(batch.indices), batches)
        except RpcError:
            # The base is not verified when it is read, because the result is.
            if batch.base is not None and batch.base.model_hash in store.held:
                store.verify_model(batch.base.model_hash)
            raise
        self.meter.record_delivery(len(batch.indices), self._get_time())
        return sum(len(chunk.data) for chunk in batch.chunks)

    async def store_model(self, model: StoredModel, difference: DifferenceWriter | None = None) -> None:
        """Make the assembled file or its `difference` durable. The peer can then vote for the model."""
        store = self._services.store
        await store.install_model(self.file_name, model, difference, self.round_number, lambda: self.is_committed)
        log_phase(self.round_number, "stored")

    async def _find_valid_chunks(self, content: ChunkFile) -> dict[int, bytes]:
        """Use all compute threads, because the link is idle meanwhile."""

        async def iterate_jobs() -> AsyncIterator[Coroutine[Any, Any, dict[int, bytes]]]:
            for indices in content.list_batches():
                rewrite_chunks = functools.partial(content.rewrite_valid_chunks, self._manifest, indices)
                yield self._services.context.runtime.run_compute(
                    len(indices) * content.layout.chunk_size, rewrite_chunks
                )

        digests: dict[int, bytes] = {}
        async with contextlib.aclosing(run_pipeline(iterate_jobs())) as results:
            async for result in results:
                digests |= result
        return digests

    async def _run_plan(self, plan: DownloadPlan, file_lock: asyncio.Lock) -> None:
        async with file_lock:
            await plan.run_steps(self)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        """Break the reference cycles, which would keep the file open after it was pruned."""
        self.state = DownloadState.FAILED if task.cancelled() or task.exception() else DownloadState.STORED
        self._task = None
        self._transfer.release_callbacks()
        self.ended.set_result(None)
