"""One rank of a sharded script for each framework. Alone, a script loads given models where a study would merge."""

import contextlib
import os
import warnings
from dataclasses import dataclass, field
from datetime import timedelta
from pathlib import Path

import lightning
import torch
import transformers
from accelerate import FullyShardedDataParallelPlugin
from accelerate.state import AcceleratorState, DistributedType, PartialState
from lightning.pytorch.strategies import ModelParallelStrategy
from torch import distributed, nn
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import DTensor, distribute_tensor
from torch.distributed.tensor.debug import _clear_sharding_prop_cache
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils.data import DataLoader

import swarmledger.lightning
import swarmledger.transformers
from swarmledger.torch import SwarmCallback, host_buffers
from swarmledger.torch.state import normalize_name

ROUND_COUNT = 3
STEPS_PER_ROUND = 2
STEP_COUNT = ROUND_COUNT * STEPS_PER_ROUND
LOCAL_TENSORS = ["*backbone.*", "*head.*"]


class Interruption(Exception):
    """Ends a script at the start of its second round."""


class Network(nn.Module):
    """No rank count divides 7 or 11, the head has empty shards, and two weights are tied."""

    def __init__(self, head_seed=0):
        super().__init__()
        torch.manual_seed(0)
        self.backbone = nn.Linear(5, 7).requires_grad_(False)
        self.block = nn.Sequential(nn.Linear(7, 12), nn.Tanh(), nn.Linear(12, 11))
        self.gate, self.tied_gate = nn.Linear(11, 1), nn.Linear(11, 1)
        self.tied_gate.weight = self.gate.weight
        self.register_buffer("mean", torch.zeros(()))
        torch.manual_seed(head_seed)
        self.head = nn.Linear(11, 2)
        self.data_seed = distributed.get_rank() if distributed.is_initialized() else 0

    def forward(self, labels=None):
        inputs = torch.randn(6, 5, generator=torch.Generator().manual_seed(self.data_seed))
        values = self.block(self.backbone(inputs.to(self.backbone.weight.dtype)))
        loss = (self.head(values) * self.gate(values) + self.tied_gate(values.tanh()) - 1).float().square().mean()
        if self.training:
            self.mean.lerp_(loss.detach(), 0.5)
        return {"loss": loss}


class Module(lightning.LightningModule):
    def __init__(self, run):
        super().__init__()
        self.network, self.run = run.network, run

    def configure_model(self):
        shard_network(self.network, self.run.case)

    def training_step(self, batch):
        self.run.begin_step()
        return self.network()["loss"]

    def validation_step(self, batch):
        self.network()

    def configure_optimizers(self):
        return create_optimizer(self, self.run.case)


@dataclass
class Run:
    """`models` are those that the script loads by itself, without a `site_directory`."""

    case: dict
    directory: Path
    site_directory: Path | None = None
    models: list = field(default_factory=list)
    trained_weights: list = field(default_factory=list)
    """The whole weights after each step."""
    hook_weights: dict = field(default_factory=dict)
    final_weights: dict = field(default_factory=dict)
    is_restarted: bool = False

    def create_options(self):
        def record_model(module, round_number):
            self.hook_weights[round_number] = gather_weights(self.network)

        options = {"sample_count": 16, "evaluate_model": lambda module: self.network(), "on_merged_model": record_model}
        return options | {"local_tensors": LOCAL_TENSORS if self.case.get("has_local_tensors") else ()}

    def begin_step(self):
        if self.case.get("restarts") and self.site_directory and not self.is_restarted:
            self.is_restarted = len(self.trained_weights) == STEPS_PER_ROUND
            if self.is_restarted:
                raise Interruption

    def end_step(self, optimizer, *arguments):
        # `torch.distributed.checkpoint` creates an optimizer's state by a step without a learning rate.
        if optimizer.param_groups[0]["lr"] == 0:
            return
        self.trained_weights.append(gather_weights(self.network))
        round_number, step_index = divmod(len(self.trained_weights), STEPS_PER_ROUND)
        if self.models and step_index == 0:
            state = {normalize_name(name): value for name, value in self.network.state_dict().items()}
            for name, value in self.models[round_number].items():
                target = state[name]
                if isinstance(target, DTensor):
                    value = distribute_tensor(value, target.device_mesh, target.placements)
                target.copy_(value)


def gather_weights(network):
    return {
        normalize_name(name): (value.full_tensor() if isinstance(value, DTensor) else value).clone()
        for name, value in network.state_dict().items()
    }


def create_optimizer(module, case):
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    return (torch.optim.SGD if case.get("is_stateless") else torch.optim.AdamW)(parameters, lr=0.05)


def shard_network(network, case):
    mesh_shape = case.get("mesh", {"shard": distributed.get_world_size()})
    mesh = init_device_mesh("cpu", tuple(mesh_shape.values()), mesh_dim_names=tuple(mesh_shape))
    if "tensor" in mesh_shape:
        parallelize_module(network.block, mesh["tensor"], {"0": ColwiseParallel(), "2": RowwiseParallel()})
        network.data_seed //= mesh_shape["tensor"]
    if case.get("recomputes_activations"):
        network.block = checkpoint_wrapper(network.block)
    if "shard" in mesh_shape:
        policy = MixedPrecisionPolicy(param_dtype=case.get("compute_dtype"))
        for layer in (network.block, network):
            fully_shard(layer, mesh=mesh["shard"] if "tensor" in mesh_shape else mesh, mp_policy=policy)
    return network


