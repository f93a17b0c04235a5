"""Expands seeds into masks for the payloads of chunks."""

import functools
from collections.abc import Iterable, Mapping, Sequence

from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import Keyring, Mask, write_keystream
from swarmledger.merge import native
from swarmledger.merge.ring.lanes import add_payload, add_payloads, subtract_payload
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.scratch import Scratch
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk
from swarmledger.tuning import WORK_BATCH_BYTES

_CIPHER_BLOCK_BYTES = 16
# Up to this many masks are computed during the upload: a stored sum would be written, read and twice hashed instead.
_MAX_UNSTORED_MASK_COUNT = 4


def apply_masks(payloads: Mapping[int, bytearray], masks: Sequence[Mask], *, is_removal: bool = False) -> None:
    """Change `payloads` in place. Their keys are chunk indices."""
    if native.HAS_BATCH_KERNELS:
        seeds = b"".join(mask.seed for mask in masks)
        are_added = bytes(mask.is_added != is_removal for mask in masks)
        return native.batch.add_keystreams(tuple((item, index) for index, item in payloads.items()), seeds, are_added)
    for index, payload in payloads.items():
        zeros = bytes(len(payload))
        keystream = bytearray(len(payload) + _CIPHER_BLOCK_BYTES)
        for mask in masks:
            write_keystream(mask.seed, index, zeros, keystream)
            accumulate_payload = subtract_payload if mask.is_added == is_removal else add_payload
            accumulate_payload(payload, memoryview(keystream)[: len(zeros)])


class PairMasks:
    """The sum of a site's pair masks for each chunk. It is most of the work, and can be done while the site trains.

    A stored sum is used once, and its space in `scratch` then takes the masked chunk.
    """

    def __init__(self, keyring: Keyring, scratch: Scratch, ring: RoundRing) -> None:
        self.scratch = scratch
        self._masks = keyring.list_pair_masks()
        self._chunks = ChunkSet(scratch)
        self._used_indices: set[int] = set()
        self._ring = ring

    async def precompute_masks(self, runtime: Runtime) -> None:
        """Compute the masks from the last chunk to the first, because a running upload computes the first ones."""
        ring, payload_bytes = self._ring, self._ring.narrowest_codec.payload_bytes
        await runtime.run_blocking(functools.partial(self.scratch.prepare_space, payload_bytes))
        if native.HAS_BATCH_KERNELS and len(self._masks) <= _MAX_UNSTORED_MASK_COUNT:
            return
        batch_size = max(1, WORK_BATCH_BYTES * ring.chunk_count // payload_bytes)
        for end in range(ring.chunk_count, 0, -batch_size):
            await runtime.run_blocking(functools.partial(self._store_masks, range(max(0, end - batch_size), end)))

    def add_masks(self, payloads: Mapping[int, bytearray]) -> None:
        """Safe to call from several threads. A sum that was stored for codes of another size is discarded."""
        self._used_indices.update(payloads)
        taken = {index: self._chunks.take_chunk(index) for index in payloads}
        stored = {index: chunk for index, chunk in taken.items() if chunk and len(chunk.data) == len(payloads[index])}
        if stored:
            add_payloads((payloads[index], chunk.data) for index, chunk in stored.items())
        if remaining := {index: payload for index, payload in payloads.items() if index not in stored}:
            apply_masks(remaining, self._masks)

    def _store_masks(self, indices: Iterable[int]) -> None:
        get_size = self._ring.narrowest_codec.get_payload_size
        payloads = {index: bytearray(get_size(index)) for index in indices if index not in self._used_indices}
        apply_masks(payloads, self._masks)
        self._chunks.store_chunks({index: EncodedChunk(payload, b"") for index, payload in payloads.items()})
