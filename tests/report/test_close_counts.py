"""No two exact counts of a report differ by a small count."""

import itertools

import numpy as np
import pytest

from swarmledger.client.score_histograms import create_score_histograms
from swarmledger.report.content import create_report
from swarmledger.report.page import render_page
from swarmledger.report.pooled import collect_statistics, hide_small_counts
from swarmledger.report.records import PooledStatistic
from swarmledger.report.rows import iterate_rows
from tests.ledger.test_statistics import create_counts, submit_arrays
from tests.report.test_content import RecordedStudy, create_statistic, hide_arrays


@pytest.mark.parametrize(
    ("arrays", "expected"),
    [
        ({"flow": [522, 519, 303]}, {"flow": [520, 520, 300]}),
        ({"flow": [522.0, 519.0, 40.0, 3.0]}, {"flow": [520, 520, None, None]}),
        ({"labels": [522, 300], "adult_cases": 519}, {"labels": [520, 300], "adult_cases": 519}),
        ({"first": [522, 303], "second": [101, 519]}, {"first": [522, 303], "second": [100, 520]}),
        ({"stages": [519, 52, 81], "sexes": [401, 522]}, {"stages": [520, 50, 80], "sexes": [401, 522]}),
        ({"flow": [522, 512, 522], "means": [521.5, 520.5]}, {"flow": [522, 512, 522], "means": [521.5, 520.5]}),
    ],
)
def test_array_with_a_close_cell_is_rounded(arrays, expected):
    assert hide_arrays(**arrays) == expected


@pytest.mark.parametrize("seed", range(100))
def test_exact_cells_have_no_small_difference(seed):
    generator = np.random.default_rng(seed)
    min_count, shapes = int(generator.integers(0, 15)), [(), (2,), (3,), (2, 2), (20,)]
    arrays = {str(shape): generator.integers(0, 400, shape) for shape in shapes}
    tables = [PooledStatistic(name, [], {name: array.tolist()}) for name, array in arrays.items()]
    hide_small_counts(tables, min_count)
    exact_values = []
    for table in tables:
        shown = np.array(table.sums[table.name], float)
        assert not (np.abs(shown - arrays[table.name]) > (min_count / 2 if table.rounded_arrays else 0)).any()
        assert not (shown < min_count).any()
        exact_values += [] if table.rounded_arrays else shown.ravel().tolist()
    assert not any(0 < abs(first - second) < min_count for first, second in itertools.combinations(exact_values, 2))


@pytest.mark.parametrize("counts", [[519, 900], [522, 519, 900]])
def test_curve_shows_no_class_count_that_is_close_to_a_cell(counts):
    labels = np.arange(722) < 522
    curve = create_statistic("curve", create_score_histograms(labels, labels / 2))
    _, (result,) = collect_statistics([curve, create_statistic("flow", {"flow": np.array(counts)})], 10, [])
    assert result.positive_count is None


def test_each_format_labels_a_rounded_array():
    submit_arrays(study := RecordedStudy(), range(3), create_counts(174, 173, 100))
    report = create_report(study.create_reader(), 0, 10, None)
    assert report.statistics[0].rounded_arrays == ["counts"] and "Rounded to multiples of 10" in report.notes[-1]
    assert [(row.field, row.value) for row in iterate_rows(report) if row.section == "rounding"] == [("counts", 10)]
    assert b"counts, rounded to multiples of 10" in (page := render_page(report)) and b">522<" not in page


@pytest.mark.parametrize(
    ("arrays", "expected_changes"),
    [
        ({"size": 1041, "sexes": [525, 516], "ages": [45, 120, 309, 307, 260]}, {}),
        ({"size": 1041, "table": [[263, 262], [260, 256]]}, {}),
        # A stage may be a subset of a sex, and two arrays of nested counts have equal totals too.
        ({"size": 1041, "sexes": [525, 516], "stages": [522, 219, 300]}, {"stages": [520, 220, 300]}),
        (
            {"flow": [522, 519], "by_sex": [[322, 321], [200, 198]]},
            {"flow": [520] * 2, "by_sex": [[320] * 2, [200] * 2]},
        ),
    ],
)
def test_cells_that_add_up_to_a_scalar_count_are_not_compared_with_each_other(arrays, expected_changes):
    assert hide_arrays(**arrays) == arrays | expected_changes
