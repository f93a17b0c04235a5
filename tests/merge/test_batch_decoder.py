"""The native decoding of a reply's chunks on real files, against the codecs."""

import errno
import math
import os
from unittest import mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from swarmledger.errors import SwarmLedgerError
from swarmledger.merge import native
from swarmledger.merge.checksums import compute_checksums
from swarmledger.merge.codecs import COMPRESSION_NAMES, create_codec
from swarmledger.merge.codecs.batch_decoder import create_jobs
from swarmledger.merge.manifest import hash_chunks
from swarmledger.storage.differences import DifferenceView, DifferenceWriter
from swarmledger.storage.disk import LocalFile
from swarmledger.storage.models import ChunkFile, CorruptModelError, StoredModel
from swarmledger.transfer.chunks import EncodedChunk
from swarmledger.transfer.decoding import ChunkBatch, ChunkDecoder, DistanceMeter
from swarmledger.transport.rpc import RpcError
from tests.merge.helpers import create_layout, seeded, split_chunks
from tests.merge.test_codecs import SEED, create_steps, draw_round, run_round

pytestmark = pytest.mark.skipif(not (native.IS_AVAILABLE and native.HAS_BATCH_DIGESTS), reason="needs C and AVX2")


def create_file(layout, chunks=()):
    content = ChunkFile(LocalFile(os.memfd_create("model")), layout)
    content.file.resize(layout.file_size)
    content.write_chunks(dict(enumerate(chunks)))
    return content


class Reply:
    """All chunks of a merge, and the files that a gather decodes them with."""

    def __init__(self, compression, base, updates, sample_counts=None):
        _, model, encodings = run_round(compression, base, updates, sample_counts)
        self.layout = layout = create_layout(base)
        self.base_chunks, self.expected_chunks = split_chunks(layout, base), split_chunks(layout, model)
        self.base = StoredModel(bytes(32), b"", create_file(layout, self.base_chunks))
        self.digests = hash_chunks(self.expected_chunks)
        pairs = zip(encodings[-1], self.digests, strict=True)
        self.chunks = [EncodedChunk(data, digest, compression) for data, digest in pairs]
        self.target, self.verified_chunks = create_file(layout), {}

    def decode_chunks(self, is_masked=False, manifest=b""):
        """Return the digests and the distances."""
        meter, digests = DistanceMeter({}, is_masked), {}
        batch = ChunkBatch(range(len(self.chunks)), self.chunks, self.base, self.verified_chunks.update, meter)
        for part in ChunkDecoder(self.layout).decode_reply(batch, manifest, self.target):
            digests |= part
        return digests, meter.distances

    def read_target(self):
        return [*map(bytes, self.target.read_chunk_list(range(self.layout.chunk_count)).buffers)]


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
@seeded
@given(inputs=draw_round(), is_masked=st.booleans())
def test_native_call_gives_the_results_of_the_codecs(compression, inputs, is_masked):
    reply = Reply(compression, *inputs)
    reply.chunks[-1] = EncodedChunk(reply.expected_chunks[-1], reply.digests[-1])
    digests, distances = reply.decode_chunks(is_masked)
    assert reply.read_target() == reply.expected_chunks and digests == dict(enumerate(reply.digests))
    assert reply.verified_chunks == dict(enumerate(reply.chunks))
    checksums = dict(zip(reply.digests, compute_checksums(reply.expected_chunks), strict=True))
    assert reply.target.verifier._checksums == checksums
    with mock.patch.object(ChunkDecoder, "_decode_natively", return_value={}):
        assert reply.decode_chunks(is_masked) == (digests, distances)


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
@seeded
@given(inputs=draw_round(), seed=st.integers(0, 2**32))
def test_native_call_and_codecs_agree_on_changed_encodings(compression, inputs, seed):
    reply, generator = Reply(compression, *inputs), np.random.default_rng(seed)
    codec = create_codec(reply.layout, compression, "mean", None, SEED)
    for index, chunk in [*enumerate(reply.chunks)] * 3:
        data = bytearray(chunk.data)
        match generator.integers(4):
            case 0:
                data[generator.integers(min(len(data), 24))] = generator.choice([0, 1, 0x80, 0xFE, 0xFF])
            case 1:
                data = data[: generator.choice([generator.integers(16), generator.integers(len(data))])]
            case 2:
                data = b"\xff" * 4 + data[: generator.integers(16)]
        output, jobs = (
            bytearray(len(reply.base_chunks[index])),
            create_jobs(reply.layout, [(index, compression, data, b"")]),
        )
        (result,) = native.kernels.decode_into(jobs, reply.base.content.file.descriptor, output)
        try:
            with mock.patch("swarmledger.merge.codecs.quantized.convert_deflate_stream", lambda flags, _: flags):
                expected = codec.decode_merged(index, bytes(data), reply.base_chunks[index])
        except SwarmLedgerError:
            expected = None
        assert (None if result is None else output) == expected


@pytest.fixture
def reply():
    return Reply("int8", *create_steps(2, shape=(20, 100)))


