"""Known issues of the callbacks. Each test states the right behavior."""

import pytest

torch = pytest.importorskip("torch")

from swarmledger.torch import SwarmCallback  # noqa: E402
from tests.client.test_local_reverts import commit_revert  # noqa: E402


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def create_model():
    model = torch.nn.Linear(1, 1)
    model.register_buffer("count", torch.zeros(()))
    return model


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    return start_fake_peer(serialize_model(create_model(), "count"), auto_commit=True)


def start_trainer(peer, load_checkpoint=None, sync_frequency=1, **options):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.5)
    if load_checkpoint:
        load_checkpoint(model, optimizer)
    options |= {"optimizer": optimizer, "sync_frequency": sync_frequency, "local_tensors": "count"}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()

    def train_step():
        optimizer.zero_grad()
        model(torch.ones(1)).backward()
        optimizer.step()
        model.count += 1
        callback.on_batch_end()

    return model, optimizer, callback, train_step


@mark_open_bug("the callback cannot see an average outside an AveragedModel")
def test_revert_resets_an_average_without_on_revert(peer):
    average = torch.zeros(1)
    model, _, callback, train_step = start_trainer(
        peer, on_merged_model=lambda module, _: average.lerp_(module.bias.data, 0.5)
    )
    train_step()
    commit_revert(peer, 0)
    train_step()
    callback.close()
    assert average == model.bias


@pytest.mark.parametrize("step_count", [3, pytest.param(1, marks=mark_open_bug("the committed value is 0 already"))])
def test_validation_resets_a_local_buffer_that_the_round_has_trained(peer, step_count):
    model, _, callback, train_step = start_trainer(peer, sync_frequency=2)
    for _ in range(step_count):
        train_step()
    with callback.use_committed_model():
        model.count.zero_()
    count = model.count.item()
    callback.close()
    assert count == 0


def test_validation_resets_all_statistics_of_a_local_normalization(start_fake_peer, serialize_model):
    model = torch.nn.Sequential(torch.nn.Linear(2, 2), layer := torch.nn.BatchNorm1d(2))
    peer = start_fake_peer(serialize_model(model, "1.*"), auto_commit=True)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=2, local_tensors="1.*")
    callback.on_train_begin()
    for _ in range(3):
        model(torch.arange(8.0).view(4, 2))
        callback.on_batch_end()
    with callback.use_committed_model():
        layer.reset_running_stats()
    statistics = [buffer.tolist() for buffer in layer.buffers()]
    callback.close()
    assert statistics == [[0, 0], [1, 1], 0]
