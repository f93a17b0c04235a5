"""Modules whose forward pass, loss or `load_state_dict` has side effects, and those of TorchScript."""

import copy
import hashlib
import pickle

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch import nn  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.merge.schema import SchemaError  # noqa: E402
from swarmledger.torch import SwarmCallback, load_model, save_model  # noqa: E402
from tests.client.test_trained_local_tensors import assert_same_state  # noqa: E402
from tests.support.cluster import run_command  # noqa: E402

INPUTS = torch.arange(8.0).reshape(2, 4)


class ConstrainedLayer(nn.Linear):
    """Each forward pass limits the norm of the weights, and keeps its inputs."""

    def __init__(self):
        torch.manual_seed(0)
        super().__init__(4, 2)
        self.register_buffer("last_inputs", torch.zeros(2, 4))

    def forward(self, inputs):
        self.last_inputs = inputs.clone()
        self.weight.data = self.weight.data.renorm(2, 0, 0.1)
        return super().forward(inputs)


def take_step(model, optimizer, calls_train=True):
    optimizer.zero_grad()
    (model.train() if calls_train else model)(INPUTS).sum().backward()
    optimizer.step()


@pytest.fixture
def run_study(start_fake_peer, serialize_model):
    def run(model, initial_model=None, calls_train=True, **options):
        model_bytes = serialize_model(initial_model or model, options.get("local_tensors", ()))
        peer = start_fake_peer(model_bytes, auto_commit=True, max_rounds=2)
        peer.max_steps, peer.seconds_left = 2, 10**6
        optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, optimizer=optimizer, **options)
        callback.on_train_begin()
        while not callback.should_stop:
            take_step(model, optimizer, calls_train)
            callback.on_batch_end()
        callback.on_train_end()
        return [safetensors.torch.load(item) for item in peer.models]

    return run


def train_alone():
    optimizer = torch.optim.SGD((model := ConstrainedLayer()).parameters(), lr=0.01)
    for _ in range(4):
        take_step(model, optimizer)
    return model.state_dict()


@pytest.mark.parametrize("batch_size", [2, 3])
def test_evaluate_model_changes_neither_an_update_nor_the_merged_model(run_study, caplog, batch_size):
    hook_states = []
    states = run_study(
        ConstrainedLayer(),
        evaluate_model=lambda module: {"sum": module(torch.ones(batch_size, 4)).sum()},
        on_merged_model=lambda module, round_number: hook_states.append(copy.deepcopy(module.state_dict())),
    )
    assert_same_state(states[-1], train_alone())
    for hook_state, state in zip(hook_states, states[1:], strict=True):
        assert_same_state(hook_state, state)
    assert caplog.text.count("evaluate_model has changed the shared tensors") == 1


def test_old_checkpoint_with_the_signs_of_the_committed_model_is_refused(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(model := nn.Linear(4, 2)))
    model.load_state_dict(checkpoint := {name: 0.99 * value for name, value in model.state_dict().items()})
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-5)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, optimizer=optimizer, sync_frequency=9)
    callback.on_train_begin()
    model.load_state_dict(checkpoint)
    with pytest.raises(SwarmLedgerError, match="Restore a checkpoint before on_train_begin"):
        take_step(model, optimizer)
    callback.close()


def test_renormalization_before_the_training_is_no_copy_of_the_weights(run_study):
    class IndexEmbedding(nn.Embedding):
        def forward(self, inputs):
            return super().forward(inputs.long())

    torch.manual_seed(0)
    initial_model = nn.Sequential(IndexEmbedding(8, 4, max_norm=0.1), nn.Linear(4, 2))
    (model := copy.deepcopy(initial_model))(INPUTS)
    assert len(run_study(model, initial_model)) == 3


def test_layer_initializes_itself_from_a_training_batch_after_evaluate_model(run_study):
    class InitializingLayer(nn.Linear):
        def forward(self, inputs):
            if not self.is_initialized:
                self.scale, self.is_initialized = inputs.max(), True
            return super().forward(inputs / self.scale)

    (model := InitializingLayer(4, 2)).register_buffer("scale", torch.ones(()))
    model.is_initialized = False
    states = run_study(model, evaluate_model=lambda module: {"sum": module(2 * INPUTS).sum()})
    assert states[-1]["scale"] == INPUTS.max()


def test_constraint_of_a_forward_pass_before_the_training_is_no_copy_of_the_weights(run_study):
    (model := ConstrainedLayer())(INPUTS)
    assert_same_state(run_study(model, ConstrainedLayer())[-1], train_alone())


