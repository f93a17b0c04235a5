"""A learning rate depends on the ledger alone: not on a site's size, its restarts or its checkpoints."""

import contextlib
import copy
import random

import pytest

torch = pytest.importorskip("torch")

from torch.optim import lr_scheduler, swa_utils  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback  # noqa: E402
from swarmledger.torch.metric_schedule import ScoreHistory  # noqa: E402
from swarmledger.torch.schedule import StudySchedule  # noqa: E402
from swarmledger.torch.step_track import save_configuration  # noqa: E402
from tests.differential import workload  # noqa: E402

SCHEDULER_NAMES = sorted(set(workload.SCHEDULER_NAMES) - {"ReduceLROnPlateau"})


def create_optimizer():
    return workload.create_optimizer("SGD", torch.nn.Linear(1, 1))


@pytest.mark.parametrize("name", SCHEDULER_NAMES)
@pytest.mark.parametrize("progress", [0.7, None])
@pytest.mark.parametrize("restored_part", ["nothing", "optimizer", "optimizer_first", "both"])
def test_restarted_schedule_has_the_rate_of_a_running_one(name, progress, restored_part):
    """With None, `max_rounds` was removed after the checkpoint."""
    optimizer, new_optimizer = create_optimizer(), create_optimizer()
    scheduler = workload.create_scheduler(name, optimizer, 20)
    schedule = StudySchedule(scheduler, 20)
    schedule.advance(0.6)
    if restored_part == "optimizer_first":
        new_optimizer.load_state_dict(optimizer.state_dict())
    new_scheduler = workload.create_scheduler(name, new_optimizer, 20)
    if restored_part in ("optimizer", "both"):
        new_optimizer.load_state_dict(optimizer.state_dict())
    if restored_part == "both":
        new_scheduler.load_state_dict(scheduler.state_dict())
    for item in (schedule, StudySchedule(new_scheduler, 20)):
        item.advance(progress, 14)
    assert new_optimizer.param_groups[0]["lr"] == optimizer.param_groups[0]["lr"]


def test_two_schedulers_of_one_optimizer_give_the_rates_of_the_script():
    def create_schedulers(optimizer):
        return [workload.create_scheduler(name, optimizer, 20) for name in ("LinearLR", "CosineAnnealingLR")]

    expected_optimizer, optimizer = create_optimizer(), create_optimizer()
    script_schedulers, (first, second) = create_schedulers(expected_optimizer), create_schedulers(optimizer)
    schedule = StudySchedule(first, 20)
    schedule.add_scheduler(second, 20)
    for step in range(20):
        schedule.advance(0.9)
        schedule.advance(step / 20)
        assert optimizer.param_groups[0]["lr"] == expected_optimizer.param_groups[0]["lr"]
        expected_optimizer.step()
        for scheduler in script_schedulers:
            scheduler.step()


@pytest.mark.parametrize("has_own_length", [False, True])
def test_warm_up_without_max_rounds_follows_the_round(start_fake_peer, serialize_model, has_own_length):
    """The first site trains from round 1. The second is larger, and starts in round 3."""
    peer = start_fake_peer(serialize_model(torch.nn.Linear(1, 1)), auto_commit=True)
    peer.max_steps, peer.seconds_left, rates = 5, 10**6, []
    for site_length, step_count in ((100, 10), (700, 0)):
        model = torch.nn.Linear(1, 1)
        optimizer = workload.create_optimizer("SGD", model)
        callback = SwarmCallback(model, peer.site_directory, sample_count=1)
        if has_own_length:
            callback.attach_scheduler(lr_scheduler.OneCycleLR(optimizer, 1.0, site_length * 10, div_factor=2))
        else:
            callback.attach_scheduler(lr_scheduler.LambdaLR(optimizer, lambda step: step / 50), 100)
        callback.on_train_begin()
        initial_rate = optimizer.param_groups[0]["lr"]
        for _ in range(step_count):
            callback.on_batch_end()
        rates.append(optimizer.param_groups[0]["lr"])
        assert (rates[-1] > initial_rate) == (step_count > 0)
    assert rates[0] == pytest.approx(rates[1], rel=1e-4)


