"""Scratch space and chunk sets on a real disk, including the thread races that the simulator cannot produce."""

import contextlib
import random
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from swarmledger.storage.disk import LocalDisk
from swarmledger.storage.models import CorruptModelError
from swarmledger.storage.scratch import Scratch, ScratchReleasedError
from swarmledger.transfer.chunks import ChunkSet, EncodedChunk, LoadedChunks

CHUNK_BYTES = 4096
THREAD_COUNT = 4


@pytest.fixture
def scratch(tmp_path):
    return Scratch(LocalDisk(tmp_path / "data"), 4 * CHUNK_BYTES)


@pytest.fixture
def frequent_thread_switches():
    interval_seconds = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    yield
    sys.setswitchinterval(interval_seconds)


def create_chunks(scratch, values):
    chunks = ChunkSet(scratch)
    chunks.store_chunks({index: EncodedChunk(bytes([value]) * CHUNK_BYTES, b"") for index, value in enumerate(values)})
    return chunks


def test_derived_view_keeps_its_bytes_into_later_rounds_and_its_space_is_then_reused(scratch):
    view = np.frombuffer(create_chunks(scratch, [1, 2, 3, 4]).load_chunks([2])[0].data[8:], np.uint8)
    scratch = scratch.reuse_buffers()
    scratch.prepare_space(8 * CHUNK_BYTES)
    assert create_chunks(scratch, [5] * 4).count_spilled_bytes(range(4)) == CHUNK_BYTES
    scratch = scratch.reuse_buffers()
    assert set(view) == {3}
    del view
    assert create_chunks(scratch, [6] * 4).count_spilled_bytes(range(4)) == 0


def test_file_space_is_reused_after_a_release(scratch):
    for _ in range(10):
        chunks = create_chunks(scratch, range(6))
        file = chunks.refer_to_chunks([5])[0].data.file
        chunks.release_chunks()
    assert file.get_size() == 2 * CHUNK_BYTES


def test_released_chunks_cannot_be_loaded_or_stored(scratch):
    released_chunks, other_chunks = create_chunks(scratch, [1]), create_chunks(scratch, [2])
    released_chunks.release_chunks()
    scratch.reuse_buffers()
    for chunks in (released_chunks, other_chunks):
        with pytest.raises(ScratchReleasedError):
            chunks.load_chunks([0])
        with pytest.raises(ScratchReleasedError):
            chunks.store_chunk(1, EncodedChunk(b"a", b""))
        assert not chunks.has_chunks([0])


def test_only_the_chunk_that_changed_in_the_file_leaves_its_set(scratch):
    chunk_sets = [create_chunks(scratch, range(4)) for _ in range(3)]
    stored = chunk_sets[2].refer_to_chunks([1])[0].data
    stored.file.write(stored.offset + 7, b"\xff")
    with pytest.raises(CorruptModelError, match="chunk 1 changed"):
        LoadedChunks(chunk_sets, range(4)).verify_buffers()
    assert [list(chunks.find_missing(range(4))) for chunks in chunk_sets] == [[], [], [1]]
    assert [chunks.has_lost_chunks for chunks in chunk_sets] == [False, False, True]


def test_copy_that_changed_after_its_read_is_reported_and_replaced(scratch):
    chunks = create_chunks(scratch, range(6))
    loaded = LoadedChunks([chunks], [4, 5])
    loaded.buffers[1][7] ^= 1
    assert loaded.verify_buffers() == 1
    assert [set(data) for data in loaded.buffers] == [{4}, {5}]
    assert loaded.verify_buffers() == 0
    assert not chunks.has_lost_chunks


def test_next_round_gets_a_new_file_unless_a_chunk_of_the_old_one_is_in_use(scratch):
    def store_in_next_round():
        nonlocal scratch
        scratch = scratch.reuse_buffers()
        scratch.prepare_space(8 * CHUNK_BYTES)
        return create_chunks(scratch, range(6)).refer_to_chunks([5])[0].data

    stored = store_in_next_round()
    file = stored.file
    assert store_in_next_round().file is file
    del stored
    assert store_in_next_round().file is not file


def test_chunks_that_share_an_extent_keep_it_until_the_last_is_freed(tmp_path):
    for is_rarely_read in (False, True):
        chunks = ChunkSet(Scratch(LocalDisk(tmp_path / "data"), 256 * CHUNK_BYTES))
        for value in (1, 2):
            stored = {4 * value + index: EncodedChunk(bytes([value]) * CHUNK_BYTES, b"") for index in range(4)}
            chunks.store_chunks(stored, is_rarely_read=is_rarely_read)
            assert all(set(chunks.take_chunk(4 * value + index).data) == {value} for index in range(3))
        assert [set(chunk.data) for chunk in chunks.load_chunks([7, 11])] == [{1}, {2}]


def test_threads_never_see_other_bytes_while_sets_are_released_and_rounds_end(scratch, frequent_thread_switches):
    scratches = [scratch]
    shared_sets = [(0, ChunkSet(scratch))] * 3
    reuse_lock = threading.Lock()

    def run_operations(seed):
        generator = random.Random(seed)
        held_views = []
        load_count = 0
        for _ in range(1500):
            slot, draw = generator.randrange(len(shared_sets)), generator.random()
            value, chunks = shared_sets[slot]
            indices = generator.sample(range(3), 2)
            with contextlib.suppress(ScratchReleasedError):
                if draw < 0.02:
                    with reuse_lock:
                        scratches[0] = scratches[0].reuse_buffers()
                    scratches[0].prepare_space(6 * CHUNK_BYTES)
                elif draw < 0.25:
                    shared_sets[slot] = generator.randrange(1, 256), ChunkSet(scratches[0])
                    chunks.release_chunks()
                else:
                    data = bytes([value]) * generator.randrange(1, CHUNK_BYTES)
                    chunks.store_chunks(dict.fromkeys(indices, EncodedChunk(data, b"")))
                    held_views += [(value, chunk.data) for chunk in chunks.load_chunks(indices)]
                    load_count += 1
            assert all(bytes(view) == bytes([value]) * len(view) for value, view in held_views)
            del held_views[:-1]
        return load_count

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        assert min(pool.map(run_operations, range(THREAD_COUNT))) > 100
    shared_sets.clear()
    assert create_chunks(scratches[0].reuse_buffers(), range(4)).count_spilled_bytes(range(4)) == 0
