"""The callback verifies each step of Opacus, and draws its noise and its sample."""

import contextlib
import itertools

import pytest

from swarmledger.errors import SwarmLedgerError
from tests.client.test_torch_privacy import (  # noqa: F401
    BatchMemoryManager,
    Trainer,
    create_loader,
    create_model,
    list_settings,
    nn,
    opacus,
    peer,
    pytestmark,
    torch,
)

GHOST = {"grad_sample_mode": "ghost"}
PER_LAYER = {"clipping": "per_layer", "max_grad_norm": [0.5] * 4}
ADAPTIVE = {
    "clipping": "adaptive",
    "target_unclipped_quantile": 0.5,
    "clipbound_learning_rate": 0.2,
    "min_clipbound": 0.01,
    "max_clipbound": 100,
    "unclipped_num_std": 2.0,
}


@pytest.fixture
def start_trainer(peer):  # noqa: F811
    trainers = []

    def start(trainer=None, sync_frequency=100, **options):
        trainers.append(trainer := trainer or Trainer(**options))
        trainer.begin_training(peer.path, sync_frequency=sync_frequency, optimizer=trainer.optimizer)
        return trainer

    yield start
    for trainer in trainers:
        trainer.callback.close()


@pytest.mark.parametrize("max_batch_size", [16, 400])
@pytest.mark.parametrize(
    "options", [{}, GHOST, PER_LAYER, ADAPTIVE, {"grad_sample_mode": "functorch"}, {"grad_sample_mode": "ew"}], ids=str
)
def test_checked_modes_of_opacus_train(peer, start_trainer, options, max_batch_size):  # noqa: F811
    trainer = start_trainer(sync_frequency=5, **options)
    manager = BatchMemoryManager(
        data_loader=trainer.loader, max_physical_batch_size=max_batch_size, optimizer=trainer.optimizer
    )
    with manager as loader:
        for batch in loader:
            trainer.take_step(batch)
    assert peer.get_entry(trainer.callback.model_round)["updates"][0]["step_count"] == 5


def test_empty_samples_are_steps(start_trainer):
    trainer = start_trainer(data_loader=create_loader(batch_size=1))
    batches = list(itertools.islice(trainer.loader, 60))
    for batch in batches:
        trainer.take_step(batch)
    assert any(len(inputs) == 0 for inputs, _ in batches)


@pytest.mark.parametrize("worker_count", [0, 2])
@pytest.mark.parametrize("options", [{}, GHOST], ids=str)
def test_next_epoch_continues_a_split_sample(start_trainer, options, worker_count):
    """Lightning and Hugging Face end an epoch after `len(loader)` batches, which only estimates their number."""
    dataset = torch.utils.data.TensorDataset(torch.randn(400, 4), torch.arange(400.0)[:, None])
    loader = torch.utils.data.DataLoader(dataset, batch_size=400, num_workers=worker_count)
    trainer, indices = start_trainer(data_loader=loader, **options), []
    for _ in range(4):
        manager = BatchMemoryManager(
            data_loader=trainer.loader, max_physical_batch_size=50, optimizer=trainer.optimizer
        )
        with manager as split_loader:
            for batch in itertools.islice(split_loader, 6):
                trainer.take_step(batch)
                indices += batch[1].flatten().tolist()
    assert indices == 3 * list(range(400)) and trainer.engine.accountant.history == [(2.0, 1.0, 3)]


@pytest.mark.parametrize("options", [{}, GHOST], ids=str)
def test_new_callback_discards_the_sum_of_an_interrupted_sample(start_trainer, options):
    trainer = start_trainer(**options)
    manager = BatchMemoryManager(data_loader=trainer.loader, max_physical_batch_size=4, optimizer=trainer.optimizer)
    with manager as loader:
        trainer.take_step(next(iter(loader)))
        trainer.callback.close()
        start_trainer(trainer).optimizer.zero_grad()
        assert all(parameter.summed_grad is None for parameter in trainer.optimizer.params)
        for batch in loader:
            trainer.take_step(batch)
    assert trainer.engine.accountant.history[0][2] == 10


def create_indexed_loader():
    """Each Poisson sample has all 400 records, whose targets are their indices."""
    dataset = torch.utils.data.TensorDataset(torch.randn(400, 4), torch.arange(400.0)[:, None])
    return torch.utils.data.DataLoader(dataset, batch_size=400)


