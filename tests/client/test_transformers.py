import json
import subprocess
import sys

import pytest

pytest.importorskip("transformers")

import safetensors.torch
import torch
from transformers import EarlyStoppingCallback, SchedulerType, TrainerCallback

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


def test_repeated_scores_of_one_model_count_once(peer, run_trainer):
    peer.max_steps = 30
    plateau = {"lr_scheduler_type": "reduce_lr_on_plateau", "lr_scheduler_kwargs": {"patience": 0}}
    options = {"evaluate_model": lambda module: {"loss": -module.weight}}
    run_trainer(options, [EarlyStoppingCallback()], eval_strategy="epoch", metric_for_best_model="loss", **plateau)
    assert list_committed_weights(peer) == [0, 30, 60, 90, 120]


@pytest.mark.parametrize("epoch_count", [1, 50])
def test_warm_up_does_not_depend_on_the_length_of_the_script(peer, run_trainer, epoch_count):
    run_trainer(lr_scheduler_type="constant_with_warmup", warmup_steps=8, num_train_epochs=epoch_count)
    assert list_committed_weights(peer) == [0, 0.75, 3.5, 7.5, 11.5]


def test_scheduler_of_the_script_needs_a_length_that_all_sites_share(peer, tmp_path):
    def train(**options):
        trainer = create_trainer(tmp_path, [SwarmCallback(peer.site_directory, sample_count=6, **options)])
        trainer.lr_scheduler = torch.optim.lr_scheduler.StepLR(trainer.create_optimizer(), 1, 0.5)
        trainer.train()

    with pytest.raises(SwarmLedgerError, match="schedule_length=N"):
        train()
    train(schedule_length=4)
    assert list_committed_weights(peer) == [0, 4, 6, 7, 7.5]


def test_evaluate_model_may_call_the_trainer(peer, tmp_path):
    options = {"evaluate_model": lambda module: {"w": -trainer.evaluate()["eval_loss"]}}
    trainer = create_trainer(tmp_path, [SwarmCallback(peer.site_directory, sample_count=6, **options)])
    trainer.train()
    assert [json.loads(peer.queries[1][name]) for name in ("base_model_metrics", "metrics")] == [{"w": 4}, {"w": 8}]


@pytest.mark.parametrize("epoch_count", [1, 50])
def test_warm_up_without_max_rounds_does_not_depend_on_the_length_of_the_script(peer, run_trainer, epoch_count):
    def finish_study(module, round_number):
        peer.state = "finished" if round_number == 3 else "ready"

    peer.max_rounds = peer.initial_max_rounds = None
    settings = {"lr_scheduler_type": "linear", "warmup_steps": 8, "num_train_epochs": epoch_count}
    run_trainer({"on_merged_model": finish_study}, **settings)
    assert list_committed_weights(peer)[:4] == [0, 0.75, 3.5, 7.5]


BEST_MODEL = {"eval_strategy": "steps", "eval_steps": 4, "save_steps": 4, "load_best_model_at_end": True}


def test_evaluate_model_does_not_replace_the_evaluations_of_the_trainer(peer, tmp_path):
    options = {"evaluate_model": lambda module: {"loss": trainer.evaluate()["eval_loss"]}}
    callback = SwarmCallback(peer.site_directory, sample_count=6, **options)
    trainer = create_trainer(tmp_path, [callback], greater_is_better=True, **BEST_MODEL)
    trainer.train()
    assert [record["eval_loss"] for record in trainer.state.log_history if "eval_loss" in record] == [-4, -8, -12, -16]
    assert trainer.model.weight == 4


@pytest.mark.parametrize("is_restarted", [False, True])
def test_best_model_is_not_of_a_reverted_round(peer, run_trainer, is_restarted):
    def revert_to_round_one():
        peer.changes, peer.state, peer.max_rounds = {4: [{"type": "revert", "round": 1}]}, "ready", 5
        peer.models.append(peer.models[1])

    peer.max_rounds = 3 if is_restarted else 5
    options = {"on_merged_model": lambda module, number: number == 3 and not is_restarted and revert_to_round_one()}
    trainer = run_trainer(options, **BEST_MODEL)
    if is_restarted:
        revert_to_round_one()
        trainer = run_trainer(resume=True, **BEST_MODEL)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 4, 8]
    assert (trainer.model.weight.item(), trainer.state.best_metric) == (8, -8)


