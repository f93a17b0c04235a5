"""A secure round leaves a tensor unchanged, and says so, if its sum would expose a site or miss the error bound."""

import contextlib
import dataclasses
import itertools
import math
from unittest import mock

import ml_dtypes
import numpy as np
import pytest
from msgspec.structs import replace

from harness.repeated_updates import EarlierRound
from harness.withholding import WithholdingLimits, list_withholding_errors, may_refuse_repeats
from swarmledger.api.warnings.training import check_withheld_tensors
from swarmledger.ledger.encoding import LedgerError
from swarmledger.ledger.entry import Decision, MaskedList
from swarmledger.masking.ring import RoundRing, check_decided_scale
from swarmledger.merge.ring.scale import decode_scale, encode_scale, encode_shrunk_tensors
from swarmledger.merge.ring.vectors import measure_rounding
from tests.ledger import builders
from tests.merge.ring_rounds import RingRound
from tests.merge.test_codecs import get_bytes

BASE = {
    name: np.random.default_rng(0).normal(size=shape).astype("f4")
    for name, shape in {"body.weight": (16, 32), "body.bias": 16, "head.weight": (10, 30), "head.bias": 10}.items()
}
HEAD = ["head.weight", "head.bias"]


def create_study(member_count, **settings):
    with mock.patch.object(builders, "SITE_COUNT", member_count):
        return builders.Study(member_count, secure_aggregation=True, **settings)


def create_update(seed, step_size=1.0, head_factor=1.0):
    generator = np.random.default_rng([1, seed])
    step_sizes = {name: 0.01 * step_size * (head_factor if name in HEAD else 1) for name in BASE}
    return {name: (BASE[name] + generator.normal(0, step_sizes[name], BASE[name].shape)).astype("f4") for name in BASE}


def measure_matrix_distance(update):
    steps = (update[name].astype(float) - values.astype(float) for name, values in BASE.items() if values.ndim > 1)
    return math.hypot(*map(np.linalg.norm, steps))


class SecureRound:
    """The leader's choice of a scale for the round after `state`, with an update of each member."""

    def __init__(self, study, updates, sample_counts, state=None):
        self.state = state = state or study.state
        names = [state.members.get_member(key).name for key in study.keys[: len(updates)]]
        self.ring = RoundRing(state, RingRound(BASE, []).layout)
        options = {"code_bits": self.ring.codec.code_bits, "format_version": state.format_version}
        self.arithmetic = RingRound(BASE, updates, sample_counts, state.settings.clip_distance, names=names, **options)
        self.arithmetic.groups = dict(zip(names, map(state.members.get_group_index, study.keys), strict=False))
        headers = tuple(
            replace(study.create_update(index), matrix_distance=measure_matrix_distance(update), **profile._asdict())
            for index, (update, profile) in enumerate(zip(updates, self.arithmetic.profiles.values(), strict=True))
        )
        self.predicted_scale = self.ring.predict_scale()
        scale = self.ring.select_scale(self.predicted_scale, headers, is_final=True)
        assert self.ring.select_scale(scale, headers, is_final=True) == scale
        self.scale = decode_scale(scale)
        self.masked_list = MaskedList(headers, (), scale, bytes(len(state.members)), ())
        self.next_state = dataclasses.replace(state, previous_masked_list=self.masked_list)
        self.check_scale(self.scale)
        assert self.list_errors(self.scale) == []

    def describe_entry(self, scale):
        entry = self.arithmetic.describe_entry(scale)
        for fields in entry["updates"]:
            fields["group"] = self.arithmetic.groups[fields["member"]]
        return entry

    def list_errors(self, scale, earlier_rounds=()):
        entry = self.describe_entry(scale)
        limits = WithholdingLimits(self.state.contribution_rule.min_group_updates, 1000, earlier_rounds)
        return list(list_withholding_errors(entry, BASE, [*self.arithmetic.updates.values()], limits))

    def check_scale(self, scale):
        masked_list = replace(self.masked_list, scale=encode_scale(scale))
        decision = Decision(*self.state.position, self.state.head_hash, masked_list=masked_list)
        check_decided_scale(self.state, decision, self.arithmetic.layout)

    def list_unchanged_tensors(self):
        model = get_bytes(self.arithmetic.merge_updates(self.scale))
        assert model == get_bytes(self.arithmetic.compute_expected_model(self.scale))
        return [name for name, values in BASE.items() if model[name] == values.tobytes()]


