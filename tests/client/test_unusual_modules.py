"""Modules and scripts that train alone also train with the callback."""

import abc
import subprocess
import sys
import typing
from concurrent.futures import ThreadPoolExecutor

import pytest

torch = pytest.importorskip("torch")

from torch import nn  # noqa: E402

from swarmledger.torch import SwarmCallback  # noqa: E402
from swarmledger.torch.overrides import override_members  # noqa: E402
from tests.client.model_studies import train_model  # noqa: E402


class Student(nn.Module):
    def __init__(self, teacher):
        super().__init__()
        self.body, self.teacher = nn.Linear(4, 1), teacher

    def forward(self):
        return (self.body(torch.ones(2, 4)) - self.teacher(torch.ones(2, 4))).square().mean()


class StudentWithoutMode(Student):
    def train(self):
        self.body.train()

    def eval(self):
        self.body.eval()


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("case", ["frozen_script", "train_without_mode", "quantized"])
def test_module_trains_and_is_evaluated(start_fake_peer, serialize_model, case):
    teacher = nn.Sequential(nn.Linear(4, 1)).eval().requires_grad_(False)
    if case == "frozen_script":
        teacher = torch.jit.freeze(torch.jit.script(teacher))
    elif case == "quantized":
        teacher = torch.ao.quantization.quantize_dynamic(teacher, {nn.Linear})
    model = (StudentWithoutMode if case == "train_without_mode" else Student)(teacher)
    patterns, expected_output = ["teacher.*"] if case == "quantized" else [], teacher(torch.ones(2, 4))
    peer = start_fake_peer(serialize_model(model, patterns), auto_commit=True, max_rounds=2)
    peer.max_steps, peer.seconds_left = 2, 10**6
    options = {"evaluate_model": lambda module: {"is_training": float(module.body.training)}}
    train_model(model, peer.site_directory, lambda model: model(), patterns, **options)
    assert (list(peer.updates), peer.evaluations[2]["metrics"]) == ([1, 2], {"is_training": 0})
    assert model.body.training and torch.equal(teacher(torch.ones(2, 4)), expected_output)


HASH_SCRIPT = """
import threading, torch
from swarmledger.torch.state import hash_tensors

def print_digests():
    threading.main_thread().join()
    print(hash_tensors(state, ["weight"]) == expected_digests)

expected_digests = hash_tensors(state := {"weight": torch.ones(2)}, ["weight"])
threading.Thread(target=print_digests).start()
"""


def test_tensors_are_hashed_after_the_main_thread_has_returned():
    assert subprocess.check_output([sys.executable, "-c", HASH_SCRIPT], text=True).strip() == "True"


class PrototypeLayer(nn.Linear):
    def __init__(self):
        super().__init__(1, 1)
        self.prototypes = torch.zeros(1)

    def get_extra_state(self):
        return self.prototypes

    def set_extra_state(self, state):
        self.prototypes = state


def test_extra_state_shares_no_memory_with_the_committed_model(start_fake_peer, serialize_model):
    peer = start_fake_peer(serialize_model(model := PrototypeLayer()))
    callback = SwarmCallback(model, peer.site_directory, sample_count=1)
    callback.on_train_begin()
    model.prototypes += 1
    assert callback.get_committed_state_dict()["_extra_state"] == 0
    callback.close()
    assert model.prototypes == 0


@pytest.mark.parametrize("base_metaclass", [type, abc.ABCMeta])
def test_override_does_not_reach_a_metaclass(base_metaclass):
    class_names = []

    class Registry(base_metaclass):
        def __new__(cls, name, *arguments):
            class_names.append(name)
            return super().__new__(cls, name, *arguments)

    class Layer(nn.Identity, metaclass=Registry):
        pass

    with override_members(layer := Layer(), forward=lambda self: 1), override_members(layer, value=2):
        assert (layer(), layer.value) == (1, 2)
        assert isinstance(layer, Layer) and not isinstance(Layer(), type(layer))
    assert (class_names, type(layer)) == (["Layer"], Layer)


EXIT_SCRIPT = """
import atexit, sys, weakref
atexit.register(lambda: print([reference() for reference in references]))
import torch.distributed as distributed
from swarmledger.torch.ranks import RankGroup

distributed.init_process_group("gloo", init_method=sys.argv[1], rank=int(sys.argv[2]), world_size=2)
rank_groups = [RankGroup(), RankGroup()]
references = [weakref.ref(item._group) for item in rank_groups]
assert [item.broadcast_number(int(sys.argv[2])) for item in rank_groups] == [0, 0]
rank_groups.pop()
if sys.argv[3] == "True":
    distributed.destroy_process_group()
"""


@pytest.mark.slow
@pytest.mark.parametrize("destroys_groups", [False, True])
def test_process_groups_end_before_the_interpreter(tmp_path, destroys_groups):
    """A group's destructor joins its threads, which would otherwise abort the process if they need the GIL."""

    def run_rank(rank):
        arguments = [(tmp_path / "store").as_uri(), str(rank), str(destroys_groups)]
        return subprocess.check_output([sys.executable, "-c", EXIT_SCRIPT, *arguments], text=True, timeout=300)

    with ThreadPoolExecutor(2) as executor:
        assert [output.splitlines()[-1] for output in executor.map(run_rank, range(2))] == ["[None, None]"] * 2


@pytest.mark.parametrize("first_base", [abc.ABC, typing.Generic[typing.AnyStr]])
def test_override_accepts_a_first_base_with_empty_slots(first_base):
    class_names = []

    class RegisteredModule(nn.Module):
        def __init_subclass__(cls):
            class_names.append(cls.__name__)

    class Layer(first_base, RegisteredModule):
        pass

    with override_members(layer := Layer(), forward=lambda self: 1), override_members(layer, value=2):
        assert (layer(), layer.value) == (1, 2)

    class Sublayer(Layer):
        pass

    with override_members(RegisteredModule(), value=2):
        type("OtherLayer", (RegisteredModule,), {})
    assert (class_names, type(layer)) == (["Layer", "Sublayer", "OtherLayer"], Layer)
