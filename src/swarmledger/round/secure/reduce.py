"""The reduce step with secure aggregation: add the masked chunks, copy the sums, and unmask them after the decision."""

import logging
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from swarmledger.ledger.encoding import hash_value
from swarmledger.ledger.entry import MaskedList
from swarmledger.ledger.signing import Key
from swarmledger.ledger.state import StudyState
from swarmledger.masking.checksums import remove_checksums
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import Mask, get_share_threshold
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.ring.codec import WrongMaskError
from swarmledger.merge.ring.lanes import sum_payloads
from swarmledger.merge.schema import Buffer
from swarmledger.protocol.phases import log_phase
from swarmledger.protocol.reports import compute_plan_id
from swarmledger.protocol.sum_holders import assign_sum_holders
from swarmledger.round.assignment import Assignment
from swarmledger.round.inputs import FetchSpec, Inputs
from swarmledger.round.merge import Merge
from swarmledger.round.secure.masks import apply_masks
from swarmledger.round.secure.seeds import SeedExchange, compute_masked_id
from swarmledger.runtime.tasks import run_until_first
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk
from swarmledger.transfer.scheduler import Priority
from swarmledger.transport.rpc import RpcError

logger = logging.getLogger(__name__)


class MaskedRound(NamedTuple):
    """What all reducers of one round share."""

    state: StudyState
    key: Key
    ring: RoundRing
    inputs: Inputs
    seeds: SeedExchange
    get_decided_list: Callable[[], MaskedList | None]
    get_stored_plan_id: Callable[[Key], bytes | None]
    """Returns the plan whose masked sums an online member reports to hold."""