@pytest.mark.parametrize("added_options", [{}, {"initial_lr": 0.01}])
@pytest.mark.parametrize("checkpoint_step", [5, 6, 12])
def test_added_group_keeps_its_rate_in_a_replay(added_options, checkpoint_step):
    """The group is added at step 5 of 20. A replay follows a restart, or a raised `max_rounds`."""

    def create_schedule():
        return StudySchedule(lr_scheduler.ExponentialLR(create_optimizer(), 0.5), 20)

    def add_group(schedule):
        schedule.optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 0.01} | added_options)

    running, restarted = create_schedule(), create_schedule()
    running.advance(5 / 20)
    add_group(running)
    running.advance(checkpoint_step / 20)
    add_group(restarted)
    restarted.optimizer.load_state_dict(running.optimizer.state_dict())
    for step in (14, 8, 2, 9):
        for schedule in (running, restarted):
            schedule.advance(step / 20)
            assert schedule.optimizer.param_groups[1]["lr"] == 0.01 * 0.5 ** max(0, step - 5)


def test_group_that_is_added_before_the_training_follows_the_whole_schedule():
    restarted = StudySchedule(lr_scheduler.ExponentialLR(create_optimizer(), 0.5), 20)
    restarted.optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 0.01})
    for step in (8, 3):
        restarted.advance(step / 20)
        assert restarted.optimizer.param_groups[1]["lr"] == 0.01 * 0.5**step


def test_checkpoint_before_the_next_step_has_the_position_of_an_added_group():
    running, restarted = (StudySchedule(lr_scheduler.ExponentialLR(create_optimizer(), 0.5), 20) for _ in range(2))
    running.advance(5 / 20)
    for schedule in (running, restarted):
        schedule.optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 0.01})
    restarted.optimizer.load_state_dict(running.optimizer.state_dict())
    restarted.advance(8 / 20)
    assert restarted.optimizer.param_groups[1]["lr"] == 0.01 * 0.5**3


def test_copy_of_an_added_group_gets_its_own_position():
    schedule = StudySchedule(lr_scheduler.ExponentialLR(optimizer := create_optimizer(), 0.5), 20)
    for step in (2, 5):
        schedule.advance(step / 20)
        optimizer.add_param_group(optimizer.param_groups[-1] | {"params": [torch.nn.Parameter(torch.ones(1))], "lr": 1})
    for step in (9, 7):
        schedule.advance(step / 20)
    assert [group["lr"] for group in optimizer.param_groups[1:]] == [0.5**5, 0.5**2]


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(torch.nn.Linear(1, 1)), auto_commit=True, max_rounds=8)
    peer.max_steps, peer.seconds_left = 1, 10**6
    return peer


def start_plateau_trainer(peer, checkpoint=None, has_warm_up=False, metrics=None, monitor="loss"):
    """The site's own loss never improves."""
    model = torch.nn.Linear(1, 1)
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    options = {"evaluate_model": lambda module: metrics or {"loss": 1.0}}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    warm_up = lr_scheduler.ConstantLR(optimizer, 0.25, 3) if has_warm_up else None
    scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
    for target, state in zip((optimizer, scheduler), checkpoint or (), strict=False):
        target.load_state_dict(state)
    if has_warm_up:
        callback.attach_scheduler(warm_up, 8)
    if monitor:
        callback.attach_scheduler(scheduler, monitor=monitor)
    callback.on_train_begin()
    return callback, optimizer, scheduler


def collect_rates(callback, optimizer, scheduler, round_count):
    rates = []
    for _ in range(round_count):
        rates.append(optimizer.param_groups[0]["lr"])
        scheduler.step(100.0)
        callback.on_batch_end()
    return rates


def test_plateau_scheduler_follows_the_weighted_mean_of_the_ledger(peer):
    """The other sites' losses improve the mean in rounds 2 and 4. Round 3 would improve an unweighted one."""
    losses = enumerate([(9.0, 9.0), (9.0, 7.0), (1.0, 8.0), (1.0, 3.0)], start=1)
    peer.scores = {index: [(1, {"loss": small}), (99, {"loss": large})] for index, (small, large) in losses}
    assert collect_rates(*start_plateau_trainer(peer), 5) == [1, 1, 1, 0.5, 0.5]


def test_round_without_the_hardest_site_reduces_no_rate(peer):
    hard_scores = [{"loss": 9.0}, {}, {"loss": 8.0}, {"loss": 7.0}]
    peer.scores = {index: [(1, {"loss": 1 / index}), (1, item)] for index, item in enumerate(hard_scores, start=1)}
    assert collect_rates(*start_plateau_trainer(peer), 5) == [1] * 5


