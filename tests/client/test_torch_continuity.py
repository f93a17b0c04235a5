"""The training continues from each merged model, whatever else holds the weights or the optimizer's state."""

import gc

import pytest

torch = pytest.importorskip("torch")

import safetensors.torch  # noqa: E402
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper  # noqa: E402
from torch.nn.utils import prune  # noqa: E402

from swarmledger.errors import SwarmLedgerError  # noqa: E402
from swarmledger.torch import SwarmCallback  # noqa: E402
from swarmledger.torch.optimization import reset_optimizer_state  # noqa: E402
from tests.differential import workload  # noqa: E402

STEPS_PER_ROUND = 6


def create_model(value=100.0):
    model = torch.nn.Linear(4, 1, bias=False)
    torch.nn.init.constant_(model.weight, value)
    return model


@pytest.fixture
def peer(start_fake_peer, serialize_model):
    """Each merge adds 50 to the site's update, as other sites' updates would."""
    peer = start_fake_peer(serialize_model(create_model()), auto_commit=True, max_rounds=3)
    peer.max_steps, peer.seconds_left = STEPS_PER_ROUND, 10**6
    commit_update = peer.commit

    def commit_merge():
        weight = safetensors.torch.load(peer.updates[len(peer.models)])["weight"]
        peer.updates[len(peer.models)] = safetensors.torch.save({"weight": weight + 50})
        commit_update()

    peer.commit = commit_merge
    return peer


def take_step(model, optimizer):
    optimizer.zero_grad()
    (-model.weight.sum()).backward()
    optimizer.step()


def train_study(peer, model, run_step, **options):
    callback = SwarmCallback(model, peer.site_directory, sample_count=1, **options)
    callback.on_train_begin()
    while not callback.should_stop:
        run_step()
        callback.on_batch_end()
    callback.on_train_end()


class MasterWeights(torch.optim.Optimizer):
    """Keeps its copy in an attribute, from construction on."""

    def __init__(self, params):
        super().__init__(params, {})
        self.masters = [[parameter.detach().double() for parameter in group["params"]] for group in self.param_groups]

    def step(self):
        (parameter,), (master,) = self.param_groups[0]["params"], self.masters[0]
        parameter.data.copy_(master.sub_(parameter.grad))


@pytest.mark.parametrize("passes_optimizer", [True, False])
@pytest.mark.parametrize("create_optimizer", [MasterWeights, lambda parameters: workload.Lookahead(parameters, lr=2.0)])
def test_copy_of_the_weights_in_an_optimizer_follows_each_merge(peer, create_optimizer, passes_optimizer):
    model = create_model(7.0)
    optimizer = create_optimizer(model.parameters())
    train_study(peer, model, lambda: take_step(model, optimizer), optimizer=optimizer if passes_optimizer else None)
    assert model.weight.tolist() == [[100 + 3 * (STEPS_PER_ROUND + 50)] * 4]


@pytest.mark.parametrize(("initial_value", "expected_update_count"), [(7.0, 0), (100.0, 1)])
def test_master_weights_outside_an_optimizer_raise_before_their_update(peer, initial_value, expected_update_count):
    model = create_model(initial_value)
    master = model.weight.detach().clone()
    with pytest.raises(SwarmLedgerError, match="does not continue from the study's model"):
        train_study(peer, model, lambda: model.weight.data.copy_(master.add_(1)))
    assert len(peer.updates) == expected_update_count


@pytest.mark.parametrize("restores_before_step", [True, False])
def test_stale_backup_raises_before_its_update(peer, restores_before_step):
    model = create_model()
    optimizer = torch.optim.SGD(model.parameters(), lr=1.0)
    backup = model.weight.detach().clone()

    def run_step():
        if restores_before_step:
            model.weight.data.copy_(backup)
        take_step(model, optimizer)
        model.weight.data.copy_(backup.add_(1))

    expected_error = "outside a training step" if restores_before_step else "does not continue from the study's model"
    with pytest.raises(SwarmLedgerError, match=expected_error):
        train_study(peer, model, run_step)
    assert list(peer.updates) == [1]


def test_master_weights_that_on_merged_model_refreshes_are_accepted(peer):
    model = create_model()
    master = model.weight.detach().clone()
    refresh_master = {"on_merged_model": lambda module, round_number: master.copy_(module.weight.detach())}
    train_study(peer, model, lambda: model.weight.data.copy_(master.add_(1)), **refresh_master)
    assert model.weight.tolist() == [[100 + 3 * (STEPS_PER_ROUND + 50)] * 4]


def test_optimizer_that_reaches_the_local_optimum_in_one_step_is_accepted(peer):
    model = create_model()
    optimizer = torch.optim.LBFGS(model.parameters(), line_search_fn="strong_wolfe")

    def compute_loss():
        optimizer.zero_grad()
        loss = (model.weight - 3).square().sum()
        loss.backward()
        return loss

    train_study(peer, model, lambda: optimizer.step(compute_loss))
    assert model.weight[0].tolist() == pytest.approx([53] * 4)


def test_optimizer_with_separate_evaluation_weights_is_refused_without_being_passed(peer):
    model = create_model()
    optimizer = type("ScheduleFree", (torch.optim.SGD,), {"eval": lambda self: None})(model.parameters())
    with pytest.raises(SwarmLedgerError, match="ScheduleFree keeps different weights"):
        train_study(peer, model, lambda: pytest.fail(f"{optimizer} has taken a step"))


def test_renamed_tensor_is_named_in_the_error(peer):
    model = create_model()
    steps = []
    with pytest.raises(SwarmLedgerError, match="'weight' has left the module's state_dict"):
        train_study(peer, model, lambda: steps.append(prune.l1_unstructured(model, "weight", 0.1)))
    assert (len(steps), peer.updates) == (1, {})


