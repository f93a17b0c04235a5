"""Download of a committed model, into one buffer that backs all arrays. Weights are returned only once verified.

From a peer on this machine, several threads copy the model's file and check each chunk's digest. Over HTTP, the socket
is read straight into the buffer, and a second thread computes the file's SHA-256 meanwhile.
"""

import contextlib
import functools
import hashlib
import os
import queue
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from http.client import HTTPResponse
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmledger.channels import HEADER_DIGEST_HEADER
from swarmledger.client.buffers import allocate_buffer, prepare_spare_buffer
from swarmledger.client.handover import Channel
from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.client.retry import logger
from swarmledger.errors import SwarmLedgerError
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.manifest import get_digest, hash_chunk, hash_chunks
from swarmledger.merge.schema import (
    HEADER_PREFIX_BYTES,
    NUMPY_DTYPES,
    SchemaError,
    compute_tensor_size,
    parse_header,
    parse_header_length,
)

TRANSFER_TIMEOUT_SECONDS = 120.0
_BLOCK_BYTES = 2 * 1024 * 1024
# Small enough to stay in the core's cache between the copy and the digest.
_COPY_BYTES = 1024 * 1024
_MIN_BYTES_PER_THREAD = 4 * 1024 * 1024
_MAX_THREAD_COUNT = 8

Weights = dict[str, NDArray[Any]]


@dataclass(frozen=True, eq=False)
class Model:
    """The merged model of `round`. `weights` are writable and belong to the caller."""

    round: int
    model_hash: str
    weights: Weights = field(repr=False)
    layout: ModelLayout = field(repr=False)

    def prepare_next_download(self) -> None:
        prepare_spare_buffer(self.layout.data_size)


class _UnusableFileError(Exception):
    """The peer's file is unreadable, or differs from its digests."""


def download_model(connection: ApiConnection, round_number: int, wait_seconds: float) -> Model:
    """Make one attempt. A truncated or corrupt transfer raises PeerUnreachableError, so callers retry it."""
    try:
        with connection.use_channel() as channel:
            return _request_model(connection, channel, round_number, wait_seconds)
    except _UnusableFileError as error:
        # The peer verifies what it streams, so this request also makes it find any damage and repair the file.
        logger.warning("cannot copy the peer's file of round %d (%s); using HTTP", round_number, error)
    return _request_model(connection, None, round_number, wait_seconds)


def _request_model(connection: ApiConnection, channel: Channel | None, round_number: int, wait_seconds: float) -> Model:
    path = f"/v1/rounds/{round_number}/model?wait={wait_seconds:g}"
    headers = channel.headers if channel else None
    timeout_seconds = wait_seconds + TRANSFER_TIMEOUT_SECONDS
    with connection.open_response("GET", path, headers, timeout_seconds=timeout_seconds) as response:
        model_hash = response.getheader("X-Model-Hash")
        if model_hash is None or not response.length:
            raise SwarmLedgerError(f"{connection.url}{path} answered without X-Model-Hash or Content-Length")
        if channel and (header_digest := response.getheader(HEADER_DIGEST_HEADER)):
            manifest = response.read()
            try:
                with channel.receive_descriptor() as descriptor:
                    layout, data = _copy_file(descriptor, header_digest, manifest)
            except (OSError, SchemaError) as error:
                raise _UnusableFileError(error) from error
        else:
            header, data, actual_hash = _read_stream(response, response.length)
            if actual_hash != model_hash:
                raise PeerUnreachableError(
                    f"the model of round {round_number} has hash {actual_hash}, not {model_hash}"
                )
            layout = _parse_layout(header)
    return Model(round_number, model_hash, _view_tensors(layout, data), layout)


@functools.lru_cache(maxsize=1)
def _parse_layout(header: bytes) -> ModelLayout:
    return ModelLayout(spec for spec, _, _ in parse_header(header[HEADER_PREFIX_BYTES:]))


def _view_tensors(layout: ModelLayout, data: NDArray[np.uint8]) -> Weights:
    weights = {}
    begin = 0
    for spec in layout.tensors:
        end = begin + compute_tensor_size(spec)
        weights[spec.name] = data[begin:end].view(NUMPY_DTYPES[spec.dtype]).reshape(spec.shape)
        begin = end
    return weights


