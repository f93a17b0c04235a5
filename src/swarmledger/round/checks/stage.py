"""The checks of one stage's chunks: of an update's encoding, a sum, or the combination of sums.

No result leaves a stage unless all of this holds:

| Check | Detects |
|---|---|
| Two runs give the same digest. | A transient fault in the computation |
| The inputs and the base have their digests after both runs. | A changed buffer, which both runs would read |
| Between the two runs, the stage's cases of the self-test pass. | A kernel that is wrong in every call |
| For a sample of the chunks, the NumPy kernels give that digest too. | A native kernel that is wrong for some values |

A fault that changes both runs alike also lasts through the self-test between them, whenever it begins and ends. So a
stored batch needs no later self-test, and stays valid if its peer crashes, stalls or loses its other chunks.

A stage may make both runs, the self-test and the base's checksums in one native call (`NativeRuns`). That call only
computes, and Python compares its results.

A run computes its own digest, so the receiver detects any later change of the result.

A large model's sample is *deferred*: it follows the storing of its batch, and only the end of the stage depends on it.
It takes a hundred times as long as a batch's kernels, and the model's SHA-256 cannot pass a missing chunk.
"""

import functools
import itertools
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, Generic, NamedTuple, TypeAlias, TypeVar

from swarmledger.errors import SwarmLedgerError, TransientError
from swarmledger.merge import native
from swarmledger.merge.codecs.quantized import CACHED_LAYOUT_COUNT, get_exact_layout
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import Buffer
from swarmledger.round.checks.health import KernelHealth
from swarmledger.storage.models import StoredModel
from swarmledger.transfer.chunks import EncodedChunk

DetailsT = TypeVar("DetailsT")

_MAX_ATTEMPT_COUNT = 3
# The NumPy kernels are several times slower. See journal/checked-merges.md.
SAMPLE_INTERVAL = 256
# They also hold the GIL, for 20 to 150 ms per chunk of a large model, whose sample therefore does not grow.
_MAX_MODEL_SAMPLE_COUNT = 2
# A shorter stage would mostly end before its deferred samples, and repeat them.
_MIN_DEFERRING_CHUNK_COUNT = 2048


class ComputedChunk(NamedTuple, Generic[DetailsT]):
    """`details` are the other results of the computation. Their rounding may differ in the NumPy kernels."""

    chunk: EncodedChunk
    details: DetailsT


ComputeChunks: TypeAlias = Callable[[Mapping[int, Buffer]], dict[int, ComputedChunk[DetailsT]]]
"""Takes chunks of the base model by their indices, and returns the results at those indices. It has no side effect."""


class NativeRuns(NamedTuple, Generic[DetailsT]):
    """`results` are those of the first run. `base_checksums` follow the second, and have the order of the bases."""

    results: dict[int, ComputedChunk[DetailsT]]
    are_runs_equal: bool
    has_passed_self_test: bool
    base_checksums: Sequence[bytes]


ComputeNatively: TypeAlias = Callable[[Mapping[int, Buffer]], NativeRuns[DetailsT] | None]
"""Like `ComputeChunks`. It returns None for chunks that need that function, such as those with invalid values."""


