import asyncio
import ctypes
import errno
import types

import pytest

from swarmledger.archive.writeback import DirtyPageLimit, get_writeback_delay
from swarmledger.runtime.context import TaskContext
from swarmledger.runtime.tasks import Tasks
from swarmledger.storage import disk

MEGABYTE = 10**6


@pytest.mark.parametrize(
    ("dirty_megabytes", "limit_megabytes", "disk_megabytes_per_second", "would_delay_vote", "probe_count"),
    [
        (150, 3200, 130, False, 0),
        (150, 1600, 130, False, 3),
        (950, 1600, 130, True, 3),
        (0, 380, 130, True, 3),
        (0, 380, 1000, False, 3),
    ],
)
def test_full_file_is_skipped_only_above_the_limit_on_a_slow_disk(
    dirty_megabytes, limit_megabytes, disk_megabytes_per_second, would_delay_vote, probe_count
):
    durations = []

    def finish_writeback(offset, byte_count):
        # A burst covers the start of each probe, and the first probe competes with other writes.
        if offset:
            durations.append(byte_count / disk_megabytes_per_second / MEGABYTE * (1 if durations else 10))

    class Context(TaskContext):
        def get_time(self):
            return sum(durations)

    async def run_inline(function):
        return function()

    async def measure_disk():
        files = types.SimpleNamespace(
            layout=types.SimpleNamespace(file_size=800 * MEGABYTE),
            get_dirty_pages=lambda: disk.DirtyPages(dirty_megabytes * MEGABYTE, limit_megabytes * MEGABYTE),
            create_probe_file=lambda byte_count: types.SimpleNamespace(finish_writeback=finish_writeback),
        )
        limit = DirtyPageLimit(files, Context(types.SimpleNamespace(run_blocking=run_inline), Tasks(None), None, None))
        assert not limit.would_delay_vote(False)
        for _ in range(30):
            limit.start_probe()
            await asyncio.sleep(0)
        return limit.would_delay_vote(False)

    assert asyncio.run(measure_disk()) == would_delay_vote
    assert len(durations) == probe_count


@pytest.mark.parametrize(
    ("peer_count", "would_delay_vote", "delay_seconds"), [(1, False, 0.5), (400, False, 4.8), (1000, True, 12.0)]
)
def test_local_peers_share_the_limit(tmp_path, peer_count, would_delay_vote, delay_seconds):
    pages = disk.LocalDisk(tmp_path, local_peer_count=peer_count).get_dirty_pages()
    files = types.SimpleNamespace(
        layout=types.SimpleNamespace(file_size=20 * MEGABYTE),
        get_dirty_pages=lambda: pages._replace(limit_bytes=9000 * MEGABYTE),
    )
    assert DirtyPageLimit(files, TaskContext(None, None, None, None)).would_delay_vote(False) == would_delay_vote
    assert get_writeback_delay(files) == pytest.approx(delay_seconds)


def test_writeback_error_is_raised(tmp_path, monkeypatch):
    file = disk.LocalDisk(tmp_path).open_file("partial/model", create=True)
    file.write(0, b"data")
    file.finish_writeback(0, 4)

    def fail_writeback(*arguments):
        ctypes.set_errno(errno.EIO)
        return -1

    monkeypatch.setattr(disk, "_LIBC", types.SimpleNamespace(sync_file_range=fail_writeback))
    with pytest.raises(OSError, match="Input/output error"):
        file.finish_writeback(0, 4)
