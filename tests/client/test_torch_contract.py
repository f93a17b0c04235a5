"""Outside training steps, forward passes and `modify_model`, the shared tensors must not change."""

import contextlib
import copy
import gc
import io
import random

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch import nn  # noqa: E402

from swarmledger import Client  # noqa: E402
from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback, save_model  # noqa: E402
from swarmledger.torch.tensor_access import ModuleTensors  # noqa: E402

INPUTS = torch.arange(8.0).reshape(2, 4)


def create_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))


def take_step(model, forward=None):
    model.zero_grad()
    (forward or model)(INPUTS).square().sum().backward()
    torch.optim.SGD(model.parameters(), lr=0.01).step()


def expect_violation(names=".*"):
    return pytest.raises(SwarmLedgerError, match=f"tensors {names} have changed outside a training step.*modify_model")


@pytest.fixture
def start_training(start_fake_peer, serialize_model):
    with contextlib.ExitStack() as stack:

        def start(model, steps_per_round=3, **options):
            content = serialize_model(model, options.get("local_tensors", ()))
            peer = start_fake_peer(content, auto_commit=True, max_rounds=2)
            peer.max_steps, peer.seconds_left = steps_per_round, 10**6
            (callback := SwarmCallback(model, peer.site_directory, sample_count=1, **options)).on_train_begin()
            stack.callback(callback.close)
            return peer, callback

        yield start


def validate_average(model):
    backup = [parameter.data for parameter in model.parameters()]
    for parameter in model.parameters():
        parameter.data = parameter.data / 2
    model.eval()(INPUTS)
    for parameter, value in zip(model.train().parameters(), backup, strict=True):
        parameter.data = value


def undo_forward_pass(model):
    backup = copy.deepcopy(model.state_dict())
    torch.no_grad()(model)(INPUTS)
    model.load_state_dict(backup)


def take_sharpness_aware_step(model):
    model(INPUTS).sum().backward()
    model[0].weight.data += 0.1
    take_step(model)
    model[0].weight.data.sub_(0.1).clamp_(-0.2, 0.2)


STEPS = {
    "module": take_step,
    "submodules": lambda model: take_step(model, lambda inputs: model[2](model[1](model[0](inputs)))),
    "forward_methods": lambda model: take_step(model, lambda inputs: model[2].forward(model[1].forward(inputs))),
    "sharpness_aware": take_sharpness_aware_step,
}
ACTIONS_BETWEEN_STEPS = {
    "restored_swap": validate_average,
    "statistics_update": lambda model: torch.no_grad()(model)(INPUTS),
    "inference": lambda model: torch.inference_mode()(model)(INPUTS),
    "undone_forward_pass": undo_forward_pass,
    "training_of_a_copy": lambda model: take_step(copy.deepcopy(model)),
    "pickle": lambda model: torch.save(model, io.BytesIO()),
}


@pytest.mark.parametrize(
    ("step_name", "action_name"),
    [*((name, "restored_swap") for name in list(STEPS)[1:]), *(("module", name) for name in ACTIONS_BETWEEN_STEPS)],
)
def test_ordinary_loop_trains_as_without_the_callback(start_training, step_name, action_name):
    model, expected_model = create_model(), create_model()
    peer, callback = start_training(model)
    for _ in range(6):
        for item in (expected_model, model):
            ACTIONS_BETWEEN_STEPS[action_name](item)
            STEPS[step_name](item)
        callback.on_batch_end()
        callback.on_epoch_end()
    torch.testing.assert_close(safetensors.torch.load(peer.models[2]), expected_model.state_dict(), rtol=0, atol=0)


CHANGES = {
    "in_place": lambda layer: layer.weight.data.add_(1),
    "assigned_data": lambda layer: setattr(layer.weight, "data", layer.weight.data + 1),
    "assigned_parameter": lambda layer: setattr(layer, "weight", nn.Parameter(layer.weight.data + 1)),
}


