"""A round without updates moves no learning-rate schedule."""

import pytest

pytest.importorskip("torch")

import torch
from torch.optim import lr_scheduler

from swarmledger import Client
from swarmledger.torch import SwarmCallback
from tests.support.cluster import run_command, wait_until

pytestmark = pytest.mark.slow


def test_schedule_starts_at_its_beginning_after_changes(create_cluster):
    model = torch.nn.Linear(1, 1)
    weights = {name: value.numpy() for name, value in model.state_dict().items()}
    peer = create_cluster(1, weights=weights, max_rounds=4, max_steps_per_round=1, close_early=True, start_paused=True)[
        0
    ]
    run_command("study", "set", peer.path, "training.fold=1")
    wait_until(lambda: peer.get_status()["committed_round"] == 1, "the change")
    run_command("study", "resume", peer.path)
    peer.wait_for_state("ready")
    task = wait_until(Client(peer.path, dry_run=True).poll_task, "the first task")
    assert (task.round, task.max_rounds, task.progress) == (3, 6, 0)

    optimizer, rates = torch.optim.SGD(model.parameters(), lr=1.0), []
    callback = SwarmCallback(model, peer.path, sample_count=1)
    callback.attach_scheduler(lr_scheduler.LambdaLR(optimizer, lambda step: 1 - step / 4), 4)
    callback.on_train_begin()
    while not callback.should_stop:
        rates.append(optimizer.param_groups[0]["lr"])
        model(torch.ones(1)).sum().backward()
        optimizer.step()
        callback.on_batch_end()
    assert rates == [1, 0.75, 0.5, 0.25]