def compute_pooled_scores(losses_by_round):
    def describe_entry(number):
        updates = [
            {"member": name, "sample_count": 1, "base_model_metrics": {"loss": loss}}
            for name, loss in losses_by_round[number - 1].items()
        ]
        return {"round": number, "members": ["a", "b"], "updates": updates, "changes": []}

    return [score.metrics["loss"] for score in ScoreHistory(describe_entry).fetch_scores(len(losses_by_round))]


def test_large_score_of_a_stopped_site_does_not_hide_the_progress_of_the_others():
    values = compute_pooled_scores([{"a": 50_000, "b": 50_000}, *({"a": 20 * 0.99**index} for index in range(12))])
    assert [values[index + 1] / values[index] for index in range(3, 12)] == pytest.approx([0.99] * 9)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trainers of 0.5.0 average only a round's own scores")
def test_trainers_of_0_5_0_and_later_ones_give_a_scheduler_the_same_scores_after_an_absence():
    losses_by_round = [{"a": 1, "b": 9}, {"a": 1}]
    scores_of_0_5_0 = [sum(losses.values()) / len(losses) for losses in losses_by_round]
    assert compute_pooled_scores(losses_by_round) == scores_of_0_5_0


@pytest.mark.parametrize("absent_round_count", [1, 2, 3, 10])
def test_site_that_returns_counts_with_the_change_of_its_score(absent_round_count):
    values = compute_pooled_scores([{"a": 1, "b": 9}, *[{"a": 1}] * absent_round_count, {"a": 1, "b": 7}])
    assert values == pytest.approx([5] * (1 + absent_round_count) + [4])


@pytest.mark.parametrize("seed", range(20))
def test_pooled_score_falls_while_each_sites_score_does_whoever_takes_part(seed):
    generator, entries = random.Random(seed), {}
    losses = {name: generator.uniform(-seed, 20) for name in "abcde"}
    for number in range(1, 40):
        losses = {name: loss - generator.uniform(0.01, 0.2) for name, loss in losses.items()}
        members = ["a", *generator.sample("bcde", 3)]
        updates = [
            {"member": name, "sample_count": generator.choice([5, 5, 50]), "base_model_metrics": {"loss": losses[name]}}
            for name in members[: generator.randint(1, 4)]
        ]
        entries[number] = {"round": number, "members": members, "updates": updates, "changes": []}
    entries[40] = entries[39] | {"round": 40, "updates": [], "changes": [{"type": "revert", "round": 20}]}
    history = ScoreHistory(entries.__getitem__)
    scores = history.fetch_scores(39)
    values = [score.metrics["loss"] for score in scores]
    assert len(values) == 39 and values == sorted(set(values), reverse=True)
    assert history.fetch_scores(40) == scores[:20]


@pytest.mark.parametrize("max_rounds", [8, None])
@pytest.mark.parametrize("uses_checkpoint", [False, True])
def test_restart_keeps_a_plateau_reduction_beside_an_attached_warm_up(peer, max_rounds, uses_checkpoint):
    peer.max_rounds = max_rounds
    callback, optimizer, scheduler = start_plateau_trainer(peer, has_warm_up=True)
    assert collect_rates(callback, optimizer, scheduler, 3) == [0.25, 0.25, 0.125]
    checkpoint = [optimizer.state_dict(), scheduler.state_dict()] if uses_checkpoint else None
    assert collect_rates(callback, optimizer, scheduler, 2) == [0.25, 0.125]
    assert collect_rates(*start_plateau_trainer(peer, checkpoint, has_warm_up=True), 2) == [0.0625, 0.03125]


def test_revert_undoes_the_reductions_of_its_rounds(peer):
    trainer = start_plateau_trainer(peer)
    assert collect_rates(*trainer, 4) == [1, 1, 0.5, 0.25]
    peer.changes[5] = [{"type": "revert", "round": 2}]
    peer.models.append(peer.models[2])
    assert collect_rates(*trainer, 3) == [0.125, 0.5, 0.25]
    assert collect_rates(*start_plateau_trainer(peer), 1) == [0.125]


def test_plateau_scheduler_that_cannot_follow_the_ledger_is_refused(peer):
    with pytest.raises(SwarmLedgerError, match="attach it too"):
        start_plateau_trainer(peer, has_warm_up=True, monitor=None)
    with pytest.raises(SwarmLedgerError, match="an evaluate_model that returns 'auc'"):
        start_plateau_trainer(peer, monitor="auc")
    assert collect_rates(*start_plateau_trainer(peer, metrics={"loss": torch.nan}), 3) == [1, 1, 1]


