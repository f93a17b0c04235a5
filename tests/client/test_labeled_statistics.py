"""Statistics are added by position, so values with other labels are refused. pandas is no dependency."""

from types import SimpleNamespace

import numpy as np
import pytest

from swarmledger.client.statistics import create_submission
from swarmledger.errors import RequestError


class LabeledArray(SimpleNamespace):
    def __array__(self, dtype=None, copy=None):
        return np.array([90, 10])


@pytest.mark.parametrize(
    "attributes",
    [
        {"axes": [["benign", "malignant"]]},
        {"axes": [[1, 0]]},
        {"axes": [[0, 2]]},
        {"axes": [range(2), ["age"]]},
        {"indexes": {"label": ["benign", "malignant"]}},
        {"schema": SimpleNamespace(names=["age", "weight"])},
    ],
)
@pytest.mark.parametrize("wrap_value", [lambda value: value, lambda value: [value, value], lambda value: ([value],)])
def test_labeled_values_are_refused_at_any_depth(attributes, wrap_value):
    with pytest.raises(RequestError, match=r"'labels' has a LabeledArray with labels.*reindex"):
        create_submission("cohort", {"labels": wrap_value(LabeledArray(**attributes))}, None)


@pytest.mark.parametrize("value", [LabeledArray(axes=[range(2)]), np.array([90, 10]), [np.int8(90), 10]])
def test_values_whose_labels_are_their_positions_are_accepted(value):
    expected = create_submission("cohort", {"labels": [90, 10]}, None)
    assert create_submission("cohort", {"labels": value}, None) == expected