def create_manager(trainer, max_batch_size):
    return BatchMemoryManager(
        data_loader=trainer.loader, max_physical_batch_size=max_batch_size, optimizer=trainer.optimizer
    )


def test_continued_sample_uses_a_reduced_physical_batch_size(start_trainer):
    """A script retries with a smaller `max_physical_batch_size` after an out-of-memory error."""
    trainer = start_trainer(data_loader=create_indexed_loader())
    with create_manager(trainer, 100) as loader:
        batches = list(itertools.islice(loader, 2))[:1]
        trainer.take_step(batches[0])
    with create_manager(trainer, 50) as loader:
        for batch in itertools.islice(loader, 6):
            trainer.take_step(batch)
            batches.append(batch)
    assert [len(targets) for _, targets in batches] == [100] + 6 * [50]
    assert torch.cat([targets for _, targets in batches]).flatten().tolist() == list(range(400))
    assert trainer.engine.accountant.history == [(2.0, 1.0, 1)]


def test_resumed_epoch_skips_no_part_of_a_split_sample(start_trainer):
    """Hugging Face calls `skip_first_batches` after it has loaded a checkpoint from inside an epoch."""
    accelerate = pytest.importorskip("accelerate")
    trainer, indices = start_trainer(data_loader=create_indexed_loader()), []
    with create_manager(trainer, 50) as loader:
        for epoch_loader in (accelerate.skip_first_batches(loader, 3), loader):
            for batch in epoch_loader:
                trainer.take_step(batch)
                indices += batch[1].flatten().tolist()
    assert indices == 2 * list(range(400)) and trainer.engine.accountant.history == [(2.0, 1.0, 2)]


def draw_noise(trainer):
    inputs, _ = next(iter(trainer.loader))
    (0 * trainer.model(inputs)).sum().backward()
    trainer.optimizer.step()
    return torch.cat([parameter.grad.flatten() for parameter in trainer.optimizer.params]).tolist()


@pytest.mark.parametrize("options", [{}, PER_LAYER, ADAPTIVE], ids=str)
def test_no_generator_of_pytorch_determines_the_noise(start_trainer, options):
    """A checkpoint restores such states, and a seed has 32 bits."""
    noises = []
    for _ in range(2):
        trainer = start_trainer(**options)
        trainer.optimizer.generator = torch.Generator().manual_seed(42)
        torch.manual_seed(42)
        noises.append(draw_noise(trainer))
        trainer.callback.close()
    assert not torch.isclose(*map(torch.tensor, noises)).all()


def test_noise_has_the_declared_deviation(start_trainer):
    trainer = start_trainer(max_grad_norm=3.0)
    values = []
    for _ in range(80):
        trainer.optimizer.zero_grad()
        values += draw_noise(trainer)
    # The estimate from 2,000 values has a relative deviation of 1.6%.
    assert torch.tensor(values).std() * trainer.optimizer.expected_batch_size == pytest.approx(6.0, rel=0.12)


@pytest.mark.parametrize("dtype", [None, torch.float64, torch.bfloat16])
def test_secure_values_are_normal(dtype):
    from swarmledger.torch.secure_random import SecureNormalMode

    with SecureNormalMode():
        values = torch.normal(mean=0, std=3.0, size=(500, 2000), device="cpu", dtype=dtype)
        assert torch.normal(mean=0, std=3.0, size=(0, 2), device="cpu").shape == (0, 2)
        assert torch.normal(mean=0, std=3.0, size=(), device="cpu").shape == ()
    assert (values.shape, values.dtype) == ((500, 2000), dtype or torch.float32)
    quantiles = torch.special.ndtr(values.double().flatten().sort().values / 3)
    # By the Dvoretzky-Kiefer-Wolfowitz inequality, a distance of 0.004 has a probability below 1e-13.
    assert (quantiles - torch.linspace(0, 1, len(quantiles))).abs().max() < 0.005