def test_valid_reply_needs_no_codec(reply):
    with mock.patch.object(ChunkDecoder, "decode_batch", side_effect=AssertionError):
        _, distances = reply.decode_chunks()
    base, model = (np.frombuffer(b"".join(chunks), "f4") for chunks in (reply.base_chunks, reply.expected_chunks))
    assert math.hypot(*distances.values()) == pytest.approx(np.linalg.norm(model - base), rel=1e-5)


@pytest.mark.parametrize("fault", ["codes", "digest", "short_digest", "manifest", "base"])
def test_chunk_with_another_digest_is_neither_written_nor_kept(reply, fault):
    chunk, manifest = reply.chunks[3], b""
    if fault == "codes":
        reply.chunks[3] = chunk._replace(data=chunk.data[:-1] + bytes([chunk.data[-1] ^ 1]))
    elif fault == "base":
        reply.base.content.write_chunk(3, b"\1\2")
    elif fault == "manifest":
        manifest = b"".join([*reply.digests[:3], bytes(16), *reply.digests[4:]])
    else:
        reply.chunks[3] = chunk._replace(digest=bytes(16) if fault == "digest" else chunk.digest[:8])
    with pytest.raises(RpcError, match="chunk 3 of a model does not have the digest"):
        reply.decode_chunks(manifest=manifest)
    assert not any(reply.read_target()[3]) and 3 not in reply.verified_chunks


def test_malformed_chunk_gets_the_error_of_its_codec(reply):
    reply.chunks[3] = reply.chunks[3]._replace(data=reply.chunks[3].data[:-1])
    with pytest.raises(RpcError, match=r"cannot decode the chunks \[3\]"):
        reply.decode_chunks()


def test_truncated_base_is_reported_as_corrupt(reply):
    reply.base.content.file.resize(reply.layout.file_size - 1)
    with pytest.raises(CorruptModelError, match="the file ends before"):
        reply.decode_chunks()


def test_write_error_is_raised(reply):
    reply.target.file = LocalFile(os.open(f"/proc/self/fd/{reply.target.file.descriptor}", os.O_RDONLY))
    with pytest.raises(OSError) as error:
        reply.decode_chunks()
    assert error.value.errno == errno.EBADF and not reply.verified_chunks


def test_value_that_is_not_finite_has_no_distance(reply):
    data = np.full(len(reply.base_chunks[3]) // 4, np.nan, "f4").tobytes()
    reply.chunks[3] = EncodedChunk(data, hash_chunks([data])[0], "lossless")
    _, distances = reply.decode_chunks()
    assert [index for index, distance in distances.items() if distance is None] == [3]


@seeded
@given(position=st.integers(0, 15), value=st.sampled_from([-(2**63), -1, 0, 1, 3, 7, 255, 2**31, 2**63 - 1]))
def test_changed_plan_is_refused_or_stays_inside_its_buffers(position, value):
    reply = Reply("int2", *create_steps(1, shape=(2, 100)))
    ((plan, *fields),) = create_jobs(reply.layout, [(0, "int2", *reply.chunks[0][:2])])
    words = np.frombuffer(plan, np.int64).copy()
    words[position % len(words)] = value
    descriptors = reply.base.content.file.descriptor, reply.target.file.descriptor
    try:
        native.kernels.decode_chunks(((words.tobytes(), *fields),), *descriptors, True, 15)
    except ValueError as error:
        assert "plan" in str(error)
    assert reply.read_target() in (reply.expected_chunks, [bytes(800)])


def create_view(reply, skipped_index=None):
    writer = DifferenceWriter("", LocalFile(os.memfd_create("difference")), 2**20, reply.layout, bytes(32))
    writer.file.resize(2**20)
    writer.add_chunks({index: chunk[:3] for index, chunk in enumerate(reply.chunks) if index != skipped_index})
    return ChunkFile(writer.create_view(reply.base.content.file), reply.layout)


@pytest.mark.parametrize("compression", COMPRESSION_NAMES)
@seeded
@given(inputs=draw_round(), offset=st.integers(0, 5000), byte_count=st.integers(0, 5000))
def test_view_of_a_difference_needs_no_codec(compression, inputs, offset, byte_count):
    reply = Reply(compression, *inputs)
    view, indices = create_view(reply), range(reply.layout.chunk_count)[::-2]
    with mock.patch.object(DifferenceView, "_decode_chunk", side_effect=AssertionError):
        data, (chunks, digests, *_) = (
            view.file.read(offset, byte_count),
            view.read_chunk_list(indices, with_digests=True),
        )
    assert data == b"".join([reply.layout.header, *reply.expected_chunks])[offset : offset + byte_count]
    assert (chunks, digests) == (reply.expected_chunks[::-2], reply.digests[::-2])


@pytest.mark.parametrize("fault", ["missing", "truncated", "encoding"])
def test_read_of_a_view_ends_at_an_undecodable_chunk(reply, fault):
    chunk = reply.chunks[3]
    reply.chunks[3] = chunk._replace(data=chunk.data[:-1]) if fault == "truncated" else chunk._replace(encoding="int9")
    view = create_view(reply, 3 if fault == "missing" else None)
    assert view.read_chunks(1, 5) == b"".join(reply.expected_chunks[1:3])
    assert view.read_chunk_list([2, 3]).buffers == [reply.expected_chunks[2], b""]
