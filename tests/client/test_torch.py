import json
import subprocess
import sys
from pathlib import Path

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback, load_model, save_model  # noqa: E402
from tests.client import ddp_trainer  # noqa: E402


class MixedModel(torch.nn.Module):
    """Tied weights, BatchNorm buffers, bfloat16, a non-contiguous parameter, a boolean and two empty buffers."""

    def __init__(self):
        super().__init__()
        self.encoder = torch.nn.Linear(4, 4)
        self.norm = torch.nn.BatchNorm1d(4)
        self.decoder = torch.nn.Linear(4, 4)
        self.decoder.weight = self.encoder.weight
        self.scale = torch.nn.Parameter(torch.rand(2, 4, dtype=torch.bfloat16).T)
        self.register_buffer("mask", torch.rand(3) > 0.5)
        self.register_buffer("empty_a", torch.zeros(0))
        self.register_buffer("empty_b", torch.zeros(0))

    def forward(self, inputs):
        return self.decoder(self.norm(self.encoder(inputs))) @ self.scale.float()


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    return start_fake_peer(serialize_model(MixedModel()), auto_commit=True, max_rounds=2)


def train_batch(model, optimizer):
    optimizer.zero_grad()
    model(torch.randn(8, 4)).square().mean().backward()
    optimizer.step()


def test_save_and_load_keep_values_and_ties(tmp_path):
    source, target = MixedModel(), MixedModel()
    train_batch(source, torch.optim.SGD(source.parameters(), lr=0.1))
    save_model(source, tmp_path / "model")
    load_model(target, tmp_path / "model")
    torch.testing.assert_close(target.state_dict(), source.state_dict(), rtol=0, atol=0)
    assert target.decoder.weight is target.encoder.weight
    assert safetensors.torch.load_file(tmp_path / "model").keys() == source.state_dict().keys() - {"encoder.weight"}


def test_compiled_modules_use_the_plain_names(tmp_path, serialize_model):
    model, target = MixedModel(), MixedModel()
    expected = serialize_model(model)
    target.norm = torch.compile(target.norm, backend="eager")
    load_model(torch.compile(target, backend="eager"), tmp_path / "model.safetensors")
    assert serialize_model(torch.compile(target, backend="eager")) == expected


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"norm.bias": None}, "'norm.bias' of the module is missing"),
        ({"extra": torch.zeros(1)}, "'extra' of the model file does not exist"),
        ({"norm.bias": torch.zeros(1)}, r"'norm.bias' is torch.float32 \[1\]"),
        ({"encoder.weight": torch.zeros(4, 4)}, "tied in the module but differ"),
    ],
)
def test_mismatched_file_changes_nothing(tmp_path, serialize_model, changes, expected_message):
    tensors = safetensors.torch.load(serialize_model(MixedModel())) | changes
    safetensors.torch.save_file({name: value for name, value in tensors.items() if value is not None}, tmp_path / "bad")
    model = MixedModel()
    expected = serialize_model(model)
    with pytest.raises(SwarmLedgerError, match=expected_message):
        load_model(model, tmp_path / "bad")
    assert serialize_model(model) == expected


def test_callback_synchronizes_in_place_and_ends_with_the_final_model(peer, serialize_model):
    model = MixedModel()
    parameters = list(model.parameters())
    optimizer = torch.optim.Adam(parameters)
    model.decoder.eval()

    def compute_metrics(module):
        assert not module.training and not torch.is_grad_enabled()
        return {"batch_count": module.norm.num_batches_tracked, "undefined": float("nan")}

    callback = SwarmCallback(
        model, peer.site_directory, sample_count=9, evaluate_model=compute_metrics, sync_frequency=2
    )
    callback.on_train_begin()
    assert serialize_model(model) == peer.models[0]
    while not callback.should_stop:
        for _ in range(3):
            train_batch(model, optimizer)
            callback.on_batch_end()
        callback.on_epoch_end()
    callback.on_train_end()

    assert serialize_model(model) == peer.models[2] != peer.models[1]
    assert all(before is after for before, after in zip(parameters, model.parameters(), strict=True))
    assert optimizer.state[model.scale]["step"] == 6
    assert model.norm.training and not model.decoder.training
    assert [query["step_count"] for query in peer.queries] == ["2", "2"]
    assert json.loads(peer.queries[1]["base_model_metrics"]) == {"batch_count": 2}
    assert json.loads(peer.queries[1]["metrics"]) == {"batch_count": 4}


