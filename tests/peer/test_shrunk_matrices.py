"""A step that only clamps a matrix or moves it toward zero hides no other site's step, and must be hidden itself."""

import numpy as np
import pytest

from harness.withholding import WithholdingLimits, list_withholding_errors
from swarmledger.masking.shrinkage import ShrinkageDetector
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.ring.segments import RingLayout
from swarmledger.merge.schema import NUMPY_DTYPES, TensorSpec
from tests.peer.test_contributions import SETTINGS
from tests.peer.test_decayed_matrices import apply_weight_decay
from tests.peer.test_repeated_matrices import BASE, create_steps, create_updates
from tests.peer.test_sum_combinations import submit_steps

WEIGHT = BASE["weight"]
STEPS_WITHOUT_DATA = {
    "l2_penalty_of_adam": -1e-3 * np.sign(WEIGHT),
    "clamp": WEIGHT.clip(-0.15, 0.15) - WEIGHT,
    "many_unreported_steps": apply_weight_decay(WEIGHT, 3000, 1e-6) - WEIGHT,
}


def submit_shrunk_steps(create_cluster, step, shrunk_count, trained_count):
    """Return whether the tensor `weight` is merged. The other sites leave it unchanged."""
    cluster, steps = create_cluster(4, weights=BASE, secure_aggregation=True, **SETTINGS), create_steps(4, 1)
    for index in range(trained_count, 4):
        steps[index]["weight"] = step * (index < trained_count + shrunk_count)
    sums = submit_steps(cluster, steps)
    assert sums["head"].any()
    entry = cluster[0].get_entry(1)
    assert not list(list_withholding_errors(entry, BASE, create_updates(steps), WithholdingLimits(3, 1000)))
    return sums["weight"].any()


@pytest.mark.parametrize("name", STEPS_WITHOUT_DATA)
def test_undeclared_step_without_data_does_not_hide_the_only_site_that_trains_a_matrix(create_cluster, name):
    assert not submit_shrunk_steps(create_cluster, STEPS_WITHOUT_DATA[name], 3, 1)


@pytest.mark.parametrize(("shrunk_count", "trained_count", "is_merged"), [(4, 0, True), (1, 3, True), (1, 0, False)])
def test_shrunk_matrix_is_merged_if_enough_steps_hide_it(create_cluster, shrunk_count, trained_count, is_merged):
    step = STEPS_WITHOUT_DATA["l2_penalty_of_adam"]
    assert submit_shrunk_steps(create_cluster, step, shrunk_count, trained_count) == is_merged


@pytest.mark.parametrize(("trained_count", "is_merged"), [(0, True), (1, False), (3, True)])
def test_undeclared_weight_decay_does_not_hide_the_steps_of_a_vector(create_cluster, trained_count, is_merged):
    weights, generator = BASE | {"norm": np.ones(64, "f4")}, np.random.default_rng(0)
    cluster, steps = create_cluster(4, weights=weights, secure_aggregation=True, **SETTINGS), create_steps(4, 1)
    for index, step in steps.items():
        step["norm"] = generator.normal(0, 0.01, 64) if index < trained_count else -1e-3 * weights["norm"]
    assert submit_steps(cluster, steps)["norm"].any() == is_merged
    updates = [weights | {name: (weights[name] + step[name]).astype("f4") for name in step} for step in steps.values()]
    assert not list(list_withholding_errors(cluster[0].get_entry(1), weights, updates, WithholdingLimits(3, 1000)))


def test_vector_is_shrunk_only_if_its_decay_rates_agree():
    generator = np.random.default_rng(0)
    base = generator.normal(1, 0.1, 64).astype("f4")
    assert is_tensor_shrunk(apply_weight_decay(base, 1000, 1e-6), base, step_count=1000)
    assert not is_tensor_shrunk(generator.uniform(0.01, 0.02, 64), base)
    assert not is_tensor_shrunk(base[:4] * 0.99, base[:4])


@pytest.mark.parametrize("name", ["norm.weight", "norm.running_var"])
def test_vector_that_data_reduces_at_similar_rates_is_merged(create_cluster, name):
    weights, generator = BASE | {name: np.ones(64, "f4")}, np.random.default_rng(0)
    cluster, steps = create_cluster(3, weights=weights, secure_aggregation=True, **SETTINGS), create_steps(3, 1)
    for step, rate in zip(steps.values(), (0.19, 0.57, 0.96), strict=True):
        step[name] = rate * (generator.uniform(2e-4, 6e-4, 64) - 1)
    assert submit_steps(cluster, steps)[name].all()
    updates = [weights | {name: (weights[name] + step[name]).astype("f4") for name in step} for step in steps.values()]
    entry, limits = cluster[0].get_entry(1), WithholdingLimits(3, 1000)
    entry["ring_scale"]["withheld_tensors"] = {name: "too_few_sites"}
    assert "do not justify" in next(list_withholding_errors(entry, weights, updates, limits))


