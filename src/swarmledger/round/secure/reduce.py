"""The reduce step with secure aggregation: add the masked chunks, copy the sums, and unmask them after the decision."""

import logging
from collections.abc import Callable, Mapping, Sequence

from swarmledger.archive.differences import Difference
from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.entry import MaskedList, UpdateHeader
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import Mask
from swarmledger.merge.codecs import Codec
from swarmledger.merge.manifest import hash_chunk
from swarmledger.merge.ring.codec import WrongMaskError
from swarmledger.merge.ring.lanes import add_payload
from swarmledger.merge.schema import Buffer
from swarmledger.protocol.sum_holders import assign_sum_holders
from swarmledger.round.assignment import Assignment
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.round.reduce import Reducer
from swarmledger.round.secure.masks import apply_masks
from swarmledger.round.secure.seeds import SeedExchange, compute_masked_id
from swarmledger.runtime.tasks import run_until_first
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk
from swarmledger.transfer.scheduler import Priority
from swarmledger.transport.rpc import RpcError

logger = logging.getLogger(__name__)


class MaskedReducer(Reducer):
    """One list at one scale. Its masked sum is named by its inputs, so it outlives this object like any other input."""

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
        ring: RoundRing,
        scale: bytes,
        seeds: SeedExchange,
    ) -> None:
        super().__init__(state, key, updates, difference, inputs, codec, store, runtime)
        self.added_chunks: list[int] = []
        """The owned chunks whose masked sums this peer computes from the updates."""
        self._key = key
        self._scale = scale
        self._decoded_scale = ring.decode_scale(scale)
        self._ring = ring
        self._seeds = seeds
        self.masked_sum_id = compute_masked_id(self._sum_ids.get(self._group_index, difference.merge_id), scale)
        self._masked_sum = inputs.get_chunks(self.masked_sum_id)
        self._masks: list[Mask] = []
        self._has_wrong_masks = False
        self._merge_demands: dict[bytes, FetchSpec] = {}
        self.held_chunks: list[int] = []
        self._decided_holders: dict[int, list[Key]] | None = None

    @property
    def has_masked_sums(self) -> bool:
        """Whether this peer holds its own and its copied sums: of the current plan, and then of the decided one."""
        return self._masked_sum.has_chunks(self.held_chunks) and not self._has_wrong_masks

    def set_assignment(self, assignment: Assignment) -> None:
        """Before the decision, the only transfers beside the scatter are the copies."""
        super().set_assignment(assignment)
        self._merge_demands = self.fetch_specs
        if self._decided_holders is None:
            holders = self._list_holders(assignment)
            self.held_chunks = [index for index, keys in holders.items() if self._key in keys]
            self.added_chunks[:] = self._summed_chunks
            self.fetch_specs = self._demand_sums(
                {i: holders[i][0] for i in self.held_chunks if holders[i][0] != self._key}
            )

    def find_missing_sums(self, decided: MaskedList, is_secured: Callable[[Key], bool]) -> None:
        """After the decision, take an inherited chunk's sum from a holder that `is_secured`, or else from the sites."""
        if self._decided_holders is None:
            plan_inputs = decided.owner_weights, decided.excluded_owners
            holders = self._list_holders(
                Assignment(self._state.members, self._key, self._ring.chunk_count, *plan_inputs)
            )
            self._decided_holders = holders
            self.held_chunks = [index for index, keys in holders.items() if self._key in keys]
        missing = list(self._masked_sum.find_missing(self._summed_chunks))
        # The first holder, which is the previous owner, may have been replaced for its slow link.
        sources = {
            index: key
            for index in missing
            for key in self._decided_holders.get(index, ())
            if key != self._key and is_secured(key)
        }
        self.added_chunks[:] = [index for index in missing if index not in sources]
        self.fetch_specs = self._merge_demands | self._demand_sums(sources)

    async def reduce_chunks(self, base: StoredModel) -> None:
        if not self.group_updates:
            return await self._reduce_inputs(base, [])
        object_ids = (compute_masked_id(update.update_id, self._scale) for update in self.group_updates)
        updates = [self._inputs.get_chunks(object_id) for object_id in object_ids]
        await run_until_first(
            self._run_stage(base, self.added_chunks, updates, self._masked_sum, self._add_masked_updates),
            self._unmask_sums(base),
        )

    async def _unmask_sums(self, base: StoredModel) -> None:
        await self._inputs.changed.wait_until(lambda: self._summed_chunks and self._decided_holders is not None)
        self._masks = self._masks or await self._seeds.recover_masks()
        await self._reduce_inputs(base, [self._masked_sum])

    async def _reduce_inputs(self, base: StoredModel, updates: list[ChunkSet]) -> None:
        try:
            await super()._reduce_inputs(base, updates)
        except WrongMaskError as error:
            if not self._has_wrong_masks:
                logger.error("round %d cannot be merged: %s", self._state.round + 1, error)
            self._masks, self._has_wrong_masks = [], True
            raise RpcError(str(error)) from error

    def _list_holders(self, assignment: Assignment) -> dict[int, list[Key]]:
        if not self.group_updates:
            return {}
        holders = assign_sum_holders(
            self._state.members, self._group_index, *assignment.plan_inputs, self.group_updates
        )
        return {index: holders[owner] for index, owner in assignment.owners.items()}

    def _demand_sums(self, sources: Mapping[int, Key]) -> dict[bytes, FetchSpec]:
        chunk_bytes = self._ring.payload_bytes / self._ring.chunk_count
        return {self.masked_sum_id: FetchSpec(Priority.PARTIAL_SUMS, self._masked_sum, sources, chunk_bytes)}

    def _add_masked_updates(self, index: int, updates: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        total = bytearray(updates[0])
        for update in updates[1:]:
            add_payload(total, update)
        return EncodedChunk(total, hash_chunk(total))

    def _add_updates(self, index: int, updates: Sequence[Buffer], base: Buffer) -> Buffer:
        """The only input is the masked sum."""
        apply_masks(total := bytearray(updates[0]), index, self._masks, is_removal=True)
        return total

    def _combine_sums(self, index: int, sums: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        sample_count = sum(update.sample_count for update in self.updates)
        data = self._ring.codec.combine_sums(index, sums, len(self.updates), sample_count, base, self._decoded_scale)
        return EncodedChunk(data, hash_chunk(self._codec.decode_merged(index, data, base)), "int8")
