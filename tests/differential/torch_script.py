"""A plain training loop, and its cases. A case with `refusal` must be refused with that text."""

import contextlib
import copy

import torch
from accelerate import Accelerator
from torch.distributed.algorithms._checkpoint.checkpoint_wrapper import checkpoint_wrapper
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.optim import swa_utils
from torch.utils.data import DataLoader

from swarmledger.torch import SwarmCallback
from tests.differential import workload
from tests.differential.workload import DEVICE, STEP_COUNT, STEPS_PER_ROUND

CASES = {
    **{f"optimizer-{name}": {"optimizer": name} for name in [*workload.OPTIMIZER_NAMES, "Lookahead"]},
    **{f"scheduler-{name}": {"scheduler": name} for name in workload.SCHEDULER_NAMES},
    "scheduler-ReduceLROnPlateau": {"scheduler": "ReduceLROnPlateau", "study_rates": [0.05] * 8 + [0.025] * 4},
    "optimizer-fused": {"optimizer": "AdamW", "optimizer_options": {"fused": True}},
    "optimizer-tensor-rate": {"optimizer": "Adam", "optimizer_options": {"lr": torch.tensor(0.05), "foreach": False}},
    "optimizer-master-weights": {"wrapper": "master_weights", "refusal": "updates no parameter of the model"},
    "wrapper-fsdp": {"wrapper": "fsdp", "refusal": "use DistributedDataParallel"},
    "precision-bfloat16-autocast": {"autocast": torch.bfloat16},
    "precision-float16-autocast": {"autocast": torch.float16},
    "precision-bfloat16": {"dtype": torch.bfloat16},
    "precision-float64": {"dtype": torch.float64},
    **{
        f"wrapper-{name}": {"wrapper": name}
        for name in ("compile", "checkpoint", "data_parallel", "ddp", "zero", "accelerate", "ema")
    },
    "accumulation": {"accumulation": 2},
    "resume": {"resumes": True, "optimizer": "Adam"},
    "resume-SequentialLR": {"resumes": True, "scheduler": "SequentialLR"},
}


def create_model(case):
    return workload.Network(case.get("optimizer") == "SparseAdam").to(case.get("dtype", torch.float32))


def train_model(case, trace, site_index, site_directory, output_directory):
    with contextlib.ExitStack() as stack:
        if case.get("wrapper") in ("ddp", "zero", "fsdp"):
            store = torch.distributed.FileStore(str(output_directory / "store"))
            torch.distributed.init_process_group(
                "nccl" if DEVICE == "cuda" else "gloo", store=store, rank=0, world_size=1
            )
            stack.callback(torch.distributed.destroy_process_group)
        checkpoint = _run_loop(case, trace, site_index, site_directory, None)
        if checkpoint is not None:
            _run_loop(case, trace, site_index, site_directory, checkpoint)


def _run_loop(case, trace, site_index, site_directory, checkpoint):
    network = model = optimized_network = create_model(case).to(DEVICE)
    match case.get("wrapper"):
        case "compile":
            model = torch.compile(network, backend="eager")
        case "checkpoint":
            network.body[0] = checkpoint_wrapper(network.body[0])
        case "data_parallel":
            model = torch.nn.DataParallel(network)
        case "ddp" | "zero":
            model = torch.nn.parallel.DistributedDataParallel(network)
        case "fsdp":
            model = FullyShardedDataParallel(network, device_id=next(network.parameters()).device, use_orig_params=True)
        case "master_weights":
            optimized_network = copy.deepcopy(network)
    average = swa_utils.AveragedModel(network) if case.get("wrapper") == "ema" else None
    optimizer_name = case.get("optimizer", "SGD")
    optimizer = workload.create_optimizer(
        optimizer_name, optimized_network, **copy.deepcopy(case.get("optimizer_options", {}))
    )
    if case.get("wrapper") == "zero":
        optimizer = ZeroRedundancyOptimizer(network.parameters(), torch.optim.Adam, lr=workload.LEARNING_RATE)
    if case.get("wrapper") == "accelerate":
        model, optimizer = Accelerator(cpu=DEVICE == "cpu").prepare(network, optimizer)
    scheduler = workload.create_scheduler(case.get("scheduler", "CosineAnnealingLR"), optimizer, STEP_COUNT)
    scaler = torch.amp.GradScaler(DEVICE, init_scale=64, enabled=case.get("autocast") == torch.float16)
    stateful_objects = (network, optimizer, scheduler)
    for target, state in zip(stateful_objects, checkpoint or (), strict=False):
        target.load_state_dict(state)
    callback = None
    if site_directory is not None:
        options = workload.create_callback_options(site_index)
        callback = SwarmCallback(model, site_directory, optimizer=optimizer, **options)
        monitor = "loss" if case.get("scheduler") == "ReduceLROnPlateau" else ()
        callback.attach_scheduler(scheduler, STEP_COUNT, monitor=monitor)
        callback.on_train_begin()
    batches_per_step = case.get("accumulation", 1)
    batches = _repeat_epochs(DataLoader(workload.create_dataset(site_index), workload.BATCH_SIZE, shuffle=True))
    for step_index in range(0 if checkpoint is None else STEPS_PER_ROUND, STEP_COUNT):
        if case.get("resumes") and checkpoint is None and step_index == STEPS_PER_ROUND:
            return [target.state_dict() for target in stateful_objects]
        trace.record_step(step_index, network, optimizer)
        step_batches = [next(batches) for _ in range(batches_per_step)]

        def compute_gradients(step_batches=step_batches):
            optimizer.zero_grad()
            for batch in step_batches:
                with torch.autocast(DEVICE, case.get("autocast"), enabled="autocast" in case):
                    loss = model(batch["tokens"].to(DEVICE), batch["labels"].to(DEVICE))
                scaler.scale(loss).backward()
            return loss

        if optimizer_name == "LBFGS":
            optimizer.step(compute_gradients)
        else:
            compute_gradients()
            scaler.step(optimizer)
            scaler.update()
        scheduler.step(*([0.0] if case.get("scheduler") == "ReduceLROnPlateau" else []))
        if callback is not None:
            callback.on_batch_end()
        if average is not None:
            average.update_parameters(network)
    if callback is not None:
        assert callback.should_stop
        callback.on_train_end()
    assert "_script_class" not in dir(scheduler)
    trace.final_weights = workload.copy_weights(network)
    return None


def _repeat_epochs(loader):
    while True:
        yield from loader
