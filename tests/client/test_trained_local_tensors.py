"""Whatever changes a local tensor, the change is stored, checked for NaN and restored."""

import contextlib
import copy
import errno
import os
import types

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch import nn  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.site.directory import Site  # noqa: E402
from swarmledger.torch import SwarmCallback, disk_copies, load_model, local_state, save_model  # noqa: E402
from tests.client.model_studies import train_model  # noqa: E402
from tests.support.cluster import run_command  # noqa: E402

PATTERNS = ["norm.*", "head.*"]


def create_model():
    torch.manual_seed(0)
    model = nn.Sequential()
    model.body, model.norm, model.head = nn.Linear(4, 4), nn.BatchNorm1d(4), nn.Linear(4, 2)
    model.head.register_buffer("prototypes", torch.zeros(2))
    model.head.register_buffer("queue", None)
    return model


def compute_loss(model):
    return model(torch.randn(8, 4)).square().mean()


def train_step(model, callback):
    model.zero_grad()
    compute_loss(model).backward()
    torch.optim.SGD(model.parameters(), lr=0.1).step()
    callback.on_batch_end()


def assert_same_state(first_state, second_state):
    torch.testing.assert_close(dict(first_state), dict(second_state), rtol=0, atol=0)


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(create_model(), PATTERNS), auto_commit=True, max_rounds=2)
    peer.max_steps, peer.seconds_left = 2, 10**6
    return peer


@pytest.fixture
def start_trainer(peer):
    def start(model, **options):
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, local_tensors=PATTERNS, **options)
        callback.on_train_begin()
        return callback

    return start


@pytest.mark.usefixtures("has_disk_space")
@pytest.mark.parametrize("has_disk_space", [True, False], indirect=True)
@pytest.mark.parametrize("max_copy_bytes", [0, 1024])
def test_tensors_that_are_frozen_at_each_submission_are_stored(start_trainer, monkeypatch, max_copy_bytes):
    monkeypatch.setattr(local_state, "_MAX_FROZEN_COPY_BYTES", max_copy_bytes)
    model, restarted_model = create_model(), create_model()
    model[1:].requires_grad_(False)
    callback = start_trainer(model)
    while not callback.should_stop:
        for is_trainable in (True, False):
            committed_state = copy.deepcopy(model.state_dict())
            model[1:].requires_grad_(is_trainable)
            train_step(model, callback)
            if is_trainable:
                assert_same_state(callback.get_committed_state_dict(), committed_state)
    callback.on_train_end()
    start_trainer(restarted_model)
    assert_same_state(restarted_model.state_dict(), model.state_dict())
    assert model.norm.num_batches_tracked == 3


def test_buffers_that_the_training_changes_or_creates_are_stored(start_trainer):
    model, restarted_model = create_model(), create_model()
    callback = start_trainer(model)
    while not callback.should_stop:
        model.head.prototypes.data += 1
        model.head.queue = torch.ones(callback.round)
        train_step(model, callback)
    callback.on_train_end()
    start_trainer(restarted_model)
    assert (restarted_model.head.prototypes.tolist(), restarted_model.head.queue.tolist()) == ([4, 4], [1, 1])


def test_trained_buffer_of_a_loss_is_stored_and_its_loss_is_noticed(start_fake_peer, serialize_model):
    def create_callback():
        model = nn.Sequential(nn.Linear(4, 2))
        model.loss = nn.MSELoss()
        model.loss.register_buffer("center", torch.zeros(()))
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1)
        callback.on_train_begin()
        return model.loss.center, callback

    peer = start_fake_peer(serialize_model(nn.Sequential(nn.Linear(4, 2))), auto_commit=True)
    for expected_value in (0, 1):
        center, callback = create_callback()
        assert center == expected_value
        center.fill_(torch.nan)
        callback.on_batch_end()
        assert center == expected_value
        center += 1
        callback.on_batch_end()
    next(peer.site_directory.glob("local-tensors-*")).unlink()
    center, callback = create_callback()
    center += 1
    with pytest.raises(SwarmLedgerError, match="has contributed before"):
        callback.on_batch_end()
    assert list(peer.updates) == [1, 2]


def test_non_finite_local_statistics_repeat_the_round(peer, start_trainer):
    model = create_model()
    callback, expected_state = start_trainer(model), copy.deepcopy(model.state_dict())
    model(torch.full((8, 4), torch.nan))
    callback.on_batch_end()
    callback.on_batch_end()
    assert_same_state(model.state_dict(), expected_state)
    assert (peer.updates, list(peer.site_directory.glob("local-tensors-*"))) == ({}, [])


