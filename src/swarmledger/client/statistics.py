"""The requests of pooled statistics."""

import math
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any
from urllib.parse import quote

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from swarmledger.client.http import DEFAULT_TIMEOUT_SECONDS, ApiConnection, HttpStatusError
from swarmledger.client.retry import Backoff
from swarmledger.errors import RequestError, SwarmLedgerError
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.statistics import ArraySpec, ArrayValues, check_layout, check_recorded_name, encode_arrays

_LONG_POLL_SECONDS = 5.0


def create_submission(name: str, arrays: Mapping[str, ArrayLike], members: Iterable[str] | None) -> dict[str, Any]:
    """Return the request's body, after the checks that do not depend on the study."""
    if not isinstance(name, str) or not isinstance(arrays, Mapping) or not all(isinstance(key, str) for key in arrays):
        raise TypeError("name must be a str, and arrays must map str names to arrays")
    if isinstance(members, str):
        raise TypeError(f"members must be a list of member names, got the str {members!r}")
    try:
        check_recorded_name("a statistic's name", name)
        converted = {key: _convert_array(key, arrays[key]) for key in sorted(arrays)}
        layout = tuple(
            ArraySpec(key, "float64" if array.dtype.kind == "f" else "int64", array.shape)
            for key, array in converted.items()
        )
        check_layout(layout)
        values = {
            spec.name: ArrayValues(spec.dtype, converted[spec.name].ravel().tolist(), spec.shape) for spec in layout
        }
        encode_arrays(layout, values, 1)
    except LedgerError as error:
        raise RequestError("invalid_statistics", str(error)) from None
    return {"arrays": msgspec.to_builtins(values), "members": None if members is None else list(members)}


def send_submission(connection: ApiConnection, name: str, body: dict[str, Any], timeout_seconds: float | None) -> None:
    backoff = Backoff(timeout_seconds)
    while True:
        try:
            connection.limit_timeouts(backoff.attempt_timeout_seconds).request_command("PUT", _format_path(name), body)
            return
        except SwarmLedgerError as error:
            backoff.handle_error(error)


def fetch_total(connection: ApiConnection, name: str, timeout_seconds: float | None) -> dict[str, NDArray[Any]]:
    backoff = Backoff(timeout_seconds)
    deadline = math.inf if timeout_seconds is None else time.monotonic() + timeout_seconds
    while True:
        poll_seconds = min(max(deadline - time.monotonic(), 0), _LONG_POLL_SECONDS)
        path = f"{_format_path(name)}?wait={poll_seconds:.3f}"
        try:
            sums = connection.request_json("GET", path, None, poll_seconds + DEFAULT_TIMEOUT_SECONDS)["sums"]
            return {key: np.array(values) for key, values in sums.items()}
        except SwarmLedgerError as error:
            if isinstance(error, HttpStatusError) and error.code == "not_released" and not backoff.is_expired:
                backoff.sleep(error)
            else:
                backoff.handle_error(error)


def _format_path(name: str) -> str:
    return f"/v1/statistics/{quote(name, safe='')}"


def _convert_array(name: str, value: ArrayLike) -> NDArray[Any]:
    """Narrower types widen without loss."""
    try:
        array = np.asarray(value)
    except (TypeError, ValueError, RuntimeError) as error:
        raise LedgerError(f"the array {name!r} cannot be converted to a NumPy array: {error}") from None
    if array.dtype.kind not in "biuf" or array.itemsize > 8 or np.ma.is_masked(value):
        raise LedgerError(
            f"the array {name!r} must have unmasked integers or floats of up to 64 bits, got {array.dtype}"
        )
    _check_labels(name, value)
    return array.astype(np.int64) if array.dtype.kind == "b" else array


def _check_labels(name: str, value: object) -> None:
    """The sites' arrays are added by position, so each label that `np.asarray` drops must equal its position."""
    if isinstance(value, Sequence) and not isinstance(value, memoryview):
        for item in value:
            if not isinstance(item, int | float):
                _check_labels(name, item)
        return
    # pandas has `axes`, xarray has `indexes`, and the tables of Arrow and Polars have a schema with `names`.
    axes = [*getattr(value, "axes", ()), *getattr(value, "indexes", {}).values()]
    has_named_columns = hasattr(getattr(value, "schema", None), "names")
    if has_named_columns or any(list(map(str, axis)) != list(map(str, range(len(axis)))) for axis in axes):
        raise LedgerError(
            f"the array {name!r} has a {type(value).__name__} with labels, but the sites' arrays are added by "
            "position; select the same labels in the same order at every site and pass a NumPy array, as in "
            "counts.reindex(LABELS, fill_value=0).to_numpy() or table[COLUMNS].sum().to_numpy()"
        )
