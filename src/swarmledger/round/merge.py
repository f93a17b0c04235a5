"""The merge of one update list at one owner: each chunk is computed as soon as its inputs have arrived."""

import asyncio
import functools
import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from typing import Protocol

from swarmledger.ledger.entry import UpdateHeader, has_index_conflict
from swarmledger.ledger.state import StudyState
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import Buffer
from swarmledger.protocol.list_ids import compute_step_scales, compute_sum_id
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.reports import compute_attempt_id
from swarmledger.round.assignment import Assignment
from swarmledger.round.checks.stage import ComputedChunk, NativeRuns, StageCheck
from swarmledger.round.differences import Difference
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.round.services import RoundServices
from swarmledger.runtime.tasks import run_until_first
from swarmledger.runtime.threads import count_merge_jobs
from swarmledger.storage.models import CorruptModelError, StoredModel
from swarmledger.storage.ranges import get_max_batch_bytes
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk, LoadedChunks
from swarmledger.transfer.scheduler import Priority

# On a busy machine each job waits for a core and for the event loop.
_MIN_JOB_CHUNK_COUNT = 4

ComputeChunk = Callable[[int, list[Buffer], Buffer], EncodedChunk]
"""Takes a chunk index, that chunk of each input, and that chunk of the base model."""
ComputeBatch = Callable[[Mapping[int, list[Buffer]], Mapping[int, Buffer]], Mapping[int, EncodedChunk]]
"""The same for several chunk indices."""
MergeNatively = Callable[[LoadedChunks, Mapping[int, Buffer]], NativeRuns[Buffer] | None]
"""Takes the inputs' chunks at the indices of the bases, in the same order."""


def apply_to_batch(compute: ComputeChunk) -> ComputeBatch:
    return lambda inputs, bases: {index: compute(index, chunks, bases[index]) for index, chunks in inputs.items()}


def estimate_sum_bytes(layout: ModelLayout) -> int:
    """Return the size of one chunk's partial sum, which has a float64 for each float32."""
    return 2 * layout.chunk_size


