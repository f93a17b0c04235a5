import dataclasses

import pytest
from msgspec.structs import replace

from swarmledger.api.warnings.training import check_divergences
from swarmledger.ledger.contributions import describe_earlier_sums
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import ExclusionReason, MaskedList
from swarmledger.ledger.governance import RemoveMember
from swarmledger.masking.earlier_sums import may_have_earlier_sums
from tests.ledger.builders import Study

# The distance over all floats, and over the matrices alone.
TRAINED, UNCHANGED, STATISTICS_ONLY, NEGLIGIBLE = (1.0, 0.5), (0.0, 0.0), (9.0, 0.0), (1e-4, 1e-4)


def create_updates(study, distances, site_indices=None):
    updates = [
        study.create_update(index, distance=distance, matrix_distance=matrix_distance)
        for index, (distance, matrix_distance) in zip(site_indices or range(len(distances)), distances, strict=True)
    ]
    return sorted(updates, key=lambda update: study.state.members.get_merge_position(update.signer))


def repeat_updates(study, earlier, earlier_members, weight_ratios):
    """`weight_ratios` has the sites of the new list, with None for those that have trained other values."""
    updates = []
    for index, weight_ratio in weight_ratios.items():
        key = study.keys[index]
        is_listed = key in {update.signer for update in earlier}
        sums = describe_earlier_sums(key, earlier, earlier_members, study.state.settings, weight_ratio)
        updates.append(
            study.create_update(index, distance=1.0, matrix_distance=0.5, earlier_sums=tuple(sums) if is_listed else ())
        )
    return updates


@pytest.mark.parametrize("is_secure", [False, True])
@pytest.mark.parametrize(
    ("distances", "expected_count"),
    [
        ([TRAINED] * 4, None),
        ([TRAINED] * 4 + [UNCHANGED, STATISTICS_ONLY], None),
        ([UNCHANGED] * 4, None),
        ([STATISTICS_ONLY] * 4, None),
        ([UNCHANGED] * 3, 3),
        ([TRAINED] * 3 + [UNCHANGED] * 3, 3),
        ([TRAINED] + [STATISTICS_ONLY] * 5, 1),
        ([TRAINED] * 3 + [NEGLIGIBLE] * 2, 3),
        ([STATISTICS_ONLY] + [UNCHANGED] * 5, 1),
    ],
)
def test_only_updates_that_change_the_weights_count(distances, expected_count, is_secure):
    study = Study(6, min_updates=4, secure_aggregation=is_secure)
    updates = create_updates(study, distances)
    selection = study.state.contribution_rule.select_updates(updates)
    if expected_count is None:
        assert selection == (updates, [])
    else:
        (shortfall,) = selection.shortfalls
        assert (selection.updates, shortfall.contributor_count, shortfall.required_count) == ([], expected_count, 4)
        assert selection.get_reason(study.keys[0]) == ExclusionReason.TOO_FEW_UPDATES


@pytest.mark.parametrize("settings", [{"max_distance_ratio": 0}, {"merge": "clipped_mean", "clip_distance": 0.01}])
def test_small_change_counts_without_a_ratio_or_beside_clipped_updates(settings):
    study = Study(3, min_updates=3, **settings)
    updates = create_updates(study, [TRAINED, TRAINED, NEGLIGIBLE])
    assert study.state.contribution_rule.select_updates(updates).updates == updates


@pytest.mark.parametrize(
    ("member_count", "settings", "expected_count"),
    [
        (3, {}, 3),
        (9, {"min_updates": 5}, 5),
        (9, {"min_updates": 9}, 6),
        (12, {"min_updates": 9, "max_group_size": 8}, 3),
    ],
)
def test_group_needs_min_updates_up_to_the_colluders_that_masks_withstand(member_count, settings, expected_count):
    study = Study(member_count, secure_aggregation=True, **settings)
    assert study.state.contribution_rule.min_group_updates == expected_count


def test_group_with_too_few_contributors_is_left_out():
    study = Study(12, secure_aggregation=True, max_group_size=8)
    updates = create_updates(study, [TRAINED] * 5 + [STATISTICS_ONLY], [0, 4, 8, 1, 5, 9])
    selection = study.state.contribution_rule.select_updates(updates)
    assert selection.updates == updates[:3]
    assert [(item.group_index, item.contributor_count) for item in selection.shortfalls] == [(1, 2)]


