"""A site's own update: staged as the trainer sent it, and masked ahead of the owners' requests.

Only the chunks of a `MaskedUpdate` are registered for serving, so no request can name the staged bytes.
"""

import contextlib
import functools
import math
from collections.abc import AsyncIterator, Callable, Coroutine, Mapping
from typing import Any, NamedTuple, cast

import msgspec

from swarmledger import tuning
from swarmledger.ledger.entry import HIDDEN_INDEX_DIGEST, UpdateHeader
from swarmledger.masking.ring import RoundRing
from swarmledger.masking.secret_sharing import SECRET_SIZE
from swarmledger.masking.seeds import Keyring, Mask, round_up_distance
from swarmledger.masking.shrinkage import ShrinkageDetector
from swarmledger.masking.sketches import ChunkSketch, compute_chunk_sketches, encode_sketch
from swarmledger.masking.weight_decay import find_undecayed_matrices
from swarmledger.merge import delta
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.ring.codec import LaneSecrets
from swarmledger.merge.ring.lanes import read_last_lane, sum_lanes
from swarmledger.merge.ring.scale import RingScale, encode_shrunk_tensors
from swarmledger.merge.ring.segments import get_ring_layout
from swarmledger.merge.ring.summary import Measurement, check_vector_resolution
from swarmledger.merge.schema import Buffer, SchemaError
from swarmledger.merge.steps import run_batch
from swarmledger.round.checks.health import MismatchError
from swarmledger.round.checks.stage import ComputedChunk, StageCheck
from swarmledger.round.inputs import Inputs
from swarmledger.round.secure.seeds import SeedExchange
from swarmledger.round.secure.served_chunks import ServedChunks
from swarmledger.round.secure.site_masks import PairMasks, WrongLaneSumError
from swarmledger.round.services import RoundServices
from swarmledger.round.submit import ChunkFigures, Submission, SubmittedChunks, UpdateRequest
from swarmledger.runtime.pipeline import run_pipeline
from swarmledger.storage.models import CorruptModelError, StoredModel
from swarmledger.storage.ranges import choose_batch_bytes
from swarmledger.storage.scratch import Scratch, ScratchReleasedError
from swarmledger.transfer.chunks import EncodedChunk

_MAX_MASKING_ATTEMPT_COUNT = 3


class _ChunkDetails(NamedTuple):
    """`digest` is that of `MeasuredChunk`."""

    measurement: Measurement
    figures: ChunkFigures
    digest: bytes


class MaskedUpdate:
    """A staged update at one scale, `distance` and `secrets`, under one self seed. They determine its codes."""

    def __init__(
        self,
        scale: RingScale,
        distance: float,
        secrets: LaneSecrets,
        self_seed: bytes,
        pair_masks: PairMasks,
        on_demand: Callable[[], None],
        *,
        has_checksums: bool,
    ) -> None:
        self.has_checksums = has_checksums
        self.secrets = secrets
        self.scale = scale
        self.distance = distance
        self.chunks = ServedChunks(pair_masks.scratch, on_demand)
        self._self_mask = Mask(self_seed, True)
        self._pair_masks = pair_masks

    def store_payloads(self, payloads: Mapping[int, bytearray]) -> None:
        """Mask `payloads` in place and add them to `chunks`, or raise MismatchError. Safe in several threads."""
        # A checksum is the sum of the other lanes, so it also shows a change since the encoding's two runs.
        unmasked = [*payloads.values()]
        lane_sum = 2 * sum(map(read_last_lane, unmasked)) if self.has_checksums else sum(sum_lanes(unmasked))
        digests = dict(zip(payloads, self._pair_masks.add_masks(payloads, self._self_mask, lane_sum), strict=True))
        self.chunks.store_chunks({index: EncodedChunk(data, digests[index]) for index, data in payloads.items()})


def is_staged_as_delta(layout: ModelLayout) -> bool:
    """A delta costs more CPU time than its copy saves, but a large update would be written to the disk."""
    return layout.data_size > tuning.LARGE_MODEL_BYTES