class CycleScheduler(lr_scheduler.LRScheduler):
    """Counts in its own attribute, and with `sets_last_epoch` also as PyTorch does."""

    def __init__(self, optimizer, sets_last_epoch):
        self.call_count, self.sets_last_epoch = 0, sets_last_epoch
        super().__init__(optimizer)

    def step(self):
        self.optimizer.param_groups[0]["lr"] = 0.5**self.call_count
        self.call_count += 1
        self.last_epoch += self.sets_last_epoch


@pytest.mark.parametrize("sets_last_epoch", [False, True])
@pytest.mark.parametrize("is_chained", [False, True])
def test_scheduler_with_its_own_counter_is_replayed_from_its_start(sets_last_epoch, is_chained):
    def create_scheduler():
        scheduler = CycleScheduler(create_optimizer(), sets_last_epoch)
        return lr_scheduler.ChainedScheduler([scheduler]) if is_chained else scheduler

    running, scheduler = StudySchedule(running_scheduler := create_scheduler(), 20), create_scheduler()
    running.advance(8 / 20)
    scheduler.load_state_dict(running_scheduler.state_dict())
    for schedule in (running, StudySchedule(scheduler, 20)):
        for step in (9, 4):
            schedule.advance(step / 20)
            assert schedule.optimizer.param_groups[0]["lr"] == 0.5**step


def test_counter_with_an_unknown_initial_value_is_refused():
    (scheduler := CycleScheduler(create_optimizer(), True)).step()
    with pytest.raises(SwarmLedgerError, match="counts in its attribute 'call_count'"):
        StudySchedule(scheduler, 20).advance(0.5)


@pytest.mark.parametrize("order", [(0,), (1,), (0, 1), (1, 0)])
@pytest.mark.parametrize("name", ["ExponentialLR", "CosineAnnealingLR", "SequentialLR"])
def test_checkpoint_that_is_loaded_after_the_start_does_not_shift_the_schedule(name, order):
    schedulers = [workload.create_scheduler(name, create_optimizer(), 20) for _ in range(2)]
    running, restarted = (StudySchedule(scheduler, 20) for scheduler in schedulers)
    running.advance(3 / 20)
    states = copy.deepcopy([running.optimizer.state_dict(), schedulers[0].state_dict()])
    for schedule in (running, restarted):
        schedule.advance(9 / 20)
    for index in order:
        (restarted.optimizer, schedulers[1])[index].load_state_dict(states[index])
    for step in (10, 11):
        assert restarted.optimizer.param_groups[0]["lr"] == running.optimizer.param_groups[0]["lr"]
        for schedule in (running, restarted):
            schedule.advance(step / 20)


@pytest.mark.parametrize("has_initial_values", [False, True])
def test_later_phase_with_warm_restarts_is_replayed_from_its_start(has_initial_values):
    """Without initial values, the scheduler was stepped before it was attached, as in a checkpoint of 0.3.0."""

    def create_scheduler():
        optimizer = create_optimizer()
        phases = [lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 11)]
        return lr_scheduler.SequentialLR(optimizer, phases, [3])

    expected_scheduler, scheduler = create_scheduler(), create_scheduler()
    expected_scheduler.optimizer.step()
    for _ in range(8):
        expected_scheduler.step()
    if not has_initial_values:
        scheduler.load_state_dict(expected_scheduler.state_dict())
    schedule = StudySchedule(scheduler, 20)
    for step in (12, 8):
        schedule.advance(step / 20)
    assert scheduler.get_last_lr() == expected_scheduler.get_last_lr()


@pytest.mark.parametrize("extends_scheduler", [False, True])
def test_replay_passes_a_warm_up_that_ended_before_a_group_was_added(extends_scheduler):
    optimizer = create_optimizer()
    phases = [lr_scheduler.LambdaLR(optimizer, lambda step: 1), lr_scheduler.CosineAnnealingLR(optimizer, 17)]
    schedule = StudySchedule(scheduler := lr_scheduler.SequentialLR(optimizer, phases, [3]), 20)
    schedule.advance(6 / 20)
    optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 0.01})
    if extends_scheduler:
        phases[1].base_lrs.append(0.01)
    schedule.advance(9 / 20)
    expected_rates = scheduler.get_last_lr()
    for step in (2, 9):
        schedule.advance(step / 20)
    assert [group["lr"] for group in optimizer.param_groups] == expected_rates
    assert expected_rates[1] < 0.01


