"""A site's update: the canonical safetensors file as views of the caller's arrays, and its query parameters.

Contiguous little-endian arrays are never copied. The schema and the parameters are checked on construction; the peer
checks the values, and `check_values` applies the same rules for a dry run.
"""

import functools
import hashlib
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any, NamedTuple, SupportsFloat, SupportsIndex
from urllib.parse import urlencode

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from swarmledger.channels import QUERY_CHECKSUM_HEADER, UPDATE_HASH_HEADER, UPDATE_LENGTH_HEADER, compute_query_checksum
from swarmledger.client.http import ApiConnection
from swarmledger.client.model import TRANSFER_TIMEOUT_SECONDS, Model
from swarmledger.code_hash import get_declared_code_hash
from swarmledger.errors import RequestError
from swarmledger.ledger.commands.privacy_records import PrivacyDeclaration
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import check_sample_count, check_update_fields
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.reorder import ChunkSplitter
from swarmledger.merge.schema import HEADER_PREFIX_BYTES, NUMPY_DTYPES, SchemaError, TensorSpec, describe_tensor
from swarmledger.merge.untrained import declare_untrained_tensors
from swarmledger.merge.validation import check_chunk

_DTYPE_NAMES = {dtype: name for name, dtype in NUMPY_DTYPES.items()}

Metrics = Mapping[str, SupportsFloat]


class InvalidUpdateError(RequestError):
    """An update that the peer would refuse as `invalid_update`, detected before sending it."""

    def __init__(self, message: str) -> None:
        super().__init__("invalid_update", message)


class LazyWeights(NamedTuple):
    """Arrays that need not be in memory together. `read_bytes` yields those of its names in order, at each call."""

    types: Mapping[str, tuple[np.dtype[Any], tuple[int, ...]]]
    read_bytes: Callable[[list[str]], Iterator[memoryview]]

    def list_specs(self) -> list[TensorSpec]:
        types = self.types.items()
        return [TensorSpec(name, _DTYPE_NAMES.get(dtype) or dtype.name, shape) for name, (dtype, shape) in types]

    def iterate_parts(self, layout: ModelLayout) -> Iterator[memoryview]:
        """Yield the tensors' bytes, in the order of the canonical file."""
        return self.read_bytes([spec.name for spec in layout.tensors])


class Update:
    def __init__(
        self,
        base_model: Model,
        weights: Mapping[str, ArrayLike] | LazyWeights,
        sample_count: SupportsIndex,
        step_count: SupportsIndex | None = None,
        metrics: Metrics | None = None,
        base_model_metrics: Metrics | None = None,
        evaluation_sample_count: SupportsIndex | None = None,
        untrained_tensors: Iterable[str] = (),
        privacy: PrivacyDeclaration | None = None,
    ) -> None:
        self.round = base_model.round + 1
        self._layout = base_model.layout
        self._sample_count = convert_count("sample_count", sample_count)
        steps = None if step_count is None else convert_count("step_count", step_count)
        tables = {
            name: convert_metrics(name, table)
            for name, table in (("metrics", metrics), ("base_model_metrics", base_model_metrics))
            if table is not None
        }
        self._query: dict[str, object] = {"base_model_hash": base_model.model_hash, "sample_count": self._sample_count}
        self._query |= {} if steps is None else {"step_count": steps}
        if evaluation_sample_count is not None:
            count = convert_sample_count("evaluation_sample_count", evaluation_sample_count)
            self._query["evaluation_sample_count"] = count
        self._query |= {name: msgspec.json.encode(table) for name, table in tables.items()}
        self._query |= {} if privacy is None else {"privacy": msgspec.json.encode(privacy)}
        with _convert_validation_errors():
            check_update_fields(self._sample_count, steps, **tables)
            self._weights = weights if isinstance(weights, LazyWeights) else _convert_weights(weights)
            if set(specs := self._weights.list_specs()) != set(self._layout.tensors):
                self._layout.map_header(ModelLayout(specs).header[HEADER_PREFIX_BYTES:])
            if isinstance(untrained_tensors, str) or not isinstance(untrained_tensors, Iterable):
                raise SchemaError(f"untrained_tensors must be a collection of names, got {untrained_tensors!r}")
            self._header = declare_untrained_tensors(self._layout, list(untrained_tensors))

    def upload(self, connection: ApiConnection, preprocessing_fingerprint: str | None = None) -> str:
        """Make one attempt, and return the update hash."""
        query = dict(self._query)
        if preprocessing_fingerprint is not None:
            query["preprocessing_fingerprint"] = preprocessing_fingerprint
        if code_hash := get_declared_code_hash():
            query["code_hash"] = code_hash
        path = f"/v1/rounds/{self.round}/update?{urlencode(query)}"
        headers = {QUERY_CHECKSUM_HEADER: compute_query_checksum(query.items())}
        file_size, parts = str(len(self._header) + self._layout.data_size), self._iterate_parts()
        with connection.use_channel() as channel:
            if channel is None:
                headers |= {"Content-Type": "application/octet-stream", "Content-Length": file_size}
                # A channel has a checksum for each block instead.
                headers[UPDATE_HASH_HEADER] = self.compute_hash()
                request = connection.open_response("PUT", path, headers, parts, TRANSFER_TIMEOUT_SECONDS)
            else:
                headers |= {**channel.headers, UPDATE_LENGTH_HEADER: file_size, "Content-Length": "0"}
                timeout_seconds = min(TRANSFER_TIMEOUT_SECONDS, connection.max_timeout_seconds)
                send_update = functools.partial(channel.send_update, parts, timeout_seconds)
                request = connection.open_response("PUT", path, headers, (), TRANSFER_TIMEOUT_SECONDS, send_update)
            with request as response:
                return str(connection.read_json(response)["update_hash"])

    def compute_hash(self) -> str:
        """Return the update hash of the arrays' current content."""
        digest = hashlib.sha256()
        for part in self._iterate_parts():
            digest.update(part)
        return digest.hexdigest()

    def check_values(self) -> None:
        layout = self._layout
        splitter = ChunkSplitter(layout, [(0, layout.data_size)])
        with _convert_validation_errors():
            for part in self._weights.iterate_parts(layout):
                for offset in range(0, len(part), layout.chunk_size):
                    for index, chunk in splitter.feed(part[offset : offset + layout.chunk_size]):
                        check_chunk(layout, index, chunk, self._sample_count)

    def _iterate_parts(self) -> Iterator[memoryview]:
        return itertools.chain([memoryview(self._header)], self._weights.iterate_parts(self._layout))