def test_finite_stream_is_repeated(peer, tmp_path):
    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return iter(transformers_trainer.DATASET)

    trainer = create_trainer(tmp_path, [SwarmCallback(peer.site_directory, sample_count=6)], max_steps=16)
    trainer.train_dataset, calls, count_items = Stream(), [], trainer._get_num_items_in_batch

    def limit_fetches(*arguments):
        calls.append(None)
        assert len(calls) < 100
        return count_items(*arguments)

    trainer._get_num_items_in_batch = limit_fetches
    trainer.train()
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


@pytest.mark.parametrize("settings", [{}, {"eval_strategy": "steps", "eval_steps": 2, "save_steps": 2}])
def test_hook_after_the_callback_is_part_of_the_update(peer, run_trainer, tmp_path, settings):
    class LaterCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10

    trainer = run_trainer(callbacks=[LaterCallback()], save_strategy="steps", **settings)
    assert list_committed_weights(peer) == [0, 44, 88, 132, 176]
    assert trainer.model.weight.item() == read_checkpoint_weights(tmp_path / "output")[trainer.state.global_step] == 176


@pytest.mark.parametrize("swap_index", [0, 1])
def test_weights_that_a_callback_swaps_in_for_an_evaluation_are_not_submitted(peer, tmp_path, swap_index):
    class SwapCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            if control.should_evaluate:
                self.training_weight, model.weight.data = model.weight.data, torch.full_like(model.weight, -100)

        def on_evaluate(self, args, state, control, model, **context):
            model.weight.data = self.training_weight

    callbacks = [SwarmCallback(peer.site_directory, sample_count=6)]
    callbacks.insert(swap_index, SwapCallback())
    (trainer := create_trainer(tmp_path, callbacks, eval_strategy="steps", eval_steps=4)).train()
    assert (list_committed_weights(peer), trainer.model.weight.item()) == ([0, 4, 8, 12, 16], 16)


def test_overridden_evaluate_and_on_save_see_the_committed_model(peer, tmp_path):
    evaluated_weights, saved_weights = [], []

    class SaveCallback(TrainerCallback):
        def on_save(self, args, state, control, model, **context):
            saved_weights.append(model.weight.item())

    class ScoringTrainer(transformers_trainer.Trainer):
        def evaluate(self, *arguments, **options):
            evaluated_weights.append(self.model.weight.item())
            return super().evaluate(*arguments, **options)

    callbacks = [SaveCallback(), SwarmCallback(peer.site_directory, sample_count=6)]
    arguments = create_trainer(tmp_path, [], eval_strategy="steps", eval_steps=6, save_steps=6).args
    dataset = transformers_trainer.DATASET
    ScoringTrainer(Counter(), arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=callbacks).train()
    assert evaluated_weights == saved_weights == [4, 12, 16]


def test_early_stopping_counts_the_second_evaluation_set(peer, tmp_path):
    callbacks = [EarlyStoppingCallback(1), SwarmCallback(peer.site_directory, sample_count=6)]
    trainer = create_trainer(tmp_path, callbacks, metric_for_best_model="b_loss", greater_is_better=True, **BEST_MODEL)
    trainer.eval_dataset = dict.fromkeys("ab", transformers_trainer.DATASET)
    trainer.train()
    assert list_committed_weights(peer) == [0, 4, 8]


def test_checkpoint_does_not_replace_the_configuration_of_a_schedule(peer, run_trainer):
    run_trainer()
    peer.state, peer.max_rounds = "ready", 5
    run_trainer(resume=True, learning_rate=0.5)
    assert list_committed_weights(peer)[4:] == [16, 18]


@pytest.mark.parametrize("name", ["reduce_lr_on_plateau", "greedy"])
def test_resumed_plateau_scheduler_follows_the_ledger(peer, run_trainer, name):
    """The Trainer's own loss improves in every round, and the ledger's does not."""
    if name not in list(SchedulerType):
        pytest.skip(f"this version of Transformers has no scheduler {name}")
    settings = {"lr_scheduler_type": name, "lr_scheduler_kwargs": {"patience": 0, "factor": 0.5}}
    settings |= {"eval_strategy": "epoch", "save_strategy": "epoch", "metric_for_best_model": "loss"}
    with pytest.raises(SwarmLedgerError, match="an evaluate_model that returns 'eval_loss'"):
        run_trainer(**settings)
    options = {"evaluate_model": lambda module: {"eval_loss": 1}}
    run_trainer(options, **settings)
    peer.state, peer.max_rounds = "ready", 6
    run_trainer(options, resume=True, **settings)
    assert list_committed_weights(peer) == [0, 4, 8, 10, 11, 11.5, 11.75]