class StagedSubmission(Submission):
    """Keeps the validated chunks without loss, because the scale may change until the list is decided.

    A chunk that arrives while `masked` is set is masked at once, which saves reading it and the base model again.
    """

    def __init__(
        self,
        member_name: str,
        sample_count: int,
        scratch: Scratch,
        ring: RoundRing,
        services: RoundServices,
    ) -> None:
        super().__init__(member_name, sample_count, scratch, services)
        self.distance: float | None = None if math.isfinite(ring.clip_distance) else 0.0
        """The distance that the codes depend on. With clipping, it is None until the update is complete."""
        self.index_digest: bytes | None = None
        """None until the update is complete. It must not leave the site."""
        self.masked: MaskedUpdate | None = None
        self._ring = ring
        self._check = StageCheck(services.kernel_health, code_bits=ring.codec.code_bits)
        self._masking_checks = {
            codec.code_bits: StageCheck(services.kernel_health, code_bits=codec.code_bits)
            for codec in (ring.codec, ring.narrowest_codec)
        }
        self._base_hash = b""
        self._step_count = 0
        self._measurements: dict[int, Measurement] = {}
        self._sketches: dict[int, ChunkSketch] = {}
        self._undecayed_names: set[str] = set()
        self._shrinkage_detector = ShrinkageDetector(get_ring_layout(self._layout))

    async def read_update(self, request: UpdateRequest, body: AsyncIterator[Buffer], base: StoredModel) -> UpdateHeader:
        self._base_hash, self._step_count = base.model_hash, request.step_count or 0
        header = await super().read_update(request, body, base)
        distance = round_up_distance(header.distance)
        if self.distance is None:
            self.distance = distance
        self.index_digest = header.index_digest
        measurements = [self._measurements[index] for index in range(self._layout.chunk_count)]
        check_vector_resolution(get_ring_layout(self._layout), measurements)
        matrix_names = get_ring_layout(self._layout).matrix_names
        decayed_indices = [index for index, name in enumerate(matrix_names) if name not in self._undecayed_names]
        shrunk_indices = self._shrinkage_detector.find_shrunk_tensors().difference(decayed_indices)
        return msgspec.structs.replace(
            header,
            distance=distance,
            amplitudes=self._ring.codec.summarize(measurements),
            matrix_distance=round_up_distance(header.matrix_distance),
            index_digest=header.index_digest and HIDDEN_INDEX_DIGEST,
            sketch=encode_sketch(self._sketches[index] for index in range(self._layout.chunk_count)),
            decayed_matrices=(*decayed_indices, *encode_shrunk_tensors(shrunk_indices)),
        )

    async def mask_staged_chunks(self, masked: MaskedUpdate) -> None:
        """Add the chunks that `masked` lacks, in index order. Return early if the submission is withdrawn."""
        chunk_count = self._layout.chunk_count
        batch_size = choose_batch_bytes(self._layout) // self._layout.chunk_size

        async def mask_batch(indices: list[int]) -> None:
            job = functools.partial(self._mask_staged_batch, masked, indices)
            await self._store.run_with_models(self.chunks.count_bytes(indices), job)
            masked.chunks.changed.notify()

        async def create_jobs() -> AsyncIterator[Coroutine[Any, Any, None]]:
            for start in range(0, chunk_count, batch_size):
                indices = list(range(start, min(start + batch_size, chunk_count)))
                if not await self.chunks.wait_for_chunks(indices, None):
                    return
                if missing_indices := list(masked.chunks.find_needed(indices)):
                    yield mask_batch(missing_indices)

        try:
            async for _ in run_pipeline(create_jobs()):
                pass
        except (MismatchError, SchemaError):
            # This withdraws the signed update, for which the owners would otherwise wait.
            self.chunks.has_lost_chunks = True
            raise

    def _mask_staged_batch(self, masked: MaskedUpdate, indices: list[int]) -> None:
        if (base := self._store.get_model(self._base_hash)) is None:
            raise CorruptModelError(None, f"the base model {self._base_hash.hex()} is being repaired")
        chunks = self._load_staged_chunks(indices, base)

        def verify_inputs() -> int:
            if hash_chunks([*chunks.values()]) == [item.digest for item in self.chunks.refer_to_chunks(indices)]:
                return 0
            chunks.update(self._load_staged_chunks(indices, base))
            return len(chunks)

        self._measure_chunks(masked, chunks, base, verify_inputs, lambda _: None)

    def _load_staged_chunks(self, indices: list[int], base: StoredModel) -> dict[int, Buffer]:
        stored = {index: chunk.data for index, chunk in zip(indices, self.chunks.load_chunks(indices), strict=True)}
        if not is_staged_as_delta(self._layout):
            return stored
        bases = base.read_chunk_set(indices)
        return run_batch({i: delta.create_decoding_steps(self._layout, i, stored[i], bases[i]) for i in indices})

    def _store_checked_chunks(self, chunks: Mapping[int, Buffer], base: StoredModel) -> None:
        deltas: dict[int, Buffer] = {}
        encoding = "lossless" if is_staged_as_delta(self._layout) else ""

        def compute_once(bases: Mapping[int, Buffer]) -> None:
            """The chunk's digest verifies a delta when it is decoded."""
            self._record_privacy_figures({index: chunks[index] for index in bases}, bases)
            if encoding and not deltas:
                steps = {i: delta.create_encoding_steps(self._layout, i, chunks[i], bases[i]) for i in bases}
                deltas.update(run_batch(steps))

        results = self._measure_chunks(self.masked, chunks, base, lambda: 0, compute_once)
        self._measurements.update({index: item.measurement for index, item in results.items()})
        digests = iter(hash_chunks([chunks[index] for index, item in results.items() if not item.digest]))
        staged = deltas or chunks
        checked: SubmittedChunks = {
            index: ComputedChunk(EncodedChunk(staged[index], item.digest or next(digests), encoding), item.figures)
            for index, item in results.items()
        }
        self._store_results(checked)

    def _measure_chunks(
        self,
        masked: MaskedUpdate | None,
        chunks: Mapping[int, Buffer],
        base: StoredModel,
        verify_inputs: Callable[[], int],
        use_bases: Callable[[Mapping[int, Buffer]], None],
    ) -> dict[int, _ChunkDetails]:
        """With `masked`, the same pass gives the payloads, which are stored there. Each run calls `use_bases`."""
        codec = self._ring.get_codec(masked.scale) if masked else self._ring.codec

        def compute_payloads(bases: Mapping[int, Buffer]) -> dict[int, ComputedChunk[_ChunkDetails]]:
            name = self._member_name
            parameters = (masked.scale, masked.distance, masked.secrets, masked.has_checksums, name) if masked else ()
            selected = {index: chunks[index] for index in bases}
            measured = codec.measure_chunks(selected, bases, self.sample_count, *parameters)
            results = {}
            for index, item in measured.items():
                figures = self._compute_figures(index, chunks[index], bases[index], item.squared_distance)
                details = _ChunkDetails(item.measurement, figures, item.digest)
                results[index] = ComputedChunk(EncodedChunk(item.payload or bytearray(), b""), details)
            use_bases(bases)
            return results

        check = self._check if masked is None else self._masking_checks[codec.code_bits]
        for _ in range(_MAX_MASKING_ATTEMPT_COUNT):
            results = check.compute_chunks(base, chunks, compute_payloads, self._layout.chunk_count - 1, verify_inputs)
            try:
                # A new scale or another submission releases the masked chunks, but this submission continues.
                with contextlib.suppress(ScratchReleasedError):
                    if masked is not None:
                        masked.store_payloads({i: cast(bytearray, item.chunk.data) for i, item in results.items()})
            except WrongLaneSumError as error:
                cause = str(error)
            else:
                return {index: item.details for index, item in results.items()}
        raise self._health.record_fault(cause)

    def _record_privacy_figures(self, chunks: Mapping[int, Buffer], bases: Mapping[int, Buffer]) -> None:
        """No merged value is computed from these, so they are computed once."""
        layout = get_ring_layout(self._layout)
        if chunks := {index: chunk for index, chunk in chunks.items() if index not in self._sketches}:
            for index, chunk in chunks.items():
                if any(run.name not in self._undecayed_names for run in layout.matrix_runs[index]):
                    names = find_undecayed_matrices(layout, index, chunk, bases[index], self._step_count)
                    self._undecayed_names.update(names)
                self._shrinkage_detector.add_chunk(index, chunk, bases[index], self._step_count)
            self._sketches.update(compute_chunk_sketches(layout, chunks, bases))