@pytest.mark.parametrize(
    ("head_factors", "min_updates", "reason"),
    [
        ([1, 0, 0, 0, 0], 3, "too_few_sites"),
        ([1, 1, 0, 0, 0], 3, "too_few_sites"),
        ([1, 1, 1e-4, 1e-4, 1e-4], 3, "too_few_sites"),
        ([1, 1, 1, 0, 0], 4, "too_few_sites"),
        ([1, 0.003, 0.003, 0.003, 0.003], 3, "dominant_site"),
        ([1, 1, 1, 0, 0], 3, None),
    ],
)
def test_layer_that_too_few_sites_change_is_withheld(head_factors, min_updates, reason):
    study = create_study(5, min_updates=min_updates)
    updates = [create_update(seed, head_factor=factor) for seed, factor in enumerate(head_factors)]
    secure_round = SecureRound(study, updates, [100] * 5)
    assert secure_round.scale.withheld_tensors == dict.fromkeys(HEAD if reason else (), reason)
    assert secure_round.list_unchanged_tensors() == (HEAD if reason else [])
    messages = [alert.message for alert in check_withheld_tensors(secure_round.next_state)]
    assert [f"head.weight, head.bias ({reason})" in message for message in messages] == [True] * bool(reason)


def test_each_group_needs_enough_contributors():
    study = create_study(12, max_group_size=8)
    group = study.state.members.get_group(0)
    updates = [create_update(seed, head_factor=key not in group[1:]) for seed, key in enumerate(study.keys[:12])]
    assert SecureRound(study, updates, [100] * 12).list_unchanged_tensors() == HEAD


@pytest.mark.parametrize("name", ["body.weight", "body.bias", "absent"])
@pytest.mark.parametrize("reason", ["too_few_sites", "dominant_site", "inaccurate", "repeated_update"])
def test_independent_check_finds_a_needlessly_withheld_tensor(name, reason):
    updates = [create_update(seed, head_factor=seed) for seed in range(3)]
    secure_round = SecureRound(create_study(3), updates, [100] * 3)
    scale = replace(secure_round.scale, withheld_tensors=secure_round.scale.withheld_tensors | {name: reason})
    assert f"withholds {name!r} as {reason}, which its updates do not justify" in secure_round.list_errors(scale)


@pytest.mark.parametrize(("head_factors", "error_count"), [([1, 0, 0], 2), ([1, 0.003, 0.003], 1)])
def test_independent_check_finds_a_merged_tensor_that_exposes_a_site(head_factors, error_count):
    updates = [create_update(seed, head_factor=factor) for seed, factor in enumerate(head_factors)]
    secure_round = SecureRound(create_study(3), updates, [100] * 3)
    errors = secure_round.list_errors(replace(secure_round.scale, withheld_tensors={}))
    assert [error.startswith("merges 'head.") for error in errors] == [True] * error_count


@pytest.mark.parametrize(
    ("earlier_count", "seeds", "sample_counts", "is_masked", "is_exposed"),
    [
        pytest.param(4, [0, 1, 2], [100] * 3, True, True, id="one site is absent"),
        pytest.param(3, [0, 1, 2, 3], [100] * 4, True, True, id="one site is new"),
        pytest.param(3, [0, 1, 9], [100] * 3, True, True, id="one site has another step"),
        pytest.param(3, [0, 1, 2], [100, 100, 200], True, True, id="one site has another weight"),
        pytest.param(3, [0, 8, 9], [100] * 3, False, True, id="one update was unmasked"),
        pytest.param(4, [7, 8, 9], [100] * 3, True, False, id="no repeat"),
        pytest.param(3, [0, 1, 2], [200] * 3, True, False, id="same sum"),
        pytest.param(4, [0, 1, 2], [200, 300, 500], True, False, id="reweighted"),
        pytest.param(6, [0, 1, 2], [100] * 3, True, False, id="three sites are absent"),
        pytest.param(3, [0, 7, 8, 9], [100] * 4, False, False, id="three updates are hidden"),
    ],
)
def test_independent_check_derives_repeated_update(earlier_count, seeds, sample_counts, is_masked, is_exposed):
    study, earlier_updates = create_study(6), [*map(create_update, range(earlier_count))]
    first = SecureRound(study, earlier_updates, [100] * earlier_count)
    entry = first.describe_entry(first.scale) | {"secure_aggregation": is_masked}
    earlier_rounds = [EarlierRound(entry, earlier_updates, 1000, has_same_members=True)]
    second = SecureRound(study, [*map(create_update, seeds)], sample_counts)
    withholding_scale = replace(second.scale, withheld_tensors=dict.fromkeys(BASE, "repeated_update"))
    merge_errors, withholding_errors = (
        second.list_errors(item, earlier_rounds) for item in (second.scale, withholding_scale)
    )
    assert (len(merge_errors), len(withholding_errors)) == ((2, 0) if is_exposed else (0, 2))


