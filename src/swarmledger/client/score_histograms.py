"""The histograms of a binary classifier's scores, from whose totals `report` computes a ROC curve.

All sites need the same bins before they have seen each other's scores. Equal bins of the probability would put most
scores of a confident model into the two outer bins. So the bins are equal in asinh(logit / 0.1): each covers a constant
share of its logit. journal/study-report.md has the errors of the alternatives.
"""

import operator
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from swarmledger.ledger.statistics import get_histogram_names

DEFAULT_BIN_COUNT = 1000

_MAX_BIN_COUNT = 32768
_LOGIT_SCALE = 0.1
# The smallest float32 probability has the logit -103.
_MAX_LOGIT = 110.0


def create_score_histograms(
    labels: ArrayLike,
    scores: ArrayLike,
    *,
    from_logits: bool = False,
    bin_count: int = DEFAULT_BIN_COUNT,
    sample_set: str | None = None,
) -> dict[str, NDArray[Any]]:
    """Return the number of positive and of negative samples in each bin, the lowest scores first."""
    if not 2 <= operator.index(bin_count) <= _MAX_BIN_COUNT:
        raise ValueError(f"bin_count must be from 2 to {_MAX_BIN_COUNT}, got {bin_count}")
    if sample_set is not None and not (isinstance(sample_set, str) and sample_set):
        raise ValueError(f"sample_set must be a non-empty str or None, got {sample_set!r}")
    label_values, logits = _convert_vector("labels", labels), _convert_vector("scores", scores)
    if len(label_values) != len(logits):
        raise ValueError(f"labels has {len(label_values)} values, but scores has {len(logits)}")
    _check_values("labels must be 0 or 1", label_values, (label_values == 0) | (label_values == 1))
    _check_values("scores must not be NaN", logits, ~np.isnan(logits))
    if not from_logits:
        _check_values("scores must be from 0 to 1 unless from_logits=True", logits, (logits >= 0) & (logits <= 1))
        with np.errstate(divide="ignore"):
            logits = np.log(logits / (1 - logits))
    positions = np.arange(2 - bin_count, bin_count, 2) / bin_count
    edges = _LOGIT_SCALE * np.sinh(positions * np.arcsinh(_MAX_LOGIT / _LOGIT_SCALE))
    indices = np.searchsorted(edges, logits, "right")
    return {
        name: np.bincount(indices[label_values == label], minlength=bin_count)
        for label, name in enumerate(get_histogram_names(sample_set))
    }


def _convert_vector(name: str, values: ArrayLike) -> NDArray[np.float64]:
    try:
        array = np.asarray(values)
        if array.dtype.kind in "cUS" or np.ma.is_masked(values):
            raise TypeError(f"expected unmasked real numbers, got {array.dtype}")
        array = array.astype(np.float64)
    except (TypeError, ValueError, RuntimeError) as error:
        raise TypeError(f"{name} cannot be converted to a NumPy array of numbers: {error}") from None
    if array.shape[1:] not in ((), (1,)):
        raise ValueError(
            f"{name} must have one value per sample, got the shape {list(array.shape)}; select the positive class's "
            "column, or flatten the array if each element is a sample"
        )
    return array.ravel()


def _check_values(requirement: str, values: NDArray[np.float64], is_valid: NDArray[np.bool_]) -> None:
    if not is_valid.all():
        index = int(is_valid.argmin())
        raise ValueError(f"{requirement}, got {values[index]} at index {index}")
