"""The pipeline of an update's blocks, on real threads."""

import asyncio
import contextlib
import ctypes
import hashlib
import random

import numpy as np
import pytest

from swarmledger import tuning
from swarmledger.merge import checksums, native
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import SchemaError, TensorSpec
from swarmledger.merge.sha256 import Sha256
from swarmledger.round.blocks import BlockPipeline, ChangedBlockError, StreamSource
from swarmledger.runtime.threads import ThreadRuntime

LAYOUT = ModelLayout([TensorSpec("weight", "U8", (2**20,))])
DATA = random.Random(0).randbytes(LAYOUT.data_size)
CHUNKS = [DATA[offset : offset + LAYOUT.chunk_size] for offset in range(0, len(DATA), LAYOUT.chunk_size)]
PART_BYTES = 3001


@pytest.fixture(params=[True, False], ids=["default", "without_native_module"])
def runtime(monkeypatch, request):
    monkeypatch.setattr(native, "HAS_BATCH_IO", native.HAS_BATCH_IO and request.param)
    monkeypatch.setattr(tuning, "INLINE_WORK_BYTES", 0)
    runtime = ThreadRuntime()
    yield runtime
    runtime.close()


def run_blocks(runtime, encode_chunks, before_arrival=lambda part: None):
    async def read_body():
        for offset in range(PART_BYTES, len(DATA), PART_BYTES):
            before_arrival(part := bytearray(DATA[offset : offset + PART_BYTES]))
            yield part

    body_hash = Sha256()
    source = StreamSource(read_body(), 2 * LAYOUT.chunk_size, runtime)
    splitter = ChunkSplitter(LAYOUT, [(0, LAYOUT.data_size)])
    pipeline = BlockPipeline(source, DATA[:PART_BYTES], body_hash, splitter, encode_chunks)
    asyncio.run(pipeline.process_blocks(lambda: None))
    return body_hash.finish_digest()


def test_hash_and_chunks_cover_every_byte_in_order(runtime):
    chunks = {}
    assert run_blocks(runtime, chunks.update) == hashlib.sha256(DATA).digest()
    assert b"".join(chunks[index] for index in range(LAYOUT.chunk_count)) == DATA


def test_invalid_chunk_ends_the_pipeline_before_the_end_of_the_body(runtime):
    indices = []

    def encode_chunks(chunks):
        indices.extend(chunks)
        raise SchemaError("invalid chunk")

    with pytest.raises(SchemaError, match="invalid chunk"):
        run_blocks(runtime, encode_chunks)
    assert len(indices) < LAYOUT.chunk_count / 2


def test_job_that_cannot_start_fails_the_pipeline(runtime):
    runtime.close()
    with pytest.raises(RuntimeError, match="shutdown"):
        run_blocks(runtime, lambda chunks: None)


def test_block_that_changes_during_its_hash_is_detected(runtime, monkeypatch):
    add_buffers = Sha256.add_buffers

    def change_and_hash(body_hash, buffers):
        *buffers, last_part = buffers
        last_part[0] ^= 1
        add_buffers(body_hash, [*buffers, last_part])

    monkeypatch.setattr(Sha256, "add_buffers", change_and_hash)
    with pytest.raises(ChangedBlockError):
        run_blocks(runtime, lambda chunks: None)


@pytest.mark.parametrize("moment", ["next_arrival", "encoding"])
@pytest.mark.parametrize("distances", [(0,), (0, 1), (0, 8), (0, 32), (0, 64, 128, 192)], ids=str)
def test_bytes_that_change_after_their_arrival_are_detected(runtime, moment, distances):
    """The same bit flips in each byte, which cancels in a parity. An undetected flip must miss the used bytes."""
    for seed in range(20):
        generator, parts, chunks = random.Random(seed), [], {}
        part_index, chunk_index = generator.randrange(200), generator.randrange(LAYOUT.chunk_count)

        def flip_bits(data, generator=generator):
            offset = generator.randrange(len(data) - max(distances))
            for distance in distances:
                ctypes.c_ubyte.from_address(np.frombuffer(data, np.uint8).ctypes.data + offset + distance).value ^= 1

        def change_part(part, parts=parts, part_index=part_index, flip_bits=flip_bits):
            if moment == "next_arrival" and len(parts) == part_index + 1:
                flip_bits(parts[-1])
            parts.append(part)

        def encode_chunks(batch, chunks=chunks, chunk_index=chunk_index, flip_bits=flip_bits):
            if moment == "encoding" and chunk_index in batch:
                flip_bits(batch[chunk_index])
            chunks.update({index: bytes(data) for index, data in batch.items()})

        with contextlib.suppress(ChangedBlockError):
            assert run_blocks(runtime, encode_chunks, change_part) == hashlib.sha256(DATA).digest(), seed
            assert [chunks[index] for index in range(LAYOUT.chunk_count)] == CHUNKS, seed


def test_value_that_a_flip_makes_invalid_is_no_error_of_the_trainer(runtime):
    parts = []

    def change_first_part(part):
        parts.append(part)
        parts[0][0] ^= len(parts) == 2

    def encode_chunks(chunks):
        if any(data != CHUNKS[index] for index, data in chunks.items()):
            raise SchemaError("invalid chunk")

    with pytest.raises(ChangedBlockError):
        run_blocks(runtime, encode_chunks, change_first_part)


def test_numpy_checksum_covers_only_the_first_part(runtime, monkeypatch):
    """It would take most of a submission's time, and block the event loop."""
    byte_counts, compute_checksum = [], checksums._compute_checksum
    monkeypatch.setattr(
        checksums, "_compute_checksum", lambda data: byte_counts.append(len(data)) or compute_checksum(data)
    )
    assert run_blocks(runtime, lambda chunks: None) == hashlib.sha256(DATA).digest()
    assert sum(byte_counts) <= PART_BYTES
