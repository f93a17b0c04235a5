"""Dropping a deleted file does not block the event loop, and its space is available to the next allocation."""

import asyncio
import errno
import os
import queue
import threading

import pytest

from swarmledger.storage.disk import LocalDisk

TIMEOUT_SECONDS = 60


def open_deleted_file(disk):
    file = disk.open_file("scratch/deleted", create=True)
    disk.remove_file("scratch/deleted")
    return file


def drop_on_event_loop(files):
    async def drop_files():
        files.clear()

    asyncio.run(drop_files())


def intercept_close(monkeypatch, disk, before_close):
    """Return a list with one deleted file, whose descriptor is closed after a call of `before_close`."""
    close, descriptors = os.close, []

    def close_descriptor(descriptor):
        if descriptor in descriptors:
            descriptors.clear()
            before_close()
        close(descriptor)

    monkeypatch.setattr(os, "close", close_descriptor)
    files = [open_deleted_file(disk)]
    descriptors.append(files[0].descriptor)
    return files


@pytest.mark.parametrize("is_on_event_loop", [True, False])
def test_only_an_event_loop_leaves_the_close_to_another_thread(tmp_path, monkeypatch, is_on_event_loop):
    thread_ids = queue.SimpleQueue()
    files = intercept_close(monkeypatch, LocalDisk(tmp_path), lambda: thread_ids.put(threading.get_ident()))
    drop_on_event_loop(files) if is_on_event_loop else files.clear()
    assert (thread_ids.get(timeout=TIMEOUT_SECONDS) != threading.get_ident()) == is_on_event_loop


@pytest.mark.skipif(not hasattr(os, "posix_fallocate"), reason="needs posix_fallocate")
def test_allocation_on_a_full_disk_waits_for_a_pending_close(tmp_path, monkeypatch):
    disk, has_failed, is_freed = LocalDisk(tmp_path), threading.Event(), threading.Event()

    def free_space():
        has_failed.wait(TIMEOUT_SECONDS)
        is_freed.set()

    def allocate_space(*arguments):
        if not is_freed.is_set():
            has_failed.set()
            raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "posix_fallocate", allocate_space)
    drop_on_event_loop(intercept_close(monkeypatch, disk, free_space))
    (file := disk.open_file("scratch/next", create=True)).resize(100)
    assert has_failed.is_set() and file.get_size() == 100
    is_freed.clear()
    with pytest.raises(OSError, match="No space"):
        file.resize(200)
