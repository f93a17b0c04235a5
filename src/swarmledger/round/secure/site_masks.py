"""The masks that a site adds to its update, and their check."""

import contextlib
import functools
from collections.abc import Iterable, Mapping, Sequence

from swarmledger.ledger.history import History
from swarmledger.ledger.signing import Key
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import Keyring, Mask
from swarmledger.merge import native
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.ring.lanes import LANE_BITS, add_payloads, sum_lanes
from swarmledger.round.checks.health import KernelHealth, MismatchError
from swarmledger.round.secure.masks import apply_library_masks, apply_masks
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.scratch import Scratch
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk
from swarmledger.tuning import WORK_BATCH_BYTES

# Up to this many masks are computed during the upload: a stored sum would be written, read and twice hashed instead.
_MAX_UNSTORED_MASK_COUNT = 4


class WrongLaneSumError(MismatchError):
    """A lane of a batch differs from the sum of its payload and its masks. The payloads must be computed again."""


class MaskCheck:
    """Checks a site's masks, because a wrong one spoils the sum without showing whose it was.

    A second run gives the sum of the masks' lanes, which detects a transient fault. OpenSSL's masks detect a wrong
    kernel. They are slower, so they cover only the last chunk, unless the masks are suspect: from an unrecoverable sum
    until the next merge, and from a mismatch of this process until it ends.
    """

    def __init__(self, key: Key, history: History, chunk_count: int, health: KernelHealth) -> None:
        self._key = key
        self._health = health
        self._last_index = chunk_count - 1
        decided = history.state.previous_masked_list
        merged_ids = {update.update_id for update in history.last_updates}
        self._follows_lost_sum = decided is not None and any(u.update_id not in merged_ids for u in decided.updates)

    def add_masks(self, payloads: Mapping[int, bytearray], masks: Sequence[Mask]) -> int:
        """Change `payloads` in place, or raise MismatchError. Safe to call from several threads.

        Return the second run's sum of all lanes of the masks, for `verify_lanes`.
        """
        health = self._health
        is_suspect = self._follows_lost_sum or health.has_mismatch or self._key in health.recorded_rounds
        originals = {index: bytes(data) for index, data in payloads.items() if is_suspect or index == self._last_index}
        apply_masks(payloads, masks)
        for index, original in originals.items():
            for is_last_attempt in (False, True):
                apply_library_masks({index: (expected := bytearray(original))}, masks)
                if payloads[index] == expected:
                    break
                cause = f"the native and the OpenSSL masks of chunk {index} differ"
                if is_last_attempt:
                    raise health.record_fault(cause)
                health.record_mismatch(cause)
                payloads[index][:] = original
                apply_masks({index: payloads[index]}, masks)
        # The chunks of one size share a buffer, which stays in the processor's cache.
        totals = {size: bytearray(size) for size in set(map(len, payloads.values()))}
        apply_masks({index: totals[len(payload)] for index, payload in payloads.items()}, masks)
        return sum(sum_lanes([*totals.values()]))

    def verify_lanes(self, payloads: Mapping[int, bytearray], expected_sum: int) -> list[int]:
        """Return the `sum_lanes` of `payloads`, or raise WrongLaneSumError unless these add up to `expected_sum`."""
        lane_sums = sum_lanes([*payloads.values()])
        if (sum(lane_sums) - expected_sum) % 2**LANE_BITS:
            self._health.record_mismatch(cause := f"two computations of the masked chunks {sorted(payloads)} differ")
            raise WrongLaneSumError(cause)
        return lane_sums


class PairMasks:
    """The sum of a site's pair masks for each chunk. It is most of the work, and can be done while the site trains.

    A stored sum is used once, and its space in `scratch` then takes the masked chunk.
    """

    def __init__(self, keyring: Keyring, scratch: Scratch, ring: RoundRing, check: MaskCheck) -> None:
        self._check = check
        self.scratch = scratch
        self._masks = keyring.list_pair_masks()
        self._chunks = ChunkSet(scratch)
        self._lane_sums: dict[int, int] = {}
        """Of the stored chunks."""
        self._used_indices: set[int] = set()
        self._ring = ring

    async def precompute_masks(self, runtime: Runtime) -> None:
        """Compute the masks from the last chunk to the first, because a running upload computes the first ones."""
        ring, payload_bytes = self._ring, self._ring.narrowest_codec.payload_bytes
        # The chunks in a file are freed once they are sent or added, so it needs space only for a backlog.
        kept_bytes = payload_bytes // (1 if self.scratch.has_memory_for(payload_bytes) else len(self._masks) + 1)
        await runtime.run_blocking(functools.partial(self.scratch.prepare_space, kept_bytes))
        if native.HAS_BATCH_KERNELS and len(self._masks) <= _MAX_UNSTORED_MASK_COUNT:
            return
        batch_size = max(1, WORK_BATCH_BYTES * ring.chunk_count // payload_bytes)
        for end in range(ring.chunk_count, 0, -batch_size):
            await runtime.run_blocking(functools.partial(self._store_masks, range(max(0, end - batch_size), end)))

    def add_masks(self, payloads: Mapping[int, bytearray], self_mask: Mask, lane_sum: int) -> list[bytes]:
        """Return the digests of the masked payloads, whose lanes added up to `lane_sum`, or raise MismatchError.

        Safe to call from several threads. A sum that was stored for codes of another size is discarded.
        """
        self._used_indices.update(payloads)
        taken = {index: self._chunks.take_chunk(index) for index in payloads}
        stored = {index: chunk for index, chunk in taken.items() if chunk and len(chunk.data) == len(payloads[index])}
        if stored:
            add_payloads((payloads[index], chunk.data) for index, chunk in stored.items())
            lane_sum += sum(self._lane_sums[index] for index in stored)
            lane_sum += self._check.add_masks({index: payloads[index] for index in stored}, [self_mask])
        if remaining := {index: payload for index, payload in payloads.items() if index not in stored}:
            lane_sum += self._check.add_masks(remaining, [*self._masks, self_mask])
        # The digests come first, so that the check or the owner detects a change at any time.
        digests = hash_chunks([*payloads.values()])
        self._check.verify_lanes(payloads, lane_sum)
        return digests

    def _store_masks(self, indices: Iterable[int]) -> None:
        """The upload computes the masks of a batch that fails its check."""
        get_size = self._ring.narrowest_codec.get_payload_size
        payloads = {index: bytearray(get_size(index)) for index in indices if index not in self._used_indices}
        with contextlib.suppress(WrongLaneSumError):
            lane_sums = self._check.verify_lanes(payloads, self._check.add_masks(payloads, self._masks))
            self._lane_sums.update(zip(payloads, lane_sums, strict=True))
            self._chunks.store_chunks({index: EncodedChunk(payload, b"") for index, payload in payloads.items()})
