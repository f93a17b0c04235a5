"""Rank 0's decisions, failures and weights, shared with the other ranks of a distributed job.

Construction and every method are collective: all ranks call them in the same order. The ranks use a gloo group of their
own, because waiting for a round or through an outage takes longer than the timeout of the job's group.
"""

import atexit
import os
import weakref
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import timedelta
from typing import Any, NamedTuple, TypeVar

import torch
import torch.distributed as distributed

from swarmledger.errors import SwarmLedgerError
from swarmledger.torch.host_buffers import view_bytes
from swarmledger.torch.state import Tensors
from swarmledger.torch.termination import WaitInterrupted

_GROUP_TIMEOUT = timedelta(days=20)

Result = TypeVar("Result")

_open_groups: "list[tuple[int, weakref.ref[RankGroup], weakref.ref[Any]]]" = []
"""The ID of the process that has created each process group, its owner, and the group."""
_shared_groups: "weakref.WeakKeyDictionary[Any, weakref.ref[Any]]" = weakref.WeakKeyDictionary()
"""By the default process group, which a script may replace."""


class _Call(NamedTuple):
    """Rank 0's request that the other ranks run one of the collective functions."""

    name: str
    arguments: tuple[Any, ...]
    options: dict[str, Any]


class RankGroup:
    """The ranks of the default process group at construction, or this process alone."""

    def __init__(self, is_enabled: bool = True, is_shared: bool = False) -> None:
        is_distributed = is_enabled and _is_distributed()
        self.rank = distributed.get_rank() if is_distributed else 0
        self.count = distributed.get_world_size() if is_distributed else 1
        self._group = _get_group(is_shared) if is_distributed else None
        self.collective_functions: dict[str, Callable[..., Any]] = {}
        self._is_alone = False
        if self._group is not None:
            _open_groups.append((os.getpid(), weakref.ref(self), weakref.ref(self._group)))

    def run_on_rank_zero(self, function: Callable[[], Result]) -> Result:
        """Return the result of `function` on every rank, or raise on every rank."""
        if self._group is None:
            return function()
        message: Any = [None, None]
        try:
            if self.rank == 0:
                self._is_alone = True
                message[0] = function()
        except BaseException as error:
            is_interrupted = isinstance(error, WaitInterrupted)
            message[1] = WaitInterrupted() if is_interrupted else SwarmLedgerError(f"rank 0 failed: {error}")
            raise
        finally:
            self._is_alone = False
            message = self._broadcast_object(message)
        while isinstance(message, _Call):
            self.collective_functions[message.name](*message.arguments, **message.options)
            message = self._broadcast_object(None)
        if message[1] is not None:
            raise message[1]
        result: Result = message[0]
        return result

    def run_on_all_ranks(self, function: Callable[[], Result]) -> list[Result]:
        """Return each rank's result on every rank, or raise on every rank. `function` must not be collective."""
        if self._group is None:
            return [function()]
        message: Any = [None, None]
        messages: list[Any] = [None] * self._group.size()
        try:
            message[0] = function()
        except BaseException as error:
            message[1] = SwarmLedgerError(f"rank {self.rank} failed: {error}")
            raise
        finally:
            distributed.all_gather_object(messages, message, group=self._group)
        for _, failure in messages:
            if failure is not None:
                raise failure
        return [result for result, _ in messages]

    def call_on_all_ranks(self, name: str, *arguments: Any, **options: Any) -> Any:
        """Call one of `collective_functions`. Inside `run_on_rank_zero`, the waiting ranks join the call."""
        was_alone, self._is_alone = self._is_alone, False
        try:
            if was_alone:
                self._broadcast_object(_Call(name, arguments, options))
            return self.collective_functions[name](*arguments, **options)
        finally:
            self._is_alone = was_alone

    def broadcast_number(self, value: float) -> float:
        if self._group is None:
            if _is_distributed():
                raise SwarmLedgerError("call init_process_group() before on_train_begin(), or the ranks would diverge")
            return value
        number = torch.tensor([value], dtype=torch.float64, device="cpu")
        distributed.broadcast(number, src=0, group=self._group)
        return float(number)

    def broadcast_tensors(self, get_tensors: Callable[[], Tensors]) -> Tensors:
        """Return rank 0's result of `get_tensors` on every rank, or raise on every rank."""
        tensors: Tensors = {}

        def describe_tensors() -> dict[str, tuple[torch.Size, torch.dtype]]:
            tensors.update(get_tensors())
            return {name: (value.shape, value.dtype) for name, value in tensors.items()}

        for name, (shape, dtype) in self.run_on_rank_zero(describe_tensors).items():
            if self.rank:
                tensors[name] = torch.empty(shape, dtype=dtype, device="cpu")
            if self._group is not None:
                self.broadcast_tensor(tensors[name].cpu().contiguous())
        return tensors

    def broadcast_tensor(self, tensor: torch.Tensor) -> None:
        """Overwrite a contiguous CPU `tensor` with rank 0's."""
        if self._group is not None and tensor.numel():
            distributed.broadcast(view_bytes(tensor), src=0, group=self._group)

    def send_tensors(self, tensors: Iterable[tuple[int, torch.Tensor]]) -> None:
        """Send each contiguous CPU tensor to its rank, which calls `receive_tensors`."""
        self._transfer_tensors(distributed.isend, tensors)

    def receive_tensors(self, tensors: Iterable[tuple[int, torch.Tensor]]) -> None:
        self._transfer_tensors(distributed.irecv, tensors)

    def _transfer_tensors(self, start: Callable[..., Any], tensors: Iterable[tuple[int, torch.Tensor]]) -> None:
        for transfer in [start(view_bytes(value), rank, self._group) for rank, value in tensors if value.numel()]:
            transfer.wait()

    def _broadcast_object(self, value: object) -> Any:
        values = [value]
        distributed.broadcast_object_list(values, src=0, group=self._group, device=torch.device("cpu"))
        return values[0]


def get_shared_ranks() -> RankGroup:
    """Collective. For the duration of one call, because each process group keeps its sockets until the exit."""
    return RankGroup(is_shared=True)


def _get_group(is_shared: bool) -> Any:
    """PyTorch keeps each group alive until it is destroyed."""
    reference = _shared_groups.get(distributed.group.WORLD) if is_shared else None
    if (group := reference and reference()) is None:
        group = distributed.new_group(backend="gloo", timeout=_GROUP_TIMEOUT)
        if is_shared:
            _shared_groups[distributed.group.WORLD] = weakref.ref(group)
    return group


@atexit.register
def _destroy_groups() -> None:
    """Join the groups' threads. One that frees a tensor while the interpreter finalizes aborts the process.

    It is registered at the import, and so runs after the script's handlers. A forked child lacks the threads.
    """
    for process_id, get_owner, get_group in _open_groups:
        if process_id != os.getpid():
            continue
        if (owner := get_owner()) is not None:
            owner._group = None
        if get_group() is not None:
            # The script may have destroyed all groups.
            with suppress(ValueError):
                distributed.destroy_process_group(get_group())


def _is_distributed() -> bool:
    return bool(distributed.is_available() and distributed.is_initialized() and distributed.get_world_size() > 1)