@pytest.mark.parametrize(
    ("earlier_counts", "sample_counts", "is_exposed"),
    [
        pytest.param([[1] * 4, [1, 2, 4, 8]], [8, 4, 2, 1], True, id="third weighting of four"),
        pytest.param([[1] * 6, [1, 1, 1, 9, 9, 9]], [1, 3, 9] * 2, False, id="third weighting of six"),
        pytest.param([[1] * 4, [1, 2, 4, 8]], [2, 4, 8, 16], False, id="multiple of the second sum"),
        pytest.param([[1] * 4, [2] * 4, [3] * 4], [1, 2, 4, 8], False, id="replayed sum"),
        pytest.param([[1] * 6, [1, 1, 1, 9, 9, 9], [1, 3, 9] * 2], [9, 1, 3] * 2, True, id="fourth weighting"),
    ],
)
def test_independent_check_bounds_combinations_of_sums(earlier_counts, sample_counts, is_exposed):
    study, updates = create_study(6), [*map(create_update, range(len(sample_counts)))]
    *earlier, new = (SecureRound(study, updates, counts) for counts in (*earlier_counts, sample_counts))
    rounds = [EarlierRound(item.describe_entry(item.scale), updates, 1000, has_same_members=True) for item in earlier]
    errors = new.list_errors(replace(new.scale, withheld_tensors=dict.fromkeys(BASE, "repeated_update")), rounds)
    assert len(errors) == (0 if is_exposed else 2)
    limits = WithholdingLimits(3, 1000, rounds)
    assert may_refuse_repeats(new.describe_entry(new.scale), BASE, updates, limits) == is_exposed


@pytest.mark.parametrize(("changing_count", "reason"), [(2, None), (4, "too_few_sites"), (4, "dominant_site")])
def test_independent_check_ignores_the_dither_in_the_norm_of_a_16_bit_matrix(changing_count, reason):
    weight = np.ones((16, 32), ml_dtypes.bfloat16)
    changed = weight.copy()
    changed[0] += 2.0**-7
    with mock.patch.dict(BASE, {"body.weight": weight}):
        values = [changed] * changing_count + [weight] * (4 - changing_count)
        updates = [create_update(seed) | {"body.weight": item} for seed, item in enumerate(values)]
        secure_round = SecureRound(create_study(4), updates, [100] * 4)
        scale = replace(secure_round.scale, withheld_tensors={"body.weight": reason} if reason else {})
        assert len(secure_round.list_errors(scale)) == 1


def test_frozen_layer_is_not_reported():
    study = create_study(3)
    updates = [create_update(seed, head_factor=0) for seed in range(3)]
    assert SecureRound(study, updates, [100] * 3).scale.withheld_tensors == {}


def create_update_with_diverged_head(head_factor):
    return create_update(0) | {"head.weight": create_update(0, head_factor)["head.weight"]}


@pytest.mark.parametrize(
    ("site_count", "head_factor", "settings", "expected_names"),
    [
        (3, 700, {}, {"body.weight", "body.bias", "head.bias"}),
        (3, 700, {"max_distance_ratio": 0}, {"body.bias", "head.bias"}),
        (3, 30, {}, set()),
        (4, 300, {"min_updates": 3}, set()),
    ],
)
def test_tensor_that_a_weight_limit_attenuates_hides_no_other_site(site_count, head_factor, settings, expected_names):
    """The limit that the first site's head causes also applies to its ordinary tensors."""
    updates = [create_update_with_diverged_head(head_factor), *map(create_update, range(1, site_count))]
    secure_round = SecureRound(create_study(site_count, **settings), updates, [100] * site_count)
    assert secure_round.scale.step_scales or secure_round.scale.max_sample_counts
    assert secure_round.scale.withheld_tensors.keys() >= expected_names
    assert bool(secure_round.scale.withheld_tensors) == bool(expected_names)
    assert "head.weight" not in secure_round.list_unchanged_tensors()
    with pytest.raises(LedgerError, match="would expose a site") if expected_names else contextlib.nullcontext():
        secure_round.check_scale(replace(secure_round.scale, withheld_tensors={}))


