"""An evaluation leaves the training as it was, and a restart or a signal changes nothing else."""

import contextlib
import copy
import itertools
import json
import random
import signal
from types import SimpleNamespace

import numpy as np
import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch import nn  # noqa: E402

from swarmledger import Client  # noqa: E402
from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import (  # noqa: E402
    SwarmCallback,
    frameworks,
    load_model,
    local_tensors,
    pacing,
    save_model,
)
from swarmledger.torch import callback as callback_module  # noqa: E402
from swarmledger.torch.shared_session import SharedSession  # noqa: E402
from tests.client.model_studies import train_model  # noqa: E402
from tests.support.cluster import run_command, wait_until  # noqa: E402


@pytest.fixture
def start_study(start_fake_peer, serialize_model):
    def start(model, patterns=(), max_rounds=3):
        peer = start_fake_peer(serialize_model(model, patterns), auto_commit=True, max_rounds=max_rounds)
        peer.max_steps, peer.seconds_left = 2, 10**6
        return peer

    return start


class FoldingLayer(nn.Module):
    """Holds the sum of its two tensors in `base` while it is in evaluation mode. Each step adds 1 to `adapter`."""

    def __init__(self):
        super().__init__()
        self.base = nn.Parameter(torch.tensor(100.0), requires_grad=False)
        self.adapter = nn.Parameter(torch.zeros(()))
        self.is_folded = False

    def train(self, mode=True):
        if self.is_folded == mode:
            self.base.data += -self.adapter.data if mode else self.adapter.data
            self.is_folded = not mode
        return super().train(mode)

    def forward(self):
        return self.base if self.is_folded else self.base + self.adapter


def test_modes_are_switched_through_the_train_method(start_study):
    model = FoldingLayer()
    peer, optimizer = start_study(model, "base"), torch.optim.SGD([model.adapter], lr=1.0)
    options = {"local_tensors": "base", "evaluate_model": lambda module: {"sum": module().item()}}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()
    while not callback.should_stop:
        optimizer.zero_grad()
        (-model()).backward()
        optimizer.step()
        with callback.use_committed_model():
            assert model.eval()() == 98 + 2 * callback.round
        model.train()
        callback.on_batch_end()
    assert [json.loads(query["base_model_metrics"])["sum"] for query in peer.queries] == [100, 102, 104]
    assert (model.base, model.adapter) == (100, 6)


def test_score_inside_autocast_is_that_of_the_merged_model(start_study):
    model = nn.Linear(1, 1, bias=False)
    nn.init.ones_(model.weight)
    peer = start_study(model)
    options = {"evaluate_model": lambda module: {"output": module(torch.ones(1, 1))}}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, **options)
    callback.on_train_begin()
    with torch.autocast("cpu"):
        model(torch.ones(1, 1))
        model.weight.data += 1
        callback.on_batch_end()
        assert model(torch.ones(1, 1)).requires_grad
    assert callback.base_model_metrics == {"output": 2}


def test_evaluation_keeps_the_random_states_of_numpy_and_python(start_study):
    def draw_numbers(module=None):
        return {"python": random.random(), "numpy": np.random.rand()}

    model, results = nn.Linear(1, 1), []
    callback = SwarmCallback(model, start_study(model).site_directory, sample_count=1, evaluate_model=draw_numbers)
    for function in (lambda: None, callback.on_train_begin):
        random.seed(0)
        np.random.seed(0)
        function()
        results.append(draw_numbers())
    assert results[0] == results[1]