@pytest.mark.parametrize("worker_count", [0, 2])
@pytest.mark.parametrize("origin", ["existing_loader", "later_loader", "started_iterator", "started_split_iterator"])
def test_no_generator_of_pytorch_determines_the_samples(start_trainer, origin, worker_count):
    samples = []
    for _ in range(2):
        torch.manual_seed(42)
        generator = torch.Generator().manual_seed(42) if origin == "existing_loader" else None
        trainer = Trainer(data_loader=create_loader(num_workers=worker_count, generator=generator))
        loader = trainer.loader
        if origin == "started_split_iterator":
            options = {"data_loader": loader, "max_physical_batch_size": 16, "optimizer": trainer.optimizer}
            loader = BatchMemoryManager(**options).__enter__()
        iterator = iter(loader) if origin.startswith("started") else None
        start_trainer(trainer)
        torch.manual_seed(42)
        if origin == "later_loader":
            loader = opacus.data_loader.DPDataLoader.from_data_loader(create_loader(num_workers=worker_count))
        batches = list(loader if iterator is None else iterator)
        for batch in batches:
            trainer.take_step(batch)
        trainer.callback.close()
        assert len(trainer.engine.accountant.history) == 1 and trainer.engine.accountant.history[0][2] == 10
        samples.append(batches[0][0].tolist())
    assert samples[0] != samples[1]


def test_samples_have_the_declared_rate(start_trainer):
    sampler = start_trainer().loader.batch_sampler
    counts = torch.tensor([index for _ in range(200) for sample in sampler for index in sample]).bincount()
    # Each count is binomial with the mean 200 and the deviation 13.4.
    assert len(counts) == 400 and counts.min() > 100 and counts.max() < 310
    assert counts.sum() == pytest.approx(80_000, abs=2000)


def repeat_rows(trainer):
    trainer.take_step([values.repeat(4, 1) for values in next(iter(trainer.loader))])


def repeat_batch(trainer):
    batch = next(iter(trainer.loader))
    trainer.take_step(batch)
    trainer.take_step(batch)


def merge_samples(trainer):
    for batch, is_skipped in zip(trainer.loader, [True] * 4 + [False], strict=False):
        trainer.optimizer.signal_skip_step(is_skipped)
        trainer.take_step(batch)


def read_plain_loader(trainer):
    trainer.take_step(next(iter(create_loader())))


def read_larger_sample(trainer):
    trainer.take_step(next(iter(opacus.data_loader.DPDataLoader.from_data_loader(create_loader(batch_size=50)))))


@pytest.mark.parametrize("options", [{}, GHOST], ids=str)
@pytest.mark.parametrize("take_step", [repeat_rows, repeat_batch, merge_samples, read_plain_loader, read_larger_sample])
def test_rows_must_be_one_new_poisson_sample(start_trainer, take_step, options):
    with pytest.raises(SwarmLedgerError, match="no unused Poisson sample"):
        take_step(start_trainer(**options))


def test_loader_without_poisson_sampling_is_refused(start_trainer):
    with pytest.raises(SwarmLedgerError, match="poisson_sampling=True"):
        start_trainer(poisson_sampling=False).take_step()


def use_own_loss(trainer):
    trainer.criteria = []
    trainer.take_step()


def add_own_loss(trainer):
    trainer.compute_gradients()
    trainer.module[0].weight.sum().backward()
    trainer.optimizer.step()


def use_column_loss(trainer):
    inputs, targets = next(iter(trainer.loader))
    trainer.criteria[0](trainer.model(inputs)[:, :1], targets).backward()
    trainer.optimizer.step()


def lower_noise_norm(trainer):
    opacus.schedulers.ExponentialGradClip(trainer.optimizer, gamma=0.5).step()
    trainer.take_step()


def use_parameter_outside_its_layer(trainer):
    inputs, targets = next(iter(trainer.loader))
    outputs = trainer.model(inputs)
    extra_outputs = 1e6 * inputs.abs() @ trainer.module[0].bias[:, None]
    (trainer.criteria[0](outputs, targets) + extra_outputs[:, 0]).backward()
    trainer.optimizer.step()


@pytest.mark.parametrize(
    ("options", "take_step", "message"),
    [
        (GHOST, use_own_loss, "has not clipped"),
        (GHOST, add_own_loss, "has not clipped"),
        (GHOST | {"criterion": nn.MSELoss()}, use_column_loss, "one value per record"),
        (GHOST, lower_noise_norm, "clipped to 1 with noise for a max_grad_norm of 0.5"),
        (PER_LAYER, lower_noise_norm, "clipped to 1 with noise for a max_grad_norm of 0.5"),
        (GHOST, use_parameter_outside_its_layer, "'0.bias' outside the forward pass of its layer"),
    ],
)
def test_rows_must_be_clipped_to_the_norm_of_the_noise(start_trainer, options, take_step, message):
    trainer = start_trainer(**options)
    weight = trainer.module[0].weight.clone()
    with pytest.raises(SwarmLedgerError, match=message):
        take_step(trainer)
    assert trainer.module[0].weight.equal(weight)


