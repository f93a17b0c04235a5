"""A private step continues only from an optimizer state that verified steps have produced."""

import copy

import pytest

from tests.client.test_private_steps import start_trainer  # noqa: F401
from tests.client.test_torch_privacy import Trainer, peer, pytestmark  # noqa: F401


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
