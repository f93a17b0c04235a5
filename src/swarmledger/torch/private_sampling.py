"""Draws the samples of Opacus's Poisson samplers from a cryptographic generator, and records their sizes.

The samplers' classes are patched, because a framework may create or copy a loader at any time. Without an active
`SampleRegistry`, they behave as before.
"""

import functools
import importlib
import itertools
import math
import sys
import threading
import weakref
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader, TensorDataset
from torch.utils.data.dataloader import _BaseDataLoaderIter

from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.optimization import find_instances
from swarmledger.torch.private_clipping import create_refusal
from swarmledger.torch.private_records import find_repeated_record
from swarmledger.torch.secure_random import draw_uniform, expand_uniform

_SAMPLER_NAMES = frozenset({"UniformWithReplacementSampler", "DistributedUniformWithReplacementSampler"})

# A prefetching thread may draw the samples.
_lock = threading.Lock()
_registries: "weakref.WeakSet[SampleRegistry]" = weakref.WeakSet()
_splitters: "weakref.WeakKeyDictionary[Any, _SampleSplitter]" = weakref.WeakKeyDictionary()
"""By their optimizers."""
_repeated_indices: "weakref.WeakKeyDictionary[Any, tuple[int, int] | None]" = weakref.WeakKeyDictionary()
"""By their samplers. Only a sample raises, because the script may have discarded that loader."""


class _Sample(NamedTuple):
    record_count: int
    sampling_rate: float
    rank_count: int
    """The number of ranks among which the sampler partitions the records."""


class _Indices(list[int]):
    """This rank's part of a sample or of a physical batch. `max_length` is the length of the largest rank's part."""

    def __init__(self, indices: Iterable[int], max_length: int = 0) -> None:
        super().__init__(indices)
        self.max_length = max(max_length, len(self))


class SampleRegistry:
    """This process's Poisson samples since the construction that no step has used yet.

    Loaders prefetch samples and may discard them, so a step is matched with a sample by its size. All ranks have the
    same secret `sample_key`, from which each computes every rank's part of a distributed sample.
    """

    def __init__(self, optimizer: Any, sample_key: bytes) -> None:
        self._sample_key, self._distributed_sample_count = sample_key, 0
        self._unused_samples: Counter[_Sample] = Counter()
        # An interrupted training may have left the sum of a part of a sample, whose rows no verifier has counted.
        _splitters.pop(optimizer, None)
        optimizer._step_skip_queue.clear()
        if optimizer._is_last_step_skipped:
            optimizer._is_last_step_skipped = False
            optimizer.zero_grad()
        with _lock:
            _patch_samplers()
            if accelerate_module := sys.modules.get("accelerate.data_loader"):
                _patch_skipping_sampler(accelerate_module.SkipBatchSampler)
            _registries.add(self)
        _check_data_sets()
        _restart_iterators()

    def release(self) -> None:
        with _lock:
            _registries.discard(self)

    def consume_sample(self, record_count: int, max_sampling_rate: float, rank_count: int) -> bool:
        """Return whether a matching sample was unused. `rank_count` ranks add their samples' gradients."""
        with _lock:
            for sample, unused_count in self._unused_samples.items():
                is_match = sample.record_count == record_count and rank_count in (1, sample.rank_count)
                if unused_count and is_match and sample.sampling_rate <= max_sampling_rate:
                    self._unused_samples[sample] -= 1
                    return True
        return False


class _SampleSplitter:
    """Splits samples into physical batches for `BatchMemoryManager`, and continues each in the next epoch.

    Frameworks end an epoch after `len(loader)` batches, which may be inside a sample. Dropping that sample would select
    the steps by their sizes. All ranks split a sample into equally many batches, or their collectives would not match.
    """

    def __init__(self, record_count: int | None) -> None:
        self.record_count = record_count
        """The indices are valid only for a data set of this size."""
        self._pending_batches: deque[tuple[_Indices, bool]] = deque()
        """Each has its indices, and whether the optimizer skips its step."""
        self._announced_batches: deque[tuple[_Indices, bool]] = deque()

    def iterate_batches(self, sampler: Any) -> Iterator[list[int]]:
        pending, announced = self._pending_batches, self._announced_batches
        # The optimizer removes a signal in each step, so the others belong to batches that a loader has discarded.
        signals = sampler.optimizer._step_skip_queue
        pending.extendleft(announced.pop() for _ in range(min(len(announced), len(signals))))
        announced.clear()
        signals.clear()
        samples = iter(sampler.sampler)
        while True:
            if not pending:
                if (sample := next(samples, None)) is None:
                    return
                pending.append((_Indices(sample, getattr(sample, "max_length", 0)), False))
            indices, is_skipped = pending.popleft()
            # A script may have reduced `max_batch_size` since the previous epoch, as after an out-of-memory error.
            if (part_count := math.ceil(indices.max_length / sampler.max_batch_size)) > 1:
                max_length, chunks = math.ceil(indices.max_length / part_count), torch.as_tensor(indices, device="cpu")
                *parts, last_part = (_Indices(part.tolist(), max_length) for part in chunks.tensor_split(part_count))
                pending.extendleft(reversed([*((part, True) for part in parts), (last_part, is_skipped)]))
                continue
            while len(announced) > len(signals):
                announced.popleft()
            announced.append((indices, is_skipped))
            sampler.optimizer.signal_skip_step(is_skipped)
            yield list(indices)