def create_swap_callback(swap_hook, restore_hook, swaps_always=False):
    def swap_weights(self, args, state, control, model, **context):
        if swaps_always or control.should_evaluate or control.should_save:
            self.backups.append(model.weight.item())
            model.weight.data.fill_(-100)

    def restore_weights(self, args, state, control, model, **context):
        if self.backups:
            model.weight.data.fill_(self.backups.pop())

    members = {swap_hook: swap_weights, restore_hook: restore_weights, "backups": []}
    return type("SwapCallback", (TrainerCallback,), members)()


@pytest.mark.parametrize(
    ("hooks", "settings"),
    [
        (("on_step_end", "on_save"), {"eval_strategy": "steps", "eval_steps": 4, "save_strategy": "steps"}),
        (("on_step_end", "on_save"), {"save_strategy": "steps"}),
        (("on_step_end", "on_step_begin"), {"eval_strategy": "steps", "eval_steps": 4}),
        (("on_step_end", "on_step_begin"), {"save_strategy": "steps"}),
        (("on_step_end", "on_step_begin", True), {}),
        (("on_epoch_end", "on_save"), {"save_strategy": "epoch"}),
    ],
)
def test_weights_that_a_later_hook_restores_are_not_submitted(peer, run_trainer, hooks, settings):
    trainer = run_trainer(callbacks=[create_swap_callback(*hooks)], save_steps=4, **settings)
    assert (list_committed_weights(peer), trainer.model.weight.item()) == ([0, 4, 8, 12, 16], 16)


def test_swap_after_the_last_step_of_the_script_is_not_submitted(peer, run_trainer):
    callback = create_swap_callback("on_step_end", "on_step_begin", True)
    run_trainer({"train_until_finished": False}, [callback], max_steps=6)
    assert list_committed_weights(peer) == [0, 4, 6]


def test_noise_that_the_end_of_a_step_removes_is_not_submitted(peer, run_trainer):
    class NoiseCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, model, **context):
            model.weight.data += 100

        def on_step_end(self, args, state, control, model, **context):
            model.weight.data -= 100

    run_trainer(callbacks=[NoiseCallback()])
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


def test_on_save_sees_the_committed_model_after_permanent_changes(peer, run_trainer):
    saved_weights = []

    class ShiftCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10

        def on_save(self, args, state, control, model, **context):
            saved_weights.append(model.weight.item())

    run_trainer(callbacks=[ShiftCallback()], save_strategy="steps", save_steps=6)
    assert saved_weights == [44, 132, 176]


def test_swap_in_on_save_is_refused(run_trainer):
    with pytest.raises(SwarmLedgerError, match="on_save runs on the committed model"):
        run_trainer(callbacks=[create_swap_callback("on_save", "on_step_begin", True)], save_strategy="epoch")


def test_non_finite_weights_are_not_taken_for_a_swap(peer, run_trainer):
    class FaultCallback(TrainerCallback):
        def on_optimizer_step(self, args, state, control, model, **context):
            if state.global_step == 1:
                model.weight.data.fill_(torch.nan)

    run_trainer(callbacks=[FaultCallback()])
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


@pytest.mark.parametrize("restore_hook", ["on_evaluate", "on_save", "on_step_begin"])
def test_swap_of_one_layer_is_not_submitted(peer, tmp_path, serialize_model, restore_hook):
    model = Counter()
    model.others = torch.nn.ParameterList(torch.ones(8) for _ in range(20))
    peer.models[0] = serialize_model(model)
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6), create_swap_callback("on_step_end", restore_hook)]
    settings = {"eval_strategy": "steps", "eval_steps": 4, "save_strategy": "steps", "save_steps": 4}
    arguments, dataset = create_trainer(tmp_path, [], **settings).args, transformers_trainer.DATASET
    transformers_trainer.Trainer(
        model, arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=callbacks
    ).train()
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


