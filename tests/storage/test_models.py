import errno
import hashlib
import random

import pytest

from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.models import ChunkFile, CorruptModelError, ModelFiles, get_model_name

LAYOUT = ModelLayout([TensorSpec("weight", "U8", (5000,))])
ALL_CHUNKS = range(LAYOUT.chunk_count)
DATA = random.Random(0).randbytes(LAYOUT.data_size)
MODEL_HASH = hashlib.sha256(LAYOUT.header + DATA).digest()


class WritebackFile:
    """Linux's behaviour when writeback fails once: the cache keeps the data, and no later fsync writes it."""

    def __init__(self):
        self.cached, self.durable = bytearray(LAYOUT.file_size), bytearray(LAYOUT.file_size)
        self._dirty_ranges, self._has_failed = [], False

    def read(self, offset, byte_count):
        return bytes(self.cached[offset : offset + byte_count])

    def write(self, offset, data):
        self._dirty_ranges.append(slice(offset, offset + len(data)))
        self.cached[self._dirty_ranges[-1]] = data

    def sync(self):
        dirty_ranges, self._dirty_ranges = self._dirty_ranges, []
        if not self._has_failed:
            self._has_failed = True
            raise OSError(errno.EIO, "writeback failed")
        for dirty_range in dirty_ranges:
            self.durable[dirty_range] = self.cached[dirty_range]


@pytest.fixture
def files(tmp_path):
    files = ModelFiles(LocalDisk(tmp_path), LAYOUT)
    content = files.open_partial("download")
    content.write_chunk(0, DATA)
    files.install_partial("download", content, MODEL_HASH)
    return files


@pytest.mark.parametrize("offset", [0, len(LAYOUT.header), LAYOUT.file_size - 1, LAYOUT.file_size])
def test_changed_byte_is_detected_on_open(files, tmp_path, offset):
    assert files.open_model(MODEL_HASH).read_chunks(0, LAYOUT.chunk_count) == DATA
    LocalDisk(tmp_path).open_file(get_model_name(MODEL_HASH), create=True).write(offset, b"\xff")
    with pytest.raises(CorruptModelError):
        files.open_model(MODEL_HASH)


def test_later_corruption_is_detected_and_a_repair_keeps_the_other_chunks(files, tmp_path):
    model = files.open_model(MODEL_HASH)
    ChunkFile(LocalDisk(tmp_path).open_file(get_model_name(MODEL_HASH), create=True), LAYOUT).write_chunk(2, b"corrupt")
    with pytest.raises(CorruptModelError):
        model.read_chunks(2)
    files.demote_model(MODEL_HASH)
    assert files.list_models() == []
    assert list(files.open_partial(MODEL_HASH.hex()).rewrite_valid_chunks(model.manifest, ALL_CHUNKS)) == [0, 1, 3, 4]


def test_chunks_that_are_kept_after_a_failed_fsync_become_durable(files):
    content = ChunkFile(WritebackFile(), LAYOUT)
    content.write_chunk(0, DATA)
    with pytest.raises(OSError, match="writeback failed"):
        content.file.sync()
    assert len(content.rewrite_valid_chunks(files.open_model(MODEL_HASH).manifest, ALL_CHUNKS)) == LAYOUT.chunk_count
    content.file.sync()
    assert content.file.durable[len(LAYOUT.header) :] == DATA


@pytest.mark.parametrize("indices", [[4, 0, 1, 3], [2], [0, 1, 2, 3, 4]])
def test_batched_reads_and_writes_equal_those_of_single_chunks(files, indices):
    model, content = files.open_model(MODEL_HASH), files.open_partial("copy")
    chunks = model.read_chunk_set(indices)
    assert chunks == {index: model.read_chunks(index) for index in indices}
    content.write_chunks(chunks)
    for index in range(LAYOUT.chunk_count):
        assert content.read_chunks(index) == chunks.get(index, bytes(LAYOUT.get_chunk_range(index)[1]))
