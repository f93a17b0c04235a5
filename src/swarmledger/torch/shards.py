"""Moves tensors between rank 0, which needs them whole, and the ranks that hold their shards or replicas.

Rank 0 calls these methods inside `run_on_rank_zero`, where the other ranks wait and serve its requests, or all ranks
call them together. A rank holds only the whole tensors of one call. See journal/sharded-trainers.md.
"""

import math
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import TypeVar

import torch

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.schema import describe_tensor
from swarmledger.torch.dtensors import Box, compute_box, get_dtensor, get_whole_shape, slice_box
from swarmledger.torch.ranks import RankGroup
from swarmledger.torch.state import Tensors, allocate_tensor, get_state, hash_tensors
from swarmledger.torch.termination import defer_signals

# The most that a call moves through temporary buffers, unless a single tensor is larger.
BATCH_BYTES = 16 * 1024**2

Result = TypeVar("Result")
StateNames = Mapping[str, str]
"""For each key of a source, the name of the module's tensor whose placement it has."""


class ShardGroup:
    """Construction is collective. `sources` must have the same keys on every rank, and return that rank's shards."""

    def __init__(self, module: torch.nn.Module, ranks: RankGroup | None) -> None:
        """Without `ranks`, only a sharded module involves other processes."""
        state = get_state(module)
        shards = {name: value for name, value in state.items() if get_dtensor(value) is not None}
        self.ranks = ranks or RankGroup(is_enabled=bool(shards))
        self.sources: dict[str, Callable[[], Mapping[str, torch.Tensor]]] = {}
        self.whole_shapes = {name: get_whole_shape(value) for name, value in shards.items()}
        """Has the sharded tensors."""
        self._module = module
        self._boxes = self._exchange_boxes(shards) if shards else {}
        self.ranks.collective_functions |= {"gather": self._gather_shards, "hash": self._hash_shards}

    @property
    def is_sharded(self) -> bool:
        return bool(self.whole_shapes)

    def run_on_owners(self, function: Callable[[], Result]) -> list[Result]:
        """Collective. Run `function` on each rank of a sharded module, or else on rank 0, and return all results."""
        return self.ranks.run_on_all_ranks(function) if self.is_sharded else [self.ranks.run_on_rank_zero(function)]

    def gather_tensors(self, source_name: str, names: StateNames) -> Tensors:
        """For rank 0. Return the whole tensors of `names`. One that is not sharded is rank 0's own, and no copy."""
        source = self.sources[source_name]()
        tensors = {key: source[key] for key in names}
        shapes = self.whole_shapes
        if sharded_names := {key: name for key, name in names.items() if name in shapes}:
            # A constant of a file that was loaded before the module was sharded is whole.
            sharded_names = {key: name for key, name in sharded_names.items() if tensors[key].shape != shapes[name]}
            with defer_signals():
                tensors |= self.ranks.call_on_all_ranks("gather", source_name, sharded_names)
        return tensors

    def hash_tensors(self, state: Mapping[str, torch.Tensor], names: Collection[str]) -> dict[str, str]:
        """Return the hashes of the whole tensors. The sharded ones are the module's, whatever `state` has for them."""
        digests = hash_tensors(state, [name for name in names if name not in self.whole_shapes])
        if sharded_names := sorted(self.whole_shapes.keys() & names):
            with defer_signals():
                digests |= self.ranks.call_on_all_ranks("hash", sharded_names)
        return digests

    def scatter_tensor(self, name: str | None, whole: torch.Tensor | None, destination: torch.Tensor) -> None:
        """Collective. Write each rank's part of rank 0's `whole`, a contiguous CPU tensor, to its `destination`."""
        boxes = self._boxes.get(name or "")
        if whole is None:
            buffer = (
                destination if is_host_buffer(destination) else allocate_tensor(destination.shape, destination.dtype)
            )
            self.ranks.broadcast_tensor(buffer) if boxes is None else self.ranks.receive_tensors([(0, buffer)])
        elif boxes is None:
            self.ranks.broadcast_tensor(buffer := whole)
        else:
            parts = [(rank, slice_box(whole, box).contiguous()) for rank, box in enumerate(boxes) if rank]
            self.ranks.send_tensors(parts)
            buffer = slice_box(whole, boxes[0])
        if buffer is not destination and destination.numel():
            destination.copy_(buffer)

    def _exchange_boxes(self, shards: Tensors) -> dict[str, list[Box]]:
        """Return each rank's box of each tensor, after checking that they cover it."""
        tables = self.ranks.run_on_all_ranks(lambda: {name: _check_box(name, value) for name, value in shards.items()})
        for name in sorted({name for table in tables for name in table}):
            if any(name not in table for table in tables):
                raise SwarmLedgerError(
                    f"only some ranks have a shard of {describe_tensor(name)}; pipeline parallelism is not supported"
                )
        for name, shape in self.whole_shapes.items():
            if sum(map(_count_elements, {table[name] for table in tables})) != math.prod(shape):
                raise SwarmLedgerError(f"the ranks' shards of {describe_tensor(name)} do not cover it exactly once")
        return {name: [table[name] for table in tables] for name in shards}

    def _gather_shards(self, source_name: str, names: StateNames) -> Tensors:
        source = self.sources[source_name]()
        return {key: self._gather_tensor(name, source[key]) for key, name in names.items()}

    def _hash_shards(self, names: list[str]) -> dict[str, str]:
        state, digests = get_state(self._module), dict[str, str]()
        for name in names:
            whole = self._gather_tensor(name, state[name])
            digests |= hash_tensors({name: whole}, [name]) if self.ranks.rank == 0 else {}
        return self.ranks.run_on_rank_zero(lambda: digests)

    def _gather_tensor(self, name: str, shard: torch.Tensor) -> torch.Tensor:
        """Only rank 0 gets the whole tensor. The lowest of the ranks with the same box sends it."""
        owners = {box: rank for rank, box in reversed(list(enumerate(self._boxes[name])))}
        if self.ranks.rank:
            if self.ranks.rank in owners.values():
                self.ranks.send_tensors([(0, shard.cpu().contiguous())])
            return shard
        whole = allocate_tensor(self.whole_shapes[name], shard.dtype)
        parts = {rank: slice_box(whole, box) for box, rank in owners.items()}
        own_part = parts.pop(0)
        buffers = {rank: part.contiguous() for rank, part in parts.items()}
        self.ranks.receive_tensors(buffers.items())
        for part, value in [(own_part, shard), *zip(parts.values(), buffers.values(), strict=True)]:
            if part is not value and part.numel():
                part.copy_(value)
        return whole