def test_load_state_dict_gets_no_empty_state(run_study):
    class CheckedLayer(nn.Linear):
        def load_state_dict(self, state_dict, **options):
            assert state_dict["weight"].shape == self.weight.shape
            return super().load_state_dict(state_dict, **options)

    assert len(run_study(CheckedLayer(4, 2))) == 3


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize("method_name", ["__call__", "forward"])
@pytest.mark.parametrize("calls_train", [True, False])
def test_frozen_torchscript_backbone_keeps_its_statistics(run_study, method_name, calls_train):
    backbone = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4)).requires_grad_(False)
    model = nn.Sequential(torch.jit.script(copy.deepcopy(backbone)), nn.Linear(4, 2))
    model.forward = lambda inputs: model[1](getattr(model[0], method_name)(inputs))
    run_study(model, calls_train=calls_train, local_tensors="0.*")
    assert_same_state(model[0].state_dict(), backbone.state_dict())
    model(INPUTS)
    assert model.state_dict()["0.1.num_batches_tracked"] == 1


def test_hook_in_a_pickled_module_of_an_earlier_release_is_loaded():
    hook = pickle.loads(b"cswarmledger.torch.replica\n_enter_evaluation_mode\n.")
    (layer := nn.BatchNorm1d(4)).register_forward_pre_hook(hook)
    layer(INPUTS)
    assert layer.num_batches_tracked == 0


def create_loss_model(center):
    model = nn.ModuleDict({"encoder": nn.Linear(4, 2), "loss": nn.MSELoss()})
    model.loss.center = nn.Parameter(torch.tensor(center))
    model.loss.register_buffer("class_weight", torch.tensor(center))
    return model


@pytest.mark.parametrize(("is_trained", "expected_center"), [(True, 1), (False, 2)])
def test_load_model_sets_the_trained_loss_parameters_of_a_frozen_module(tmp_path, is_trained, expected_center):
    (model := create_loss_model(1.0)).loss.requires_grad_(is_trained)
    save_model(model, path := tmp_path / "model")
    load_model(loaded_model := create_loss_model(2.0).requires_grad_(False), path)
    assert (loaded_model.loss.center, loaded_model.loss.class_weight) == (expected_center, 2)


@pytest.mark.parametrize("uses_callback", [False, True])
@pytest.mark.parametrize(("pattern", "expected_center"), [("!loss.center", 1), ("loss.center", 2)])
def test_load_model_sets_a_frozen_loss_parameter_beside_trainable_ones(
    start_fake_peer, tmp_path, uses_callback, pattern, expected_center
):
    def load_with_patterns(patterns):
        if not uses_callback:
            return load_model(model, path, patterns)
        (callback := SwarmCallback(model, peer.site_directory, sample_count=1, local_tensors=patterns)).on_train_begin()
        return callback.close()

    save_model(create_loss_model(1.0), path := tmp_path / "model")
    peer = start_fake_peer(path.read_bytes())
    (model := create_loss_model(2.0)).loss.requires_grad_(False)
    with pytest.raises(SwarmLedgerError, match=r"'loss\.center' is a frozen parameter of a loss"):
        load_with_patterns([])
    load_with_patterns([pattern])
    assert (model.loss.center, model.loss.class_weight) == (expected_center, 2)


def test_load_model_keeps_class_weights_that_a_whole_state_dict_contains(tmp_path):
    models = [create_loss_model(center) for center in (1.0, 2.0)]
    for model in models:
        del model.loss.class_weight
    save_model(models[0], trained_path := tmp_path / "trained")
    for model in models:
        model.loss.requires_grad_(False)
    safetensors.torch.save_file(models[0].state_dict(), path := tmp_path / "state")
    # The file does not tell whether the parameter was trained.
    assert path.read_bytes() == trained_path.read_bytes()
    load_model(models[1], path, "loss.center")
    assert models[1].loss.center == 2