def test_restarted_trainer_handles_a_revert_until_its_next_update_is_merged(start_study):
    # The callback then records the checkpoints, several of which have equal values.
    pytest.importorskip("torch.distributed.checkpoint")
    peer, checkpoints = start_study(nn.Linear(1, 1), max_rounds=None), []

    def restart_trainer(checkpoint_index=-1):
        model, reverts = nn.Linear(1, 1), []
        optimizer = torch.optim.SGD(model.parameters(), momentum=0.9)
        model(torch.ones(1)).backward()
        optimizer.step()
        if checkpoints:
            optimizer.load_state_dict(checkpoints[checkpoint_index])
        options = {"optimizer": optimizer, "on_revert": lambda module, round_number: reverts.append(round_number)}
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, **options)
        callback.on_train_begin()
        result = list(reverts), bool(optimizer.state)
        optimizer.step()
        callback.on_batch_end()
        checkpoints.append(copy.deepcopy(optimizer.state_dict()))
        return result

    assert restart_trainer() == ([], True)
    peer.changes = {2: [{"type": "revert", "round": 0}]}
    peer.commit()
    peer.commit()
    assert restart_trainer() == ([3], False)
    assert restart_trainer() == ([], True)
    assert restart_trainer(checkpoint_index=0) == ([5], False)
    peer.changes[7] = [{"type": "revert", "round": 4}]
    peer.commit()
    assert restart_trainer() == ([7], False)
    assert restart_trainer(checkpoint_index=2) == ([8], False)


class Classifier(nn.Module):
    """The backbone has its weight in a buffer, or in a parameter that requires gradients."""

    def __init__(self, kind, revision):
        super().__init__()
        self.kind, self.backbone, self.head = kind, nn.Module(), nn.Linear(2, 1)
        if kind == "buffer":
            self.backbone.register_buffer("weight", torch.full((2,), float(revision)))
        else:
            self.backbone.weight = nn.Parameter(torch.full((2,), float(revision)))

    def forward(self):
        with torch.set_grad_enabled(self.kind != "no_grad"):
            features = self.backbone.weight * (self.kind != "zero_gradient")
        return self.head(features).sum()


@pytest.mark.parametrize("kind", ["buffer", "no_grad"])
def test_unchanged_backbone_with_other_values_is_refused(start_study, kind):
    peer = start_study(Classifier(kind, 1), "backbone.*")
    for _ in range(2):
        with pytest.raises(SwarmLedgerError, match=r"'backbone\.weight' has other values"):
            train_model(Classifier(kind, 2), peer.site_directory, Classifier.forward, "backbone.*")
    assert peer.updates == {}
    train_model(Classifier(kind, 1), peer.site_directory, Classifier.forward, "backbone.*")
    assert safetensors.torch.load_file(next(peer.site_directory.glob("local-tensors-*"))) == {}
    with pytest.raises(SwarmLedgerError, match=r"'backbone\.weight' has other values"):
        train_model(Classifier(kind, 2), peer.site_directory, Classifier.forward, "backbone.*")


@pytest.mark.parametrize(("kind", "patterns"), [("zero_gradient", "backbone.*"), ("no_grad", "~backbone.*")])
def test_unchanged_tensor_of_the_site_is_accepted_and_stored(start_study, kind, patterns):
    peer, restarted_model = start_study(Classifier(kind, 1), "backbone.*"), Classifier(kind, 3)
    for model in (Classifier(kind, 2), restarted_model):
        train_model(model, peer.site_directory, Classifier.forward, patterns)
    assert restarted_model.backbone.weight.tolist() == [2, 2]


def test_load_model_compares_the_buffers_of_a_backbone(found_study, tmp_path):
    save_model(Classifier("buffer", 1), tmp_path / "initial", "backbone.*")
    genesis_path = found_study(tmp_path / "initial")[0].path / "genesis.json"
    load_model(Classifier("buffer", 1), tmp_path / "initial", "backbone.*", genesis_path=genesis_path)
    with pytest.raises(SwarmLedgerError, match=r"'backbone\.weight' has other values"):
        load_model(Classifier("buffer", 2), tmp_path / "initial", "backbone.*", genesis_path=genesis_path)


