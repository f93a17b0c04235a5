import contextlib
import copy
import importlib
import inspect
import json
import os
import pickle
import signal
import subprocess
import sys
import threading

import pytest

pytest.importorskip("lightning")

import lightning
import safetensors.torch
import torch
from lightning.pytorch.callbacks import (
    BatchSizeFinder,
    EarlyStopping,
    LambdaCallback,
    LearningRateFinder,
    ModelCheckpoint,
    OnExceptionCheckpoint,
    StochasticWeightAveraging,
)

from swarmledger.errors import SwarmLedgerError
from swarmledger.lightning import SwarmCallback
from tests.support.cluster import wait_until
from tests.support.ports import PortReservations

pytestmark = [pytest.mark.slow, pytest.mark.filterwarnings("ignore")]

LOADER = torch.utils.data.DataLoader(torch.zeros(6, 1))


class Counter:
    """Every optimizer step with a learning rate of 1 adds 1 to `weight`."""

    def __init__(self, schedule=None):
        super().__init__()
        self.weight = torch.nn.Parameter(torch.zeros(()))
        self.schedule, self.rates, self.validated_weights = schedule, [], []

    def training_step(self, batch, batch_index):
        self.rates.append(self.optimizers().param_groups[0]["lr"])
        return -self.weight

    def validation_step(self, batch, batch_index):
        if batch_index == 0:
            self.validated_weights.append(self.weight.item())
        self.log("score", self.weight.item())

    def configure_optimizers(self):
        optimizer = torch.optim.SGD(self.parameters(), lr=1.0)
        if self.schedule is None:
            return optimizer
        scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda position: 100 - position)
        return [optimizer], [{"scheduler": scheduler, "interval": self.schedule}]


class CounterModule(Counter, lightning.LightningModule):
    pass


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(CounterModule()), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left = 4, 10**6
    return peer


@pytest.fixture
def create_trainer(peer, tmp_path):
    def create(callbacks=(), options=None, package=lightning, **settings):
        callback = SwarmCallback(peer.site_directory, sample_count=6, **(options or {}))
        quiet = {"enable_progress_bar": False, "logger": False, "num_sanity_val_steps": 0, "accelerator": "cpu"}
        return package.Trainer(callbacks=[callback, *callbacks], default_root_dir=tmp_path, **quiet, **settings)

    return create


def modify_model(trainer):
    return next(item for item in trainer.callbacks if isinstance(item, SwarmCallback)).modify_model()


def list_committed_weights(peer):
    return [safetensors.torch.load(model)["weight"].item() for model in peer.models]


@pytest.mark.parametrize("package_name", ["lightning", "pytorch_lightning"])
@pytest.mark.parametrize(
    "limits",
    [{"max_epochs": 1}, {"max_steps": 1}, {"max_epochs": 99, "min_epochs": 50}, {"accumulate_grad_batches": 3}],
)
def test_study_ends_the_training(peer, create_trainer, package_name, limits):
    package = importlib.import_module(package_name)
    model = type("Module", (Counter, package.LightningModule), {})()
    trainer = create_trainer(package=package, options={"evaluate_model": lambda module: {"w": module.weight}}, **limits)
    trainer.fit(model, LOADER)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert (model.weight.item(), trainer.global_step) == (16, 16)
    assert json.loads(peer.queries[3]["base_model_metrics"]) == {"w": 12}
    assert peer.evaluations[4]["metrics"] == {"w": 16}


@pytest.mark.parametrize("save_weights_only", [False, True])
def test_validation_and_checkpoints_use_committed_models(peer, create_trainer, tmp_path, save_weights_only):
    checkpoint = ModelCheckpoint(
        tmp_path / "saved", monitor="score", save_top_k=-1, save_weights_only=save_weights_only
    )
    model = CounterModule()
    create_trainer([checkpoint], max_epochs=1).fit(model, LOADER, LOADER)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert model.validated_weights == [4, 12, 16]
    saved_weights = [torch.load(path)["state_dict"]["weight"].item() for path in checkpoint.best_k_models]
    assert saved_weights == [score.item() for score in checkpoint.best_k_models.values()] == [4, 12, 16]


def test_checkpoint_beyond_the_limits_resumes(peer, create_trainer):
    trainer = create_trainer(max_epochs=1)
    trainer.fit(CounterModule(), LOADER)
    peer.state, peer.max_rounds = "ready", 6
    create_trainer(max_epochs=1).fit(CounterModule(), LOADER, ckpt_path=trainer.checkpoint_callback.best_model_path)
    assert list_committed_weights(peer)[4:] == [16, 20, 24]


@pytest.mark.parametrize(
    ("interval", "limits", "length"),
    [("step", {"max_steps": 48}, 48), ("epoch", {"max_epochs": 8}, 8), ("step", {"max_epochs": -1}, 16)],
)
def test_schedule_is_spread_over_the_study(create_trainer, interval, limits, length):
    model = CounterModule(interval)
    create_trainer(**limits).fit(model, LOADER)
    assert model.rates == [100 - length * step // 16 for step in range(16)]


def test_proximal_term(peer, create_trainer):
    create_trainer(options={"proximal_mu": 0.5}, max_epochs=1).fit(CounterModule(), LOADER)
    assert list_committed_weights(peer)[1:3] == [1.875, 3.75]


def test_script_may_stop_early(peer, create_trainer, caplog):
    model = CounterModule()
    create_trainer(options={"train_until_finished": False}, max_epochs=1).fit(model, LOADER)
    assert (list_committed_weights(peer), model.weight.item()) == ([0, 4, 6], 6)
    assert "stops training in round 2" in caplog.text


def test_finished_study_gives_its_model_without_training(peer, create_trainer):
    create_trainer(max_epochs=1).fit(CounterModule(), LOADER)
    model = CounterModule()
    create_trainer(max_epochs=1).fit(model, LOADER)
    assert (model.weight.item(), model.rates) == (16, [])


def test_spawned_ranks_return_the_final_model(peer, create_trainer):
    model = CounterModule()
    create_trainer(max_epochs=1, devices=2, strategy="ddp_spawn").fit(model, LOADER, LOADER)
    assert (list_committed_weights(peer), model.weight.item()) == ([0, 4, 8, 12, 16], 16)


def test_weight_averaging_is_refused(create_trainer):
    with pytest.raises(SwarmLedgerError, match="on_merged_model"):
        create_trainer([StochasticWeightAveraging(0.1)], max_epochs=2).fit(CounterModule(), LOADER)


class ManualCounterModule(CounterModule):
    def __init__(self):
        super().__init__("epoch")
        self.automatic_optimization = False

    def training_step(self, batch, batch_index):
        self.optimizers().zero_grad()
        self.manual_backward(super().training_step(batch, batch_index))
        self.optimizers().step()
        self.lr_schedulers().step()


@pytest.mark.parametrize(
    ("module", "limits"),
    [
        (CounterModule("step"), {"max_epochs": 8}),
        (CounterModule("step"), {"max_epochs": 1000}),
        (CounterModule("step"), {}),
        (CounterModule("epoch"), {"max_steps": 8}),
        (CounterModule("epoch"), {}),
        (ManualCounterModule(), {"max_epochs": 2}),
    ],
)
def test_schedule_whose_length_depends_on_the_site_needs_schedule_length(create_trainer, module, limits):
    with pytest.raises(SwarmLedgerError, match="schedule_length=N"):
        create_trainer(**limits).fit(module, LOADER)
    assert module.rates == []
    create_trainer(options={"schedule_length": 32}, **limits).fit(module, LOADER)
    assert module.rates == list(range(100, 68, -2))


def test_fast_dev_run_submits_nothing(peer, create_trainer, caplog):
    module = CounterModule()
    create_trainer(fast_dev_run=True).fit(module, LOADER)
    assert (peer.updates, len(module.rates)) == ({}, 1)
    assert "is valid and was not submitted" in caplog.text


def test_final_model_is_validated_and_saved_between_validation_epochs(create_trainer):
    checkpoint = ModelCheckpoint(monitor="score", mode="max")
    trainer = create_trainer([checkpoint], max_epochs=5, check_val_every_n_epoch=2)
    trainer.fit(CounterModule(), LOADER, LOADER)
    assert torch.load(checkpoint.best_model_path)["state_dict"]["weight"] == checkpoint.best_model_score == 16


def test_validation_by_the_trainer_inside_evaluate_model_is_refused(create_trainer):
    trainer = create_trainer(options={"evaluate_model": lambda module: trainer.validate(module, LOADER)[0]})
    with pytest.raises(SwarmLedgerError, match=r"cannot run inside trainer\.fit"):
        trainer.fit(CounterModule(), LOADER)


class PlateauModule(CounterModule):
    def configure_optimizers(self):
        optimizer = super().configure_optimizers()
        scheduler = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer, "max", patience=0)
        return [optimizer], [{"scheduler": scheduler, "monitor": "score"}]


