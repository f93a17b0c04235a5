"""The memory and the files that a round needs. They are prepared while the site trains, and reused in later rounds."""

import collections
import functools
from collections.abc import Sequence
from typing import NamedTuple

from swarmledger import tuning
from swarmledger.archive.model_store import ModelStore
from swarmledger.archive.writeback import is_page_cache_crowded
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.disk import Disk, File, is_disk_full
from swarmledger.storage.ranges import load_page_cache
from swarmledger.storage.scratch import Scratch, get_max_memory_bytes


class BufferSizes(NamedTuple):
    """The bytes that a round is expected to store of this site's update, of pulled inputs and of merged chunks."""

    update_bytes: int
    input_bytes: int
    difference_bytes: int


class Workspace:
    """One round's session uses its buffers at a time."""

    def __init__(self, disk: Disk, store: ModelStore, runtime: Runtime) -> None:
        self.file_name: str | None = None
        """The partial file for the open round's merged model, once it has a name."""
        self.is_file_reserved = False
        self._disk = disk
        self._store = store
        self._runtime = runtime
        self._data_size = store.files.layout.data_size
        self._max_memory_bytes = get_max_memory_bytes(store.files.layout)
        self.input_scratch = self._create_input_scratch()
        self._update_scratch: Scratch | None = None
        self._mask_scratch: Scratch | None = None
        self._difference_scratches = collections.deque[Scratch]()
        self._difference_scratch: Scratch | None = None

    def take_update_scratch(self) -> Scratch:
        scratch, self._update_scratch = self._update_scratch, None
        return scratch or Scratch(self._disk, min(2 * self._data_size, self._max_memory_bytes))

    def return_update_scratch(self, scratch: Scratch) -> None:
        self._update_scratch = scratch.reuse_buffers()

    def get_mask_scratch(self, payload_bytes: int) -> Scratch:
        """Return an empty scratch for a secure round's pair masks and codes. The last round's become unusable."""
        # Memory that holds only a part of the codes saves little time.
        max_bytes = 5 * tuning.SCRATCH_MEMORY_BYTES
        memory_bytes = min(4 * self._data_size, max_bytes) if payload_bytes <= max_bytes else 0
        self._mask_scratch = (
            self._mask_scratch.reuse_buffers() if self._mask_scratch else Scratch(self._disk, memory_bytes)
        )
        return self._mask_scratch

    def get_difference_scratch(self) -> Scratch:
        """Return the open round's. It outlives the round, for the peers that fetch the merged difference later."""
        if self._difference_scratch is None:
            is_full = len(self._difference_scratches) == tuning.KEPT_DIFFERENCE_COUNT
            memory_bytes = min(self._data_size, self._max_memory_bytes) // 8
            scratch = (
                self._difference_scratches.popleft().reuse_buffers() if is_full else Scratch(self._disk, memory_bytes)
            )
            self._difference_scratches.append(scratch)
            self._difference_scratch = scratch
        return self._difference_scratch

    def release_closed_differences(self) -> None:
        """Free the memory and the unlinked files of the closed rounds' merges. Other peers then get the full models."""
        while self._difference_scratches and self._difference_scratches[0] is not self._difference_scratch:
            self._difference_scratches.popleft().reuse_buffers()

    def get_file_name(self) -> str:
        if self.file_name is None:
            self.file_name = f"merge-{self._runtime.create_token(8).hex()}"
            self._store.active_partials.append(self.file_name)
        return self.file_name

    async def prepare_round(self, sizes: BufferSizes, difference_capacity_bytes: int) -> None:
        """Reserve the disk space for the model and its difference, and fault in the pages for the expected sizes."""
        try:
            await self._prepare_space(sizes, difference_capacity_bytes)
        except OSError as error:
            if not is_disk_full(error):
                raise
            # A peer that reports a full disk is excluded from the round, so the cache is freed first.
            self.release_closed_differences()
            await self._prepare_space(sizes, difference_capacity_bytes)

    async def _prepare_space(self, sizes: BufferSizes, difference_capacity_bytes: int) -> None:
        run_blocking, name = self._runtime.run_blocking, self.get_file_name()
        content, _ = await self._store.open_partial(name)
        self.is_file_reserved = True
        self._update_scratch = self._update_scratch or (self.take_update_scratch() if sizes.update_bytes else None)
        scratches = self._update_scratch, self.input_scratch, self.get_difference_scratch()
        for scratch, byte_count in zip(scratches, sizes, strict=True):
            if scratch is not None:
                await run_blocking(functools.partial(scratch.prepare_space, byte_count))
        files: list[tuple[File, Sequence[File]]] = []
        if difference_capacity_bytes:
            # It comes first, because the oldest difference file's pages were freed just now.
            files.append(((await self._store.open_difference(name, difference_capacity_bytes, b"")).file, ()))
        # On a crowded machine such a gather writes no full file, and the faults would delay the others' adoptions.
        if not (difference_capacity_bytes and is_page_cache_crowded(self._store.files)):
            files.append((content.file, self._store.list_superseded_files()))

        def load_files() -> None:
            """Drop the references in the worker too, because closing a pruned file frees its blocks."""
            while files:
                file, stale_files = files.pop(0)
                load_page_cache(file, lambda: self.file_name == name, stale_files)

        await run_blocking(load_files)

    def close_round(self, *, was_file_used: bool, has_next_merge: bool) -> None:
        self.input_scratch = self.input_scratch.reuse_buffers()
        if was_file_used:
            self._difference_scratch = None
        if not has_next_merge:
            self._mask_scratch = None
            self.input_scratch, self._update_scratch, self._difference_scratch = (
                self._create_input_scratch(),
                None,
                None,
            )
            self.release_closed_differences()
        if self.file_name is not None and (was_file_used or not has_next_merge):
            self._store.active_partials.remove(self.file_name)
            self.file_name, self.is_file_reserved = None, False

    def _create_input_scratch(self) -> Scratch:
        """An owner holds at most four equal shares of each update, and partial sums."""
        return Scratch(self._disk, min(5 * self._data_size, self._max_memory_bytes))