class UpdatePublisher:
    """Keeps the masked chunks of the announced submission at the current scale, and registers them for serving.

    Each object ID has its own self seed, and is served with one set of codes. So a mask never covers two payloads.
    """

    def __init__(
        self,
        ring: RoundRing,
        keyring: Keyring,
        pair_masks: PairMasks,
        seeds: SeedExchange,
        inputs: Inputs,
        services: RoundServices,
    ) -> None:
        self._ring = ring
        self._keyring = keyring
        self._key = services.signer.key
        self._pair_masks = pair_masks
        self._seeds = seeds
        self._inputs = inputs
        self._create_token = services.context.runtime.create_token
        self._on_change = services.context.on_change
        self._job = services.context.create_job()
        self._self_seeds: dict[bytes, bytes] = {}
        """By object ID, because another leader may return to an earlier scale."""
        self._submission: StagedSubmission | None = None
        self._object_id = b""
        self._is_served = False

    def publish_update(self, submission: StagedSubmission, object_id: bytes, scale: RingScale) -> None:
        if object_id not in self._self_seeds:
            self._self_seeds[object_id] = self._create_token(SECRET_SIZE)
            self._seeds.share_seeds(object_id, self._self_seeds[object_id])
        self._object_id = object_id
        self._replace_masked_update(submission, scale)
        self.advance_upload()

    def advance_upload(self) -> None:
        """Serve the update once its codes are determined, and compute its missing chunks. Call at each step."""
        submission = self._submission
        if submission is None or submission.distance is None or submission.scratch.is_released:
            return
        masked = submission.masked
        assert masked is not None
        if not self._is_served:
            index_masks = None
            if masked.scale.index_sites and self._key in (keys := self._ring.list_index_keys(masked.scale)):
                if submission.index_digest is None:
                    return
                index_masks = self._keyring.list_index_masks(keys, submission.index_digest)
            if index_masks is not None or submission.distance > self._ring.clip_distance >= masked.distance:
                masked = self._replace_masked_update(submission, masked.scale, index_masks)
            self._inputs.add_object(self._object_id, masked.chunks)
            self._is_served = True
        if self._job.is_idle and any(True for _ in masked.chunks.find_needed(range(self._ring.chunk_count))):
            self._job.start(submission.mask_staged_chunks(masked))

    def require_chunks(self, indices: list[int]) -> None:
        """Name the chunks that this peer has yet to add as their owner."""
        if self._submission is not None and self._submission.masked is not None:
            self._submission.masked.chunks.require_chunks(indices)

    def free_chunks(self, list_summed_chunks: Callable[[bytes], list[int]]) -> None:
        """Free the chunks in a file that this peer has added as their owner. The argument takes their object ID."""
        if self._submission is not None and (masked := self._submission.masked) is not None:
            masked.chunks.free_spilled_chunks(list_summed_chunks(self._object_id))

    def close(self) -> None:
        self._job.cancel()
        if self._submission is not None and self._submission.masked is not None:
            self._submission.masked.chunks.release_chunks()
            self._submission.masked = None
        self._submission = None

    def _replace_masked_update(
        self, submission: StagedSubmission, scale: RingScale, index_masks: list[Mask] | None = None
    ) -> MaskedUpdate:
        """While the distance is unknown, the codes are those of an unclipped update."""
        self.close()
        self_seed = self._self_seeds[self._object_id]
        secrets = LaneSecrets(self._keyring.derive_flag_seed(), index_masks)
        masked = MaskedUpdate(
            scale,
            submission.distance or 0.0,
            secrets,
            self_seed,
            self._pair_masks,
            self._on_change,
            has_checksums=self._ring.has_lane_checksums,
        )
        # The submission's threads store chunks in both sets, and then notify only this signal.
        masked.chunks.changed = submission.chunks.changed
        submission.masked = masked
        self._submission = submission
        self._is_served = False
        return masked