@pytest.mark.parametrize("settings", [{}, {"val_check_interval": 2}])
def test_repeated_scores_of_one_model_count_once(peer, create_trainer, settings):
    peer.max_steps = 60
    module = PlateauModule()
    options = {"train_until_finished": False}
    create_trainer([EarlyStopping("score", mode="max")], options, max_steps=240, **settings).fit(module, LOADER, LOADER)
    assert list_committed_weights(peer) == [0, 60, 120, 180, 240]


def test_early_stopping_counts_models_without_improvement(peer, create_trainer):
    peer.max_steps = 60
    create_trainer([EarlyStopping("score", patience=2)], max_epochs=1).fit(CounterModule(), LOADER, LOADER)
    assert list_committed_weights(peer) == [0, 60, 120]


def test_validation_hook_that_leaves_other_weights_raises(create_trainer):
    load_average = LambdaCallback(on_validation_start=lambda trainer, module: module.weight.data.fill_(-1))
    with pytest.raises(SwarmLedgerError, match="has not restored them"):
        create_trainer([load_average], max_epochs=1).fit(CounterModule(), LOADER, LOADER)


def test_sigterm_during_a_wait_writes_the_shutdown_checkpoint(peer, create_trainer, tmp_path):
    def send_signal():
        peer.wait_until(lambda: peer.updates)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGTERM)

    peer.auto_commit = False
    threading.Thread(target=send_signal, daemon=True).start()
    trainer = create_trainer([OnExceptionCheckpoint(tmp_path, "shutdown")], max_epochs=1)
    with pytest.raises(lightning.pytorch.utilities.exceptions.SIGTERMException):
        trainer.fit(CounterModule(), LOADER)
    assert torch.load(tmp_path / "shutdown.ckpt")["state_dict"]["weight"] == 0
    assert (type(trainer), trainer.max_epochs) == (lightning.Trainer, 1)


@pytest.mark.parametrize("signals_all_ranks", [False, True])
def test_sigterm_during_a_wait_ends_all_ranks(peer, signals_all_ranks):
    peer.auto_commit = False
    command = [sys.executable, "-m", "tests.client.lightning_trainer", peer.site_directory]
    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            with peer.changed:
                assert peer.changed.wait_for(lambda: peer.updates, timeout=240)
            (os.killpg if signals_all_ranks else os.kill)(process.pid, signal.SIGTERM)
            assert process.wait(120) == 0
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    assert torch.load(peer.site_directory / "shutdown.ckpt")["state_dict"]["weight"] == 0


def test_requeue_signal_during_a_wait_saves_a_checkpoint_with_two_ranks(peer, tmp_path):
    peer.auto_commit = False
    (tmp_path / "scontrol").write_text(f'#!/bin/sh\necho "$@" >> {tmp_path / "arguments"}\n')
    (tmp_path / "scontrol").chmod(0o755)
    command = [sys.executable, "-m", "tests.client.lightning_trainer", peer.site_directory]
    with contextlib.ExitStack() as stack:
        stack.callback((ports := PortReservations()).release)
        environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "MASTER_ADDR": "127.0.0.1"}
        environment |= {"MASTER_PORT": str(ports.reserve(1)), "SLURM_JOB_ID": "7", "SLURM_JOB_NAME": "training"}
        environment |= {"SLURM_NTASKS": "2", "SLURM_NTASKS_PER_NODE": "2", "SLURM_NODEID": "0"}
        processes = []
        for rank in "01":
            process = subprocess.Popen(command, env=environment | {"SLURM_PROCID": rank, "SLURM_LOCALID": rank})
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        with peer.changed:
            assert peer.changed.wait_for(lambda: peer.updates, timeout=240)
        for process in processes:
            process.send_signal(signal.SIGUSR1)
        wait_until((tmp_path / "arguments").exists, "the call of scontrol")
        for process in processes:
            process.terminate()
        assert [process.wait(120) for process in processes] == [0, 0]
    assert (tmp_path / "arguments").read_text() == "requeue 7\n"
    assert torch.load(peer.site_directory / "hpc_ckpt_1.ckpt")["state_dict"]["weight"] == 0


def test_second_fit_continues_an_extended_study(peer, create_trainer):
    trainer = create_trainer(max_epochs=1)
    module = CounterModule()
    trainer.fit(module, LOADER)
    peer.state, peer.max_rounds = "ready", 6
    trainer.should_stop = False
    trainer.fit(module, LOADER)
    assert list_committed_weights(peer)[4:] == [16, 20, 24]