@pytest.mark.parametrize(
    ("earlier_count", "weight_ratios", "expected_count"),
    [
        (7, [1] * 7, None),
        (7, [2] * 7, None),
        (7, [None] * 6, None),
        (7, [1] + [None] * 5, None),
        (7, [2, 3, 4, 6, 8, 2], None),
        (9, [1] * 6, 3),
        (7, [1] * 6, 1),
        (7, [2] * 6, 1),
        (6, [1] * 7, 1),
        (7, [1] * 6 + [1.1], 0),
        (7, [1] * 6 + [2], 1),
        (7, [1] * 3 + [None] * 4, 4),
    ],
)
def test_difference_of_two_sums_has_no_site_or_min_updates(earlier_count, weight_ratios, expected_count):
    study = Study(9, secure_aggregation=True, min_updates=5)
    earlier = create_updates(study, [TRAINED] * earlier_count)
    updates = repeat_updates(study, earlier, study.state.members, dict(enumerate(weight_ratios)))
    selection = study.state.contribution_rule.select_updates(updates)
    expected = [] if expected_count is None else [(ExclusionReason.REPEATED_UPDATE, expected_count)]
    assert [(item.reason, item.contributor_count) for item in selection.shortfalls] == expected
    assert selection.updates == ([] if expected else updates)


def test_site_that_did_not_contribute_hides_nothing_in_a_difference():
    study = Study(9, secure_aggregation=True)
    earlier = create_updates(study, [TRAINED] * 4 + [STATISTICS_ONLY] * 2)
    updates = repeat_updates(study, earlier, study.state.members, dict.fromkeys(range(3), 1))
    assert study.state.contribution_rule.select_updates(updates).shortfalls[0].contributor_count == 1


def test_difference_of_two_models_is_checked_after_the_groups_are_rearranged():
    study = Study(12, secure_aggregation=True, max_group_size=11)
    earlier, earlier_members = create_updates(study, [TRAINED] * 12), study.state.members
    study.commit_change(RemoveMember("site-0", study.keys[0]))
    assert (earlier_members.group_count, study.state.members.group_count) == (4, 1)
    updates = repeat_updates(study, earlier, earlier_members, dict.fromkeys(range(1, 12), 1))
    (shortfall,) = study.state.contribution_rule.select_updates(updates).shortfalls
    assert (shortfall.reason, shortfall.contributor_count) == (ExclusionReason.REPEATED_UPDATE, 1)


def test_site_searches_for_earlier_sums_after_a_merge_of_repeated_updates():
    study = Study(3, secure_aggregation=True)
    earlier = create_updates(study, [TRAINED] * 3)
    repeated = repeat_updates(study, earlier, study.state.members, dict.fromkeys(range(3), 1))
    header = study.create_update(0, round=2, distance=1.0)
    for updates, is_expected in ((earlier, False), (repeated, True)):
        masked_list = MaskedList(tuple(updates), (), b"", b"", ())
        state = dataclasses.replace(study.state, round=1, model_hash=bytes(32), previous_masked_list=masked_list)
        assert may_have_earlier_sums(state, header) == is_expected


@pytest.mark.parametrize(
    ("sample_counts", "expected_outliers", "expected_warned"),
    [
        ([300, 450, 280, 520, 400 * 512 * 512], [4], [4]),
        ([300, 450, 280, 10**8, 10**9], [3, 4], [3, 4]),
        ([300, 450, 400 * 512], [], [2]),
        ([400, 10**9], [], [1]),
        ([1, 10**4, 10**4, 10**4, 10**4], [], []),
        ([10, 10, 940], [], []),
        ([5, 50, 500, 5000, 50_000], [], []),
        ([50] * 11 + [9000], [], []),
    ],
)
def test_dominant_sample_count_is_excluded_or_reported_from_the_first_round(
    sample_counts, expected_outliers, expected_warned
):
    study = Study(len(sample_counts))
    updates = [study.create_update(i, distance=1.0, sample_count=count) for i, count in enumerate(sample_counts)]
    if expected_outliers:
        with pytest.raises(LedgerError, match="exactly the outliers"):
            study.commit_entry(study.create_entry(updates))
    entry = replace(
        study.create_entry([update for index, update in enumerate(updates) if index not in expected_outliers]),
        excluded=tuple((index, ExclusionReason.OUTLIER) for index in expected_outliers),
        excluded_updates=tuple(updates[index] for index in expected_outliers),
    )
    study.commit_entry(entry)
    subjects = [name for alert in check_divergences(study.history) for name in alert.subjects]
    assert subjects == [f"site-{index}" for index in expected_warned]


def test_sample_count_ratio_of_zero_turns_the_rule_off():
    study = Study(3, max_sample_count_ratio=0)
    counts = [1, 1, 10**9]
    study.commit_entry(
        study.create_entry([study.create_update(i, distance=1.0, sample_count=counts[i]) for i in range(3)])
    )
    assert not list(check_divergences(study.history))