def test_study_model_may_list_both_names_of_a_tied_tensor(start_fake_peer):
    model = MixedModel()
    tensors = {name: tensor.contiguous().clone() for name, tensor in model.state_dict().items()}
    peer = start_fake_peer(safetensors.torch.save(tensors), auto_commit=True)
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1, sync_frequency=1)
    callback.on_train_begin()
    callback.on_batch_end()
    assert peer.updates[1] == peer.models[0]


def test_overdue_round_gets_one_step_and_the_epoch_hook_submits_no_empty_update(peer):
    peer.seconds_left = 0
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1)
    callback.on_train_begin()
    callback.on_batch_end()
    callback.on_epoch_end()
    callback.on_train_end()
    assert [query["step_count"] for query in peer.queries] == ["1"]


@pytest.mark.parametrize(("sync_frequency", "max_steps", "expected_count"), [(None, 3, 3), (2, 3, 2), (5, 3, 3)])
def test_lower_step_limit_ends_the_round(peer, sync_frequency, max_steps, expected_count):
    peer.max_steps = max_steps
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1, sync_frequency=sync_frequency)
    callback.on_train_begin()
    while not callback.should_stop:
        callback.on_batch_end()
    assert [int(query["step_count"]) for query in peer.queries] == [expected_count] * 2


def test_committed_models_reach_checkpoints_and_the_final_one_is_scored(peer, serialize_model, caplog):
    model, checkpoints = MixedModel(), {}
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    callback = SwarmCallback(
        model,
        peer.site_directory,
        sample_count=7,
        evaluation_sample_count=3,
        sync_frequency=2,
        evaluate_model=lambda module: {"batch_count": module.norm.num_batches_tracked},
        on_merged_model=lambda module, round_number: checkpoints.update({round_number: serialize_model(module)}),
    )
    callback.on_train_begin()
    while not callback.should_stop:
        train_batch(model, optimizer)
        local_model, copy = serialize_model(model), MixedModel()
        with callback.use_committed_model():
            assert serialize_model(model) == peer.models[-1] != local_model
        copy.load_state_dict(callback.get_committed_state_dict())
        assert (serialize_model(copy), serialize_model(model)) == (peer.models[-1], local_model)
        callback.on_batch_end()
    callback.on_train_end()
    assert checkpoints == {1: peer.models[1], 2: peer.models[2]}
    assert peer.evaluations == {2: {"sample_count": 3, "metrics": {"batch_count": 4}}}
    assert [(query["sample_count"], query["evaluation_sample_count"]) for query in peer.queries] == [("7", "3")] * 2
    assert "stops training" not in caplog.text


def test_early_stop_warns_and_scores_the_last_model(peer, caplog):
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1, evaluate_model=lambda _: {"auc": 0.5})
    callback.on_train_begin()
    callback.on_batch_end()
    callback.on_train_end()
    assert "stops training in round 1, but the study runs until round 2" in caplog.text
    assert list(peer.evaluations) == [1]


def test_refused_final_score_does_not_fail_the_script(peer, caplog):
    peer.state, peer.upload_faults = "removed", [(403, "not_member")]
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1, evaluate_model=lambda _: {"auc": 0.5})
    callback.on_train_begin()
    assert callback.should_stop
    assert "the score of round 0, {'auc': 0.5}, was not reported" in caplog.text


@pytest.mark.parametrize(
    ("metrics", "expected_message"),
    [
        ({f"dice_{index}": float("nan") for index in range(40)}, "40 values; the limit is 32"),
        ({"x" * 300: 1.0}, "a name of more than"),
        ({"dice": torch.ones(3)}, r"\['dice'\] must be a number"),
        (0.9, "evaluate_model must be a mapping"),
    ],
)
def test_invalid_metrics_raise_before_training(peer, metrics, expected_message):
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1, evaluate_model=lambda _: metrics)
    with pytest.raises(SwarmLedgerError, match=expected_message):
        callback.on_train_begin()