@pytest.mark.parametrize(("value", "expected_value"), [(7.0, 7.0), (torch.nan, 0.0)])
@pytest.mark.parametrize("place", ["on_merged_model", "use_committed_model", "last_round"])
def test_change_under_the_committed_model_is_kept_if_it_is_finite(start_trainer, place, value, expected_value):
    model, restarted_model = create_model(), create_model()

    def calibrate_head(module, round_number):
        if place == "on_merged_model" and round_number == 2:
            module.head.prototypes.fill_(value)

    callback = start_trainer(model, on_merged_model=calibrate_head)
    for _ in range(3):
        train_step(model, callback)
    trained_weight = model.head.weight.clone()
    with callback.use_committed_model():
        if place == "use_committed_model":
            model.head.prototypes.fill_(value)
            assert callback.get_committed_state_dict()["head.prototypes"].allclose(torch.tensor(value), equal_nan=True)
    assert torch.equal(model.head.weight, trained_weight)
    train_step(model, callback)
    if place == "last_round":
        model.head.prototypes.fill_(value)
    callback.on_train_end()
    start_trainer(restarted_model)
    for state in (model.state_dict(), restarted_model.state_dict(), callback.get_committed_state_dict()):
        assert state["head.prototypes"].tolist() == [expected_value] * 2


def test_model_keeps_the_score_of_its_first_local_tensors(peer, start_trainer):
    """The update of round 2 is stored and then lost, so the restarted trainer has model 1 with later tensors."""
    options = {"evaluate_model": lambda module: {"batch_count": module.norm.num_batches_tracked}}
    model = create_model()
    callback = start_trainer(model, **options)
    for _ in range(3):
        train_step(model, callback)
    peer.upload_faults = [(422, "invalid_update")]
    with pytest.raises(SwarmLedgerError, match="invalid_update"):
        train_step(model, callback)
    callback = start_trainer(create_model(), **options)
    callback.on_train_end()
    assert (callback.base_model_metrics, peer.evaluations[1]["metrics"]) == ({"batch_count": 4}, {"batch_count": 2})


@pytest.mark.parametrize(("target_round", "expected_metrics"), [(1, {"batch_count": 2}), (0, {"batch_count": 0})])
def test_local_tensors_of_undone_rounds_do_not_score_the_reverted_model(
    peer, start_trainer, target_round, expected_metrics
):
    def revert_model(module, round_number):
        if round_number == 2:
            peer.changes, peer.state = {3: [{"type": "revert", "round": target_round}]}, "finished"
            peer.models.append(peer.models[target_round])

    model, peer.max_rounds = create_model(), None
    options = {"evaluate_model": lambda module: {"batch_count": module.norm.num_batches_tracked}}
    callback = start_trainer(model, on_merged_model=revert_model, **options)
    while not callback.should_stop:
        train_step(model, callback)
    assert peer.evaluations.get(3, {}).get("metrics") == expected_metrics


def test_load_model_restores_the_local_tensors_of_each_retained_round(found_study, tmp_path):
    model, states = create_model(), {}
    save_model(model, tmp_path / "initial", PATTERNS)
    site = found_study(tmp_path / "initial", max_rounds=5, retention={"keep_every": 2})[0].path

    def record_state(module, round_number):
        states[round_number] = copy.deepcopy(module.state_dict())

    train_model(model, site, compute_loss, PATTERNS, on_merged_model=record_state)
    for round_number in (2, 5):
        path, loaded_model = tmp_path / f"round-{round_number}", create_model().requires_grad_(False)
        run_command("export", site, "--round", round_number, "--output", path)
        load_model(loaded_model, path, PATTERNS, genesis_path=site / "genesis.json")
        assert_same_state(loaded_model.state_dict(), states[round_number])
    assert not list(site.glob("local-tensor-history/*/*-1.safetensors"))
    with pytest.raises(SwarmLedgerError, match=r"lacks the trained local tensors head\.bias.*genesis_path"):
        load_model(create_model(), path, PATTERNS)
    next(site.glob("local-tensor-history/*/*-5.safetensors")).unlink()
    with pytest.raises(SwarmLedgerError, match="has no file for this model"):
        load_model(create_model(), path, PATTERNS, genesis_path=site / "genesis.json")


