"""Expands seeds into masks for the payloads of chunks."""

from collections.abc import Mapping, Sequence

from swarmledger.masking.seeds import Mask, write_keystream
from swarmledger.merge import native
from swarmledger.merge.ring.lanes import add_payload, subtract_payload

_CIPHER_BLOCK_BYTES = 16


def apply_masks(payloads: Mapping[int, bytearray], masks: Sequence[Mask], *, is_removal: bool = False) -> None:
    """Change `payloads` in place. Their keys are chunk indices."""
    if native.HAS_BATCH_KERNELS and native.is_enabled():
        seeds = b"".join(mask.seed for mask in masks)
        are_added = bytes(mask.is_added != is_removal for mask in masks)
        return native.batch.add_keystreams(tuple((item, index) for index, item in payloads.items()), seeds, are_added)
    apply_library_masks(payloads, masks, is_removal=is_removal)


def apply_library_masks(payloads: Mapping[int, bytearray], masks: Sequence[Mask], *, is_removal: bool = False) -> None:
    """`apply_masks` with OpenSSL's keystream, which shares no code with the native kernel."""
    for index, payload in payloads.items():
        zeros = bytes(len(payload))
        keystream = bytearray(len(payload) + _CIPHER_BLOCK_BYTES)
        for mask in masks:
            write_keystream(mask.seed, index, zeros, keystream)
            accumulate_payload = subtract_payload if mask.is_added == is_removal else add_payload
            accumulate_payload(payload, memoryview(keystream)[: len(zeros)])
