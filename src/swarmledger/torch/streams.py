"""Streams a model from the peer into the module, and an update out of it, through buffers of bounded size.

A download overwrites the submitted update in the module, so that the committed copy stays intact until the new model is
verified, and the trainer needs no second copy. See journal/trainer-memory.md.
"""

import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import nullcontext
from typing import Any, NamedTuple

import numpy as np
import torch

from swarmledger.client.buffers import allocate_buffer
from swarmledger.client.model import Weights
from swarmledger.client.readers import ModelReader
from swarmledger.client.update import LazyWeights
from swarmledger.merge.schema import NUMPY_DTYPES, TensorSpec
from swarmledger.torch import host_buffers
from swarmledger.torch.host_buffers import (
    Rows,
    allocate_buffer_for,
    allocate_tensor,
    compute_rows_shape,
    copy_values,
    is_host_buffer,
    read_to_host,
    split_rows,
    view_bytes,
)
from swarmledger.torch.loading import map_plain_tensors
from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.shards import ShardGroup, StateNames
from swarmledger.torch.state import (
    Tensors,
    convert_to_array,
    convert_to_tensor,
    get_state,
    map_tensors,
)
from swarmledger.torch.termination import defer_signals

_ALIGNMENT_BYTES = 64
_UPDATE_SOURCE = "update"


class _Part(NamedTuple):
    """Rows of a file's tensor. Without a `buffer_shape`, rank 0's own tensor has the file's bytes."""

    name: str
    rows: Rows = ...
    buffer_shape: tuple[int, ...] | None = None


class ModelReceiver:
    """Rank 0 calls `receive_weights` inside `run_on_rank_zero`. Each rank then has its shards in `tensors`."""

    def __init__(self, module: torch.nn.Module, selection: TensorSelection) -> None:
        self.tensors: Tensors = {}
        """The last download, by the file's names."""
        self.overwritten_names: dict[str, str] = {}
        """The module's name for each of `tensors` that is the module's own tensor."""
        self.overwrites_module = False
        """Set it once a committed copy exists, from which the module can be restored."""
        self._module, self._selection, self._shards = module, selection, selection.shards
        self._state_names: StateNames = {}
        self._buffers: list[torch.Tensor] = []
        self._shards.ranks.collective_functions |= {"allocate": self._allocate_tensors, "scatter": self._scatter_batch}

    def receive_weights(self, reader: ModelReader) -> Weights:
        ranks, specs = self._shards.ranks, {spec.name: spec for spec in reader.layout.tensors}
        state_names = self._selection.resolve_names(specs)
        self._selection.check_whole_shapes({state_names[name]: spec.shape for name, spec in specs.items()})
        with defer_signals():
            ranks.call_on_all_ranks("allocate", reader.layout.tensors, state_names)
        for parts in _split_batches(self.tensors, ((name, spec.shape) for name, spec in specs.items())):
            self._buffers = [
                self.tensors[name] if shape is None else allocate_buffer_for(self.tensors[name], shape)
                for name, _, shape in parts
            ]
            # A signal's handler may use the module, as for a checkpoint.
            with defer_signals() if reader.writes_concurrently else nullcontext():
                reader.read_into([view_bytes(value).numpy().data for value in self._buffers])
            with defer_signals():
                ranks.call_on_all_ranks("scatter", parts)
        return {}

    def clear(self) -> None:
        self.tensors, self.overwritten_names, self._buffers = {}, {}, []

    def _allocate_tensors(self, specs: Sequence[TensorSpec], state_names: StateNames) -> None:
        shard_names = self._shards.whole_shapes.keys()
        state = get_state(self._module) if shard_names else {}
        types = {
            spec.name: (_convert_dtype(spec.dtype), state[name].shape if name in shard_names else spec.shape)
            for spec in specs
            for name in [state_names[spec.name]]
        }
        self.tensors, self._state_names = {}, state_names
        targets = self._select_targets(types)
        if self.overwrites_module:
            self.overwritten_names = {name: state_names[name] for name in targets}
        else:
            targets = allocate_copies(targets)
        self.tensors = {
            name: targets[name] if name in targets else allocate_tensor(shape, dtype)
            for name, (dtype, shape) in types.items()
        }

    def _select_targets(self, types: Mapping[str, tuple[torch.dtype, tuple[int, ...]]]) -> Tensors:
        """Return the module's tensor for each file name whose load is nothing but a copy into that tensor."""
        plain_tensors, targets = map_plain_tensors(self._module), {}
        file_names = {name: file_name for file_name, name in self._state_names.items()}
        local_names = self._selection.matched_names | self._selection.loss_buffer_names
        for aliases in self._selection.groups:
            name = next((name for name in aliases if name in file_names), None)
            if name is not None and name not in local_names and all(map(plain_tensors.__contains__, aliases)):
                value = plain_tensors[name]
                if (value.dtype, value.shape) == types[file_names[name]] and value.numel():
                    targets[file_names[name]] = value
        return _select_disjoint_tensors(targets)

    def _scatter_batch(self, parts: list[_Part]) -> None:
        buffers, self._buffers = self._buffers, []
        for (name, rows, shape), buffer in itertools.zip_longest(parts, buffers):
            if shape is not None or self._shards.ranks.count > 1:
                self._shards.scatter_rows(self._state_names[name], rows, buffer, self.tensors[name])
            torch.autograd.graph.increment_version(self.tensors[name])