@pytest.mark.parametrize("is_attached_first", [False, True])
@pytest.mark.parametrize("has_remedy", [False, True])
def test_added_group_of_an_earlier_release_does_not_decay_twice(is_attached_first, has_remedy):
    scheduler = lr_scheduler.ExponentialLR(optimizer := create_optimizer(), 0.5)
    schedule = StudySchedule(scheduler, 20) if is_attached_first else None
    optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 0.01})
    checkpoint = optimizer.state_dict()
    for group in checkpoint["param_groups"]:
        group["lr"] *= 0.5**3
    checkpoint["param_groups"][1].update({"lr": 0.01, "initial_lr": 0.01} if has_remedy else {})
    optimizer.load_state_dict(checkpoint)
    refusal = pytest.raises(SwarmLedgerError, match=r"group 1 has a loaded learning rate of 0\.00125 without")
    with contextlib.nullcontext() if has_remedy else refusal:
        (schedule or StudySchedule(scheduler, 20)).advance(8 / 20)
        assert optimizer.param_groups[1]["lr"] == 0.01 * 0.5**8


@pytest.mark.parametrize("has_warm_up", [False, True])
def test_new_score_keeps_a_rate_that_the_script_has_set(peer, has_warm_up):
    callback, optimizer, scheduler = start_plateau_trainer(peer, has_warm_up=has_warm_up)
    collect_rates(callback, optimizer, scheduler, 4)
    optimizer.param_groups[0]["lr"] = 64.0
    assert collect_rates(callback, optimizer, scheduler, 3) == [64, 32, 16]


def test_replay_of_a_plateau_scheduler_keeps_a_rate_that_the_script_has_set(peer):
    callback, optimizer, scheduler = start_plateau_trainer(peer)
    collect_rates(callback, optimizer, scheduler, 2)
    optimizer.param_groups[0]["lr"] = 64.0
    checkpoint = copy.deepcopy([optimizer.state_dict(), scheduler.state_dict()])
    peer.max_rounds = 10
    assert collect_rates(callback, optimizer, scheduler, 3) == [64, 32, 16]
    assert collect_rates(*start_plateau_trainer(peer, checkpoint), 2) == [8, 4]


class WrappingScheduler(lr_scheduler.LRScheduler):
    """Keeps the rate for two steps, and then passes each step to `inner`."""

    def __init__(self, inner):
        self.inner = inner
        super().__init__(inner.optimizer)

    def step(self):
        if self.last_epoch < 2:
            self.last_epoch += 1
        else:
            self.inner.step()


@pytest.mark.parametrize("earlier_step_count", [0, 7])
def test_wrapped_scheduler_is_replayed_from_its_start(earlier_step_count):
    optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr=1.0)
    scheduler = WrappingScheduler(lr_scheduler.LambdaLR(optimizer, lambda step: 0.5**step))
    optimizer.step()
    for _ in range(earlier_step_count):
        scheduler.step()
    schedule = StudySchedule(scheduler, 20)
    for step in (9, 4, 6):
        schedule.advance(step / 20)
        assert optimizer.param_groups[0]["lr"] == 0.5 ** (step - 2)


@pytest.mark.parametrize("uses_trainer", [False, True])
@pytest.mark.parametrize("warm_up_options", [{}, {"initial_lr": 1.0}])
def test_checkpoint_keeps_reductions_that_the_ledger_lacks(uses_trainer, warm_up_options, caplog):
    """As after an upgrade from 0.3.0, whose scheduler followed the site's own validation."""
    optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr=1.0)
    checkpoint = copy.deepcopy(optimizer.state_dict())
    checkpoint["param_groups"][0] |= {"lr": 0.125} | warm_up_options
    scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
    if uses_trainer:
        restore_configuration = save_configuration(scheduler)
        optimizer.load_state_dict(checkpoint)
        restore_configuration()
    schedule = StudySchedule(scheduler, None, ["loss"])
    if not uses_trainer:
        optimizer.load_state_dict(checkpoint)
    schedule.advance(0.5)
    assert optimizer.param_groups[0]["lr"] == 0.125 and "checkpoint's learning rate of 0.125" in caplog.text
    schedule.set_scores([(0.6, {"loss": 1.0}), (0.7, {"loss": 1.0})])
    for progress in (0.7, None):
        schedule.advance(progress)
        assert optimizer.param_groups[0]["lr"] == 0.0625


