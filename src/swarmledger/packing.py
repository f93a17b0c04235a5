"""Compresses a long MessagePack map. A short one stays as it is, and no map starts with the first byte of zlib."""

import zlib

import msgspec

_MIN_COMPRESSED_BYTES = 4096
_MAX_EXPANDED_BYTES = 64 * 2**20
_ZLIB_PREFIX = b"\x78"


def compress_map(data: bytes) -> bytes:
    """The result depends on the zlib version."""
    return zlib.compress(data) if len(data) >= _MIN_COMPRESSED_BYTES else data


def expand_map(data: bytes) -> bytes:
    """Raises msgspec.DecodeError, like the decoding that follows it."""
    try:
        return zlib.decompressobj().decompress(data, _MAX_EXPANDED_BYTES) if data.startswith(_ZLIB_PREFIX) else data
    except zlib.error as error:
        raise msgspec.DecodeError(str(error)) from error