@pytest.mark.parametrize("step_count", [0, 2, 1000])
@pytest.mark.parametrize("base_spread", [0, 1e-4])
def test_gain_with_a_weak_gradient_is_no_shrinkage(step_count, base_spread):
    generator = np.random.default_rng(0)
    base = generator.normal(1, base_spread, 64)
    assert not is_tensor_shrunk(0.998 * base + generator.normal(0, 1e-5, 64), base, step_count=step_count)


def test_statistic_is_no_shrinkage():
    base = np.ones(64)
    assert is_tensor_shrunk(0.81 * base, base)
    assert not is_tensor_shrunk(0.81 * base, base, name="norm.running_var")


@pytest.mark.parametrize(("mean", "spread"), [(1, 0), (1, 1e-4), (1, 0.2), (0, 0.1)])
@pytest.mark.parametrize(("optimizer_name", "options"), [("AdamW", {}), ("SGD", {}), ("SGD", {"momentum": 0.9})])
def test_decay_of_a_vector_by_torch_is_recognized(optimizer_name, options, mean, spread):
    torch = pytest.importorskip("torch")
    base = np.random.default_rng(0).normal(mean, spread, 256).astype("f4")
    vector = torch.tensor(base, requires_grad=True)
    optimizer = getattr(torch.optim, optimizer_name)([vector], 1e-3, weight_decay=0.01, **options)
    for step_count in range(1, 301):
        vector.grad = torch.zeros_like(vector)
        optimizer.step()
        assert is_tensor_shrunk(vector.detach().numpy(), base, step_count=step_count), step_count


def is_tensor_shrunk(values, base, dtype="F32", step_count=0, name="weight"):
    layout = ModelLayout([TensorSpec(name, dtype, base.shape)])
    models, size = [item.astype(NUMPY_DTYPES[dtype]).tobytes() for item in (values, base)], layout.chunk_size
    detector = ShrinkageDetector(RingLayout(layout))
    for index in range(layout.chunk_count):
        detector.add_chunk(index, *(data[index * size :][:size] for data in models), step_count)
    return bool(detector.find_shrunk_tensors())


@pytest.mark.parametrize("dtype", ["F16", "BF16", "F32", "F64"])
@pytest.mark.parametrize("shape", [(16, 16), (3, 174763), (700, 900)])
def test_steps_without_data_are_recognized_unless_one_row_has_a_gradient(dtype, shape):
    generator = np.random.default_rng(shape)
    base = generator.normal(0, 0.1, shape)
    for values in (
        base * 0.99,
        base - 2e-3 * np.sign(base),
        base.clip(-0.15, 0.15),
        base.clip(min=0.05),
        base.clip(-0.15, 0.15) * 0.99,
        np.where(abs(base) < 0.05, 0, base),
    ):
        assert is_tensor_shrunk(values, base, dtype)
        values[-1] += generator.normal(0, 0.1, shape[1])
        assert not is_tensor_shrunk(values, base, dtype)


@pytest.mark.parametrize("step_size", [0, 1e-7, 1e-4, 0.01, 0.1, 1, 100])
@pytest.mark.parametrize("base_size", [0, 0.1])
def test_random_step_is_no_shrinkage(step_size, base_size):
    generator = np.random.default_rng(0)
    for shape in [(2, 2), (4, 8), (8, 8), (64, 64)] * 50:
        base = generator.normal(0, base_size, shape)
        assert not is_tensor_shrunk(base + generator.normal(0, step_size, shape), base)


def test_step_that_reduces_a_positive_matrix_is_no_shrinkage():
    assert not is_tensor_shrunk(abs(WEIGHT) + 0.99, abs(WEIGHT) + 1)


def test_l2_penalty_of_torch_adam_is_recognized():
    torch = pytest.importorskip("torch")
    weight = torch.tensor(WEIGHT, requires_grad=True)
    optimizer = torch.optim.Adam([weight], 1e-3, weight_decay=1e-4)
    for step_index in range(300):
        weight.grad = torch.zeros_like(weight)
        optimizer.step()
        assert is_tensor_shrunk(weight.detach().numpy(), WEIGHT), step_index


@pytest.mark.parametrize(
    "base",
    [np.linspace(-1, 1, 16).reshape(4, 4), np.linspace(1, 2, 64).reshape(8, 8), np.linspace(-1, 1, 16)],
    ids=["small_matrix", "matrix_of_one_sign", "small_vector"],
)
def test_checker_refuses_to_withhold_a_tensor_that_cannot_be_shrunk(create_cluster, base):
    weights = BASE | {"other": base.astype("f4")}
    cluster, steps = create_cluster(3, weights=weights, secure_aggregation=True, **SETTINGS), create_steps(3, 1)
    for index, step in steps.items():
        step["other"] = -0.01 * (np.sign(base) if base.ndim > 1 else base) * (1 if index else -1)
    assert submit_steps(cluster, steps)["other"].all()
    updates = [weights | {name: (weights[name] + step[name]).astype("f4") for name in step} for step in steps.values()]
    entry, limits = cluster[0].get_entry(1), WithholdingLimits(3, 1000)
    entry["ring_scale"]["withheld_tensors"] = {"other": "too_few_sites"}
    assert "do not justify" in next(list_withholding_errors(entry, weights, updates, limits), "")
