"""Each check of a submission's native call detects its fault without the help of the others."""

import asyncio
import ctypes
import itertools
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from swarmledger.merge import native
from swarmledger.merge.codecs import create_codec
from swarmledger.merge.codecs.batch_encoder import is_batch_encoder_enabled
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import hash_chunks
from swarmledger.merge.schema import SchemaError, TensorSpec
from swarmledger.round.blocks import Block, BlockSource, copy_block
from swarmledger.round.checks import stage
from swarmledger.round.checks.health import KernelHealth, MismatchError
from swarmledger.round.checks.stage import StageCheck
from swarmledger.round.submit import PlainSubmission, UpdateRequest
from swarmledger.runtime.threads import ThreadRuntime
from swarmledger.storage.models import ChunkFile, StoredModel
from swarmledger.storage.scratch import Scratch

pytestmark = pytest.mark.skipif(not is_batch_encoder_enabled(), reason="needs the native modules and AVX2")

LAYOUT = ModelLayout([TensorSpec("weight", "F32", (4, 256))])
BASE, UPDATE = np.random.default_rng(0).standard_normal((2, LAYOUT.chunk_count, LAYOUT.chunk_size // 4), np.float32)
BASE_CHUNKS = [row.tobytes() for row in BASE]


class AlignedBody(BlockSource):
    """Like an update in shared memory, it has the header and then blocks of whole chunks."""

    max_job_count = 1

    def __init__(self, data, layout):
        self._header = layout.header
        self._blocks = iter([copy_block(data, layout.chunk_size)[0]])

    async def __aiter__(self):
        yield self._header

    async def iterate_jobs(self, process_block):
        yield asyncio.to_thread(process_block)

    def take_block(self):
        return next(self._blocks, Block([], []))

    def interrupt_jobs(self):
        pass


class Peer:
    def __init__(self, compression, layout=LAYOUT):
        self.layout = layout
        settings = SimpleNamespace(merged_encoding=compression, merge="mean")
        self.health = KernelHealth(b"key", lambda: settings, mock.Mock())
        self.codec = create_codec(layout, compression, "mean", None, b"seed")
        services = mock.MagicMock(kernel_health=self.health)
        services.store.files.layout, services.context.runtime = layout, ThreadRuntime()
        self.submission = PlainSubmission("site", 1, Scratch(mock.Mock(), 2**20), self.codec, services)

    def submit_update(self, update=UPDATE):
        content = self.layout.header + BASE.tobytes()
        file = mock.Mock(read=lambda offset, byte_count: bytearray(content[offset : offset + byte_count]))
        base = StoredModel(bytes(32), b"".join(hash_chunks(BASE_CHUNKS)), ChunkFile(file, self.layout))
        assert base.has_chunks(dict(enumerate(BASE_CHUNKS)))
        body = AlignedBody(update.tobytes(), self.layout)
        asyncio.run(self.submission.read_update(UpdateRequest(1, b"", 1), body, base))

    def has_correct_chunks(self):
        chunks = dict(enumerate(row.tobytes() for row in UPDATE))
        expected = self.codec.encode_chunks(chunks, dict(enumerate(BASE_CHUNKS)), 1, "site")
        stored = self.submission.chunks.load_chunks([*chunks])
        return [bytes(chunk.data) for chunk in stored] == [bytes(data) for data, _ in expected.values()]


@pytest.fixture(params=["lossless", "int8", "int2"])
def peer(request):
    return Peer(request.param)


@pytest.fixture
def without_sample(monkeypatch):
    monkeypatch.setattr(StageCheck, "_select_sample", lambda *_: set())


def patch_batches(monkeypatch, change_batch, keeps_checksums=True):
    """Pass each batch and its number through `change_batch`. A wrong kernel leaves the checksums right."""
    encode_batches, numbers = native.kernels.encode_batches, itertools.count()

    def encode_changed_batch(batch):
        result, unchanged_result = encode_batches((change_batch(batch, next(numbers)), batch))
        return result[:2] + unchanged_result[2:] if keeps_checksums else result

    monkeypatch.setattr(native.kernels, "encode_batches", lambda batches: [*map(encode_changed_batch, batches)])


def skip_first_chunk(batch):
    return batch._replace(chunks=(batch.bases[0], *batch.chunks[1:]))


def flip_bit(data):
    ctypes.c_ubyte.from_address(np.frombuffer(data, np.uint8).ctypes.data + 2).value ^= 0x40


def test_correct_peer_makes_one_native_call_for_a_block(peer, monkeypatch):
    monkeypatch.setattr(native.kernels, "encode_batches", spy := mock.Mock(wraps=native.kernels.encode_batches))
    peer.submit_update()
    assert spy.call_count == 1
    assert peer.has_correct_chunks()
    assert not peer.health.has_mismatch


@pytest.mark.usefixtures("without_sample")
@pytest.mark.parametrize(("start", "stop"), [*itertools.combinations(range(6), 2)])
def test_kernel_that_is_wrong_in_any_interval_changes_no_stored_chunk(peer, monkeypatch, start, stop):
    """The five batches are the first run, the self-test's three updates and the second run."""
    patch_batches(monkeypatch, lambda batch, number: skip_first_chunk(batch) if start <= number < stop else batch)
    peer.submit_update()
    assert peer.has_correct_chunks()
    assert peer.health.has_mismatch


@pytest.mark.usefixtures("without_sample")
def test_kernel_that_stays_wrong_makes_the_peer_faulty_and_fails_the_full_self_test(peer, monkeypatch):
    patch_batches(monkeypatch, lambda batch, _: skip_first_chunk(batch))
    with pytest.raises(MismatchError):
        peer.submit_update()
    assert peer.health.is_faulty
    assert not peer.submission.chunks.chunk_count
    assert Peer("int8").health.is_faulty


def test_kernel_that_is_wrong_only_for_the_update_is_found_by_the_sample(peer, monkeypatch):
    patch_batches(
        monkeypatch, lambda batch, _: skip_first_chunk(batch) if batch.with_outputs or batch.with_checksums else batch
    )
    with pytest.raises(MismatchError, match="NumPy"):
        peer.submit_update()
    assert not peer.submission.chunks.chunk_count


@pytest.mark.usefixtures("without_sample")
def test_base_that_changes_before_both_runs_is_read_again(peer, monkeypatch):
    def change_first_base(batch, number):
        if number == 0:
            flip_bit(batch.bases[1])
        return batch

    patch_batches(monkeypatch, change_first_base)
    peer.submit_update()
    assert peer.has_correct_chunks()
    assert peer.health.has_mismatch


@pytest.mark.usefixtures("without_sample")
def test_chunk_that_differs_from_its_block_in_both_runs_fails_the_update(peer, monkeypatch):
    """The block itself stays intact, so only the checksums of the native call can show the change."""
    patch_batches(monkeypatch, lambda batch, number: skip_first_chunk(batch) if number in (0, 4) else batch, False)
    with pytest.raises(MismatchError, match="checksum"):
        peer.submit_update()


def test_invalid_value_is_an_error_of_the_trainer(peer):
    (update := UPDATE.copy())[2, 5] = np.inf
    with pytest.raises(SchemaError, match="flat index 517"):
        peer.submit_update(update)
    assert not peer.health.has_mismatch


@pytest.mark.parametrize("compression", ["lossless", "int8", "int2"])
@pytest.mark.parametrize("dtype", ["I64", "F64"])
def test_deferred_sample_passes_if_its_batch_has_a_chunk_that_needs_the_codec(monkeypatch, compression, dtype):
    """The codec and the batch encoder round the distances of the sampled chunks differently."""
    monkeypatch.setattr(stage, "_MIN_DEFERRING_CHUNK_COUNT", 1)
    monkeypatch.setattr(StageCheck, "_select_sample", lambda _, indices, *__: set(indices) - {0})
    shapes = [(200,), (7, 8)] * 3
    tensors = [TensorSpec(f"tensor{index}", "F32", shape) for index, shape in enumerate(shapes)]
    peer = Peer(compression, ModelLayout([TensorSpec("first", dtype, (128,)), *tensors]))
    peer.submit_update(np.concatenate([BASE[:1], UPDATE[1:]]))
    assert peer.submission.chunks.chunk_count == len(BASE)
    assert not peer.health.is_faulty and not peer.health.has_mismatch