def test_time_to_store_local_tensors_is_reserved(start_study, monkeypatch):
    """The clock is simulated: a step takes 1 s and the storage 20 s, in rounds of 100 s."""
    clock, submission_times = SimpleNamespace(seconds=0.0, deadline=100.0), []

    def store_slowly(*arguments):
        clock.seconds += 20
        submission_times.append(clock.seconds - clock.deadline)
        clock.deadline = clock.seconds + 100

    for module in (callback_module, pacing):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.seconds))
    monkeypatch.setattr(SharedSession, "seconds_left", property(lambda self: clock.deadline - clock.seconds))
    monkeypatch.setattr(local_tensors, "write_tensor_file", store_slowly)
    model = nn.Linear(1, 1)
    peer = start_study(model, "bias")
    peer.max_steps = None

    def compute_loss(module):
        clock.seconds += 1
        return module(torch.ones(1)).sum()

    train_model(model, peer.site_directory, compute_loss, "bias")
    assert [seconds <= 0 for seconds in submission_times] == [False, True, True]


def test_sigterm_during_a_step_submits_and_does_not_wait_for_the_commit(start_study):
    model, signals, status_counter = nn.Linear(1, 1), [], itertools.count()
    peer = start_study(model)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1)
    previous_handler = signal.signal(signal.SIGTERM, handler := lambda number, frame: signals.append(number))
    try:
        callback.on_train_begin()
        callback.on_batch_end()
        signal.raise_signal(signal.SIGTERM)
        get_status = peer.get_status
        peer.get_status = lambda: get_status() | {"request_index": next(status_counter)}
        callback.on_train_end()
        assert signal.getsignal(signal.SIGTERM) is handler
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert (signals, list(peer.updates), callback.is_terminated) == ([signal.SIGTERM], [1], True)
    assert next(status_counter) == 0


@pytest.mark.parametrize("continues", [False, True])
@pytest.mark.parametrize("phase", ["wait", "load", "evaluation"])
def test_interrupted_synchronization_sends_nothing_of_the_previous_round(start_study, monkeypatch, phase, continues):
    model, pending_phases = nn.Linear(1, 1, bias=False), [phase]
    nn.init.zeros_(model.weight)
    peer, get_status = start_study(model), Client.get_status

    def interrupt_phase(name):
        if len(peer.models) == 2 and name in pending_phases:
            pending_phases.clear()
            raise KeyboardInterrupt

    monkeypatch.setattr(Client, "get_status", lambda *arguments: interrupt_phase("wait") or get_status(*arguments))
    model.register_load_state_dict_pre_hook(lambda *arguments: interrupt_phase("load"))
    options = {"evaluate_model": lambda module: interrupt_phase("evaluation") or {"weight": module.weight.item()}}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()
    while not callback.should_stop and (continues or pending_phases):
        model.weight.data += 1
        with contextlib.suppress(KeyboardInterrupt):
            callback.on_batch_end()
    callback.on_train_end()
    scores = [json.loads(query["base_model_metrics"])["weight"] for query in peer.queries]
    weights = [safetensors.torch.load(content)["weight"].item() for content in peer.models]
    assert (scores, weights) == (([0, 2, 4], [0, 2, 4, 6]) if continues else ([0], [0, 2]))
    assert {number: item["metrics"]["weight"] for number, item in peer.evaluations.items()} == (
        {3: 6} if continues else {}
    )
    assert model.weight.item() in weights


def test_steps_after_sigterm_are_undone_at_the_end(start_study):
    model = nn.Linear(1, 1)
    callback = SwarmCallback(model, start_study(model).site_directory, sample_count=1, sync_frequency=1)
    expected_bias = model.bias.item()
    previous_handler = signal.signal(signal.SIGTERM, lambda number, frame: None)
    try:
        callback.on_train_begin()
        signal.raise_signal(signal.SIGTERM)
        for _ in range(2):
            model.bias.data += 1
            callback.on_batch_end()
        callback.on_train_end()
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert (callback.is_terminated, model.bias.item()) == (True, expected_bias)