@pytest.mark.parametrize("has_autocast", [False, True])
def test_ghost_clipping_refuses_a_second_use_of_a_weight(start_trainer, has_autocast):
    """A tied head adds too little to exceed the bound of the whole sum."""
    trainer = start_trainer(**GHOST)
    for is_tied in (False, True):
        inputs, targets = next(iter(trainer.loader))
        with torch.autocast("cpu", enabled=has_autocast):
            outputs = trainer.model(inputs)
            if is_tied:
                outputs = outputs + 1e-3 * nn.functional.linear(inputs, trainer.module[2].weight)
            loss = trainer.criteria[0](outputs, targets)
        loss.backward()
        with pytest.raises(SwarmLedgerError, match=r"'2\.weight'") if is_tied else contextlib.nullcontext():
            trainer.optimizer.step()
        trainer.optimizer.zero_grad()


class Scale(nn.Module):
    def __init__(self):
        super().__init__()
        self.factor = nn.Parameter(torch.ones(4))

    def forward(self, inputs):
        self.square = self.factor * self.factor
        return inputs * self.square + self.factor


@pytest.mark.parametrize("scale", [1e6, 1e-3, None])
def test_ghost_clipping_refuses_only_an_external_use_of_a_custom_layers_parameter(create_cluster, scale):
    (model := create_model())[1] = Scale()
    # A frozen parameter must not make the root count as a layer.
    model.unused = nn.Parameter(torch.zeros(1), requires_grad=False)
    weights = {name: value.numpy() for name, value in model.state_dict().items()}
    trainer = Trainer(model, **GHOST)
    if scale is not None:
        model.forward = lambda inputs: nn.Sequential.forward(model, inputs) + scale * inputs[:, :2] * model[1].factor[0]
    trainer.begin_training(create_cluster(1, **list_settings(8) | {"weights": weights})[0].path)
    refusal = pytest.raises(SwarmLedgerError, match=r"'1\.factor' outside the forward pass")
    with contextlib.closing(trainer.callback), contextlib.nullcontext() if scale is None else refusal:
        trainer.take_step()
    assert len(trainer.engine.accountant.history) == (scale is None)


def test_sum_above_the_bound_of_its_rows_is_refused(start_trainer, monkeypatch):
    monkeypatch.setattr("swarmledger.torch.private_clipping.find_external_use", lambda module, loss: None)
    with pytest.raises(SwarmLedgerError, match="a sum of gradients with"):
        use_parameter_outside_its_layer(start_trainer(**GHOST))


@pytest.mark.parametrize("position", ["before", "after", "intermediate"])
def test_use_of_a_parameter_that_bypasses_its_layers_output_is_found(position):
    from swarmledger.torch.layer_calls import find_external_use, record_layer_calls

    model = nn.Sequential(nn.Linear(4, 4), layer := Scale())
    layer.activations = model[0].activations = [None]
    with contextlib.ExitStack() as hooks:
        record_layer_calls(model, hooks)
        assert find_external_use(model, layer(model(torch.ones(2, 3, 4))).relu_().sum()) is None
        outputs = model(torch.ones(4) * (layer.factor if position == "before" else 1))
    extra_term = {"before": 0, "after": layer.factor, "intermediate": layer.square}[position]
    assert find_external_use(model, (outputs + extra_term).sum()) == "1.factor"


def test_ghost_clipping_refuses_a_parameter_that_was_unfrozen_later(start_trainer):
    (model := create_model())[0].requires_grad_(False)
    trainer = start_trainer(model=model, **GHOST)
    model[0].requires_grad_(True)
    with pytest.raises(SwarmLedgerError, match="frozen in make_private"):
        trainer.take_step()


