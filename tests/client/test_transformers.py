import subprocess
import sys

import pytest

pytest.importorskip("transformers")

import safetensors.torch
from transformers import EarlyStoppingCallback

from swarmledger.errors import SwarmLedgerError
from swarmledger.transformers import SwarmCallback
from tests.client import transformers_trainer
from tests.client.transformers_trainer import Counter, create_trainer
from tests.support.ports import PortReservations

pytestmark = pytest.mark.slow


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(Counter()), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left = 4, 10**6
    return peer


@pytest.fixture
def run_trainer(peer, tmp_path):
    def run(options=None, callbacks=(), resume=False, **settings):
        callback = SwarmCallback(peer.site_directory, sample_count=6, **(options or {}))
        trainer = create_trainer(tmp_path / "output", [callback, *callbacks], **settings)
        trainer.train(resume_from_checkpoint=resume)
        return trainer

    return run


def list_committed_weights(peer):
    return [safetensors.torch.load(model)["weight"].item() for model in peer.models]


def read_checkpoint_weights(directory):
    paths = directory.glob("checkpoint-*/model.safetensors")
    return {int(path.parent.name.split("-")[1]): safetensors.torch.load_file(path)["weight"].item() for path in paths}


@pytest.mark.parametrize("limits", [{}, {"max_steps": 1}, {"num_train_epochs": 99}])
def test_study_ends_the_training(peer, run_trainer, limits):
    trainer = run_trainer({"evaluate_model": lambda module: {"w": module.weight}}, **limits)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert (trainer.model.weight.item(), trainer.state.global_step) == (16, 16)
    assert peer.evaluations[4]["metrics"] == {"w": 16}


@pytest.mark.parametrize("settings", [{"eval_steps": 6, "save_steps": 6}, {}])
def test_evaluations_and_checkpoints_use_committed_models(peer, run_trainer, tmp_path, settings):
    strategy = "steps" if settings else "epoch"
    trainer = run_trainer(eval_strategy=strategy, save_strategy=strategy, **settings)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    scores = {record["step"]: -record["eval_loss"] for record in trainer.state.log_history if "eval_loss" in record}
    assert read_checkpoint_weights(tmp_path / "output") == scores == {6: 4, 12: 12, 16: 16}


def test_schedule_is_spread_over_the_study_also_after_a_restart(peer, run_trainer):
    settings = {"lr_scheduler_type": "linear", "max_steps": 48, "warmup_steps": 12}
    run_trainer(**settings)
    rates = [position / 12 if position < 12 else (48 - position) / 36 for position in range(0, 48, 3)]
    assert list_committed_weights(peer) == pytest.approx([sum(rates[:count]) for count in range(0, 17, 4)])
    peer.state, peer.max_rounds = "ready", 6
    run_trainer(resume=True, **settings)
    rates += [(48 - position) / 36 for position in range(32, 48, 2)]
    assert list_committed_weights(peer)[6] == pytest.approx(sum(rates))


def test_proximal_term(peer, run_trainer):
    run_trainer({"proximal_mu": 0.5})
    assert list_committed_weights(peer)[1:3] == [1.875, 3.75]


def test_early_stopping_submits_the_local_training_and_keeps_the_best_model(peer, run_trainer, caplog):
    steps = {"eval_strategy": "steps", "eval_steps": 5, "save_steps": 5}
    best = {"load_best_model_at_end": True, "metric_for_best_model": "loss", "greater_is_better": True}
    trainer = run_trainer(callbacks=[EarlyStoppingCallback(1)], **steps, **best)
    assert (list_committed_weights(peer), trainer.model.weight.item()) == ([0, 4, 8, 10], 4)
    assert "stops training in round 3" in caplog.text


def test_callback_added_after_construction_needs_the_script_limits(peer, tmp_path):
    trainer = create_trainer(tmp_path, [])
    trainer.add_callback(SwarmCallback(peer.site_directory, sample_count=6))
    with pytest.raises(SwarmLedgerError, match="add_callback"):
        trainer.train()
    trainer = create_trainer(tmp_path, [])
    trainer.add_callback(SwarmCallback(peer.site_directory, sample_count=6, train_until_finished=False))
    trainer.train()
    assert (list_committed_weights(peer), trainer.model.weight.item()) == ([0, 4, 6], 6)


def test_two_ranks_submit_once_and_adopt(peer, tmp_path):
    ports = PortReservations()
    launcher = [sys.executable, "-m", "torch.distributed.run", "--nproc-per-node=2", "--master-addr=127.0.0.1"]
    command = [*launcher, f"--master-port={ports.reserve(1)}", transformers_trainer.__file__]
    try:
        subprocess.run([*command, peer.site_directory, tmp_path], check=True, timeout=300)
    finally:
        ports.release()
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert [(tmp_path / f"rank-{rank}").read_text() for rank in (0, 1)] == ["16.0", "16.0"]
    assert read_checkpoint_weights(tmp_path) == {3: 0, 6: 4, 9: 8, 12: 12, 15: 12, 16: 16}
