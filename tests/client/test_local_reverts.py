"""A revert restores the local tensors that a site had before the undone rounds."""

import copy
import shutil

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback, save_model  # noqa: E402
from swarmledger.torch.local_files import LocalFiles  # noqa: E402
from tests.client.fake_peer import hash_bytes  # noqa: E402
from tests.client.test_trained_local_tensors import PATTERNS, assert_same_state, create_model, train_step  # noqa: E402
from tests.support.cluster import run_command  # noqa: E402


def start_trainer(model, site_directory, **options):
    callback = SwarmCallback(model, site_directory, sample_count=1, sync_frequency=1, local_tensors=PATTERNS, **options)
    callback.on_train_begin()
    return callback


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    return start_fake_peer(serialize_model(create_model(), PATTERNS), auto_commit=True)


def train_rounds(model, callback):
    """Return the states of rounds 0 to 3. Round 2 is the first to change two of the buffers."""
    states = [copy.deepcopy(model.state_dict())]
    for round_number in (1, 2, 3):
        if round_number > 1:
            model.head.prototypes += 1
            model.head.queue = torch.ones(round_number)
        train_step(model, callback)
        states.append(copy.deepcopy(model.state_dict()))
    return states


def commit_revert(peer, target_round):
    peer.changes[len(peer.models)] = [{"type": "revert", "round": target_round}]
    peer.models.append(peer.models[target_round])


@pytest.mark.parametrize("is_running", [True, False])
@pytest.mark.parametrize("target_rounds", [[0], [1], [2], [1, 3]])
def test_revert_restores_local_tensors_once_and_keeps_a_backup(peer, is_running, target_rounds):
    callback = start_trainer(model := create_model(), peer.site_directory)
    states = train_rounds(model, callback)
    for target_round in target_rounds:
        commit_revert(peer, target_round)
        if is_running:
            train_step(model, callback)
            assert_same_state(model.state_dict(), states[target_round])
        callback.close()
        callback = start_trainer(model := create_model(), peer.site_directory)
        assert_same_state(model.state_dict(), states[target_round])
    backup = safetensors.torch.load_file(next(peer.site_directory.glob("*.reverted-4")))
    assert backup["norm.num_batches_tracked"] == 3 + is_running
    train_step(model, callback)
    callback.close()
    start_trainer(restarted_model := create_model(), peer.site_directory).close()
    assert_same_state(restarted_model.state_dict(), model.state_dict())


def test_site_that_joined_in_the_undone_rounds_gets_its_untrained_tensors(peer):
    peer.models.append(peer.models[0][:-4] + bytes(4))
    callback = start_trainer(model := create_model(), peer.site_directory)
    train_rounds(model, callback)
    commit_revert(peer, 0)
    train_step(model, callback)
    assert_same_state(model.state_dict(), create_model().state_dict())
    callback.close()


@pytest.mark.parametrize("lost_pattern", ["*-0.safetensors", "untrained.safetensors"])
@pytest.mark.parametrize(("suffix", "expected_count"), [(".accept", 4), (".reset", 0)])
def test_revert_without_the_earlier_values_needs_a_marker_file(peer, lost_pattern, suffix, expected_count):
    callback = start_trainer(model := create_model(), peer.site_directory, evaluate_model=lambda module: {"auc": 1})
    train_rounds(model, callback)
    next(peer.site_directory.glob(f"local-tensor-history/*/{lost_pattern}")).unlink()
    commit_revert(peer, 0)
    with pytest.raises(SwarmLedgerError, match="round 4 has undone the training"):
        train_step(model, callback)
    callback.on_train_end()
    assert not peer.evaluations
    next(peer.site_directory.glob("local-tensors-*")).with_suffix(suffix).touch()
    for step_count in (0, 1):
        callback = start_trainer(model := create_model(), peer.site_directory)
        assert model.norm.num_batches_tracked == expected_count + step_count
        train_step(model, callback)
        callback.close()


@pytest.mark.parametrize("has_substitute", [True, False])
def test_revert_to_a_model_that_the_site_never_loaded_gets_its_tensors_or_raises(peer, has_substitute):
    """The trainer is absent from its update of round 3 until round 5. Only the models 1 and 3 are retained."""
    callback = start_trainer(model := create_model(), peer.site_directory)
    states = train_rounds(model, callback)
    callback.close()
    next(peer.site_directory.glob("local-tensor-history/*/*-3.safetensors")).unlink()
    peer.models.append(peer.models[3][:-4] + bytes(4))
    peer.retained_rounds = [1, 3] if has_substitute else [1]
    callback = start_trainer(model := create_model(), peer.site_directory)
    train_step(model, callback)
    commit_revert(peer, 3)
    if has_substitute:
        assert sorted(path.stem[-1] for path in peer.site_directory.glob("local-tensor-history/*/*-*")) == ["1", "4"]
        train_step(model, callback)
        assert_same_state(model.state_dict(), states[3])
    else:
        with pytest.raises(SwarmLedgerError, match="round 6 has undone the training"):
            train_step(model, callback)
    callback.close()


def found_successor(start_fake_peer, peer, round_number, has_history):
    """Return a successor's peer, whose site has the renamed file of local tensors of `peer`."""
    successor = start_fake_peer(peer.models[round_number], "successor", auto_commit=True)
    successor.predecessor = {"study_id": hash_bytes(peer.models[0]), "round": round_number}
    files = LocalFiles(successor.site_directory, hash_bytes(successor.models[0]), successor.site_directory.name)
    shutil.copy(next(peer.site_directory.glob("local-tensors-*.safetensors")), files.path)
    if has_history:
        shutil.copytree(peer.site_directory / "local-tensor-history", files.history_directory.parent)
    return successor, files.path


