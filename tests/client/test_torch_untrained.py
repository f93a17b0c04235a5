"""A secure update declares each parameter without a gradient from the data, unless the script has changed it."""

from unittest import mock

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from swarmledger.client.task import Task  # noqa: E402
from swarmledger.torch import SwarmCallback  # noqa: E402

STEP_CHANGES = ("changed_in_first_step", "changed_in_last_step")


@pytest.mark.parametrize("case", ["closure", "two_optimizers", "modified_buffer", "modified_head", *STEP_CHANGES])
def test_head_with_zero_gradients_is_declared_unless_changed(start_fake_peer, serialize_model, case):
    model = nn.ModuleDict({"rare_head": nn.Linear(2, 2, bias=False), "head": nn.Linear(2, 2, bias=False)})
    model.register_buffer("temperature", torch.ones(()))
    peer = start_fake_peer(serialize_model(model))
    get_status = peer.get_status
    peer.get_status, peer.max_steps = lambda: get_status() | {"secure_aggregation": True}, 3
    layers = model.values() if case == "two_optimizers" else [model]
    optimizers = [torch.optim.AdamW(layer.parameters(), lr=0.1) for layer in layers]
    callback = SwarmCallback(
        model, peer.site_directory, sample_count=1, optimizer=optimizers, proximal_mu=0.1, dry_run=True
    )

    def compute_gradients():
        model.zero_grad()
        (model.head(torch.ones(2)) + 0 * model.rare_head(torch.ones(2))).sum().backward()

    callback.on_train_begin()
    if case.startswith("modified"):
        with callback.modify_model():
            (model.temperature if case == "modified_buffer" else model.rare_head.weight.data).mul_(0.5)
    with mock.patch.object(Task, "submit", autospec=True, side_effect=Task.submit) as submit:
        for step_change in (STEP_CHANGES[0], None, STEP_CHANGES[1]):
            if case != "closure":
                compute_gradients()
            for optimizer in optimizers:
                optimizer.step(compute_gradients if case == "closure" else None)
            if case == step_change:
                model.rare_head.weight.data.lerp_(model.head.weight.data, 0.1)
            callback.on_batch_end()
    callback.close()
    expected_names = [] if case in ("modified_head", *STEP_CHANGES) else ["rare_head.weight"]
    assert submit.call_args.kwargs["untrained_tensors"] == expected_names
