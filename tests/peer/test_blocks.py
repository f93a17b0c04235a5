"""The pipeline of an update's blocks, on real threads."""

import asyncio
import hashlib
import random

import pytest

from swarmledger import tuning
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import SchemaError, TensorSpec
from swarmledger.merge.sha256 import Sha256
from swarmledger.round.blocks import BlockPipeline, ChangedBlockError, StreamSource
from swarmledger.runtime.threads import ThreadRuntime

LAYOUT = ModelLayout([TensorSpec("weight", "U8", (2**20,))])
DATA = random.Random(0).randbytes(LAYOUT.data_size)
PART_BYTES = 3001


@pytest.fixture
def runtime(monkeypatch):
    monkeypatch.setattr(tuning, "INLINE_WORK_BYTES", 0)
    runtime = ThreadRuntime()
    yield runtime
    runtime.close()


def run_blocks(runtime, encode_chunks):
    async def read_body():
        for offset in range(PART_BYTES, len(DATA), PART_BYTES):
            yield bytearray(DATA[offset : offset + PART_BYTES])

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
        run_blocks(runtime, len)


def test_block_that_changes_during_its_hash_is_detected(runtime, monkeypatch):
    add_buffers = Sha256.add_buffers

    def change_and_hash(body_hash, buffers):
        *buffers, last_part = buffers
        last_part[0] ^= 1
        add_buffers(body_hash, [*buffers, last_part])

    monkeypatch.setattr(Sha256, "add_buffers", change_and_hash)
    with pytest.raises(ChangedBlockError):
        run_blocks(runtime, len)
