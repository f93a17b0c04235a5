"""Learning-rate schedules by the study's progress, and FedProx."""

import pickle

import pytest

torch = pytest.importorskip("torch")

from torch.optim import lr_scheduler  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback  # noqa: E402
from swarmledger.torch.schedule import StudySchedule  # noqa: E402
from tests.differential import workload  # noqa: E402

SCHEDULERS = {
    "one_cycle": lambda optimizer: lr_scheduler.OneCycleLR(optimizer, 1.0, total_steps=20),
    "cosine": lambda optimizer: lr_scheduler.CosineAnnealingLR(optimizer, T_max=20),
}


def create_model():
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.ones_(model.weight)
    return model


def list_reference_rates(name):
    optimizer, rates = torch.optim.SGD(create_model().parameters(), lr=1.0), []
    scheduler = SCHEDULERS[name](optimizer)
    for _ in range(20):
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.step()
        scheduler.step()
    return rates


def list_study_rates(name, peer, step_count, total_steps=None):
    model, rates = create_model(), []
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    scheduler = SCHEDULERS[name](optimizer)
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, sync_frequency=step_count)
    callback.attach_scheduler(scheduler, total_steps)
    callback.on_train_begin()
    while not callback.should_stop and len(rates) < 64:
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.step()
        scheduler.step()
        callback.on_batch_end()
    pickle.dumps(scheduler.state_dict())
    callback.on_train_end()
    pickle.dumps(scheduler)
    return rates


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(create_model()), auto_commit=True, max_rounds=4)
    peer.seconds_left = 10**6
    return peer


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", SCHEDULERS)
@pytest.mark.parametrize(("step_count", "first_round_index"), [(2, 0), (16, 0), (4, 2)])
def test_schedule_spans_the_study_at_any_pace(peer, name, step_count, first_round_index):
    for _ in range(first_round_index):
        peer.commit()
    reference, total_steps = list_reference_rates(name), 4 * step_count
    expected = [reference[20 * step // total_steps] for step in range(first_round_index * step_count, total_steps)]
    assert list_study_rates(name, peer, step_count) == pytest.approx(expected)


def test_study_without_an_end_holds_the_rate_after_the_warm_up(peer, caplog):
    peer.max_rounds = None
    rates = list_study_rates("one_cycle", peer, step_count=10, total_steps=20)
    assert rates[0] < 0.2 and rates == sorted(rates) and rates[6:] == [1.0] * 58
    assert caplog.text.count("the learning rate stays at 1") == 1


def test_own_length_spans_1000_steps_of_a_study_without_an_end():
    optimizer = torch.optim.SGD(create_model().parameters(), lr=1.0)
    schedule, rates = StudySchedule(SCHEDULERS["one_cycle"](optimizer), None), []
    for step_count in range(0, 2000, 50):
        schedule.advance(None, step_count)
        rates.append(optimizer.param_groups[0]["lr"])
    assert rates == pytest.approx(list_reference_rates("one_cycle")[:6] + [1.0] * 34)


@pytest.mark.parametrize("name", sorted(set(workload.SCHEDULER_NAMES) - {"ReduceLROnPlateau"}))
@pytest.mark.parametrize("earlier_progress", [[0.9], [None] * 12])
def test_rate_depends_only_on_the_current_progress(name, earlier_progress):
    """`study set max_rounds` moves the progress backward, or gives the study its first end."""

    def list_rates(progress_values):
        optimizer = workload.create_optimizer("SGD", create_model())
        schedule = StudySchedule(workload.create_scheduler(name, optimizer, 20), 20)
        rates = []
        for step_count, progress in enumerate(progress_values):
            schedule.advance(progress, step_count)
            rates.append((optimizer.param_groups[0]["lr"], optimizer.param_groups[0]["momentum"]))
        return rates[-20:]

    progress_values = [step / 20 for step in range(20)]
    assert list_rates(earlier_progress + progress_values) == list_rates(progress_values)


def test_pickle_of_an_attached_scheduler_steps_again():
    scheduler = lr_scheduler.StepLR(torch.optim.SGD(create_model().parameters(), lr=1.0), 1)
    StudySchedule(scheduler, 10)
    restored_scheduler = pickle.loads(pickle.dumps(scheduler))
    assert type(restored_scheduler) is lr_scheduler.StepLR
    assert restored_scheduler.state_dict() == scheduler.state_dict()


def test_scheduler_without_a_length_is_refused():
    model = create_model()
    optimizer, callback = torch.optim.SGD(model.parameters()), SwarmCallback(model, sample_count=1)
    with pytest.raises(SwarmLedgerError, match="pass total_steps"):
        callback.attach_scheduler(lr_scheduler.StepLR(optimizer, 3))
    with pytest.raises(SwarmLedgerError, match="the limit is 10,000,000"):
        callback.attach_scheduler(lr_scheduler.StepLR(optimizer, 3), 10**9)
    with pytest.raises(SwarmLedgerError, match="pass monitor"):
        callback.attach_scheduler(lr_scheduler.ReduceLROnPlateau(optimizer), 10)
    with pytest.raises(SwarmLedgerError, match="step it yourself"):
        callback.attach_scheduler(type("CustomScheduler", (), {"optimizer": optimizer})(), 10)


@pytest.mark.parametrize("style", ["plain", "closure", "closure_keyword", "scaler", "fused_scaler"])
def test_proximal_term_equals_the_gradient_of_the_penalty(peer, style):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, fused=style == "fused_scaler")
    scaler = torch.amp.GradScaler("cpu", init_scale=1024, enabled="scaler" in style)

    def compute_gradients():
        optimizer.zero_grad()
        scaler.scale(model.weight.sum()).backward()

    options = {"sync_frequency": 3, "optimizer": optimizer, "proximal_mu": 2.0}
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()
    while not callback.should_stop:
        if style == "closure":
            optimizer.step(compute_gradients)
        elif style == "closure_keyword":
            optimizer.step(closure=compute_gradients)
        else:
            compute_gradients()
            scaler.step(optimizer)
            scaler.update()
        callback.on_batch_end()
    # In each round, the gradients of w + (w - anchor)^2 are 1, 0.8 and 0.64.
    assert model.weight.item() == pytest.approx(1 - 4 * 0.244, abs=1e-5)
