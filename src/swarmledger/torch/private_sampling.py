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
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader, TensorDataset
from torch.utils.data.dataloader import _BaseDataLoaderIter

from swarmledger.torch.dtensors import get_class_names
from swarmledger.torch.optimization import find_instances
from swarmledger.torch.secure_random import draw_uniform

_SAMPLER_NAMES = frozenset({"UniformWithReplacementSampler", "DistributedUniformWithReplacementSampler"})

# A prefetching thread may draw the samples.
_lock = threading.Lock()
_registries: "weakref.WeakSet[SampleRegistry]" = weakref.WeakSet()
_splitters: "weakref.WeakKeyDictionary[Any, _SampleSplitter]" = weakref.WeakKeyDictionary()
"""By their optimizers."""


class _Sample(NamedTuple):
    record_count: int
    sampling_rate: float
    rank_count: int
    """The number of ranks among which the sampler partitions the records."""


class SampleRegistry:
    """This process's Poisson samples since the construction that no step has used yet.

    Loaders prefetch samples and may discard them, so a step is matched with a sample by its size.
    """

    def __init__(self, optimizer: Any) -> None:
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
    the steps by their sizes.
    """

    def __init__(self, record_count: int | None) -> None:
        self.record_count = record_count
        """The indices are valid only for a data set of this size."""
        self._pending_batches: deque[tuple[list[int], bool]] = deque()
        """Each has its indices, and whether the optimizer skips its step."""
        self._announced_batches: deque[tuple[list[int], bool]] = deque()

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
                pending.append((sample, False))
            indices, is_skipped = pending.popleft()
            # A script may have reduced `max_batch_size` since the previous epoch, as after an out-of-memory error.
            if (part_count := math.ceil(len(indices) / sampler.max_batch_size)) > 1:
                *parts, last_part = (part.tolist() for part in torch.as_tensor(indices).tensor_split(part_count))
                pending.extendleft(reversed([*((part, True) for part in parts), (last_part, is_skipped)]))
                continue
            while len(announced) > len(signals):
                announced.popleft()
            announced.append((indices, is_skipped))
            sampler.optimizer.signal_skip_step(is_skipped)
            yield indices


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
    rank, rank_count, rate = getattr(sampler, "rank", 0), getattr(sampler, "num_replicas", 1), sampler.sample_rate
    indices = rank + rank_count * torch.arange(sampler.num_samples, device="cpu")
    for _ in range(len(sampler)):
        sample = indices[draw_uniform(len(indices)) < rate].tolist() if len(indices) else []
        with _lock:
            for registry in _registries:
                registry._unused_samples[_Sample(len(sample), rate, rank_count)] += 1
        yield sample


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