def test_process_group_created_after_train_begin_is_refused(peer, monkeypatch):
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1)
    callback.on_train_begin()
    monkeypatch.setattr(torch.distributed, "is_initialized", lambda: True)
    monkeypatch.setattr(torch.distributed, "get_world_size", lambda: 2)
    with pytest.raises(SwarmLedgerError, match="init_process_group"):
        callback.on_batch_end()


def test_train_end_submits_the_remaining_batches(peer):
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1)
    callback.on_train_begin()
    callback.on_batch_end()
    assert peer.queries == []
    callback.on_train_end()
    assert [query["step_count"] for query in peer.queries] == ["1"]


def test_only_the_third_consecutive_non_finite_update_raises(peer, serialize_model):
    model = MixedModel()
    optimizer = torch.optim.Adam(model.parameters())
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, optimizer=optimizer)
    callback.on_train_begin()

    def train_non_finite_batch():
        callback.on_batch_begin()
        model.scale.data[0, 0] = float("nan")
        train_batch(model, optimizer)
        callback.on_batch_end()
        assert serialize_model(model) == peer.models[-1]

    train_non_finite_batch()
    train_non_finite_batch()
    train_batch(model, optimizer)
    callback.on_batch_end()
    train_non_finite_batch()
    train_non_finite_batch()
    with pytest.raises(SwarmLedgerError, match="3 consecutive updates were non-finite"):
        train_non_finite_batch()
    assert list(peer.updates) == [1]


def test_dtype_mismatch_raises_before_training(peer):
    with pytest.raises(SwarmLedgerError, match=r"torch\.float64 .* in the module"):
        SwarmCallback(MixedModel().double(), peer.site_directory, sample_count=1).on_train_begin()


def test_hooks_require_train_begin(peer):
    with pytest.raises(SwarmLedgerError, match="on_train_begin"):
        SwarmCallback(MixedModel(), peer.site_directory, sample_count=1).on_batch_end()


def test_dry_run_stops_after_one_update(peer):
    callback = SwarmCallback(MixedModel(), peer.site_directory, sample_count=1, sync_frequency=1, dry_run=True)
    callback.on_train_begin()
    callback.on_batch_end()
    assert callback.should_stop
    assert callback.last_outcome.reason == "dry_run"
    assert peer.updates == {}


def run_two_ranks(directory, site_directory, construction="wrapped"):
    """Return the exit code and standard error of each rank."""
    script = Path(ddp_trainer.__file__)
    commands = [[script, str(rank), directory / "store", site_directory, directory / f"rank-{rank}"] for rank in (0, 1)]
    processes = [
        subprocess.Popen([sys.executable, *command, construction], stderr=subprocess.PIPE, text=True)
        for command in commands
    ]
    try:
        errors = [process.communicate(timeout=180)[1] for process in processes]
        return [process.returncode for process in processes], errors
    finally:
        for process in processes:
            process.kill()


@pytest.mark.parametrize("construction", ["wrapped", "early"])
def test_ddp_submits_from_rank_zero_and_all_ranks_adopt(start_fake_peer, serialize_model, tmp_path, construction):
    peer = start_fake_peer(serialize_model(ddp_trainer.create_model()), auto_commit=True, max_rounds=4)
    peer.seconds_left = 0
    exit_codes, errors = run_two_ranks(tmp_path, peer.site_directory, construction)
    assert exit_codes == [0, 0], errors
    assert len(peer.queries) == 4
    assert (tmp_path / "rank-0").read_bytes() == (tmp_path / "rank-1").read_bytes() == peer.models[4] != peer.models[3]


def test_ddp_failure_on_rank_zero_raises_on_every_rank(peer, tmp_path):
    exit_codes, errors = run_two_ranks(tmp_path, peer.site_directory)
    assert 0 not in exit_codes
    assert all("does not exist in the module" in text for text in errors)


