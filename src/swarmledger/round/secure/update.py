"""A site's own update: staged as the trainer sent it, and masked whenever a chunk is read.

Only `MaskedChunks` is registered for serving, so no request can name the staged bytes.
"""

import contextlib
import math
from collections.abc import AsyncIterator, Collection, Iterable, Iterator, Mapping, Sequence

import msgspec

from swarmledger.archive.model_store import ModelStore
from swarmledger.ledger.entry import UpdateHeader
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.seeds import Mask, round_up_distance
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.ring.scale import RingScale
from swarmledger.merge.ring.summary import Measurement
from swarmledger.merge.schema import Buffer
from swarmledger.round.secure.masks import PairMasks, apply_masks
from swarmledger.round.submit import Submission, UpdateRequest
from swarmledger.runtime.threads import Runtime
from swarmledger.storage.models import CorruptModelError, StoredModel
from swarmledger.storage.scratch import Scratch, ScratchReleasedError
from swarmledger.transfer.chunks import ChunkReference, ChunkSet, EncodedChunk


class StagedSubmission(Submission):
    """Keeps the validated chunks unencoded, because the scale may change until the list is decided.

    Its codes at `expected_scale` are computed at once, which saves reading the chunks and the base model again.
    """

    def __init__(
        self,
        member_name: str,
        sample_count: int,
        scratch: Scratch,
        ring: RoundRing,
        expected_scale: bytes,
        pair_masks: PairMasks,
        store: ModelStore,
        runtime: Runtime,
    ) -> None:
        super().__init__(member_name, sample_count, scratch, self._measure_chunks, store, runtime)
        self.codec = ring.codec
        self.distance: float | None = None if math.isfinite(ring.clip_distance) else 0.0
        """The distance that the codes depend on. With clipping, it is None until the update is complete."""
        self._expected_scale = ring.decode_scale(expected_scale) if expected_scale else None
        self._pair_masks = pair_masks
        self._payloads = pair_masks.create_payload_set()
        self._clip_distance = ring.clip_distance
        self._request: UpdateRequest | None = None
        self._measurements: dict[int, Measurement] = {}

    async def read_update(self, request: UpdateRequest, body: AsyncIterator[Buffer], base: StoredModel) -> UpdateHeader:
        self._request = request
        header = await super().read_update(request, body, base)
        distance = round_up_distance(header.distance)
        if self.distance is None:
            self.distance = distance
            self.chunks.changed.notify()
        measurements = [self._measurements[index] for index in range(self._layout.chunk_count)]
        return msgspec.structs.replace(
            header,
            distance=distance,
            amplitudes=self.codec.summarize(measurements),
            matrix_distance=round_up_distance(header.matrix_distance),
        )

    def compute_payload(self, index: int, scale: RingScale) -> bytearray:
        """Return a staged chunk's codes with only the pair masks. Equal arguments give equal bytes."""
        request, distance = self._request, self.distance
        assert request is not None and distance is not None
        if index in self._payloads and scale == self._expected_scale and distance <= self._clip_distance:
            with contextlib.suppress(CorruptModelError, ScratchReleasedError):
                return bytearray(self._payloads.load_chunk(index).data)
        if (base := self._store.get_model(request.base_model_hash)) is None:
            raise CorruptModelError(None, f"the base model of round {request.round} is being repaired")
        chunk, base_chunk = self.chunks.load_chunk(index).data, base.read_chunks(index)
        payload = self.codec.encode_update(index, chunk, base_chunk, request.sample_count, distance, scale)
        self._pair_masks.add_masks(payload, index)
        return payload

    def _measure_chunks(
        self, chunks: Mapping[int, Buffer], bases: Mapping[int, Buffer], sample_count: int, _: str
    ) -> dict[int, tuple[Buffer, float]]:
        return {index: self._measure_chunk(index, data, bases[index], sample_count) for index, data in chunks.items()}

    def _measure_chunk(self, index: int, chunk: Buffer, base: Buffer, sample_count: int) -> tuple[Buffer, float]:
        measured = self.codec.measure_chunk(index, chunk, base, sample_count, self._expected_scale)
        self._measurements[index] = measured.measurement
        if measured.payload is not None:
            with contextlib.suppress(OSError, ScratchReleasedError):
                self._pair_masks.add_masks(measured.payload, index)
                self._payloads.store_chunk(index, EncodedChunk(measured.payload, b""))
        return chunk, measured.squared_distance


class MaskedChunks(ChunkSet):
    """A staged update at one scale, under one self seed. So a mask never covers two different payloads."""

    def __init__(self, submission: StagedSubmission, scale: RingScale, self_seed: bytes) -> None:
        super().__init__(submission.scratch)
        self.changed = submission.chunks.changed
        self._submission = submission
        self._scale = scale
        self._self_mask = Mask(self_seed, True)

    def __contains__(self, index: object) -> bool:
        return self._submission.distance is not None and index in self._submission.chunks

    def has_chunks(self, indices: Collection[int]) -> bool:
        return all(map(self.__contains__, indices))

    def find_missing(self, indices: Iterable[int]) -> Iterator[int]:
        return (index for index in indices if index not in self)

    def count_bytes(self, indices: Iterable[int]) -> int:
        return sum(map(self._submission.codec.get_payload_size, indices))

    def count_spilled_bytes(self, indices: Iterable[int]) -> int:
        """Masking a chunk is more work than reading it from the disk."""
        return self._submission.chunks.count_bytes(indices)

    def refer_to_chunks(self, indices: Sequence[int]) -> list[ChunkReference]:
        payloads = [self._mask_chunk(index) for index in indices]
        return [ChunkReference(*pair) for pair in zip(payloads, hash_chunks(payloads), strict=True)]

    def _mask_chunk(self, index: int) -> bytearray:
        payload = self._submission.compute_payload(index, self._scale)
        apply_masks(payload, index, [self._self_mask])
        return payload