def test_revert_undoes_reductions_that_precede_a_rate_of_the_script(peer):
    callback, optimizer, scheduler = start_plateau_trainer(peer)
    collect_rates(callback, optimizer, scheduler, 4)
    optimizer.param_groups[0]["lr"] *= 0.75
    peer.changes[5] = [{"type": "revert", "round": 2}]
    peer.models.append(peer.models[2])
    assert collect_rates(callback, optimizer, scheduler, 3) == [0.09375, 0.5, 0.25]


def test_replay_repeats_the_first_step_of_a_wrapped_scheduler():
    optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr=1.0)
    schedule = StudySchedule(WrappingScheduler(lr_scheduler.LinearLR(optimizer, 0.25, total_iters=3)), 20)
    for step, expected_rate in ((0, 0.25), (9, 1), (3, 0.5)):
        schedule.advance(step / 20)
        assert optimizer.param_groups[0]["lr"] == pytest.approx(expected_rate)


def create_unscheduled_checkpoint(optimizer, scheduler, change_optimizer):
    """Return the states after 8 steps without a `StudySchedule`, as 0.3.0 wrote them."""
    optimizer.step()
    for step in range(8):
        if step == 5:
            change_optimizer(optimizer)
        scheduler.step()
    return copy.deepcopy([optimizer.state_dict(), scheduler.state_dict()])


def create_exponential_scheduler(gamma):
    optimizer = torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), lr=1.0)
    return optimizer, lr_scheduler.ExponentialLR(optimizer, gamma)


@pytest.mark.parametrize("load_time", ["before_attach", "after_attach", "after_begin"])
def test_added_group_of_an_earlier_release_continues_from_the_position_of_its_scheduler(load_time):
    def add_group(optimizer):
        optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 0.25})

    def load_checkpoint(current_time):
        if current_time == load_time:
            optimizer.load_state_dict(checkpoint[0])
            scheduler.load_state_dict(checkpoint[1])

    checkpoint = create_unscheduled_checkpoint(*create_exponential_scheduler(0.5), add_group)
    optimizer, scheduler = create_exponential_scheduler(0.5)
    add_group(optimizer)
    load_checkpoint("before_attach")
    schedule = StudySchedule(scheduler, 20)
    load_checkpoint("after_attach")
    schedule.advance(9 / 20)
    load_checkpoint("after_begin")
    for step in (10, 8):
        schedule.advance(step / 20)
        assert scheduler.get_last_lr() == [0.5**step, 0.25 * 0.5 ** (step - 5)]


@pytest.mark.parametrize("uses_trainer", [False, True])
@pytest.mark.parametrize(("gamma", "factor"), [(0.5, 0.125), (2, 0.125), (2, 1)])
def test_checkpoint_keeps_reductions_beside_a_step_scheduler(uses_trainer, gamma, factor):
    """With a `gamma` of 2, the checkpoint's rate is below the current one even without a reduction."""

    def reduce_rate(optimizer):
        optimizer.param_groups[0]["lr"] *= factor

    def create_schedule():
        schedule = StudySchedule(scheduler, 20)
        schedule.add_scheduler(plateau_scheduler, None, ["loss"])
        return schedule

    checkpoint = create_unscheduled_checkpoint(*create_exponential_scheduler(gamma), reduce_rate)
    optimizer, scheduler = create_exponential_scheduler(gamma)
    plateau_scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
    resets = [save_configuration(item) for item in (scheduler, plateau_scheduler) if uses_trainer]
    schedule = None if uses_trainer else create_schedule()
    optimizer.load_state_dict(checkpoint[0])
    scheduler.load_state_dict(checkpoint[1])
    for restore_configuration in resets:
        restore_configuration()
    schedule = schedule or create_schedule()
    schedule.advance(10 / 20)
    assert scheduler.get_last_lr() == [factor * gamma**10]
    schedule.set_scores([(11 / 20, {"loss": 1.0}), (12 / 20, {"loss": 1.0})])
    for step in (14, 13):
        schedule.advance(step / 20)
        assert scheduler.get_last_lr() == [0.5 * factor * gamma**step]


