"""The keys of parameter groups that a distributed checkpoint drops."""

import copy
import gc
import weakref

import pytest

torch = pytest.importorskip("torch")
pytest.importorskip("torch.distributed.checkpoint")

from tests.client.test_local_reverts import commit_revert  # noqa: E402
from tests.client.test_open_trainer_bugs import peer, start_trainer  # noqa: E402, F401


def test_checkpoint_of_a_closed_callback_resumes_with_its_state(peer):  # noqa: F811
    """After SIGTERM, a script's loop may take further steps before it saves."""
    _, optimizer, callback, train_step = start_trainer(peer)
    commit_revert(peer, 0)
    for _ in range(2):
        train_step()
    callback.close()
    train_step()
    checkpoint = copy.deepcopy(optimizer.state_dict())
    del checkpoint["param_groups"][0]["swarmledger_revert_round"]
    _, optimizer, callback, _ = start_trainer(peer, checkpoint)
    callback.close()
    assert optimizer.state


@pytest.mark.parametrize("is_closed", [True, False])
def test_optimizer_outlives_its_callback(peer, is_closed):  # noqa: F811
    _, optimizer, callback, train_step = start_trainer(peer)
    get_shards = weakref.ref(callback._shards)
    if is_closed:
        callback.close()
    del callback, train_step
    gc.collect()
    optimizer.load_state_dict(optimizer.state_dict())
    assert get_shards() is None or not is_closed