def _copy_file(descriptor: int, header_digest: str, manifest: bytes) -> tuple[ModelLayout, NDArray[np.uint8]]:
    """Return the layout and a verified copy of the data section. A mapping would follow later changes of the file."""
    header_length = parse_header_length(os.pread(descriptor, HEADER_PREFIX_BYTES, 0))
    header = os.pread(descriptor, HEADER_PREFIX_BYTES + header_length, 0)
    if hash_chunk(header).hex() != header_digest:
        raise _UnusableFileError("the header has another digest")
    layout = _parse_layout(header)
    data = allocate_buffer(layout.data_size)
    core_count = len(os.sched_getaffinity(0))
    thread_count = max(1, min(core_count, _MAX_THREAD_COUNT, layout.data_size // _MIN_BYTES_PER_THREAD))
    bounds = [layout.chunk_count * index // thread_count for index in range(thread_count + 1)]
    first_range, *other_ranges = map(range, bounds, bounds[1:])
    copy_chunks = functools.partial(_copy_chunks, descriptor, layout, manifest, data.data)
    with _run_in_threads(functools.partial(copy_chunks, indices) for indices in other_ranges):
        copy_chunks(first_range)
    return layout, data


def _copy_chunks(descriptor: int, layout: ModelLayout, manifest: bytes, data: memoryview, indices: range) -> None:
    chunk_size = layout.chunk_size
    step = max(1, _COPY_BYTES // chunk_size)
    for first_index in indices[::step]:
        end_index = min(first_index + step, indices.stop)
        block = data[first_index * chunk_size : end_index * chunk_size]
        os.preadv(descriptor, [block], len(layout.header) + first_index * chunk_size)
        chunks = [block[offset : offset + chunk_size] for offset in range(0, len(block), chunk_size)]
        for index, digest in enumerate(hash_chunks(chunks), first_index):
            if digest != get_digest(manifest, index):
                raise _UnusableFileError(f"chunk {index} has another digest")


def _read_stream(response: HTTPResponse, file_size: int) -> tuple[bytes, NDArray[np.uint8], str]:
    """Return the header with its length prefix, the data section and the SHA-256 of both."""
    prefix = bytearray(HEADER_PREFIX_BYTES)
    _read_exactly(response, memoryview(prefix))
    header_json = bytearray(min(int.from_bytes(prefix, "little"), file_size - HEADER_PREFIX_BYTES))
    _read_exactly(response, memoryview(header_json))
    header = bytes(prefix + header_json)
    data = allocate_buffer(file_size - len(header))
    digest = hashlib.sha256(header)
    blocks = queue.SimpleQueue[memoryview | None]()

    def hash_blocks() -> None:
        while (block := blocks.get()) is not None:
            digest.update(block)

    with _run_in_threads([hash_blocks]):
        try:
            for offset in range(0, len(data), _BLOCK_BYTES):
                block = data.data[offset : offset + _BLOCK_BYTES]
                _read_exactly(response, block)
                blocks.put(block)
        finally:
            blocks.put(None)
    return header, data, digest.hexdigest()


@contextlib.contextmanager
def _run_in_threads(functions: Iterable[Callable[[], None]]) -> Iterator[None]:
    """Join the threads after the block. A ThreadPoolExecutor refuses work once the main thread has returned."""
    errors: list[Exception] = []

    def run_function(function: Callable[[], None]) -> None:
        try:
            function()
        except Exception as error:
            errors.append(error)

    with contextlib.ExitStack() as joins:
        for function in functions:
            thread = threading.Thread(target=run_function, args=(function,), daemon=True)
            thread.start()
            joins.callback(thread.join)
        yield
    if errors:
        raise errors.pop()


def _read_exactly(response: HTTPResponse, destination: memoryview) -> None:
    while destination:
        byte_count = response.readinto(destination)
        if byte_count == 0:
            raise ConnectionError("the model download was truncated")
        destination = destination[byte_count:]