def test_loaded_reduction_of_one_group_does_not_change_the_replay_of_the_next():
    optimizer = torch.optim.SGD([{"params": [value]} for value in torch.nn.Linear(1, 1).parameters()], lr=1.0)
    scheduler = lr_scheduler.ExponentialLR(optimizer, 0.5)
    create_unscheduled_checkpoint(optimizer, scheduler, lambda optimizer: optimizer.param_groups[0].update(lr=0.5**6))
    schedule = StudySchedule(scheduler, 20)
    schedule.add_scheduler(lr_scheduler.ReduceLROnPlateau(optimizer), None, ["loss"])
    for step in (10, 9):
        schedule.advance(step / 20)
        assert scheduler.get_last_lr() == [0.5 ** (step + 1), 0.5**step]


@pytest.mark.parametrize("is_attached_later", [False, True])
def test_unattached_warm_up_is_refused_at_its_first_step(peer, is_attached_later):
    optimizer = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters(), lr=1.0)
    warm_up = lr_scheduler.LinearLR(optimizer, 0.25)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1)
    callback.attach_scheduler(lr_scheduler.CosineAnnealingLR(optimizer, 40))
    callback.on_train_begin()
    optimizer.step()
    if is_attached_later:
        callback.attach_scheduler(warm_up, 40)
        warm_up.step()
        assert optimizer.param_groups[0]["lr"] == 0.25
    else:
        with pytest.raises(SwarmLedgerError, match="LinearLR shares its optimizer"):
            warm_up.step()


def test_attribute_of_another_scheduler_is_not_taken_for_its_length():
    scheduler = lr_scheduler.LambdaLR(create_optimizer(), lambda step: 1)
    scheduler.total_steps = scheduler.T_max = 40
    with pytest.raises(SwarmLedgerError, match="pass total_steps"):
        StudySchedule(scheduler, None)


@pytest.mark.parametrize(("is_set_by_hook", "expected_rate"), [(False, 1), (True, 64)])
def test_revert_discards_the_rate_of_its_first_undone_round(peer, is_set_by_hook, expected_rate):
    def set_rate(module, round_number):
        if round_number == 2:
            optimizer.param_groups[0]["lr"] = 64.0

    optimizer = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters(), lr=1.0)
    options = {"evaluate_model": lambda module: {"loss": 1}, "on_merged_model": set_rate if is_set_by_hook else None}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.attach_scheduler(scheduler := lr_scheduler.ReduceLROnPlateau(optimizer), monitor="loss")
    callback.on_train_begin()
    collect_rates(callback, optimizer, scheduler, 2)
    set_rate(model, 2)
    collect_rates(callback, optimizer, scheduler, 1)
    peer.changes[4] = [{"type": "revert", "round": 2}]
    peer.models.append(peer.models[2])
    assert collect_rates(callback, optimizer, scheduler, 2) == [64, expected_rate]


@pytest.mark.parametrize("step_count", [0, 1, 3])
def test_unattached_warm_up_constructed_after_the_start_is_refused(peer, step_count):
    optimizer = torch.optim.SGD((model := torch.nn.Linear(1, 1)).parameters(), lr=1.0)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1)
    callback.attach_scheduler(scheduler := lr_scheduler.CosineAnnealingLR(optimizer, 40))
    callback.on_train_begin()
    collect_rates(callback, optimizer, scheduler, step_count)
    warm_up = lr_scheduler.LinearLR(optimizer, 0.25)
    with pytest.raises(SwarmLedgerError, match="LinearLR shares its optimizer"):
        collect_rates(callback, optimizer, warm_up, 3 if step_count else 2)


