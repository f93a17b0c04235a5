"""Tensors that move in several ranges of rows keep their bits, on CUDA if it is available, and on its other streams."""

import contextlib
import copy
import threading

import pytest

torch = pytest.importorskip("torch")

from swarmledger import Client  # noqa: E402
from swarmledger.torch import SwarmCallback, disk_copies, host_buffers, state  # noqa: E402
from swarmledger.torch.state import are_identical, convert_to_array, convert_to_tensor, hash_tensors  # noqa: E402
from tests.differential.workload import DEVICE  # noqa: E402


def assert_equal(actual, expected):
    torch.testing.assert_close(dict(actual), dict(expected), rtol=0, atol=0, check_device=False)


@pytest.mark.parametrize("shape", [(), (0, 3), (1, 900_001), (900_001,), (701, 3, 20, 21)])
def test_copies_comparisons_and_hashes_cover_every_element(monkeypatch, shape):
    monkeypatch.setattr(host_buffers, "BATCH_BYTES", 6 * 1024**2)
    values = torch.randn(shape, generator=torch.Generator().manual_seed(0))
    tensor = host_buffers.copy_values(
        torch.empty(shape[::-1], device=DEVICE).permute([*range(len(shape))][::-1]), values
    )
    assert b"".join(host_buffers.iterate_bytes(tensor)) == values.numpy().tobytes()
    assert host_buffers.copy_values(torch.empty(shape), tensor).equal(values)
    assert are_identical(tensor, values)
    assert hash_tensors({"a": tensor}, "a") == hash_tensors({"a": values}, "a")
    values.view(-1)[-1:] += 1
    assert are_identical(tensor, values) == (values.numel() == 0)


def test_threads_select_only_the_streams_that_the_script_has_selected(monkeypatch):
    """It simulates two GPUs. Selecting a stream of the unused GPU 0 would create a context there."""
    caller, barrier, selected_streams, read_streams = threading.get_ident(), threading.Barrier(2), {}, []

    def get_stream(index):
        return selected_streams.get((threading.get_ident(), index), (index, "default"))

    def set_stream(stream):
        selected_streams[threading.get_ident(), stream[0]] = stream

    def iterate_bytes(tensor):
        barrier.wait(60)
        read_streams.append(get_stream(1))
        return []

    functions = {"is_initialized": lambda: True, "device_count": lambda: 2}
    for name, function in (functions | {"current_stream": get_stream, "set_stream": set_stream}).items():
        monkeypatch.setattr(torch.cuda, name, function)
    monkeypatch.setattr(state, "iterate_bytes", iterate_bytes)
    monkeypatch.setattr(state, "count_usable_cores", lambda: 2)
    selected_streams[caller, 1] = (1, "script")
    hash_tensors(dict.fromkeys("ab"), "ab")
    assert read_streams == list(selected_streams.values()) == [(1, "script")] * 2


@pytest.mark.skipif(DEVICE != "cuda", reason="needs CUDA")
def test_hashes_wait_for_the_stream_of_the_script():
    names = [str(index) for index in range(16)]
    expected_digests = hash_tensors({name: torch.ones(2**20) for name in names}, names)
    with torch.cuda.stream(torch.cuda.Stream()):
        tensors = {name: torch.zeros(2**20, device=DEVICE) for name in names}
        # The first allocation of a pinned buffer synchronizes the device.
        hash_tensors(tensors, names)
        torch.cuda._sleep(10**9)
        for tensor in tensors.values():
            tensor.fill_(1)
        assert hash_tensors(tensors, names) == expected_digests


@pytest.mark.slow
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_rounds_and_evaluations_keep_the_bits_of_large_tensors(create_cluster, monkeypatch, dtype):
    """The embedding's forward pass writes to its weight, which the evaluation restores from a copy on the disk."""
    monkeypatch.setattr(disk_copies, "_MAX_MEMORY_COPY_BYTES", 0)
    monkeypatch.setattr(host_buffers, "BATCH_BYTES", 6 * 1024**2)
    model = torch.nn.Sequential(torch.nn.Embedding(4001, 1000, max_norm=1), torch.nn.Conv2d(300, 500, 3)).to(dtype)
    weights = {name: convert_to_array(name, value) for name, value in model.state_dict().items()}
    settings = {"compression": "lossless", "close_early": True, "min_updates": 2, "round_interval_seconds": 3600}
    cluster = create_cluster(2, weights=weights, **settings)
    model.to(DEVICE, memory_format=torch.channels_last)
    other_client = Client(cluster[1].path)
    other_tasks = other_client.iter_tasks()

    def evaluate_model(module):
        return {"loss": module[0](torch.arange(4001, device=DEVICE)).float().mean()}

    def take_step():
        callback.on_batch_begin()
        # A copy on another stream would overtake the step.
        torch.cuda._sleep(10**8) if DEVICE == "cuda" else None
        for parameter in model.parameters():
            parameter.data *= 2
        callback.on_batch_end()

    with torch.cuda.stream(torch.cuda.Stream()) if DEVICE == "cuda" else contextlib.nullcontext():
        callback = SwarmCallback(
            model, cluster[0].path, sample_count=1, sync_frequency=2, evaluate_model=evaluate_model
        )
        callback.on_train_begin()
        for round_number in (1, 2):
            base, task = copy.deepcopy(model.state_dict()), next(other_tasks)
            assert_equal(base, {name: convert_to_tensor(array) for name, array in task.weights.items()})
            task.submit({name: array * array.dtype.type(-2) for name, array in task.weights.items()}, 3)
            take_step()
            with callback.use_committed_model():
                assert_equal(model.state_dict(), base)
                evaluate_model(model)
            assert_equal(model.state_dict(), {name: 2 * value for name, value in base.items()})
            take_step()
            assert callback.model_round == round_number
            assert_equal(model.state_dict(), {name: value / -2 for name, value in base.items()})
            assert_equal(callback.get_committed_state_dict(), model.state_dict())
        callback.close()
    other_client.close()