@pytest.mark.parametrize("patterns", [PATTERNS, ["*.running_*"]])
def test_load_model_reads_the_local_tensors_of_a_site_checkpoint(found_study, tmp_path, patterns):
    model, loaded_model = create_model(), create_model()
    save_model(model, tmp_path / "initial", patterns)
    genesis_path = found_study(tmp_path / "initial")[0].path / "genesis.json"
    compute_loss(model)
    safetensors.torch.save_file(model.state_dict(), tmp_path / "checkpoint")
    if patterns != PATTERNS:
        with pytest.raises(SwarmLedgerError, match="the site's or the founder's"):
            load_model(loaded_model, tmp_path / "checkpoint", patterns)
    load_model(loaded_model, tmp_path / "checkpoint", patterns, genesis_path=genesis_path)
    assert_same_state(loaded_model.state_dict(), model.state_dict())


def test_load_model_names_the_local_buffers_that_it_leaves(tmp_path, caplog):
    save_model(create_model(), tmp_path / "model", "head.prototypes")
    load_model(create_model(), tmp_path / "model", "head.prototypes")
    assert "lacks the local tensors head.prototypes" in caplog.text


def test_constant_of_the_study_does_not_replace_a_trained_tensor(start_fake_peer):
    peer = start_fake_peer(safetensors.torch.save(create_model().state_dict()), auto_commit=True)
    for expected_bias in (0, 1):
        model = create_model()
        model[1:].requires_grad_(False)
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=1, local_tensors=PATTERNS)
        callback.on_train_begin()
        assert model.norm.bias[0] == expected_bias
        model.norm.bias.data += 1
        callback.on_batch_end()
        assert model.norm.bias[0] == expected_bias + 1


def test_missing_file_is_refused_although_all_local_tensors_are_frozen_at_the_start(peer, start_trainer):
    peer.format_version, model = 4, create_model()
    train_model(model, peer.site_directory, compute_loss, PATTERNS)
    next(peer.site_directory.glob("local-tensors-*")).unlink()
    with pytest.raises(SwarmLedgerError, match="has contributed before"):
        start_trainer(create_model().requires_grad_(False))


@pytest.mark.parametrize(
    ("study_id", "round_number", "is_current"), [("ab", 12, True), ("ab", 1, False), ("cd", 12, False)]
)
def test_copied_file_must_be_renamed_and_current(peer, start_trainer, study_id, round_number, is_current):
    peer.predecessor, model = {"study_id": "ab", "round": 12}, create_model()
    copied_path = peer.site_directory / f"local-tensors-{study_id}-00.safetensors"
    metadata = {"study_id": study_id, "round": str(round_number)}
    safetensors.torch.save_file({"head.prototypes": torch.ones(2)}, copied_path, metadata)
    with pytest.raises(SwarmLedgerError, match="is of another key or study") as refusal:
        start_trainer(model)
    copied_path.rename(str(refusal.value).split()[0])
    with contextlib.nullcontext() if is_current else pytest.raises(SwarmLedgerError, match="is outdated"):
        start_trainer(model)
    assert model.head.prototypes.tolist() == [is_current] * 2


def test_lost_file_of_an_earlier_study_is_noticed_although_its_tensors_are_frozen_again(peer, start_trainer):
    train_model(create_model(), peer.site_directory, compute_loss, PATTERNS)
    next(peer.site_directory.glob("local-tensors-*")).unlink()
    with pytest.raises(SwarmLedgerError, match="has contributed before"):
        start_trainer(create_model().requires_grad_(False))


def test_lost_file_of_an_earlier_study_is_noticed_although_the_founder_froze_its_tensors(
    start_fake_peer, serialize_model
):
    def create_frozen_model():
        (model := create_model()).head.requires_grad_(False)
        return model

    peer = start_fake_peer(serialize_model(create_frozen_model(), "head.*"), auto_commit=True, max_rounds=1)
    peer.max_steps = 1
    train_model(create_model(), peer.site_directory, compute_loss, "head.*")
    next(peer.site_directory.glob("local-tensors-*")).unlink()
    with pytest.raises(SwarmLedgerError, match="has contributed before"):
        train_model(create_frozen_model(), peer.site_directory, compute_loss, "head.*")


@pytest.fixture
def has_disk_space(request, monkeypatch):
    monkeypatch.setattr(disk_copies, "_RESERVED_BYTES", 0 if request.param else 2**62)
    return request.param


