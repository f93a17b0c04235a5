"""A manifest is the concatenation of a model's chunk digests, so that any chunk can be verified alone."""

import hashlib
from collections.abc import Sequence

from blake3 import blake3

from swarmledger.merge import native
from swarmledger.merge.schema import Buffer, SchemaError

DIGEST_SIZE = 16


def hash_chunk(data: Buffer) -> bytes:
    return blake3(data).digest(DIGEST_SIZE)


def hash_chunks(chunks: Sequence[Buffer]) -> list[bytes]:
    """Return the `hash_chunk` of each. One native call releases the GIL once, instead of once for each chunk."""
    if not (chunks and native.HAS_BATCH_DIGESTS):
        return [hash_chunk(data) for data in chunks]
    return native.batch.scan_buffers(tuple(chunks), False, True)[2]


def split_digests(digests: bytes) -> list[bytes]:
    return [digests[offset : offset + DIGEST_SIZE] for offset in range(0, len(digests), DIGEST_SIZE)]


def get_digest(manifest: Buffer, index: int) -> bytes:
    digest_count = len(manifest) // DIGEST_SIZE
    if not 0 <= index < digest_count:
        raise SchemaError(f"chunk index {index} is outside a manifest of {digest_count} digests")
    return bytes(manifest[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE])


def hash_manifest(manifest: Buffer) -> bytes:
    return hashlib.sha256(manifest).digest()