@pytest.mark.parametrize("change_name", CHANGES)
@pytest.mark.parametrize("step_name", ["module", "submodules", "forward_methods"])
def test_change_between_steps_raises_before_any_update(start_training, step_name, change_name):
    peer, callback = start_training(model := create_model())
    for _ in range(2):
        STEPS[step_name](model)
        callback.on_batch_end()
    CHANGES[change_name](model[2])
    model.eval()(INPUTS)
    with expect_violation(r"2\.weight"):
        STEPS[step_name](model.train())
    with expect_violation():
        callback.on_batch_end()
    assert peer.updates == {}


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize("kind", ["module", "in_place", "function", "script"])
def test_compiled_training_has_one_graph_and_is_checked(start_training, kind):
    model, graphs = create_model(), []
    torch.compiler.reset()
    options = {"backend": lambda graph, _: graphs.append(graph) or graph, "fullgraph": True}
    if kind == "script":
        forward = model = torch.jit.script(model)
    elif kind == "in_place":
        model.forward = lambda inputs: nn.Sequential.forward(model, inputs)
        (forward := model).compile(**options)
    else:
        forward = torch.compile(model if kind == "module" else lambda inputs: model(inputs), **options)
    _, callback = start_training(model)
    for _ in range(4):
        take_step(model, lambda inputs: forward(inputs))
        callback.on_batch_end()
    model.load_state_dict(create_model().state_dict())
    with expect_violation():
        take_step(model, lambda inputs: forward(inputs))
    assert len(graphs) == (kind != "script")


def test_restored_head_of_a_model_with_many_small_tensors_raises(start_training):
    (model := create_model())[0].unused = nn.ParameterList(torch.zeros(2) for _ in range(600))
    _, callback = start_training(model, steps_per_round=9)
    checkpoints = []
    for _ in range(5):
        take_step(model)
        callback.on_batch_end()
        checkpoints.append(copy.deepcopy(model[2].state_dict()))
    model[2].load_state_dict(checkpoints[2])
    with expect_violation(r"2\.bias.* 2\.weight"):
        callback.on_train_end()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("first_step", [1, 3, 300])
def test_repeated_change_of_one_unsampled_value_raises(start_training, first_step, dtype):
    (model := create_model())[0].table = nn.Parameter(torch.zeros(33, 3, dtype=dtype).T)
    peer, callback = start_training(model, steps_per_round=600)
    with expect_violation(r"0\.table"):
        for step in range(1, 600):
            take_step(model)
            callback.on_batch_end()
            model[0].table.data[0, 1] += step >= first_step
    assert step == first_step + 1 and peer.updates == {}


def test_check_that_an_accelerator_defers_raises_before_the_update(start_training, monkeypatch):
    monkeypatch.setattr(torch.Tensor, "is_cpu", False, raising=False)
    peer, callback = start_training(model := create_model(), steps_per_round=2)
    model[0].bias.data += 1
    take_step(model)
    callback.on_batch_end()
    take_step(model)
    with expect_violation(r"0\.bias"):
        callback.on_batch_end()
    assert peer.updates == {}


@pytest.mark.parametrize("scope_name", ["on_batch_begin", "modify_model", "use_committed_model", "on_merged_model"])
def test_declared_change_is_part_of_the_next_update(start_training, scope_name):
    def change_model(*arguments):
        with callback.modify_model():
            model[0].bias.data += 100
            model[1].eval()

    nn.init.zeros_((model := nn.Sequential(nn.Linear(4, 1), nn.Dropout()))[0].bias)
    peer, callback = start_training(model, on_merged_model=change_model if scope_name == "on_merged_model" else None)
    for index in range(6):
        if index == 4 and scope_name == "on_batch_begin":
            callback.on_batch_begin()
            model[0].bias.data += 100
            model[1].eval()
        elif index == 4 and scope_name == "modify_model":
            change_model()
        elif index == 4 and scope_name == "use_committed_model":
            with callback.use_committed_model():
                change_model()
                assert model[0].bias == 3
        model(INPUTS)
        model[0].bias.data += 1
        callback.on_batch_end()
    callback.on_train_end()
    assert [safetensors.torch.load(item)["0.bias"] for item in peer.models] == [0, 3, 106]
    assert (model[0].bias, model[1].training) == (106, False)