@pytest.mark.parametrize("has_disk_space", [True, False], indirect=True)
def test_committed_state_has_a_large_frozen_parameter_that_was_just_overwritten(
    start_trainer, monkeypatch, has_disk_space
):
    monkeypatch.setattr(local_state, "_MAX_FROZEN_COPY_BYTES", 0)
    (model := create_model()).head.requires_grad_(False)
    callback = start_trainer(model)
    model.head.bias += 1
    with contextlib.nullcontext() if has_disk_space else pytest.raises(SwarmLedgerError, match="have no copy"):
        assert torch.equal(callback.get_committed_state_dict()["head.bias"], create_model().head.bias)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(
    "convert_tensor",
    [
        torch.Tensor.to_sparse,
        torch.Tensor.to_sparse_csr,
        lambda value: torch.quantize_per_tensor(value, 0.1, 0, torch.qint8),
    ],
)
def test_local_tensor_that_cannot_be_stored_must_not_change(start_trainer, peer, convert_tensor):
    (model := create_model()).head.register_buffer("adjacency", convert_tensor(torch.eye(2)))
    callback = start_trainer(model, sync_frequency=1)
    train_step(model, callback)
    model.head.adjacency = convert_tensor(2 * torch.eye(2))
    with pytest.raises(SwarmLedgerError, match=r"'head\.adjacency' has changed, but sparse and quantized"):
        train_step(model, callback)
    assert list(peer.updates) == [1]


@pytest.mark.usefixtures("has_disk_space")
@pytest.mark.parametrize("has_disk_space", [True, False], indirect=True)
def test_committed_state_has_a_large_parameter_that_was_just_unfrozen(start_trainer, monkeypatch):
    monkeypatch.setattr(local_state, "_MAX_FROZEN_COPY_BYTES", 0)
    model = create_model()
    model.head.requires_grad_(False)
    callback = start_trainer(model)
    train_step(model.requires_grad_(True), callback)
    assert torch.equal(callback.get_committed_state_dict()["head.bias"], create_model().head.bias)


def test_history_has_the_local_tensors_that_evaluate_model_has_fitted(peer):
    model, values = create_model(), iter(range(1, 100))

    def fit_prototypes(module):
        return {"value": module.head.prototypes.fill_(next(values))[0].item()}

    train_model(model, peer.site_directory, compute_loss, PATTERNS, evaluate_model=fit_prototypes)
    tensors = safetensors.torch.load_file(next(peer.site_directory.glob("local-tensor-history/*/*-2.safetensors")))
    assert tensors["head.prototypes"][0] == peer.evaluations[2]["metrics"]["value"]


def test_starting_peer_syncs_the_local_tensors_of_a_moved_site(found_study, tmp_path, monkeypatch):
    save_model(create_model(), tmp_path / "initial", PATTERNS)
    site, synced_paths = found_study(tmp_path / "initial")[0].path, []
    train_model(create_model(), site, compute_loss, PATTERNS)
    monkeypatch.setattr("swarmledger.site.directory.sync_files", synced_paths.extend)
    Site(site).sync_files()
    assert {next(site.glob("local-tensors-*")), next(site.glob("local-tensor-history/*/*"))} < set(synced_paths)


def test_block_that_changes_a_trained_buffer_keeps_the_training_of_the_round(start_trainer):
    model = create_model()
    callback = start_trainer(model)
    for _ in range(2):
        model.head.prototypes[0] += 1
        with callback.use_committed_model():
            model.head.prototypes[1] += 10
    assert model.head.prototypes.tolist() == [2, 20]
    assert callback.get_committed_state_dict()["head.prototypes"].tolist() == [0, 20]


@pytest.mark.parametrize("is_in_hook", [False, True])
def test_block_that_loads_another_model_restores_the_local_tensors(start_trainer, is_in_hook):
    model, states = create_model(), []

    def score_other_model(module, round_number):
        before = copy.deepcopy((module.state_dict(), callback.get_committed_state_dict()))
        with callback.use_committed_model():
            module.load_state_dict({name: value + 1 for name, value in module.state_dict().items()})
        states.extend(
            zip(before, copy.deepcopy((module.state_dict(), callback.get_committed_state_dict())), strict=True)
        )

    callback = start_trainer(model, on_merged_model=score_other_model if is_in_hook else None)
    for _ in range(3):
        train_step(model, callback)
    if not is_in_hook:
        score_other_model(model, 1)
    assert len(states) == 2
    for expected_state, state in states:
        assert_same_state(state, expected_state)


def test_block_that_renormalizes_one_shared_parameter_keeps_its_local_change(start_trainer):
    model = create_model()
    model.body.forward = lambda: model.body.weight.data.renorm_(2, 0, 0.01)
    with start_trainer(model).use_committed_model():
        model.body()
        model.head.prototypes.fill_(7)
    assert model.head.prototypes.tolist() == [7, 7]


