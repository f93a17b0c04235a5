"""What `validation_step` changes during `evaluate_model` is undone as a whole, and nothing else is written."""

import pytest

pytest.importorskip("lightning")

import torch

from swarmledger.lightning.validation_state import restore_validation_state


class Module(torch.nn.Module):
    def __init__(self, **attributes):
        super().__init__()
        vars(self).update(attributes)

    def validation_step(self, change_state):
        change_state(self)


def run_evaluation(module, change_state):
    with restore_validation_state(module):
        module.validation_step(change_state)
        module.validation_step(change_state)


@pytest.mark.parametrize("attributes", [{}, {"key": None}, {"key": torch.Size([4])}, {"key": "cpu"}, {"key": 4}])
def test_cached_tensor_and_its_key_are_restored_together(attributes):
    module = Module(cache=(cache := torch.ones(4)), **attributes)
    run_evaluation(module, lambda module: vars(module).update(key=(5,), cache=torch.ones(5)))
    assert module.cache is cache
    assert {name: value for name, value in vars(module).items() if name == "key"} == attributes


@pytest.mark.parametrize("has_buffer", [True, False])
def test_cache_in_a_non_persistent_buffer_is_restored_with_its_key(has_buffer):
    def replace_cache(module):
        module.length = 5
        module.register_buffer("mask", torch.ones(5), persistent=False)

    module = Module(length=4)
    if has_buffer:
        module.register_buffer("mask", torch.ones(4), persistent=False)
    run_evaluation(module, replace_cache)
    assert (module.length, [len(buffer) for buffer in module.buffers()]) == (4, [4] * has_buffer)
    assert not module.state_dict() and "mask" not in vars(module)


def test_unchanged_content_is_not_written():
    class ImmutableOutput(dict):
        def update(self, *arguments):
            raise TypeError("Transformers' ModelOutput refuses this too")

    def change_state(module):
        module.cache[5], module.output = torch.ones(1).expand(5), ImmutableOutput(loss=2)

    module = Module(cache={4: torch.ones(1).expand(4)}, output=ImmutableOutput(loss=1))
    run_evaluation(module, change_state)
    assert (list(module.cache), module.output) == ([4], {"loss": 1})


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("kind", ["nested", "quantized"])
def test_container_of_a_tensor_without_plain_storage_is_restored(kind):
    if kind == "nested":
        tensor = torch.nested.nested_tensor([torch.ones(2), torch.ones(3)])
    else:
        tensor = torch.quantize_per_tensor(torch.ones(3), 0.1, 0, torch.qint8)
    module = Module(cache=[tensor])
    run_evaluation(module, lambda module: module.cache.append(torch.ones(1)))
    assert len(module.cache) == 1 and module.cache[0] is tensor


def test_cache_in_a_submodule_matches_its_key_in_the_module():
    def replace_cache(module):
        module.length, module.encoder.cache = 5, torch.ones(5)

    module = Module(length=4)
    module.encoder = Module(cache=torch.ones(4))
    run_evaluation(module, replace_cache)
    assert len(module.encoder.cache) == module.length