def train_with_torch(run):
    network = shard_network(run.network, run.case)
    optimizer, callback = create_optimizer(network, run.case), None
    if run.site_directory:
        callback = SwarmCallback(network, run.site_directory, **run.create_options())
        callback.on_train_begin()
    with contextlib.closing(callback) if callback else contextlib.nullcontext():
        while len(run.trained_weights) < STEP_COUNT:
            run.begin_step()
            optimizer.zero_grad()
            network()["loss"].backward()
            optimizer.step()
            if callback:
                callback.on_batch_end()
                with callback.use_committed_model(), torch.no_grad():
                    network.eval()()
                    network.train()
        if callback:
            callback.on_train_end()


def train_with_lightning(run):
    callbacks = [lightning.pytorch.callbacks.ModelCheckpoint(run.directory, "resume", every_n_train_steps=1)]
    if run.site_directory:
        callbacks.append(swarmledger.lightning.SwarmCallback(run.site_directory, **run.create_options()))
    trainer = lightning.Trainer(
        accelerator="cpu",
        devices=distributed.get_world_size(),
        strategy=ModelParallelStrategy(distributed.get_world_size(), 1, run.case.get("saves_shards", True)),
        callbacks=callbacks,
        max_steps=STEP_COUNT,
        logger=False,
        enable_progress_bar=False,
        enable_model_summary=False,
    )
    loader = DataLoader(torch.zeros(3 * distributed.get_world_size()))
    trainer.fit(Module(run), loader, loader, ckpt_path=run.directory / "resume.ckpt" if run.is_restarted else None)


def train_with_transformers(run):
    """Accelerate selects FSDP only for accelerators, but its FSDP2 code runs on CPUs too."""
    arguments = transformers.TrainingArguments(
        run.directory,
        use_cpu=True,
        ddp_backend="gloo",
        bf16=run.case.get("compute_dtype") is not None,
        learning_rate=0.05,
        lr_scheduler_type="constant",
        max_steps=STEP_COUNT,
        per_device_train_batch_size=1,
        save_steps=STEPS_PER_ROUND,
        eval_strategy="steps",
        eval_steps=3,
        disable_tqdm=True,
        report_to=[],
    )

    class Interrupter(transformers.TrainerCallback):
        def on_step_begin(self, *arguments, **context):
            run.begin_step()

    callbacks, dataset = [Interrupter()], [{"labels": 0.0}] * 12
    if run.site_directory:
        callbacks.append(swarmledger.transformers.SwarmCallback(run.site_directory, **run.create_options()))
    trainer = transformers.Trainer(run.network, arguments, None, dataset, dataset, callbacks=callbacks)
    plugin = FullyShardedDataParallelPlugin(fsdp_version=2, state_dict_type="SHARDED_STATE_DICT")
    plugin.set_mixed_precision(trainer.accelerator.mixed_precision) if arguments.bf16 else None
    PartialState().distributed_type, AcceleratorState().fsdp_plugin = DistributedType.FSDP, plugin
    trainer.is_fsdp_enabled = True
    trainer.train(resume_from_checkpoint=run.is_restarted)


def create_language_model(path, **options):
    configuration = transformers.LlamaConfig(
        vocab_size=13, hidden_size=8, intermediate_size=11, num_hidden_layers=1, num_attention_heads=2
    )
    if not path.exists():
        transformers.LlamaForCausalLM(configuration).save_pretrained(path)
    return transformers.LlamaForCausalLM.from_pretrained(path, **options)


def train_pretrained_model(path, output_directory, site_directory):
    """Transformers shards this model while it loads it."""
    sharding = transformers.distributed.DistributedConfig(fsdp_size=distributed.get_world_size())
    model = create_language_model(path, distributed_config=sharding)
    options = {"max_steps": STEP_COUNT, "save_strategy": "no", "disable_tqdm": True, "report_to": []}
    arguments = transformers.TrainingArguments(output_directory, use_cpu=True, ddp_backend="gloo", **options)
    callbacks = [swarmledger.transformers.SwarmCallback(site_directory, sample_count=16)] if site_directory else []
    dataset = [dict.fromkeys(("input_ids", "labels"), torch.arange(4) + index % 9) for index in range(96)]
    transformers.Trainer(model, arguments, train_dataset=dataset, callbacks=callbacks).train()
    return gather_weights(model)


def run_script(run):
    train_model = globals()[f"train_with_{run.case.get('framework', 'torch')}"]
    with register_optimizer_step_post_hook(run.end_step):
        try:
            run.network = Network()
            train_model(run)
        except Interruption:
            _reset_accelerate()
            run.network = Network(head_seed=1)
            train_model(run)
    assert any(isinstance(parameter, DTensor) for parameter in run.network.state_dict().values())
    run.final_weights = gather_weights(run.network)
    del run.network
    return run


def run_rank(function, rank, rank_count, store_path, *arguments):
    """Call `function` in a worker process, as one rank of a new process group."""
    torch.set_num_threads(1)
    warnings.simplefilter("ignore")
    # Several tensors then share a batch, and others exceed it.
    host_buffers.BATCH_BYTES = 200
    variables = {"RANK": rank, "LOCAL_RANK": rank, "WORLD_SIZE": rank_count, "LOCAL_WORLD_SIZE": rank_count}
    os.environ.update({name: str(value) for name, value in variables.items()}, MASTER_ADDR="127.0.0.1", MASTER_PORT="0")
    _reset_accelerate()
    store = distributed.FileStore(str(store_path), rank_count)
    distributed.init_process_group("gloo", store=store, rank=rank, world_size=rank_count, timeout=timedelta(minutes=3))
    try:
        result = function(*arguments)
        distributed.barrier()
        return result
    finally:
        distributed.destroy_process_group()
        _clear_sharding_prop_cache()


def _reset_accelerate():
    AcceleratorState._reset_state(reset_partial_state=True)
    for name in [name for name in os.environ if name.startswith("ACCELERATE_")]:
        del os.environ[name]