@pytest.mark.parametrize("format_version", [5, 6])
def test_tensor_that_clipping_attenuates_hides_no_other_site(format_version):
    """A voter of format 5 also accepts the scale of release 0.5.0, which merges it."""
    study = create_study(3, merge="clipped_mean", clip_distance=0.4, format_version=format_version)
    updates = [create_update_with_diverged_head(300), create_update(1), create_update(2)]
    secure_round = SecureRound(study, updates, [100] * 3)
    assert secure_round.list_unchanged_tensors() == ["body.weight", "body.bias", "head.bias"]
    with pytest.raises(LedgerError, match="would expose a site") if format_version == 6 else contextlib.nullcontext():
        secure_round.check_scale(replace(secure_round.scale, withheld_tensors={}))


@pytest.mark.parametrize("has_unchanged_update", [False, True])
def test_clip_factor_that_all_changed_updates_share_attenuates_nothing(has_unchanged_update):
    study = create_study(4, merge="clipped_mean", clip_distance=0.003, min_updates=3)
    updates = [*map(create_update, range(3)), *[BASE] * has_unchanged_update]
    assert SecureRound(study, updates, [100, 100, 2000, 1][: len(updates)]).scale.withheld_tensors == {}


def test_sites_that_dominate_one_matrix_each_change_no_float():
    updates = [create_update(0, head_factor=300), create_update(1, 300, head_factor=1 / 300), create_update(2)]
    secure_round = SecureRound(create_study(3), updates, [100] * 3)
    assert secure_round.scale.withheld_tensors == dict.fromkeys(BASE, "dominant_site")
    assert secure_round.list_unchanged_tensors() == [*BASE]


def test_site_that_dominates_every_matrix_changes_no_float_in_format_5():
    study = create_study(5, format_version=5)
    secure_round = SecureRound(study, [*map(create_update, range(5))], [30_000, 100, 100, 100, 100])
    assert secure_round.scale.withheld_tensors == dict.fromkeys(BASE, "dominant_site")
    assert secure_round.list_unchanged_tensors() == [*BASE]


@pytest.mark.parametrize("min_updates", [3, 22])
@pytest.mark.parametrize("step_exponent", [0, 0.5, 1])
def test_consortium_with_a_site_of_half_of_the_samples_is_merged(min_updates, step_exponent):
    """A site's steps may grow with its data."""
    sample_counts = [*np.geomspace(100, 9400, 39).astype(int).tolist(), 90_000]
    updates = [create_update(seed, (count / 90_000) ** step_exponent) for seed, count in enumerate(sample_counts)]
    study = create_study(40, min_updates=min_updates)
    secure_round = SecureRound(study, updates, sample_counts)
    assert secure_round.scale.withheld_tensors == {}
    headers = [replace(item, matrix_distance=item.distance) for item in secure_round.masked_list.updates]
    assert not study.state.find_outliers(headers)


def test_voter_refuses_a_scale_that_exposes_a_site_unless_it_precedes_the_upgrade():
    study = create_study(3)
    secure_round = SecureRound(study, [create_update(seed, head_factor=seed) for seed in range(3)], [100] * 3)
    with pytest.raises(LedgerError, match=r"'head\.weight' would expose a site"):
        secure_round.check_scale(replace(secure_round.scale, withheld_tensors={}))
    secure_round.check_scale(replace(secure_round.scale, withheld_tensors={}, format_version=3))


@pytest.mark.parametrize("format_version", [5, 6])
def test_voter_requires_from_format_6_on_that_shrunk_steps_hide_no_other(format_version):
    secure_round = SecureRound(create_study(3, format_version=format_version), [*map(create_update, range(3))], [1] * 3)
    first, *others = secure_round.masked_list.updates
    shrunk = (replace(header, decayed_matrices=encode_shrunk_tensors({1})) for header in others)
    secure_round.masked_list = replace(secure_round.masked_list, updates=(first, *shrunk))
    refusal = pytest.raises(LedgerError, match=r"'head\.weight' would expose a site")
    with refusal if format_version == 6 else contextlib.nullcontext():
        secure_round.check_scale(secure_round.scale)