@pytest.mark.parametrize("hook_name", ["evaluate_model", "on_merged_model"])
@pytest.mark.parametrize("is_discarded", [False, True])
def test_hook_must_not_leave_other_weights(start_training, hook_name, is_discarded):
    def score_average(module, *arguments):
        if callbacks:
            with callbacks[0].use_committed_model() if is_discarded else contextlib.nullcontext():
                module[2].bias.data += 1
                module(INPUTS)
        return {}

    callbacks = []
    callbacks.append(start_training(model := create_model(), 1, **{hook_name: score_average})[1])
    refusal = pytest.raises(SwarmLedgerError, match=rf"{hook_name} has changed the shared tensors .*2\.bias outside")
    with contextlib.nullcontext() if is_discarded else refusal:
        callbacks[0].on_batch_end()
    torch.testing.assert_close(model.state_dict(), create_model().state_dict(), rtol=0, atol=0)


@pytest.mark.parametrize("kind", ["submodule", "buffer"])
@pytest.mark.parametrize("step_index", [0, 1, None])
def test_tensor_that_is_created_after_on_train_begin_is_refused(start_training, kind, step_index):
    def add_tensor(module, *arguments):
        module.add_module("late", nn.PReLU()) if kind == "submodule" else module.register_buffer("late", torch.ones(1))

    peer, callback = start_training(model := create_model(), local_tensors="2.*", on_merged_model=add_tensor)
    with pytest.raises(SwarmLedgerError, match=r"late\S* were created after on_train_begin.*local_tensors"):
        for index in range(3):
            if index == step_index:
                add_tensor(model)
            take_step(model)
            callback.on_batch_end()
    assert list(peer.updates) == [1] * (step_index is None)
    for path in peer.site_directory.glob("local-tensors-*.safetensors"):
        assert safetensors.torch.load_file(path).keys() == {"2.weight", "2.bias"}


@pytest.mark.parametrize("is_closed", [False, True])
def test_callback_leaves_no_global_hook(start_fake_peer, serialize_model, is_closed):
    hooks = nn.modules.module._global_forward_pre_hooks
    previous_keys, peer = set(hooks), start_fake_peer(serialize_model(create_model()))
    (callback := SwarmCallback(create_model(), peer.site_directory, sample_count=1)).on_train_begin()
    assert set(hooks) - previous_keys
    if is_closed:
        callback.close()
    else:
        del callback
        gc.collect()
        nn.Identity()(INPUTS)
    assert set(hooks) <= previous_keys


@pytest.mark.parametrize("seed", range(20))
def test_checksum_names_exactly_the_changed_tensors(seed):
    generator, module = random.Random(seed), nn.Module()
    for index in range(12):
        shape = generator.choice([(), (0, 3), (1,), (5, 7), (2, 3, 4, 5), (300, 300)])
        value = torch.zeros(shape, dtype=generator.choice([torch.float32, torch.bfloat16, torch.float64, torch.int64]))
        if value.ndim > 1:
            value = generator.choice([value, value.transpose(0, 1), value[:, ::2]])
        module.register_buffer(
            f"buffer_{index}", value.fill_(torch.nan if value.is_floating_point() and index < 2 else 0)
        )
    tensors = ModuleTensors(module, names := list(module.state_dict()))
    checksum, changed_names = tensors.compute_checksum(), set(generator.sample(names, 4))
    assert tensors.compute_checksum().list_changed_names(checksum) == set()
    changed_names = {name for name in changed_names if module.get_buffer(name).fill_(1).numel()}
    with torch.autocast("cpu", torch.float16):
        assert tensors.compute_checksum().list_changed_names(checksum) == changed_names
    assert tensors.compute_checksum(frozenset(names[:6])).list_changed_names(checksum) == changed_names & set(names[:6])


def test_early_stopping_checkpoint_reaches_no_real_peer(found_study, tmp_path):
    save_model(model := create_model(), tmp_path / "initial")
    site = found_study(tmp_path / "initial", max_rounds=3)[0].path
    (callback := SwarmCallback(model, site, sample_count=1)).on_train_begin()
    checkpoints = []
    for _ in range(3):
        take_step(model)
        callback.on_batch_end()
        checkpoints.append(copy.deepcopy(model.state_dict()))
    model.load_state_dict(checkpoints[0])
    with expect_violation(), contextlib.closing(callback):
        callback.on_train_end()
    with Client(site) as client:
        assert (client.get_model().round, client.get_outcome(2)) == (1, None)
    torch.testing.assert_close(model.state_dict(), checkpoints[1], rtol=0, atol=0)