def test_revert_clears_the_optimizer_state(start_fake_peer, serialize_model):
    model = MixedModel()
    peer = start_fake_peer(serialize_model(model), auto_commit=True, max_rounds=5)
    peer.changes = {1: [{"type": "set"}], 3: [{"type": "revert"}]}
    optimizer = torch.optim.Adam(model.parameters())
    callback = SwarmCallback(model, peer.site_directory, sample_count=8, sync_frequency=1, optimizer=optimizer)
    callback.on_train_begin()
    step_counts = []
    while not callback.should_stop:
        train_batch(model, optimizer)
        step_counts.append(int(optimizer.state[model.encoder.weight]["step"]))
        callback.on_batch_end()
    assert step_counts == [1, 2, 3, 1, 2]


@pytest.mark.parametrize(
    ("patterns", "is_frozen", "is_affine", "is_compiled", "keeps_statistics"),
    [
        (["norm.*"], True, True, False, True),
        (["norm.*"], True, True, True, True),
        (["norm.*", "scale"], True, False, False, True),
        (["norm.*"], True, False, False, False),
        (["norm.*"], False, True, False, False),
        (["*.running_*"], True, True, False, False),
        (["norm.*", "!*.running_*"], True, True, False, False),
    ],
)
def test_frozen_local_backbone_keeps_its_statistics_until_the_training_ends(
    start_fake_peer, serialize_model, patterns, is_frozen, is_affine, is_compiled, keeps_statistics
):
    model = MixedModel()
    model.norm = torch.nn.BatchNorm1d(4, affine=is_affine).requires_grad_(not is_frozen)
    model.norm.num_batches_tracked += 1
    model.scale.requires_grad_(not is_frozen)
    peer = start_fake_peer(serialize_model(model, patterns), auto_commit=True, max_rounds=3)
    wrapper = torch.compile(model, backend="eager", fullgraph=True) if is_compiled else model
    callback = SwarmCallback(wrapper, peer.site_directory, sample_count=8, sync_frequency=1, local_tensors=patterns)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    callback.on_train_begin()
    while not callback.should_stop:
        train_batch(wrapper.train(), optimizer)
        assert model.norm.running_mean.any() != keeps_statistics
        callback.on_batch_end()
    callback.on_train_end()
    train_batch(model.train(), optimizer)
    assert model.norm.running_mean.any()


def test_new_local_normalization_beside_a_frozen_backbone_is_trained(start_fake_peer, serialize_model):
    def create_model():
        model = MixedModel()
        model.norm = torch.nn.BatchNorm1d(4, affine=False)
        model.scale.requires_grad_(False).fill_(1)
        return model

    patterns = ["norm.*", "scale"]
    peer = start_fake_peer(serialize_model(create_model(), patterns), auto_commit=True)
    for round_count in (2, 4):
        model, peer.state, peer.max_rounds = create_model(), "ready", round_count
        callback = SwarmCallback(model, peer.site_directory, sample_count=8, sync_frequency=1, local_tensors=patterns)
        callback.on_train_begin()
        while not callback.should_stop:
            train_batch(model, torch.optim.SGD(model.parameters(), lr=0.01))
            callback.on_batch_end()
        callback.on_train_end()
        assert model.norm.num_batches_tracked == round_count


def test_every_evaluation_sees_the_attributes_of_its_model_also_after_a_restart(peer):
    def record_attributes(module):
        records.add((callback.model_round, callback.config.get("fold"), callback.max_rounds, callback.progress))
        return {}

    peer.training, records = {"fold": 3}, set()
    for step_count in (1, 1, 0):
        model = MixedModel()
        callback = SwarmCallback(
            model, peer.site_directory, sample_count=1, sync_frequency=1, evaluate_model=record_attributes
        )
        callback.on_train_begin()
        for _ in range(step_count):
            train_batch(model, torch.optim.SGD(model.parameters(), lr=0.1))
            callback.on_batch_end()
        callback.close()
    assert records == {(0, 3, 2, 0.0), (1, 3, 2, 0.5), (2, 3, 2, 1.0)}