@pytest.mark.parametrize(
    ("interval", "limits", "length"), [("epoch", {"max_epochs": 8}, 8), ("step", {"max_steps": 48}, 48)]
)
def test_max_rounds_that_is_set_later_spreads_the_same_schedule(peer, create_trainer, interval, limits, length):
    def set_max_rounds(module, round_number):
        peer.max_rounds = 4

    peer.max_rounds = peer.initial_max_rounds = None
    model = CounterModule(interval)
    create_trainer(options={"on_merged_model": set_max_rounds}, **limits).fit(model, LOADER)
    assert model.rates == [100] * 8 + [100 - length * step // 16 for step in range(8, 16)]


@pytest.mark.parametrize("sample_count", [2, 60])
def test_max_steps_is_the_length_also_if_the_epochs_end_first(create_trainer, sample_count):
    model, trainer = CounterModule("step"), create_trainer(max_epochs=2, max_steps=48)
    model.on_train_start = lambda: model.rates.append(trainer.estimated_stepping_batches)
    trainer.fit(model, torch.utils.data.DataLoader(torch.zeros(sample_count, 1)))
    assert model.rates == [48, *range(100, 52, -3)]


def test_checkpoint_hook_reads_the_committed_model(create_trainer, tmp_path):
    class Module(CounterModule):
        def on_save_checkpoint(self, checkpoint):
            checkpoint["state_dict"] = self.state_dict()

    checkpoint = ModelCheckpoint(tmp_path / "saved", monitor="score", save_top_k=-1)
    create_trainer([checkpoint], max_epochs=1).fit(Module(), LOADER, LOADER)
    assert [torch.load(path)["state_dict"]["weight"].item() for path in checkpoint.best_k_models] == [4, 12, 16]


def test_validation_hook_sets_a_local_buffer(create_trainer):
    module = CounterModule()
    module.register_buffer("threshold", torch.zeros(()))
    set_threshold = LambdaCallback(
        on_validation_epoch_end=lambda trainer, module: module.threshold.copy_(module.weight)
    )
    trainer = create_trainer([set_threshold], {"local_tensors": "threshold"}, max_epochs=1)
    trainer.fit(module, LOADER, LOADER)
    assert torch.load(trainer.checkpoint_callback.best_model_path)["state_dict"]["threshold"] == module.threshold == 16


@pytest.mark.parametrize(("uses_optimizer", "expected_step"), [(True, 4), (False, 24)])
def test_steps_that_lightning_does_not_count_are_submitted(peer, create_trainer, uses_optimizer, expected_step):
    class Module(CounterModule):
        def training_step(self, batch, batch_index):
            assert self.current_epoch < 20
            self.weight.grad = -torch.ones(())
            self.optimizers(use_pl_optimizer=False).step() if uses_optimizer else self.weight.data.add_(1)

    module = Module()
    module.automatic_optimization = False
    create_trainer(max_epochs=1).fit(module, LOADER)
    assert list_committed_weights(peer) == [expected_step * index for index in range(5)]


@pytest.mark.parametrize("accumulate_grad_batches", [1, 2])
def test_batch_hooks_of_the_module_are_part_of_the_step(peer, create_trainer, accumulate_grad_batches):
    class Module(CounterModule):
        def on_train_batch_start(self, *arguments):
            self.weight.data += 100 / accumulate_grad_batches

        def on_train_batch_end(self, *arguments):
            self.weight.data += 10 / accumulate_grad_batches

    trainer = create_trainer(max_epochs=1, accumulate_grad_batches=accumulate_grad_batches)
    trainer.callbacks.insert(0, LambdaCallback())
    expected_callbacks = list(trainer.callbacks)
    trainer.fit(Module(), LOADER)
    assert (list_committed_weights(peer), trainer.callbacks) == ([0, 444, 888, 1332, 1776], expected_callbacks)


@pytest.mark.parametrize("index", [0, 1])
@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize(
    "hook_name", ["on_train_batch_start", "on_train_batch_end", "on_train_epoch_end", "on_validation_end"]
)
def test_change_of_another_callback_needs_modify_model(peer, create_trainer, hook_name, is_declared, index):
    def shift_weight(trainer, module, *arguments):
        if trainer.global_step == 6:
            with modify_model(trainer) if is_declared else contextlib.nullcontext():
                module.weight.data += 100

    (trainer := create_trainer(max_epochs=1)).callbacks.insert(index, LambdaCallback(**{hook_name: shift_weight}))
    with contextlib.nullcontext() if is_declared else pytest.raises(SwarmLedgerError, match=r"weight .*modify_model"):
        trainer.fit(CounterModule(), LOADER, LOADER)
    assert list_committed_weights(peer) == ([0, 4, 108, 112, 116] if is_declared else [0, 4])


@pytest.mark.parametrize("index", [0, 1])
def test_callback_may_load_its_best_weights_in_on_train_end(peer, create_trainer, index):
    trainer = create_trainer(options={"train_until_finished": False}, max_epochs=1)
    trainer.callbacks.insert(index, LambdaCallback(on_train_end=lambda trainer, module: module.weight.data.fill_(1)))
    trainer.fit(module := CounterModule(), LOADER)
    assert (list_committed_weights(peer), module.weight) == ([0, 4, 6], 1)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_best_checkpoint_is_not_of_a_reverted_round(peer, create_trainer, tmp_path, is_restarted):
    def revert_to_round_one():
        peer.changes, peer.state, peer.max_rounds = {4: [{"type": "revert", "round": 1}]}, "ready", 5
        peer.models.append(peer.models[1])

    def fit_model(checkpoint_path=None):
        checkpoint = ModelCheckpoint(tmp_path, monitor="score", mode="max", save_last=True)
        options = {"on_merged_model": lambda module, number: number == 3 and not is_restarted and revert_to_round_one()}
        trainer = create_trainer([checkpoint], options, max_epochs=1, limit_train_batches=4)
        trainer.fit(CounterModule(), LOADER, LOADER, ckpt_path=checkpoint_path)
        return checkpoint

    peer.max_rounds = 3 if is_restarted else 5
    checkpoint = fit_model()
    if is_restarted:
        revert_to_round_one()
        checkpoint = fit_model(checkpoint.last_model_path)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 4, 8]
    assert torch.load(checkpoint.best_model_path)["state_dict"]["weight"] == checkpoint.best_model_score == 8


class CheckpointingModule(CounterModule):
    def __init__(self):
        super().__init__()
        self.scale = torch.nn.Parameter(torch.zeros(()), requires_grad=False)

    def on_train_batch_start(self, *arguments):
        assert self.weight == self.global_step + 100 * (self.global_step >= 8), f"rank {self.global_rank} has diverged"

    def on_train_end(self):
        assert self.scale == 4, f"rank {self.global_rank} lacks the change that the hook made on rank 0"

    def save_round(self, round_number):
        self.scale.fill_(round_number)
        with modify_model(self.trainer):
            self.weight.data += 100 * (round_number == 2)
        self.trainer.save_checkpoint(os.path.join(self.trainer.default_root_dir, f"round-{round_number}.ckpt"))


