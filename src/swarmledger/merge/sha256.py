"""A SHA-256 that takes many buffers with one release of the GIL.

It is the sequential stage of a submission and of a gather, and a busy peer waits 2 ms to get the GIL back. `hashlib`
releases it for each buffer. This module calls the same OpenSSL, or `hashlib` if that is no shared library.
"""

import contextlib
import ctypes
import functools
import hashlib
import importlib
import weakref
from collections.abc import Iterable

from swarmledger.merge import native
from swarmledger.merge.schema import Buffer

_DIGEST_BYTES = 32


@functools.cache
def _load_libcrypto() -> ctypes.PyDLL | None:
    with contextlib.suppress(ImportError, AttributeError, OSError):
        library = ctypes.PyDLL(importlib.import_module("_hashlib").__file__)
        library.EVP_MD_CTX_new.restype = library.EVP_sha256.restype = ctypes.c_void_p
        library.EVP_MD_CTX_free.argtypes = [ctypes.c_void_p]
        library.EVP_DigestInit_ex.argtypes = library.EVP_DigestFinal_ex.argtypes = [ctypes.c_void_p] * 3
        return library
    return None


class Sha256:
    """One thread at a time may use it. `finish_digest` is its last call."""

    def __init__(self, first_data: Buffer = b"") -> None:
        self._library = _load_libcrypto() if native.HAS_BATCH_IO else None
        if self._library is None:
            self._fallback = hashlib.sha256(first_data)
            return
        self._context = self._library.EVP_MD_CTX_new()
        weakref.finalize(self, self._library.EVP_MD_CTX_free, self._context).atexit = False
        _check_result(
            self._context and self._library.EVP_DigestInit_ex(self._context, self._library.EVP_sha256(), None)
        )
        if first_data:
            self.add_buffers([first_data])

    def add_buffers(self, buffers: Iterable[Buffer]) -> None:
        if self._library is None:
            for data in buffers:
                self._fallback.update(data)
            return
        function_address = ctypes.cast(self._library.EVP_DigestUpdate, ctypes.c_void_p).value or 0
        _check_result(native.batch.update_digest(function_address, self._context, tuple(buffers)))

    def finish_digest(self) -> bytes:
        if self._library is None:
            return self._fallback.digest()
        digest = ctypes.create_string_buffer(_DIGEST_BYTES)
        _check_result(self._library.EVP_DigestFinal_ex(self._context, digest, None))
        return digest.raw


def _check_result(result: object) -> None:
    if not result:
        raise RuntimeError(f"a SHA-256 function of OpenSSL returned {result!r}")
