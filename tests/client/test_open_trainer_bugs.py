"""Known issues of the callbacks. Each test states the right behavior."""

import copy

import pytest

torch = pytest.importorskip("torch")

from swarmledger.torch import SwarmCallback  # noqa: E402
from tests.client.fake_peer import hash_bytes  # noqa: E402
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


def start_trainer(peer, checkpoint=None, sync_frequency=1, **options):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.5, momentum=0.5)
    if checkpoint:
        optimizer.load_state_dict(checkpoint)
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


@mark_open_bug("the callback cannot tell a block's assignment from its subtraction")
def test_validation_resets_a_local_buffer_that_the_round_has_trained(peer):
    model, _, callback, train_step = start_trainer(peer, sync_frequency=2)
    for _ in range(3):
        train_step()
    with callback.use_committed_model():
        model.count.zero_()
    count = model.count.item()
    callback.close()
    assert count == 0


@mark_open_bug("an optimizer's checkpoint names no study or round")
def test_plain_script_resets_its_optimizer_in_a_successor_from_an_earlier_round(peer):
    _, optimizer, callback, train_step = start_trainer(peer)
    for _ in range(3):
        train_step()
    callback.close()
    peer.become_successor(1, max_rounds=2)
    peer.site_directory.joinpath(f"local-tensors-{hash_bytes(peer.models[0])[:16]}-site-a.reset").touch()
    _, optimizer, callback, _ = start_trainer(peer, copy.deepcopy(optimizer.state_dict()))
    callback.close()
    assert not optimizer.state


@mark_open_bug("the keys that a distributed checkpoint drops are only in the state directory")
def test_distributed_checkpoint_resumes_without_the_file_of_its_groups(peer):
    _, optimizer, callback, train_step = start_trainer(peer)
    commit_revert(peer, 0)
    for _ in range(2):
        train_step()
    checkpoint = copy.deepcopy(optimizer.state_dict())
    callback.close()
    del checkpoint["param_groups"][0]["swarmledger_revert_round"]
    for path in peer.site_directory.glob("optimizer-groups-*"):
        path.unlink()
    _, optimizer, callback, _ = start_trainer(peer, checkpoint)
    callback.close()
    assert optimizer.state
