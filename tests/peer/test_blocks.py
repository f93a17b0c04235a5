"""The pipeline of an update's blocks, on real threads."""

import asyncio
import hashlib
import random

import pytest

from swarmledger import tuning
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import SchemaError, TensorSpec
from swarmledger.round.blocks import BlockPipeline, ChangedBlockError, StreamSource, hash_block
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
            yield DATA[offset : offset + PART_BYTES]

    body_hash = hashlib.sha256()
    source = StreamSource(read_body(), 2 * LAYOUT.chunk_size, runtime)
    splitter = ChunkSplitter(LAYOUT, [(0, LAYOUT.data_size)])
    pipeline = BlockPipeline(source, DATA[:PART_BYTES], body_hash, splitter, encode_chunks)
    asyncio.run(pipeline.process_blocks(lambda: None))
    return body_hash.digest()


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
    def change_and_hash(body_hash, block):
        block[-1] = bytes([block[-1][0] ^ 1]) + block[-1][1:]
        hash_block(body_hash, block)

    monkeypatch.setattr("swarmledger.round.blocks.hash_block", change_and_hash)
    with pytest.raises(ChangedBlockError):
        run_blocks(runtime, len)
