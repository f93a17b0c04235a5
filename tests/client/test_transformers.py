import contextlib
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
        for item in callbacks:
            item.modify_model = callback.modify_model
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


@pytest.mark.parametrize("train_until_finished", [False, True])
def test_add_callback_is_refused(peer, tmp_path, train_until_finished):
    trainer = create_trainer(tmp_path, [])
    trainer.add_callback(SwarmCallback(peer.site_directory, sample_count=6, train_until_finished=train_until_finished))
    with pytest.raises(SwarmLedgerError, match="add_callback"):
        trainer.train()
    trainer.model.weight.data.fill_(100)
    assert (trainer.evaluate()["eval_loss"], peer.updates) == (-100, {})


def test_deepspeed_of_the_launcher_is_refused(peer, tmp_path):
    """`accelerate launch --use_deepspeed` sets this flag of the Trainer, and leaves `args.deepspeed` unset."""

    class LauncherCallback(TrainerCallback):
        def on_train_begin(self, *_, **__):
            trainer.is_deepspeed_enabled = True

    trainer = create_trainer(tmp_path, [LauncherCallback(), SwarmCallback(peer.site_directory, sample_count=6)])
    with pytest.raises(SwarmLedgerError, match="the launcher selects the sharding"):
        trainer.train()
    assert peer.updates == {}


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


def test_best_model_is_not_of_a_round_that_a_successor_has_dropped(peer, run_trainer):
    run_trainer(**BEST_MODEL)
    peer.become_successor(1, max_rounds=2)
    revert_rounds = []
    trainer = run_trainer({"on_revert": lambda module, number: revert_rounds.append(number)}, resume=True, **BEST_MODEL)
    assert (list_committed_weights(peer), revert_rounds) == ([4, 8, 12], [0])
    assert (trainer.model.weight.item(), trainer.state.best_metric) == (12, -12)


def test_successor_drops_no_later_round_with_its_initial_model(peer, run_trainer):
    def commit_and_finish(commit=peer.commit):
        with peer.changed:
            commit()
            commit()
            peer.state = "finished"

    peer.commit = commit_and_finish
    run_trainer(**BEST_MODEL)
    del peer.commit
    peer.become_successor(1, max_rounds=2)
    revert_rounds = []
    run_trainer({"on_revert": lambda module, number: revert_rounds.append(number)}, resume=True, **BEST_MODEL)
    assert (list_committed_weights(peer), revert_rounds) == ([4, 8, 12], [])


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


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize("hook_name", ["on_step_begin", "on_step_end", "on_epoch_end", "on_evaluate", "on_save"])
def test_change_of_another_callback_needs_modify_model(peer, run_trainer, hook_name, is_declared):
    def shift_weight(self, args, state, control, model, **context):
        if state.global_step == 6:
            with self.modify_model() if is_declared else contextlib.nullcontext():
                model.weight.data += 100

    callback = type("ShiftCallback", (TrainerCallback,), {hook_name: shift_weight})()
    with contextlib.nullcontext() if is_declared else pytest.raises(SwarmLedgerError, match=r"weight .*modify_model"):
        run_trainer(callbacks=[callback], eval_strategy="epoch", save_strategy="epoch")
    assert list_committed_weights(peer) == ([0, 4, 108, 112, 116] if is_declared else [0, 4])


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


def test_noise_that_the_end_of_a_step_removes_is_not_submitted(peer, run_trainer):
    class NoiseCallback(TrainerCallback):
        def on_step_begin(self, args, state, control, model, **context):
            model.weight.data += 100

        def on_step_end(self, args, state, control, model, **context):
            model.weight.data -= 100

    peer.max_steps = 1
    with pytest.raises(SwarmLedgerError, match="outside a training step"):
        run_trainer(callbacks=[NoiseCallback()])
    assert peer.updates == {}


def test_swap_in_on_save_is_refused(run_trainer):
    with pytest.raises(SwarmLedgerError, match=r"SwapCallback\.on_save has changed the shared tensors weight"):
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

        def on_optimizer_step(self, args, state, control, model, **context):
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


def test_swap_of_one_layer_without_an_evaluation_is_not_submitted(peer, tmp_path, serialize_model):
    model = Counter()
    model.others = torch.nn.ParameterList(torch.ones(8) for _ in range(20))
    peer.models[0] = serialize_model(model)
    swap_callback = create_swap_callback("on_step_end", "on_step_begin", True)
    callbacks = [SwarmCallback(peer.site_directory, sample_count=6), swap_callback]
    arguments, dataset = create_trainer(tmp_path, []).args, transformers_trainer.DATASET
    transformers_trainer.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()
    assert list_committed_weights(peer) == [0, 4, 8, 12, 16]