def test_loss_weights_may_first_change_after_a_restart(start_fake_peer, serialize_model):
    def create_model_with_loss():
        return nn.ModuleDict({"layer": nn.Linear(4, 2), "loss": nn.CrossEntropyLoss(weight=torch.ones(2))})

    peer = start_fake_peer(serialize_model(create_model_with_loss()), auto_commit=True, max_rounds=4)
    peer.max_steps, peer.seconds_left, initial_weights = 1, 10**6, []
    # The empty file of another study is not refused.
    safetensors.torch.save_file({}, peer.site_directory / "local-tensors-ab-00.safetensors")
    for class_weight in (1.0, 5.0, 5.0):
        model = create_model_with_loss()
        callback = SwarmCallback(model, peer.site_directory, sample_count=1)
        callback.on_train_begin()
        initial_weights.append(model.loss.weight[0].item())
        model.loss.weight.fill_(class_weight)
        model.layer.weight.data += 1
        callback.on_batch_end()
        callback.close()
    assert initial_weights == [1, 1, 5]


def test_trainer_that_missed_a_revert_scores_a_later_model(peer, start_trainer):
    options = {"evaluate_model": lambda module: {"batch_count": module.norm.num_batches_tracked}}
    train_model(create_model(), peer.site_directory, compute_loss, PATTERNS, **options)
    later_model = peer.models[1][:-1] + bytes([peer.models[1][-1] ^ 1])
    peer.changes, peer.models = {3: [{"type": "revert", "round": 0}]}, [*peer.models, peer.models[0], later_model]
    start_trainer(create_model(), **options).on_train_end()
    assert peer.evaluations[4]["metrics"] == {"batch_count": 0}


def test_load_model_finds_the_history_of_a_former_key(found_study, tmp_path):
    model, loaded_model, path = create_model(), create_model(), tmp_path / "exported"
    save_model(model, tmp_path / "initial", PATTERNS)
    site = found_study(tmp_path / "initial")[0].path
    train_model(model, site, compute_loss, PATTERNS)
    run_command("export", site, "--output", path)
    # Without member.json, the only file names the key.
    (new_site := tmp_path / "new-site").mkdir()
    for name in ("genesis.json", "local-tensor-history"):
        (site / name).rename(new_site / name)
    (former_path,) = site.glob("local-tensors-*")
    former_path.rename(new_site / f"{former_path.stem[:-16]}{'0' * 16}.safetensors")
    load_model(loaded_model, path, PATTERNS, genesis_path=new_site / "genesis.json")
    assert_same_state(loaded_model.state_dict(), model.state_dict())


def test_load_model_refuses_untrained_tensors_in_a_module_that_is_frozen_for_inference(tmp_path):
    save_model(create_model(), tmp_path / "model", PATTERNS)
    with pytest.raises(SwarmLedgerError, match=r"lacks the trained local tensors head\.bias"):
        load_model(create_model().requires_grad_(False), tmp_path / "model", PATTERNS)


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EDQUOT, errno.EIO])
def test_trainer_waits_for_disk_space(peer, monkeypatch, error_number):
    """Two of every three writes fail."""
    replace_file, paths = os.replace, []

    def fail_sometimes(source, target):
        paths.append(target)
        if len(paths) % 3:
            raise OSError(error_number, os.strerror(error_number))
        replace_file(source, target)

    monkeypatch.setattr(os, "replace", fail_sometimes)
    monkeypatch.setattr("shutil.disk_usage", lambda path: types.SimpleNamespace(free=1024))
    is_permanent = error_number == errno.EIO
    with pytest.raises(SwarmLedgerError, match="cannot write") if is_permanent else contextlib.nullcontext():
        train_model(create_model(), peer.site_directory, compute_loss, PATTERNS)
    assert list(peer.updates) == ([] if is_permanent else [1, 2])
    assert len(list(peer.site_directory.glob("local-tensor-history/*/*-*"))) == (0 if is_permanent else 3)


def change_trained_buffer(model, callback):
    model.head.prototypes += 1
    with callback.use_committed_model():
        model.head.prototypes -= 1


def test_block_that_fills_a_trained_buffer_resets_it(start_trainer):
    callback = start_trainer(model := create_model())
    model.head.prototypes += 1
    with callback.use_committed_model():
        model.head.prototypes.fill_(-1)
    assert model.head.prototypes.eq(-1).all()


def test_discarded_write_of_a_block_is_reported_once(start_trainer, caplog):
    callback = start_trainer(model := create_model())
    for _ in range(2):
        change_trained_buffer(model, callback)
        model.head.prototypes += 1
    assert caplog.text.count("the training's values continue") == 1