@pytest.mark.parametrize("round_number", [1, 2])
def test_successor_from_an_earlier_round_restores_its_local_tensors_once(start_fake_peer, peer, round_number):
    callback = start_trainer(model := create_model(), peer.site_directory)
    states = train_rounds(model, callback)
    callback.close()
    successor, path = found_successor(start_fake_peer, peer, round_number, has_history=True)
    callback = start_trainer(model := create_model(), successor.site_directory)
    assert_same_state(model.state_dict(), states[round_number])
    assert safetensors.torch.load_file(path.with_suffix(".reverted-0"))["norm.num_batches_tracked"] == 3
    train_step(model, callback)
    callback.close()
    start_trainer(restarted_model := create_model(), successor.site_directory).close()
    assert_same_state(restarted_model.state_dict(), model.state_dict())


@pytest.mark.parametrize("has_last_update", [False, True])
def test_successor_follows_a_revert_that_the_trainer_has_missed(start_fake_peer, peer, has_last_update):
    """The trainer stops before round 4 commits, with or without an update for it."""
    callback = start_trainer(model := create_model(), peer.site_directory)
    states = train_rounds(model, callback)
    if has_last_update:
        callback._local_sync.store_update(4, list)
    callback.close()
    commit_revert(peer, 1)
    successor, _ = found_successor(start_fake_peer, peer, 4, has_history=True)
    start_trainer(model := create_model(), successor.site_directory).close()
    assert_same_state(model.state_dict(), states[1])


@pytest.mark.parametrize("event", [None, "pruning", "revert", "reset"])
def test_successor_from_a_model_that_the_site_never_loaded_gets_its_tensors_or_raises(start_fake_peer, peer, event):
    """The trainer is absent from its update of round 3 until it loads the last model. `event` spoils that file."""
    callback = start_trainer(model := create_model(), peer.site_directory)
    states = train_rounds(model, callback)
    callback.close()
    peer.models.append(peer.models[3][:-4] + bytes(4))
    if event == "revert":
        commit_revert(peer, 1)
    if event == "reset":
        next(peer.site_directory.glob("local-tensors-*")).with_suffix(".reset").touch()
    peer.models.append(peer.models[3][:-4] + bytes([1, 0, 0, 0]))
    callback = start_trainer(model := create_model(), peer.site_directory)
    train_step(model, callback)
    callback.close()
    if event == "pruning":
        next(peer.site_directory.glob("local-tensor-history/*/*-5.safetensors")).unlink()
    successor, _ = found_successor(start_fake_peer, peer, 4, has_history=True)
    if event is None:
        start_trainer(model := create_model(), successor.site_directory).close()
        assert_same_state(model.state_dict(), states[3] | {"body.weight": model.body.weight})
    else:
        with pytest.raises(SwarmLedgerError, match="continuing from round 4 has undone the training"):
            start_trainer(create_model(), successor.site_directory)


@pytest.mark.parametrize("round_number", [1, 2, 3])
def test_successor_needs_the_history_only_if_it_undoes_training(start_fake_peer, peer, round_number):
    callback = start_trainer(model := create_model(), peer.site_directory)
    train_rounds(model, callback)
    callback.close()
    successor, path = found_successor(start_fake_peer, peer, round_number, has_history=False)
    if round_number < 3:
        with pytest.raises(SwarmLedgerError, match=f"continuing from round {round_number} has undone the training"):
            start_trainer(create_model(), successor.site_directory)
        path.with_suffix(".accept").touch()
    start_trainer(model := create_model(), successor.site_directory).close()
    assert model.norm.num_batches_tracked == 3


@pytest.mark.slow
def test_revert_on_a_real_peer_restores_local_tensors(found_study, tmp_path):
    model, states, reverted_states = create_model(), {}, []
    save_model(model, tmp_path / "initial", PATTERNS)
    site = found_study(tmp_path / "initial", max_rounds=10)[0].path

    def record_state(module, round_number):
        states[round_number] = copy.deepcopy(module.state_dict())
        if round_number == 3:
            run_command("study", "revert", site, "--round", 1)

    def record_revert(module, round_number):
        reverted_states.append(copy.deepcopy(module.state_dict()))

    callback = start_trainer(model, site, on_merged_model=record_state, on_revert=record_revert)
    while not (reverted_states or callback.should_stop):
        train_step(model, callback)
    callback.close()
    assert_same_state(reverted_states[0], states[1])


@pytest.mark.parametrize(
    "target_round",
    [3, pytest.param(2, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file names the model"))],
)
def test_successor_follows_a_missed_revert_of_the_last_update(start_fake_peer, peer, target_round):
    """The site has loaded the model of round 3 last, and has no record of that of round 2."""
    callback = start_trainer(model := create_model(), peer.site_directory)
    states = train_rounds(model, callback)
    model.norm.running_mean += 1
    callback._local_sync.store_update(4, list)
    callback.close()
    (path,) = peer.site_directory.glob(f"local-tensor-history/*/{hash_bytes(peer.models[2])}*")
    path.unlink()
    commit_revert(peer, target_round)
    successor, _ = found_successor(start_fake_peer, peer, 4, has_history=True)
    start_trainer(model := create_model(), successor.site_directory).close()
    assert_same_state(model.state_dict(), states[target_round])
