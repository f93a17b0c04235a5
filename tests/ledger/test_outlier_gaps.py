"""Faulty updates that the outlier rule excludes from ledger format 4 on."""

import dataclasses
import math
import random

import pytest
from msgspec.structs import replace

from harness.outlier_rules import SumLimits, UpdateChange, list_blocking_members, list_dominant_members
from swarmledger.api.warnings.training import check_divergences
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.outliers import find_blocking_sites, find_dominant_changes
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


def create_matrix_updates(study, changes):
    return create_updates(study, [TRAINED | {"matrix_distance": float(change)} for change in changes])


@pytest.mark.parametrize(
    ("changes", "settings", "outlier_count"),
    [
        ([1, 1, 1, 2, 2, 2, 1000], {"min_updates": 5}, 1),
        ([1, 1, 1, 2, 2, 1000, 1999], {"min_updates": 5}, 2),
        ([1, 1, 1, 2, 2, 999, 1999], {"min_updates": 5}, 1),
        ([1, 1, 1, 2, 2, 2, 1000], {"min_updates": 5, "secure_aggregation": True}, 1),
    ],
)
def test_updates_below_the_ratio_are_outliers_if_they_leave_too_few_contributors(changes, settings, outlier_count):
    study = Study(len(changes), **settings)
    updates = create_matrix_updates(study, changes)
    merged, outliers = updates[:-outlier_count], updates[-outlier_count:]
    assert study.state.find_outliers(updates) == {update.signer for update in outliers}
    assert study.state.contribution_rule.select_updates(merged).updates == merged
    assert not dataclasses.replace(study.state, format_version=3).find_outliers(updates)


def test_update_that_leaves_too_few_contributors_is_excluded_and_reported():
    study = Study(7, min_updates=5)
    updates = create_matrix_updates(study, [1, 1, 1, 2, 2, 2, 1000])
    entry = study.create_entry(updates[:6])
    study.commit_entry(replace(entry, excluded=((6, ExclusionReason.OUTLIER),), excluded_updates=(updates[6],)))
    assert list_warned_sites(study) == ["site-6"]


@pytest.mark.parametrize(
    ("changes", "settings"),
    [
        ([1, 1, 1, 2, 2, 2, 1000], {"min_updates": 4}),
        ([1, 1, 1, 2, 2, 2, 1000], {"min_updates": 7}),
        ([1, 1, 1, 2, 2, 2, 1000], {"min_updates": 5, "merge": "clipped_mean", "clip_distance": 10}),
        ([1, 1, 900, 900, 900, 900, 1000], {"min_updates": 6}),
    ],
)
def test_largest_update_stays_if_the_merge_is_possible_with_it_or_it_is_not_the_cause(changes, settings):
    study = Study(len(changes), **settings)
    assert not study.state.find_outliers(create_matrix_updates(study, changes))


@pytest.mark.parametrize("secure_aggregation", [False, True])
@pytest.mark.parametrize("field", ["distance", "matrix_distance"])
def test_blocking_sites_match_the_reference_and_never_shrink_a_merge(secure_aggregation, field):
    generator, blocked_count = random.Random(0), 0
    for min_updates, max_group_size in [(3, 64), (7, 64), (10, 64), (3, 11), (5, 11), (10, 11)]:
        study = Study(12, min_updates=min_updates, max_group_size=max_group_size, secure_aggregation=secure_aggregation)
        rule, header = study.state.contribution_rule, study.create_update(0)
        limits = SumLimits(1000, math.inf, min_updates, rule.min_group_updates if secure_aggregation else None)
        for _ in range(300):
            sizes = generator.choices([0, 0.01, 0.5, 1, 2, 40, 600, 999], [1, 1, 8, 6, 4, 1, 1, 1], k=12)
            updates = [
                replace(header, signer=key, **{"distance": size, field: size})
                for key, size in zip(study.keys, sizes, strict=True)
            ]
            changes = [
                UpdateChange(name, rule.members.get_group_index(item.signer), item.distance, item.matrix_distance)
                for item in updates
                for name in [item.signer.hex()]
            ]
            keys = find_blocking_sites(updates, rule)
            assert {key.hex() for key in keys} == list_blocking_members(changes, limits)
            merged = rule.select_updates(update for update in updates if update.signer not in keys).updates
            assert set(map(id, rule.select_updates(updates).updates)) <= set(map(id, merged))
            blocked_count += bool(keys and merged)
    assert blocked_count > 100


