"""Ghost clipping is refused if Opacus would compute the norms of other gradients than the real ones."""

import contextlib

import pytest

from swarmledger.errors import SwarmLedgerError
from tests.client.test_private_steps import GHOST, start_trainer  # noqa: F401
from tests.client.test_torch_privacy import Trainer, list_settings, nn, opacus, peer, pytestmark, torch  # noqa: F401

from swarmledger.torch.private_layers import watch_layer_calls  # isort: skip


class Gate(nn.Module):
    def __init__(self):
        super().__init__()
        self.factor = nn.Parameter(torch.ones(4))

    def forward(self, inputs, gate=None, has_offset=False, exponent=1):
        return inputs * self.factor**exponent * (1 if gate is None else gate) + (1 if has_offset else 0)


class Network(nn.Module):
    def __init__(self, layer, call_layer):
        super().__init__()
        self.layer, self.call_layer, self.head = layer, call_layer, nn.Linear(4, 2)

    def forward(self, inputs):
        return self.head(self.call_layer(self.layer, inputs))


def create_convolution(padding, padding_mode, is_trained=True):
    layer = nn.Conv1d(1, 4, 3, padding=padding, padding_mode=padding_mode).requires_grad_(is_trained)
    return Network(layer, lambda layer, inputs: layer(inputs[:, None]).mean(2))


def create_embedding(**options):
    return Network(nn.Embedding(2, 4, **options), lambda layer, inputs: layer((inputs > 0).long()).mean(1))


def create_hooked_layer(hook, **options):
    """The hook is added after the callback's."""

    def call_layer(layer, inputs):
        with layer.register_forward_hook(lambda layer, inputs, output: hook(output), **options):
            return layer(inputs)

    return Network(nn.Linear(4, 4), call_layer)


def create_globally_hooked_layer(hook):
    def call_layer(layer, inputs):
        with nn.modules.module.register_module_forward_hook(lambda layer, inputs, output: hook(output)):
            return layer(inputs)

    return Network(nn.Linear(4, 4), call_layer)


def create_patched_layer(change_output, is_custom=False):
    layer = Gate() if is_custom else nn.Linear(4, 4)
    layer.forward = lambda inputs: change_output(type(layer).forward(layer, inputs))
    return Network(layer, lambda layer, inputs: layer(inputs))


def create_hooked_container():
    network = create_hooked_layer(lambda output: 4 * output)
    network.layer = nn.Sequential(network.layer)
    network.layer.table = nn.Parameter(torch.zeros(1), requires_grad=False)
    return network


def create_custom_convolution():
    class CustomLayer(Gate):
        def forward(self, inputs):
            return self.factor * self.convolution(inputs[:, None]).mean(2)

    (layer := CustomLayer()).convolution = create_convolution(1, "reflect").layer
    return Network(layer, lambda layer, inputs: layer(inputs))


CASES = {
    "scaling-hook": (lambda: create_hooked_layer(lambda output: 4 * output), "forward hook"),
    "in-place-hook": (lambda: create_hooked_layer(lambda output: output.mul_(4)), "forward hook"),
    "reading-hook": (lambda: create_hooked_layer(lambda output: None), None),
    "first-hook": (lambda: create_hooked_layer(lambda output: 4 * output, prepend=True), "forward hook"),
    "global-hook": (lambda: create_globally_hooked_layer(lambda output: 4 * output), "forward hook"),
    "global-in-place-hook": (lambda: create_globally_hooked_layer(lambda output: output.mul_(4)), "forward hook"),
    "global-reading-hook": (lambda: create_globally_hooked_layer(lambda output: None), None),
    "scaling-forward": (lambda: create_patched_layer(lambda output: 4 * output), "replaced forward"),
    "wrapping-forward": (lambda: create_patched_layer(lambda output: output), None),
    "custom-forward": (lambda: create_patched_layer(lambda output: output, is_custom=True), "replaced forward"),
    "container-hook": (create_hooked_container, None),
    "nested-reflection": (create_custom_convolution, None),
    "reflection": (lambda: create_convolution(1, "reflect"), "padding_mode='reflect'"),
    "same-circular": (lambda: create_convolution("same", "circular"), "padding_mode='circular'"),
    "zeros": (lambda: create_convolution(1, "zeros"), None),
    "no-padding": (lambda: create_convolution(0, "reflect"), None),
    "frozen": (lambda: create_convolution(1, "reflect", is_trained=False), None),
    "frequencies": (lambda: create_embedding(scale_grad_by_freq=True), "scale_grad_by_freq"),
    "embedding": (create_embedding, None),
    "positional": (lambda: Network(Gate(), lambda layer, inputs: layer(inputs, inputs)), "argument 'gate'"),
    "keyword": (lambda: Network(Gate(), lambda layer, inputs: layer(inputs, exponent=2)), "argument 'exponent'"),
    "defaults": (lambda: Network(Gate(), lambda layer, inputs: layer(inputs, has_offset=None, exponent=1)), None),
}


@pytest.mark.parametrize(
    ("name", "options"), [*((name, GHOST) for name in CASES), ("reflection", {}), ("positional", {})], ids=str
)
def test_only_a_call_with_wrong_ghost_norms_is_refused(create_cluster, name, options):
    create_network, message = CASES[name]
    is_refused, model = bool(message and options), create_network()
    weights = {name: value.numpy() for name, value in model.state_dict().items()}
    trainer = Trainer(model, **options)
    trainer.begin_training(create_cluster(1, **list_settings(8) | {"weights": weights})[0].path)
    refusal = pytest.raises(SwarmLedgerError, match=f"'layer' .*{message}")
    with contextlib.closing(trainer.callback), refusal if is_refused else contextlib.nullcontext():
        trainer.take_step()
    assert len(trainer.engine.accountant.history) == (not is_refused)


def test_release_with_wrong_bias_norms_is_refused_only_for_ghost_clipping(start_trainer, monkeypatch):  # noqa: F811
    monkeypatch.setattr(opacus, "__version__", "1.5.3")
    with pytest.raises(SwarmLedgerError, match=r"FastGradientClipping with Opacus 1\.5\.3"):
        start_trainer(**GHOST)
    start_trainer().take_step()


@pytest.mark.parametrize(("factor", "problem_count"), [(1, 0), (4, 1)])
def test_hook_of_an_fsdp_unit_may_only_cast_the_output(factor, problem_count):
    layer, problems = type("FSDPModule", (nn.Linear,), {})(4, 4), set()
    layer.register_forward_hook(lambda layer, inputs, output: (factor * output).bfloat16())
    with contextlib.ExitStack() as hooks:
        watch_layer_calls(layer, hooks, problems)
        layer(torch.ones(2, 4))
    assert len(problems) == problem_count


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only forward hooks are checked")
def test_hook_that_scales_the_gradient_of_a_parameter_is_refused(start_trainer):  # noqa: F811
    trainer = start_trainer(**GHOST)
    trainer.module[0].bias.register_hook(lambda gradient: 2 * gradient)
    with pytest.raises(SwarmLedgerError):
        trainer.take_step()