def test_withheld_tensors_are_predicted_and_return_once_enough_sites_change_them():
    study = create_study(3)
    updates = [create_update(seed, head_factor=seed) for seed in range(3)]
    first = SecureRound(study, updates, [100] * 3)
    second = SecureRound(study, updates, [100] * 3, first.next_state)
    assert second.masked_list.scale == second.predicted_scale
    assert second.list_unchanged_tensors() == HEAD
    third = SecureRound(study, [*map(create_update, range(3))], [100] * 3, second.next_state)
    assert third.list_unchanged_tensors() == []
    assert not list(check_withheld_tensors(third.next_state))


@pytest.mark.parametrize("options", [{"format_version": 5}, {"merge": "clipped_mean", "clip_distance": 1e6}], ids=str)
def test_matrix_that_misses_the_error_bound_is_withheld_until_the_codes_are_extended(options):
    """The three largest changes of the head are in one group, and each of 1000 sites adds a rounding error.

    Under `mean`, format 6 would scale those three down.
    """
    study = create_study(1000, **options)
    group = study.state.members.get_group(0)
    head_factors = [300 if key in group[:3] else 0.05 for key in study.keys[:1000]]
    even_updates = [*map(create_update, range(1000))]
    uneven_updates = [create_update(seed, head_factor=factor) for seed, factor in enumerate(head_factors)]
    state, results = None, []
    for updates in (even_updates, uneven_updates, uneven_updates, even_updates, even_updates):
        secure_round = SecureRound(study, updates, [100] * 1000, state)
        state = secure_round.next_state
        results.append((secure_round.scale.code_bits, secure_round.scale.withheld_tensors))
    assert results == [(24, {}), (16, dict.fromkeys(HEAD, "inaccurate")), (24, {}), (24, {}), (24, {})]
    assert RoundRing(state, secure_round.arithmetic.layout).codec.code_bits == 16


@pytest.mark.parametrize(("format_version", "later_code_bits"), [(5, 24), (6, 16)])
def test_extended_codes_remain_if_the_first_round_shows_that_narrow_codes_are_too_coarse(
    format_version, later_code_bits
):
    """Before format 6, the codes must hold the dither of the large column."""
    weight = np.random.default_rng(0).normal(0, 0.5, (16, 32)).astype(ml_dtypes.bfloat16)
    weight[:, 7] = 2.0**20
    study, state, results = create_study(3, format_version=format_version), None, []
    with mock.patch.dict(BASE, {"body.weight": weight}):
        updates = [*map(create_update, range(3))]
        for update in updates:
            update["body.weight"] = update["body.weight"].astype(weight.dtype)
        for _ in range(3):
            secure_round = SecureRound(study, updates, [100] * 3, state)
            state = secure_round.next_state
            results.append((secure_round.scale.code_bits, secure_round.scale.withheld_tensors))
    assert results == [(24, {}), (later_code_bits, {}), (later_code_bits, {})]


@pytest.mark.parametrize("other_step_size", [0, 1])
@pytest.mark.parametrize("format_version", [5, 6])
def test_extended_codes_remain_while_the_matrix_that_needs_them_is_unchanged(other_step_size, format_version):
    weight = np.random.default_rng(0).normal(0, 0.5, (16, 32)).astype(ml_dtypes.bfloat16)
    weight[:, 7] = 2.0**20
    study, state = create_study(3, format_version=format_version), None
    with mock.patch.dict(BASE, {"body.weight": weight}):
        for is_trained in (True, False, False, True):
            updates = [create_update(seed, 1 if is_trained else other_step_size) for seed in range(3)]
            for update in updates:
                update["body.weight"] = update["body.weight"].astype(weight.dtype) if is_trained else weight
            secure_round = SecureRound(study, updates, [100] * 3, state)
            state = secure_round.next_state
            assert secure_round.scale.withheld_tensors == {}


