"""Known issues of the callbacks' checks and ranks. Each test states the right behavior."""

import contextlib
import subprocess
import sys

import pytest

torch = pytest.importorskip("torch")

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback  # noqa: E402

REQUIRES_FSDP2 = pytest.mark.skipif(torch.__version__ < (2, 6), reason="needs FSDP2")
RANK_PREFIX = """
import os, sys, torch
from swarmledger.torch import SwarmCallback, save_model

directory, rank = sys.argv[1], int(sys.argv[2])
torch.distributed.init_process_group("gloo", init_method=f"file://{directory}/store", rank=rank, world_size=2)
torch.manual_seed(rank)
network = torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4))
"""
DDP_SCRIPT = """
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Sequential(network, torch.nn.Tanh()))
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
callback = SwarmCallback(network, f"{directory}/site-a", sample_count=16, sync_frequency=4)
callback.on_train_begin()
for _ in range(4):
    optimizer.zero_grad()
    model(torch.randn(8, 4)).square().mean().backward()
    optimizer.step()
    callback.on_batch_end()
callback.close()
"""
SHARDED_SCRIPT = """
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

fully_shard(network, mesh=init_device_mesh("cpu", (2,)))
for _ in range(6):
    save_model(network, f"{directory}/saved.safetensors")
    print(len(os.listdir("/proc/self/fd")), flush=True)
"""


def run_ranks(directory, script):
    """Return the completed process of rank 1."""
    command = [sys.executable, "-c", RANK_PREFIX + script, directory]
    with subprocess.Popen([*command, "0"], stdout=subprocess.DEVNULL) as first_rank:
        try:
            return subprocess.run([*command, "1"], capture_output=True, text=True, timeout=300)
        finally:
            first_rank.kill()


def create_network():
    return torch.nn.Sequential(torch.nn.Linear(4, 4), torch.nn.BatchNorm1d(4))


@pytest.mark.parametrize("step_count", [0, 5, 12])
@pytest.mark.parametrize(
    "actions",
    [
        "change",
        "change, validate",
        "score, change",
        "modify, change",
        pytest.param(
            "validate, change",
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a forward pass may write too"),
        ),
    ],
)
def test_change_of_one_weight_between_two_steps_is_refused(start_fake_peer, serialize_model, actions, step_count):
    model = torch.nn.Linear(512, 512)
    peer = start_fake_peer(serialize_model(model), auto_commit=True)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=12)

    def take_steps(step_count):
        for _ in range(step_count):
            optimizer.zero_grad()
            model(torch.ones(512)).sum().backward()
            optimizer.step()
            callback.on_batch_end()

    callback.on_train_begin()
    try:
        take_steps(step_count)
        for action in actions.split(", "):
            scopes = {"score": callback.use_committed_model, "modify": callback.modify_model}
            with scopes.get(action, contextlib.nullcontext)(), torch.no_grad():
                if action == "change":
                    model.weight.data[100, 101] += 1
                else:
                    model(torch.ones(512))
        with pytest.raises(SwarmLedgerError, match="changed outside a training step"):
            take_steps(7)
    finally:
        callback.close()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_swap_through_a_flat_vector_is_accepted(start_fake_peer, serialize_model, dtype):
    """The single slope gives the matrix an odd storage offset in the vector."""
    model = torch.nn.Sequential(torch.nn.PReLU(), torch.nn.Linear(256, 256)).to(dtype)
    peer = start_fake_peer(serialize_model(model), auto_commit=True)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    callback, inputs = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1), torch.ones(256)
    callback.on_train_begin()
    with contextlib.closing(callback):
        vector = torch.nn.utils.parameters_to_vector(model.parameters()).detach()
        for values in (vector / 2, vector):
            torch.nn.utils.vector_to_parameters(values, model.parameters())
        model(inputs.to(dtype)).sum().backward()
        optimizer.step()
        callback.on_batch_end()
    assert list(peer.updates) == [1]


def test_hook_may_call_eval_on_a_module_whose_root_is_in_evaluation_mode(start_fake_peer, serialize_model):
    model = create_network()
    peer = start_fake_peer(serialize_model(model), auto_commit=True)
    callback = SwarmCallback(
        model, peer.site_directory, sample_count=1, sync_frequency=1, on_merged_model=lambda module, _: module.eval()
    )
    callback.on_train_begin()
    try:
        model.eval()
        model[0].train()
        model(torch.ones(2, 4)).sum().backward()
        torch.optim.SGD(model.parameters(), lr=0.01).step()
        callback.on_batch_end()
    finally:
        callback.close()
    assert model[0].training and not model.training


@pytest.mark.slow
def test_ddp_may_wrap_a_parent_of_the_module(start_fake_peer, serialize_model, tmp_path):
    start_fake_peer(serialize_model(create_network()), auto_commit=True)
    result = run_ranks(tmp_path, DDP_SCRIPT)
    assert "changed outside a training step" not in result.stderr
    result.check_returncode()


@pytest.mark.slow
@REQUIRES_FSDP2
def test_save_model_of_a_sharded_model_leaks_no_descriptors(tmp_path):
    descriptor_counts = list(map(int, run_ranks(tmp_path, SHARDED_SCRIPT).stdout.split()[-6:]))
    assert descriptor_counts[5] < descriptor_counts[0] + 5


@pytest.mark.slow
@REQUIRES_FSDP2
def test_save_model_keeps_no_reference_to_a_sharded_model(tmp_path):
    script = """
import gc
from swarmledger.torch.shards import ShardGroup

gc.collect()
print(sum(type(item) is ShardGroup for item in gc.get_objects()))
"""
    assert run_ranks(tmp_path, SHARDED_SCRIPT + script).stdout.split()[-1] == "0"


@pytest.mark.slow
@REQUIRES_FSDP2
def test_sharded_model_raises_no_attribute_error_with_the_dtensor_of_pytorch_2_4(tmp_path):
    script = "import torch.distributed.tensor\ndel torch.distributed.tensor.DTensor.__create_chunk_list__\n"
    assert "needs PyTorch 2.6 or later" in run_ranks(tmp_path, script + SHARDED_SCRIPT).stderr