def test_sigterm_ends_the_wait_for_the_length_of_the_study(monkeypatch):
    def fetch_study_limits(site_directory):
        signal.raise_signal(signal.SIGTERM)
        return 1, 1

    monkeypatch.setattr(frameworks, "fetch_study_limits", fetch_study_limits)
    previous_handler = signal.signal(signal.SIGTERM, lambda number, frame: None)
    try:
        with pytest.raises(SystemExit, match="143"):
            frameworks.FrameworkAdapter(None, 1, True, None, {}).fetch_study_step_count()
    finally:
        signal.signal(signal.SIGTERM, previous_handler)


def test_optimizer_of_a_second_phase_is_reset(start_study):
    model = nn.Linear(1, 1)
    peer = start_study(model)
    peer.changes = {1: [{"type": "revert", "round": 0}]}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1)
    callback.on_train_begin()
    for _ in range(2):
        optimizer = torch.optim.Adam(model.parameters())
        model(torch.ones(1)).backward()
        optimizer.step()
        callback.on_batch_end()
    assert not optimizer.state


def test_backbone_gets_its_hash_also_after_load_model(start_study, tmp_path):
    model = Classifier("no_grad", 0)
    save_model(Classifier("no_grad", 1), tmp_path / "pretrained")
    load_model(model, tmp_path / "pretrained")
    assert [bool(item.sha256) for item in start_study(model, "backbone.*").catalog.local_tensors] == [True]


def test_buffer_that_was_infinite_at_the_founding_stays_local(start_study):
    model = nn.Linear(1, 1)
    model.register_buffer("best_loss", torch.tensor(torch.inf))
    peer = start_study(model)
    model.best_loss.fill_(3)
    train_model(model, peer.site_directory, lambda module: module.bias.sum())
    assert (len(peer.updates), model.best_loss) == (3, 3)


@pytest.mark.parametrize("is_loaded_first", [True, False])
def test_optimizer_of_a_checkpoint_from_before_a_revert_is_reset(start_study, is_loaded_first):
    model = nn.Linear(1, 1)
    peer, optimizer = start_study(model), torch.optim.Adam(model.parameters())
    model(torch.ones(1)).backward()
    optimizer.step()
    checkpoint, peer.changes = copy.deepcopy(optimizer.state_dict()), {2: [{"type": "revert", "round": 0}]}
    train_model(model, peer.site_directory, lambda module: module.bias.sum())
    peer.state = "ready"
    if is_loaded_first:
        optimizer.load_state_dict(checkpoint)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, optimizer=optimizer)
    callback.on_train_begin()
    if not is_loaded_first:
        optimizer.load_state_dict(checkpoint)
    assert not optimizer.state


@pytest.mark.filterwarnings("ignore")
def test_exported_module_without_modes_trains(start_study):
    model = torch.export.export(nn.Linear(1, 1), (torch.ones(1),)).module()
    peer = start_study(model)
    train_model(model, peer.site_directory, lambda module: module(torch.ones(1)).sum())
    assert len(set(peer.models)) == 4


def test_merged_model_hook_draws_new_numbers_from_numpy_and_python(start_study):
    model, draws = nn.Linear(1, 1), []
    options = {"on_merged_model": lambda *arguments: draws.extend([random.random(), np.random.rand()])}
    train_model(model, start_study(model).site_directory, lambda module: module.bias.sum(), **options)
    assert len(set(draws)) == 6


