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


@pytest.mark.parametrize("step_count", [3, 1])
def test_validation_resets_a_local_buffer_that_the_round_has_trained(peer, step_count):
    model, _, callback, train_step = start_trainer(peer, sync_frequency=2)
    for _ in range(step_count):
        train_step()
    with callback.use_committed_model():
        model.count.zero_()
    count = model.count.item()
    callback.close()
    assert count == 0


def restore_backup(model):
    backup = model.count.clone()
    model.count.zero_()
    model.count.copy_(backup)


@pytest.mark.parametrize(
    ("step_count", "change_count", "expected_count"),
    [
        (1, lambda model: model.count.data.zero_(), 0),
        (1, lambda model: torch.nn.init.zeros_(model.count), 0),
        (3, lambda model: model.count.zero_().add_(7), 7),
        (3, lambda model: model.count.fill_(model.count.item() + 5), 3),
        (1, lambda model: model.count.clamp_(min=0), 1),
        (1, lambda model: model.count.add_(0), 1),
        (1, restore_backup, 1),
        (3, restore_backup, 3),
        (1, lambda model: setattr(model, "count", (model.count.clone(), model.count.zero_())[0]), 1),
        pytest.param(
            1,
            lambda model: setattr(model, "count", torch.zeros(())),
            0,
            marks=mark_open_bug("the assignment of the committed values equals that of a backup"),
        ),
    ],
)
def test_only_a_reset_replaces_the_training_of_a_local_buffer(peer, step_count, change_count, expected_count):
    model, _, callback, train_step = start_trainer(peer, sync_frequency=2)
    for _ in range(step_count):
        train_step()
    with callback.use_committed_model():
        change_count(model)
    count = model.count.item()
    callback.close()
    assert count == expected_count
    assert "zero_" not in vars(torch.Tensor)


@pytest.mark.parametrize(
    "name", ["offset", pytest.param("count", marks=mark_open_bug("a write through .data moves no version counter"))]
)
def test_backup_that_is_restored_through_data_keeps_the_training(start_fake_peer, serialize_model, name):
    (model := create_model()).offset = torch.nn.Parameter(torch.zeros(2))
    peer = start_fake_peer(serialize_model(model, ["count", "offset"]), auto_commit=True)
    optimizer, tensor = torch.optim.SGD(model.parameters(), lr=1), getattr(model, name)
    callback = SwarmCallback(
        model, peer.site_directory, sample_count=1, sync_frequency=2, local_tensors=["count", "offset"]
    )
    callback.on_train_begin()
    (model(torch.ones(1)) - model.offset).sum().backward()
    optimizer.step()
    model.count += 1
    callback.on_batch_end()
    with callback.use_committed_model():
        backup = tensor.data.clone()
        tensor.data.zero_()
        tensor.data.copy_(backup)
    values = tensor.detach().clone()
    callback.close()
    assert values.eq(1).all()


@pytest.mark.slow
def test_compiled_function_may_fill_a_tensor_in_a_validation(peer):
    model, _, callback, train_step = start_trainer(peer, sync_frequency=2)
    function = torch.compile(
        lambda inputs: (inputs + 1).fill_(2) + inputs.clone().zero_(), backend="aot_eager", fullgraph=True
    )
    train_step()
    with callback.use_committed_model():
        outputs = function(torch.ones(2))
    count = model.count.item()
    callback.close()
    assert (outputs.tolist(), count) == ([2, 2], 1)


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
