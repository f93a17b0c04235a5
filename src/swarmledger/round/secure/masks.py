"""Expands seeds into masks for the payload of one chunk."""

import functools
from collections.abc import Iterable, Sequence

from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import Keyring, Mask, write_keystream
from swarmledger.merge import native
from swarmledger.merge.ring.lanes import add_payload, subtract_payload
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.scratch import Scratch
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk
from swarmledger.tuning import WORK_BATCH_BYTES

_CIPHER_BLOCK_BYTES = 16


def apply_masks(payload: bytearray, index: int, masks: Sequence[Mask], *, is_removal: bool = False) -> None:
    if native.HAS_BATCH_KERNELS:
        seeds = b"".join(mask.seed for mask in masks)
        return native.batch.add_keystreams(payload, index, seeds, bytes(mask.is_added != is_removal for mask in masks))
    zeros, keystream = bytes(len(payload)), bytearray(len(payload) + _CIPHER_BLOCK_BYTES)
    for mask in masks:
        write_keystream(mask.seed, index, zeros, keystream)
        (subtract_payload if mask.is_added == is_removal else add_payload)(payload, memoryview(keystream)[: len(zeros)])


class PairMasks:
    """The sum of a site's pair masks for each chunk. It is most of the work, and can be done while the site trains.

    A stored sum is used once, and its space then takes the chunk's codes with these masks.
    """

    def __init__(self, keyring: Keyring, scratch: Scratch, ring: RoundRing) -> None:
        self._masks = keyring.list_pair_masks()
        self._scratch = scratch
        self._chunks = ChunkSet(scratch)
        self._payloads = ChunkSet(scratch)
        self._used_indices: set[int] = set()
        self._ring = ring

    async def precompute_masks(self, runtime: Runtime) -> None:
        """Compute the masks from the last chunk to the first, because a running upload computes the first ones."""
        ring = self._ring
        await runtime.run_blocking(functools.partial(self._scratch.prepare_space, ring.payload_bytes))
        batch_size = max(1, WORK_BATCH_BYTES // max(1, ring.codec.get_payload_size(0)))
        for end in range(ring.chunk_count, 0, -batch_size):
            await runtime.run_blocking(functools.partial(self._store_masks, range(max(0, end - batch_size), end)))

    def create_payload_set(self) -> ChunkSet:
        """Return an empty set for a submission's pair-masked codes. The previous submission's are released."""
        self._payloads.release_chunks()
        self._payloads = ChunkSet(self._scratch)
        return self._payloads

    def add_masks(self, payload: bytearray, index: int) -> None:
        """Safe to call from several threads."""
        self._used_indices.add(index)
        if (chunk := self._chunks.take_chunk(index)) is None:
            apply_masks(payload, index, self._masks)
        else:
            add_payload(payload, chunk.data)

    def _store_masks(self, indices: Iterable[int]) -> None:
        for index in indices:
            if index not in self._used_indices:
                apply_masks(payload := bytearray(self._ring.codec.get_payload_size(index)), index, self._masks)
                self._chunks.store_chunk(index, EncodedChunk(payload, b""))
