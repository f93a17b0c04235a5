"""A Lightning script, and its cases. A case with `refusal` must be refused with that text."""

import contextlib
import typing

import lightning
import torch
from lightning.fabric.plugins.precision.precision import _PRECISION_INPUT_STR
from lightning.pytorch import callbacks
from lightning.pytorch.loggers import CSVLogger
from torch.utils.data import DataLoader

from swarmledger.lightning import SwarmCallback
from tests.differential import workload
from tests.differential.workload import DEVICE, EPOCH_COUNT, STEP_COUNT, STEPS_PER_ROUND

VALIDATION_AT_MERGES = {"val_check_interval": STEPS_PER_ROUND, "check_val_every_n_epoch": None}
STEP_LIMIT = {"max_epochs": None, "max_steps": STEP_COUNT}
DTYPE_BY_PRECISION = {"64-true": torch.float64, "16-true": torch.float16, "bf16-true": torch.bfloat16}
# These are base classes, or act in `predict` alone.
UNUSED_CALLBACK_NAMES = {"BaseFinetuning", "BasePredictionWriter", "ProgressBar"}
CALLBACK_CASES = {
    "BackboneFinetuning": {"arguments": {"unfreeze_backbone_at_epoch": 1, "should_align": False}, "scheduler": None},
    "BatchSizeFinder": {"arguments": {"max_trials": 1, "init_val": 4, "max_val": 4}},
    "EarlyStopping": {"arguments": {"monitor": "validation_loss"}},
    "EMAWeightAveraging": {"refusal": "on_merged_model"},
    "GradientAccumulationScheduler": {"arguments": {"scheduling": {0: 2}}, "accumulation": 2, "trainer": STEP_LIMIT},
    "LearningRateFinder": {"arguments": {"num_training_steps": 20, "update_attr": False}},
    "ModelCheckpoint": {"arguments": {"monitor": "validation_loss", "save_last": True}},
    "ModelPruning": {"arguments": {"pruning_fn": "l1_unstructured", "parameter_names": ["weight"]}, "refusal": "prune"},
    "OnExceptionCheckpoint": {"arguments": {"dirpath": "."}},
    "SpikeDetection": {"arguments": {"warmup": STEP_COUNT}},
    "StochasticWeightAveraging": {"arguments": {"swa_lrs": 0.01}, "refusal": "on_merged_model"},
    "ThroughputMonitor": {"arguments": {"batch_size_fn": len}},
    "WeightAveraging": {"refusal": "on_merged_model"},
}


class MovingAverage(lightning.Callback):
    """Validates an average of the weights, and restores the weights afterward."""

    def on_train_start(self, trainer, module):
        self.average = [parameter.detach().clone() for parameter in module.parameters()]

    def on_train_batch_end(self, trainer, module, *arguments):
        for average, parameter in zip(self.average, module.parameters(), strict=True):
            average.lerp_(parameter.detach(), 0.1)

    def on_validation_start(self, trainer, module):
        for average, parameter in zip(self.average, module.parameters(), strict=True):
            values = parameter.detach().clone()
            parameter.data.copy_(average)
            average.copy_(values)

    on_validation_end = on_validation_start


CASES = {
    **{f"optimizer-{name}": {"optimizer": name} for name in [*workload.OPTIMIZER_NAMES, "Lookahead"]},
    **{f"epoch-scheduler-{name}": {"scheduler": name, "interval": "epoch"} for name in workload.SCHEDULER_NAMES},
    **{f"step-scheduler-{name}": {"scheduler": name} for name in workload.SCHEDULER_NAMES},
    # The scheduler counts rounds, and not epochs.
    "epoch-scheduler-ReduceLROnPlateau": {
        "scheduler": "ReduceLROnPlateau",
        "interval": "epoch",
        "study_rates": [0.05] * 8 + [0.025] * 4,
    },
    # Alone, the scheduler counts each score again after every step.
    "step-scheduler-ReduceLROnPlateau": {
        "scheduler": "ReduceLROnPlateau",
        "trainer": VALIDATION_AT_MERGES,
        "study_rates": [0.05] * 8 + [0.025] * 4,
    },
    **{
        f"callback-{name}": {"callback": name, **CALLBACK_CASES.get(name, {})}
        for name in sorted(set(callbacks.__all__) - UNUSED_CALLBACK_NAMES)
    },
    **{f"precision-{name}": {"trainer": {"precision": name}} for name in typing.get_args(_PRECISION_INPUT_STR)},
    "callback-ema-first": {"average_index": 0},
    "callback-ema-last": {"average_index": 1},
    "wrapper-compile": {"is_compiled": True},
    "accumulation": {"accumulation": 2, "trainer": {"accumulate_grad_batches": 2}},
    "clipping": {"trainer": {"gradient_clip_val": 0.1}},
    "max_steps": {"trainer": STEP_LIMIT},
    "validation-within-epochs": {"trainer": {"val_check_interval": 2}},
    "manual-optimization": {"is_manual": True},
    "resume": {"resumes": True, "optimizer": "Adam", "trainer": STEP_LIMIT},
}


