"""Verifies any number of entries in bounded memory. It trusts nothing but the state that it starts from.

This process follows the hash chain, which is cheap. Worker processes check the signatures and the rules of each batch
against the state before it. They import only this module and the ledger, so each takes little memory.
"""

import collections
import contextlib
import multiprocessing
import os
import signal
from collections.abc import Iterable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor

import msgspec

from swarmledger.ledger.encoding import DECODE_ERRORS, LedgerError
from swarmledger.ledger.entry import CommittedEntry
from swarmledger.ledger.governance import find_revert
from swarmledger.ledger.state import StudyState, apply_entry
from swarmledger.ledger.validation import validate_committed_entry
from swarmledger.processes import get_core_count, terminate_with_parent

# About a third of a second of work, and more than the start of a worker takes.
BATCH_BYTES = 1024 * 1024
# Each takes about 20 MB.
_MAX_WORKER_COUNT = 6

_DECODER = msgspec.msgpack.Decoder(CommittedEntry)


def decode_entry(content: bytes) -> CommittedEntry:
    try:
        return _DECODER.decode(content)
    except DECODE_ERRORS as error:
        raise LedgerError(f"an entry is malformed: {error}") from None


def verify_entries(state: StudyState, contents: Iterable[bytes]) -> Iterator[tuple[StudyState, CommittedEntry]]:
    """Yield each entry with the state before it. Only an iteration that ends without an error has verified them."""
    worker_count = min(_MAX_WORKER_COUNT, get_core_count())
    model_hashes, futures = {state.round: state.model_hash}, collections.deque[Future[None]]()
    first_state, batch, byte_count = state, list[bytes](), 0
    with contextlib.ExitStack() as stack:
        pool = None
        try:
            for content in contents:
                committed = decode_entry(content)
                batch.append(content)
                revert = find_revert(committed.entry.proposals)
                if revert and model_hashes.get(revert.round, revert.model_hash) != revert.model_hash:
                    raise LedgerError(f"round {state.round + 1} is invalid: it reverts to a model of no such round")
                previous_state, state = state, apply_entry(state, committed.entry)
                model_hashes[state.round] = state.model_hash
                yield previous_state, committed
                if (byte_count := byte_count + len(content)) >= BATCH_BYTES:
                    pool = pool or _start_pool(worker_count, stack)
                    futures.append(pool.submit(_verify_batch, first_state, batch))
                    first_state, batch, byte_count = state, [], 0
                    if len(futures) > 2 * worker_count:
                        futures[0].result()
                        futures.popleft()
        except LedgerError:
            # An earlier round may be invalid too, and is the one to report.
            _finish_batches(futures, first_state, batch)
            raise
        _finish_batches(futures, first_state, batch)


def _start_pool(worker_count: int, stack: contextlib.ExitStack) -> Executor:
    pool: Executor
    try:
        pool = ProcessPoolExecutor(
            worker_count, multiprocessing.get_context("spawn"), _initialize_worker, (os.getpid(),)
        )
    except (OSError, NotImplementedError):
        # A system without writable shared memory has no semaphores.
        pool = ThreadPoolExecutor(1)
    stack.callback(pool.shutdown, cancel_futures=True)
    return pool


def _initialize_worker(parent_pid: int) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    terminate_with_parent(parent_pid)


def _finish_batches(futures: Iterable[Future[None]], state: StudyState, last_batch: list[bytes]) -> None:
    for future in futures:
        future.result()
    _verify_batch(state, last_batch)


def _verify_batch(state: StudyState, contents: list[bytes]) -> None:
    for content in contents:
        try:
            state = validate_committed_entry(state, decode_entry(content))
        except LedgerError as error:
            raise LedgerError(f"round {state.round + 1} is invalid: {error}") from None
