"""Which updates a round merges with less than their full weight."""

import math
import random

import pytest
from msgspec.structs import replace

from harness.weight_limits import LIMIT_FIELDS, compute_limit_fields
from swarmledger.ledger.contributions import describe_earlier_sums
from swarmledger.ledger.entry import ExclusionReason
from swarmledger.ledger.narrow_updates import exceeds_error_limit
from swarmledger.ledger.update_weights import WeightLimit
from swarmledger.ledger.views import describe_weight_limit
from swarmledger.protocol.list_ids import compute_list_id
from tests.ledger.builders import Study


def create_updates(study, distances, **columns):
    return [
        study.create_update(
            index,
            **{"distance": distance, "matrix_distance": distance, "sample_count": 100, "step_count": None}
            | {name: values[index] for name, values in columns.items()},
        )
        for index, distance in enumerate(distances)
    ]


def list_step_scales(study, updates):
    limits = study.state.contribution_rule.compute_weight_limits(updates)
    return [limits[update.signer].step_scale if update.signer in limits else 1 for update in updates]


@pytest.mark.parametrize(
    ("distance", "step_scale"), [(12, 1), (13, 1 / 2), (30, 1 / 8), (500, 1 / 256), (math.inf, 2.0**-1000)]
)
def test_distant_step_is_scaled_down_by_default(distance, step_scale):
    study = Study(5)
    assert list_step_scales(study, create_updates(study, [1, 1, 1, 1, distance])) == [1, 1, 1, 1, step_scale]


@pytest.mark.parametrize(
    ("columns", "step_scale"),
    [
        ({"sample_count": [100, 100, 10_000]}, 1),
        ({"step_count": [3, 3, 300]}, 1),
        ({"sample_count": [100, 100, 10_000], "step_count": [3, 3, 3]}, 1 / 64),
        ({"sample_count": [100, 100, 10_000], "step_count": [3, None, 3]}, 1),
        ({"sample_count": [100, 100, 6800], "reported_sample_count": [100] * 3}, 1 / 64),
        ({"matrix_distance": [1, 1, 1]}, 1),
        ({"matrix_distance": [0, 0, 0]}, 1 / 64),
    ],
)
def test_expected_distance_grows_with_the_steps_and_ignores_statistics(columns, step_scale):
    study = Study(3)
    assert list_step_scales(study, create_updates(study, [1, 1, 100], **columns)) == [1, 1, step_scale]


@pytest.mark.parametrize(
    "options", [{"format_version": 5}, {"max_distance_ratio": 0}, {"merge": "clipped_mean", "clip_distance": 200.0}]
)
def test_no_step_is_scaled_in_format_5_or_under_other_settings(options):
    study = Study(3, **options)
    assert list_step_scales(study, create_updates(study, [1, 1, 100])) == [1, 1, 1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a header has one distance for statistics and biases")
def test_update_whose_vectors_alone_are_at_500_median_distances_is_scaled_down():
    study = Study(3)
    assert list_step_scales(study, create_updates(study, [1, 1, 500], matrix_distance=[1, 1, 1]))[2] < 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the headers equal those of a round with a diverged site")
@pytest.mark.parametrize("distances", [[0.005, 1], [0.03] * 4 + [1]], ids=["low_rate_at_one_of_two", "new_data"])
def test_correct_step_is_not_scaled_down_beside_much_shorter_ones(distances):
    study = Study(len(distances))
    assert list_step_scales(study, create_updates(study, distances))[-1] == 1


def test_unchanged_updates_do_not_lower_the_median():
    study = Study(5)
    assert list_step_scales(study, create_updates(study, [0, 0, 0, 1, 1])) == [1] * 5


def test_predicted_list_has_another_id_only_if_a_step_is_scaled():
    study = Study(3)
    predicted, ordinary, scaled = (
        compute_list_id(study.state, create_updates(study, distances, update_id=[b"a", b"b", b"c"]), b"")
        for distances in ([0, 0, 0], [1, 1, 2], [1, 1, 100])
    )
    assert predicted == ordinary != scaled


def test_scaled_step_does_not_hide_the_error_of_narrow_updates():
    study = Study(3, compression="int8")
    assert exceeds_error_limit(create_updates(study, [1, 1, 900], code_bits=[3, 0, 0]), study.state)


def test_repeated_sum_is_refused_if_only_one_of_its_weights_is_limited():
    """The difference of the two sums would be the update of the limited site."""
    study = Study(3, secure_aggregation=True)
    earlier = create_updates(study, [1, 1, 20], step_count=[1, 1, 20])
    sums = [
        tuple(describe_earlier_sums(update.signer, earlier, study.state.members, study.state.settings, 1.0))
        for update in earlier
    ]
    repeated = [replace(update, earlier_sums=records) for update, records in zip(earlier, sums, strict=True)]
    select_updates = study.state.contribution_rule.select_updates
    assert select_updates(repeated).updates == repeated
    selection = select_updates([replace(update, step_count=1) for update in repeated])
    assert selection.updates == [] and selection.get_reason(study.keys[2]) == ExclusionReason.REPEATED_UPDATE


@pytest.mark.parametrize("seed", range(30))
def test_limits_equal_those_of_the_reference_and_end_the_dominance(seed):
    generator = random.Random(seed)
    settings = generator.choice([{}, {"merge": "clipped_mean", "clip_distance": 3.0}])
    study = Study(12, secure_aggregation=True, max_group_size=8, **settings)
    state = study.state
    updates = create_updates(
        study,
        [10 ** generator.uniform(-2, 2) for _ in range(12)],
        sample_count=[round(10 ** generator.uniform(3, 6)) for _ in range(12)],
        step_count=[generator.choice([1, 5, 50]) if seed % 2 else None for _ in range(12)],
    )
    limits = state.contribution_rule.compute_weight_limits(updates)
    fields = [
        {name: getattr(update, name) for name in ("distance", "matrix_distance", "sample_count", "step_count")}
        | {"group": state.members.get_group_index(update.signer)}
        for update in updates
    ]
    entry = {"format_version": 6, "merge": "mean", "secure_aggregation": True, "updates": fields} | settings
    described = [describe_weight_limit(update, limits) for update in updates]
    assert described == compute_limit_fields(entry, 1000) and set().union(*described) <= set(LIMIT_FIELDS)
    for group_index in range(state.members.group_count):
        changes = sorted(
            math.prod(limits.get(update.signer, WeightLimit(update.sample_count, 1)))
            * min(update.distance, state.settings.effective_clip_distance)
            for update in updates
            if state.members.get_group_index(update.signer) == group_index
        )
        assert changes[-1] <= 25 * sum(changes[:-1])
