"""Moves tensors between rank 0, which needs them whole, and the ranks that hold their shards or replicas.

Rank 0 calls these methods inside `run_on_rank_zero`, where the other ranks wait and serve its requests, or all ranks
call them together. Tensors move in ranges of rows, so that none need be whole. See journal/sharded-trainers.md.
"""

import functools
import itertools
import math
import weakref
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import TypeVar

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.tensor_catalog import hash_tensor_bytes
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.dtensors import Box, compute_box, get_dtensor, get_whole_shape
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
from swarmledger.torch.ranks import RankGroup, get_shared_ranks
from swarmledger.torch.state import Tensors, get_state, hash_tensors
from swarmledger.torch.termination import defer_signals

Result = TypeVar("Result")
StateNames = Mapping[str, str]
"""For each key of a source, the name of the module's tensor whose placement it has."""


class ShardGroup:
    """Construction is collective. `sources` must have the same keys on every rank, and return that rank's shards."""

    def __init__(self, module: torch.nn.Module, ranks: RankGroup | None) -> None:
        """Without `ranks`, only a sharded module involves other processes."""
        state = get_state(module)
        shards = {name: value for name, value in state.items() if get_dtensor(value) is not None}
        self.ranks = ranks or (get_shared_ranks() if shards else RankGroup(is_enabled=False))
        self.sources: dict[str, Callable[[], Mapping[str, torch.Tensor]]] = {}
        self.whole_shapes = {name: get_whole_shape(value) for name, value in shards.items()}
        """Has the sharded tensors."""
        self._module = module
        self._boxes = self._exchange_boxes(shards) if shards else {}
        # A bound method would make `ranks` keep the module and the sources alive.
        self.ranks.collective_functions |= {
            "gather": functools.partial(ShardGroup._gather_source_rows, weakref.proxy(self)),
            "hash": functools.partial(ShardGroup._hash_shards, weakref.proxy(self)),
        }

    @property
    def is_sharded(self) -> bool:
        return bool(self.whole_shapes)

    def run_on_owners(self, function: Callable[[], Result]) -> list[Result]:
        """Collective. Run `function` on each rank of a sharded module, or else on rank 0, and return all results."""
        return self.ranks.run_on_all_ranks(function) if self.is_sharded else [self.ranks.run_on_rank_zero(function)]

    def gather_tensors(self, source_name: str, names: Collection[str]) -> Tensors:
        """For rank 0. Return the whole tensors of `names`. One that is not sharded is rank 0's own, and no copy."""
        source = self.sources[source_name]()
        sharded_names = sorted(self.whole_shapes.keys() & names)
        tensors = self.gather_rows(source_name, [(name, name, ...) for name in sharded_names]) if sharded_names else []
        return {name: source[name] for name in names} | dict(zip(sharded_names, tensors, strict=True))

    def gather_rows(self, source_name: str, requests: list[tuple[str, str, Rows]]) -> list[torch.Tensor]:
        """For rank 0. Return the rows of each request, which starts with a key of the source and the module's name."""
        with defer_signals():
            return list(self.ranks.call_on_all_ranks("gather", source_name, requests))

    def hash_tensors(self, state: Mapping[str, torch.Tensor], names: Collection[str]) -> dict[str, str]:
        """Return the hashes of the whole tensors. The sharded ones are the module's, whatever `state` has for them."""
        digests = hash_tensors(state, [name for name in names if name not in self.whole_shapes])
        if sharded_names := sorted(self.whole_shapes.keys() & names):
            with defer_signals():
                digests |= self.ranks.call_on_all_ranks("hash", sharded_names)
        return digests

    def scatter_rows(self, name: str, rows: Rows, values: torch.Tensor | None, destination: torch.Tensor) -> None:
        """Collective. Write each rank's part of rank 0's `values`, a host buffer of `rows`, to its `destination`."""
        if (boxes := self._boxes.get(name)) is None:
            target = destination[rows]
        else:
            indexes, shard_rows = zip(*(_locate_rows(box, rows) for box in boxes), strict=True)
            target = destination[shard_rows[self.ranks.rank]]
        if values is None:
            values = target if is_host_buffer(target) else allocate_buffer_for(target, target.shape)
            self.ranks.broadcast_tensor(values) if boxes is None else self.ranks.receive_tensors([(0, values)])
        elif boxes is None:
            self.ranks.broadcast_tensor(values)
        else:
            self.ranks.send_tensors([(rank, values[index].contiguous()) for rank, index in enumerate(indexes) if rank])
            values = values[indexes[0]]
        if target.numel() and (values.device, values.data_ptr()) != (target.device, target.data_ptr()):
            copy_values(target, values)

    def _exchange_boxes(self, shards: Tensors) -> dict[str, list[Box]]:
        """Return each rank's box of each tensor, after checking that they cover it."""
        tables = self.ranks.run_on_all_ranks(lambda: {name: _check_box(name, value) for name, value in shards.items()})
        for name in sorted({name for table in tables for name in table}):
            if any(name not in table for table in tables):
                raise SwarmLedgerError(
                    f"only some ranks have a shard of {describe_tensor(name)}; pipeline parallelism is not supported"
                )
        for name, shape in self.whole_shapes.items():
            if not _is_partition(frozenset(table[name] for table in tables), shape):
                raise SwarmLedgerError(
                    f"the ranks' shards of {describe_tensor(name)}, which has the placements "
                    f"{get_dtensor(shards[name]).placements}, are not disjoint slices that cover it. Interleaved "
                    "shards, as of the styles packed_colwise and packed_rowwise, are not supported: remove that layer "
                    "from the tensor-parallel plan, or use FSDP2"
                )
        return {name: [table[name] for table in tables] for name in shards}

    def _gather_source_rows(self, source_name: str, requests: list[tuple[str, str, Rows]]) -> list[torch.Tensor]:
        source = self.sources[source_name]()
        return [self._gather_rows(name, rows, source[key]) for key, name, rows in requests]

    def _hash_shards(self, names: list[str]) -> dict[str, str]:
        state = get_state(self._module)

        def iterate_parts(name: str) -> Iterator[memoryview]:
            for rows in split_rows(self.whole_shapes[name], state[name].itemsize):
                yield view_bytes(self._gather_rows(name, rows, state[name])).numpy().data

        digests = {name: hash_tensor_bytes(iterate_parts(name)) for name in names}
        return self.ranks.run_on_rank_zero(lambda: digests)

    def _gather_rows(self, name: str, rows: Rows, shard: torch.Tensor) -> torch.Tensor:
        """Other ranks than 0 get an empty tensor. The lowest of the ranks with the same box sends it."""
        owners = {box: rank for rank, box in reversed(list(enumerate(self._boxes[name])))}
        own_values = shard[_locate_rows(self._boxes[name][self.ranks.rank], rows)[1]]
        if self.ranks.rank:
            if self.ranks.rank in owners.values():
                self.ranks.send_tensors([(0, read_to_host(own_values))])
            return allocate_tensor([0], shard.dtype)
        values = allocate_tensor(compute_rows_shape(self.whole_shapes[name], rows), shard.dtype)
        parts = {rank: values[_locate_rows(box, rows)[0]] for box, rank in owners.items()}
        own_part = parts.pop(0)
        buffers = {rank: part.contiguous() for rank, part in parts.items()}
        self.ranks.receive_tensors(buffers.items())
        for part, value in [(own_part, own_values), *zip(parts.values(), buffers.values(), strict=True)]:
            if part is not value and part.numel():
                copy_values(part, value)
        return values