def is_host_buffer(tensor: torch.Tensor) -> bool:
    """Return whether the tensor's memory has the bytes that a model file has for it."""
    return tensor.is_cpu and tensor.is_contiguous()


def split_batches(byte_counts: Mapping[str, int]) -> Iterator[list[str]]:
    """Yield the keys in order, in groups of at most BATCH_BYTES or with one larger item."""
    batch: list[str] = []
    total_bytes = 0
    for key, byte_count in byte_counts.items():
        if total_bytes and total_bytes + byte_count > BATCH_BYTES:
            yield batch
            batch, total_bytes = [], 0
        batch.append(key)
        total_bytes += byte_count
    yield batch


def _count_elements(box: Box) -> int:
    return math.prod(end - begin for begin, end in box)


def _check_box(name: str, shard: torch.Tensor) -> Box:
    dtensor = get_dtensor(shard)
    if type(shard) is torch.Tensor and not any(placement.is_partial() for placement in dtensor.placements):
        box = compute_box(shard)
        if tuple(end - begin for begin, end in box) == shard.shape or not (shard.numel() or _count_elements(box)):
            return box
    raise SwarmLedgerError(
        f"{describe_tensor(name)} has the placements {dtensor.placements} and a {type(shard).__name__} shard of shape "
        f"{list(shard.shape)}; only unquantized shards that are slices of the whole tensor are supported"
    )
