"""The model, data, optimizers and schedulers that the three scripts share. They use CUDA if it is available."""

from dataclasses import dataclass, field

import torch
from torch import nn
from torch.optim import lr_scheduler, swa_utils

ROUND_COUNT = 3
STEPS_PER_ROUND = 4
STEP_COUNT = ROUND_COUNT * STEPS_PER_ROUND
EPOCH_COUNT = 4
BATCH_SIZE = 4
# The first site's epochs have as many steps as the study. The second site is larger.
BATCH_COUNTS = (STEP_COUNT // EPOCH_COUNT, 7)
LEARNING_RATE = 0.05
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"

WARM_UP_STEP_COUNT = 100
EXTRA_CALLBACK_OPTIONS = {}
"""What a test adds to the callback's arguments in its worker process."""

OPTIMIZER_NAMES = sorted(
    name
    for name, value in vars(torch.optim).items()
    if isinstance(value, type) and torch.optim.Optimizer in value.__mro__[1:]
)
SCHEDULER_NAMES = [*sorted(set(lr_scheduler.__all__) - {"LRScheduler"}), "SWALR"]


class Interruption(Exception):
    """Ends a script after its checkpoint of the first round."""


class Network(nn.Module):
    """Dropout depends on the random state. All parameters are matrices, which Muon requires."""

    def __init__(self, is_sparse=False):
        super().__init__()
        torch.manual_seed(0)
        self.embedding = nn.Embedding(16, 4, sparse=is_sparse)
        self.body = nn.Sequential(nn.Linear(4, 8, bias=False), nn.BatchNorm1d(8, affine=False), nn.Tanh())
        self.dropout = nn.Dropout(0.2)
        self.head = nn.Linear(8, 1, bias=False)

    def forward(self, tokens, labels):
        outputs = self.head(self.dropout(self.body(self.embedding(tokens))))[:, 0]
        return (outputs.float() - labels.float()).square().mean()


def create_dataset(site_index, batches_per_step=1):
    generator = torch.Generator().manual_seed(site_index)
    tokens = torch.randint(16, (BATCH_COUNTS[site_index] * BATCH_SIZE * batches_per_step,), generator=generator)
    return [{"tokens": token, "labels": (token + 5 * site_index).sin()} for token in tokens]


def create_optimizer(name, network, **options):
    parameters = (network.embedding if name == "SparseAdam" else network).parameters()
    options |= {"SGD": {"momentum": 0.9}, "LBFGS": {"max_iter": 2}}.get(name, {})
    if name == "Lookahead":
        return Lookahead(parameters, lr=LEARNING_RATE)
    return getattr(torch.optim, name)(parameters, **{"lr": LEARNING_RATE} | options)


def create_scheduler(name, optimizer, length):
    """Return a scheduler whose rate changes within `length` steps."""
    arguments_by_name = {
        "LambdaLR": lambda: [lambda step: min((step + 1) / 3, (length - step) / length)],
        "MultiplicativeLR": lambda: [lambda step: 0.9],
        "StepLR": lambda: [2, 0.5],
        "MultiStepLR": lambda: [[1, 3], 0.5],
        "ConstantLR": lambda: [0.5, 2],
        "LinearLR": lambda: [0.2, 1.0, 3],
        "ExponentialLR": lambda: [0.8],
        "CosineAnnealingLR": lambda: [length],
        "CosineAnnealingWarmRestarts": lambda: [2, 2],
        "CyclicLR": lambda: [0.01, 0.05, 2],
        "PolynomialLR": lambda: [length, 2],
        "OneCycleLR": lambda: [0.05, length],
        "SequentialLR": lambda: [[create_scheduler(part, optimizer, length) for part in ("LinearLR", "StepLR")], [2]],
        # No score improves by this threshold, so the rate falls with every score that the scheduler counts.
        "ReduceLROnPlateau": lambda: ["min", 0.5, 0, 0.99],
    }
    if name == "warm-up":
        return lr_scheduler.LambdaLR(optimizer, lambda step: min((step + 1) / WARM_UP_STEP_COUNT, 1))
    if name == "ChainedScheduler":
        parts = [create_scheduler(part, optimizer, length) for part in ("ConstantLR", "ExponentialLR")]
        return lr_scheduler.ChainedScheduler(parts)
    if name == "SWALR":
        return swa_utils.SWALR(optimizer, 0.01, anneal_epochs=3)
    return getattr(lr_scheduler, name)(optimizer, *arguments_by_name[name]())


class Lookahead(torch.optim.SGD):
    """Every third step moves a slow copy of the weights halfway to the parameters, and the parameters to that copy."""

    def step(self, closure=None):
        parameters = self.param_groups[0]["params"]
        for parameter in parameters:
            self.state[parameter].setdefault("slow", parameter.detach().clone())
        loss = super().step(closure)
        for parameter in parameters:
            state = self.state[parameter]
            state["step"] = state.get("step", 0) + 1
            if state["step"] % 3 == 0:
                parameter.data.copy_(state["slow"].lerp_(parameter.detach(), 0.5))
        return loss


def copy_weights(module):
    """Return the state as lists, under the names of `Network`."""
    state = {
        name.replace("_orig_mod.", "").removeprefix("network."): value for name, value in module.state_dict().items()
    }
    return {name: value.double().tolist() for name, value in state.items()}


@dataclass
class Trace:
    """The learning rate and the weights before each optimizer step, and the weights and settings at the end."""

    rates: dict = field(default_factory=dict)
    weights: dict = field(default_factory=dict)
    final_weights: dict = field(default_factory=dict)
    final_settings: object = None
    refusal: str | None = None

    def record_step(self, step_index, module, optimizer):
        if step_index < STEP_COUNT and step_index not in self.weights:
            self.rates[step_index] = float(optimizer.param_groups[0]["lr"])
            self.weights[step_index] = copy_weights(module)


def create_callback_options(site_index):
    """`evaluate_model` draws random numbers, as a `DataLoader` does.

    The mean of one float64 update is exact only for a `sample_count` that is a power of 2.
    """
    options = {
        "sample_count": (16, 28)[site_index],
        "evaluate_model": lambda module: dict.fromkeys(("loss", "validation_loss"), 1 + torch.rand(())),
    }
    return options | EXTRA_CALLBACK_OPTIONS