@pytest.mark.parametrize("load_time", ["before_attach", "after_attach", "after_begin"])
@pytest.mark.parametrize("round_count", [0, 1])
def test_checkpoint_from_inside_the_open_round_keeps_its_reductions(peer, load_time, round_count):
    """The checkpoint is from step 8, in the round of the steps 5 to 10. In an earlier round, its rates do not apply."""

    def add_group(optimizer):
        optimizer.add_param_group({"params": [torch.nn.Parameter(torch.ones(1))], "lr": 0.25})

    def change_optimizer(optimizer):
        optimizer.param_groups[0]["lr"] *= 0.125
        add_group(optimizer)

    def load_checkpoint(current_time):
        if current_time == load_time:
            optimizer.load_state_dict(checkpoint[0])
            scheduler.load_state_dict(checkpoint[1])

    checkpoint = create_unscheduled_checkpoint(*create_exponential_scheduler(0.5), change_optimizer)
    optimizer, scheduler = create_exponential_scheduler(0.5)
    add_group(optimizer)
    plateau_scheduler = lr_scheduler.ReduceLROnPlateau(optimizer)
    peer.models *= round_count + 1
    peer.max_rounds, peer.max_steps = 4, 5
    callback = SwarmCallback(
        torch.nn.Linear(1, 1), peer.site_directory, sample_count=1, evaluate_model=lambda module: {"loss": 1.0}
    )
    load_checkpoint("before_attach")
    callback.attach_scheduler(scheduler, 20)
    callback.attach_scheduler(plateau_scheduler, monitor="loss")
    load_checkpoint("after_attach")
    callback.on_train_begin()
    load_checkpoint("after_begin")
    expected_exponents = [11, 11, 11, 11, 12] if round_count else [0, 1, 2, 3, 4]
    assert collect_rates(callback, optimizer, scheduler, 5) == [0.5**exponent for exponent in expected_exponents]
    if round_count:
        assert scheduler.get_last_lr() == [0.5**13, 0.25 * 0.5**5]


def test_late_phase_of_swalr_is_refused_with_an_alternative_that_follows_the_study(peer):
    def create_phases():
        optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
        optimizer.step()
        return optimizer, [lr_scheduler.CosineAnnealingLR(optimizer, 20), swa_utils.SWALR(optimizer, 0.05, 5)]

    model = torch.nn.Linear(1, 1)
    _, phases = create_phases()
    callback = SwarmCallback(model, peer.site_directory, sample_count=1)
    callback.attach_scheduler(phases[0])
    callback.on_train_begin()
    with pytest.raises(SwarmLedgerError, match="attach one SequentialLR"):
        phases[1].step()
    expected_scheduler, scheduler = (lr_scheduler.SequentialLR(*create_phases(), [10]) for _ in range(2))
    expected_rates = []
    for _ in range(20):
        expected_rates.append(expected_scheduler.get_last_lr())
        expected_scheduler.step()
    schedule = StudySchedule(scheduler, 20)
    for step in (13, 19, 12, 3):
        schedule.advance(step / 20)
        assert scheduler.get_last_lr() == expected_rates[step]
    assert expected_rates[19] == pytest.approx([0.05])


@pytest.mark.parametrize("is_restarted", [False, True])
def test_uncounted_rounds_do_not_move_earlier_scores_into_the_warm_up(peer, monkeypatch, is_restarted):
    """The warm-up sets absolute rates until round 3, and the score of round 4 halves the rate."""

    class WarmUp(lr_scheduler.LRScheduler):
        def get_lr(self):
            return [(self.last_epoch + 1) / 4 if self.last_epoch < 4 else self.optimizer.param_groups[0]["lr"]]

    def start_trainer():
        model = torch.nn.Linear(1, 1)
        optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
        callback = SwarmCallback(model, peer.site_directory, sample_count=1, evaluate_model=lambda _: {"loss": 1.0})
        callback.attach_scheduler(WarmUp(optimizer), 8)
        scheduler = lr_scheduler.ReduceLROnPlateau(optimizer, factor=0.5, patience=0)
        callback.attach_scheduler(scheduler, monitor="loss")
        callback.on_train_begin()
        return callback, optimizer, scheduler

    get_status, describe_entry = peer.get_status, peer.describe_entry

    def get_format_6_status():
        count = min(2, max(0, len(peer.models) - 5))
        return get_status() | {"max_rounds": 8 + count, "uncounted_round_count": count}

    monkeypatch.setattr(peer, "get_status", get_format_6_status)
    monkeypatch.setattr(
        peer, "describe_entry", lambda number: describe_entry(number) | ({"updates": []} if number in (5, 6) else {})
    )
    peer.max_rounds = 10
    peer.scores = {index: [(1, {"loss": loss})] for index, loss in {1: 9, 2: 8, 3: 7, 4: 7, 7: 6}.items()}
    rates = collect_rates(*(trainer := start_trainer()), 6)
    if is_restarted:
        trainer[0].close()
        trainer = start_trainer()
    assert rates + collect_rates(*trainer, 2) == [0.25, 0.5, 0.75, 1, 0.5, 0.5, 0.5, 0.5]
