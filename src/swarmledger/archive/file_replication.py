"""Keeps every shared file (`ledger/shared_files.py`) at every member, and serves them.

A status lists the required files that its sender holds. A peer that lacks one downloads it from those neighbors, at
the backfill's priority unless it is in use or proposed. `protocol/changes.py` defers a change of the members, and a
setting that names a new file, until a majority of the next members holds the files.

Published models are downloaded one at a time, and only into disk space that the rounds do not need.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Callable, Iterator, Mapping

from swarmledger.archive.file_download import FileDownloader
from swarmledger.archive.file_store import BATCH_SIZE, CHUNK_BYTES, FileStore
from swarmledger.ledger.entry import Position
from swarmledger.ledger.governance import Proposal
from swarmledger.ledger.history import History
from swarmledger.ledger.shared_files import FileId, FileIndex, list_settings_files
from swarmledger.ledger.signing import Key
from swarmledger.protocol.failure_detector import Observation
from swarmledger.protocol.requests import ChunkReply, FileChunkRequest
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import TRANSIENT_ERRORS, Signal, run_until_first
from swarmledger.storage.capacity import WORKING_MODEL_COUNT
from swarmledger.transfer.chunks import pack_chunks
from swarmledger.transfer.pacer import BACKFILL_RANK, Pacer
from swarmledger.transfer.scheduler import Priority
from swarmledger.transport.network import BufferList
from swarmledger.transport.rpc import BulkReply, RpcError
from swarmledger.tuning import FREE_SPACE_MARGIN_BYTES

logger = logging.getLogger(__name__)

PRUNING_INTERVAL_SECONDS = 600.0


class FileReplication:
    def __init__(
        self,
        key: Key,
        history: History,
        store: FileStore,
        downloader: FileDownloader,
        pacer: Pacer,
        get_online: Callable[[], Mapping[Key, Observation]],
        context: TaskContext,
    ) -> None:
        self.store = store
        self.index = FileIndex(history)
        self.deferred_ids: set[FileId] = set()
        """The published models for which the disk had no space at the last attempt."""
        self._model_lock = asyncio.Lock()
        self._key = key
        self._history = history
        self._downloader = downloader
        self._pacer = pacer
        self._get_online = get_online
        self._context = context
        self._indexed_proposals: Mapping[bytes, Proposal] | None = None
        self._tasks: dict[FileId, asyncio.Task[None]] = {}
        self._changed = Signal()
        self._pruning_job = context.create_job()
        self._removal_job = context.create_job()
        self._removed_ids: set[FileId] = set()
        """A retraction removes its file only once, because a publication's command can commit after a timeout."""
        self._pinned_ids: list[FileId] = []

    @property
    def is_removal_due(self) -> bool:
        """Whether the disk may still have a retracted model."""
        return bool(self._list_removable_ids())

    @contextlib.contextmanager
    def pin_file(self, file_id: FileId) -> Iterator[None]:
        """Keep a retraction from removing the file between its upload and the command that names it."""
        self._pinned_ids.append(file_id)
        try:
            yield
        finally:
            self._pinned_ids.remove(file_id)

    def advance(self, proposals: Mapping[bytes, Proposal], *, is_current: bool) -> None:
        """Call this in every step."""
        self.index_files(proposals)
        required_ids = self.index.required_ids
        for file_id, task in list(self._tasks.items()):
            if task.done() or file_id in self.store.manifests or file_id not in required_ids:
                self._tasks.pop(file_id).cancel()
        for file_id in self.list_missing_files():
            if file_id not in self._tasks:
                self._tasks[file_id] = self._context.tasks.start_task(self._obtain_file(file_id))
        self._changed.notify()
        if not (is_current and self._history.is_complete):
            return
        if self.is_removal_due and self._removal_job.is_idle:
            self._removal_job.start(self._remove_retracted_files())
        if self.store.manifests and self._pruning_job.is_idle:
            self._pruning_job.start(self._prune_files())
            self._pruning_job.delay(PRUNING_INTERVAL_SECONDS)

    def index_files(self, proposals: Mapping[bytes, Proposal]) -> None:
        """`proposals` must be a new object after each change of the history."""
        if proposals is not self._indexed_proposals:
            self.index.index_files(proposals.values(), self._history.state.command_state)
            self._indexed_proposals = proposals
            self._removed_ids &= self.index.retracted_ids

    def list_missing_files(self) -> list[FileId]:
        return [file_id for file_id in self.index.required_ids if file_id not in self.store.manifests]

    def list_fetchable_files(self) -> list[FileId]:
        return [item for item in self.list_missing_files() if item not in self.deferred_ids and self.list_holders(item)]

    def list_held_prefixes(self) -> tuple[bytes, ...]:
        return tuple(file_id.prefix for file_id in self.index.required_ids if file_id in self.store.manifests)

    def list_holders(self, file_id: FileId) -> list[Key]:
        """Return the other online peers that hold the file."""
        observations, prefix = self._get_online().items(), file_id.prefix
        return [key for key, seen in observations if key != self._key and prefix in seen.status.file_prefixes]

    def count_copies(self, file_id: FileId, min_position: Position = (0, 0)) -> int:
        """Count the members' copies. With several groups, only the leader hears every member.

        A member before `min_position` does not count, because it may still apply an earlier retraction of the file.
        """
        online = self._get_online()
        keys = [key for key in self.list_holders(file_id) if online[key].status.voter.position >= min_position]
        keys += [self._key] * (file_id in self.store.manifests)
        return sum(key in self._history.state.members for key in keys)

    def count_current_copies(self, file_id: FileId) -> int:
        return self.count_copies(file_id, self._history.state.position)

    def lacks_settings_file(self) -> bool:
        return any(item not in self.store.manifests for item in list_settings_files(self._history.state.settings))

    def classify_missing_files(self) -> tuple[list[FileId], bool]:
        """Return the missing files that a majority of the members reports, and whether another one may be fetched.

        Only the entries before a checkpoint name the earlier code, so without them any unknown file counts.
        A file without disk space counts only at a disk that has lost its state, because a reboot has lost no copy.
        """
        majority = self._history.state.members.majority
        own_report = self._get_online().get(self._key)
        is_new_disk = own_report is None or own_report.status.voter.has_lost_state
        file_ids = self.list_missing_files() if is_new_disk else self.list_fetchable_files()
        copy_counts = {file_id: self.count_copies(file_id) for file_id in file_ids}
        has_others = any(0 < copy_count < majority for copy_count in copy_counts.values())
        if not self._history.is_complete:
            prefixes = {file_id.prefix for file_id in self.index.required_ids}
            has_others |= any(
                not prefixes.issuperset(seen.status.file_prefixes) for seen in self._get_online().values()
            )
        return [file_id for file_id, copy_count in copy_counts.items() if copy_count >= majority], has_others

    def find_endangered_hashes(self, leaver: Key) -> set[bytes]:
        """Return the hashes of the retained files that no online peer holds, if `leaver` is offline and so may."""
        if leaver in self._get_online():
            return set()
        file_ids = (item for item in self.list_missing_files() if item in self.index.retained_ids)
        return {file_id.content_hash for file_id in file_ids if not self.list_holders(file_id)}

    async def count_missing_bytes(self, file_id: FileId) -> int:
        """Return how much more free space a published model needs. It has the size of the rounds' models."""
        model_count = 1 if self._history.state.is_finished else 2 + WORKING_MODEL_COUNT
        free_bytes = await self._context.runtime.run_blocking(self.store.disk.get_free_bytes)
        return max(0, model_count * file_id.byte_count + FREE_SPACE_MARGIN_BYTES - free_bytes)

    async def serve_chunks(self, request: FileChunkRequest) -> BulkReply:
        store, indices = self.store, request.indices
        store.get_manifest(request.file_id)
        chunk_count = store.count_chunks(request.file_id)
        if not (0 < len(indices) <= BATCH_SIZE and min(indices) >= 0 and max(indices) < chunk_count):
            raise RpcError(f"expected 1 to {BATCH_SIZE} chunk indices below {chunk_count}, got {indices}")
        if request.is_backfill:
            await self._pacer.acquire_send_budget(BACKFILL_RANK, len(indices) * CHUNK_BYTES)

        async def produce_reply() -> tuple[ChunkReply, BufferList]:
            return pack_chunks(await store.read_chunks(request.file_id, indices))

        return BulkReply(produce_reply)

    async def _obtain_file(self, file_id: FileId) -> None:
        context, list_holders = self._context, functools.partial(self.list_holders, file_id)

        def get_priority() -> Priority:
            return Priority.MODEL if file_id in self.index.current_ids else Priority.BACKFILL

        async def download_file(priority: Priority) -> None:
            """End when the download is useless, or has the wrong priority. The next one keeps its chunks."""
            await run_until_first(
                self._downloader.download_file(file_id, priority, list_holders),
                self._changed.wait_until(lambda: not list_holders() or get_priority() is not priority),
            )

        async def download_model() -> None:
            async with self._model_lock:
                if not (missing_bytes := await self.count_missing_bytes(file_id)):
                    self.deferred_ids.discard(file_id)
                    return await download_file(get_priority())
            if file_id not in self.deferred_ids:
                self.deferred_ids.add(file_id)
                model_hash = file_id.content_hash.hex()
                logger.warning("the published model %s needs %d more bytes of disk space", model_hash, missing_bytes)
            await asyncio.sleep(context.get_timeout_seconds())

        while file_id not in self.store.manifests:
            try:
                await self.store.load_file(file_id)
                if file_id not in self.store.manifests:
                    if await self._changed.wait_until(list_holders, context.get_timeout_seconds()):
                        await (download_model() if file_id in self.index.model_ids else download_file(get_priority()))
            except TRANSIENT_ERRORS as error:
                context.tasks.on_transient_error(error)
                await asyncio.sleep(context.get_timeout_seconds())

    def _list_removable_ids(self) -> set[FileId]:
        return self.index.retracted_ids.difference(self._removed_ids, self._pinned_ids)

    async def _remove_retracted_files(self) -> None:
        file_ids = self._list_removable_ids()
        if not file_ids.isdisjoint(self.store.manifests):
            # A peer that lags may be about to apply a new publication, for which release 0.5.0 has counted this copy.
            await asyncio.sleep(self._context.get_timeout_seconds())
        file_ids = await self.store.remove_files(lambda: file_ids & self._list_removable_ids())
        self._removed_ids |= file_ids & self.index.retracted_ids

    async def _prune_files(self) -> None:
        await self.store.prune_files(self.index.required_ids)