@pytest.mark.parametrize("is_loadable", [True, False])
def test_extra_state_that_has_changed_survives_a_restart(start_fake_peer, serialize_model, caplog, is_loadable):
    class CountingLayer(nn.Linear):
        step_count = 0

        def get_extra_state(self):
            return {"step_count": self.step_count, "other": None if is_loadable else self.forward}

        def set_extra_state(self, state):
            self.step_count = state["step_count"]

    def count_step(module):
        module.step_count += 1
        return module.bias.sum()

    peer = start_fake_peer(serialize_model(CountingLayer(1, 1), "_extra_state"), auto_commit=True)
    for round_number in (1, 2, 3):
        peer.state, peer.max_rounds, peer.max_steps, peer.seconds_left = "ready", round_number, 2, 10**6
        train_model(model := CountingLayer(1, 1), peer.site_directory, count_step, "_extra_state")
    assert (model.step_count, "is not stored" in caplog.text) == ((6, False) if is_loadable else (2, True))


@pytest.mark.parametrize("patterns", [PATTERNS, ["norm.*", "head.weight", "head.bias", "head.prototypes"]])
def test_load_model_does_not_leave_a_local_tensor_of_a_later_round(found_study, tmp_path, patterns):
    model, new_model, path = create_model(), create_model(), tmp_path / "round-1"
    save_model(model, tmp_path / "initial", patterns)
    site = found_study(tmp_path / "initial", max_rounds=3)[0].path

    def set_prototypes(module, round_number):
        module.head.prototypes.fill_(round_number - 1)

    train_model(model, site, compute_loss, patterns, on_merged_model=set_prototypes)
    run_command("export", site, "--round", 1, "--output", path)
    with pytest.raises(SwarmLedgerError, match=r"head\.prototypes were first trained after this model"):
        load_model(model, path, patterns, genesis_path=site / "genesis.json")
    load_model(new_model, path, patterns, genesis_path=site / "genesis.json")
    assert new_model.head.prototypes.tolist() == [0, 0]


def test_temporary_files_of_killed_writes_are_deleted(peer):
    abandoned_path, current_path = (peer.site_directory / f".swarmledger-{name}.tmp" for name in ("0a", "0b"))
    for path in (abandoned_path, current_path):
        path.touch()
    os.utime(abandoned_path, (0, 0))
    train_model(create_model(), peer.site_directory, compute_loss, PATTERNS)
    assert list(peer.site_directory.glob(".swarmledger-*")) == [current_path]


def test_temporary_directory_of_a_killed_export_stops_no_trainer(peer):
    (path := peer.site_directory / ".swarmledger-0c.tmp").mkdir()
    os.utime(path, (0, 0))
    train_model(create_model(), peer.site_directory, compute_loss, PATTERNS)
    assert path.is_dir()


class OffsetLayer(nn.Linear):
    offset = 0

    def get_extra_state(self):
        return {"offset": self.offset}

    def set_extra_state(self, state):
        self.offset = state["offset"]

    def compute_loss(self):
        self.offset += 1
        return self(torch.ones(1)).sum()


@pytest.mark.parametrize("patterns", [["_extra_state"], ["_extra_state", "bias"]])
def test_load_model_restores_the_extra_state_that_was_scored(found_study, tmp_path, patterns):
    save_model(OffsetLayer(1, 1), tmp_path / "initial", patterns)
    site, model = found_study(tmp_path / "initial")[0].path, OffsetLayer(1, 1)
    train_model(OffsetLayer(1, 1), site, OffsetLayer.compute_loss, patterns)
    for round_number in (2, 1):
        run_command("export", site, "--round", round_number, "--output", path := tmp_path / f"round-{round_number}")
        load_model(model, path, patterns, genesis_path=site / "genesis.json")
        assert model.offset == 2 * round_number
    next(site.glob("local-tensor-history/*/*-1.safetensors")).unlink()
    with pytest.raises(SwarmLedgerError, match="lacks the trained local tensors _extra_state"):
        load_model(model, path, patterns, genesis_path=site / "genesis.json")
    load_model(model, tmp_path / "round-2", patterns, genesis_path=site / "genesis.json", keep_local_tensors=True)
    assert model.offset == 2