class Arithmetic(Protocol):
    """The two operations of a merge on the chunk at `index`. They run in worker threads."""

    code_bits: int
    """The size of the masked codes, or 0 for plain updates."""

    def sum_inputs(self, index: int, inputs: Sequence[Buffer], base: Buffer) -> Buffer:
        """Return the partial sum of this peer's group."""

    def combine_sums(self, index: int, sums: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        """Return the merged chunk, from the partial sums of all groups."""


class Merge:
    """Writes the chunks that this peer combines to `difference`, where its own gather and the others' find them."""

    def __init__(
        self,
        state: StudyState,
        updates: tuple[UpdateHeader, ...],
        list_id: bytes,
        attempt: int,
        difference: Difference,
        inputs: Inputs,
        services: RoundServices,
    ) -> None:
        groups: dict[int, list[UpdateHeader]] = {}
        for update in updates:
            groups.setdefault(state.members.get_group_index(update.signer), []).append(update)
        self.layout = services.store.files.layout
        self.updates = updates
        self.list_id = list_id
        """The merge ID of the first attempt, which names the plans of all attempts."""
        self.attempt = attempt
        self.difference = difference
        self.sample_count = sum(update.sample_count for update in updates)
        self.keeps_indices = has_index_conflict(updates)
        self.step_scales = compute_step_scales(state, updates)
        self.group_index = state.members.get_group_index(services.signer.key)
        self.group_updates = groups.get(self.group_index, [])
        self.sum_ids = {
            index: compute_attempt_id(compute_sum_id(group, self.step_scales), attempt)
            for index, group in groups.items()
        }
        """A partial sum is named by its inputs, so it stays valid when another group's list changes."""
        self.summed_chunks: list[int] = []
        """The chunks whose partial sum this peer computes. `set_assignment` changes the list in place."""
        self.fetch_specs: dict[bytes, FetchSpec] = {}
        """What the assignment needs from other groups."""
        self._equal_updates = updates
        """The last list for which `has_updates` was true. Every step asks again."""
        self._max_distance = math.inf
        self._combined_chunks: list[int] = []
        self._state = state
        self._inputs = inputs
        self._store = services.store
        self.health = services.kernel_health
        self._runtime = services.context.runtime

    def has_updates(self, updates: tuple[UpdateHeader, ...]) -> bool:
        """Return whether this is the merge of `updates`. A prediction has no index conflict and no scaled step."""
        if updates is not self._equal_updates:
            if [update.update_id for update in self.updates] != [update.update_id for update in updates]:
                return False
            if has_index_conflict(updates) != self.keeps_indices:
                return False
            if compute_step_scales(self._state, updates) != self.step_scales:
                return False
            self._equal_updates = updates
        return True

    def set_max_distance(self, max_distance: float) -> None:
        """Add no chunks while an update's `matrix_distance` is at least `max_distance`, unless that is infinite."""
        if max_distance != self._max_distance:
            self._max_distance = max_distance
            self._inputs.changed.notify()

    def set_assignment(self, assignment: Assignment) -> None:
        """The order of the chunks must be that of the gather's requests, or a late chunk blocks the others."""
        self.summed_chunks[:] = assignment.owned_chunks
        self._combined_chunks[:] = assignment.combined_chunks
        difference = self.difference
        difference.backup_indices = set().union(*assignment.list_input_backups(self._state.settings).values())
        sum_bytes = estimate_sum_bytes(self._store.files.layout)
        self.fetch_specs = {
            sum_id: FetchSpec(Priority.PARTIAL_SUMS, self._inputs.get_chunks(sum_id), sources, sum_bytes)
            for index, sum_id in self.sum_ids.items()
            if index != self.group_index and (sources := assignment.get_owners(index, assignment.combined_chunks))
        }
        self.fetch_specs[difference.merge_id] = FetchSpec(
            Priority.COMBINED_CHUNKS, difference.chunks, assignment.other_combiners, difference.chunk_bytes
        )

    def list_unmerged_chunks(self) -> list[int]:
        """An inherited chunk that this peer has already gathered needs no inputs, except for a partial sum."""
        if self._state.members.group_count > 1:
            return self.summed_chunks
        return list(self.difference.chunks.find_missing(self.summed_chunks))

    async def reduce_inputs(
        self,
        base: StoredModel,
        inputs: list[ChunkSet],
        arithmetic: Arithmetic,
        merge_batch: ComputeBatch | None = None,
        merge_natively: MergeNatively | None = None,
    ) -> None:
        """Sum the group's `inputs` and combine the sums. Run until cancelled, because the assignment may change.

        `merge_batch` does both at once, for a study with one group, and `merge_natively` with the stage's checks.
        """

        def compute_partial_sum(index: int, chunks: Sequence[Buffer], base_chunk: Buffer) -> EncodedChunk:
            data = arithmetic.sum_inputs(index, chunks, base_chunk)
            return EncodedChunk(data, hash_chunk(data))

        def compute_merged_chunk(index: int, chunks: Sequence[Buffer], base_chunk: Buffer) -> EncodedChunk:
            return arithmetic.combine_sums(index, [arithmetic.sum_inputs(index, chunks, base_chunk)], base_chunk)

        async def run_stage(
            indices: list[int], inputs: list[ChunkSet], output: ChunkSet, compute: ComputeChunk
        ) -> None:
            await self.run_stage(base, indices, inputs, output, apply_to_batch(compute), arithmetic.code_bits)

        if self._state.members.group_count == 1:
            merge_batch = merge_batch or apply_to_batch(compute_merged_chunk)
            output = self.difference.chunks
            return await self.run_stage(
                base, self.summed_chunks, inputs, output, merge_batch, arithmetic.code_bits, merge_natively
            )
        sums = {index: self._inputs.get_chunks(sum_id) for index, sum_id in self.sum_ids.items()}
        stages = [run_stage(self._combined_chunks, [*sums.values()], self.difference.chunks, arithmetic.combine_sums)]
        if inputs:
            stages.append(run_stage(self.summed_chunks, inputs, sums[self.group_index], compute_partial_sum))
        await run_until_first(*stages)

    async def run_stage(
        self,
        base: StoredModel,
        indices: list[int],
        inputs: list[ChunkSet],
        output: ChunkSet,
        compute: ComputeBatch,
        code_bits: int,
        merge_natively: MergeNatively | None = None,
    ) -> None:
        """Compute the chunks of `output` in the order of `indices`, which `set_assignment` changes in place."""
        check = StageCheck(self.health, code_bits=code_bits, is_merge=True, is_exhaustive=self.attempt > 0)
        running_indices: set[int] = set()
        start_lock = asyncio.Lock()

        def count_batch_chunks() -> int:
            """Return how many chunks' inputs a thread loads at once."""
            next_indices = list_ready_indices()
            input_bytes = sum(chunks.count_bytes(next_indices) for chunks in inputs)
            layout = self._store.files.layout
            return max(1, 4 * get_max_batch_bytes(layout) // (input_bytes + 3 * layout.chunk_size))

        def list_ready_indices(max_count: int = 1) -> list[int]:
            if self.health.is_faulty:
                return []
            unstarted = itertools.filterfalse(running_indices.__contains__, output.find_missing(indices))
            missing = itertools.islice(unstarted, max_count)
            ready = list(itertools.takewhile(lambda index: all(index in chunks for chunks in inputs), missing))
            if self._max_distance == math.inf:
                return ready
            # The distances are read last, because a worker thread may store further chunks.
            return ready if ready and all(chunks.matrix_distance < self._max_distance for chunks in inputs) else []

        def compute_batch(
            batch: list[int], loaded: LoadedChunks, bases: Mapping[int, Buffer]
        ) -> dict[int, ComputedChunk[Buffer]]:
            """The digest of a merged chunk is that of its decoded bytes, so the runs also compare the encoded ones."""
            rows = {index: loaded.buffers[row :: len(batch)] for row, index in enumerate(batch) if index in bases}
            results = compute(rows, bases)
            return {
                index: ComputedChunk(chunk, bytes(chunk.data) if chunk.encoding else b"")
                for index, chunk in results.items()
            }

        def store_results(results: Mapping[int, ComputedChunk[Buffer]]) -> None:
            output.store_chunks({index: result.chunk for index, result in results.items()})

        def compute_and_store(batch: list[int]) -> None:
            loaded = LoadedChunks(inputs, batch)
            compute_loaded = functools.partial(compute_batch, batch, loaded)

            def compute_natively(bases: Mapping[int, Buffer]) -> NativeRuns[Buffer] | None:
                if merge_natively is None or [*bases] != batch:
                    return None
                return merge_natively(loaded, bases)

            last_index = max(indices[-1:], default=0)
            check.compute_and_store(
                base, batch, compute_loaded, last_index, store_results, loaded.verify_buffers, compute_natively
            )

        def compute_batches(job_indices: list[int], batch_count: int) -> None:
            for start in range(0, len(job_indices), batch_count):
                compute_and_store(sorted(job_indices[start : start + batch_count]))

        async def run_job(job_indices: list[int], batch_count: int) -> None:
            try:
                # Use a blocking thread, because the compute threads may have a queue of this peer's gather.
                await self._runtime.run_blocking(functools.partial(compute_batches, job_indices, batch_count))
            except CorruptModelError as error:
                if error.model_hash in self._store.held:
                    self._store.verify_model(base.model_hash)
                raise
            running_indices.difference_update(job_indices)
            output.changed.notify()
            self._inputs.changed.notify()
            if indices is self.summed_chunks and not running_indices and output.has_chunks(indices):
                log_phase(self._state.round + 1, "reduced")

        async def run_jobs() -> None:
            while True:
                # Only one task waits, because each arriving chunk evaluates the condition of every waiter.
                async with start_lock:
                    await self._inputs.changed.wait_until(list_ready_indices)
                    batch_count = count_batch_chunks()
                    job_indices = list_ready_indices(max(batch_count, _MIN_JOB_CHUNK_COUNT))
                    running_indices.update(job_indices)
                if job_indices:
                    await run_job(job_indices, batch_count)

        # Wake the readers of `output`, because a cancelled stage's job may have stored chunks without notifying them.
        output.changed.notify()
        await run_until_first(*(run_jobs() for _ in range(count_merge_jobs(self._runtime))))
