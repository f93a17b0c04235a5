"""The trainers of `benchmarks.large_model`: one per interface, around the same module and the same steps."""

import argparse
import hashlib
import importlib
import math
import os
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from multiprocessing.synchronize import Barrier
from pathlib import Path

import numpy as np
import torch
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from swarmledger import Client
from swarmledger.client.http import ApiConnection
from swarmledger.client.update import encode_weights
from swarmledger.merge.layout import ModelLayout
from swarmledger.merge.schema import TensorSpec
from swarmledger.torch import SwarmCallback
from swarmledger.torch.state import convert_to_array, convert_to_tensor

WEIGHT_SCALE = 0.02
_MAX_WIDTH = 2048
_SAMPLE_LENGTH = 200_000
_TIMEOUT_SECONDS = 900


def list_shapes(parameter_count: int, tensor_count: int | None) -> list[tuple[int, ...]]:
    """Return the shapes of a transformer's layers, or of `tensor_count` matrices and vectors of varied sizes."""
    if tensor_count:
        width = math.isqrt(parameter_count // tensor_count)
        return [(width + index % 5, 2 * width - 4) if index % 2 else (width,) for index in range(tensor_count)]
    width = min(_MAX_WIDTH, math.isqrt(parameter_count // 64))
    layer = [(width, width)] * 4 + [(4 * width, width), (4 * width, width), (width, 4 * width), (width,), (width,)]
    return layer * round(parameter_count / sum(map(math.prod, layer)))


def get_shard(value: torch.Tensor) -> torch.Tensor:
    return getattr(value, "_local_tensor", value).detach()


class NoiseModel(torch.nn.Module):
    """A step adds a slice of one Gaussian pool to each tensor, which costs a single pass over the model."""

    def __init__(self, options: argparse.Namespace, device: str = "cpu") -> None:
        super().__init__()
        mesh = init_device_mesh(device, (options.ranks,)) if distributed.is_initialized() else None
        shapes, dtype = list_shapes(options.parameters, options.tensors), getattr(torch, options.dtype)
        self.layers = torch.nn.ModuleList(torch.nn.Module() for _ in shapes)
        for layer, shape in zip(self.layers, shapes, strict=True):
            layer.weight = torch.nn.Parameter(torch.zeros(shape, dtype=dtype, device=device))
            if mesh is not None:
                fully_shard(layer, mesh=mesh)
        pool_length = max(map(math.prod, shapes)) + 2**20
        self._pool = torch.randn(pool_length, generator=torch.Generator().manual_seed(0)).to(device, dtype)

    def add_noise(self, scale: float, seed: list[int]) -> None:
        offsets = np.random.default_rng(seed).integers(2**20, size=len(self.layers)).tolist()
        for layer, offset in zip(self.layers, offsets, strict=True):
            values = get_shard(layer.weight).view(-1)
            values.add_(self._pool[offset : offset + len(values)], alpha=scale)

    def sample_values(self) -> np.ndarray:
        """Of a sharded model, return a sample of this rank's shards."""
        shards = [get_shard(layer.weight).view(-1) for layer in self.layers]
        stride = sum(map(len, shards)) // _SAMPLE_LENGTH | 1
        return torch.cat([shard[::stride].float() for shard in shards]).cpu().numpy()

    def compute_hash(self) -> str:
        """Return the SHA-256 of the canonical file. Rank 0 hashes one shard at a time, which FSDP cuts along rows."""
        dtype_name, state = {torch.float32: "F32", torch.bfloat16: "BF16"}[self._pool.dtype], self.state_dict()
        layout = ModelLayout(TensorSpec(name, dtype_name, tuple(value.shape)) for name, value in state.items())
        digest, is_sharded = hashlib.sha256(layout.header), distributed.is_initialized()
        for spec in layout.tensors:
            shard = get_shard(state[spec.name]).cpu()
            if is_sharded and distributed.get_rank():
                distributed.send(shard, 0)
                continue
            digest.update(shard.view(torch.uint8).numpy())
            for rank in range(1, distributed.get_world_size() if is_sharded else 0):
                buffer = np.empty(max(0, min(shard.nbytes, state[spec.name].nbytes - rank * shard.nbytes)), np.uint8)
                distributed.recv(torch.from_numpy(buffer), rank)
                digest.update(buffer)
        hashes = [digest.hexdigest()]
        if is_sharded:
            distributed.broadcast_object_list(hashes, device=torch.device("cpu"))
        return hashes[0]

    def view_arrays(self) -> dict[str, np.ndarray]:
        return {name: convert_to_array(name, value) for name, value in self.state_dict().items()}

    def forward(self, values: torch.Tensor) -> dict[str, torch.Tensor]:
        return {"loss": self.layers[0].weight.view(-1)[0].float() * 0}


@dataclass
class SiteRecord:
    """`model_hashes` and `models` begin with the initial model. `models` and `updates` are samples of the values."""

    sample_count: int
    module_bytes: int = 0
    start_times: list[float] = field(default_factory=list)
    """The Unix time at which each blocked time began."""
    blocked_seconds: list[float] = field(default_factory=list)
    cpu_seconds: list[float] = field(default_factory=list)
    model_hashes: list[str] = field(default_factory=list)
    models: list[np.ndarray] = field(default_factory=list)
    updates: list[np.ndarray] = field(default_factory=list)


class TimedSite:
    """The time from `train_model` to `record_model` is the blocked time. All sites begin it together."""

    def __init__(self, index: int, directory: Path, options: argparse.Namespace, barrier: Barrier) -> None:
        self.directory, self.round_count, self.model = directory, options.rounds, NoiseModel(options, options.device)
        self.record = SiteRecord(sample_count=1200 // (index + 1))
        self._index, self._options, self._barrier = index, options, barrier
        self._start_time = self._start_cpu_seconds = 0.0
        self.callback_options = {"sample_count": self.record.sample_count, "sync_frequency": 1}
        self.callback_options |= {"evaluate_model": lambda module: {"loss": 0.0}} if options.evaluate else {}
        self.device = options.device

    def wait_for_sites(self) -> None:
        """Between the two waits, `relay_barrier` waits for the other hosts."""
        self._barrier.wait()
        self._barrier.wait()

    def train_model(self) -> None:
        self.model.add_noise(WEIGHT_SCALE * self._options.step_scale, [self._index + 1, len(self.record.updates)])
        self.record.updates.append(self.model.sample_values())
        time.sleep(max(0.0, self._start_time + self._options.training_seconds - time.monotonic()))
        self.wait_for_sites()
        self._start_time = time.monotonic()
        self.record.start_times.append(time.time())
        self._start_cpu_seconds = time.process_time()

    def record_model(self) -> None:
        if self.record.updates:
            self.record.blocked_seconds.append(time.monotonic() - self._start_time)
            self.record.cpu_seconds.append(time.process_time() - self._start_cpu_seconds)
        self.wait_for_sites()
        self._start_time = time.monotonic()
        self.record.model_hashes.append(self.model.compute_hash())
        self.record.models.append(self.model.sample_values())


def run_callback(site: TimedSite) -> None:
    callback = SwarmCallback(site.model, site.directory, **site.callback_options)
    callback.on_train_begin()
    site.record_model()
    for _ in range(site.round_count):
        site.train_model()
        callback.on_batch_end()
        site.record_model()
    callback.on_train_end()


def run_client(site: TimedSite) -> None:
    client, arrays, state = Client(site.directory), site.model.view_arrays(), site.model.state_dict()

    def load_weights(weights: dict[str, np.ndarray]) -> None:
        for name, array in weights.items():
            state[name].copy_(convert_to_tensor(array))
        site.record_model()

    for task in client.iter_tasks():
        load_weights(task.weights)
        site.train_model()
        task.submit(arrays, site.record.sample_count)
    del task
    load_weights(client.get_model().weights)


def run_client_in_place(site: TimedSite) -> None:
    client, arrays = Client(site.directory), site.model.view_arrays()
    for task in client.iter_tasks(destination=arrays):
        site.record_model()
        site.train_model()
        task.submit(arrays, site.record.sample_count)
    client.get_model(destination=arrays)
    site.record_model()


def run_http(site: TimedSite) -> None:
    """This trainer neither allocates nor verifies, so its figures are the peer's alone."""
    connection = ApiConnection.from_site(site.directory)
    layout, parts = encode_weights(site.model.view_arrays())
    for round_number in range(site.round_count + 1):
        if round_number:
            site.train_model()
            query = f"base_model_hash={site.record.model_hashes[-1]}&sample_count={site.record.sample_count}"
            path, headers = f"/v1/rounds/{round_number}/update?{query}", {"Content-Length": str(layout.file_size)}
            with connection.open_response("PUT", path, headers, parts, _TIMEOUT_SECONDS):
                pass
        path = f"/v1/rounds/{round_number}/model?wait=300"
        with connection.open_response("GET", path, timeout_seconds=_TIMEOUT_SECONDS) as response:
            response.read(len(layout.header))
            for part in parts[1:]:
                response.readinto(part)
        site.record_model()


class _NoiseOptimizer(torch.optim.Optimizer):
    def __init__(self, site: TimedSite) -> None:
        super().__init__(site.model.parameters(), {"lr": 1.0})
        self._site = site

    def step(self, closure: Callable[[], object] | None = None) -> None:
        if closure is not None:
            closure()
        self._site.train_model()


def run_lightning(site: TimedSite) -> None:
    import lightning

    from swarmledger.lightning import SwarmCallback

    class Module(lightning.LightningModule):
        def __init__(self) -> None:
            super().__init__()
            self.layers = site.model.layers

        def training_step(self, batch: torch.Tensor) -> torch.Tensor:
            site.record_model()
            return site.model(batch)["loss"]

        def configure_optimizers(self) -> torch.optim.Optimizer:
            return _NoiseOptimizer(site)

        def on_train_end(self) -> None:
            site.record_model()

    callbacks = [SwarmCallback(site.directory, **site.callback_options)]
    outputs = dict.fromkeys(("logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"), False)
    trainer = lightning.Trainer(accelerator=site.device, callbacks=callbacks, **outputs)
    trainer.fit(Module(), torch.utils.data.DataLoader(torch.zeros(site.round_count + 1)))


def run_transformers(site: TimedSite) -> None:
    import transformers

    from swarmledger.transformers import SwarmCallback

    class Recorder(transformers.TrainerCallback):
        def on_step_begin(self, *arguments: object, **options: object) -> None:
            site.record_model()

        on_train_end = on_step_begin

    callback = SwarmCallback(site.directory, schedule_length=9, **site.callback_options)
    optimizer = _NoiseOptimizer(site)
    with tempfile.TemporaryDirectory(dir=site.directory.parent) as output_directory:
        outputs = {"save_strategy": "no", "logging_strategy": "no", "report_to": [], "disable_tqdm": True}
        trainer = transformers.Trainer(
            site.model,
            transformers.TrainingArguments(output_directory, use_cpu=site.device == "cpu", max_grad_norm=0, **outputs),
            train_dataset=[{"values": torch.zeros(1)}] * 100,
            callbacks=[callback, Recorder()],
            optimizers=(optimizer, torch.optim.lr_scheduler.LambdaLR(optimizer, lambda step: 1.0)),
        )
        trainer.remove_callback(transformers.PrinterCallback)
        trainer.train()


TRAINERS = {
    "callback": run_callback,
    "client": run_client,
    "client-in-place": run_client_in_place,
    "http": run_http,
    "lightning": run_lightning,
    "transformers": run_transformers,
}


def import_interface(interface: str) -> None:
    """A framework's own memory does not count as the trainer's use."""
    if interface in ("lightning", "transformers"):
        os.environ["TRANSFORMERS_VERBOSITY"] = "error"
        importlib.import_module(f"swarmledger.{interface}")
        assert importlib.import_module(interface).Trainer