def test_load_model_accepts_rounds_before_the_first_change_of_extra_state(found_study, tmp_path):
    offsets, patterns = iter([0, 0]), ["_extra_state"]

    def compute_offset_loss(model):
        model.offset = next(offsets, 7)
        return model(torch.ones(1)).sum()

    save_model(OffsetLayer(1, 1), tmp_path / "initial", patterns)
    site, model = found_study(tmp_path / "initial")[0].path, OffsetLayer(1, 1)
    train_model(OffsetLayer(1, 1), site, compute_offset_loss, patterns)
    for round_number, expected_offset in ((2, 7), (1, 0)):
        run_command("export", site, "--round", round_number, "--output", path := tmp_path / f"round-{round_number}")
        load_model(model, path, patterns, genesis_path=site / "genesis.json")
        assert model.offset == expected_offset


def test_load_model_requires_the_statistics_of_a_new_normalization_layer(tmp_path):
    model = nn.Sequential(nn.Linear(4, 4).requires_grad_(False), nn.BatchNorm1d(4, affine=False), nn.Linear(4, 2))
    safetensors.torch.save_file(model[2].state_dict(prefix="2."), path := tmp_path / "model.safetensors")
    with pytest.raises(SwarmLedgerError, match=r"lacks the trained local tensors 1\.running_mean"):
        load_model(model, path, ["0.*", "1.*"])
    model[1].running_mean.fill_(1)
    load_model(model, path, ["0.*", "1.*"])


@pytest.mark.parametrize("site_seeds", [[0], [1], [2, 1]])
def test_load_model_accepts_the_model_before_the_first_local_training(found_study, tmp_path, site_seeds):
    """The site scores round 0 with each seed's head, and then trains the last one. The founder's seed is 0."""

    def create_network(seed):
        torch.manual_seed(seed)
        return nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 2))

    save_model(create_network(0), tmp_path / "initial", "1.*")
    site = found_study(tmp_path / "initial")[0].path
    for seed in site_seeds[:-1]:
        (callback := SwarmCallback(create_network(seed), site, sample_count=1, local_tensors="1.*")).on_train_begin()
        callback.close()
    train_model(create_network(site_seeds[-1]), site, compute_loss, "1.*")
    run_command("export", site, "--round", 0, "--output", path := tmp_path / "round-0")
    for seed in range(3):
        refusal = pytest.raises(SwarmLedgerError, match="were first trained after this model")
        with contextlib.nullcontext() if seed == site_seeds[-1] else refusal:
            load_model(create_network(seed), path, "1.*", genesis_path=site / "genesis.json")


@pytest.mark.parametrize("next_action", ["train", "skip_head", "finish"])
def test_checkpoint_of_the_round_that_unfreezes_a_layer_may_continue(peer, start_trainer, next_action):
    """The file of the layer's initial values is missing, as after a full disk."""
    (model := create_model()).head.requires_grad_(False)
    callback = start_trainer(model)
    for step in range(3):
        train_step(model.requires_grad_(True) if step == 2 else model, callback)
    (resumed_model := create_model()).load_state_dict(model.state_dict())
    callback.close()
    next(peer.site_directory.rglob("*.initial.safetensors")).unlink()
    if next_action == "finish":
        peer.state = "finished"
    refusal = pytest.raises(SwarmLedgerError, match="has other values than in the study")
    with contextlib.nullcontext() if next_action == "train" else refusal:
        callback = start_trainer(resumed_model, evaluate_model=lambda module: {"score": 1})
        resumed_model.head.requires_grad_(next_action == "train")
        for _ in range(2):
            train_step(resumed_model, callback)
    assert list(peer.updates) == ([1, 2] if next_action == "train" else [1])
    assert 1 not in peer.evaluations


def test_load_model_accepts_the_unused_statistics_that_save_model_has_recorded(tmp_path):
    model = nn.Sequential(nn.Linear(4, 4).requires_grad_(False), nn.BatchNorm1d(4, affine=False), nn.Linear(4, 2))
    new_model, patterns = copy.deepcopy(model), ["0.*", "1.*"]
    save_model(model, tmp_path / "initial", patterns)
    load_model(new_model, tmp_path / "initial", patterns)
    model(torch.ones(2, 4))
    save_model(model, tmp_path / "trained", patterns)
    with pytest.raises(SwarmLedgerError, match="has other values"):
        load_model(new_model, tmp_path / "trained", patterns)