def test_new_study_loads_and_merges_a_loss_parameter_that_is_frozen_at_the_start(found_study, tmp_path):
    save_model(create_loss_model(1.0), tmp_path / "initial")
    site = found_study(tmp_path / "initial")[0].path
    (model := create_loss_model(2.0)).loss.requires_grad_(False)
    loaded_model = copy.deepcopy(model)
    (callback := SwarmCallback(model, site, sample_count=1, sync_frequency=1)).on_train_begin()
    assert model.loss.center == 1
    model.loss.center.data += 10
    callback.on_batch_end()
    callback.close()
    run_command("export", site, "--round", 1, "--output", path := tmp_path / "exported")
    load_model(loaded_model, path, genesis_path=site / "genesis.json")
    assert safetensors.torch.load_file(path)["loss.center"] == loaded_model.loss.center == 11
    save_model(loaded_model.requires_grad_(True), saved_path := tmp_path / "saved")
    assert hashlib.sha256(saved_path.read_bytes()).hexdigest() == callback.model_hash


def test_evaluation_mode_of_a_hook_with_monte_carlo_dropout_is_undone(run_study):
    model = nn.Sequential(nn.Linear(4, 2), nn.Dropout())
    run_study(model, on_merged_model=lambda module, round_number: module.eval()[1].train())
    assert all(layer.training for layer in model.modules())


def test_evaluation_mode_of_the_whole_module_is_undone(run_study):
    model = nn.Sequential(nn.Linear(4, 2), nn.Dropout().eval())
    run_study(model, calls_train=False, on_merged_model=lambda module, round_number: module.eval())
    assert [layer.training for layer in model.modules()] == [True, True, False]


@pytest.mark.parametrize("path", ["0", "0.1"])
def test_evaluation_mode_of_a_submodule_raises_and_is_undone(run_study, path):
    model = nn.Sequential(nn.Sequential(nn.Linear(4, 4), nn.Dropout()), nn.Linear(4, 2))
    with pytest.raises(SwarmLedgerError, match=f"on_merged_model has left the submodule '{path}' .* callback.modify"):
        run_study(model, on_merged_model=lambda module, round_number: module.get_submodule(path).eval())
    assert all(layer.training for layer in model.modules())


@pytest.mark.xfail(strict=True, raises=SwarmLedgerError, reason="the rounding error counts as a change of the backbone")
def test_checkpoint_of_a_backbone_that_each_forward_pass_rounds_fits_the_original(run_study, tmp_path):
    """PEFT merges and unmerges a LoRA of `nn.MultiheadAttention` in each forward pass."""

    class MergingLayer(nn.Linear):
        def forward(self, inputs):
            self.weight.data = self.weight.data + 3 - 3
            return super().forward(inputs)

    torch.manual_seed(0)
    model = nn.Sequential(MergingLayer(4, 4).requires_grad_(False), nn.Linear(4, 2))
    new_model = copy.deepcopy(model)
    run_study(model, local_tensors="0.*")
    save_model(model, tmp_path / "final", "0.*")
    load_model(new_model, tmp_path / "final", "0.*")


def test_load_model_needs_no_statistics_of_an_original_that_peft_has_replaced(tmp_path):
    layers = {"original_module": nn.BatchNorm1d(4).requires_grad_(False), "modules_to_save": nn.BatchNorm1d(4)}
    model = nn.Sequential(nn.ModuleDict(layers))
    loaded_model, patterns = copy.deepcopy(model), ["*", "!*.modules_to_save.*"]
    layers["modules_to_save"](INPUTS)
    save_model(model, tmp_path / "model", patterns)
    load_model(loaded_model, tmp_path / "model", patterns)
    assert_same_state(loaded_model.state_dict(), model.state_dict())


def create_two_layers():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(4, 2), nn.Linear(2, 1))


def start_two_layers(model, site):
    (callback := SwarmCallback(model, site, sample_count=1, sync_frequency=1, local_tensors="1.*")).on_train_begin()
    return callback


def train_one_round(model, callback):
    model[0].bias.data += 1
    callback.on_batch_end()


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "config_name",
    [
        "PrefixTuningConfig",
        "PromptTuningConfig",
        pytest.param(
            "PromptEncoderConfig",
            marks=pytest.mark.xfail(strict=True, raises=SchemaError, reason="the adapter lacks the encoder's weights"),
        ),
    ],
)
def test_load_model_reads_a_prompt_adapter(tmp_path, config_name):
    peft, transformers = pytest.importorskip("peft"), pytest.importorskip("transformers")
    backbone = transformers.GPT2LMHeadModel(transformers.GPT2Config(vocab_size=8, n_embd=4, n_layer=1, n_head=1))
    model = peft.get_peft_model(backbone, getattr(peft, config_name)(task_type="CAUSAL_LM", num_virtual_tokens=2))
    loaded_model = copy.deepcopy(model)
    model.prompt_encoder["default"].embedding.weight.data += 1
    model.save_pretrained(tmp_path / "adapter", save_embedding_layers=False)
    load_model(loaded_model, tmp_path / "adapter", ["*", "!prompt_encoder.*"])
    assert_same_state(loaded_model.state_dict(), model.state_dict())


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_hook_can_script_a_module_with_a_frozen_normalization(run_study, tmp_path):
    model, path = nn.Sequential(nn.BatchNorm1d(4).requires_grad_(False), nn.Linear(4, 2)), tmp_path / "exported"
    run_study(model, local_tensors="0.*", on_merged_model=lambda module, _: torch.jit.script(module).save(path))
    assert torch.jit.load(path)(INPUTS).allclose(model.eval()(INPUTS))