@pytest.mark.parametrize("restore_hook", ["on_save", "on_epoch_end", "on_epoch_begin", "on_step_begin", "on_train_end"])
@pytest.mark.parametrize("max_steps", [6, 12])
def test_first_swap_before_any_stop_is_not_submitted(peer, run_trainer, restore_hook, max_steps):
    class StopCallback(TrainerCallback):
        def on_step_end(self, args, state, control, **context):
            control.should_training_stop = control.should_save = state.global_step == 6

    callbacks = [StopCallback(), create_swap_callback("on_step_end", restore_hook)]
    is_restored = restore_hook in ("on_save", "on_epoch_end")
    with contextlib.nullcontext() if is_restored else pytest.raises(SwarmLedgerError, match="outside a training step"):
        run_trainer({"train_until_finished": False}, callbacks, max_steps=max_steps)
    assert list_committed_weights(peer) == ([0, 4, 6] if is_restored else [0, 4])


@pytest.mark.parametrize("index", [0, 1])
def test_callback_may_load_its_average_in_on_train_end(peer, tmp_path, index):
    class AverageCallback(TrainerCallback):
        def on_train_end(self, args, state, control, model, **context):
            model.weight.data.fill_(-100)

    callbacks = [SwarmCallback(peer.site_directory, sample_count=6, train_until_finished=False)]
    callbacks.insert(index, AverageCallback())
    (trainer := create_trainer(tmp_path, callbacks)).train()
    assert (list_committed_weights(peer), trainer.model.weight) == ([0, 4, 6], -100)


def test_scaling_in_the_last_step_is_inverted_once(peer, run_trainer):
    class ScaleCallback(TrainerCallback):
        def on_step_end(self, args, state, control, model, **context):
            model.weight.data /= 2 if control.should_evaluate else 1

        def on_evaluate(self, args, state, control, model, **context):
            model.weight.data *= 2

    run_trainer({"train_until_finished": False}, [ScaleCallback()], max_steps=6, eval_strategy="steps", eval_steps=6)
    assert list_committed_weights(peer) == [0, 4, 6]


@pytest.mark.parametrize("restore_hook", ["on_evaluate", "on_save", "on_step_begin"])
def test_swap_after_a_permanent_change_of_the_same_callback_is_not_submitted(peer, run_trainer, restore_hook):
    class ShiftCallback(type(create_swap_callback("on_step_end", restore_hook))):
        def on_step_end(self, args, state, control, model, **context):
            with self.modify_model():
                model.weight.data += 10 * (state.global_step == 2)
            super().on_step_end(args, state, control, model, **context)

    run_trainer(callbacks=[ShiftCallback()], save_steps=3, eval_strategy="steps", eval_steps=3)
    assert list_committed_weights(peer) == [0, 14, 18, 22, 26]


class StepShiftCallback(TrainerCallback):
    def on_step_end(self, args, state, control, model, **context):
        with self.modify_model():
            model.weight.data += 10


@pytest.mark.parametrize(
    ("callbacks", "base_class"),
    [
        ([], TrainerCallback),
        ([StepShiftCallback()], TrainerCallback),
        ([create_swap_callback("on_step_end", "on_evaluate")], TrainerCallback),
        ([create_swap_callback("on_step_end", "on_step_begin")], TrainerCallback),
        ([], StepShiftCallback),
    ],
)
def test_on_evaluate_sees_the_scored_weights(peer, run_trainer, callbacks, base_class):
    differences = []

    class ScoreCallback(base_class):
        def on_evaluate(self, args, state, control, model, metrics, **context):
            differences.append(model.weight.item() + metrics["eval_loss"])

    run_trainer(callbacks=[*callbacks, ScoreCallback()], eval_strategy="steps", eval_steps=6)
    assert differences == [0, 0, 0]


@pytest.mark.parametrize("restore_hook", ["on_evaluate", "on_step_begin"])
def test_on_evaluate_sees_the_scored_weights_after_a_swap_in_on_epoch_end(peer, run_trainer, restore_hook):
    differences = []

    class ScoreCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, model, metrics, **context):
            differences.append(model.weight.item() + metrics["eval_loss"])

    run_trainer(callbacks=[create_swap_callback("on_epoch_end", restore_hook), ScoreCallback()], eval_strategy="epoch")
    assert (differences, list_committed_weights(peer)) == ([0, 0, 0], [0, 4, 8, 12, 16])


def test_swap_in_on_evaluate_that_a_training_hook_undoes_is_refused(peer, run_trainer):
    with pytest.raises(SwarmLedgerError, match=r"SwapCallback\.on_evaluate has changed the shared tensors weight"):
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