def test_merged_model_hook_saves_a_checkpoint_with_two_ranks(create_trainer, tmp_path):
    options = {"on_merged_model": CheckpointingModule.save_round, "local_tensors": "scale"}
    create_trainer(options=options, max_epochs=1, devices=2, strategy="ddp_spawn").fit(CheckpointingModule(), LOADER)
    weights = [torch.load(tmp_path / f"round-{number}.ckpt")["state_dict"]["weight"] for number in range(1, 5)]
    assert weights == [4, 8, 112, 116]


@pytest.mark.parametrize("sign", [1, -1])
def test_plateau_scheduler_gives_all_sites_the_same_rate(peer, create_trainer, sign):
    """`sign` makes the site's own validation improve or worsen. The ledger's score is constant."""

    class SiteModule(PlateauModule):
        def validation_step(self, batch, batch_index):
            self.log("score", sign * self.weight.item())

    with pytest.raises(SwarmLedgerError, match="an evaluate_model that returns 'score'"):
        create_trainer(max_epochs=1).fit(SiteModule(), LOADER, LOADER)
    options, module = {"evaluate_model": lambda module: {"score": 1}}, SiteModule()
    (trainer := create_trainer(options=options, max_epochs=1)).fit(module, LOADER, LOADER)
    peer.state, peer.max_rounds, checkpoint_path = "ready", 5, trainer.checkpoint_callback.best_model_path
    create_trainer(options=options, max_epochs=1).fit(
        resumed := SiteModule(), LOADER, LOADER, ckpt_path=checkpoint_path
    )
    assert module.rates + resumed.rates == pytest.approx([rate for rate in (1, 1, 0.1, 0.01, 0.001) for _ in range(4)])


def test_schedule_reads_the_limits_of_the_script(create_trainer):
    class Module(CounterModule):
        def configure_optimizers(self):
            optimizer = super().configure_optimizers()
            return [optimizer], [torch.optim.lr_scheduler.LambdaLR(optimizer, lambda epoch: self.trainer.max_epochs)]

    module = Module()
    create_trainer(max_epochs=2, limit_train_batches=1).fit(module, LOADER)
    assert module.rates == [2] * 16


def test_checkpoint_does_not_replace_the_configuration_of_a_schedule(peer, create_trainer):
    class Module(CounterModule):
        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters(), lr=self.schedule)
            return [optimizer], [torch.optim.lr_scheduler.ConstantLR(optimizer, 1 / self.schedule**2, 100)]

    trainer, module = create_trainer(max_epochs=4), Module(2.0)
    trainer.fit(Module(1.0), LOADER)
    peer.state, peer.max_rounds = "ready", 5
    create_trainer(max_epochs=4).fit(module, LOADER, ckpt_path=trainer.checkpoint_callback.best_model_path)
    assert module.rates == [0.5] * 4


def test_module_can_be_pickled_at_a_merge(create_trainer):
    copies = []

    class PicklingCheckpoint(lightning.pytorch.callbacks.Checkpoint):
        def on_train_batch_end(self, trainer, module, *arguments):
            copies.append(pickle.loads(pickle.dumps(module)))

    options = {"on_merged_model": lambda module, round_number: copies.append(pickle.loads(pickle.dumps(module)))}
    create_trainer([PicklingCheckpoint()], options, max_epochs=1).fit(module := CounterModule(), LOADER)
    assert [type(item) for item in (module, *copies)] == [CounterModule] * 21


@pytest.mark.parametrize("is_assigned", [False, True])
def test_rebuilt_optimizer_follows_the_schedule_and_a_revert(peer, create_trainer, is_assigned):
    class Module(CounterModule):
        def configure_optimizers(self):
            optimizer, length = torch.optim.SGD(self.parameters(), lr=1.0, momentum=0.5), self.trainer.max_steps
            scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda position: length - position)
            return [optimizer], [{"scheduler": scheduler, "interval": "step"}]

        def on_train_epoch_start(self):
            if self.current_epoch == 1 and is_assigned:
                config = self.trainer.lr_scheduler_configs[0]
                self.trainer.optimizers = [optimizer := torch.optim.SGD(self.parameters(), lr=1.0, momentum=0.5)]
                config.scheduler = torch.optim.lr_scheduler.LambdaLR(optimizer, lambda position: 4 - position)
            elif self.current_epoch == 1:
                self.trainer.strategy.setup_optimizers(self.trainer)

    peer.changes, state_sizes = {3: [{"type": "revert", "round": 0}]}, []
    options = {"on_merged_model": lambda module, _: state_sizes.append(len(module.trainer.optimizers[0].state))}
    create_trainer(options=options, max_steps=4).fit(module := Module(), LOADER)
    assert (module.rates, state_sizes) == ([4] * 4 + [3] * 4 + [2] * 4 + [1] * 4, [1, 1, 0, 1])


@pytest.mark.parametrize("finds_rate", [True, False])
def test_finder_during_a_round_keeps_its_training(peer, create_trainer, finds_rate):
    class Module(CounterModule):
        batch_size, validation_step = 1, None

        def train_dataloader(self):
            return LOADER

    class RateFinder(LearningRateFinder):
        def on_fit_start(self, trainer, module):
            pass

        def on_train_epoch_start(self, trainer, module):
            if trainer.current_epoch == 1:
                self.lr_find(trainer, module)

    class SizeFinder(BatchSizeFinder):
        def on_fit_start(self, trainer, module):
            pass

        def on_train_epoch_start(self, trainer, module):
            if trainer.current_epoch == 1:
                self.scale_batch_size(trainer, module)

    finder = RateFinder(num_training_steps=4, update_attr=False) if finds_rate else SizeFinder(max_trials=1)
    create_trainer([finder], max_steps=16).fit(Module())
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


@pytest.fixture
def calibrated_module(peer, serialize_model):
    """Of its three shared parameters, only `weight` is trained."""
    module = CounterModule()
    module.temperature, module.other = torch.nn.Parameter(torch.ones(())), torch.nn.Parameter(torch.ones(8))
    peer.models[0] = serialize_model(module)
    return module


@pytest.mark.parametrize("hook_name", ["on_validation_start", "on_validation_epoch_end", "on_validation_end"])
def test_validation_hook_that_changes_one_shared_parameter_raises(create_trainer, calibrated_module, hook_name):
    calibrate = LambdaCallback(**{hook_name: lambda trainer, module: module.temperature.data.fill_(3)})
    with pytest.raises(SwarmLedgerError, match="has changed the shared tensors temperature outside"):
        create_trainer([calibrate], max_epochs=1).fit(calibrated_module, LOADER, LOADER)


def test_rounding_error_of_a_folded_adapter_does_not_end_the_training(peer, create_trainer, serialize_model):
    class FoldingLayer(torch.nn.Linear):
        def train(self, mode=True):
            if mode != self.training:
                self.weight.data += -1e6 if mode else 1e6
            return super().train(mode)

    module = CounterModule()
    module.layer = FoldingLayer(4, 4).requires_grad_(False)
    peer.models[0] = serialize_model(module)
    create_trainer(max_epochs=1).fit(module, LOADER, LOADER)
    assert list_committed_weights(peer)[-1] == 16


