import random

import numpy as np
import pytest

from swarmledger.merge import native
from swarmledger.merge.checksums import ChunkVerifier, compute_checksums
from swarmledger.merge.manifest import hash_chunks

DATA = random.Random(0).randbytes(2**18)


@pytest.mark.skipif(not native.HAS_BATCH_IO, reason="needs the native module")
def test_native_checksums_equal_those_of_numpy(monkeypatch):
    buffers = [b"\xff" * 2**20, *(memoryview(DATA)[1 : 1 + size] for size in (*range(100), len(DATA) - 1))]
    expected = compute_checksums(buffers)
    monkeypatch.setattr(native, "HAS_BATCH_IO", False)
    assert compute_checksums(buffers) == expected


def test_flipped_bits_moved_words_and_appended_zeros_change_the_checksum():
    generator, variants = random.Random(0), {DATA[:4096] + bytes(size) for size in range(40)}
    for _ in range(3000):
        words = np.frombuffer(DATA[:4096], "u4").copy()
        first, second = generator.sample(range(len(words)), 2)
        if generator.random() < 0.5:
            words[[first, second]] = words[[second, first]]
        else:
            words[[first, second][: generator.randint(1, 2)]] ^= 1 << generator.choice([0, 15, 31])
        variants.add(words.tobytes())
    assert len(set(compute_checksums([*variants]))) == len(variants)


@pytest.mark.parametrize("is_native", sorted({native.HAS_BATCH_IO, False}))
def test_verifier_finds_a_wrong_chunk_before_and_after_it_has_seen_the_right_one(monkeypatch, is_native):
    monkeypatch.setattr(native, "HAS_BATCH_IO", is_native)
    chunks, verifier = [DATA[:1000], DATA[1000:2000]], ChunkVerifier()
    digests = hash_chunks(chunks)
    for _ in range(2):
        assert verifier.find_wrong_chunk([chunks[0], chunks[1][:-1] + b"x"], digests) == 1
        assert verifier.find_wrong_chunk(chunks[::-1], digests) == 0
        assert verifier.find_wrong_chunk(chunks, digests) is None
    if is_native:
        monkeypatch.setattr(verifier, "find_wrong_received_chunk", None)
        assert verifier.find_wrong_chunk(chunks, digests) is None
