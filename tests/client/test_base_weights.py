"""An adapter trains on a frozen base that is quantized or offloaded, and that base is still compared."""

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback, load_model, save_model  # noqa: E402

PATTERNS = ["*", "!adapter.*"]
INPUTS = torch.linspace(-1, 1, 128).reshape(2, 64)
pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]


def convert_base(base, kind, offload_directory):
    if kind.startswith("bitsandbytes"):
        layers = pytest.importorskip("bitsandbytes").nn
        if kind == "bitsandbytes-4":
            # Its forward pass casts the bias, and on some CPUs repacks the scales.
            layer = layers.Linear4bit(64, 64, compute_dtype=torch.bfloat16)
        else:
            layer = layers.Linear8bitLt(64, 64, has_fp16_weights=False)
        layer.load_state_dict(base[0].state_dict())
        base[0] = layer.to("cpu")
    elif kind == "torchao":
        quantization = pytest.importorskip("torchao.quantization")
        quantization.quantize_(base, quantization.Int8WeightOnlyConfig())
    elif kind == "torch":
        torch.ao.quantization.quantize_dynamic(base, inplace=True)
    elif kind == "cpu_offload":
        pytest.importorskip("accelerate").cpu_offload(base, torch.device("cpu"))
    elif kind == "disk_offload":
        pytest.importorskip("accelerate").disk_offload(base, offload_directory, torch.device("cpu"))


@pytest.mark.parametrize(
    "kind", ["bitsandbytes-4", "bitsandbytes-8", "torchao", "torch", "cpu_offload", "disk_offload"]
)
def test_adapter_trains_and_restarts_on_its_base(start_fake_peer, serialize_model, tmp_path_factory, kind):
    def create_model(seed=0, kind=kind):
        torch.manual_seed(seed)
        model = nn.Sequential()
        model.base, model.adapter = nn.Sequential(nn.Linear(64, 64)), nn.Linear(64, 2)
        convert_base(model.base, kind, tmp_path_factory.mktemp("offload"))
        model.base.requires_grad_(False)
        return model

    def start_trainer(model, patterns=PATTERNS):
        options = {"local_tensors": patterns, "evaluate_model": lambda module: {"sum": module(INPUTS).sum()}}
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=2, **options)
        callback.on_train_begin()
        return callback

    peer = start_fake_peer(serialize_model(create_model(), PATTERNS), auto_commit=True)
    peer.seconds_left = 10**6
    for _ in range(2):
        callback = start_trainer(model := create_model())
        for _ in range(2):
            model(INPUTS).square().mean().backward()
            torch.optim.SGD(model.adapter.parameters(), lr=0.1).step()
            callback.on_batch_end()
            with callback.use_committed_model():
                model(INPUTS)
        callback.on_train_end()
    assert len(set(peer.models)) == 3
    save_model(model, path := tmp_path_factory.mktemp("model") / "final", PATTERNS)
    load_model(loaded_model := create_model(), path, PATTERNS)
    assert torch.equal(loaded_model.adapter.weight, model.adapter.weight)
    with pytest.raises(SwarmLedgerError, match="frozen local tensor 'base"):
        start_trainer(create_model(seed=1))
    start_trainer(create_model(kind="plain"), ["~*", "!adapter.*"]).close()