@pytest.mark.parametrize(
    ("interval", "expected_temperatures"), [(1, [1, 3, 7, 11, 15]), (4, [1, 1, 7, 11, 15]), (6, [1, 1, 7, 7, 15])]
)
def test_validation_step_calibrates_a_shared_parameter(
    peer, create_trainer, calibrated_module, interval, expected_temperatures
):
    """With an `interval` of 4, each validation directly follows a merge."""
    calibrated_module.__class__ = CalibratingModule
    trainer = create_trainer(max_epochs=1, val_check_interval=interval, check_val_every_n_epoch=None)
    trainer.fit(calibrated_module, LOADER, LOADER)
    assert [safetensors.torch.load(model)["temperature"] for model in peer.models] == expected_temperatures
    assert (list_committed_weights(peer), calibrated_module.temperature) == ([0, 4, 8, 12, 16], 15)


@pytest.mark.parametrize("kind", ["declared", "undeclared", "forward"])
def test_validation_shares_a_threshold_in_a_buffer_but_no_sample(peer, create_trainer, serialize_model, kind):
    class Module(CounterModule):
        def forward(self, batch):
            self.value.copy_(batch.sum() + 5)

        def validation_step(self, batch, batch_index):
            with modify_model(self.trainer) if kind == "declared" else contextlib.nullcontext():
                self(batch) if kind == "forward" else self.value.copy_(batch.sum() + 5)

    (module := Module()).register_buffer("value", torch.zeros(()))
    peer.models[0] = serialize_model(module)
    with pytest.raises(SwarmLedgerError, match="tensors value") if kind == "undeclared" else contextlib.nullcontext():
        create_trainer(max_epochs=1).fit(module, LOADER, LOADER)
    assert safetensors.torch.load(peer.models[-1])["value"] == (5 if kind == "declared" else 0)


def test_second_revert_restores_the_best_checkpoint(peer, create_trainer, tmp_path):
    """Round 4 undoes rounds 2 and 3, and round 6 restores them. The site validates no later model that is as good."""

    class Module(CounterModule):
        def validation_step(self, batch, batch_index):
            self.log("score", -abs(self.weight.item() - 12))

    def revert_model(module, round_number):
        if target := {3: 1, 5: 3}.get(round_number):
            peer.changes[round_number + 1] = [{"type": "revert", "round": target}]
            peer.models += [peer.models[1]] if target == 1 else [peer.models[3], peer.models[0]]

    peer.max_rounds, checkpoint = 8, ModelCheckpoint(tmp_path, monitor="score", mode="max")
    trainer = create_trainer([checkpoint], {"on_merged_model": revert_model}, max_epochs=1, limit_train_batches=4)
    trainer.fit(Module(), LOADER, LOADER)
    assert torch.load(checkpoint.best_model_path)["state_dict"]["weight"] == 12
    assert len(checkpoint.best_k_models) == 1


def test_forward_pass_in_a_start_hook_may_clamp_a_parameter(peer, create_trainer, calibrated_module):
    calibrated_module.forward = lambda: calibrated_module.temperature.data.clamp_(max=0.5)
    predict = LambdaCallback(on_validation_epoch_start=lambda trainer, module: module())
    create_trainer([predict], max_epochs=1).fit(calibrated_module, LOADER, LOADER)
    assert list_committed_weights(peer)[-1] == 16


def test_calibration_after_a_forward_pass_in_a_start_hook_raises(create_trainer, calibrated_module):
    calibrated_module.forward = lambda: 3
    calibrate = LambdaCallback(
        on_validation_epoch_start=lambda trainer, module: module.temperature.data.fill_(module())
    )
    with pytest.raises(SwarmLedgerError, match="has changed the shared tensors temperature outside"):
        create_trainer([calibrate], max_epochs=1).fit(calibrated_module, LOADER, LOADER)


def test_fast_dev_run_accepts_a_step_and_a_plateau_scheduler(peer, create_trainer):
    class ScheduledModule(CounterModule):
        def configure_optimizers(self):
            optimizer = torch.optim.SGD(self.parameters(), lr=1)
            plateau = {"scheduler": torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer), "monitor": "score"}
            return [optimizer], [{"scheduler": torch.optim.lr_scheduler.StepLR(optimizer, 1)}, plateau]

    trainer = create_trainer(options={"evaluate_model": lambda module: {"score": 1}}, fast_dev_run=True)
    trainer.fit(module := ScheduledModule(), LOADER, LOADER)
    assert (peer.updates, module.rates) == ({}, [1])


def test_scheduler_that_is_replaced_in_the_last_batch_of_an_epoch_is_attached(peer, create_trainer):
    def replace_scheduler(trainer, module, *arguments):
        if trainer.global_step == 6:
            scheduler = torch.optim.lr_scheduler.LambdaLR(trainer.optimizers[0], lambda position: 50 - position)
            trainer.lr_scheduler_configs[0].scheduler = scheduler

    step_scheduler = LambdaCallback(on_train_epoch_end=lambda trainer, module: module.lr_schedulers().step())
    trainer = create_trainer([step_scheduler], {"schedule_length": 16}, max_epochs=1)
    trainer.callbacks.insert(0, LambdaCallback(on_train_batch_end=replace_scheduler))
    trainer.fit(module := CounterModule("epoch"), LOADER, LOADER)
    assert module.rates[5:8] == [95, 44, 43]


class ClampingLayer(torch.nn.Linear):
    def forward(self, inputs):
        self.bias.data.clamp_(max=-5)
        return super().forward(inputs)


@pytest.mark.parametrize("is_calibrated", [False, True])
def test_forward_pass_of_a_layer_exempts_only_its_changes(peer, create_trainer, serialize_model, is_calibrated):
    def predict(trainer, module):
        copy.deepcopy(module.layer)(torch.ones(1))
        module.layer(torch.ones(1))
        module.layer.weight.data += is_calibrated

    module = CounterModule()
    module.layer = ClampingLayer(1, 1)
    peer.models[0] = serialize_model(module)
    refusal = pytest.raises(SwarmLedgerError, match=r"tensors layer\.weight outside")
    with refusal if is_calibrated else contextlib.nullcontext():
        create_trainer([LambdaCallback(on_validation_start=predict)], max_epochs=1).fit(module, LOADER, LOADER)