def test_second_revert_restores_the_best_model(peer, run_trainer):
    """Round 4 undoes rounds 2 and 3, and round 7 restores them. Rounds 5 and 8 have bad models."""
    peer.max_rounds = 3
    run_trainer(**BEST_MODEL)
    for round_number, target_round, expected_loss in ((4, 1, -4), (7, 3, -12)):
        peer.changes[round_number] = [{"type": "revert", "round": target_round}]
        peer.state, peer.max_rounds = "ready", round_number + 2
        peer.models += [peer.models[target_round], peer.models[0]]
        assert run_trainer(resume=True, **BEST_MODEL).state.best_metric == expected_loss


@pytest.mark.parametrize("step_limit", [1, 4])
def test_callback_that_scales_each_step_continues_from_the_merged_model(peer, run_trainer, step_limit):
    class ScaleCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, model, **context):
            self.previous_weight = model.weight.item()

        def on_step_end(self, args, state, control, model, **context):
            model.weight.data.fill_((self.previous_weight + model.weight.item()) / 2)

    def commit_with_other_sites():
        weight = safetensors.torch.load(peer.updates[len(peer.models)])["weight"]
        peer.updates[len(peer.models)] = safetensors.torch.save({"weight": weight + 100})
        commit()

    commit, peer.commit, peer.max_steps = peer.commit, commit_with_other_sites, step_limit
    run_trainer(callbacks=[ScaleCallback()])
    weights = list_committed_weights(peer)
    assert [weights[index + 1] - weights[index] for index in (1, 2, 3)] == [100 + step_limit / 2] * 3


def test_first_swap_in_the_last_step_reaches_neither_the_update_nor_the_checkpoint(peer, run_trainer, tmp_path):
    callback = create_swap_callback("on_step_end", "on_step_begin")
    run_trainer({"train_until_finished": False}, [callback], max_steps=16, save_strategy="steps")
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert read_checkpoint_weights(tmp_path / "output") == {16: 16}


@pytest.mark.parametrize("is_inverted", [False, True])
def test_changes_in_both_hooks_of_a_step_do_not_end_the_training(peer, run_trainer, is_inverted):
    """Each step keeps a small change, as a weight decay or a rounding error."""

    class ShiftCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, model, **context):
            model.weight.data += 64 * (state.global_step > 0)

        def on_optimizer_step(self, args, state, control, model, **context):
            model.weight.data -= 64 * (state.global_step > 0 and not is_inverted)

        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 2**-10 - 64 * is_inverted

    run_trainer(callbacks=[ShiftCallback()])
    assert list_committed_weights(peer) == pytest.approx([0, 4, 8, 12, 16], abs=0.1)


def test_swap_of_one_layer_without_an_evaluation_is_not_submitted(peer, tmp_path, serialize_model):
    model = Counter()
    model.others = torch.nn.ParameterList(torch.ones(8) for _ in range(20))
    peer.models[0] = serialize_model(model)
    swap_callback = create_swap_callback("on_step_end", "on_step_begin", True)
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6), swap_callback]
    arguments, dataset = create_trainer(tmp_path, []).args, transformers_trainer.DATASET
    transformers_trainer.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


def test_first_permanent_change_in_the_last_step_is_submitted(peer, run_trainer):
    class ShiftCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10 * (state.global_step == 6)

    run_trainer({"train_until_finished": False}, [ShiftCallback()], max_steps=6)
    assert list_committed_weights(peer) == [0, 4, 16]


@pytest.mark.parametrize("restore_hook", ["on_save", "on_epoch_end", "on_epoch_begin", "on_step_begin", "on_train_end"])
@pytest.mark.parametrize("max_steps", [6, 12])
def test_first_swap_before_any_stop_is_not_submitted(peer, run_trainer, restore_hook, max_steps):
    class StopCallback(TrainerCallback):
        def on_step_end(self, args, state, control, **context):
            control.should_training_stop = control.should_save = state.global_step == 6

    callbacks = [StopCallback(), create_swap_callback("on_step_end", restore_hook)]
    run_trainer({"train_until_finished": False}, callbacks, max_steps=max_steps)
    assert list_committed_weights(peer) == [0, 4, 6]


def test_hooks_after_the_last_step_do_not_change_its_update(peer, run_trainer):
    end_steps = []

    class ShiftCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, model, **context):
            model.weight.data += 100 * (state.global_step == 6)

        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10 * (state.global_step == 6)

        def on_train_end(self, args, state, control, model, **context):
            end_steps.append(state.global_step)
            model.weight.data.fill_(-100)

    run_trainer({"train_until_finished": False}, [ShiftCallback()], max_steps=6)
    assert (list_committed_weights(peer), end_steps) == ([0, 4, 16], [6])