@pytest.mark.parametrize(("format_version", "expected_code_bits"), [(5, {16, 24}), (6, {16})])
def test_steps_that_vary_around_the_limit_of_narrow_codes_are_never_withheld(format_version, expected_code_bits):
    """The range of `large_value` includes the limit of format 5."""
    weight = np.random.default_rng(0).normal(0, 0.02, (16, 32)).astype(ml_dtypes.bfloat16)
    study, code_bits = create_study(3, format_version=format_version), set()
    for large_value, large_step in itertools.product(2.0 ** np.arange(10, 20), (1, 0.85, 0.7)):
        weight[:, 7], state = large_value, None
        with mock.patch.dict(BASE, {"body.weight": weight}):
            for step_size in (large_step, 0.7 * large_step) * 2:
                updates = [create_update(seed, step_size) for seed in range(3)]
                updates = [item | {"body.weight": item["body.weight"].astype(weight.dtype)} for item in updates]
                secure_round = SecureRound(study, updates, [100] * 3, state)
                state = secure_round.next_state
                assert secure_round.scale.withheld_tensors == {}
        code_bits.add(secure_round.scale.code_bits)
    assert code_bits == expected_code_bits


@pytest.mark.parametrize("small_weight", [0, 1e-4])
def test_small_bfloat16_weights_beside_large_ones_are_merged_within_the_error_bound(small_weight):
    """The step changes only the columns of `small_weight`, and the codes must hold the dither of the others."""
    generator = np.random.default_rng(0)
    weight = generator.normal(0, 1, (16, 32)).astype(ml_dtypes.bfloat16)
    weight[:, 24:] = small_weight
    base, study, state = weight.astype(float), create_study(8), None
    with mock.patch.dict(BASE, {"body.weight": weight}):
        for _ in range(3):
            values = (base + generator.normal(1e-6, 5e-7, (8, *base.shape))).astype(weight.dtype)
            updates = [create_update(seed) | {"body.weight": item} for seed, item in enumerate(values)]
            secure_round = SecureRound(study, updates, [100] * 8, state)
            state = secure_round.next_state
            assert secure_round.scale.withheld_tensors == {}
            merged = secure_round.arithmetic.merge_updates(secure_round.scale)["body.weight"].astype(float)
            expected = values.astype(float).mean(axis=0)
            errors = (np.abs(merged - expected) - np.abs(expected) * 2.0**-7).clip(0)
            assert np.linalg.norm(errors) <= 0.05 * np.linalg.norm(values.astype(float) - base, axis=(1, 2)).mean()


@pytest.mark.parametrize("step_sizes", [[1e-7], [1e-2, 1e-5]], ids=["below_extended_codes", "below_narrow_codes"])
def test_small_bfloat16_step_is_never_withheld(step_sizes):
    weight = np.random.default_rng(0).normal(0, 1, (16, 32)).astype(ml_dtypes.bfloat16)
    weight[5, 5] = 1e-5
    study, state = create_study(20), None
    with mock.patch.dict(BASE, {"body.weight": weight}):
        for step_size in step_sizes:
            values = (weight.astype(float) + step_size).astype(weight.dtype)
            updates = [create_update(seed) | {"body.weight": values} for seed in range(20)]
            secure_round = SecureRound(study, updates, [100] * 20, state)
            state = secure_round.next_state
        assert secure_round.scale.withheld_tensors == {} and secure_round.list_unchanged_tensors() == []
        merged = secure_round.arithmetic.merge_updates(secure_round.scale)["body.weight"].astype(float)
    step = values.astype(float) - weight.astype(float)
    assert estimate_relative_error(merged - weight.astype(float), step) < 0.05


@pytest.mark.parametrize(
    ("step_sizes", "sample_counts", "max_distance_ratio"),
    [
        ([1, 1, 1, 1, 100], [120, 120, 120, 120, 520], 1000),
        ([1, 1, 1, 1, 1, 950, 950], [100] * 7, 1000),
        ([1, 1, 1, 1, 400], [100] * 5, 10**6),
        ([1, 1, 1, 1, 50], [75, 75, 75, 75, 700], 1000),
    ],
)
def test_diverged_sites_do_not_stop_the_merge_of_the_other_sites(step_sizes, sample_counts, max_distance_ratio):
    study = create_study(len(step_sizes), max_distance_ratio=max_distance_ratio)
    directions = {name: np.sign(values) for name, values in BASE.items()}
    updates = [{name: BASE[name] + 1.2e-4 * size * directions[name] for name in BASE} for size in step_sizes]
    profiles = RingRound(BASE, updates, sample_counts).profiles.values()
    headers = [
        replace(study.create_update(index), matrix_distance=profile.distance, **profile._asdict())
        for index, profile in enumerate(profiles)
    ]
    outliers = study.state.find_outliers(headers)
    admitted = [header for header in headers if header.signer not in outliers]
    scale = RoundRing(study.state, RingRound(BASE, []).layout).select_scale(b"", admitted, is_final=True)
    assert decode_scale(scale).withheld_tensors == {}


