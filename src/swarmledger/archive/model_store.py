"""Installs, verifies, restores and removes the model files, and keeps their `ModelIndex` current.

A *pending* model is held as a synced difference against the synced full file of its base, which is kept until
`complete_model` has synced the model's own full file. spec/storage.pml checks these rules.
"""

import asyncio
import contextlib
import functools
import logging
import weakref
from collections.abc import Callable, Iterator
from typing import Any, TypeVar

from swarmledger.archive.model_index import ModelIndex
from swarmledger.archive.writeback import DirtyPageLimit, PendingModel, get_writeback_delay, write_back_file
from swarmledger.ledger.entry import Entry
from swarmledger.ledger.history import History
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import wait_for_futures
from swarmledger.storage.differences import DifferenceWriter
from swarmledger.storage.models import (
    ChunkFile,
    CorruptModelError,
    ModelFiles,
    StoredModel,
    UnreadableModelError,
    get_owning_partial,
    parse_partial_name,
)

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


class ModelStore(ModelIndex):
    """The constructor blocks on the disk."""

    def __init__(self, files: ModelFiles, history: History, context: TaskContext) -> None:
        files.sync_models()
        super().__init__(files.recover_differences(), files.list_models(), get_writeback_delay(files), history, context)
        self.files = files
        self.active_partials: list[str] = []
        """The file name of each running download."""
        self._dirty_limit = DirtyPageLimit(files, context)
        self._openings: dict[bytes, asyncio.Task[StoredModel]] = {}
        self._locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self._opened_partials: set[str] = set()

    async def wait_for_newest_model(self) -> None:
        """Wait for a running verification of the newest model, for at most one failure timeout."""
        if verification := self._openings.get(self._newest_hash):
            await wait_for_futures([verification], timeout_seconds=self._context.get_timeout_seconds())

    async def open_model(self, model_hash: bytes) -> StoredModel:
        """Return a held model, verifying it on first use, or raise CorruptModelError."""
        return self.get_model(model_hash) or await asyncio.shield(self.verify_model(model_hash))

    def verify_model(self, model_hash: bytes) -> asyncio.Task[StoredModel]:
        if model_hash not in self._openings:
            self._openings[model_hash] = self._context.tasks.start_task(self._verify_file(model_hash))
        return self._openings[model_hash]

    def verify_current_models(self, accepted_entry: Entry | None, voted_hashes: tuple[bytes, ...]) -> None:
        """`voted_hashes` are the models of other members' votes, which this peer may have stored before a restart."""
        for model_hash in (self._newest_hash, accepted_entry.model_hash if accepted_entry else b"", *voted_hashes):
            if model_hash in self.held and model_hash not in self._open_models:
                self.verify_model(model_hash)

    async def run_with_models(self, byte_count: int, function: Callable[[], ResultT]) -> ResultT:
        """Run chunk work that reads stored models, and invalidate a model that it finds corrupt."""
        with self.invalidate_on_corruption():
            return await self._context.runtime.run_compute(byte_count, function)

    async def read_chunks(self, model: StoredModel, first_index: int, count: int) -> bytes:
        with self.invalidate_on_corruption():
            return await self._context.runtime.run_blocking(lambda: model.read_chunks(first_index, count))

    async def install_model(
        self,
        name: str,
        model: StoredModel,
        difference: DifferenceWriter | None,
        round_number: int,
        is_committed: Callable[[], bool],
    ) -> None:
        """Make the model in the partial file `name` durable, as its `difference` if possible.

        The model is pinned until `round_number` is decided.
        """
        model_hash = model.model_hash
        if difference is not None and difference.base_hash in self._pending:
            # The rest of the base's writeback is shorter than this model's. If it fails, the full file is synced.
            await self.complete_model(difference.base_hash)
        async with self._get_lock(model_hash.hex()):
            if difference is not None and self._can_store_difference(model, difference):
                model = await self._install_difference(name, model, difference)
            else:
                model = await self._install_model_file(name, model)
            self._opened_partials.discard(name)
        self.pin_model(model_hash, round_number)
        if is_committed():
            self._update_newest_model(round_number, model_hash)
            self._schedule_writeback(model_hash)
        self._add_open_model(model)

    async def complete_model(self, model_hash: bytes) -> None:
        """Try to install the full file of a pending model.

        A failure is not raised: the difference stays durable, and the next round has its own reserved space.
        """
        async with self._get_lock(model_hash.hex()):
            if (pending := self._pending.get(model_hash)) is None:
                return
            try:
                await self._write_pending_model(model_hash, pending)
            except (OSError, CorruptModelError) as error:
                logger.warning("cannot write the full file of the model %s: %s", model_hash.hex(), error)
                pending.retry_at = self._context.get_time() + self._context.get_timeout_seconds()
            finally:
                # A failed fsync may drop pages, and a trainer may be reading the file, so a retry has a new one.
                pending.file_name = ""
                pending.content = None
        self._context.on_change()

    async def restore_models(self) -> None:
        """Take back each missing model whose file verifies: one that was invalidated, or that an operator copied in."""
        stored_hashes = await self._context.runtime.run_blocking(lambda: set(self.files.list_models()))
        partial_names = await self._context.runtime.run_blocking(lambda: set(self.files.list_partials()))
        for model_hash in dict.fromkeys(self.missing.values()):
            if model_hash not in stored_hashes and (
                model_hash.hex() not in partial_names or not await self._is_partial_complete(model_hash)
            ):
                continue
            restore = self.files.restore_model if model_hash in stored_hashes else self.files.restore_partial
            async with self._get_lock(model_hash.hex()):
                # A download uses only the partial file, and waits forever if its last holder has lost the model too.
                is_downloading = model_hash not in stored_hashes and model_hash.hex() in self._opened_partials
                is_in_use = model_hash in self._pending or is_downloading
                if model_hash not in self.held and not is_in_use:
                    with contextlib.suppress(CorruptModelError):
                        await self._context.runtime.run_blocking(functools.partial(restore, model_hash))
                        logger.info("restored the model %s from its file", model_hash.hex())
                        self._add_held_model(model_hash)
                        self._context.on_change()
        for model_hash in [value for value in self._pending if value in self.missing.values()]:
            await self.complete_model(model_hash)

    async def remove_abandoned_partials(self, is_current: bool) -> None:
        """Keep a partial file that is named by a model's hash while that model is missing, or may prove to be."""
        self._opened_partials.intersection_update(self.active_partials)

        def is_abandoned(name: str) -> bool:
            model_hash = parse_partial_name(name)
            is_resumable = model_hash is not None and (not is_current or self._history.may_retain(model_hash))
            is_pending = any(name == pending.file_name for pending in self._pending.values())
            is_active = is_pending or get_owning_partial(name) in self.active_partials
            return not is_active and (not is_resumable or model_hash in self.held)

        def is_difference_abandoned(model_hash: bytes) -> bool:
            is_needed = model_hash in self.held or self._history.may_retain(model_hash)
            return is_current and model_hash in self._pending and not is_needed

        for model_hash in list(filter(is_difference_abandoned, self._pending)):
            async with self._get_lock(model_hash.hex()):
                if is_difference_abandoned(model_hash):
                    await self._remove_difference(model_hash)

        for name in filter(is_abandoned, await self._context.runtime.run_blocking(self.files.list_partials)):
            async with self._get_lock(name):
                if is_abandoned(name):
                    await self._context.runtime.run_blocking(functools.partial(self.files.remove_partial, name))

    async def open_partial(self, name: str) -> tuple[ChunkFile, bool]:
        """Return an incomplete model, and whether the file existed before."""

        def open_file() -> tuple[ChunkFile, bool]:
            did_exist = name in self.files.list_partials()
            return self.files.open_partial(name), did_exist

        async with self._get_lock(name):
            self._opened_partials.add(name)
            return await self._context.runtime.run_blocking(open_file)

    async def open_difference(
        self, name: str, capacity_bytes: int, base_hash: bytes, *, is_new_file: bool = False
    ) -> DifferenceWriter:
        """Return an empty difference for the model in the partial file `name`.

        With `is_new_file`, the earlier difference is unlinked instead of overwritten, so its readers keep its chunks.
        """
        token = self._context.runtime.create_token(8).hex() if is_new_file else ""
        if not self._pending and not self._dirty_limit.is_measured:
            self._dirty_limit.start_probe()
        async with self._get_lock(name):
            return await self._context.runtime.run_blocking(
                lambda: self.files.open_difference(name, capacity_bytes, base_hash, token)
            )

    def create_view(self, difference: DifferenceWriter) -> ChunkFile | None:
        """Return the file to assemble in place of the full file, if writing that would delay the vote."""
        base = self.get_model(difference.base_hash)
        if base is None or not self._dirty_limit.would_delay_vote(difference.base_hash in self._pending):
            return None
        return ChunkFile(difference.create_view(base.content.file), self.files.layout)

    async def prune_models(self) -> None:
        for model_hash in self.find_prunable():
            async with self._get_lock(model_hash.hex()):
                if self._is_prunable(model_hash):
                    del self.held[model_hash]
                    references = [self._open_models.pop(model_hash, None)]
                    await self._context.runtime.run_blocking(
                        functools.partial(self._remove_file, model_hash, references)
                    )
                    await self._remove_difference(model_hash)

    async def remove_withdrawn_model(self, model_hash: bytes) -> None:
        async with self._get_lock(model_hash.hex()):
            if model_hash not in self.held:
                await self._context.runtime.run_blocking(lambda: self.files.remove_model(model_hash))

    async def _is_partial_complete(self, model_hash: bytes) -> bool:
        """This takes no lock, because a resumed download would wait for the hash of its whole file."""
        if model_hash.hex() not in self._opened_partials:
            with contextlib.suppress(CorruptModelError):
                await self._context.runtime.run_blocking(lambda: self.files.verify_partial(model_hash))
                return True
        return False

    def _can_store_difference(self, model: StoredModel, difference: DifferenceWriter) -> bool:
        is_base_complete = difference.base_hash in self.held and difference.base_hash not in self._pending
        is_new = model.model_hash not in self.held and model.model_hash not in self._pending
        return is_base_complete and is_new and difference.has_model(model.manifest)

    async def _install_difference(self, name: str, model: StoredModel, difference: DifferenceWriter) -> StoredModel:
        """The base is protected from the first moment. The full file leaves `name` to another merge of the round."""
        self._pending[model.model_hash] = pending = PendingModel(difference.base_hash, self._create_file_name())

        def install_files() -> None:
            self.files.install_difference(difference, model.model_hash)
            self.files.rename_partial(name, pending.file_name)

        await self._context.runtime.run_blocking(install_files)
        if difference.base_hash not in self.held:
            return await self._install_model_file(pending.file_name, model)
        pending.content = None if model.content.is_view else model.content
        pending.due_at = self._context.get_time() + self._context.get_timeout_seconds()
        self._add_held_model(model.model_hash)
        return model

    async def _install_model_file(self, name: str, model: StoredModel) -> StoredModel:
        if model.content.is_view:
            model = await self._copy_model(model, name)
        await self._install_full_file(name, model.content, model.model_hash)
        return model

    async def _install_full_file(self, name: str, content: ChunkFile, model_hash: bytes) -> None:
        await self._context.runtime.run_blocking(lambda: self.files.install_partial(name, content, model_hash))
        # A difference file that is left over is removed at the next start.
        with contextlib.suppress(OSError):
            await self._remove_difference(model_hash)
        self._add_held_model(model_hash)

    async def _remove_difference(self, model_hash: bytes) -> None:
        if self._pending.pop(model_hash, None) is not None:
            await self._context.runtime.run_blocking(lambda: self.files.remove_difference(model_hash))

    async def _write_pending_model(self, model_hash: bytes, pending: PendingModel) -> None:
        if pending.content is not None:
            await write_back_file(pending.content, self._context.runtime)
            if model_hash in self.held:
                return await self._install_full_file(pending.file_name, pending.content, model_hash)
            # The model was invalidated, so that file may be the corrupt one.
            pending.file_name = ""
        pending.file_name = pending.file_name or self._create_file_name()
        model = await self._copy_model(await self.open_model(model_hash), pending.file_name)
        await self._install_full_file(pending.file_name, model.content, model_hash)
        self._add_open_model(model)
        self._dirty_limit.start_probe()

    async def _copy_model(self, model: StoredModel, name: str) -> StoredModel:
        """Return `model` in the partial file `name`."""
        content = await self._context.runtime.run_blocking(lambda: self.files.open_partial(name))
        with self.invalidate_on_corruption():
            await write_back_file(content, self._context.runtime, model)
        return model._replace(content=content)

    def _create_file_name(self) -> str:
        return f"pending-{self._context.runtime.create_token(8).hex()}"

    def _remove_file(self, model_hash: bytes, references: list[Any]) -> None:
        """Drop the last reference to the open file in the worker too, because closing it frees its blocks."""
        references.clear()
        self.files.remove_model(model_hash)

    def _get_lock(self, name: str) -> asyncio.Lock:
        """Return the lock that orders the renames and removals of one model's files, or of one merge's file."""
        return self._locks.setdefault(name, asyncio.Lock())

    async def _verify_file(self, model_hash: bytes) -> StoredModel:
        try:
            with self.invalidate_on_corruption():
                model = await self._context.runtime.run_blocking(lambda: self.files.open_model(model_hash))
            if model_hash in self.held and not (model.content.is_view and model_hash in self._open_models):
                self._add_open_model(model)
            return model
        finally:
            del self._openings[model_hash]

    @contextlib.contextmanager
    def invalidate_on_corruption(self) -> Iterator[None]:
        try:
            yield
        except CorruptModelError as error:
            if error.model_hash in self.held:
                logger.warning("%s; it will be fetched again", error)
                self._invalidate_model(error.model_hash)
                # An unreadable file stays in place, until it verifies again or a download replaces it.
                if not isinstance(error, UnreadableModelError):
                    self._context.tasks.start_task(self._demote_file(error.model_hash))
            raise

    async def _demote_file(self, model_hash: bytes) -> None:
        async with self._get_lock(model_hash.hex()):
            if model_hash not in self.held:
                with contextlib.suppress(FileNotFoundError):
                    await self._context.runtime.run_blocking(lambda: self.files.demote_model(model_hash))