@pytest.mark.parametrize("swaps_always", [True, False])
def test_swap_beside_a_permanent_change_is_not_submitted(peer, tmp_path, serialize_model, swaps_always):
    class ShiftCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.others[0].data += 1000

    model = Counter()
    model.others = torch.nn.ParameterList(torch.zeros(8) for _ in range(20))
    peer.models[0] = serialize_model(model)
    swap_callback = create_swap_callback("on_step_end", "on_step_begin", swaps_always)
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6), ShiftCallback(), swap_callback]
    arguments, dataset = create_trainer(tmp_path, [], save_steps=4).args, transformers_trainer.DATASET
    transformers_trainer.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()
    assert (list_committed_weights(peer), model.others[0][0].item()) == ([0, 4, 8, 12, 16], 16000)


@pytest.mark.parametrize("restore_hook", ["on_evaluate", "on_save", "on_step_begin"])
@pytest.mark.parametrize("shift_steps", [[2], range(1, 17)])
def test_swap_of_weights_that_another_callback_has_changed_is_not_submitted(
    peer, run_trainer, restore_hook, shift_steps
):
    class ShiftCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 1000 * (state.global_step in shift_steps)

    callbacks = [ShiftCallback(), create_swap_callback("on_step_end", restore_hook)]
    run_trainer(callbacks=callbacks, save_steps=4, eval_strategy="steps", eval_steps=4)
    expected_weights = [count + 1000 * sum(step <= count for step in shift_steps) for count in range(0, 17, 4)]
    assert list_committed_weights(peer) == expected_weights


def test_scaling_in_the_last_step_is_inverted_once(peer, run_trainer):
    class ScaleCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data /= 2 if control.should_evaluate else 1

        def on_evaluate(self, args, state, control, model, **context):
            model.weight.data *= 2

    run_trainer({"train_until_finished": False}, [ScaleCallback()], max_steps=6, eval_strategy="steps", eval_steps=6)
    assert list_committed_weights(peer) == [0, 4, 6]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the same callback's earlier change was permanent")
def test_swap_after_a_permanent_change_of_the_same_callback_is_not_submitted(peer, run_trainer):
    class ShiftCallback(type(create_swap_callback("on_step_end", "on_step_begin"))):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10 * (state.global_step == 2)
            super().on_step_end(args, state, control, model, **context)

    run_trainer(callbacks=[ShiftCallback()], save_steps=4)
    assert list_committed_weights(peer) == [0, 14, 18, 22, 26]


def test_swap_in_the_step_of_a_first_permanent_change_is_not_submitted(peer, run_trainer):
    class ShiftCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 1000 * (state.global_step % 2 == 0)

    run_trainer(callbacks=[ShiftCallback(), create_swap_callback("on_step_end", "on_save")], save_steps=2)
    assert list_committed_weights(peer) == [0, 2004, 4008, 6012, 8016]


def test_small_noise_after_a_first_permanent_change_is_no_partial_restoration(peer, run_trainer):
    class ShiftCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, model, **context):
            model.weight.data -= 0.25 * (state.global_step == 2)

        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10 * (state.global_step == 2) + 0.25 * (state.global_step == 3)

    run_trainer(callbacks=[ShiftCallback()])
    assert list_committed_weights(peer) == [0, 14, 18, 22, 26]


@pytest.mark.parametrize(
    ("hook_name", "weight_change", "expected_scale"),
    [("on_step_begin", 0, 1), ("on_epoch_begin", 0, 1), ("on_train_end", 100, 1), ("on_train_end", 0, 7)],
)
def test_hooks_after_the_last_step_do_not_change_its_buffers(
    peer, tmp_path, serialize_model, hook_name, weight_change, expected_scale
):
    """An `on_train_end` that leaves the weights has calibrated the buffer for them."""

    class ShiftCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10 * (state.global_step == 6)

    def change_buffer(self, args, state, control, model, **context):
        if state.global_step == 6:
            model.scale = torch.tensor(7.0)
            model.weight.data += weight_change

    setattr(ShiftCallback, hook_name, change_buffer)
    (model := Counter()).register_buffer("scale", torch.ones(()))
    peer.models[0] = serialize_model(model)
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6, train_until_finished=False), ShiftCallback()]
    arguments, dataset = create_trainer(tmp_path, [], max_steps=6).args, transformers_trainer.DATASET
    transformers_trainer.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()
    assert list_committed_weights(peer) == [0, 4, 16]
    assert safetensors.torch.load(peer.models[-1])["scale"] == expected_scale


