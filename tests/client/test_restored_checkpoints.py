"""A script that restores its best checkpoint before `on_train_end` must not submit it as an update."""

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402

from swarmledger.torch import SwarmCallback  # noqa: E402


@pytest.mark.parametrize(
    ("last_weight", "expected_weights"),
    [
        pytest.param(2, [0, 2, 4], id="earlier_committed_model"),
        pytest.param(4, [0, 2, 4], id="last_committed_model"),
        pytest.param(50, [0, 2, 4, 50], id="other_change"),
        pytest.param(
            1,
            [0, 2, 4],
            id="earlier_local_weights",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="they look like any other change"),
        ),
    ],
)
def test_restored_checkpoint_is_not_submitted(start_fake_peer, serialize_model, last_weight, expected_weights):
    (model := torch.nn.Linear(1, 1, bias=False)).weight.data.zero_()
    peer = start_fake_peer(serialize_model(model), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left = 2, 10**6
    (callback := SwarmCallback(model, peer.site_directory, sample_count=1)).on_train_begin()
    for _ in range(5):
        model.weight.data += 1
        callback.on_batch_end()
    model.weight.data.fill_(last_weight)
    callback.on_train_end()
    assert [safetensors.torch.load(item)["weight"].item() for item in peer.models] == expected_weights
    assert model.weight.item() == expected_weights[-1]


@pytest.mark.parametrize(
    "event",
    [
        "unfreezing",
        "epoch_end",
        pytest.param("step", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no hash matches")),
    ],
)
def test_restored_model_is_recognized_despite_another_event(start_fake_peer, serialize_model, event):
    (model := torch.nn.Linear(1, 1)).weight.data.zero_()
    model.bias.requires_grad_(False)
    peer = start_fake_peer(serialize_model(model), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left = 2, 10**6
    (callback := SwarmCallback(model, peer.site_directory, sample_count=1)).on_train_begin()
    for index in range(5):
        model.bias.requires_grad_(event == "unfreezing" and index >= 2)
        model.weight.data += 1
        callback.on_batch_end()
    model.weight.data.fill_(2)
    if event == "epoch_end":
        callback.on_epoch_end()
    elif event == "step":
        model.weight.data += 1
        callback.on_batch_end()
    callback.on_train_end()
    assert [safetensors.torch.load(item)["weight"].item() for item in peer.models] == [0, 2, 4]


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
