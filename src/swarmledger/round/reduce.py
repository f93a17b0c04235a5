"""The reduce step of one sealed update list: each owned chunk is merged as soon as its inputs have arrived."""

import functools
import itertools
from collections.abc import Callable, Sequence

from swarmledger import tuning
from swarmledger.archive.differences import Difference
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.merge.codecs import Codec, MergeInput
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.schema import Buffer
from swarmledger.protocol.phases import log_phase
from swarmledger.round.assignment import Assignment
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.runtime.tasks import run_until_first
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.models import CorruptModelError, StoredModel
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk
from swarmledger.transfer.scheduler import Priority

ComputeChunk = Callable[[int, list[Buffer], Buffer], EncodedChunk]
"""Takes a chunk index, that chunk of each input, and that chunk of the base model."""


class Reducer:
    """Writes the chunks that this peer combines to `difference`, where its own gather and the others' find them."""

    def __init__(
        self,
        state: StudyState,
        key: Key,
        updates: tuple[UpdateHeader, ...],
        difference: Difference,
        inputs: Inputs,
        codec: Codec,
        store: ModelStore,
        runtime: Runtime,
    ) -> None:
        self.updates = updates
        self.difference = difference
        self.fetch_specs: dict[bytes, FetchSpec] = {}
        """What the assignment needs from other groups."""
        groups: dict[int, list[UpdateHeader]] = {}
        for update in updates:
            groups.setdefault(state.members.get_group_index(update.signer), []).append(update)
        self._state = state
        self._group_index = state.members.get_group_index(key)
        self.group_updates = groups.get(self._group_index, [])
        # A partial sum is named by its inputs, so it stays valid when another group's list changes.
        self._sum_ids = {index: hash_value([item.update_id for item in group]) for index, group in groups.items()}
        self._inputs = inputs
        self._codec = codec
        self._store = store
        self._runtime = runtime
        self._summed_chunks: list[int] = []
        self._combined_chunks: list[int] = []

    def set_assignment(self, assignment: Assignment) -> None:
        """The order of the chunks must be that of the gather's requests, or a late chunk blocks the others."""
        self._summed_chunks[:] = assignment.owned_chunks
        self._combined_chunks[:] = assignment.combined_chunks
        difference, sum_bytes = self.difference, 2 * self._store.files.layout.chunk_size
        self.fetch_specs = {
            sum_id: FetchSpec(Priority.PARTIAL_SUMS, self._inputs.get_chunks(sum_id), sources, sum_bytes)
            for index, sum_id in self._sum_ids.items()
            if index != self._group_index and (sources := assignment.get_owners(index, assignment.combined_chunks))
        }
        self.fetch_specs[difference.merge_id] = FetchSpec(
            Priority.COMBINED_CHUNKS, difference.chunks, assignment.other_combiners, difference.chunk_bytes
        )

    async def reduce_chunks(self, base: StoredModel) -> None:
        """Run until cancelled, because the assignment may change."""
        await self._reduce_inputs(base, [self._inputs.get_chunks(update.update_id) for update in self.group_updates])

    async def _reduce_inputs(self, base: StoredModel, updates: list[ChunkSet]) -> None:
        run_stage = functools.partial(self._run_stage, base)
        if self._state.members.group_count == 1:
            await run_stage(self._summed_chunks, updates, self.difference.chunks, self._merge_updates)
        sums = {index: self._inputs.get_chunks(sum_id) for index, sum_id in self._sum_ids.items()}
        stages = [run_stage(self._combined_chunks, [*sums.values()], self.difference.chunks, self._combine_sums)]
        if updates:
            stages.append(run_stage(self._summed_chunks, updates, sums[self._group_index], self._sum_updates))
        await run_until_first(*stages)

    async def _run_stage(
        self, base: StoredModel, indices: list[int], inputs: list[ChunkSet], output: ChunkSet, compute: ComputeChunk
    ) -> None:
        """Compute the chunks of `output` in the order of `indices`, which `set_assignment` changes in place."""
        # On a busy machine, each job waits for the scheduler and for one iteration of the event loop.
        max_batch_count = max(1, 4 * tuning.WORK_BATCH_BYTES // (len(inputs) * self._store.files.layout.chunk_size))

        def list_ready_indices(max_count: int = 1) -> list[int]:
            missing = itertools.islice(output.find_missing(indices), max_count)
            return list(itertools.takewhile(lambda index: all(index in chunks for chunks in inputs), missing))

        def compute_and_store(batch: list[int]) -> None:
            for index in batch:
                result = compute(index, [chunks.load_chunk(index).data for chunks in inputs], base.read_chunks(index))
                for chunks in inputs:
                    chunks.check_usable()
                output.store_chunk(index, result)

        # The job of a cancelled stage may have stored chunks since.
        output.changed.notify()
        while await self._inputs.changed.wait_until(list_ready_indices):
            batch = list_ready_indices(max_batch_count)
            try:
                # Every member waits for these chunks, so they do not queue behind this peer's gather.
                await self._runtime.run_blocking(functools.partial(compute_and_store, batch))
            except CorruptModelError as error:
                if error.model_hash in self._store.held:
                    self._store.verify_model(base.model_hash)
                raise
            output.changed.notify()
            self._inputs.changed.notify()
            if indices is self._summed_chunks and output.has_chunks(indices):
                log_phase(self._state.round + 1, "reduced")

    def _merge_updates(self, index: int, updates: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        return self._combine_sums(index, [self._add_updates(index, updates, base)], base)

    def _sum_updates(self, index: int, updates: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        return EncodedChunk(data := self._add_updates(index, updates, base), hash_chunk(data))

    def _add_updates(self, index: int, updates: Sequence[Buffer], base: Buffer) -> Buffer:
        pairs = zip(updates, self.group_updates, strict=True)
        inputs = [MergeInput(data, header.sample_count, header.distance) for data, header in pairs]
        return self._codec.sum_inputs(index, inputs, base)

    def _combine_sums(self, index: int, sums: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        data = self._codec.combine_sums(index, sums, sum(update.sample_count for update in self.updates), base)
        digest = hash_chunk(self._codec.decode_merged(index, data, base))
        return EncodedChunk(data, digest, self._state.settings.compression)
