"""A private step continues only from an optimizer state that verified steps have produced."""

import copy

import pytest

from swarmledger.errors import SwarmLedgerError
from tests.client.test_private_steps import start_trainer  # noqa: F401
from tests.client.test_torch_privacy import Trainer, list_settings, peer, pytestmark, torch  # noqa: F401

from swarmledger.torch.private_state import discard_unverified_state  # isort: skip


def take_unverified_step(trainer):
    trainer.optimizer.zero_grad()
    trainer.compute_gradients()
    trainer.optimizer.step()


def is_momentum_kept(trainer):
    """After a step without any state, the momentum equals the gradient."""
    trainer.take_step()
    parameter = trainer.optimizer.params[0]
    return not trainer.optimizer.state[parameter]["momentum_buffer"].equal(parameter.grad)


def test_state_of_a_warm_up_is_reset_once(start_trainer):  # noqa: F811
    take_unverified_step(trainer := Trainer())
    start_trainer(trainer)
    assert [is_momentum_kept(trainer) for _ in range(2)] == [False, True]


def test_state_of_a_dry_run_is_reset(peer, start_trainer):  # noqa: F811
    (trainer := Trainer()).begin_training(peer.path, dry_run=True, sync_frequency=3)
    assert [is_momentum_kept(trainer) for _ in range(2)] == [False, True]
    trainer.callback.close()
    assert not is_momentum_kept(start_trainer(trainer))


@pytest.mark.parametrize("is_loaded_late", [False, True])
@pytest.mark.parametrize("has_later_step", [False, True])
def test_checkpoint_is_kept_unless_it_has_an_unverified_step(start_trainer, has_later_step, is_loaded_late):  # noqa: F811
    (trainer := start_trainer()).take_step()
    trainer.callback.close()
    if has_later_step:
        take_unverified_step(trainer)
    checkpoint, trainer = copy.deepcopy(trainer.optimizer.state_dict()), Trainer()
    if is_loaded_late:
        start_trainer(trainer).take_step()
    trainer.optimizer.load_state_dict(checkpoint)
    assert is_momentum_kept(trainer if is_loaded_late else start_trainer(trainer)) != has_later_step


def test_state_survives_a_new_callback(start_trainer):  # noqa: F811
    (trainer := start_trainer()).take_step()
    trainer.callback.close()
    start_trainer(trainer)
    assert all(is_momentum_kept(trainer) for _ in range(2))


@pytest.mark.parametrize("is_saved_again", [False, True])
def test_verified_checkpoint_is_reset_after_a_warm_up_in_a_new_optimizer(start_trainer, is_saved_again):  # noqa: F811
    (trainer := start_trainer()).take_step()
    trainer.callback.close()
    checkpoint, trainer = copy.deepcopy(trainer.optimizer.state_dict()), Trainer()
    trainer.optimizer.load_state_dict(checkpoint)
    take_unverified_step(trainer)
    if is_saved_again:
        checkpoint, trainer = copy.deepcopy(trainer.optimizer.state_dict()), Trainer()
        trainer.optimizer.load_state_dict(checkpoint)
    assert not is_momentum_kept(start_trainer(trainer))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="trained values look like pretrained ones")
def test_local_head_of_a_warm_up_is_refused(create_cluster):
    settings, trainer = list_settings(8), Trainer()
    settings["weights"] = {name: value for name, value in settings["weights"].items() if not name.startswith("2.")}
    take_unverified_step(trainer)
    try:
        with pytest.raises(SwarmLedgerError, match=r"\[privacy\]"):
            trainer.begin_training(create_cluster(1, **settings)[0].path, local_tensors="2.*")
            trainer.take_step()
    finally:
        trainer.callback.close()


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("optimizer_name", ["Adam", "RMSprop"])
def test_verified_state_survives_a_distributed_checkpoint(tmp_path, optimizer_name):
    checkpoints = pytest.importorskip("torch.distributed.checkpoint")
    states = pytest.importorskip("torch.distributed.checkpoint.state_dict")
    models = [torch.nn.Linear(2, 2) for _ in range(2)]
    optimizers = [getattr(torch.optim, optimizer_name)(model.parameters()) for model in models]
    discard_unverified_state(optimizers[0])
    models[0](torch.ones(2)).sum().backward()
    optimizers[0].step()
    checkpoints.save({"optimizer": states.get_optimizer_state_dict(models[0], optimizers[0])}, checkpoint_id=tmp_path)
    checkpoint = {"optimizer": states.get_optimizer_state_dict(models[1], optimizers[1])}
    checkpoints.load(checkpoint, checkpoint_id=tmp_path)
    states.set_optimizer_state_dict(models[1], optimizers[1], checkpoint["optimizer"])
    discard_unverified_state(optimizers[1])
    assert optimizers[1].state[models[1].bias]["step"] == 1
