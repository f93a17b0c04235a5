"""A restart from a checkpoint of the round that first trains a local layer has the committed state."""

import contextlib
import copy
import io

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from swarmledger.merge.schema import SchemaError  # noqa: E402
from swarmledger.torch import SwarmCallback, disk_copies, local_state  # noqa: E402
from tests.client.test_trained_local_tensors import assert_same_state, compute_loss, train_step  # noqa: E402

PATTERNS = ["1.*", "2.*", "3.*", "4.*"]


def create_model():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 4), nn.Linear(4, 4), nn.Linear(4, 2))
    model[3].weight = model[2].weight
    model[1:].requires_grad_(False)
    return model


def start_trainer(model, peer):
    def evaluate_model(module):
        return {"score": module(torch.ones(1, 4)).sum().item()}

    options = {"sample_count": 1, "local_tensors": PATTERNS, "evaluate_model": evaluate_model}
    (callback := SwarmCallback(model, peer.site_directory, **options)).on_train_begin()
    return callback


def list_initial_files(peer):
    return list(peer.site_directory.rglob("*.initial.safetensors"))


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(create_model(), PATTERNS), auto_commit=True, max_rounds=3)
    peer.max_steps, peer.seconds_left = 2, 10**6
    return peer


@pytest.mark.parametrize("copy_kind", ["memory", "disk", "hash"])
@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize(("step_count", "is_trainable"), [(0, False), (2, False), (2, True)])
def test_restart_has_the_committed_state_and_its_score(
    peer, monkeypatch, copy_kind, is_finished, step_count, is_trainable
):
    monkeypatch.setattr(local_state, "_MAX_FROZEN_COPY_BYTES", 1024 if copy_kind == "memory" else 0)
    monkeypatch.setattr(disk_copies, "_RESERVED_BYTES", 2**62 if copy_kind == "hash" else 0)
    callback = start_trainer(model := create_model(), peer)
    for _ in range(step_count):
        train_step(model, callback)
    expected_state, expected_metrics = copy.deepcopy(model.state_dict()), callback.base_model_metrics
    # The checkpoint precedes the step's `on_batch_end`.
    compute_loss(model.requires_grad_(True)).backward()
    torch.optim.SGD(model.parameters(), lr=0.1).step()
    (resumed_model := create_model()).load_state_dict(model.state_dict())
    resumed_model[1:].requires_grad_(is_trainable)
    callback.close()
    if is_finished:
        peer.state = "finished"
    callback = start_trainer(resumed_model, peer)
    assert_same_state(resumed_model.state_dict(), expected_state)
    assert callback.base_model_metrics == expected_metrics
    callback.close()


def test_layer_has_a_file_only_from_its_first_gradient_until_its_update(peer):
    callback, file_counts = start_trainer(model := create_model(), peer), []
    for step in range(5):
        model[4].requires_grad_(step >= 2)
        train_step(model, callback)
        file_counts.append(len(list_initial_files(peer)))
    assert file_counts == [0, 0, 1, 0, 0]
    callback.close()


def test_wrong_values_of_a_layer_without_a_gradient_are_still_refused(peer):
    callback = start_trainer(model := create_model(), peer)
    model[4].requires_grad_(True)
    train_step(model, callback)
    (resumed_model := create_model()).load_state_dict(model.state_dict() | {"2.bias": torch.ones(4)})
    callback.close()
    with pytest.raises(SchemaError, match=r"'2\.bias' has other values than in the study \(1 of"):
        start_trainer(resumed_model, peer)


def test_training_continues_without_room_for_the_initial_values(peer, monkeypatch, caplog):
    def fail_write(*arguments):
        raise OSError("No space left on device")

    monkeypatch.setattr("swarmledger.torch.initial_layers.write_tensor_file", fail_write)
    callback = start_trainer(model := create_model(), peer)
    while not callback.should_stop:
        train_step(model.requires_grad_(True), callback)
        assert not list_initial_files(peer)
    assert (list(peer.updates), caplog.text.count("not kept for a restart")) == ([1, 2, 3], 1)
    callback.close()


@pytest.mark.filterwarnings("error:backward hook")
def test_watched_layer_stays_frozen_and_can_be_pickled(peer):
    callback = start_trainer(model := create_model(), peer)
    torch.save(model[4], io.BytesIO())
    assert not any(parameter.requires_grad for parameter in model[1:].parameters())
    callback.close()
    compute_loss(model.requires_grad_(True)).backward()
    assert not list_initial_files(peer)


@pytest.mark.parametrize(
    "ending",
    [
        "close",
        "kill",
        pytest.param(
            "early kill",
            marks=pytest.mark.xfail(strict=True, raises=SchemaError, reason="no hook has run since the write"),
        ),
    ],
)
def test_checkpoint_of_a_directly_overwritten_layer_may_continue(peer, ending):
    callback = start_trainer(model := create_model(), peer)
    model[4].bias += 1
    (resumed_model := create_model()).load_state_dict(model.state_dict())
    if ending == "kill":
        callback.on_batch_end()
    if ending == "close":
        callback.close()
    with contextlib.closing(callback):
        start_trainer(resumed_model, peer).close()
    assert_same_state(resumed_model.state_dict(), create_model().state_dict())


def test_write_of_the_same_values_keeps_no_copy_of_a_layer(peer):
    callback = start_trainer(model := create_model(), peer)
    model.load_state_dict(create_model().state_dict())
    train_step(model, callback)
    callback.close()
    assert not list_initial_files(peer)


def create_model_without_affine_parameters():
    (model := create_model())[1] = nn.BatchNorm1d(4, affine=False)
    compute_loss(model)
    return model


@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("has_hook_write", [False, True])
def test_checkpoint_of_an_unfrozen_normalization_without_parameters_may_continue(
    start_fake_peer, serialize_model, monkeypatch, is_finished, has_hook_write
):
    resumed_model = copy.deepcopy(model := create_model_without_affine_parameters())
    peer = start_fake_peer(serialize_model(model, PATTERNS), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left = 2, 10**6
    callback = start_trainer(model, peer)
    model.requires_grad_(True)
    while model[1].num_batches_tracked == 1 and callback.model_round < 3:
        train_step(model, callback)
    assert model[1].num_batches_tracked == 2
    with callback.use_committed_model():
        # This stores the local tensors within the round.
        model[4].bias.data += has_hook_write
    expected_state = copy.deepcopy(callback.get_committed_state_dict())
    resumed_model.load_state_dict(model.state_dict())
    callback.close()
    if is_finished:
        peer.state = "finished"
    start_trainer(resumed_model, peer).close()
    assert_same_state(resumed_model.state_dict(), expected_state)


def test_normalization_without_parameters_has_a_file_only_in_its_first_unfrozen_round(
    start_fake_peer, serialize_model, monkeypatch
):
    model, file_counts = create_model_without_affine_parameters(), []
    peer = start_fake_peer(serialize_model(model, PATTERNS), auto_commit=True, max_rounds=5)
    peer.max_steps, peer.seconds_left = 1, 10**6
    callback = start_trainer(model, peer)
    for step in range(4):
        model[4].requires_grad_(step >= 1)
        train_step(model, callback)
        file_counts.append(len(list_initial_files(peer)))
    assert file_counts == [0, 1, 0, 0]
    callback.close()
