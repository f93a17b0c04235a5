"""Download of a committed model. It is returned only once verified."""

import itertools
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from http.client import HTTPResponse
from typing import Any
from urllib.parse import quote

import numpy as np
from numpy.typing import NDArray

from swarmledger.channels import HEADER_DIGEST_HEADER
from swarmledger.client.buffers import allocate_buffer
from swarmledger.client.handover import Channel
from swarmledger.client.http import ApiConnection, PeerUnreachableError
from swarmledger.client.readers import FileReader, ModelReader, StreamReader, UnusableFileError
from swarmledger.client.retry import logger
from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.statistics import check_recorded_name
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import NUMPY_DTYPES, SchemaError, compute_tensor_size, describe_tensor

TRANSFER_TIMEOUT_SECONDS = 120.0

Weights = dict[str, NDArray[Any]]
WeightReceiver = Callable[[ModelReader], Weights]
"""Reads the whole data section, once for each attempt. One that stores the tensors elsewhere returns no arrays."""


@dataclass(frozen=True, eq=False)
class Model:
    """The merged model of `round`. `weights` are writable and belong to the caller."""

    round: int
    model_hash: str
    weights: Weights = field(repr=False)
    layout: ModelLayout = field(repr=False)


def read_weights(reader: ModelReader) -> Weights:
    """Return arrays that are views of one new buffer."""
    data, weights, begin = allocate_buffer(reader.layout.data_size), {}, 0
    reader.read_into([data.data])
    for spec in reader.layout.tensors:
        end = begin + compute_tensor_size(spec)
        weights[spec.name] = data[begin:end].view(NUMPY_DTYPES[spec.dtype]).reshape(spec.shape)
        begin = end
    return weights


def read_into_arrays(arrays: Mapping[str, NDArray[Any]], reader: ModelReader) -> Weights:
    """Overwrite `arrays`, and return them. Raises ValueError before any write if they do not fit the model."""
    specs = reader.layout.tensors
    if names := arrays.keys() ^ {spec.name for spec in specs}:
        raise ValueError(f"only one of destination and the model has {describe_tensor(min(names, key=str))}")
    for spec in specs:
        name, array, dtype, shape = spec.name, arrays[spec.name], NUMPY_DTYPES[spec.dtype], spec.shape
        is_usable = isinstance(array, np.ndarray) and array.flags.writeable and array.flags.c_contiguous
        if not is_usable or (array.dtype, array.shape) != (dtype, shape):
            raise ValueError(
                f"{describe_tensor(name)} of destination must be a writable, C-contiguous numpy.ndarray of {dtype} "
                f"with shape {list(shape)}"
            )
    extents = sorted((array.ctypes.data, array.nbytes, name) for name, array in arrays.items() if array.size)
    for (address, byte_count, name), (next_address, _, next_name) in itertools.pairwise(extents):
        if address + byte_count > next_address:
            raise ValueError(f"{describe_tensor(name)} of destination shares memory with {next_name!r}")
    reader.read_into([arrays[spec.name].reshape(-1).view(np.uint8).data for spec in specs])
    return dict(arrays)


def download_model(
    connection: ApiConnection, round_number: int, wait_seconds: float, receive_weights: WeightReceiver = read_weights
) -> Model:
    """Make one attempt. A truncated or corrupt transfer raises PeerUnreachableError, so callers retry it."""

    def request_model(channel: Channel | None) -> Model:
        path = f"/v1/rounds/{round_number}/model?wait={wait_seconds:g}"
        headers = channel.headers if channel else None
        timeout_seconds = wait_seconds + TRANSFER_TIMEOUT_SECONDS
        with connection.open_response("GET", path, headers, timeout_seconds=timeout_seconds) as response:
            model_hash = response.getheader("X-Model-Hash")
            if model_hash is None or not response.length:
                raise SwarmLedgerError(f"{connection.url}{path} answered without X-Model-Hash or Content-Length")
            if channel and (header_digest := response.getheader(HEADER_DIGEST_HEADER)):
                weights, layout = _read_file(channel, header_digest, response.read(), receive_weights)
            else:
                weights, layout = _read_stream(
                    response, f"the model of round {round_number}", model_hash, receive_weights
                )
        return Model(round_number, model_hash, weights, layout)

    try:
        with connection.use_channel() as channel:
            return request_model(channel)
    except UnusableFileError as error:
        # The peer verifies what it streams, so this request also makes it find any damage and repair the file.
        logger.warning("cannot copy the peer's file of round %d (%s); using HTTP", round_number, error)
    return request_model(None)


def format_model_path(name: str) -> str:
    check_recorded_name("a model's name", name)
    return f"/v1/models/{quote(name, safe='')}"


def download_published_model(connection: ApiConnection, name: str, receive_weights: WeightReceiver) -> Weights:
    path = f"{format_model_path(name)}/file"
    with connection.open_response("GET", path, timeout_seconds=TRANSFER_TIMEOUT_SECONDS) as response:
        return _read_stream(response, f"the model {name!r}", response.getheader("X-Model-Hash", ""), receive_weights)[0]


def _read_file(
    channel: Channel, header_digest: str, manifest: bytes, receive_weights: WeightReceiver
) -> tuple[Weights, ModelLayout]:
    try:
        with channel.receive_descriptor() as descriptor:
            reader = FileReader(descriptor, header_digest, manifest)
            return receive_weights(reader), reader.layout
    except OSError as error:
        raise UnusableFileError(error) from error


def _read_stream(
    response: HTTPResponse, subject: str, model_hash: str, receive_weights: WeightReceiver
) -> tuple[Weights, ModelLayout]:
    reader = StreamReader(response, response.length or 0)

    def check_hash() -> None:
        if (actual_hash := reader.compute_hash()) != model_hash:
            raise PeerUnreachableError(f"{subject} has hash {actual_hash}, not {model_hash}")

    try:
        reader.read_layout()
        weights = receive_weights(reader)
    except SchemaError:
        # The transfer may have corrupted the header.
        check_hash()
        raise
    check_hash()
    return weights, reader.layout