def test_adaptive_ghost_clipping_is_refused(start_trainer):
    """The deviation of its count's noise depends on the sample."""
    module = pytest.importorskip("opacus.utils.adaptive_clipping.adaptive_clipping_utils")
    options = {"engine_class": module.PrivacyEngineAdaptiveClipping, "data_loader": create_loader(batch_size=200)}
    trainer = start_trainer(**GHOST, **options)
    trainer.criteria[0].criterion.reduction = "none"
    with pytest.raises(SwarmLedgerError, match="has not clipped"):
        trainer.take_step()


def test_adaptive_clipping_counts_the_whole_sample_around_its_expected_size(start_trainer, monkeypatch):
    """Then one record changes the count by 1/2, which the split of the noise multiplier assumes."""
    monkeypatch.setattr("swarmledger.torch.secure_random.draw_normal", lambda size, *_: torch.zeros(size))
    trainer = start_trainer(**ADAPTIVE | {"max_grad_norm": 1e9, "max_clipbound": 1e10})
    row_count = 0
    with BatchMemoryManager(
        data_loader=trainer.loader, max_physical_batch_size=8, optimizer=trainer.optimizer
    ) as loader:
        for batch in itertools.takewhile(lambda _: not trainer.engine.accountant.history, loader):
            trainer.take_step(batch)
            row_count += len(batch[0])
    assert (trainer.optimizer.unclipped_num, trainer.optimizer.sample_size) == (row_count / 2 + 20, 40)


@pytest.mark.parametrize(
    ("release", "options", "message"),
    [("1.7.0", {}, "Opacus 1.7.0, whose"), ("1.5.4", ADAPTIVE, "AdaClipDPOptimizer with Opacus 1.5.4")],
)
def test_unchecked_release_is_refused(start_trainer, monkeypatch, release, options, message):
    monkeypatch.setattr(opacus, "__version__", release)
    with pytest.raises(SwarmLedgerError, match=message):
        start_trainer(**options)


@pytest.mark.parametrize("is_subclass", [False, True])
def test_unchecked_optimizer_class_is_refused(start_trainer, is_subclass):
    trainer = Trainer()
    trainer.optimizer.__class__ = (
        type("DPOptimizer", (opacus.optimizers.DPOptimizer,), {"__module__": "script"})
        if is_subclass
        else opacus.optimizers.ddp_perlayeroptimizer.DistributedPerLayerOptimizer
    )
    with pytest.raises(SwarmLedgerError, match=r"script\.DPOptimizer" if is_subclass else "DistributedPerLayer"):
        start_trainer(trainer)


def initialize_from_batch(trainer):
    def center_inputs(layer, inputs):
        layer.bias.data.copy_(-inputs[0].mean(0))

    trainer.module[0].register_forward_pre_hook(center_inputs)
    trainer.take_step()


def change_after_last_step(trainer):
    trainer.compute_gradients()
    trainer.optimizer.step()
    trainer.module[0].bias.data.add_(1)
    trainer.callback.on_batch_end()


def freeze_after_backward_pass(trainer):
    trainer.compute_gradients()
    trainer.module[0].bias.requires_grad_(False)
    trainer.optimizer.step()
    trainer.callback.on_batch_end()


def change_before_declared_change(trainer):
    trainer.callback.on_batch_begin()
    trainer.module[0].bias.data.add_(1)
    with trainer.callback.modify_model():
        pass


@pytest.mark.parametrize(
    "take_step",
    [initialize_from_batch, change_after_last_step, freeze_after_backward_pass, change_before_declared_change],
)
def test_parameters_change_only_in_the_step(peer, start_trainer, take_step):  # noqa: F811
    trainer = start_trainer(sync_frequency=1)
    with pytest.raises(SwarmLedgerError, match=r"'0\.bias' outside the optimizer's step"):
        take_step(trainer)
    assert not peer.has_update(trainer.callback.round)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_embedding_that_rescales_the_rows_of_its_inputs_is_refused(create_cluster, is_frozen):
    (model := create_model())[1] = nn.Embedding(10, 4, max_norm=1e-3).requires_grad_(not is_frozen)
    model.forward = lambda inputs: model[2](model[0](inputs) + model[1]((inputs[:, 0] > 0).long()))
    trainer = Trainer(model)
    trainer.begin_training(create_cluster(1, **list_settings(8))[0].path, sync_frequency=1, local_tensors=["1.weight"])
    with pytest.raises(SwarmLedgerError, match=r"a change of .*'1\.weight'"):
        trainer.take_step()
    trainer.callback.close()


