"""The callback with Opacus in a study with a privacy budget, and the peer's accountant against Opacus's."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from swarmledger.errors import SwarmLedgerError
from swarmledger.ledger.commands.privacy_records import NoisySteps
from swarmledger.peer.privacy_accountant import compute_epsilon
from tests.support.cluster import Cluster

pytest.importorskip("dp_accounting")
opacus = pytest.importorskip("opacus")

import torch  # noqa: E402
from opacus.utils.batch_memory_manager import BatchMemoryManager  # noqa: E402
from torch import nn  # noqa: E402
from torch.utils.data import DataLoader, TensorDataset  # noqa: E402

from swarmledger.torch import SwarmCallback  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore:Secure RNG", "ignore:Full backward hook")

DELTA = 1e-5


def create_model():
    model = nn.Sequential(nn.Linear(4, 4), nn.Identity(), nn.Linear(4, 2))
    model.register_buffer("offset", torch.zeros(1))
    return model


def list_settings(epsilon):
    weights = {name: value.numpy() for name, value in create_model().state_dict().items()}
    privacy = {"epsilon": epsilon, "delta": DELTA}
    return {"weights": weights, "privacy": privacy, "close_early": True, "round_interval_seconds": 120}


class RecordLoss(nn.MSELoss):
    """Ghost clipping needs one value per record."""

    def forward(self, outputs, targets):
        return super().forward(outputs[:, 0], targets[:, 0])


def create_loader(**options):
    return DataLoader(TensorDataset(torch.randn(400, 4), torch.randn(400, 1)), **{"batch_size": 40} | options)


class Trainer:
    def __init__(self, model=None, engine_class=opacus.PrivacyEngine, **options):
        self.module, self.engine = model or create_model(), engine_class(accountant="rdp")
        defaults = {"criterion": RecordLoss(), "data_loader": create_loader(), "max_grad_norm": 1.0}
        self.model, self.optimizer, *self.criteria, self.loader = self.engine.make_private(
            module=self.module,
            optimizer=torch.optim.SGD(self.module.parameters(), lr=0.1, momentum=0.9),
            noise_multiplier=2.0,
            **defaults | options,
        )

    def begin_training(self, site_directory, **options):
        self.callback = SwarmCallback(self.model, site_directory, sample_count=400, **options)
        self.callback.on_train_begin()

    def compute_gradients(self, batch=None):
        inputs, targets = batch or next(iter(self.loader))
        (*self.criteria, RecordLoss())[0](self.model(inputs), targets).backward()

    def take_step(self, batch=None):
        self.optimizer.zero_grad()
        self.compute_gradients(batch)
        self.optimizer.step()
        self.callback.on_batch_end()

    def train_model(self, loader=None):
        while not self.callback.should_stop:
            for batch in loader or self.loader:
                self.take_step(batch)
                if self.callback.should_stop:
                    break
        self.callback.on_train_end()


def list_step_counts(cluster):
    return [update["step_count"] for entry in cluster.assert_agreement() for update in entry["updates"]]


@pytest.mark.parametrize(
    "history",
    [[(1.1, 0.01, 1000)], [(0.6, 0.004, 10000)], [(1.0, 1.0, 3)], [(0.8, 0.05, 200), (2.0, 0.2, 100), (5.0, 0.5, 20)]],
)
def test_epsilon_matches_opacus(history):
    accountant, tight_accountant = opacus.accountants.RDPAccountant(), opacus.accountants.PRVAccountant()
    accountant.history = tight_accountant.history = history
    epsilon = compute_epsilon([NoisySteps(*item) for item in history], DELTA)
    assert tight_accountant.get_epsilon(DELTA) < accountant.get_epsilon(DELTA) <= epsilon
    assert epsilon == pytest.approx(accountant.get_epsilon(DELTA), rel=0.015)


@pytest.mark.parametrize("sync_frequency", [7, None])
def test_callback_spends_opacus_epsilon_and_stops_at_the_budget(create_cluster, sync_frequency):
    cluster, trainer = create_cluster(1, **list_settings(1.36)), Trainer()
    trainer.begin_training(cluster[0].path, sync_frequency=sync_frequency)
    with BatchMemoryManager(
        data_loader=trainer.loader, max_physical_batch_size=16, optimizer=trainer.optimizer
    ) as loader:
        trainer.train_model(loader)
    ((*_, step_count),), status = trainer.engine.accountant.history, cluster[0].get_status()
    (site,) = status["privacy"]["sites"]
    assert site["steps"] == [{"noise_multiplier": 2.0, "sampling_rate": 0.1, "step_count": step_count}]
    assert site["epsilon"] == pytest.approx(trainer.engine.get_epsilon(DELTA), rel=0.002)
    assert site["epsilon"] <= 1.36 < compute_epsilon([NoisySteps(2.0, 0.1, step_count + 1)], DELTA)
    assert list_step_counts(cluster) == ([7, 7, 7, step_count - 21] if sync_frequency else [step_count])
    assert status["trainer"] == "ended"

    restarted = Trainer()
    restarted.begin_training(cluster[0].path)
    assert restarted.callback.should_stop
    restarted.callback.on_train_end()
    assert all(map(torch.equal, restarted.model.parameters(), trainer.model.parameters()))


def test_step_with_less_noise_than_the_budget_permits_is_discarded(create_cluster):
    cluster, trainer = create_cluster(1, **list_settings(1.36)), Trainer()
    trainer.begin_training(cluster[0].path, sync_frequency=2)
    for noise_multiplier in (2.0, 2.0, 3.0, 3.0, 0.1):
        committed_weight = trainer.module[0].weight.clone()
        trainer.optimizer.noise_multiplier = noise_multiplier
        trainer.take_step()
    assert trainer.callback.should_stop and not trainer.optimizer.state
    trainer.callback.on_train_end()
    assert trainer.module[0].weight.equal(committed_weight)
    assert list_step_counts(cluster) == [2, 2] and not cluster[0].has_update(3)
    assert [item["noise_multiplier"] for item in cluster[0].get_status()["privacy"]["sites"][0]["steps"]] == [2, 3]


@pytest.mark.slow
@pytest.mark.parametrize("mode", ["flat", "per_layer", "ghost", "ghost_ddp", "ghost_fsdp"])
@pytest.mark.parametrize("arguments", [[], ["split"]], ids=str)
def test_all_ranks_stop_at_the_budget(create_cluster, tmp_path, mode, arguments):
    cluster = create_cluster(1, **list_settings(1.36))
    command = [sys.executable, "-m", "tests.client.private_ddp_trainer", cluster[0].path, tmp_path / "rendezvous"]
    options = {"cwd": Path(__file__).parents[2], "env": os.environ | {"GLOO_SOCKET_IFNAME": "lo"}}
    processes = [subprocess.Popen([*command, rank, mode, *arguments], **options) for rank in "01"]
    try:
        assert [process.wait(120) for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()
    assert list_step_counts(cluster) == [10, 10, 5]


@pytest.fixture(scope="module")
def peer(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("privacy"), 1, **list_settings(1000) | {"round_interval_seconds": 3600})
    try:
        cluster.start()
        yield cluster[0]
    finally:
        cluster.close()


def test_callback_refuses_training_without_opacus_or_with_metrics(peer):
    with pytest.raises(SwarmLedgerError, match="exactly one Opacus optimizer"):
        SwarmCallback(create_model(), peer.path, sample_count=400).on_train_begin()
    with pytest.raises(SwarmLedgerError, match="refuses metrics"):
        Trainer().begin_training(peer.path, evaluate_model=lambda module: {"loss": 1.0})


def step_original_optimizer(trainer):
    trainer.compute_gradients()
    trainer.optimizer.original_optimizer.step()


def step_second_optimizer(trainer):
    trainer.compute_gradients()
    torch.optim.SGD(trainer.module[2].parameters()).step()


def accumulate_batches(trainer):
    trainer.model.allow_grad_accumulation()
    trainer.compute_gradients()
    trainer.compute_gradients()
    trainer.optimizer.step()


def update_buffer(trainer):
    trainer.callback.on_batch_begin()
    trainer.module.offset += 1
    trainer.take_step()


@pytest.mark.parametrize(
    ("take_step", "message"),
    [
        (step_original_optimizer, "has no noise"),
        (step_second_optimizer, "has no noise"),
        (accumulate_batches, "accumulates 2"),
        (update_buffer, "'offset'"),
        (Trainer.take_step, "batch statistics"),
    ],
)
def test_callback_refuses_a_change_without_noise(peer, take_step, message):
    model = create_model()
    if message == "batch statistics":
        # Opacus's validator accepts it, because it has no parameter.
        model[1] = nn.BatchNorm1d(4, affine=False, track_running_stats=False)
    trainer = Trainer(model)
    trainer.begin_training(peer.path, sync_frequency=1)
    with pytest.raises(SwarmLedgerError, match=message):
        take_step(trainer)
    trainer.callback.close()
    assert not peer.has_update(trainer.callback.round)
