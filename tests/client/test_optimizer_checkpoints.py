"""A plain script's optimizer keeps the state of a checkpoint unless that contains an undone round."""

import gc
import weakref

import pytest

torch = pytest.importorskip("torch")
dcp = pytest.importorskip("torch.distributed.checkpoint")

from torch.distributed.checkpoint import state_dict as states  # noqa: E402

from tests.client.fake_peer import hash_bytes  # noqa: E402
from tests.client.test_local_reverts import commit_revert  # noqa: E402
from tests.client.test_open_module_bugs import REQUIRES_FSDP2, run_ranks  # noqa: E402
from tests.client.test_open_trainer_bugs import peer, start_trainer  # noqa: E402, F401

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is ")


@pytest.fixture(params=["plain", "distributed", "flattened", "full"])
def save_checkpoint(request, tmp_path_factory):
    """Return a function that saves a checkpoint, and returns the function that loads it."""
    options = states.StateDictOptions(
        full_state_dict=request.param == "full", flatten_optimizer_state_dict=request.param == "flattened"
    )

    def save(model, optimizer):
        path = tmp_path_factory.mktemp("checkpoint") / "optimizer"
        if request.param == "plain":
            torch.save(optimizer.state_dict(), path)
            return lambda _, optimizer: optimizer.load_state_dict(torch.load(path, weights_only=True))
        if request.param == "full":
            torch.save(states.get_optimizer_state_dict(model, optimizer, options=options), path)
            return lambda *arguments: states.set_optimizer_state_dict(*arguments, torch.load(path), options=options)

        def load(model, optimizer):
            state = {"optimizer": states.get_optimizer_state_dict(model, optimizer, options=options)}
            dcp.load(state, checkpoint_id=path)
            states.set_optimizer_state_dict(model, optimizer, state["optimizer"], options=options)

        dcp.save({"optimizer": states.get_optimizer_state_dict(model, optimizer, options=options)}, checkpoint_id=path)
        return load

    return save


def resume_trainer(peer, load_checkpoint, is_loaded_late):  # noqa: F811
    """Return whether the optimizer has kept the checkpoint's state."""
    model, optimizer, callback, _ = start_trainer(peer, None if is_loaded_late else load_checkpoint)
    if is_loaded_late:
        load_checkpoint(model, optimizer)
    callback.close()
    return bool(optimizer.state)


@pytest.mark.parametrize("is_loaded_late", [False, True])
def test_only_a_checkpoint_from_before_a_revert_is_reset(peer, save_checkpoint, is_loaded_late):  # noqa: F811
    model, optimizer, callback, train_step = start_trainer(peer)
    train_step()
    load_earlier_checkpoint = save_checkpoint(model, optimizer)
    commit_revert(peer, 0)
    for _ in range(2):
        train_step()
    callback.close()
    # After SIGTERM, a script's loop may take further steps before it saves.
    train_step()
    load_later_checkpoint = save_checkpoint(model, optimizer)
    # The checkpoint alone must suffice.
    for path in peer.site_directory.glob("optimizer-*"):
        path.unlink()
    assert resume_trainer(peer, load_later_checkpoint, is_loaded_late)
    assert not resume_trainer(peer, load_earlier_checkpoint, is_loaded_late)


@pytest.mark.parametrize("is_loaded_late", [False, True])
@pytest.mark.parametrize("last_kept_round", [1, 3])
def test_successor_resets_only_a_checkpoint_of_a_dropped_round(
    peer,  # noqa: F811
    save_checkpoint,
    is_loaded_late,
    last_kept_round,
):
    model, optimizer, callback, train_step = start_trainer(peer)
    for _ in range(3):
        train_step()
    callback.close()
    load_checkpoint = save_checkpoint(model, optimizer)
    peer.become_successor(last_kept_round, max_rounds=2)
    peer.site_directory.joinpath(f"local-tensors-{hash_bytes(peer.models[0])[:16]}-site-a.reset").touch()
    assert resume_trainer(peer, load_checkpoint, is_loaded_late) == (last_kept_round == 3)


@pytest.mark.parametrize("is_loaded_late", [False, True])
def test_successor_resets_a_checkpoint_that_its_predecessor_has_reverted(peer, save_checkpoint, is_loaded_late):  # noqa: F811
    model, optimizer, callback, train_step = start_trainer(peer)
    for _ in range(2):
        train_step()
    callback.close()
    load_checkpoint = save_checkpoint(model, optimizer)
    commit_revert(peer, 1)
    peer.become_successor(3, max_rounds=2)
    peer.site_directory.joinpath(f"local-tensors-{hash_bytes(peer.models[0])[:16]}-site-a.reset").touch()
    assert not resume_trainer(peer, load_checkpoint, is_loaded_late)


def test_successor_keeps_a_checkpoint_of_a_later_round_with_the_same_model(peer, save_checkpoint):  # noqa: F811
    """An entry without updates, such as the finish of a paused study, repeats the model."""
    model, optimizer, callback, train_step = start_trainer(peer)
    train_step()
    callback.close()
    load_checkpoint = save_checkpoint(model, optimizer)
    peer.commit()
    model, optimizer, callback, _ = start_trainer(peer, load_checkpoint)
    callback.close()
    load_checkpoint = save_checkpoint(model, optimizer)
    peer.become_successor(1, max_rounds=2)
    peer.site_directory.joinpath(f"local-tensors-{hash_bytes(peer.models[0])[:16]}-site-a.reset").touch()
    assert resume_trainer(peer, load_checkpoint, False)


@pytest.mark.slow
@REQUIRES_FSDP2
def test_full_checkpoint_that_rank_0_broadcasts_gives_all_ranks_its_keys(tmp_path):
    script = """
from torch.distributed.checkpoint import state_dict as states

optimizer = torch.optim.Adam(network.parameters())
optimizer.param_groups[0].update(swarmledger_is_reduced=True, initial_lr=0.5)
options = states.StateDictOptions(full_state_dict=True, broadcast_from_rank0=True)
checkpoint = states.get_optimizer_state_dict(network, optimizer, options=options)
optimizer = torch.optim.Adam(network.parameters())
optimizer.param_groups[0]["swarmledger_revert_round"] = 3
states.set_optimizer_state_dict(network, optimizer, {} if rank else checkpoint, options=options)
print({key: value for key, value in sorted(optimizer.param_groups[0].items()) if key.startswith(("swarm", "initial"))})
"""
    result = run_ranks(tmp_path, script)
    assert result.stdout.endswith("{'initial_lr': 0.5, 'swarmledger_is_reduced': True}\n"), result.stderr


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