def encode_weights(weights: Mapping[str, ArrayLike]) -> tuple[ModelLayout, list[memoryview]]:
    """Return the layout and the canonical file in parts: the header, then each tensor."""
    lazy_weights = _convert_weights(weights)
    layout = ModelLayout(lazy_weights.list_specs())
    return layout, [memoryview(layout.header), *lazy_weights.iterate_parts(layout)]


def _convert_weights(weights: Mapping[str, ArrayLike]) -> LazyWeights:
    if not isinstance(weights, Mapping):
        raise SchemaError(f"weights must be a mapping from tensor names to arrays, got {type(weights).__name__}")
    arrays = {name: _convert_array(name, value) for name, value in weights.items()}
    types = {name: (array.dtype, array.shape) for name, array in arrays.items()}
    return LazyWeights(types, functools.partial(_read_arrays, arrays))


def _read_arrays(arrays: Mapping[str, NDArray[Any]], names: list[str]) -> Iterator[memoryview]:
    return (arrays[name].reshape(-1).view(np.uint8).data for name in names)


def create_evaluation(metrics: Metrics, sample_count: SupportsIndex | None) -> dict[str, Any]:
    """Return the body of an evaluation report, or raise InvalidUpdateError if it exceeds the ledger's limits."""
    count = None if sample_count is None else convert_count("sample_count", sample_count)
    numbers = convert_metrics("metrics", metrics)
    with _convert_validation_errors():
        check_update_fields(count, None, metrics=numbers)
    return {"sample_count": count, "metrics": numbers}


def convert_sample_count(name: str, value: SupportsIndex) -> int:
    count = convert_count(name, value)
    with _convert_validation_errors():
        check_sample_count(name, count)
    return count


def convert_count(name: str, value: SupportsIndex) -> int:
    try:
        return operator.index(value)
    except TypeError:
        raise InvalidUpdateError(f"{name} must be an integer, got {value!r}") from None


def _convert_array(name: str, value: ArrayLike) -> NDArray[Any]:
    if not isinstance(name, str):
        raise SchemaError(f"tensor names must be strings, got {name!r}")
    try:
        array = np.asarray(value)
    except (TypeError, ValueError, RuntimeError) as error:
        raise SchemaError(f"{describe_tensor(name)} cannot be converted to a NumPy array: {error}") from error
    dtype = array.dtype.newbyteorder("<") if array.dtype.byteorder == ">" else array.dtype
    return np.asarray(array, dtype, order="C")


def convert_metrics(name: str, metrics: Metrics) -> dict[str, float]:
    """Convert NumPy and PyTorch scalars to floats."""
    if not isinstance(metrics, Mapping) or not all(isinstance(key, str) for key in metrics):
        raise InvalidUpdateError(f"{name} must be a mapping from strings to numbers")
    numbers = {}
    for key, value in metrics.items():
        try:
            numbers[str(key)] = value.__float__()
        except (AttributeError, TypeError, ValueError, RuntimeError, OverflowError):
            raise InvalidUpdateError(f"{name}[{key!r}] must be a number, got {value!r}") from None
    return numbers


@contextmanager
def _convert_validation_errors() -> Iterator[None]:
    try:
        yield
    except (SchemaError, LedgerError) as error:
        raise InvalidUpdateError(str(error)) from error