@pytest.mark.usefixtures("has_disk_space")
@pytest.mark.parametrize("has_disk_space", [True], indirect=True)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_large_frozen_parameter_is_restored_after_a_nan_and_keeps_the_change_of_a_hook(
    start_fake_peer, serialize_model, monkeypatch, dtype
):
    def set_bias(module, round_number):
        module.head.bias.fill_(7)

    monkeypatch.setattr(local_state, "_MAX_FROZEN_COPY_BYTES", 0)
    (model := create_model()).head.requires_grad_(False).to(dtype)
    peer = start_fake_peer(serialize_model(model, PATTERNS), auto_commit=True, max_rounds=2)
    peer.max_steps, peer.seconds_left, expected_weight = 1, 10**6, model.head.weight.clone()
    options = {"sample_count": 1, "local_tensors": PATTERNS, "on_merged_model": set_bias}
    (callback := SwarmCallback(model, peer.site_directory, **options)).on_train_begin()
    model.head.weight.data[1, 2] = torch.nan
    callback.on_batch_end()
    assert torch.equal(model.head.weight, expected_weight) and not peer.updates
    callback.on_batch_end()
    assert callback.get_committed_state_dict()["head.bias"].tolist() == [7, 7]
    callback.close()


def test_load_model_needs_the_site_file_although_the_founder_froze_all_local_tensors(
    found_study, tmp_path, monkeypatch
):
    def create_frozen_model():
        (model := create_model()).head.requires_grad_(False)
        return model

    save_model(create_frozen_model(), tmp_path / "initial", "head.*")
    site, loaded_model = found_study(tmp_path / "initial")[0].path, create_frozen_model()
    with monkeypatch.context() as patch:
        patch.setenv("SWARMLEDGER_STATE_DIRECTORY", str(tmp_path))
        train_model(model := create_model(), site, compute_loss, "head.*")
    run_command("export", site, "--output", path := tmp_path / "final")
    with pytest.raises(SwarmLedgerError, match="set SWARMLEDGER_STATE_DIRECTORY"):
        load_model(loaded_model, path, "head.*", genesis_path=site / "genesis.json")
    load_model(loaded_model, path, "head.*", genesis_path=site / "genesis.json", keep_local_tensors=True)
    monkeypatch.setenv("SWARMLEDGER_STATE_DIRECTORY", str(tmp_path))
    load_model(loaded_model, path, "head.*", genesis_path=site / "genesis.json")
    assert_same_state(loaded_model.state_dict(), model.state_dict())


def test_checkpoint_of_the_round_that_unfreezes_a_layer_may_continue_with_that_layer_frozen(start_trainer):
    (model := create_model()).head.requires_grad_(False)
    callback = start_trainer(model)
    for step in range(3):
        train_step(model.requires_grad_(True) if step == 2 else model, callback)
    (resumed_model := create_model()).load_state_dict(model.state_dict())
    callback.close()
    resumed_model.head.requires_grad_(False)
    start_trainer(resumed_model).close()
    assert_same_state(resumed_model.head.state_dict(), create_model().head.state_dict())


@pytest.mark.usefixtures("has_disk_space")
@pytest.mark.parametrize("has_disk_space", [True], indirect=True)
@pytest.mark.parametrize("has_buffer", [False, True])
@pytest.mark.parametrize("is_nested", [False, True])
def test_large_frozen_parameter_is_restored_after_a_block_that_loads_another_model(
    start_fake_peer, serialize_model, monkeypatch, has_buffer, is_nested
):
    monkeypatch.setattr(local_state, "_MAX_FROZEN_COPY_BYTES", 0)
    model = nn.ModuleDict({"body": nn.Linear(4, 4), "head": nn.Linear(4, 2).requires_grad_(False)})
    model.head.register_buffer("prototypes", torch.ones(2) if has_buffer else None)
    expected_state = copy.deepcopy(model.state_dict()) | {"head.bias": torch.full((2,), 7.0)}
    peer = start_fake_peer(serialize_model(model, ["head.*"]))
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, local_tensors=["head.*"])
    callback.on_train_begin()
    with callback.use_committed_model() if is_nested else contextlib.nullcontext():
        model.head.bias.data.fill_(7)
        with callback.use_committed_model():
            model.load_state_dict({name: value / 2 for name, value in model.state_dict().items()})
    assert_same_state(model.state_dict(), expected_state)
    callback.close()


def test_checkpoint_of_the_round_that_unfreezes_a_layer_may_restart_after_the_finish(peer, start_trainer):
    (model := create_model()).head.requires_grad_(False)
    callback = start_trainer(model)
    for step in range(3):
        train_step(model.requires_grad_(True) if step == 2 else model, callback)
    (resumed_model := create_model()).load_state_dict(model.state_dict())
    callback.close()
    peer.state = "finished"
    start_trainer(resumed_model).close()
    assert_same_state(resumed_model.state_dict(), model.state_dict())
    assert_same_state(resumed_model.head.state_dict(), create_model().head.state_dict())
