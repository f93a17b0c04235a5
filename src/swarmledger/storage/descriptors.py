"""Closes file descriptors without blocking an event loop.

Closing a deleted file frees its blocks, which waits for the disk. On a busy disk that takes longer than the failure
timeout, and the last reference to a file can be dropped anywhere, even by the garbage collector.
"""

import _thread
import asyncio
import contextlib
import errno
import os
import threading
from collections.abc import Callable

_pending_closes: set[threading.Event] = set()
os.register_at_fork(after_in_child=_pending_closes.clear)


def close_descriptor(descriptor: int) -> None:
    """On an event loop, close a deleted file in a new thread. A finalizer must not take the locks of a thread pool."""
    # Without a running loop or a free thread, this thread closes it.
    with contextlib.suppress(RuntimeError, OSError):
        asyncio.get_running_loop()
        if not os.fstat(descriptor).st_nlink:
            _start_close(descriptor)
            return
    os.close(descriptor)


def retry_after_pending_closes(allocate: Callable[[], None]) -> None:
    """If `allocate` lacks space while deleted files are being closed, call it again when their space is free."""
    events = _pending_closes.copy()
    try:
        allocate()
    except OSError as error:
        if not events or error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        for event in events:
            event.wait()
        allocate()


def _start_close(descriptor: int) -> None:
    event = threading.Event()

    def finish_close() -> None:
        _pending_closes.discard(event)
        event.set()

    def close_file() -> None:
        # A write error is of no consequence for a deleted file.
        with contextlib.suppress(OSError):
            os.close(descriptor)
        finish_close()

    _pending_closes.add(event)
    try:
        _thread.start_new_thread(close_file, ())
    except RuntimeError:
        finish_close()
        raise