@pytest.mark.parametrize(
    ("prefix", "get_score"),
    [
        ("eval", lambda metrics: metrics["score"]),
        ("eval_second", lambda metrics: metrics["score"]),
        ("eval", lambda metrics: dict(metrics.items())["score"]),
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
    metric_callbacks = [MetricCallback()]
    callback = SwarmCallback(peer.site_directory, sample_count=6, metric_callbacks=metric_callbacks, **options)
    trainer = create_trainer(tmp_path, [ObserverCallback(), *metric_callbacks, callback])
    if prefix == "eval_second":
        trainer.eval_dataset = dict.fromkeys(("first", "second"), trainer.eval_dataset)
    trainer.train()
    assert [json.loads(peer.queries[1][name]) for name in ("base_model_metrics", "metrics")] == [{"w": 4}, {"w": 8}]
    assert (observed_weights, list_committed_weights(peer)) == ([], [0, 4, 8, 12, 16])


@pytest.mark.parametrize("metric_callbacks", [None, []])
def test_on_evaluate_of_the_script_requires_metric_callbacks(peer, tmp_path, metric_callbacks):
    class ObserverCallback(TrainerCallback):
        def on_evaluate(self, *arguments, **context):
            pytest.fail("on_evaluate has run for evaluate_model")

    options = {"evaluate_model": lambda module: {"loss": trainer.evaluate()["eval_loss"]}}
    callback = SwarmCallback(peer.site_directory, sample_count=6, metric_callbacks=metric_callbacks, **options)
    refusal = pytest.raises(SwarmLedgerError, match=r"ObserverCallback .*metric_callbacks=")
    with refusal if metric_callbacks is None else contextlib.nullcontext():
        (trainer := create_trainer(tmp_path, [ObserverCallback(), callback])).train()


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

    with pytest.raises(SwarmLedgerError, match=r"RestoreCallback\.on_evaluate has changed"):
        run_trainer(callbacks=[SwapCallback(), RestoreCallback()], eval_strategy="steps", eval_steps=2)
    assert peer.updates == {}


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


def test_evaluate_model_gets_what_log_adds_but_leaves_no_record(peer, tmp_path):
    options = {"evaluate_model": lambda module: {"epoch": trainer.evaluate()["epoch"]}}
    (trainer := create_trainer(tmp_path, [SwarmCallback(peer.site_directory, sample_count=6, **options)])).train()
    assert peer.evaluations[4]["metrics"] == {"epoch": pytest.approx(16 / 6)}
    assert not any("eval_loss" in record for record in trainer.state.log_history)


@pytest.mark.parametrize(("train_until_finished", "calls_close"), [(True, True), (False, True), (False, False)])
def test_trainer_uses_weights_that_are_loaded_after_an_exception(peer, tmp_path, train_until_finished, calls_close):
    class InterruptCallback(TrainerCallback):
        def on_epoch_end(self, *arguments, **context):
            raise KeyboardInterrupt

    callback = SwarmCallback(peer.site_directory, sample_count=6, train_until_finished=train_until_finished)
    trainer = create_trainer(tmp_path, [InterruptCallback(), callback])
    with pytest.raises(KeyboardInterrupt):
        trainer.train()
    if calls_close:
        callback.swarm.close()
    assert trainer.evaluate()["eval_loss"] == -4
    trainer.model.weight.data.fill_(100)
    assert trainer.evaluate()["eval_loss"] == -100


def test_get_returns_a_metric_that_on_evaluate_adds_only_later(peer, tmp_path):
    class MetricCallback(TrainerCallback):
        def on_evaluate(self, args, state, control, metrics, **context):
            if state.global_step:
                metrics["score"] = -metrics["eval_loss"]

    options = {"evaluate_model": lambda module: {"score": trainer.evaluate().get("score", -1)}}
    callbacks = [MetricCallback()]
    callback = SwarmCallback(peer.site_directory, sample_count=6, metric_callbacks=callbacks, **options)
    (trainer := create_trainer(tmp_path, [*callbacks, callback])).train()
    assert peer.evaluations[4]["metrics"] == {"score": 16}


@pytest.mark.parametrize("calls_predict", [False, True])
def test_log_of_a_subclass_gets_no_score_of_evaluate_model(peer, tmp_path, calls_predict):
    records = []

    class LoggingTrainer(transformers_trainer.Trainer):
        def log(self, logs, *arguments, **options):
            records.append(dict(logs))
            super().log(logs, *arguments, **options)

    def evaluate_model(module):
        metrics = trainer.predict(dataset, metric_key_prefix="eval").metrics if calls_predict else trainer.evaluate()
        return {"loss": metrics["eval_loss"]}

    callbacks = [SwarmCallback(peer.site_directory, sample_count=6, evaluate_model=evaluate_model)]
    arguments, dataset = create_trainer(tmp_path, []).args, transformers_trainer.DATASET
    trainer = LoggingTrainer(Counter(), arguments, train_dataset=dataset, eval_dataset=dataset, callbacks=callbacks)
    with contextlib.nullcontext() if calls_predict else pytest.raises(SwarmLedgerError, match=r"trainer\.predict"):
        trainer.train()
    assert [item["metrics"] for item in peer.evaluations.values()] == [{"loss": -16}] * calls_predict
    assert not any("eval_loss" in record for record in records)
