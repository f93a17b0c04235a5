"""Runs simulations in forked processes, which inherit the caller's monkeypatches.

`multiprocessing.Pool` is unsuitable: it forks from a helper thread, which crashed under PyTorch, and it waits forever
for a worker that has died.
"""

import functools
import itertools
import multiprocessing
from collections.abc import Callable, Iterable, Iterator
from multiprocessing.connection import Connection, wait
from multiprocessing.process import BaseProcess

from simulator.consortium.scenario import run_consortium_seed
from simulator.simulation import Result, run_seed


def run_seeds(
    seeds: Iterable[int], job_count: int = 1, *, should_log: bool = False, is_consortium: bool = False
) -> Iterator[Result]:
    function = run_consortium_seed if is_consortium else run_seed
    return run_simulations((functools.partial(function, seed, should_log) for seed in seeds), job_count)


def run_simulations(simulations: Iterable[Callable[[], Result]], job_count: int = 1) -> Iterator[Result]:
    """Yield the results in order of completion. Raises EOFError if a process dies without a result."""
    pending, running = iter(simulations), dict[Connection, BaseProcess]()
    try:
        while True:
            running.update(map(_start_process, itertools.islice(pending, job_count - len(running))))
            if not running:
                return
            ready = wait(list(running))
            receiver = next(receiver for receiver in running if receiver in ready)
            result = receiver.recv()
            running.pop(receiver).join()
            yield result
    finally:
        for process in running.values():
            process.kill()


def _start_process(simulation: Callable[[], Result]) -> tuple[Connection, BaseProcess]:
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=lambda: sender.send(simulation()), daemon=True)
    process.start()
    sender.close()
    return receiver, process