def test_restoration_of_half_of_a_change_raises(run_trainer):
    class ShiftCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, model, **context):
            model.weight.data -= 5 * (state.global_step == 2)

        def on_step_end(self, args, state, control, model, **context):
            model.weight.data += 10 * (state.global_step == 2)

    with pytest.raises(SwarmLedgerError, match="have undone only part"):
        run_trainer(callbacks=[ShiftCallback()])


def test_swap_before_a_first_permanent_change_of_another_layer_is_not_submitted(peer, tmp_path, serialize_model):
    class ShiftCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.others[0].data += 1000 * (state.global_step == 2)

    model = Counter()
    model.others = torch.nn.ParameterList(torch.zeros(8) for _ in range(20))
    peer.models[0] = serialize_model(model)
    swap_callback = create_swap_callback("on_step_end", "on_save")
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6), swap_callback, ShiftCallback()]
    arguments, dataset = create_trainer(tmp_path, [], save_steps=2).args, transformers_trainer.DATASET
    transformers_trainer.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()
    assert (list_committed_weights(peer), model.others[0][0].item()) == ([0, 4, 8, 12, 16], 1000)


class StepShiftCallback(TrainerCallback):
    def on_step_end(self, args, state, control, model, **context):
        model.weight.data += 10


@pytest.mark.parametrize(
    ("callbacks", "base_class"),
    [
        ([], TrainerCallback),
        ([StepShiftCallback()], TrainerCallback),
        ([create_swap_callback("on_step_end", "on_evaluate")], TrainerCallback),
        ([create_swap_callback("on_step_end", "on_step_begin")], TrainerCallback),
        pytest.param(
            [],
            StepShiftCallback,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a callback may invert its own change"),
        ),
    ],
)
def test_on_evaluate_sees_the_scored_weights(peer, run_trainer, callbacks, base_class):
    differences = []

    class ScoreCallback(base_class):
        def on_evaluate(self, args, state, control, model, metrics, **context):
            differences.append(model.weight.item() + metrics["eval_loss"])

    run_trainer(callbacks=[*callbacks, ScoreCallback()], eval_strategy="steps", eval_steps=6)
    assert differences == [0, 0, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any callback may undo a swap in its on_evaluate")
@pytest.mark.parametrize("restore_hook", ["on_evaluate", "on_step_begin"])
def test_on_evaluate_sees_the_scored_weights_after_a_swap_in_on_epoch_end(peer, run_trainer, restore_hook):
    differences = []

    class ScoreCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, model, metrics, **context):
            differences.append(model.weight.item() + metrics["eval_loss"])

    run_trainer(callbacks=[create_swap_callback("on_epoch_end", restore_hook), ScoreCallback()], eval_strategy="epoch")
    assert (differences, list_committed_weights(peer)) == ([0, 0, 0], [0, 4, 8, 12, 16])


def test_swap_in_on_evaluate_that_on_save_undoes_is_discarded(peer, run_trainer, caplog):
    callback = create_swap_callback("on_evaluate", "on_save", True)
    run_trainer(callbacks=[callback], eval_strategy="epoch", save_strategy="epoch")
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert caplog.text.count("on_evaluate runs on the committed model") == 1


def test_swap_in_on_evaluate_that_a_training_hook_undoes_is_refused(peer, run_trainer):
    with pytest.raises(SwarmLedgerError, match="swapped that model back over the round's training"):
        run_trainer(callbacks=[create_swap_callback("on_evaluate", "on_step_begin", True)], eval_strategy="epoch")
    assert list_committed_weights(peer) == [0, 4]


@pytest.mark.parametrize("has_swap", [False, True])
def test_metric_of_on_evaluate_selects_the_best_model_of_several_evaluation_sets(peer, tmp_path, has_swap):
    class MetricCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, metrics, **context):
            if "eval_first_loss" in metrics:
                metrics["eval_score"] = -metrics["eval_first_loss"]

    callbacks = [SwarmCallback(peer.site_directory, sample_count=6), MetricCallback()]
    callbacks += [create_swap_callback("on_step_end", "on_evaluate")] * has_swap
    settings = {"eval_strategy": "steps", "eval_steps": 6, "save_strategy": "steps", "save_steps": 6}
    trainer = create_trainer(tmp_path, callbacks, metric_for_best_model="score", **settings)
    trainer.eval_dataset = dict.fromkeys(("first", "second"), trainer.eval_dataset)
    trainer.train()
    assert (trainer.state.best_metric, list_committed_weights(peer)) == (16, [0, 4, 8, 12, 16])


