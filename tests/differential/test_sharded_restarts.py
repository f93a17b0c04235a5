"""A sharded trainer that restarts from a distributed checkpoint equals one that keeps running, also around a revert."""

import contextlib

import pytest

pytest.importorskip("lightning")
pytest.importorskip("transformers")
pytest.importorskip("torch", minversion="2.6")

import lightning
import torch
from lightning.pytorch.strategies import ModelParallelStrategy
from torch import distributed
from torch.distributed import checkpoint
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict, set_optimizer_state_dict
from torch.optim.lr_scheduler import ReduceLROnPlateau

import swarmledger.lightning
from harness.polling import wait_until
from harness.processes import run_command
from swarmledger import Client
from swarmledger.torch import SwarmCallback
from tests.differential.sharded_scripts import Interruption, Network, create_optimizer, shard_network
from tests.differential.test_sharded import (  # noqa: F401
    TIMEOUT_SECONDS,
    found_study,
    start_ranks,
    train_one_round,
    workers,
)

pytestmark = pytest.mark.slow

ROUND_COUNT, REVERT_ROUND, TARGET_ROUND = 7, 4, 2


class Script:
    """One start of a trainer. It saves a checkpoint at each merged model, and with `restarts` then stops."""

    def __init__(self, site_directory, path, restarts):
        self.site_directory, self.path, self.restarts = site_directory, path, restarts
        self.steps, self.revert_rounds = [], []

    def create_options(self):
        options = {"sample_count": 16, "evaluate_model": lambda module: {"loss": 1.0}}
        return options | {"on_revert": lambda module, round_number: self.revert_rounds.append(round_number)}

    def create_scheduler(self, optimizer):
        return ReduceLROnPlateau(optimizer, factor=0.5, patience=0)

    def record_step(self, round_number, optimizer):
        """Adam's moments of a missing state and of a new one are both zero."""
        moments = [state["exp_avg"].full_tensor().abs().sum().item() for state in optimizer.state.values()]
        self.steps.append((round_number, optimizer.param_groups[0]["lr"], round(sum(sorted(moments)), 9)))

    def commit_revert(self):
        if distributed.get_rank() == 0:
            run_command("study", "revert", self.site_directory, "--round", TARGET_ROUND)
            wait_until(lambda: Client(self.site_directory).get_entry(REVERT_ROUND), "the revert", TIMEOUT_SECONDS)
        distributed.barrier()


def train_with_torch(script, load_time):
    network = shard_network(Network(), {})
    optimizer = create_optimizer(network, {})
    callback = SwarmCallback(network, script.site_directory, optimizer=optimizer, **script.create_options())

    def load_checkpoint(current_time):
        if current_time == load_time and script.path.exists():
            checkpoint.load(state := get_optimizer_state_dict(network, optimizer), checkpoint_id=script.path)
            set_optimizer_state_dict(network, optimizer, state)

    load_checkpoint("before_attach")
    callback.attach_scheduler(script.create_scheduler(optimizer), monitor="loss")
    callback.on_train_begin()
    load_checkpoint("after_start")
    with contextlib.closing(callback):
        while not callback.should_stop:
            script.record_step(callback.round, optimizer)
            train_one_round(network, callback, optimizer)
            if callback.model_round != REVERT_ROUND:
                checkpoint.save(get_optimizer_state_dict(network, optimizer), checkpoint_id=script.path)
            if callback.round == REVERT_ROUND:
                script.commit_revert()
            if script.restarts and not callback.should_stop:
                raise Interruption


class Module(lightning.LightningModule):
    def __init__(self, script):
        super().__init__()
        self.network, self.script = Network(), script

    def configure_model(self):
        shard_network(self.network, {})

    def on_train_epoch_start(self):
        self.script.record_step(self.trainer.callbacks[0].swarm.round, self.trainer.optimizers[0])

    def training_step(self, batch):
        self.log("loss", 1.0)
        return self.network()["loss"]

    def configure_optimizers(self):
        optimizer = create_optimizer(self, {})
        scheduler = self.script.create_scheduler(optimizer)
        return {"optimizer": optimizer, "lr_scheduler": {"scheduler": scheduler, "monitor": "loss"}}


def train_with_lightning(script, load_time):
    """An epoch is a round, so each checkpoint lies beyond `max_epochs`."""
    callback = swarmledger.lightning.SwarmCallback(script.site_directory, **script.create_options())

    def end_round(trainer, module):
        if callback.swarm.model_round != REVERT_ROUND:
            trainer.save_checkpoint(script.path)
        if callback.swarm.round == REVERT_ROUND:
            script.commit_revert()
        if script.restarts and not callback.swarm.should_stop:
            raise Interruption

    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=2,
        strategy=ModelParallelStrategy(2, 1),
        callbacks=[callback, lightning.pytorch.callbacks.LambdaCallback(on_train_epoch_end=end_round)],
        max_epochs=1,
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    loader = torch.utils.data.DataLoader(torch.zeros(4))
    trainer.fit(Module(script), loader, ckpt_path=script.path if script.path.exists() else None)


def run_script(train_model, script, load_time):
    """A running trainer also trains in the round that the revert closes."""
    for _ in range(ROUND_COUNT):
        with contextlib.suppress(Interruption):
            train_model(script, load_time)
            break
    return {step[0]: step[1:] for step in script.steps if step[0] != REVERT_ROUND}, script.revert_rounds


@pytest.mark.parametrize(
    ("train_model", "load_time"),
    [(train_with_torch, "before_attach"), (train_with_torch, "after_start"), (train_with_lightning, None)],
)
def test_restart_in_every_round_changes_no_rate_or_optimizer_state(
    start_ranks,  # noqa: F811
    found_study,  # noqa: F811
    tmp_path,
    train_model,
    load_time,
):
    results = []
    for restarts in (False, True):
        module = torch.nn.ModuleDict({"network": Network()}) if train_model is train_with_lightning else None
        # The revert's round does not count toward `max_rounds`.
        site_directory = found_study(1, module=module, max_rounds=ROUND_COUNT - 1)[0].path
        script = Script(site_directory, tmp_path / f"checkpoint-{restarts}", restarts)
        results.append(start_ranks(2, run_script, train_model, script, load_time)())
    assert results[1] == results[0]
    steps, revert_rounds = results[0][0]
    assert revert_rounds == [REVERT_ROUND] and steps[REVERT_ROUND + 1][1] == 0
    assert [rate for rate, _ in steps.values()] == [0.05, 0.05, 0.025, 0.025, 0.0125, 0.00625]
