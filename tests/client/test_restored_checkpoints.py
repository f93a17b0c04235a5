"""A script that restores its best checkpoint before `on_train_end` must not submit it as an update."""

import itertools

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback  # noqa: E402


@pytest.fixture
def study(start_fake_peer, serialize_model):
    """After five steps, each of which adds 1 to the weight, the committed weights are 0, 2 and 4."""
    (model := torch.nn.Linear(1, 1)).weight.data.zero_()
    model.bias.requires_grad_(False)
    peer = start_fake_peer(serialize_model(model), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left = 2, 10**6
    (callback := SwarmCallback(model, peer.site_directory, sample_count=1)).on_train_begin()
    for index in range(5):
        model.bias.requires_grad_(index >= 2)
        take_step(model)
        callback.on_batch_end()
    yield model, callback
    callback.close()
    assert [safetensors.torch.load(item)["weight"].item() for item in peer.models] == [0, 2, 4]
    assert model.weight == 4


def take_step(model):
    model.zero_grad()
    (-model(torch.ones(1))).backward()
    torch.optim.SGD([model.weight], lr=1).step()


@pytest.mark.parametrize(
    ("previous_event", "next_event"),
    [
        *itertools.product([None, "validation"], ["train_end", "epoch_end", "step"]),
        *itertools.product(["validation_in_training_mode"], ["train_end", "epoch_end"]),
    ],
)
def test_restored_checkpoint_is_not_submitted(study, previous_event, next_event):
    model, callback = study
    if previous_event:
        model.train(previous_event != "validation")(torch.ones(1))
    model.train().weight.data.fill_(1)
    actions = {"train_end": callback.on_train_end, "epoch_end": callback.on_epoch_end, "step": lambda: take_step(model)}
    for action in (actions[next_event], callback.on_batch_end, callback.on_train_end):
        with pytest.raises(SwarmLedgerError, match="tensors weight have changed outside a training step"):
            action()


def test_checkpoint_that_is_restored_in_an_unfinished_step_is_not_submitted(study):
    model, callback = study
    take_step(model)
    model.weight.data.fill_(1)
    with pytest.raises(SwarmLedgerError, match="after on_train_end"):
        callback.on_train_end()


@pytest.mark.parametrize("ends_epoch", [False, True])
@pytest.mark.parametrize("weight", [2, 4])
def test_restored_committed_model_ends_the_training_without_an_update(study, caplog, weight, ends_epoch):
    model, callback = study
    model.weight.data.fill_(weight)
    if ends_epoch:
        callback.on_epoch_end()
    callback.on_train_end()
    assert "has restored an earlier model" in caplog.text


def test_step_from_a_restored_committed_model_raises(study):
    study[0].weight.data.fill_(2)
    with pytest.raises(SwarmLedgerError, match="outside a training step"):
        take_step(study[0])


def test_calibration_of_the_restored_last_model_is_kept(start_fake_peer, serialize_model):
    (model := torch.nn.Linear(1, 1, bias=False)).weight.data.zero_()
    peer = start_fake_peer(serialize_model(model), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left = 2, 10**6
    model.register_buffer("scale", torch.zeros(1))
    (callback := SwarmCallback(model, peer.site_directory, sample_count=1, local_tensors="scale")).on_train_begin()
    for _ in range(5):
        model.weight.data += 1
        callback.on_batch_end()
    model.load_state_dict(callback.get_committed_state_dict())
    model.scale.fill_(7)
    callback.on_train_end()
    [path] = peer.site_directory.glob("local-tensors-*.safetensors")
    assert model.scale == safetensors.torch.load_file(path)["scale"] == 7
    assert len(peer.models) == 3