class ScalingLayer(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.linear = torch.nn.Linear(1, 1)

    def forward(self, inputs):
        return 2 * self.linear(inputs)


@pytest.mark.parametrize("tracer", ["compile", "compile_in_place", "trace", "export", "strict_export", "vmap"])
def test_start_hook_may_trace_a_layer(peer, create_trainer, serialize_model, tracer):
    """There are more validations than the eight compilations that `fullgraph` allows."""

    def compute_output(parameters):
        return torch.func.functional_call(layer, parameters, (inputs,)).sum()

    def predict(trainer, module):
        if tracer == "trace":
            torch.jit.trace(layer, inputs)
        elif tracer == "export":
            torch.export.export(layer, (inputs,))
        elif tracer == "strict_export":
            torch.export.export(layer, (inputs,), strict=True)
        elif tracer == "vmap":
            torch.vmap(compute_output)({name: value[None] for name, value in layer.named_parameters()})
        module(inputs)
        module.layer(inputs)

    module, layer, inputs = CounterModule(), ScalingLayer(), torch.ones(1)
    module.forward = lambda inputs: module.layer(inputs)
    torch.compiler.reset()
    module.layer = torch.compile(layer, backend="eager", fullgraph=True) if tracer == "compile" else layer
    if tracer == "compile_in_place":
        layer.compile(backend="eager", fullgraph=True)
    peer.models[0] = serialize_model(module)
    trainer = create_trainer([LambdaCallback(on_validation_start=predict)], max_epochs=1, val_check_interval=1)
    trainer.fit(module, LOADER, LOADER)
    assert list_committed_weights(peer)[-1] == 16


class ScriptableLayer(torch.nn.Linear):
    def forward(self, inputs):
        self.bias.data.clamp_(max=5)
        return torch.relu(inputs @ self.weight + self.bias)


class ScriptableModule(CounterModule):
    def forward(self, inputs):
        return torch.tanh(self.layer(inputs))


def test_start_hook_may_script_the_module(peer, create_trainer, serialize_model):
    def export_module(trainer, module):
        assert list(inspect.signature(module.layer.forward).parameters) == ["inputs"]
        assert module.to_torchscript()(torch.ones(1)) == module(torch.ones(1))

    module = ScriptableModule()
    module.layer = ScriptableLayer(1, 1)
    peer.models[0] = serialize_model(module)
    create_trainer([LambdaCallback(on_validation_start=export_module)], max_epochs=1).fit(module, LOADER, LOADER)
    assert list_committed_weights(peer)[-1] == 16


def test_overrides_do_not_register_a_subclass_of_the_module(peer, create_trainer):
    class_names = []

    class RegistryModule(CounterModule):
        def __init_subclass__(cls):
            class_names.append(cls.__name__)

    class Module(RegistryModule):
        pass

    create_trainer(max_epochs=1).fit(module := Module(), LOADER, LOADER)
    assert (class_names, type(module), list_committed_weights(peer)[-1]) == (["Module"], Module, 16)


def test_raw_optimizer_resumes_beyond_the_limit_of_epochs(peer, create_trainer, tmp_path):
    """Lightning's `global_step` stays 0."""

    class Module(CounterModule):
        def training_step(self, batch, batch_index):
            self.zero_grad()
            self.manual_backward(-self.weight)
            self.optimizers(use_pl_optimizer=False).step()

    for max_rounds, path in ((4, None), (6, tmp_path / "last.ckpt")):
        peer.state, peer.max_rounds = "ready", max_rounds
        (module := Module()).automatic_optimization = False
        (trainer := create_trainer(max_epochs=1)).fit(module, LOADER, LOADER, ckpt_path=path)
        trainer.save_checkpoint(tmp_path / "last.ckpt")
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16, 20, 24]


class CalibratingModule(CounterModule):
    def validation_step(self, batch, batch_index):
        temperature = 3 + self.weight.item()
        with modify_model(self.trainer):
            self.temperature.data.fill_(temperature)


@pytest.mark.parametrize("batch_count", [3, 4])
def test_calibration_that_no_update_follows_is_reported(peer, create_trainer, calibrated_module, caplog, batch_count):
    """With a `batch_count` of 4, the validation directly follows the last merge."""
    calibrated_module.__class__ = CalibratingModule
    trainer = create_trainer(options={"train_until_finished": False}, max_epochs=1, limit_train_batches=batch_count)
    trainer.fit(calibrated_module, LOADER, LOADER)
    temperature = safetensors.torch.load(peer.models[-1])["temperature"]
    assert (temperature, caplog.text.count("modify_model are discarded")) == ((1, 1) if batch_count == 4 else (3, 0))


def test_constraint_of_all_weights_in_a_validation_step_does_not_end_the_training(peer, create_trainer, caplog):
    class Module(CounterModule):
        def forward(self):
            self.weight.data.clamp_(max=0.5)

        def validation_step(self, batch, batch_index):
            self()

    create_trainer(max_epochs=1).fit(Module(), LOADER, LOADER)
    assert (list_committed_weights(peer), caplog.text.count("shared tensors weight")) == ([0, 4, 8, 12, 16], 1)


@pytest.mark.parametrize("hook_name", ["on_train_batch_start", "on_before_optimizer_step"])
def test_swap_in_a_validation_step_that_a_training_hook_undoes_is_refused(peer, create_trainer, hook_name):
    backups = []

    class Module(CounterModule):
        def validation_step(self, batch, batch_index):
            if batch_index == 0 and not self.trainer.sanity_checking:
                backups.append(self.weight.item())
                self.weight.data.fill_(-100)

    def restore_weight(self, *arguments):
        if backups:
            self.weight.data.fill_(backups.pop())

    setattr(Module, hook_name, restore_weight)
    with pytest.raises(SwarmLedgerError, match="has not restored them"):
        create_trainer(max_epochs=1).fit(Module(), LOADER, LOADER)
    assert list_committed_weights(peer) == [0, 4]


def test_alternating_rounding_error_of_a_normalization_is_no_swap(peer, create_trainer, calibrated_module):
    class Module(CounterModule):
        def on_train_batch_start(self, batch, batch_index):
            if batch_index == 0:
                self.other.data.fill_(1 + 2**-23 if self.other[0] == 1 else 1)

        forward = on_train_batch_start

        def validation_step(self, batch, batch_index):
            self(batch, batch_index)

    calibrated_module.__class__, peer.max_steps = Module, 8
    create_trainer(max_epochs=1).fit(calibrated_module, LOADER, LOADER)
    assert list_committed_weights(peer)[-1] == 32


@pytest.mark.parametrize("options", [{}, {"on_step": False, "on_epoch": True}])
@pytest.mark.parametrize("has_metric_object", [False, True])
def test_log_in_evaluate_model_does_not_replace_a_monitored_score(create_trainer, options, has_metric_object):
    class Module(CounterModule):
        def validation_step(self, batch, batch_index):
            self.mean(self.weight.item())
            self.log("score", self.mean if has_metric_object else self.weight.item(), **options)

    def evaluate_model(module):
        module.validation_step(None, 0)
        module.log("other_score", 1.0)
        return {}

    (model := Module()).mean = pytest.importorskip("torchmetrics").MeanMetric()
    saver = ModelCheckpoint(monitor="score", save_top_k=-1)
    (trainer := create_trainer([saver], {"evaluate_model": evaluate_model}, max_epochs=1)).fit(model, LOADER, LOADER)
    weights = [torch.load(path, weights_only=False)["state_dict"]["weight"] for path in saver.best_k_models]
    assert list(saver.best_k_models.values()) == weights == [4, 12, 16]
    assert trainer.callback_metrics["other_score"] == 1


