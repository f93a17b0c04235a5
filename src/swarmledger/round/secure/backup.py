"""Keeps a member's shares and masked sums across a restart."""

import functools
import itertools
import logging
from collections.abc import Collection, Hashable, Iterable, Iterator

from swarmledger import tuning
from swarmledger.merge.manifest import hash_chunk
from swarmledger.protocol.phases import log_phase
from swarmledger.round.inputs import Inputs
from swarmledger.round.secure.seeds import SeedExchange
from swarmledger.round.services import RoundServices
from swarmledger.storage.masked_sums import MaskedSumFiles, MaskedSumHeader, MaskedSumWriter
from swarmledger.storage.ranges import get_max_batch_bytes
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk

logger = logging.getLogger(__name__)


class MaskedSumBackup:
    """Restores the round's files into `inputs` and `seeds` when it is created."""

    def __init__(self, round_number: int, inputs: Inputs, seeds: SeedExchange, services: RoundServices) -> None:
        self.saved_plan_ids: set[bytes] = set()
        """Includes the plans whose write has failed: one member's failing disk must not stall the round."""
        self._round_number = round_number
        self._files = MaskedSumFiles(services.disk, round_number)
        self._inputs = inputs
        self._seeds = seeds
        self._tasks = services.context.tasks
        self._run_blocking = services.context.runtime.run_blocking
        layout = services.store.files.layout
        self._batch_size = max(1, get_max_batch_bytes(layout) // layout.chunk_size)
        self._plan_id = b""
        self._is_save_outdated = False
        """Whether the plan has changed since the running save began."""
        self._progress_id = b""
        self._progress_count = 0
        """The chunks that the save of the plan `_progress_id` has appended, plus the windows that are on the disk."""
        self._file_plan_ids: list[bytes] = []
        """The plans that may have a file, the oldest first."""
        self._save_job = services.context.create_job()
        self._restore_job = services.context.create_job()
        self._restore_job.start(self._restore_files())

    def save_plan(self, plan_id: bytes, update_ids: Collection[bytes], sum_id: bytes, indices: list[int]) -> None:
        """Save the shares of `update_ids` and the chunks of `sum_id` as they arrive. Call at each step."""
        if plan_id != self._plan_id:
            self._plan_id = plan_id
            # The job ends by itself, because a cancelled one's worker thread could still use the partial file.
            self._is_save_outdated = True
            self._inputs.changed.notify()
        has_shares = all(map(self._seeds.held.__contains__, update_ids))
        if has_shares and plan_id not in self.saved_plan_ids and self._save_job.is_idle:
            header = MaskedSumHeader(self._seeds.export_shares(update_ids), sum_id, indices)
            self._is_save_outdated = False
            self._save_job.start(self._save_file(plan_id, header))

    def list_chunk_counts(self) -> Iterator[tuple[Hashable, int]]:
        """Yield the save's counter of `ProgressMarks`, because a disk may need longer than a stall's timeout."""
        yield (MaskedSumBackup, self._progress_id), self._progress_count

    def close(self, *, is_committed: bool) -> None:
        for job in (self._save_job, self._restore_job):
            job.cancel()
        if is_committed:
            self._tasks.start_task(self._run_blocking(self._files.remove_files))

    async def _save_file(self, plan_id: bytes, header: MaskedSumHeader) -> None:
        chunks = self._inputs.get_chunks(header.sum_id)
        self._progress_id, self._progress_count = plan_id, 0
        try:
            writer = await self._run_blocking(functools.partial(self._files.create_writer, plan_id, header))
            if not await self._write_chunks(writer, chunks, header.indices):
                return
            log_phase(self._round_number, "copied")
            self._file_plan_ids = [item for item in self._file_plan_ids if item != plan_id] + [plan_id]
            while len(self._file_plan_ids) > tuning.KEPT_PLAN_COUNT:
                oldest_plan_id = self._file_plan_ids.pop(0)
                self.saved_plan_ids.discard(oldest_plan_id)
                await self._run_blocking(functools.partial(self._files.remove_plan, oldest_plan_id))
            while writer.has_pending_window:
                await self._run_blocking(writer.finish_window)
                self._progress_count += 1
            await self._run_blocking(writer.finish_file)
        except OSError as error:
            logger.warning("the round's shares and masked sums are held only in memory: %s", error)
            # The end of this job wakes the peer, whose status then names the plan.
            await self._inputs.changed.wait_until(lambda: self._is_save_outdated or chunks.has_chunks(header.indices))
        self.saved_plan_ids.add(plan_id)
        log_phase(self._round_number, "saved")

    async def _write_chunks(self, writer: MaskedSumWriter, chunks: ChunkSet, indices: list[int]) -> bool:
        """Append the chunks in batches as they arrive. Return False if the plan changes first."""
        remaining_indices = iter(indices)
        while batch := list(itertools.islice(remaining_indices, self._batch_size)):
            await self._inputs.changed.wait_until(lambda: self._is_save_outdated or chunks.has_chunks(batch))
            if self._is_save_outdated:
                return False
            await self._run_blocking(functools.partial(_append_chunks, writer, chunks, batch))
            self._progress_count += len(batch)
        return True

    async def _restore_files(self) -> None:
        plan_ids = await self._run_blocking(self._files.list_plan_ids)
        self._file_plan_ids[:0] = [plan_id for plan_id in plan_ids if plan_id not in self._file_plan_ids]
        for header, records in await self._run_blocking(self._files.read_files):
            self._seeds.import_shares(header.encrypted_shares)
            chunks = self._inputs.get_chunks(header.sum_id)
            await self._run_blocking(functools.partial(_restore_chunks, chunks, header.indices, records))
            chunks.changed.notify()
            self._inputs.changed.notify()


def _append_chunks(writer: MaskedSumWriter, chunks: ChunkSet, indices: list[int]) -> None:
    offsets = writer.append_records((chunk.data, chunk.digest) for chunk in chunks.load_chunks(indices))
    chunks.move_chunks(writer.file, dict(zip(indices, offsets, strict=True)))


def _restore_chunks(chunks: ChunkSet, indices: list[int], records: Iterable[bytes | None]) -> None:
    for index, data in zip(indices, records, strict=False):
        if data is not None:
            chunks.store_chunk(index, EncodedChunk(data, hash_chunk(data)))