def estimate_relative_error(estimate, expected):
    return np.linalg.norm(estimate - expected) / np.linalg.norm(expected)


@pytest.mark.xfail(strict=True, reason="the summaries have one figure for a matrix, and none for its rows")
def test_embedding_row_that_one_site_changes_is_hidden():
    updates = [*map(create_update, range(3))]
    for update in updates[1:]:
        update["head.weight"][0] = BASE["head.weight"][0]
    secure_round = SecureRound(create_study(3), updates, [100] * 3)
    merged, expected = (
        model["head.weight"][0] - BASE["head.weight"][0]
        for model in (secure_round.arithmetic.merge_updates(secure_round.scale), updates[0])
    )
    assert estimate_relative_error(3 * merged, expected) > 0.1


@pytest.mark.xfail(strict=True, reason="an accurate sum of a few sign updates has one solution")
def test_sum_of_sign_updates_is_not_solvable():
    signs = np.random.default_rng(2).choice([-1, 1], (3, *BASE["body.weight"].shape))
    updates = [BASE | {"body.weight": (BASE["body.weight"] + 0.01 * item).astype("f4")} for item in signs]
    secure_round = SecureRound(create_study(3), updates, [100, 300, 200])
    merged = secure_round.arithmetic.merge_updates(secure_round.scale)["body.weight"] - BASE["body.weight"]
    # The first member subtracts its own update, and the larger of the other two decides the sign.
    assert np.mean(np.sign(600 * merged - 100 * 0.01 * signs[0]) == signs[1]) < 0.9


def test_vector_that_one_site_changes_is_hidden():
    updates = [*map(create_update, range(3))]
    for update in updates[1:]:
        update["head.bias"] = BASE["head.bias"]
    secure_round = SecureRound(create_study(3), updates, [100] * 3)
    assert secure_round.scale.withheld_tensors == {"head.bias": "too_few_sites"}
    assert secure_round.list_unchanged_tensors() == ["head.bias"]
    with pytest.raises(LedgerError, match=r"'head\.bias' would expose a site"):
        secure_round.check_scale(replace(secure_round.scale, withheld_tensors={}))


def test_vector_with_rounding_noise_at_one_site_is_merged_at_the_predicted_scale():
    """A bias in front of BatchNorm has no gradient, and its smallest elements move by several last bits."""
    study, state = create_study(3), None
    for noisy_index in (None, 0, None, 1):
        updates = [create_update(seed) | {"head.bias": BASE["head.bias"]} for seed in range(3)]
        if noisy_index is not None:
            updates[noisy_index]["head.bias"] = BASE["head.bias"] + np.spacing(abs(BASE["head.bias"]).max()) / 2
        secure_round = SecureRound(study, updates, [100] * 3, state)
        assert secure_round.scale.withheld_tensors == {}
        assert state is None or secure_round.masked_list.scale == secure_round.predicted_scale
        assert secure_round.list_errors(replace(secure_round.scale, withheld_tensors={"head.bias": "too_few_sites"}))
        state = secure_round.next_state


@pytest.mark.parametrize(
    ("dtype", "step", "is_noise"),
    [
        ("f4", [0, 2**-24], True),
        ("f4", [0, 2**-21], False),
        (ml_dtypes.bfloat16, [2**-7, 2**-17], True),
        (ml_dtypes.bfloat16, [0, 2**-12], False),
    ],
)
def test_rounding_noise_is_a_last_bit_of_each_element_or_of_the_largest_float32(dtype, step, is_noise):
    base = np.array([1, 2**-10], dtype)
    change, precision = measure_rounding(base + np.array(step, dtype), base)
    assert (change <= precision) == is_noise