@pytest.mark.slow
def test_compiled_module_keeps_a_frozen_normalization_in_one_graph(run_study):
    backbone = nn.Sequential(nn.BatchNorm1d(4), nn.BatchNorm1d(4).eval()).requires_grad_(False)
    model, graphs = nn.Sequential(backbone, nn.Linear(4, 2)), []
    torch.compiler.reset()
    options = {"backend": lambda graph, _: graphs.append(graph) or graph, "fullgraph": True}
    model.forward = torch.compile(lambda inputs: model[1](model[0](inputs)), **options)
    run_study(model, calls_train=False, local_tensors="0.*")
    assert len(graphs) == 1
    assert [(layer.num_batches_tracked, layer.training) for layer in backbone] == [(0, True), (0, False)]


def test_forward_pass_of_a_hook_keeps_the_statistics_of_a_frozen_normalization(run_study):
    model = nn.Sequential(nn.BatchNorm1d(4).requires_grad_(False), nn.Linear(4, 2))
    run_study(model, local_tensors="0.*", on_merged_model=lambda module, _: module.train()(INPUTS))
    assert model[0].num_batches_tracked == 0


@pytest.mark.filterwarnings("ignore:.*torch.ao")
def test_copy_of_a_frozen_normalization_can_be_fused(run_study):
    backbone, copies = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4)).requires_grad_(False), []
    model = nn.Sequential(backbone, nn.Linear(4, 2))
    run_study(model, local_tensors="0.*", on_merged_model=lambda module, _: copies.append(copy.deepcopy(module)))
    fused_model = torch.ao.quantization.fuse_modules(copies[0].eval(), [["0.0", "0.1"]])
    torch.testing.assert_close(fused_model(INPUTS), copies[0](INPUTS), atol=1e-4, rtol=1e-4)


def test_restart_accepts_a_first_local_file_that_a_hook_has_written(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(create_two_layers()), auto_commit=True, max_rounds=4)
    options = {"sync_frequency": 1, "on_merged_model": lambda module, _: setattr(module, "cache", torch.ones(1))}
    for _ in range(2):
        (model := create_two_layers()).register_buffer("cache", None)
        (callback := SwarmCallback(model, peer.site_directory, sample_count=1, **options)).on_train_begin()
        train_one_round(model, callback)
        callback.close()
    assert callback.model_round == 2


def test_revert_warns_about_other_averages_beside_an_averaged_model(start_fake_peer, serialize_model, caplog):
    peer = start_fake_peer(serialize_model(model := create_two_layers()), auto_commit=True, max_rounds=4)
    peer.changes, average = {2: [{"type": "revert"}]}, torch.optim.swa_utils.AveragedModel(model)
    (callback := SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1)).on_train_begin()
    for _ in range(2):
        average.update_parameters(model)
        train_one_round(model, callback)
    callback.close()
    assert (average.n_averaged, caplog.text.count("reset it in on_revert")) == (0, 1)


def test_hook_may_reset_a_trainable_local_parameter_after_a_restart(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(model := create_two_layers(), "1.*"), auto_commit=True, max_rounds=4)
    callback = start_two_layers(model, peer.site_directory)
    model[1].bias.data.fill_(5)
    train_one_round(model, callback)
    callback.close()
    optimizer = torch.optim.SGD((model := create_two_layers())[0].parameters())
    options = {"local_tensors": "1.*", "on_merged_model": lambda module, _: module[1].bias.data.zero_()}
    (callback := SwarmCallback(model, peer.site_directory, sample_count=1, **options)).on_train_begin()
    optimizer.step()
    train_one_round(model, callback)
    callback.on_train_end()
    assert list(peer.updates) == [1, 2]