class MaskedReducer:
    """One list at one scale, and the `Arithmetic` of its merge.

    Its masked sum is named by its inputs, so it outlives this object like any other input.
    """

    def __init__(self, merge: Merge, scale: bytes, masked_round: MaskedRound) -> None:
        self.merge = merge
        self.plan_id = b""
        """Names the list and the owners: those of the current assignment, and then the decided ones."""
        self.listed_sites = {compute_masked_id(item.update_id, scale): item.signer for item in merge.group_updates}
        """The sites of the group's listed updates, by object ID."""
        self.masked_sum_id = compute_masked_id(hash_value([item.update_id for item in merge.group_updates]), scale)
        """It is the same in every attempt, because a checksum covers the masked sum."""
        self.held_chunks: list[int] = []
        """The chunks whose masked sums this peer holds under `plan_id`, as their owner or as a copy."""
        self.fetch_specs: dict[bytes, FetchSpec] = {}
        self._round = masked_round
        self._shared_holders: list[list[Key]] = []
        """The holders of each owner's masked sums that this peer holds under `plan_id`."""
        self._scale = masked_round.ring.decode_scale(scale)
        self._codec = masked_round.ring.get_codec(self._scale)
        self.code_bits = self._codec.code_bits
        get_member = masked_round.state.members.get_member
        self._sample_count = sum(
            self._scale.limit_sample_count(get_member(item.signer).name, item.sample_count) for item in merge.updates
        )
        self._masked_sum = masked_round.inputs.get_chunks(self.masked_sum_id)
        self._added_chunks: list[int] = []
        """The owned chunks whose masked sums this peer computes from the updates."""
        self._masks: list[Mask] = []
        self._has_wrong_masks = False
        self._kept_input_counts: list[int] = []
        """The chunk count of each listed update after the last search of `free_inputs`, which every step calls."""
        self._decided_holders: dict[int, list[Key]] | None = None
        sum_ids = [self.masked_sum_id, *merge.sum_ids.values()]
        masked_round.inputs.set_merge_objects(self.listed_sites, sum_ids, merge.difference.chunks)

    @property
    def has_masked_sums(self) -> bool:
        return self._masked_sum.has_chunks(self.held_chunks) and not self._has_wrong_masks

    def is_stored_by_others(self) -> bool:
        """Return whether the other members report enough shares, and a copy of each masked sum of this peer."""
        masked_round = self._round
        group = masked_round.state.members.get_group(self.merge.group_index)
        keys = {key for key in group if masked_round.get_stored_plan_id(key) == self.plan_id} - {masked_round.key}
        return len(keys) >= get_share_threshold(len(group)) and not any(map(keys.isdisjoint, self._shared_holders))

    def list_unadded_chunks(self) -> list[int]:
        return list(self._masked_sum.find_missing(self._added_chunks))

    def list_summed_chunks(self, object_id: bytes) -> list[int]:
        """Return the chunks of the update `object_id` that this peer has added to the masked sum."""
        return [*filter(self._masked_sum.__contains__, self._added_chunks)] if object_id in self.listed_sites else []

    def free_inputs(self) -> bool:
        """Free the updates' chunks that are in a file, once no other list can need them. Return whether any was."""
        if self._decided_holders is None or self._added_chunks or not self.has_masked_sums:
            return False
        updates = [*map(self._round.inputs.get_chunks, self.listed_sites)]
        if self._kept_input_counts == [chunks.chunk_count for chunks in updates]:
            return False
        spilled = [(chunks, chunks.list_spilled_indices(self.merge.summed_chunks)) for chunks in updates]
        for chunks, indices in spilled:
            chunks.remove_chunks(indices)
        self._kept_input_counts = [chunks.chunk_count for chunks in updates]
        return any(indices for _, indices in spilled)

    def set_assignment(self, assignment: Assignment) -> None:
        """Before the decision, the only transfers beside the scatter are the copies."""
        self.merge.set_assignment(assignment)
        if self._decided_holders is None:
            holders = self._set_plan(assignment)
            owners = {index: holders[index][0] for index in self.held_chunks}
            self._added_chunks[:] = self.merge.summed_chunks
            self.fetch_specs = self._create_sum_specs({i: key for i, key in owners.items() if key != self._round.key})

    def refresh_sources(self) -> bool:
        """After the decision, take an inherited chunk's sum from a member that holds it, or else from the sites."""
        masked_round = self._round
        if (decided := masked_round.get_decided_list()) is None:
            return False
        if self._decided_holders is None:
            if not self.merge.has_updates(decided.updates):
                return False
            members = masked_round.state.members
            plan_inputs = decided.owner_weights, decided.excluded_owners
            assignment = Assignment(members, masked_round.key, masked_round.ring.chunk_count, *plan_inputs)
            self._decided_holders = self._set_plan(assignment)
        missing = list(self._masked_sum.find_missing(self.merge.summed_chunks))
        # The last holder is preferred, because the first is the previous owner, whose link may be the slow one.
        sources = {
            index: key
            for index in missing
            for key in self._decided_holders.get(index, ())
            if key != masked_round.key and masked_round.get_stored_plan_id(key) == self.plan_id
        }
        self._added_chunks[:] = [index for index in missing if index not in sources]
        self.fetch_specs = self.merge.fetch_specs | self._create_sum_specs(sources)
        return True

    def list_input_chunks(self) -> list[int]:
        return self._added_chunks

    async def reduce_chunks(self, base: StoredModel) -> None:
        if not self.listed_sites:
            return await self._reduce_inputs(base, [])
        updates = [self._round.inputs.get_chunks(object_id) for object_id in self.listed_sites]
        await run_until_first(
            self.merge.run_stage(
                base, self._added_chunks, updates, self._masked_sum, _add_masked_updates, self.code_bits
            ),
            self._unmask_sums(base),
        )

    def sum_inputs(self, index: int, inputs: Sequence[Buffer], base: Buffer) -> Buffer:
        """Unmask the only input, which is the masked sum."""
        return self._unmask_chunks({index: inputs})[index]

    def combine_sums(self, index: int, sums: Sequence[Buffer], base: Buffer) -> EncodedChunk:
        return self._combine_chunks({index: sums}, {index: base})[index]

    def merge_chunks(self, inputs: Mapping[int, list[Buffer]], bases: Mapping[int, Buffer]) -> dict[int, EncodedChunk]:
        return self._combine_chunks({index: [total] for index, total in self._unmask_chunks(inputs).items()}, bases)

    def _unmask_chunks(self, inputs: Mapping[int, Sequence[Buffer]]) -> dict[int, bytearray]:
        totals = dict(zip(inputs, sum_payloads([*inputs.values()]), strict=True))
        apply_masks(totals, self._masks, is_removal=True)
        if self._round.state.rules.has_lane_checksums:
            remove_checksums([*totals.values()])
        return totals

    def _combine_chunks(
        self, sums: Mapping[int, Sequence[Buffer]], bases: Mapping[int, Buffer]
    ) -> dict[int, EncodedChunk]:
        counts = len(self.merge.updates), self._sample_count
        merged = self._codec.combine_sums(sums, bases, *counts, self._scale)
        pairs = zip(merged.items(), hash_chunks([chunk for _, chunk in merged.values()]), strict=True)
        return {index: EncodedChunk(data, digest, self._codec.merged_encoding) for (index, (data, _)), digest in pairs}

    async def _unmask_sums(self, base: StoredModel) -> None:
        changed = self._round.inputs.changed
        await changed.wait_until(lambda: self.merge.summed_chunks and self._decided_holders is not None)
        if self._has_wrong_masks or not self._masks:
            self._masks = await self._round.seeds.recover_masks()
        log_phase(self._round.state.round + 1, "released")
        await self._reduce_inputs(base, [self._masked_sum])

    async def _reduce_inputs(self, base: StoredModel, inputs: list[ChunkSet]) -> None:
        try:
            await self.merge.reduce_inputs(base, inputs, self, self.merge_chunks)
        except WrongMaskError as error:
            if not self._has_wrong_masks:
                logger.error("round %d cannot be merged: %s", self._round.state.round + 1, error)
            self._has_wrong_masks = True
            raise RpcError(str(error)) from error

    def _set_plan(self, assignment: Assignment) -> dict[int, list[Key]]:
        """Set `plan_id` and `held_chunks`, and return the holders of each chunk's masked sum, the owner first."""
        merge = self.merge
        holders: dict[int, list[Key]] = {}
        if merge.group_updates:
            members = self._round.state.members
            by_owner = assign_sum_holders(members, merge.group_index, *assignment.plan_inputs, merge.group_updates)
            self._shared_holders = [keys for keys in by_owner.values() if self._round.key in keys]
            holders = {index: by_owner[owner] for index, owner in assignment.owners.items()}
        self.plan_id = compute_plan_id(merge.list_id, *assignment.plan_inputs)
        self.held_chunks = [index for index, keys in holders.items() if self._round.key in keys]
        return holders

    def _create_sum_specs(self, sources: Mapping[int, Key]) -> dict[bytes, FetchSpec]:
        chunk_bytes = self._codec.payload_bytes / self._round.ring.chunk_count
        return {self.masked_sum_id: FetchSpec(Priority.PARTIAL_SUMS, self._masked_sum, sources, chunk_bytes)}


def _add_masked_updates(updates: Mapping[int, list[Buffer]], bases: Mapping[int, Buffer]) -> dict[int, EncodedChunk]:
    totals = sum_payloads([*updates.values()])
    return dict(zip(updates, map(EncodedChunk, totals, hash_chunks(totals)), strict=True))