class Module(lightning.LightningModule):
    def __init__(self, case, trace, site_index):
        super().__init__()
        self.network = workload.Network(case.get("optimizer") == "SparseAdam")
        self.case, self.trace, self.site_index = case, trace, site_index
        self.batch_size = workload.BATCH_SIZE
        self.automatic_optimization = not case.get("is_manual")
        self.is_interrupted = False

    @property
    def backbone(self):
        return self.network.embedding

    def train_dataloader(self):
        dataset = workload.create_dataset(self.site_index, self.case.get("accumulation", 1))
        return DataLoader(dataset, self.batch_size, shuffle=True)

    def val_dataloader(self):
        return DataLoader(workload.create_dataset(0), workload.BATCH_SIZE)

    def training_step(self, batch, batch_index):
        loss = self.network(**batch)
        if not self.automatic_optimization:
            self.optimizers().zero_grad()
            self.manual_backward(loss)
            self.optimizers().step()
            self.lr_schedulers().step()
        return loss

    def validation_step(self, batch, batch_index):
        self.log("validation_loss", self.network(**batch), batch_size=workload.BATCH_SIZE)

    def configure_optimizers(self):
        is_finetuning = self.case.get("callback") == "BackboneFinetuning"
        optimizer = workload.create_optimizer(
            self.case.get("optimizer", "SGD"), self.network.head if is_finetuning else self.network
        )
        name, interval = self.case.get("scheduler", "LambdaLR"), self.case.get("interval", "step")
        if name is None:
            return optimizer
        length = self.trainer.estimated_stepping_batches if interval == "step" else self.trainer.max_epochs
        config = {"scheduler": workload.create_scheduler(name, optimizer, length), "interval": interval}
        return [optimizer], [config | {"monitor": "validation_loss", "strict": False}]


class Recorder(lightning.Callback):
    """The finders remove all callbacks during their trial steps."""

    def on_train_batch_start(self, trainer, module, *arguments):
        if module.is_interrupted and trainer.global_step == STEPS_PER_ROUND:
            raise workload.Interruption
        module.trace.record_step(trainer.global_step, module, trainer.optimizers[0])


def create_model(case, trace=None, site_index=0):
    precision = case.get("trainer", {}).get("precision")
    return Module(case, trace, site_index).to(DTYPE_BY_PRECISION.get(precision, torch.float32))


def train_model(case, trace, site_index, site_directory, output_directory):
    checkpoint_path = None
    if case.get("resumes"):
        with contextlib.suppress(workload.Interruption):
            _fit_model(case, trace, site_index, site_directory, output_directory, None)
        checkpoint_path = output_directory / "resume.ckpt"
    _fit_model(case, trace, site_index, site_directory, output_directory, checkpoint_path)


def _fit_model(case, trace, site_index, site_directory, output_directory, checkpoint_path):
    module = create_model(case, trace, site_index)
    module.is_interrupted = case.get("resumes") and checkpoint_path is None
    script_callbacks = []
    if site_directory is not None:
        script_callbacks.append(SwarmCallback(site_directory, **workload.create_callback_options(site_index)))
    if "average_index" in case:
        script_callbacks.insert(case["average_index"], MovingAverage())
    if "callback" in case:
        callback_class = getattr(callbacks, case["callback"])
        script_callbacks.append(callback_class(**case.get("arguments", {})))
    if module.is_interrupted:
        script_callbacks.append(
            callbacks.ModelCheckpoint(output_directory, "resume", every_n_train_steps=STEPS_PER_ROUND)
        )
    trainer = lightning.Trainer(
        callbacks=[*script_callbacks, Recorder()],
        accelerator=DEVICE,
        devices=1,
        logger=CSVLogger(output_directory),
        default_root_dir=output_directory,
        num_sanity_val_steps=0 if "average_index" in case else 1,
        enable_progress_bar="ProgressBar" in case.get("callback", ""),
        **{"max_epochs": EPOCH_COUNT} | case.get("trainer", {}),
    )
    if case.get("is_compiled"):
        module.network = torch.compile(module.network, backend="eager")
    trainer.fit(module, ckpt_path=checkpoint_path)
    trace.final_settings = _read_settings(trainer)
    schedulers = [config.scheduler for config in trainer.lr_scheduler_configs]
    assert not any("_script_class" in dir(value) for value in [*trainer.callbacks, *schedulers])
    trace.final_weights = workload.copy_weights(module)


def _read_settings(trainer):
    classes = [type(value) for value in (trainer, trainer.strategy, trainer.fit_loop.epoch_loop.val_loop)]
    return classes, trainer.max_epochs, trainer.max_steps, trainer.min_epochs, trainer.check_val_every_n_epoch