def test_evaluate_model_gets_a_metric_that_on_evaluate_adds(peer, tmp_path):
    class MetricCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, metrics, **context):
            metrics["eval_score"] = -metrics["eval_loss"]

    options = {"evaluate_model": lambda module: {"score": trainer.evaluate()["eval_score"]}}
    trainer = create_trainer(
        tmp_path, [MetricCallback(), SwarmCallback(peer.site_directory, sample_count=6, **options)]
    )
    trainer.train()


@pytest.mark.parametrize(
    ("prefix", "get_score"),
    [
        ("eval", lambda metrics: metrics["score"]),
        ("eval_second", lambda metrics: metrics["score"]),
        ("eval", lambda metrics: metrics.pop("score")),
        ("eval", lambda metrics: metrics.pop("score", -1) + metrics.get("score", 0)),
        ("eval_second", lambda metrics: metrics.get("score", -1)),
        ("eval", lambda metrics: metrics.get("absent", 0) + ("score" in metrics and metrics["score"])),
        pytest.param(
            "eval",
            lambda metrics: dict(metrics.items())["score"],
            marks=pytest.mark.xfail(strict=True, raises=KeyError, reason="only a lookup by name runs on_evaluate"),
        ),
    ],
)
def test_only_the_callback_that_adds_a_metric_sees_the_local_weights(peer, tmp_path, prefix, get_score):
    observed_weights = []

    class ObserverCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, model, **context):
            observed_weights.append(model.weight.item())
            control.should_training_stop = True

    class MetricCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, metrics, **context):
            if f"{prefix}_loss" in metrics:
                metrics["score"] = -metrics[f"{prefix}_loss"]

    options = {"evaluate_model": lambda module: {"w": get_score(trainer.evaluate())}}
    callback = SwarmCallback(peer.site_directory, sample_count=6, **options)
    trainer = create_trainer(tmp_path, [ObserverCallback(), MetricCallback(), callback])
    if prefix == "eval_second":
        trainer.eval_dataset = dict.fromkeys(("first", "second"), trainer.eval_dataset)
    trainer.train()
    assert [json.loads(peer.queries[1][name]) for name in ("base_model_metrics", "metrics")] == [{"w": 4}, {"w": 8}]
    assert (set(observed_weights), list_committed_weights(peer)) == ({0}, [0, 4, 8, 12, 16])


@pytest.mark.parametrize(
    ("select_metrics", "expected_weights"),
    [
        (lambda metrics: {"w": metrics.get("absent", 0) + metrics.pop("absent", 0) + ("absent" in metrics)}, [0]),
        (lambda metrics: {name: value for name, value in metrics.items() if name.endswith("loss")}, []),
    ],
)
def test_callback_whose_metric_is_not_used_sees_no_local_weights(peer, tmp_path, select_metrics, expected_weights):
    observed_weights = []

    class MetricCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, model, metrics, **context):
            metrics["score"] = -metrics["eval_loss"]
            observed_weights.append(model.weight.item())

    options = {"evaluate_model": lambda module: select_metrics(trainer.evaluate())}
    callback = SwarmCallback(peer.site_directory, sample_count=6, **options)
    (trainer := create_trainer(tmp_path, [MetricCallback(), callback])).train()
    assert observed_weights == expected_weights


def test_swap_that_another_callback_restores_in_on_evaluate_is_not_submitted(peer, run_trainer):
    backups = []

    class SwapCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            if control.should_evaluate:
                backups.append(model.weight.item())
                model.weight.data.fill_(-100)

    class RestoreCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, model, **context):
            if backups:
                model.weight.data.fill_(backups.pop())

    run_trainer(callbacks=[SwapCallback(), RestoreCallback()], eval_strategy="steps", eval_steps=2)
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


def test_swap_in_on_epoch_end_that_another_callback_restores_is_not_submitted(peer, run_trainer):
    """The second epoch ends with a round, so the restored weights equal the committed model."""
    callback = create_swap_callback("on_epoch_end", "restore_weights")

    class RestoreCallback(TrainerCallback):
        def on_evaluate(self, *arguments, **context):
            callback.restore_weights(*arguments, **context)

    run_trainer(callbacks=[callback, RestoreCallback()], eval_strategy="epoch")
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


