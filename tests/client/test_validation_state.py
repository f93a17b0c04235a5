"""What `validation_step` changes during `evaluate_model` is undone as a whole, and nothing else is written."""

import argparse
import collections
import contextlib
import functools
import io
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

pytest.importorskip("lightning")

import lightning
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


class Collector:
    """It has the structure of MONAI's metrics."""

    def __init__(self):
        self.outputs, self.totals, self.history = None, (np.zeros(2), []), []

    def add_output(self):
        self.outputs = [*(self.outputs or ()), 1]
        self.totals[0][0] += 1
        self.totals[1].append(1)


def test_outputs_in_another_object_are_removed():
    module = Module(metrics={"dice": SimpleNamespace(collector=(collector := Collector()))})
    with restore_validation_state(module):
        module.validation_step(lambda _: collector.add_output())
        collector.history.append(len(collector.outputs))
    assert (collector.outputs, collector.totals[0].tolist(), collector.totals[1]) == (None, [0, 0], [])
    assert collector.history == [1]


def test_object_with_an_open_file_keeps_its_position():
    module = Module(writer=(writer := SimpleNamespace(file=io.StringIO(), position=0)))
    run_evaluation(module, lambda _: setattr(writer, "position", writer.position + writer.file.write("a")))
    assert writer.position == 2


global_cache, is_stopping = torch.ones(4), False


def replace_global_cache(length):
    global global_cache
    global_cache = torch.ones(length)


def test_cache_in_a_variable_matches_its_key_in_the_module(monkeypatch):
    closure_cache = torch.ones(4)

    class CachingModule(Module):
        @torch.no_grad()
        def validation_step(self, handle_signal):
            nonlocal closure_cache
            if not is_stopping:
                self.length, closure_cache = 5, torch.ones(5)
                replace_global_cache(5)
            handle_signal(self)

    run_evaluation(module := CachingModule(length=4), lambda _: monkeypatch.setitem(globals(), "is_stopping", True))
    assert (module.length, len(closure_cache), len(global_cache), is_stopping) == (4, 4, 4, True)


def test_cache_in_a_persistent_buffer_matches_its_key():
    def replace_cache(module):
        module.length, module.mask, module.count = 5, torch.ones(5), module.count + 1

    module = Module(length=4)
    module.register_buffer("mask", torch.ones(4))
    module.register_buffer("count", torch.zeros(()))
    run_evaluation(module, replace_cache)
    assert (module.length, len(module.mask), module.count) == (4, 4, 2)


@pytest.mark.parametrize(("old_length", "new_length"), [(4, 5), (0, 5), (4, 2**21)])
def test_tensor_that_is_resized_in_place_is_restored(old_length, new_length):
    module = Module(cache=torch.ones(old_length))
    run_evaluation(module, lambda module: module.cache.resize_(new_length).zero_())
    assert module.cache.equal(torch.ones(old_length))


def test_outputs_of_a_failed_step_are_removed():
    """A script may retry with a smaller batch after an out-of-memory error."""
    module = Module(outputs=[])
    with restore_validation_state(module), contextlib.suppress(ZeroDivisionError):
        module.validation_step(lambda module: module.outputs.append(1) or 1 / 0)
    assert module.outputs == []


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_scripted_and_compiled_submodules_are_accepted():
    module = Module(outputs=[])
    module.layers = torch.nn.Sequential(
        torch.jit.script(torch.nn.BatchNorm1d(2)), torch.compile(torch.nn.LSTM(2, 2), backend="eager")
    )
    run_evaluation(module, lambda module: module.outputs.append(module.layers(torch.ones(2, 2))))
    assert module.outputs == []


@pytest.mark.parametrize(
    "create_resource",
    [
        io.StringIO,
        pytest.param(
            threading.Lock,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="another thread may have appended"),
        ),
    ],
)
def test_outputs_in_an_object_with_an_unused_resource_are_removed(create_resource):
    module = Module(collector=(collector := SimpleNamespace(resource=create_resource(), outputs=[])))
    run_evaluation(module, lambda _: collector.outputs.append(1))
    assert collector.outputs == []


@pytest.mark.parametrize("create_dictionary", [dict, functools.partial(collections.defaultdict, list)])
def test_dictionary_keeps_the_keys_that_no_step_changes(create_dictionary):
    tracker = {"validation": create_dictionary(losses=[], history=[]), "best": 9}

    class TrackingModule(Module):
        def validation_step(self):
            tracker["validation"]["losses"].append(1)
            tracker["last_loss"] = 1

    with restore_validation_state(module := TrackingModule()):
        module.validation_step()
        tracker["validation"]["history"].append(1)
        tracker["best"] = 1
    assert tracker == {"validation": {"losses": [], "history": [1]}, "best": 1}


def test_flag_that_a_signal_handler_sets_during_a_step_stays():
    def handle_signal(signal_number, frame):
        module.is_stopping = module.job.is_preempted = True

    def change_state(module):
        module.outputs.append(1)
        signal.raise_signal(signal.SIGUSR2)
        assert module.is_stopping

    module = Module(outputs=[], job=SimpleNamespace(is_preempted=False))
    previous_handler = signal.signal(signal.SIGUSR2, handle_signal)
    try:
        run_evaluation(module, change_state)
    finally:
        assert signal.signal(signal.SIGUSR2, previous_handler) is handle_signal
    assert (module.outputs, module.is_stopping, module.job.is_preempted) == ([], True, True)