def test_repeated_round_does_not_repeat_the_merged_model_hook(start_study, monkeypatch):
    model, rounds, get_status = nn.Linear(1, 1), [], Client.get_status
    peer = start_study(model)
    options = {"sync_frequency": 1, "on_merged_model": lambda module, round_number: rounds.append(round_number)}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()
    callback.on_batch_end()

    def interrupt_wait(*arguments):
        monkeypatch.setattr(Client, "get_status", get_status)
        raise KeyboardInterrupt

    peer.auto_commit = False
    monkeypatch.setattr(Client, "get_status", interrupt_wait)
    with pytest.raises(KeyboardInterrupt):
        callback.on_batch_end()
    callback.on_batch_end()
    assert (rounds, callback.round) == ([1], 2)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_evaluation_does_not_renormalize_the_committed_embedding(start_study, dtype):
    model, weights = nn.Embedding(50, 8, max_norm=0.5, dtype=dtype), []
    model.register_buffer("threshold", torch.zeros(()))
    peer, tokens = start_study(model, "threshold"), torch.arange(50)
    initial_weight = model.weight.detach().clone()
    options = {"evaluate_model": lambda module: {"sum": module(tokens).sum()}, "local_tensors": "threshold"}
    options["on_merged_model"] = lambda module, round_number: weights.append(module.weight.detach().clone())
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, **options)
    callback.on_train_begin()
    callback.on_batch_end()
    assert torch.equal(weights[0], initial_weight)
    with callback.use_committed_model():
        model(tokens)
        model.threshold.fill_(3)
    assert model.threshold == 3


def test_tied_tensors_that_were_rounded_separately_get_one_value(start_fake_peer):
    model = nn.Sequential(nn.Linear(4, 4, bias=False), nn.Linear(4, 4, bias=False))
    model[1].weight, weight = model[0].weight, torch.ones(4, 4)
    peer = start_fake_peer(safetensors.torch.save({"0.weight": weight, "1.weight": weight + 0.01}), auto_commit=True)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, allow_differing_ties=True)
    callback.on_train_begin()
    callback.on_batch_end()
    assert [value.equal(weight) for value in safetensors.torch.load(peer.updates[1]).values()] == [True, True]


def test_pruning_mask_that_removes_the_noise_of_an_encoding_is_no_discarded_model(start_study):
    model, mask = nn.Linear(16, 1, bias=False), torch.arange(16) < 2
    peer, optimizer = start_study(model), torch.optim.SGD(model.parameters(), lr=1e-4)
    commit = peer.commit

    def commit_with_noise():
        weight = safetensors.torch.load(peer.updates[len(peer.models)])["weight"]
        peer.updates[len(peer.models)] = safetensors.torch.save({"weight": weight + 0.1 * ~mask})
        commit()

    peer.commit = commit_with_noise
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, optimizer=optimizer)
    callback.on_train_begin()
    while not callback.should_stop:
        model(torch.ones(16)).backward()
        optimizer.step()
        model.weight.data *= mask
        callback.on_batch_end()
    assert callback.model_round == 3


def test_module_in_evaluation_mode_is_saved_without_its_folded_adapter(tmp_path):
    model, loaded_model = FoldingLayer(), FoldingLayer()
    model.adapter.data += 3
    save_model(model.eval(), tmp_path / "model")
    load_model(loaded_model, tmp_path / "model")
    assert (loaded_model(), model(), model.training) == (103, 103, False)


def test_close_in_the_first_round_ends_the_lease(found_study, tmp_path):
    save_model(model := nn.Linear(1, 1), tmp_path / "initial")
    peer = found_study(tmp_path / "initial", round_interval_seconds=3600)[0]
    callback = SwarmCallback(model, peer.path, sample_count=1)
    callback.on_train_begin()
    callback.close()
    wait_until(lambda: peer.get_status()["trainer"] == "lost", "the loss of the trainer")


def test_new_optimizer_with_initial_state_does_not_repeat_a_handled_revert(start_study):
    model, reverts = nn.Linear(1, 1), []
    peer = start_study(model)
    peer.changes = {2: [{"type": "revert", "round": 0}]}
    train_model(model, peer.site_directory, lambda module: module.bias.sum())
    peer.state, optimizer = "ready", torch.optim.Adagrad(model.parameters())
    options = {"optimizer": optimizer, "on_revert": lambda module, round_number: reverts.append(round_number)}
    SwarmCallback(model, peer.site_directory, sample_count=1, **options).on_train_begin()
    assert reverts == []