@functools.cache
def _patch_samplers() -> None:
    def patch_sampler(module_name: str, class_name: str, iterate: Callable[[Any], Iterator[list[int]]]) -> None:
        sampler_class = getattr(importlib.import_module(f"opacus.utils.{module_name}"), class_name)
        iterate_samples = sampler_class.__iter__
        sampler_class.__iter__ = lambda sampler: (iterate if _registries else iterate_samples)(sampler)

    for name in _SAMPLER_NAMES:
        patch_sampler("uniform_sampler", name, _draw_samples)
    patch_sampler("batch_memory_manager", "BatchSplittingSampler", _split_samples)


@functools.cache
def _patch_skipping_sampler(sampler_class: Any) -> None:
    """Make a resumed epoch omit its last physical batches instead of its first ones.

    The optimizer would apply the signals of skipped batches to later ones, so that a step spans two samples.
    """
    iterate_later_batches = sampler_class.__iter__

    def iterate_batches(sampler: Any) -> Iterator[list[int]]:
        if _registries and any(map(_is_splitting_sampler, _list_nested_samplers(sampler))):
            yield from itertools.islice(sampler.batch_sampler, max(0, sampler.total_length - sampler.skip_batches))
        else:
            yield from iterate_later_batches(sampler)

    sampler_class.__iter__ = iterate_batches


def _is_splitting_sampler(sampler: Any) -> bool:
    return "BatchSplittingSampler" in get_class_names(sampler)


def _list_nested_samplers(sampler: Any) -> list[Any]:
    """Return `sampler` and those that it wraps, the innermost last."""
    samplers = [sampler]
    while (inner := getattr(samplers[-1], "batch_sampler", getattr(samplers[-1], "sampler", None))) is not None:
        samplers.append(inner)
    return samplers


def _split_samples(sampler: Any) -> Iterator[list[int]]:
    splitter, record_count = _splitters.get(sampler.optimizer), getattr(sampler.sampler, "num_samples", None)
    if splitter is None or splitter.record_count != record_count:
        splitter = _splitters[sampler.optimizer] = _SampleSplitter(record_count)
    return splitter.iterate_batches(sampler)


def _draw_samples(sampler: Any) -> Iterator[list[int]]:
    """Opacus's distributed sampler omits empty samples, which raises the sampling rate of the others. This does not."""
    if repeated_indices := _repeated_indices.get(sampler):
        raise create_refusal(
            f"a data set whose indices {repeated_indices} are one record, because epsilon counts each record once per "
            "step; list each record once, and weight the loss instead of oversampling"
        )
    rank, rank_count, rate = getattr(sampler, "rank", 0), getattr(sampler, "num_replicas", 1), sampler.sample_rate
    record_count = getattr(sampler, "total_size", sampler.num_samples)
    for _ in range(len(sampler)):
        indices = (_draw_record_values(record_count, rank_count) < rate).nonzero().flatten()
        max_length = int((indices % rank_count).bincount(minlength=1).max())
        sample = _Indices(indices[indices % rank_count == rank].tolist(), max_length)
        with _lock:
            for registry in _registries:
                registry._unused_samples[_Sample(len(sample), rate, rank_count)] += 1
        yield sample


def _draw_record_values(record_count: int, rank_count: int) -> torch.Tensor:
    """Return a uniform value for each record. Ranks that have drawn equally many samples get the same values."""
    with _lock:
        registry = min(_registries, key=lambda item: item._sample_key, default=None) if rank_count > 1 else None
        if registry is not None:
            registry._distributed_sample_count += 1
            return expand_uniform(record_count, registry._sample_key, registry._distributed_sample_count)
    return draw_uniform(record_count) if record_count else torch.empty(0, device="cpu")


def _check_data_sets() -> None:
    for loader in find_instances(DataLoader):
        if not _SAMPLER_NAMES.isdisjoint(get_class_names(sampler := _list_nested_samplers(loader)[-1])):
            _repeated_indices[sampler] = find_repeated_record(loader.dataset)


def _restart_iterators() -> None:
    """Lightning starts its iterator before `on_train_start`, and the workers prefetch samples from the global seed."""
    for iterator in find_instances(_BaseDataLoaderIter):
        samplers = _list_nested_samplers(getattr(iterator, "_index_sampler", None))
        if _SAMPLER_NAMES.isdisjoint(get_class_names(samplers[-1])) or getattr(iterator, "_shutdown", False):
            continue
        for sampler in filter(_is_splitting_sampler, samplers):
            # It has announced the prefetched partial batches to the optimizer.
            sampler.optimizer._step_skip_queue.clear()
        # The iterator may have outlived its loader, from which `_reset` reads only the length of an IterableDataset.
        iterator._reset(DataLoader(TensorDataset(torch.empty(0))))
