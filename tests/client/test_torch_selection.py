"""Which tensors are shared, for the models that users have."""

import copy

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch import nn  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback, load_model, save_model  # noqa: E402


class FocalLoss(nn.Module):
    def __init__(self, alpha):
        super().__init__()
        self.register_buffer("alpha", torch.tensor(alpha))


class NetworkWithLoss(nn.Module):
    def __init__(self, class_weight=1.0):
        super().__init__()
        self.backbone = nn.Linear(4, 4)
        self.norm = nn.BatchNorm1d(4)
        self.head = nn.Linear(4, 2)
        self.objective = nn.CrossEntropyLoss(weight=torch.tensor([1.0, class_weight]))
        self.auxiliary = FocalLoss(class_weight)

    def forward(self, inputs):
        return self.head(self.norm(self.backbone(inputs)))


@pytest.fixture
def train_two_rounds(start_fake_peer):
    def train(model, initial_model, **options):
        peer = start_fake_peer(initial_model, auto_commit=True, max_rounds=2)
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, **options)
        callback.on_train_begin()
        while not callback.should_stop:
            optimizer.zero_grad()
            model(torch.randn(8, 4)).square().mean().backward()
            optimizer.step()
            callback.on_batch_end()
        callback.on_train_end()
        assert peer.models[2] != peer.models[0]
        return peer.models[2]

    return train


def list_names(model_file):
    return sorted(safetensors.torch.load(model_file))


def test_loss_buffers_stay_local_and_the_enclosing_network_does_not(train_two_rounds, serialize_model):
    model = nn.Sequential(NetworkWithLoss(20.0))
    final_model = train_two_rounds(model, serialize_model(nn.Sequential(NetworkWithLoss())))
    assert (model[0].objective.weight.tolist(), model[0].auxiliary.alpha.item()) == ([1, 20], 20)
    assert model.state_dict().keys() - set(list_names(final_model)) == {"0.objective.weight", "0.auxiliary.alpha"}
    assert serialize_model(model) == final_model


def test_study_that_contains_loss_buffers_neither_overwrites_nor_receives_them(train_two_rounds, serialize_model):
    model = NetworkWithLoss(20.0)
    final_model = train_two_rounds(model, safetensors.torch.save(NetworkWithLoss().state_dict()))
    assert model.objective.weight.tolist() == [1, 20]
    assert safetensors.torch.load(final_model)["objective.weight"].tolist() == [1, 1]
    assert serialize_model(model) == final_model


@pytest.mark.parametrize(("local_tensors", "expected_weight"), [((), 1), ("class_weights", 20)])
def test_other_site_specific_buffer_is_reported_or_kept(train_two_rounds, caplog, local_tensors, expected_weight):
    model = nn.Linear(4, 2)
    model.register_buffer("class_weights", torch.tensor(1.0))
    initial_model = safetensors.torch.save(model.state_dict())
    model.class_weights.fill_(20)
    train_two_rounds(model, initial_model, local_tensors=local_tensors)
    assert model.class_weights == expected_weight
    assert caplog.text.count("(class_weights)") == (not local_tensors)


@pytest.mark.parametrize("patterns", [["head.*", "norm.*"], ["*", "!backbone.*"]])
def test_local_tensors_train_at_the_site(train_two_rounds, serialize_model, tmp_path, patterns):
    model = NetworkWithLoss()
    initial_head = model.head.weight.clone()
    final_model = train_two_rounds(model, serialize_model(NetworkWithLoss(), patterns), local_tensors=patterns)
    assert list_names(final_model) == ["backbone.bias", "backbone.weight"]
    assert not torch.equal(model.head.weight, initial_head) and model.norm.num_batches_tracked == 2
    assert "head.weight" in list_names(serialize_model(model))
    assert serialize_model(model, patterns) == final_model
    other_model = NetworkWithLoss()
    with pytest.raises(SwarmLedgerError, match=r"'head.bias' of the module is missing.*local_tensors"):
        load_model(other_model, tmp_path / "model.safetensors")
    with pytest.raises(SwarmLedgerError, match=r"lacks the trained local tensors head\.bias.*genesis_path"):
        load_model(other_model, tmp_path / "model.safetensors", patterns)
    load_model(other_model, tmp_path / "model.safetensors", patterns, keep_local_tensors=True)
    assert torch.equal(other_model.backbone.weight, model.backbone.weight)


@pytest.mark.parametrize(
    ("patterns", "expected_message"),
    [(["heads.*"], "'heads.*' matches no tensor"), (["head.*"], "but the model file has it"), ("*", "no tensor to")],
)
def test_wrong_local_tensors_are_refused(train_two_rounds, serialize_model, patterns, expected_message):
    with pytest.raises(SwarmLedgerError, match=expected_message):
        train_two_rounds(NetworkWithLoss(), serialize_model(NetworkWithLoss()), local_tensors=patterns)


def test_non_finite_local_parameter_is_restored(start_fake_peer, serialize_model):
    model = NetworkWithLoss()
    peer = start_fake_peer(serialize_model(model, "head.*"))
    expected = copy.deepcopy(model.state_dict())
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, local_tensors="head.*")
    callback.on_train_begin()
    model.head.bias.data[0] = float("nan")
    callback.on_batch_end()
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)
    assert peer.updates == {}


