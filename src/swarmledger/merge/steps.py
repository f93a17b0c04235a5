"""Runs the kernels of many chunks with one release of the GIL.

The work on one chunk is a generator that yields each kernel call and receives its result. On a busy machine, taking the
GIL back takes longer than a chunk's kernel. See journal/critical-path.md.
"""

from collections.abc import Generator, Mapping
from typing import Any, Literal, TypeAlias, TypeVar

from swarmledger.merge import native

ResultT = TypeVar("ResultT")

KernelName: TypeAlias = Literal[
    "encode_delta",
    "decode_delta",
    "quantize_update",
    "apply_codes",
    "encode_flags",
    "apply_flags",
]
KernelCall: TypeAlias = tuple[KernelName, tuple[object, ...]]
"""`_native.pyi` has the arguments and the result of each kernel."""
Steps: TypeAlias = Generator[KernelCall | list[KernelCall], Any, ResultT]
"""The calls of a list run one after the other, while their chunk is in the cache, and give a list of results."""


def run_batch(batch: Mapping[int, Steps[ResultT]]) -> dict[int, ResultT]:
    """Return the result of each chunk index. Without the native module, no generator may yield."""
    results: dict[int, Any] = dict.fromkeys(batch)
    # Each unfinished chunk's position in `outputs`.
    positions: dict[int, Any] = dict.fromkeys(batch, 0)
    outputs: list[Any] = [None]
    while positions:
        calls: list[KernelCall] = []
        next_positions: dict[int, Any] = {}
        for index, position in positions.items():
            try:
                step = batch[index].send(outputs[position])
            except StopIteration as stop:
                results[index] = stop.value
                continue
            start = len(calls)
            if isinstance(step, list):
                calls += step
                next_positions[index] = slice(start, len(calls))
            else:
                calls.append(step)
                next_positions[index] = start
        outputs, positions = native.kernels.run_calls(tuple(calls)) if calls else [], next_positions
    return results


def run_steps(steps: Steps[ResultT]) -> ResultT:
    return run_batch({0: steps})[0]