def test_declared_changes_and_restored_models_are_accepted(peer, start_trainer):  # noqa: F811
    trainer = start_trainer(sync_frequency=2)
    first_round = trainer.callback.round
    for value in (1.0, float("nan"), 1.0, 1.0):
        with trainer.callback.modify_model():
            trainer.module[0].bias.data.fill_(value)
        trainer.take_step()
        with trainer.callback.use_committed_model():
            trainer.model.eval()(torch.zeros(1, 4))
        trainer.model.train()
    assert trainer.callback.model_round == first_round


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize(("worker_count", "reload_interval"), [(0, 1), (2, 0)])
def test_global_seed_does_not_determine_the_samples_in_lightning(create_cluster, worker_count, reload_interval):
    lightning = pytest.importorskip("lightning")
    from swarmledger.lightning import SwarmCallback

    class Regressor(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.linear, self.samples = nn.Linear(4, 1), []

        def train_dataloader(self):
            return opacus.data_loader.DPDataLoader.from_data_loader(create_loader(num_workers=worker_count))

        def configure_optimizers(self):
            options = {"data_loader": create_loader(), "noise_multiplier": 2.0, "max_grad_norm": 1.0}
            optimizer = torch.optim.SGD(self.parameters(), 0.1)
            return opacus.PrivacyEngine().make_private(module=self, optimizer=optimizer, **options)[1]

        def training_step(self, batch, batch_index):
            self.samples.append(batch[1].tolist())
            return nn.functional.mse_loss(self.linear(batch[0]), batch[1])

    weights = {name: value.numpy() for name, value in Regressor().state_dict().items()}
    samples = []
    for _ in range(2):
        cluster = create_cluster(1, **list_settings(8) | {"weights": weights, "max_rounds": 1})
        torch.manual_seed(42)
        lightning.Trainer(
            max_epochs=-1,
            callbacks=[SwarmCallback(cluster[0].path, sample_count=400, sync_frequency=20)],
            reload_dataloaders_every_n_epochs=reload_interval,
            accelerator="cpu",
            barebones=True,
        ).fit(module := Regressor())
        samples.append(module.samples)
    assert len(samples[0]) == 20 and all(first != second for first, second in zip(*samples, strict=True))


def mix_records(trainer):
    inputs, targets = next(iter(trainer.loader))
    trainer.take_step((inputs + inputs[0], targets))


def skip_empty_samples(trainer):
    for batch in itertools.islice(trainer.loader, 60):
        if len(batch[0]):
            trainer.take_step(batch)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the callback sees only the number of rows and their clipping"
)
@pytest.mark.parametrize(("take_step", "batch_size"), [(mix_records, 40), (skip_empty_samples, 1)])
def test_mixed_records_and_selected_batches_are_refused(start_trainer, take_step, batch_size):
    trainer = start_trainer(data_loader=create_loader(batch_size=batch_size))
    with pytest.raises(SwarmLedgerError):
        take_step(trainer)


def create_monai_data_set(records):
    return pytest.importorskip("monai.data").Dataset(list(records) * 2)


@pytest.mark.parametrize(
    "repeat_records",
    [
        lambda records: records + records,
        lambda records: torch.utils.data.Subset(records, [*range(400), -1]),
        lambda records: torch.utils.data.random_split(records, [300, 100])[1] + records,
        lambda records: list(records) * 2,
        create_monai_data_set,
        pytest.param(
            lambda records: torch.utils.data.TensorDataset(*(item.repeat(2, 1) for item in records.tensors)),
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="two records may be equal"),
        ),
    ],
)
def test_record_that_a_data_set_lists_twice_is_refused(start_trainer, repeat_records):
    loader = torch.utils.data.DataLoader(repeat_records(create_loader().dataset), batch_size=40)
    with pytest.raises(SwarmLedgerError, match="are one record"):
        start_trainer(data_loader=loader).take_step()


def test_disjoint_parts_of_data_sets_are_accepted(start_trainer):
    first, second = torch.utils.data.random_split(create_loader().dataset, [300, 100])
    dataset = second + first + create_loader().dataset + list(create_loader().dataset)
    trainer = start_trainer(data_loader=torch.utils.data.DataLoader(dataset, batch_size=40))
    trainer.take_step()
    assert len(trainer.engine.accountant.history) == 1