class StageCheck:
    """Thread-safe. The sample is the first chunk of each combination of dtypes, and one in `SAMPLE_INTERVAL` or more.

    While the peer is faulty, or with `is_exhaustive`, it is every chunk. `code_bits` is the size of the stage's masked
    codes, or 0 for plain updates.
    """

    def __init__(
        self, health: KernelHealth, *, code_bits: int = 0, is_merge: bool = False, is_exhaustive: bool = False
    ) -> None:
        self._health = health
        self._code_bits = code_bits
        self._is_merge = is_merge
        self._is_exhaustive = is_exhaustive
        self._chunk_numbers = itertools.count()
        self._first_indices: dict[object, int] = {}
        """The sampled chunk of each kind. The stage cannot end without it, so concurrent jobs sample no other."""
        self._deferred_samples: set[Callable[[], None]] = set()
        """Those that have not passed yet."""
        self._is_ending = False

    def compute_chunks(
        self,
        base: StoredModel,
        indices: Collection[int],
        compute: ComputeChunks[DetailsT],
        last_index: int,
        verify_inputs: Callable[[], int | None] = lambda: None,
        compute_natively: ComputeNatively[DetailsT] = lambda bases: None,
    ) -> dict[int, ComputedChunk[DetailsT]]:
        """Return the checked results, raise the error on which the runs agree, or raise MismatchError.

        The stage's `last_index` is sampled too, which detects a fault that began after its first chunk.
        `verify_inputs` raises an error for changed buffers, or replaces them and returns their number.
        """
        sample = self._select_sample(indices, base, last_index)
        return self._compute_until_verified(base, indices, compute, sample, verify_inputs, compute_natively)

    def compute_and_store(
        self,
        base: StoredModel,
        indices: Collection[int],
        compute: ComputeChunks[DetailsT],
        last_index: int,
        store: Callable[[dict[int, ComputedChunk[DetailsT]]], None],
        verify_inputs: Callable[[], int | None] = lambda: None,
        compute_natively: ComputeNatively[DetailsT] = lambda bases: None,
    ) -> None:
        """Pass the results of `compute_chunks` to `store`, which must not change them. An error may follow `store`.

        An encoding ends when all its jobs have returned. A merge ends when `last_index` is stored, so that batch first
        repeats the unfinished samples: a job cannot wait for another.
        """
        is_large = base.content.layout.chunk_count >= _MIN_DEFERRING_CHUNK_COUNT
        if self._is_merge and last_index in indices:
            results = self.compute_chunks(base, indices, compute, last_index, verify_inputs, compute_natively)
            self._finish_deferred_samples()
            return store(results)
        if not is_large or self._samples_all_chunks:
            return store(self.compute_chunks(base, indices, compute, last_index, verify_inputs, compute_natively))
        sample = self._select_sample(indices, base, last_index)
        results = self._compute_until_verified(base, indices, compute, set(), verify_inputs, compute_natively)
        if not sample:
            return store(results)

        def verify_sample() -> None:
            expected = self._compute_until_verified(base, sample, compute, sample, verify_inputs, compute_natively)
            if _describe_outcome(results, sample) != _describe_outcome(expected, sample):
                raise self._health.record_fault(f"a stored result of the chunks {sorted(sample)} is wrong")

        self._deferred_samples.add(verify_sample)
        # `_finish_deferred_samples` sets this flag before it reads the set, so one of the two jobs runs the sample.
        is_deferred = not self._is_ending
        if is_deferred:
            store(results)
        verify_sample()
        self._deferred_samples.discard(verify_sample)
        if not is_deferred:
            store(results)

    @property
    def _samples_all_chunks(self) -> bool:
        return self._is_exhaustive or self._health.is_faulty

    def _finish_deferred_samples(self) -> None:
        self._is_ending = True
        for verify_sample in self._deferred_samples.copy():
            verify_sample()

    def _compute_until_verified(
        self,
        base: StoredModel,
        indices: Collection[int],
        compute: ComputeChunks[DetailsT],
        sample: set[int],
        verify_inputs: Callable[[], int | None],
        compute_natively: ComputeNatively[DetailsT],
    ) -> dict[int, ComputedChunk[DetailsT]]:
        for _ in range(_MAX_ATTEMPT_COUNT):
            bases = dict(zip(sorted(indices), base.read_unverified_chunks(sorted(indices)), strict=True))
            runs = (compute_natively(bases) if bases else None) or self._compute_twice(compute, bases)
            first, are_runs_equal, has_passed_self_test, base_checksums = runs
            sampled_bases = bases if isinstance(first, Exception) else {index: bases[index] for index in sample}
            with native.use_numpy_kernels():
                reference = _run_computation(compute, sampled_bases) if sampled_bases else {}
            if verify_inputs():
                cause = f"a buffer of the inputs of the chunks {sorted(indices)} changed"
            elif not base.has_chunks(bases, base_checksums):
                # This raises if the file is corrupt, and not only the buffer.
                base.read_chunk_set(indices)
                cause = f"a buffer of the base model's chunks {sorted(indices)} changed"
            elif not has_passed_self_test:
                cause = f"the kernel self-test failed between two computations of the chunks {sorted(indices)}"
            elif not are_runs_equal:
                cause = f"two computations of the chunks {sorted(indices)} differ"
            elif _list_digests(first, sample) != _list_digests(reference, sample):
                cause = f"the native and the NumPy kernels differ in one of the chunks {sorted(sampled_bases)}"
            elif isinstance(first, Exception):
                raise first
            else:
                return first
            self._health.record_mismatch(cause)
            sample = set(indices)
        raise self._health.record_fault(cause)

    def _compute_twice(
        self, compute: ComputeChunks[DetailsT], bases: Mapping[int, Buffer]
    ) -> tuple["_Outcome[DetailsT]", bool, bool, Sequence[bytes]]:
        """Return the fields of `NativeRuns`. A failed self-test raises MismatchError."""
        first = _run_computation(compute, bases)
        if bases:
            self._health.verify_study_kernels(code_bits=self._code_bits, is_merge_tested=self._is_merge)
        second = _run_computation(compute, bases)
        return first, _describe_outcome(first, bases) == _describe_outcome(second, bases), True, ()

    def _select_sample(self, indices: Collection[int], base: StoredModel, last_index: int) -> set[int]:
        if self._samples_all_chunks:
            return set(indices)
        all_kinds = _list_chunk_kinds(base.content.layout)
        kinds = {index: all_kinds[index] for index in indices}
        interval = max(SAMPLE_INTERVAL, base.content.layout.chunk_count // _MAX_MODEL_SAMPLE_COUNT)
        offset = int.from_bytes(base.model_hash[:2], "little")
        sample = {index for index in kinds if (next(self._chunk_numbers) + offset) % interval == 0}
        sample.update(index for index, kind in kinds.items() if self._first_indices.setdefault(kind, index) == index)
        return sample | (kinds.keys() & {last_index})


_Outcome: TypeAlias = dict[int, ComputedChunk[DetailsT]] | SwarmLedgerError


@functools.lru_cache(maxsize=CACHED_LAYOUT_COUNT)
def _list_chunk_kinds(layout: ModelLayout) -> list[int]:
    """Return a number for each chunk. Those with the same number pass through the same kernels."""
    numbers: dict[object, int] = {}
    kinds = (
        (bool(parts.runs), bool(parts.exact_slices), *(segment.dtype for segment in layout.get_segments(index)))
        for index, parts in enumerate(get_exact_layout(layout).parts)
    )
    return [numbers.setdefault(kind, len(numbers)) for kind in kinds]


def _run_computation(compute: ComputeChunks[DetailsT], bases: Mapping[int, Buffer]) -> _Outcome[DetailsT]:
    """A fault can also make valid input look malformed, so such an error is a result to compare."""
    try:
        return compute(bases)
    except TransientError:
        raise
    except SwarmLedgerError as error:
        return error.with_traceback(None)


def _describe_outcome(outcome: _Outcome[Any], indices: Collection[int]) -> object:
    if isinstance(outcome, Exception):
        return str(outcome)
    return _list_digests(outcome, indices), [outcome[index].details for index in indices]


def _list_digests(outcome: _Outcome[Any], indices: Collection[int]) -> list[Buffer] | None:
    """A result that will still be masked has no digest, and its bytes are compared instead."""
    if isinstance(outcome, Exception):
        return None
    return [outcome[index].chunk.digest or outcome[index].chunk.data for index in indices]