@pytest.mark.parametrize("hook_name", ["evaluate_model", "on_merged_model"])
def test_hook_may_log_in_the_round_of_an_early_stop(peer, create_trainer, hook_name):
    options = {"train_until_finished": False, hook_name: lambda module, *arguments: module.log("value", 1.0) or {}}
    create_trainer(options=options, max_epochs=1).fit(CounterModule(), LOADER)
    assert list_committed_weights(peer) == [0, 4, 6]


def test_checkpoint_between_a_forward_and_its_backward_pass(peer, create_trainer, tmp_path):
    class Module(CounterModule):
        def training_step(self, batch, batch_index):
            loss = 0 * self.weight.square() - self.weight
            self.trainer.save_checkpoint(tmp_path / "checkpoint")
            return loss

    create_trainer(max_epochs=1).fit(Module(), LOADER)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert torch.load(tmp_path / "checkpoint", weights_only=False)["state_dict"]["weight"] == 12


@pytest.mark.parametrize("options", [{}, {"on_step": False, "on_epoch": True}])
def test_evaluate_model_reads_its_own_logged_score(peer, create_trainer, options):
    scores, expected_scores = [], []

    def evaluate_model(module):
        for offset in (-1, 1):
            module.log("score", module.weight.item() + offset, batch_size=1, **options)
        scores.append(module.trainer.callback_metrics["score"].item())
        expected_scores.append(module.weight.item())
        return {}

    saver = ModelCheckpoint(monitor="score", save_top_k=-1)
    create_trainer([saver], {"evaluate_model": evaluate_model}, max_epochs=1).fit(CounterModule(), LOADER, LOADER)
    assert scores == expected_scores
    assert list(saver.best_k_models.values()) == [4, 12, 16]


@pytest.mark.parametrize("hook_name", ["setup", "on_train_start"])
def test_submodule_must_exist_before_the_training_starts(peer, create_trainer, hook_name):
    class Module(CounterModule):
        def training_step(self, batch, batch_index):
            self.statistics.step_count += 1
            return -self.weight

    def create_submodule(self, stage=None):
        self.statistics = torch.nn.Module()
        self.statistics.register_buffer("step_count", torch.zeros(()))

    setattr(Module, hook_name, create_submodule)
    if hook_name == "on_train_start":
        with pytest.raises(SwarmLedgerError, match=r"statistics\.step_count were created after"):
            create_trainer(max_epochs=1).fit(Module(), LOADER)
        assert peer.updates == {}
        return
    options = {"train_until_finished": False, "local_tensors": "statistics.step_count"}
    for _ in range(2):
        create_trainer(options=options, max_epochs=1).fit(model := Module(), LOADER)
    assert model.statistics.step_count == 12


def test_explicit_limit_of_1000_epochs_is_the_length_of_an_epoch_schedule(create_trainer):
    create_trainer(max_epochs=1000).fit(module := CounterModule("epoch"), LOADER)
    assert module.rates == [100 - 1000 * index // 16 for index in range(16)]


def test_limit_of_1000_epochs_needs_schedule_length_because_it_is_the_default(create_trainer):
    with pytest.raises(SwarmLedgerError, match=r"max_epochs=1000 .*schedule_length=N"):
        create_trainer(max_epochs=None).fit(CounterModule("epoch"), LOADER)
    create_trainer(options={"schedule_length": 16}, max_epochs=None).fit(module := CounterModule("epoch"), LOADER)
    assert module.rates == list(range(100, 84, -1))


@pytest.mark.parametrize("options", [{}, {"on_step": True, "on_epoch": True}])
def test_metric_object_of_the_epoch_end_omits_the_batches_of_evaluate_model(create_trainer, options):
    class Module(CounterModule):
        def validation_step(self, batch, batch_index):
            self.mean.update(self.weight.item())
            self.log("batch_score", self.weight.item(), **options)

        def on_validation_epoch_end(self):
            self.log("score", self.mean)

    (model := Module()).mean = pytest.importorskip("torchmetrics").MeanMetric()
    saver = ModelCheckpoint(monitor="score", save_top_k=-1)
    hooks = {"evaluate_model": lambda module: module.validation_step(None, 0) or {}}
    create_trainer([saver], hooks, max_epochs=1).fit(model, LOADER, LOADER)
    assert list(saver.best_k_models.values()) == [4, 12, 16]


def test_checkpoint_in_on_before_zero_grad(peer, create_trainer, tmp_path):
    class Module(CounterModule):
        def training_step(self, batch, batch_index):
            return 0 * self.weight.square() - self.weight

        def on_before_zero_grad(self, optimizer):
            self.trainer.save_checkpoint(tmp_path / "checkpoint")

    create_trainer(max_epochs=1).fit(Module(), LOADER)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


def test_metric_that_evaluate_model_assigns_stays(create_trainer):
    def evaluate_model(module):
        module.trainer.callback_metrics["holdout"] = module.weight.clone()
        return {}

    (trainer := create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1)).fit(CounterModule(), LOADER)
    assert trainer.callback_metrics["holdout"] == 16


def test_evaluate_model_may_log_a_name_with_different_options(peer, create_trainer):
    def evaluate_model(module):
        module.log("score", -1.0, batch_size=1)
        module.log("score", module.weight.item(), prog_bar=True, batch_size=1)
        return {"score": module.trainer.callback_metrics["score"].item()}

    trainer = create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1)
    trainer.num_sanity_val_steps = 1
    trainer.fit(CounterModule(), LOADER, LOADER)
    assert peer.evaluations[4]["metrics"] == {"score": 16}


def test_validation_name_in_evaluate_model_needs_no_other_rank(create_trainer):
    reduced_values = []

    def evaluate_model(module):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(module.trainer.strategy, "reduce", lambda value, **_: reduced_values.append(value) or value)
            patch.setattr(type(module.trainer._accelerator_connector), "is_distributed", True)
            module.log("score", 1.0, on_epoch=True, sync_dist=True)
        return {}

    trainer = create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1)
    trainer.num_sanity_val_steps = 1
    trainer.fit(CounterModule(), LOADER, LOADER)
    assert reduced_values == []


