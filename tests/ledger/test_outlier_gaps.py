"""Two faulty updates that the outlier rule excludes from ledger format 4 on."""

import dataclasses
import math

import pytest
from msgspec.structs import replace

from swarmledger.api.warnings.training import check_divergences
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import ExclusionReason
from tests.ledger.builders import Study

VOXEL_COUNT = 100 * 256**3
TRAINED = {"distance": 1.0, "matrix_distance": 2**-10, "sample_count": 100}
DIVERGED = TRAINED | {"distance": 2.0, "matrix_distance": 1000 * 2**-10}
STATISTICS_ONLY = TRAINED | {"matrix_distance": 0.0}
UNCHANGED = STATISTICS_ONLY | {"distance": 0.0}
DOMINANT_UNCHANGED = UNCHANGED | {"sample_count": VOXEL_COUNT}


def create_updates(study, headers):
    return [study.create_update(index, **fields) for index, fields in enumerate(headers)]


def list_warned_sites(study):
    return [name for alert in check_divergences(study.history) for name in alert.subjects]


@pytest.mark.parametrize(
    ("merged", "outliers"),
    [
        ([TRAINED] * 6, [DIVERGED]),
        ([TRAINED] * 3 + [STATISTICS_ONLY] * 4, [DIVERGED]),
        ([TRAINED] * 3, [DIVERGED | {"matrix_distance": math.inf}]),
        ([TRAINED] * 4, [DOMINANT_UNCHANGED]),
        ([TRAINED] * 3, [DOMINANT_UNCHANGED] * 4),
        ([TRAINED] * 3, [DOMINANT_UNCHANGED, TRAINED | {"sample_count": VOXEL_COUNT}]),
    ],
)
def test_outliers_are_excluded_and_reported_while_the_other_updates_merge(merged, outliers):
    study = Study(len(merged + outliers), min_updates=3)
    updates = create_updates(study, merged + outliers)
    indices = range(len(merged), len(updates))
    with pytest.raises(LedgerError, match="exactly the outliers"):
        study.commit_entry(study.create_entry(updates))
    excluded = tuple((index, ExclusionReason.OUTLIER) for index in indices)
    entry = study.create_entry(updates[: len(merged)])
    study.commit_entry(replace(entry, excluded=excluded, excluded_updates=tuple(updates[len(merged) :])))
    assert list_warned_sites(study) == [f"site-{index}" for index in indices]


@pytest.mark.parametrize(
    "headers",
    [
        [TRAINED] * 3 + [DIVERGED | {"matrix_distance": 999 * 2**-10}],
        [TRAINED] * 3 + [STATISTICS_ONLY] * 4,
        [TRAINED, DIVERGED, STATISTICS_ONLY],
        [TRAINED | {"sample_count": VOXEL_COUNT}] * 3 + [UNCHANGED] * 4,
    ],
)
def test_update_below_the_ratio_or_without_a_reference_is_no_outlier(headers):
    study = Study(len(headers))
    assert not study.state.find_outliers(create_updates(study, headers))


def test_unchanged_update_below_max_sample_count_ratio_is_merged_and_reported():
    study = Study(4)
    updates = create_updates(study, [TRAINED] * 3 + [UNCHANGED | {"sample_count": 999_999}])
    study.commit_entry(study.create_entry(updates))
    assert list_warned_sites(study) == ["site-3"]


@pytest.mark.parametrize(
    ("format_version", "settings"),
    [(1, {}), (2, {}), (3, {}), (4, {"max_distance_ratio": 0, "max_sample_count_ratio": 0})],
)
def test_earlier_formats_and_ratios_of_zero_exclude_neither_update(format_version, settings):
    study = Study(5, **settings)
    updates = create_updates(study, [TRAINED] * 3 + [DIVERGED, DOMINANT_UNCHANGED])
    assert not dataclasses.replace(study.state, format_version=format_version).find_outliers(updates)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the outlier rule compares only with the median")
def test_update_just_below_the_ratio_leaves_enough_contributors():
    study = Study(7, min_updates=5)
    headers = [TRAINED] * 3 + [TRAINED | {"matrix_distance": 2**-9}] * 3 + [DIVERGED]
    updates = create_updates(study, headers)
    outliers = study.state.find_outliers(updates)
    assert study.state.contribution_rule.select_updates(item for item in updates if item.signer not in outliers).updates