@pytest.mark.parametrize("is_constant_rounded", [False, True])
@pytest.mark.parametrize(
    ("constant", "magnitude", "step"),
    [(-1e9, 0.05, 0.1), (-1e4, 1.0, 1e-6), (-3e38, 0.0, 1e-3), (1.0, 1e-9, 1e-10), (1e9, 1e4, 1.0)],
)
def test_vector_that_one_site_trains_is_withheld_whatever_its_other_values(
    monkeypatch, constant, magnitude, step, is_constant_rounded
):
    bias = np.array([constant, *[magnitude] * 9], "f4")
    monkeypatch.setitem(BASE, "head.bias", bias)
    updates = [create_update(seed) | {"head.bias": bias.copy()} for seed in range(3)]
    updates[0]["head.bias"][1:] += step
    if is_constant_rounded:
        updates[0]["head.bias"][0] = np.nextafter(bias[0], np.float32(0))
    assert SecureRound(create_study(3), updates, [100] * 3).scale.withheld_tensors == {"head.bias": "too_few_sites"}


@pytest.mark.xfail(strict=True, reason="a lower limit would refuse consortia of very unequal sites")
def test_matrix_that_one_site_dominates_below_the_limit_is_hidden():
    updates = [*map(create_update, range(3))]
    secure_round = SecureRound(create_study(3), updates, [6000, 100, 100])
    merged = secure_round.arithmetic.merge_updates(secure_round.scale)["head.weight"] - BASE["head.weight"]
    assert estimate_relative_error(62 / 60 * merged, updates[0]["head.weight"] - BASE["head.weight"]) > 0.1


@pytest.mark.parametrize("site_count", [65, 200])
def test_consortium_in_several_groups_is_merged_if_its_steps_grow_with_the_data(site_count):
    sample_counts = np.geomspace(100, 9400, site_count - 1).astype(int).tolist()
    sample_counts.append(sum(sample_counts) * 52 // 48)
    updates = [create_update(seed, count / sample_counts[-1]) for seed, count in enumerate(sample_counts)]
    secure_round = SecureRound(create_study(site_count), updates, sample_counts)
    assert secure_round.scale.withheld_tensors == {} and secure_round.list_unchanged_tensors() == []
    assert len(secure_round.scale.max_sample_counts) == 1 and secure_round.scale.step_scales == {}
    with pytest.raises(LedgerError, match="max_sample_counts"):
        secure_round.check_scale(replace(secure_round.scale, max_sample_counts={}))


@pytest.mark.parametrize(
    ("pending_counts", "expected_bits"), [(None, 24), ([100, 100, 100], 16), ([100, 100, 100_000], 24)]
)
def test_first_round_has_narrow_codes_if_the_pending_sample_counts_allow_them(pending_counts, expected_bits):
    study, sample_counts = create_study(4), [100, *(pending_counts or [100] * 3)]
    arithmetic = RingRound(BASE, list(map(create_update, range(4))), sample_counts)
    headers = [
        replace(study.create_update(index), **profile._asdict())
        for index, profile in enumerate(arithmetic.profiles.values())
    ]
    with mock.patch("swarmledger.masking.ring.MIN_NARROW_START_BYTES", 0):
        ring = RoundRing(study.state, arithmetic.layout)
    counts = pending_counts and dict(zip(study.keys[1:], pending_counts, strict=False))
    first_scale = ring.select_scale(b"", headers[:1], is_final=False, pending_counts=counts)
    final_scale = ring.decode_scale(ring.select_scale(first_scale, headers, is_final=True, pending_counts={}))
    assert final_scale.code_bits == expected_bits and final_scale.steps == decode_scale(first_scale).steps


@pytest.mark.parametrize(("version", "code_bits"), [(5, 24), (6, 16)])
def test_narrow_first_scale_is_extended_if_a_later_update_needs_that(version, code_bits):
    """Before format 6, the dither of the large 16-bit weights dwarfs the only other step."""
    study, base = create_study(3, format_version=version), {"w": np.full((64, 64), 64, ml_dtypes.bfloat16)}
    base["w"][0] = 1e-3
    updates = [{"w": base["w"].copy()} for _ in range(3)]
    for update, step in zip(updates, (1e-3, 2e-3, 3e-3), strict=True):
        update["w"][0] += ml_dtypes.bfloat16(step)
    arithmetic = RingRound(base, updates, format_version=version)
    headers = [
        replace(study.create_update(index), **profile._asdict())
        for index, profile in enumerate(arithmetic.profiles.values())
    ]
    with mock.patch("swarmledger.masking.ring.MIN_NARROW_START_BYTES", 0):
        ring = RoundRing(study.state, arithmetic.layout)
    scale = decode_scale(ring.select_scale(encode_scale(arithmetic.choose_scale()), headers, is_final=True))
    assert (scale.code_bits, scale.withheld_tensors) == (code_bits, {})
