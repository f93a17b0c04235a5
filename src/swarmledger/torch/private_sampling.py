"""Draws the samples of Opacus's Poisson samplers from a cryptographic generator, and records their sizes.

The samplers' classes are patched, because a framework may create or copy a loader at any time. Without an active
`SampleRegistry`, they behave as before.
"""

import functools
import importlib
import threading
import weakref
from collections import Counter
from collections.abc import Iterator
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


class _Sample(NamedTuple):
    record_count: int
    sampling_rate: float
    rank_count: int
    """The number of ranks among which the sampler partitions the records."""


class SampleRegistry:
    """This process's Poisson samples since the construction that no step has used yet.

    Loaders prefetch samples and may discard them, so a step is matched with a sample by its size.
    """

    def __init__(self) -> None:
        self._unused_samples: Counter[_Sample] = Counter()
        with _lock:
            _patch_samplers()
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


@functools.cache
def _patch_samplers() -> None:
    def patch_sampler(sampler_class: Any) -> None:
        iterate_samples = sampler_class.__iter__
        sampler_class.__iter__ = lambda sampler: (_draw_samples if _registries else iterate_samples)(sampler)

    for name in _SAMPLER_NAMES:
        patch_sampler(getattr(importlib.import_module("opacus.utils.uniform_sampler"), name))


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
        samplers: list[Any] = [getattr(iterator, "_index_sampler", None)]
        while (inner := getattr(samplers[-1], "batch_sampler", getattr(samplers[-1], "sampler", None))) is not None:
            samplers.append(inner)
        if _SAMPLER_NAMES.isdisjoint(get_class_names(samplers[-1])) or getattr(iterator, "_shutdown", False):
            continue
        for sampler in samplers:
            if "BatchSplittingSampler" in get_class_names(sampler):
                # It has announced the prefetched partial batches to the optimizer.
                sampler.optimizer._step_skip_queue.clear()
        # The iterator may have outlived its loader, from which `_reset` reads only the length of an IterableDataset.
        iterator._reset(DataLoader(TensorDataset(torch.empty(0))))
