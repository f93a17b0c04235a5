"""Streams a model from the peer into the module, and an update out of it, through buffers of bounded size.

A download overwrites the submitted update in the module, so that the committed copy stays intact until the new model is
verified, and the trainer needs no second copy. See journal/trainer-memory.md.
"""

import functools
import math
from collections.abc import Iterator, Mapping, Sequence
from contextlib import nullcontext
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from swarmledger.client.buffers import allocate_buffer
from swarmledger.client.model import Weights
from swarmledger.client.readers import ModelReader
from swarmledger.client.update import LazyWeights
from swarmledger.merge.schema import NUMPY_DTYPES, TensorSpec, compute_tensor_size
from swarmledger.torch.loading import map_plain_tensors
from swarmledger.torch.selection import TensorSelection
from swarmledger.torch.shards import ShardGroup, StateNames, is_host_buffer, split_batches
from swarmledger.torch.state import (
    Tensors,
    allocate_tensor,
    convert_to_array,
    convert_to_tensor,
    get_state,
    map_tensors,
    view_bytes,
)
from swarmledger.torch.termination import defer_signals

_ALIGNMENT_BYTES = 64
_UPDATE_SOURCE = "update"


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
        self._whole_tensors: Tensors = {}
        self._shards.ranks.collective_functions |= {"allocate": self._allocate_tensors, "scatter": self._scatter_batch}

    def receive_weights(self, reader: ModelReader) -> Weights:
        ranks, specs = self._shards.ranks, {spec.name: spec for spec in reader.layout.tensors}
        state_names = self._selection.resolve_names(specs)
        self._selection.check_whole_shapes({state_names[name]: spec.shape for name, spec in specs.items()})
        with defer_signals():
            ranks.call_on_all_ranks("allocate", reader.layout.tensors, state_names)
        buffered_bytes = {
            name: compute_tensor_size(spec) * (spec.shape != value.shape or not is_host_buffer(value))
            for (name, spec), value in zip(specs.items(), self.tensors.values(), strict=True)
        }
        for names in split_batches(buffered_bytes):
            self._whole_tensors = {name: self.tensors[name] for name in names}
            for name in filter(buffered_bytes.get, names):
                self._whole_tensors[name] = allocate_tensor(specs[name].shape, self.tensors[name].dtype)
            # A signal's handler may use the module, as for a checkpoint.
            with defer_signals() if reader.writes_concurrently else nullcontext():
                reader.read_into([view_bytes(value).numpy().data for value in self._whole_tensors.values()])
            with defer_signals():
                ranks.call_on_all_ranks("scatter", names)
        return {}

    def clear(self) -> None:
        self.tensors, self.overwritten_names, self._whole_tensors = {}, {}, {}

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

    def _scatter_batch(self, names: list[str]) -> None:
        whole_tensors, self._whole_tensors = self._whole_tensors, {}
        for name in names:
            self._shards.scatter_tensor(self._state_names[name], whole_tensors.get(name), self.tensors[name])
            torch.autograd.graph.increment_version(self.tensors[name])


def offer_tensors(shards: ShardGroup, tensors: Tensors, state_names: StateNames) -> LazyWeights:
    """Call it on every rank. Until the next call, rank 0 can read the result inside `run_on_rank_zero`."""
    shards.sources[_UPDATE_SOURCE] = lambda: tensors
    array_dtypes: dict[torch.dtype, np.dtype[Any]] = {}
    types = {}
    for name, value in tensors.items():
        if value.dtype not in array_dtypes:
            array_dtypes[value.dtype] = convert_to_array(name, allocate_tensor([0], value.dtype)).dtype
        types[name] = array_dtypes[value.dtype], shards.whole_shapes.get(state_names[name], tuple(value.shape))

    def read_arrays(names: list[str]) -> Iterator[NDArray[Any]]:
        for batch in split_batches({name: types[name][0].itemsize * math.prod(types[name][1]) for name in names}):
            whole_tensors = shards.gather_tensors(_UPDATE_SOURCE, {name: state_names[name] for name in batch})
            yield from (convert_to_array(name, whole_tensors.pop(name)) for name in batch)

    return LazyWeights(types, read_arrays)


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
    map_tensors(lambda name: copies[name].copy_(tensors[name]), tensors)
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