def test_steps_do_not_read_the_elements_of_a_data_set_in_a_variable():
    class Token(int):
        def __repr__(self):
            raise AssertionError("a step has read a token")

    records = [{"input_ids": [Token(1)] * 64} for _ in range(100)]

    class DataModule(Module):
        def train_dataloader(self):
            return records

    run_evaluation(DataModule(), lambda _: records.append({}))
    assert len(records) == 100


def test_outputs_in_a_class_attribute_are_removed():
    class CollectingModule(Module):
        outputs, step_count = collections.deque(), 0

    def change_state(module):
        module.outputs.append(1)
        CollectingModule.step_count += 1

    run_evaluation(CollectingModule(), change_state)
    assert (list(CollectingModule.outputs), CollectingModule.step_count) == ([], 0)


@pytest.mark.parametrize("has_earlier_update", [False, True])
def test_outputs_in_an_unregistered_torchmetrics_object_are_removed(has_earlier_update):
    torchmetrics = pytest.importorskip("torchmetrics")
    metrics = {"auc": torchmetrics.AUROC("binary"), "precision": torchmetrics.AveragePrecision("binary")}
    metrics |= {"accuracy": torchmetrics.Accuracy("binary"), "recall": torchmetrics.Recall("binary")}
    module = Module(metrics={"validation": (collection := torchmetrics.MetricCollection(metrics))})
    scores, labels = torch.tensor([0.1, 0.9]), torch.tensor([0, 1])
    if has_earlier_update:
        collection.update(scores, labels)
    with restore_validation_state(module):
        module.validation_step(lambda _: collection.update(scores, 1 - labels))
        collection.compute()
    collection.update(scores, labels)
    assert collection.compute() == dict.fromkeys(metrics, 1)


def test_dictionary_that_grows_with_each_step_is_restored_without_reading_all_items():
    class Prediction(int):
        def __repr__(self):
            raise AssertionError("a step has read a late item")

    module = Module(predictions={"history": []})
    with restore_validation_state(module):
        for index in range(300):
            value = Prediction() if index >= 200 else 0
            module.validation_step(lambda module, item=(index, value): module.predictions.update([item]))
        module.predictions["history"].append(1)
    assert module.predictions == {"history": [1]}


class Job:
    is_preempted = False


@pytest.mark.parametrize(
    "job_class",
    [
        Job,
        argparse.Namespace,
        pytest.param(
            SimpleNamespace,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a built-in class reports no write"),
        ),
    ],
)
def test_flag_that_another_thread_sets_during_a_step_stays(job_class):
    def set_flags():
        module.is_stopping = job.is_preempted = True

    def change_state(module):
        job.last_loss = module.last_loss = 1
        executor.submit(set_flags).result()

    module = Module(job=(job := job_class()), is_stopping=False)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(int).result()
        run_evaluation(module, change_state)
    assert (vars(job), module.is_stopping, hasattr(module, "last_loss")) == ({"is_preempted": True}, True, False)
    assert "__setattr__" not in vars(Job) | vars(Module)


def test_write_of_a_thread_that_a_step_starts_is_undone():
    module = Module(last_loss=None)
    with ThreadPoolExecutor(1) as executor:
        run_evaluation(module, lambda module: executor.submit(setattr, module, "last_loss", 1).result())
    assert module.last_loss is None


@pytest.mark.slow
def test_compiled_method_that_assigns_an_attribute_is_not_compiled_for_each_evaluation():
    def record_sum(module, inputs):
        module.last_sum = inputs.sum()

    module, graphs = Module(last_sum=None), []
    function = torch.compile(record_sum, backend=lambda graph, _: graphs.append(graph) or graph, fullgraph=True)
    for _ in range(4):
        run_evaluation(module, lambda module: function(module, torch.ones(2)))
    assert len(graphs) == 1 and module.last_sum is None


def test_outputs_in_the_callbacks_and_data_of_the_trainer_are_removed():
    class CollectingCallback(lightning.Callback):
        pass

    class CollectingDataModule(lightning.LightningDataModule):
        pass

    class CollectingDataset(torch.utils.data.Dataset):
        pass

    collectors = [CollectingCallback(), CollectingDataModule(), CollectingDataset(), CollectingDataset()]
    for collector in collectors:
        collector.outputs = []
    loader = torch.utils.data.DataLoader(torch.utils.data.Subset(collectors[2], [0]))
    trainer = SimpleNamespace(callbacks=collectors[:1], datamodule=collectors[1], val_dataloaders={"test": loader})
    module = Module(dataset=collectors[3])
    with restore_validation_state(module, trainer):
        module.validation_step(lambda _: [collector.outputs.append(1) for collector in collectors])
    assert [collector.outputs for collector in collectors] == [[]] * 4


def test_steps_do_not_read_the_arrays_of_a_data_set(monkeypatch):
    class ArrayDataset(torch.utils.data.Dataset):
        pass

    (dataset := ArrayDataset()).inputs, dataset.splits = np.zeros(4), {"test": [np.zeros(4)]}
    monkeypatch.setattr("zlib.crc32", lambda _: pytest.fail("a step has read an array"))
    run_evaluation(Module(dataset=dataset), lambda _: setattr(dataset, "inputs", None))
    assert dataset.inputs.shape == (4,)


def test_writer_that_a_step_opens_stays_open():
    module = Module(writer=(writer := SimpleNamespace(file=None)))
    run_evaluation(module, lambda _: setattr(writer, "file", writer.file or io.StringIO()))
    assert writer.file is not None