def test_swaps_of_a_parameter_and_a_buffer_in_on_epoch_end_are_not_submitted(peer, tmp_path, serialize_model):
    class BufferCallback(TrainerCallback):
        def on_epoch_end(self, args, state, control, model, **context):
            model.scale.fill_(7)

        def on_evaluate(self, args, state, control, model, **context):
            model.scale.fill_(1)

    (model := Counter()).register_buffer("scale", torch.ones(()))
    peer.models[0] = serialize_model(model)
    swap_callback = create_swap_callback("on_epoch_end", "on_evaluate")
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6), swap_callback, BufferCallback()]
    arguments, dataset = create_trainer(tmp_path, [], eval_strategy="epoch").args, transformers_trainer.DATASET
    transformers_trainer.Trainer(
        model, arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=callbacks
    ).train()
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]
    assert safetensors.torch.load(peer.models[-1])["scale"] == 1


def test_change_that_another_callback_inverts_in_on_evaluate_is_refused(peer, run_trainer):
    class InversionCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, model, **context):
            model.weight.data -= 10

    with pytest.raises(SwarmLedgerError, match="on_evaluate of the same callback"):
        run_trainer(callbacks=[StepShiftCallback(), InversionCallback()], eval_strategy="steps", eval_steps=1)
    assert list_committed_weights(peer) == [0]


def test_evaluate_model_gets_what_log_adds_but_leaves_no_record(peer, tmp_path):
    options = {"evaluate_model": lambda module: {"epoch": trainer.evaluate()["epoch"]}}
    (trainer := create_trainer(tmp_path, [SwarmCallback(peer.site_directory, sample_count=6, **options)])).train()
    assert peer.evaluations[4]["metrics"] == {"epoch": pytest.approx(16 / 6)}
    assert not any("eval_loss" in record for record in trainer.state.log_history)


@pytest.mark.parametrize(
    ("train_until_finished", "is_added_later", "calls_close"),
    [
        (True, False, True),
        (False, False, True),
        (False, False, False),
        (False, True, True),
        pytest.param(
            False,
            True,
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no hook precedes train()"),
        ),
    ],
)
def test_trainer_uses_weights_that_are_loaded_after_an_exception(
    peer, tmp_path, train_until_finished, is_added_later, calls_close
):
    class InterruptCallback(TrainerCallback):
        def on_epoch_end(self, *arguments, **context):
            raise KeyboardInterrupt

    callback = SwarmCallback(peer.site_directory, sample_count=6, train_until_finished=train_until_finished)
    trainer = create_trainer(tmp_path, [InterruptCallback(), *([] if is_added_later else [callback])])
    if is_added_later:
        trainer.add_callback(callback)
    with pytest.raises(KeyboardInterrupt):
        trainer.train()
    if calls_close:
        callback.swarm.close()
    assert trainer.evaluate()["eval_loss"] == -4
    trainer.model.weight.data.fill_(100)
    assert trainer.evaluate()["eval_loss"] == -100


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="get runs all hooks only in the first evaluation")
def test_get_returns_a_metric_that_on_evaluate_adds_only_later(peer, tmp_path):
    class MetricCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, metrics, **context):
            if state.global_step:
                metrics["score"] = -metrics["eval_loss"]

    options = {"evaluate_model": lambda module: {"score": trainer.evaluate().get("score", -1)}}
    callback = SwarmCallback(peer.site_directory, sample_count=6, **options)
    (trainer := create_trainer(tmp_path, [MetricCallback(), callback])).train()
    assert peer.evaluations[4]["metrics"] == {"score": 16}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="log must run, because it may add metrics")
def test_log_of_a_subclass_gets_no_score_of_evaluate_model(peer, tmp_path):
    records = []

    class LoggingTrainer(transformers_trainer.Trainer):
        def log(self, logs, *arguments, **options):
            records.append(dict(logs))
            super().log(logs, *arguments, **options)

    options = {"evaluate_model": lambda module: {"loss": trainer.evaluate()["eval_loss"]}}
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6, **options)]
    arguments, dataset = create_trainer(tmp_path, []).args, transformers_trainer.DATASET
    trainer = LoggingTrainer(Counter(), arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=callbacks)
    trainer.train()
    assert not any("eval_loss" in record for record in records)