def test_mask_with_infinity_stays_local(train_two_rounds, serialize_model):
    model = nn.Linear(4, 2)
    model.register_buffer("mask", nn.Transformer.generate_square_subsequent_mask(2))
    model.register_buffer("minimum", torch.tensor(float("inf")))
    model.register_forward_hook(lambda module, inputs, output: module.minimum.fill_(0) + output)
    final_model = train_two_rounds(model, serialize_model(model))
    assert list_names(final_model) == ["bias", "weight"]
    assert model.mask.tolist() == [[0, float("-inf")], [0, 0]]
    assert serialize_model(model) == final_model


def create_quantized_model():
    model = nn.Sequential(torch.ao.quantization.QuantStub(), nn.Linear(4, 2))
    model.qconfig = torch.ao.quantization.get_default_qat_qconfig("fbgemm")
    return torch.ao.quantization.prepare_qat(model)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("has_observers", [False, True])
def test_quantization_observers_train(train_two_rounds, serialize_model, has_observers):
    model = create_quantized_model()
    if has_observers:
        model(torch.randn(8, 4))
    initial_model, model = serialize_model(model), create_quantized_model()
    final_model = train_two_rounds(model, initial_model)
    assert list_names(final_model) == (sorted(model.state_dict()) if has_observers else ["1.bias", "1.weight"])
    assert model[1].weight_fake_quant.activation_post_process.min_val.isfinite().tolist() == [True, True]
    assert serialize_model(model) == final_model


def test_inference_and_expanded_buffers_are_loaded(train_two_rounds, serialize_model):
    model = nn.Linear(4, 2)
    model.register_buffer("grid", torch.ones(2))
    model.register_buffer("positions", torch.arange(3).expand(2, 3))
    initial_model = serialize_model(model)
    with torch.inference_mode():
        model.grid = torch.zeros(2)
    train_two_rounds(model, initial_model)
    assert model.grid.tolist() == [1, 1] and not model.grid.is_inference()


def test_saved_model_has_the_tied_names_of_the_study(train_two_rounds, serialize_model, tmp_path):
    def create_tied_model():
        model = nn.Sequential(nn.Linear(4, 4, bias=False), nn.Linear(4, 4, bias=False))
        model[1].weight = model[0].weight
        return model

    model, other_model = create_tied_model(), create_tied_model()
    final_model = train_two_rounds(model, safetensors.torch.save({"1.weight": torch.eye(4)}))
    assert serialize_model(model) == serialize_model(copy.deepcopy(model)) == final_model
    load_model(other_model, tmp_path / "model.safetensors")
    assert serialize_model(other_model) == final_model


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("has_prefixed_study", [False, True])
@pytest.mark.parametrize("wrapper_name", [pytest.param("opacus", marks=pytest.mark.slow), "data_parallel", "nested"])
def test_wrappers_do_not_change_the_names(train_two_rounds, serialize_model, wrapper_name, has_prefixed_study):
    model = nn.Sequential(nn.Linear(4, 2))
    plain_model = serialize_model(model)
    if wrapper_name == "opacus":
        model = pytest.importorskip("opacus").GradSampleModule(model)
    else:
        model = nn.DataParallel(model) if wrapper_name == "data_parallel" else nn.Sequential(nn.DataParallel(model[0]))
    initial_model = safetensors.torch.save(model.state_dict()) if has_prefixed_study else plain_model
    final_model = train_two_rounds(model, initial_model)
    assert list_names(final_model) == list_names(initial_model)
    assert serialize_model(model) == final_model


class ExtraStateModule(nn.Linear):
    def get_extra_state(self):
        return {"version": 1}

    def set_extra_state(self, state):
        pass


def test_extra_state_can_be_local(train_two_rounds, serialize_model):
    model = ExtraStateModule(4, 2)
    final_model = train_two_rounds(model, serialize_model(model, "_extra_state"), local_tensors="_extra_state")
    assert list_names(final_model) == ["bias", "weight"]


@pytest.mark.parametrize(
    ("create_model", "expected_message"),
    [
        (lambda: nn.LazyLinear(2), "run one forward pass first"),
        (lambda: nn.Linear(2, 2, device="meta"), "on the meta device"),
        (lambda: ExtraStateModule(2, 2), "'_extra_state' is a dict.*local_tensors"),
    ],
)
def test_unsupported_model_is_refused_without_a_peer(tmp_path, create_model, expected_message):
    with pytest.raises(SwarmLedgerError, match=expected_message):
        SwarmCallback(create_model(), tmp_path, sample_count=1).on_train_begin()
    with pytest.raises(SwarmLedgerError, match=expected_message):
        save_model(create_model(), tmp_path / "model")


@pytest.mark.filterwarnings("ignore")
def test_fsdp1_is_refused_with_the_remedy(tmp_path):
    from torch.distributed import fsdp

    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/store", rank=0, world_size=1)
    try:
        model = fsdp.FullyShardedDataParallel(nn.Linear(2, 2), device_id=torch.device("cpu"))
        with pytest.raises(SwarmLedgerError, match=r"is sharded.*use DistributedDataParallel"):
            SwarmCallback(model, tmp_path, sample_count=1).on_train_begin()
    finally:
        torch.distributed.destroy_process_group()