def test_evaluate_model_may_copy_the_module_and_pass_a_batch_without_a_size(peer, create_trainer):
    class Module(CounterModule):
        def validation_step(self, batch, batch_index):
            self.log("score", batch, batch_size=1)

    def evaluate_model(module):
        assert type(copy.deepcopy(module)) is Module
        module.validation_step(0.0, 0)
        module.validation_step(batch=1.0, batch_index=1)
        return {"score": module.trainer.callback_metrics["score"].item()}

    create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1).fit(Module(), LOADER)
    assert peer.evaluations[4]["metrics"] == {"score": 0.5}


def test_metric_object_that_evaluate_model_computes_omits_its_earlier_calls(peer, create_trainer):
    def evaluate_model(module):
        module.mean.update(module.weight.item())
        return {"score": module.mean.compute().item()}

    (model := CounterModule()).mean = pytest.importorskip("torchmetrics").MeanMetric()
    create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1).fit(model, LOADER)
    assert peer.evaluations[4]["metrics"] == {"score": 16}


@pytest.mark.slow
def test_evaluate_model_compiles_the_forward_pass_once(create_trainer):
    class Module(CounterModule):
        def forward(self):
            return self.weight + 1

    model, graphs = Module(), []
    torch.compiler.reset()
    forward = torch.compile(model.forward, backend=lambda graph, _: graphs.append(graph) or graph, fullgraph=True)
    create_trainer([], {"evaluate_model": lambda module: {"score": forward().item()}}, max_epochs=1).fit(model, LOADER)
    assert len(graphs) == 1


@pytest.mark.parametrize("has_batch_size", [False, True])
def test_score_is_weighted_if_validation_step_reassigns_its_batch(peer, create_trainer, has_batch_size):
    class Module(CounterModule):
        def validation_step(self, batch, batch_index):
            batch, batch_size = batch.mean(), len(batch) if has_batch_size else None
            self.log("score", batch, batch_size=batch_size)

    def evaluate_model(module):
        module.validation_step(torch.zeros(3), 0)
        module.validation_step(torch.ones(1), 1)
        return {"score": module.trainer.callback_metrics["score"].item()}

    with contextlib.nullcontext() if has_batch_size else pytest.raises(SwarmLedgerError, match=r"score .*batch_size=N"):
        create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1).fit(Module(), LOADER)
    assert [item["metrics"] for item in peer.evaluations.values()] == [{"score": 0.25}] * has_batch_size


@pytest.mark.parametrize("class_name", ["SumMetric", "CatMetric"])
def test_metric_object_of_the_training_is_reset_for_evaluate_model_and_restored(peer, create_trainer, class_name):
    class Module(CounterModule):
        def training_step(self, batch, batch_index):
            self.metrics.update(1.0)
            return -self.weight

    def evaluate_model(module):
        module.metrics.update(100.0)
        return {name: value.sum() for name, value in module.metrics.compute().items()}

    torchmetrics, model = pytest.importorskip("torchmetrics"), Module()
    model.metrics = torchmetrics.MetricCollection({name: getattr(torchmetrics, class_name)() for name in "ab"})
    create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1).fit(model, LOADER)
    assert peer.evaluations[4]["metrics"] == {"a": 100, "b": 100}
    assert [value.sum() for value in model.metrics.compute().values()] == [16, 16]


@pytest.mark.parametrize(("round_number", "expected_revert_rounds"), [(1, [0]), (4, [])])
def test_best_checkpoint_is_not_of_the_predecessor(
    peer, create_trainer, tmp_path, round_number, expected_revert_rounds
):
    revert_rounds = []
    options = {"on_revert": lambda module, number: revert_rounds.append(number)}
    for path in (None, tmp_path / "last.ckpt"):
        saver = ModelCheckpoint(tmp_path, monitor="score", mode="max")
        trainer = create_trainer([saver], options, max_epochs=1, limit_train_batches=4)
        trainer.fit(CounterModule(), LOADER, LOADER, ckpt_path=path)
        if path is None:
            os.replace(saver.best_model_path, tmp_path / "last.ckpt")
            peer.become_successor(round_number, max_rounds=2)
    assert (saver.best_model_score.item(), revert_rounds) == (4 * round_number + 8, expected_revert_rounds)


def test_successor_drops_no_later_round_with_its_initial_model(peer, create_trainer, tmp_path):
    create_trainer().fit(CounterModule(), LOADER)
    peer.commit()
    (trainer := create_trainer()).fit(CounterModule(), LOADER)
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    assert torch.load(path)["callbacks"]["SwarmCallback"]["round"] == 5
    peer.become_successor(4, max_rounds=2)
    revert_rounds = []
    trainer = create_trainer(options={"on_revert": lambda module, number: revert_rounds.append(number)})
    trainer.fit(CounterModule(), LOADER, ckpt_path=path)
    assert (len(peer.models), revert_rounds) == (3, [])


def test_outputs_that_validation_step_collects_omit_the_calls_of_evaluate_model(create_trainer):
    class Module(CounterModule):
        def __init__(self):
            super().__init__()
            self.history, self.scores = [], []
            self.reset_outputs()

        def reset_outputs(self):
            self.outputs, self.tables, self.total, self.count = [], {"loader": []}, torch.zeros(()), 0

        def validation_step(self, batch, batch_index):
            self.outputs.append(self.weight.item())
            self.tables["loader"].append(self.weight.item())
            self.total += self.weight.detach()
            self.count += 1

        def on_validation_epoch_end(self):
            self.scores.append((self.outputs, self.tables["loader"], self.total.item(), self.count))
            self.reset_outputs()

    def evaluate_model(module):
        module.history.append(module.weight.item())
        module.validation_step(None, 0)
        return {"score": module.outputs[-1]}

    trainer = create_trainer([], {"evaluate_model": evaluate_model}, max_epochs=1, limit_val_batches=1)
    trainer.fit(model := Module(), LOADER, LOADER)
    assert model.scores == [([weight], [weight], weight, 1) for weight in (4, 12, 16)]
    assert model.history == [0, 4, 4, 8, 8, 12, 12, 16, 16]


@pytest.mark.parametrize("validation_loader", [None, LOADER])
def test_monitor_of_a_name_that_only_evaluate_model_logs_is_refused(create_trainer, validation_loader):
    options = {"evaluate_model": lambda module: module.log("own_score", module.weight.item(), batch_size=1) or {}}
    trainer = create_trainer([ModelCheckpoint(monitor="own_score")], options, max_epochs=1)
    with pytest.raises(SwarmLedgerError, match="monitors 'own_score', which evaluate_model logs"):
        trainer.fit(CounterModule(), LOADER, validation_loader)


def test_outputs_in_another_object_omit_the_calls_of_evaluate_model(create_trainer):
    outputs = []

    class Module(CounterModule):
        def validation_step(self, batch, batch_index):
            outputs.append(self.weight.item())

    options = {"evaluate_model": lambda module: module.validation_step(None, 0) or {}}
    create_trainer([], options, max_epochs=1, limit_val_batches=1).fit(Module(), LOADER, LOADER)
    assert outputs == [4, 12, 16]
