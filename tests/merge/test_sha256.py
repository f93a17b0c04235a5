import hashlib
import random

import pytest

from swarmledger.merge import native
from swarmledger.merge.sha256 import Sha256


@pytest.mark.parametrize("is_native", sorted({native.HAS_BATCH_IO, False}))
def test_digest_equals_that_of_hashlib_for_any_division_into_buffers(monkeypatch, is_native):
    monkeypatch.setattr(native, "HAS_BATCH_IO", is_native)
    generator = random.Random(0)
    for _ in range(200):
        parts = [
            generator.randbytes(generator.choice([0, 1, 63, 64, 65, 5000])) for _ in range(generator.randint(1, 9))
        ]
        sha256, middle = Sha256(parts[0]), generator.randint(1, len(parts))
        sha256.add_buffers(map(memoryview, parts[1:middle]))
        sha256.add_buffers(map(bytearray, parts[middle:]))
        assert sha256.finish_digest() == hashlib.sha256(b"".join(parts)).digest()