@pytest.mark.parametrize(
    ("changes", "sample_counts", "settings", "outlier_count"),
    [
        ([1, 1, 1, 1, 400], [100] * 5, {}, 1),
        ([1, 1, 1, 1, 161], [100] * 5, {}, 1),
        ([1, 1, 1, 1, 159], [100] * 5, {}, 0),
        ([1, 1, 1, 1, 170, 9000], [100] * 6, {"max_distance_ratio": 10_000}, 2),
        ([1, 1, 1, 1, 400], [100, 100, 100, 100, 10], {}, 0),
        ([1, 1, 1, 1, 100], [100, 100, 100, 100, 10_000], {}, 0),
        ([1, 1, 400], [100] * 3, {}, 0),
        ([1, 1, 1, 1, 400], [100] * 5, {"min_updates": 5}, 0),
        ([1, 1, 1, 1, 400], [100] * 5, {"max_distance_ratio": 0}, 0),
        ([1, 1, 1, 1, 400], [100] * 5, {"max_distance_ratio": 10**6}, 1),
        ([1, 1, 1, 1, 159], [100] * 5, {"max_distance_ratio": 10**6}, 0),
        ([1, 1, 1, 1, 51], [100, 100, 100, 100, 500], {}, 1),
        ([1, 1, 1, 1, 49], [100, 100, 100, 100, 500], {}, 0),
        ([1, 1, 1, 1, 1, 840, 840], [100] * 7, {}, 2),
        ([1, 1, 1, 1, 1, 830, 830], [100] * 7, {}, 0),
        ([1, 1, 1, 1, 1, 840, 840], [100] * 7, {"min_updates": 6}, 0),
        ([1, 1, 1, 1, 400], [100] * 5, {"merge": "clipped_mean", "clip_distance": 10}, 0),
        ([1, 1, 1, 1, 400], [100] * 5, {"secure_aggregation": False}, 0),
    ],
)
def test_change_that_dominates_a_masked_sum_is_an_outlier(changes, sample_counts, settings, outlier_count):
    study = Study(len(changes), **{"secure_aggregation": True} | settings)
    headers = [
        {"distance": float(change), "matrix_distance": float(change), "sample_count": sample_count}
        for change, sample_count in zip(changes, sample_counts, strict=True)
    ]
    updates = create_updates(study, headers)
    assert study.state.find_outliers(updates) == {item.signer for item in updates[len(updates) - outlier_count :]}
    assert not dataclasses.replace(study.state, format_version=3).find_outliers(updates)


@pytest.mark.parametrize("clip_distance", [None, 700.0])
def test_dominant_changes_match_the_reference_and_leave_the_other_updates_mergeable(clip_distance):
    generator, dominated_count = random.Random(0), 0
    clipping = {"merge": "clipped_mean", "clip_distance": clip_distance} if clip_distance else {}
    for min_updates, max_group_size in [(3, 64), (10, 64), (3, 11), (5, 11), (10, 11)]:
        study = Study(12, min_updates=min_updates, max_group_size=max_group_size, secure_aggregation=True, **clipping)
        rule, header = study.state.contribution_rule, study.create_update(0)
        limits = SumLimits(1000, clip_distance or math.inf, min_updates, rule.min_group_updates)
        for _ in range(300):
            sizes = generator.choices([0, 0.5, 1, 2, 40, 600, 999], [2, 8, 6, 4, 1, 1, 1], k=12)
            counts = generator.choices([1, 100, 300], [1, 8, 1], k=12)
            updates = [
                replace(header, signer=key, distance=size + 1, matrix_distance=size, sample_count=count)
                for key, size, count in zip(study.keys, sizes, counts, strict=True)
            ]
            changes = [
                UpdateChange(key.hex(), rule.members.get_group_index(key), size + 1, size, count)
                for key, size, count in zip(study.keys, sizes, counts, strict=True)
            ]
            keys = find_dominant_changes(updates, rule)
            assert {key.hex() for key in keys} == list_dominant_members(changes, limits)
            merged = rule.select_updates(update for update in updates if update.signer not in keys).updates
            assert {item.signer for item in rule.select_updates(updates).updates} - keys <= {i.signer for i in merged}
            dominated_count += bool(keys)
    assert dominated_count > 50


def test_divergent_update_is_not_reported_as_merged_if_the_model_is_unchanged():
    study = Study(3)
    entry = study.create_entry(create_updates(study, [TRAINED, TRAINED, TRAINED | {"distance": 400.0}]))
    study.commit_entry(replace(entry, model_hash=study.state.model_hash))
    (alert,) = check_divergences(study.history)
    assert "not merged" in alert.message and "revert" not in alert.message