def test_module_that_does_not_load_its_own_names_is_refused(start_fake_peer, serialize_model):
    model = torch.nn.Sequential(create_model())
    model._register_state_dict_hook(lambda module, state, *arguments: state.update(other=state.pop("0.weight")))
    with pytest.raises(SwarmLedgerError, match="load_state_dict ignores that name"):
        train_study(start_fake_peer(serialize_model(model)), model, None)


def test_checkpoint_wrapper_keeps_the_proximal_term_and_frozen_statistics(start_fake_peer, serialize_model):
    model = torch.nn.Sequential(torch.nn.BatchNorm1d(4).requires_grad_(False), create_model(0.0))
    normalization, head = model
    peer = start_fake_peer(serialize_model(model, "0.*"), auto_commit=True, max_rounds=1)
    model[0], model[1] = checkpoint_wrapper(normalization), checkpoint_wrapper(head)
    optimizer = torch.optim.SGD(head.parameters(), lr=1.0)

    def run_step():
        model.train()(torch.rand(8, 4))
        assert not normalization.running_mean.any()
        take_step(head, optimizer)

    train_study(peer, model, run_step, optimizer=optimizer, proximal_mu=0.5, local_tensors="0.*", sync_frequency=3)
    assert head.weight.tolist() == [[1.75] * 4]


class Wrapper(torch.optim.Optimizer):
    """Has a state of its own, as `ZeroRedundancyOptimizer` does."""

    def __init__(self, optimizer):
        super().__init__(optimizer.param_groups, {})
        self.optim = optimizer


@pytest.mark.parametrize("name", workload.OPTIMIZER_NAMES)
def test_reset_optimizer_steps_as_a_new_one(name):
    def take_steps(network, optimizer):
        def compute_loss():
            optimizer.zero_grad()
            loss = network.eval()(torch.arange(8), torch.ones(8))
            loss.backward()
            return loss

        for _ in range(3):
            optimizer.step(compute_loss)
        return workload.copy_weights(network)

    network = workload.Network(is_sparse=name == "SparseAdam")
    optimizer = workload.create_optimizer(name, network)
    expected_weights = take_steps(network, optimizer)
    network.load_state_dict(workload.Network().state_dict())
    reset_optimizer_state([Wrapper(optimizer)])
    assert take_steps(network, optimizer) == expected_weights


def test_reset_restores_the_state_in_parameter_groups_and_keeps_their_options():
    class AdaptiveOptimizer(torch.optim.Optimizer):
        """It keeps its step size in the groups, as Prodigy does."""

        def __init__(self, params, learning_rate=1.0, d0=0.25, decay=0.0, scale=1.0):
            super().__init__(params, {"lr": learning_rate, "d": d0, "k": 0, "decay": decay, "layer_scale": scale})

    groups = [{"params": [torch.zeros(1)], "decay": 0.5, "layer_scale": scale} for scale in (2.0, 3.0)]
    optimizer = AdaptiveOptimizer(groups)
    for group in optimizer.param_groups:
        group.update(lr=0.125, d=1e4, k=90)
    reset_optimizer_state([optimizer])
    values = [[group[key] for key in optimizer.defaults] for group in optimizer.param_groups]
    assert values == [[0.125, 0.25, 0, 0.5, 2.0], [0.125, 0.25, 0, 0.5, 3.0]]


def test_state_that_the_constructor_creates_exists_after_a_reset():
    optimizer = torch.optim.Adagrad(create_model().parameters(), initial_accumulator_value=2.0)
    (state,) = optimizer.state.values()
    state["sum"] += 5
    reset_optimizer_state([optimizer])
    assert [state["sum"].tolist() for state in optimizer.state.values()] == [[[2.0] * 4]]


@pytest.mark.parametrize("reverting_round", [2, 3])
def test_on_revert_precedes_on_merged_model(peer, caplog, reverting_round):
    peer.changes = {reverting_round: [{"type": "revert"}]}
    calls = []
    hooks = {
        "on_merged_model": lambda module, round_number: calls.append(("merged", round_number)),
        "on_revert": lambda module, round_number: calls.append(("reverted", round_number)),
    }
    train_study(peer, create_model(), lambda: None, **hooks)
    expected_calls = [("merged", 1), ("merged", 2), ("merged", 3)]
    expected_calls.insert(reverting_round - 1, ("reverted", reverting_round))
    assert calls == expected_calls
    assert "on_revert" not in caplog.text


def test_revert_resets_an_optimizer_that_was_not_passed(peer):
    peer.changes = {2: [{"type": "revert"}]}
    model = create_model()
    optimizer = torch.optim.Adam(model.parameters())
    train_study(peer, model, lambda: take_step(model, optimizer))
    assert optimizer.state[model.weight]["step"] == STEPS_PER_ROUND


def test_revert_restarts_an_averaged_model(peer):
    peer.changes = {3: [{"type": "revert"}]}
    model = create_model()
    average = torch.optim.swa_utils.AveragedModel(model)
    unrelated_average = torch.optim.swa_utils.AveragedModel(torch.nn.Linear(2, 1))
    unrelated_average.update_parameters(torch.nn.Linear(2, 1))
    train_study(peer, model, lambda: None, on_merged_model=lambda module, _: average.update_parameters(module))
    assert torch.equal(average.module.weight, model.weight)
    assert (average.n_averaged, unrelated_average.n_averaged) == (1, 1)


def test_revert_without_the_hook_warns_about_averages(peer, caplog):
    gc.collect()  # Another test's averaged model may be left in a reference cycle.
    peer.changes = {2: [{"type": "revert"}]}
    train_study(peer, create_model(), lambda: None)
    assert caplog.text.count("reset it in on_revert") == 1
