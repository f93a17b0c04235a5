"""A download overwrites the module in place. Whatever interrupts it, the module ends with one whole committed model."""

import copy
import itertools
import os
import random
import signal

import pytest

torch = pytest.importorskip("torch")

import safetensors.numpy  # noqa: E402
import safetensors.torch  # noqa: E402
from torch import nn  # noqa: E402

from swarmledger import Client  # noqa: E402
from swarmledger.client import readers  # noqa: E402
from swarmledger.client.http import ApiConnection  # noqa: E402
from swarmledger.client.model import download_model  # noqa: E402
from swarmledger.torch import SwarmCallback, host_buffers, save_model, shards, streams  # noqa: E402


class ScaledLoad(nn.Linear):
    """Its load is no plain copy."""

    def _load_from_state_dict(self, state_dict, prefix, *arguments):
        super()._load_from_state_dict(state_dict, prefix, *arguments)
        self.doubled_weight = 2 * self.weight.detach()


def create_model():
    model = nn.Sequential(nn.Linear(300, 700), nn.Conv2d(3, 5, 3), nn.BatchNorm2d(5), ScaledLoad(3, 3))
    model[1].to(memory_format=torch.channels_last)
    model[3].requires_grad_(False)
    flat = torch.zeros(8)
    model.first_view, model.overlapping_view = nn.Parameter(flat[:6]), nn.Parameter(flat[4:])
    return model


def take_step(model, callback):
    callback.on_batch_begin()
    for parameter in model.parameters():
        parameter.data += 1
    callback.on_batch_end()


def assert_holds_model(state, content):
    torch.testing.assert_close(dict(state), safetensors.torch.load(content), rtol=0, atol=0, check_stride=False)


@pytest.fixture
def training(start_fake_peer, serialize_model, monkeypatch):
    monkeypatch.setattr(host_buffers, "BATCH_BYTES", 16)
    peer = start_fake_peer(serialize_model(model := create_model()), auto_commit=True)

    def commit_other_values():
        tensors = safetensors.torch.load(peer.updates[len(peer.models)])
        peer.models.append(safetensors.torch.save({name: 3 * value for name, value in tensors.items()}))

    peer.commit = commit_other_values
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1)
    callback.on_train_begin()
    yield peer, model, callback
    callback.close()


def test_committed_buffer_is_reused_unless_the_script_holds_a_view(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(model := nn.Linear(1100, 1000)), auto_commit=True)
    options = {"sync_frequency": 1, "optimizer": torch.optim.SGD(model.parameters()), "proximal_mu": 0.1}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()
    address = callback.get_committed_state_dict()["weight"].data_ptr()
    take_step(model, callback)
    checkpoint = callback.get_committed_state_dict()
    assert checkpoint["weight"].data_ptr() == address
    take_step(model, callback)
    assert_holds_model(checkpoint, peer.models[1])
    assert_holds_model(callback.get_committed_state_dict(), peer.models[2])
    callback.close()


def test_every_kind_of_tensor_gets_the_merged_values(training):
    peer, model, callback = training
    version = model[0].weight._version
    take_step(model, callback)
    assert_holds_model(model.state_dict(), peer.models[1])
    assert_holds_model(callback.get_committed_state_dict(), peer.models[1])
    assert model[3].doubled_weight.equal(2 * model[3].weight) and model[0].weight._version > version
    assert model[1].weight.is_contiguous(memory_format=torch.channels_last)


@pytest.mark.parametrize("continues", [False, True])
@pytest.mark.parametrize("phase", ["read", "copy"])
def test_interrupted_download_leaves_a_whole_model(training, monkeypatch, request, phase, continues):
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    request.addfinalizer(lambda: signal.signal(signal.SIGUSR1, previous_handler))
    peer, model, callback = training
    owner, name = (streams, "map_tensors") if phase == "copy" else (shards.ShardGroup, "scatter_rows")
    function = getattr(owner, name)

    def interrupt_once(*arguments):
        monkeypatch.setattr(owner, name, function)
        signal.raise_signal(signal.SIGUSR1)
        return function(*arguments)

    monkeypatch.setattr(owner, name, interrupt_once)
    with pytest.raises(KeyboardInterrupt):
        take_step(model, callback)
    if continues:
        take_step(model, callback)
    callback.close()
    assert len(peer.models) == 2
    assert_holds_model(model.state_dict(), peer.models[continues or phase == "copy"])


def test_signal_handler_may_use_the_module_during_a_threaded_download(found_study, tmp_path, monkeypatch):
    save_model(model := nn.Linear(2000, 1500), tmp_path / "initial")
    site_directory = found_study(tmp_path / "initial", max_steps_per_round=1)[0].path
    callback = SwarmCallback(model, site_directory, sample_count=1)
    callback.on_train_begin()
    initial_state, checkpoints, read_chunks = copy.deepcopy(model.state_dict()), [], readers.FileReader._read_chunks

    def save_checkpoint(*arguments):
        with callback.use_committed_model(block_name="the handler"):
            checkpoints.append(copy.deepcopy(model.state_dict()))

    def read_with_signal(reader, block, offset):
        if offset == 0:
            os.kill(os.getpid(), signal.SIGUSR1)
        read_chunks(reader, block, offset)

    monkeypatch.setattr(readers.FileReader, "_read_chunks", read_with_signal)
    previous_handler = signal.signal(signal.SIGUSR1, save_checkpoint)
    try:
        take_step(model, callback)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    monkeypatch.undo()
    torch.testing.assert_close(checkpoints, [initial_state], rtol=0, atol=0)
    assert_holds_model(model.state_dict(), safetensors.numpy.save(Client(site_directory).get_model(1).weights))
    callback.close()


def test_file_reader_fills_buffers_of_any_sizes(found_study, tmp_path):
    save_model(nn.Linear(2000, 1501), tmp_path / "initial")
    connection, content = ApiConnection.from_site(found_study(tmp_path / "initial")[0].path), bytearray()
    generator = random.Random(0)

    def receive_weights(reader):
        assert isinstance(reader, readers.FileReader)
        content[:] = reader.layout.header + bytes(size := reader.layout.data_size)
        cuts = [generator.randrange(size) for _ in range(generator.choice([0, 3, 200]))]
        bounds = sorted([0, size, *cuts, *cuts[:1], *(cut - cut % reader.layout.chunk_size for cut in cuts[:5])])
        buffers = [memoryview(content)[-size:][begin:end] for begin, end in itertools.pairwise(bounds)]
        while buffers:
            reader.read_into(buffers[: (count := generator.randint(1, len(buffers)))])
            del buffers[:count]
        return {}

    for _ in range(12):
        download_model(connection, 0, 0, receive_weights)
        assert content == (tmp_path / "initial").read_bytes()