def _split_batches(tensors: Tensors, shapes: Iterable[tuple[str, tuple[int, ...]]]) -> Iterator[list[_Part]]:
    """Yield the parts of a file's tensors in order, in groups whose buffers have at most BATCH_BYTES."""
    batch: list[_Part] = []
    total_bytes = 0
    for name, shape in shapes:
        if (value := tensors[name]).shape == shape and is_host_buffer(value):
            batch.append(_Part(name))
            continue
        for rows in split_rows(shape, value.itemsize):
            byte_count = math.prod(buffer_shape := compute_rows_shape(shape, rows)) * value.itemsize
            if total_bytes and total_bytes + byte_count > host_buffers.BATCH_BYTES:
                yield batch
                batch, total_bytes = [], 0
            batch.append(_Part(name, rows, buffer_shape))
            total_bytes += byte_count
    yield batch


def offer_tensors(shards: ShardGroup, tensors: Tensors, state_names: StateNames) -> LazyWeights:
    """Call it on every rank. Until the next call, rank 0 can read the result inside `run_on_rank_zero`."""
    shards.sources[_UPDATE_SOURCE] = lambda: tensors
    array_dtypes: dict[torch.dtype, np.dtype[Any]] = {}
    types = {}
    for name, value in tensors.items():
        if value.dtype not in array_dtypes:
            array_dtypes[value.dtype] = convert_to_array(name, allocate_tensor([0], value.dtype)).dtype
        types[name] = array_dtypes[value.dtype], shards.whole_shapes.get(state_names[name], tuple(value.shape))

    def read_bytes(names: list[str]) -> Iterator[memoryview]:
        for parts in _split_batches(tensors, ((name, types[name][1]) for name in names)):
            # A constant of a file that was loaded before the module was sharded is whole.
            sharded_names = {name for name, _, _ in parts if tensors[name].shape != types[name][1]}
            requests = [(name, state_names[name], rows) for name, rows, _ in parts if name in sharded_names]
            gathered = shards.gather_rows(_UPDATE_SOURCE, requests)[::-1] if requests else []
            for name, rows, _ in parts:
                value = gathered.pop() if name in sharded_names else read_to_host(tensors[name][rows])
                yield view_bytes(value).numpy().data

    return LazyWeights(types, read_bytes)


def allocate_copies(tensors: Tensors) -> Tensors:
    """Return uninitialized CPU tensors in one buffer, which is that of the last call if no view of it is left."""
    offsets, byte_count = {}, 0
    for name, value in tensors.items():
        offsets[name] = byte_count
        byte_count += value.nbytes + -value.nbytes % _ALIGNMENT_BYTES
    data = allocate_buffer(byte_count)
    with torch.inference_mode(False):
        return {
            name: torch.frombuffer(data, dtype=value.dtype, count=value.numel(), offset=offsets[name]).view(value.shape)
            for name, value in tensors.items()
        }


def copy_tensors(tensors: Tensors) -> Tensors:
    copies = allocate_copies(tensors)
    map_tensors(lambda name: copy_values(copies[name], tensors[name]), tensors)
    return copies


@functools.cache
def _convert_dtype(dtype_name: str) -> torch.dtype:
    return convert_to_tensor(np.empty(0, NUMPY_DTYPES[dtype_name])).dtype


def _select_disjoint_tensors(tensors: Tensors) -> Tensors:
    """Omit those with gaps, and those that overlap others, as views of one flat parameter may."""
    extents = []
    for name, value in tensors.items():
        if value.is_contiguous() or value.permute(sorted(range(value.ndim), key=value.stride)[::-1]).is_contiguous():
            extents.append((value.data_ptr(), value.data_ptr() + value.nbytes, name))
    names, last_end, last_name = set(), 0, ""
    for begin, end, name in sorted(extents):
        names.add(name) if begin >= last_end else names.discard(last_name)
        last_end, last_name = max((last_end, last_name), (end, name))
    return {name: value for name, value in tensors.items() if name in names}
