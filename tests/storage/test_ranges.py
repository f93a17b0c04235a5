import errno

import pytest

from swarmledger.merge import native
from swarmledger.merge.manifest import hash_chunk
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.ranges import load_page_cache, read_ranges, write_ranges


@pytest.fixture(params=[(), ("HAS_BATCH_DIGESTS",), ("HAS_BATCH_DIGESTS", "HAS_BATCH_IO")])
def disk(request, tmp_path, monkeypatch):
    for missing_feature in request.param:
        monkeypatch.setattr(native, missing_feature, False)
    return LocalDisk(tmp_path / "data")


def test_ranges_are_written_in_order_and_reads_stop_at_the_end(disk):
    file = disk.open_file("scratch/file", create=True)
    write_ranges(file, [(4, b"efgh"), (0, memoryview(b"abcdX")), (9, b""), (4, bytearray(b"E"))])
    assert read_ranges(file, [(0, 8), (6, 100), (8, 1), (3, 0)]).buffers == [b"abcdEfgh", b"gh", b"", b""]
    assert read_ranges(file, []).buffers == []


def test_digests_cover_the_bytes_that_were_read(disk):
    file = disk.open_file("scratch/file", create=True)
    file.write(0, b"abcdefgh")
    buffers, digests, blocks, _ = read_ranges(file, [(5, 3), (0, 2)], with_digests=True)
    assert (buffers, digests, b"".join(blocks)) == ([b"fgh", b"ab"], [hash_chunk(b"fgh"), hash_chunk(b"ab")], b"fghab")
    assert read_ranges(file, [(6, 3), (9, 1)], with_digests=True).digests == [hash_chunk(b"gh"), hash_chunk(b"")]


@pytest.mark.parametrize("with_digests", [False, True])
def test_errors_keep_their_number(disk, with_digests):
    disk.open_file("scratch/file", create=True)
    with pytest.raises(OSError) as write_error:
        write_ranges(disk.open_file("scratch/file"), [(0, b"a")])
    with pytest.raises(OSError) as read_error:
        read_ranges(disk.open_file("scratch"), [(0, 1)], with_digests=with_digests)
    assert (write_error.value.errno, read_error.value.errno) == (errno.EBADF, errno.EISDIR)


def test_reusing_the_cache_of_an_unsynced_file_keeps_its_bytes(disk):
    stale_file, new_file = (disk.open_file(f"scratch/{name}", create=True) for name in ("stale", "new"))
    data = bytes(range(256)) * 4096
    stale_file.write(0, data)
    new_file.resize(len(data))
    load_page_cache(new_file, lambda: True, [stale_file])
    assert (stale_file.read(0, len(data)), new_file.read(0, len(data))) == (data, bytes(len(data)))
