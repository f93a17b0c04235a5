"""Which updates an entry may merge, and when it may have an earlier model."""

import math

import pytest
from msgspec.structs import replace

from swarmledger.api.warnings.training import check_divergences, check_step_counts
from swarmledger.ledger.encoding import LedgerError, encode_value
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.governance import AddMember, Revert, SetSettings
from swarmledger.ledger.outliers import find_outliers
from tests.ledger.builders import Study, hash_text


def create_updates(study, field, values):
    return [study.create_update(index, **{field: value}) for index, value in enumerate(values)]


def commit_updates(study, field, values):
    study.commit_entry(study.create_entry(create_updates(study, field, values)))


@pytest.mark.parametrize(
    ("distances", "previous_median", "expected_indices"),
    [
        ([1.0, 2.0, 1999.0], 0, []),
        ([1.0, 2.0, 2000.0], 0, [2]),
        ([1.0, 1.0, 1e30, 1e30], 0, [2, 3]),
        ([1.0, math.inf, math.nan, 1.0], 0, [1, 2]),
        ([1.0, math.inf, math.inf], 0, [1, 2]),
        ([1e6, 1e6, 2e6], 1, []),
        ([0.0, 0.0, 5.0], 0, []),
        ([0.0, 0.0, 1e30], 1, [2]),
        ([1.0, 1e30], 0, []),
        ([1.0, 1e30], 1, [1]),
        ([1e-9, 1.0], 1, []),
        ([1e6, 2e6], 1, []),
        ([1e30], 1, []),
    ],
)
def test_outlier_rule(distances, previous_median, expected_indices):
    study = Study(4)
    updates = create_updates(study, "distance", distances)
    assert find_outliers(updates, 1000, previous_median) == {study.keys[index] for index in expected_indices}
    assert not find_outliers(updates, 0, previous_median)


def test_voters_require_exactly_the_outliers_to_be_excluded():
    study = Study()
    updates = create_updates(study, "distance", [1.0, 1.0, 1e30])
    entry = replace(study.create_entry(updates[:2]), excluded=((2, ExclusionReason.OUTLIER),))
    near_update = study.create_update(2, distance=2.0)
    for refused in (study.create_entry(updates), entry, replace(entry, excluded_updates=(near_update,))):
        with pytest.raises(LedgerError, match="exactly the outliers"):
            study.commit_entry(refused)
    study.commit_entry(replace(entry, excluded_updates=(updates[2],)))
    (alert,) = check_divergences(study.history)
    assert "site-2 in round 1 (1e+30 times as far" in alert.message and "revert" not in alert.message


@pytest.mark.parametrize(
    ("field", "usual", "tolerated", "divergent"),
    [("distance", 1.0, 5.9, 6.0), ("matrix_distance", 0.01, 0.059, 0.07), ("sample_count", 1, 99, 9900)],
)
def test_merged_divergent_update_is_reported_for_six_merges(field, usual, tolerated, divergent):
    study = Study()
    for value in (usual, tolerated):
        commit_updates(study, field, [usual, usual, value])
        assert not list(check_divergences(study.history))
    commit_updates(study, field, [usual, usual, divergent])
    for _ in range(6):
        (alert,) = check_divergences(study.history)
        assert alert.subjects == ["site-2"] and "study revert SITE_DIR --round 2" in alert.message
        commit_updates(study, field, [usual] * 3)
    assert not list(check_divergences(study.history))


@pytest.mark.parametrize(("distance", "expected_count"), [(9.0, 0), (10.0, 1)])
def test_site_with_little_weight_is_reported_from_ten_times_the_median_distance(distance, expected_count):
    study = Study()
    fields = [(1.0, 1000), (1.0, 1000), (distance, 250)]
    updates = [study.create_update(i, distance=value, sample_count=count) for i, (value, count) in enumerate(fields)]
    study.commit_entry(study.create_entry(updates))
    assert len(list(check_divergences(study.history))) == expected_count


def test_revert_ends_the_warning_about_the_rounds_that_it_undoes():
    study = Study()
    for distance in (1.0, 50.0):
        commit_updates(study, "distance", [1.0, 1.0, distance])
    assert list(check_divergences(study.history))
    study.commit_entry(study.create_revert(1))
    assert not list(check_divergences(study.history))


def test_unequal_steps_are_reported_until_a_limit_is_obeyed():
    study = Study()
    commit_updates(study, "step_count", [18, 170, None])
    assert not list(check_step_counts(study.history))
    commit_updates(study, "step_count", [18, 340, 20])
    (alert,) = check_step_counts(study.history)
    assert "site-1 took 340 steps" in alert.message and "max_steps_per_round=20" in alert.message
    study.commit_change(SetSettings({"max_steps_per_round": 20}))
    commit_updates(study, "step_count", [1, 20, 20])
    assert not list(check_step_counts(study.history))


def test_default_min_updates_follows_the_member_count():
    study, values = Study(1, min_updates=None), []
    for record in study.records[1:7]:
        values.append(study.state.min_updates)
        study.commit_change(AddMember(record))
    assert values == [1, 2, 2, 3, 3, 3]
    with pytest.raises(LedgerError, match="min_updates"):
        commit_updates(study, "distance", [1.0, 1.0])


def test_revert_needs_a_majority_and_the_model_of_its_round():
    study = Study()
    for _ in range(2):
        commit_updates(study, "distance", [1.0])
    entry = study.create_revert(1)
    wrong_round = study.create_proposal(Revert(0, entry.model_hash, entry.manifest_hash))

    def create_approved_fields(proposals, approvers):
        other = study.create_entry((), proposals, approvers)
        return {name: getattr(other, name) for name in ("proposals", "decisions", "checkpoint_hash")}

    for fields, cause in (
        (create_approved_fields(entry.proposals, [0]), "approval of a majority"),
        ({"model_hash": hash_text("model 0")}, "changes the model"),
        ({"updates": (study.create_update(0),), "excluded": entry.excluded[1:]}, "has updates"),
        (create_approved_fields([wrong_round], [0, 1]), "does not have"),
    ):
        with pytest.raises(LedgerError, match=cause):
            study.commit_entry(replace(entry, **fields))
    study.commit_entry(entry)
    assert (study.state.round, study.state.model_hash) == (3, hash_text("model 1"))


def test_trailing_field_is_omitted_by_value():
    class DerivedBytes(bytes):
        pass

    header = Study().create_update(0)
    assert encode_value(header)[0] == 0x90 + 11, "format 1 has 11 fields"
    assert encode_value(replace(header, update_id=DerivedBytes())) == encode_value(header)
    assert encode_value(replace(header, update_id=b"1"))[0] == 0x90 + 12
