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
    """The sum of a site's pair masks for each chunk. It is most of the work, and can be done while the site trains."""

    def __init__(self, keyring: Keyring, scratch: Scratch, ring: RoundRing) -> None:
        self._masks = keyring.list_pair_masks()
        self._chunks = ChunkSet(scratch)
        # Prepare two payloads, because the site's codes follow the masks in the same scratch.
        self._prepare_space = functools.partial(scratch.prepare_space, 2 * ring.payload_bytes)
        self._chunk_count = ring.chunk_count
        self._get_size = ring.codec.get_payload_size

    async def precompute_masks(self, runtime: Runtime) -> None:
        """Compute the masks from the last chunk to the first, because a running upload computes the first ones."""
        await runtime.run_blocking(self._prepare_space)
        batch_size = max(1, WORK_BATCH_BYTES // max(1, self._get_size(0)))
        for end in range(self._chunk_count, 0, -batch_size):
            await runtime.run_blocking(functools.partial(self._store_masks, range(max(0, end - batch_size), end)))

    def add_masks(self, payload: bytearray, index: int) -> None:
        """Safe to call from several threads."""
        self._store_masks([index])
        add_payload(payload, self._chunks.load_chunk(index).data)

    def _store_masks(self, indices: Iterable[int]) -> None:
        for index in self._chunks.find_missing(indices):
            apply_masks(payload := bytearray(self._get_size(index)), index, self._masks)
            self._chunks.store_chunk(index, EncodedChunk(payload, b""))