def _locate_rows(box: Box, rows: Rows) -> tuple[tuple[slice, ...], Rows]:
    """Return the index of the elements that are in both `box` and `rows`: within the rows, and within the box."""
    index = tuple(slice(*bounds) for bounds in box)
    if rows is ...:
        return index, ...
    begin = max(rows.start, index[0].start)
    end = max(begin, min(rows.stop, index[0].stop))
    return (slice(begin - rows.start, end - rows.start), *index[1:]), slice(begin - box[0][0], end - box[0][0])


def _count_elements(box: Box) -> int:
    return math.prod(end - begin for begin, end in box)


@functools.lru_cache(maxsize=256)
def _is_partition(boxes: frozenset[Box], shape: tuple[int, ...]) -> bool:
    """An interleaved shard reports a box from its first index, which then overlaps another rank's box."""

    def count_common_elements(first: Box, second: Box) -> int:
        return math.prod(max(0, min(a[1], b[1]) - max(a[0], b[0])) for a, b in zip(first, second, strict=True))

    whole_box = tuple((0, size) for size in shape)
    return (
        sum(map(_count_elements, boxes)) == math.prod(shape)
        and all(count_common_elements(box, whole_box) == _count_elements(box) for box in boxes)
        and not any(itertools.starmap(count_common_elements, itertools.combinations(boxes, 2)))
    )


def _check_box(name: str, shard: torch.Tensor) -> Box:
    dtensor = get_dtensor(shard)
    if not hasattr(dtensor, "__create_chunk_list__"):
        raise SwarmLedgerError(
            f"the sharded {describe_tensor(name)} needs PyTorch 2.6 or later, not {torch.__version__}"
        )
    if type(shard) is torch.Tensor and not any(placement.is_partial() for placement in dtensor.placements):
        box = compute_box(shard)
        if tuple(end - begin for begin, end in box) == shard.shape or not (shard.numel() or _count_elements(box)):
            return box
    raise SwarmLedgerError(
        f"{describe_tensor(name)} has the placements {dtensor.placements} and a {type(shard).__name__} shard of shape "
        f"{list(shard.shape)}; only unquantized shards that are slices of the whole tensor are supported"
    )