def test_restarted_trainer_without_a_checkpoint_handles_a_revert_once(start_study):
    peer = start_study(nn.Linear(1, 1), max_rounds=None)

    def restart_trainer():
        model, reverts = nn.Linear(1, 1), []
        optimizer = torch.optim.Adagrad(model.parameters())
        optimizer.state[model.bias]["sum"] += 1
        options = {"optimizer": optimizer, "on_revert": lambda module, round_number: reverts.append(round_number)}
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, **options)
        callback.on_train_begin()
        result = list(reverts), bool(optimizer.state[model.bias].get("sum"))
        callback.on_batch_end()
        return result

    assert restart_trainer() == ([], True)
    peer.changes = {2: [{"type": "revert", "round": 0}]}
    peer.commit()
    peer.commit()
    assert restart_trainer() == ([3], False)
    assert restart_trainer() == ([], True)


def test_repeated_round_accepts_a_copy_that_the_merged_model_hook_refreshes(start_study, monkeypatch):
    model, get_status = nn.Linear(1, 1), Client.get_status
    peer, master_bias = start_study(model), model.bias.detach().clone()
    peer.max_steps, options = 20, {"on_merged_model": lambda module, _: master_bias.copy_(module.bias.detach())}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()

    def train_steps(step_count):
        for _ in range(step_count):
            model.bias.data.copy_(master_bias.add_(1))
            callback.on_batch_end()

    def interrupt_wait(*arguments):
        monkeypatch.setattr(Client, "get_status", get_status)
        raise KeyboardInterrupt

    train_steps(20)
    peer.auto_commit = False
    monkeypatch.setattr(Client, "get_status", interrupt_wait)
    with pytest.raises(KeyboardInterrupt):
        train_steps(20)
    train_steps(4)
    assert callback.round == 2


def test_differing_values_of_tied_tensors_need_an_argument(found_study, tmp_path):
    def create_model():
        model = nn.Sequential(nn.Linear(16, 16, bias=False), nn.Linear(16, 16, bias=False))
        model[1].weight = model[0].weight
        return model

    safetensors.torch.save_file({"0.weight": torch.eye(16), "1.weight": torch.eye(16)}, tmp_path / "initial")
    site, path = found_study(tmp_path / "initial", compression="int2")[0].path, tmp_path / "exported"
    model, loaded_model = create_model(), create_model()
    train_model(model, site, lambda module: module(torch.randn(8, 16)).square().mean(), allow_differing_ties=True)
    run_command("export", site, "--output", path)
    with pytest.raises(SwarmLedgerError, match="allow_differing_ties"):
        load_model(loaded_model, path, genesis_path=site / "genesis.json")
    load_model(loaded_model, path, allow_differing_ties=True)
    assert torch.equal(loaded_model[1].weight, model[0].weight)


@pytest.mark.parametrize(
    ("encoding", "predecessor", "round_count"),
    [
        ("int8", None, 0),
        ("lossless", {"study_id": "0" * 64, "round": 1}, 0),
        ("lossless", None, 1),
        ("int8", None, 1),
    ],
)
def test_tied_module_refuses_close_values_that_were_trained_separately(
    start_fake_peer, encoding, predecessor, round_count
):
    model = nn.Sequential(nn.Linear(4, 4, bias=False), nn.Linear(4, 4, bias=False))
    model[1].weight, weight = model[0].weight, torch.ones(4, 4)
    peer = start_fake_peer(safetensors.torch.save({"0.weight": weight, "1.weight": weight + 0.01}))
    peer.predecessor, peer.encoding = predecessor, encoding
    peer.models *= round_count + 1
    with pytest.raises(SwarmLedgerError, match="tied in the module but differ"):
        SwarmCallback(model, peer.site_directory, sample_count=1).on_train_begin()
