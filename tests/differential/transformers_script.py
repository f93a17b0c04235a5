"""A script for Hugging Face's Trainer, and its cases. A case with `refusal` must be refused with that text."""

import contextlib

import torch
import transformers
from transformers.training_args import OptimizerNames

from swarmledger.transformers import SwarmCallback
from tests.differential import workload
from tests.differential.workload import DEVICE, EPOCH_COUNT, STEP_COUNT, STEPS_PER_ROUND

EVALUATION_AT_MERGES = {"eval_strategy": "steps", "eval_steps": STEPS_PER_ROUND, "metric_for_best_model": "loss"}
BEST_MODEL = EVALUATION_AT_MERGES | {"load_best_model_at_end": True, "save_strategy": "steps", "save_steps": 4}
BUILTIN_OPTIMIZER_NAMES = {"adamw_torch", "adamw_torch_fused", "adafactor", "sgd", "adagrad", "rmsprop"}
SCHEDULER_OPTIONS = {
    "cosine_with_min_lr": {"min_lr_rate": 0.1},
    "cosine_warmup_with_min_lr": {"min_lr_rate": 0.1},
    "warmup_stable_decay": {"num_decay_steps": 4},
    "reduce_lr_on_plateau": {"patience": 0, "factor": 0.5, "threshold": 0.99},
    "greedy": {"patience": 0, "factor": 0.5, "threshold": 10.0},
}


def _create_optimizer_case(name):
    case = {"arguments": {"optim": name}, "needs_other_package": name not in BUILTIN_OPTIMIZER_NAMES}
    if name.startswith(("galore", "apollo")):
        case["arguments"] |= {"optim_target_modules": ["body"], "optim_args": "rank=2"}
    if name.startswith("schedule_free"):
        case["refusal"] = "use an optimizer such as AdamW"
    if name.endswith("layerwise"):
        case["refusal"] = "without _layerwise"
    return case


def _create_scheduler_case(name):
    arguments = {"lr_scheduler_type": name, "lr_scheduler_kwargs": SCHEDULER_OPTIONS.get(name, {}), "warmup_steps": 3}
    return {"arguments": arguments | EVALUATION_AT_MERGES}


CASES = {
    **{f"optimizer-{name.value}": _create_optimizer_case(name.value) for name in OptimizerNames},
    **{f"scheduler-{name.value}": _create_scheduler_case(name.value) for name in transformers.SchedulerType},
    **{f"override-{name}": {"override": name} for name in ("LambdaLR", "CosineAnnealingLR", "OneCycleLR", "StepLR")},
    "script-optimizer-Lookahead": {"optimizer": "Lookahead"},
    "script-scheduler": {"optimizer": "Adam", "scheduler": "StepLR", "arguments": {"max_steps": STEP_COUNT}},
    "callback-EarlyStoppingCallback": {
        "callback": lambda: transformers.EarlyStoppingCallback(3),
        "arguments": EVALUATION_AT_MERGES,
    },
    "callback-ProgressCallback": {"arguments": {"disable_tqdm": False}},
    "callback-TensorBoardCallback": {"arguments": {"report_to": ["tensorboard"], "logging_steps": 0.25}},
    "callback-ema-first": {"average_index": 0},
    "callback-ema-last": {"average_index": 1},
    "load_best_model_at_end": {"arguments": BEST_MODEL, "keeps_best_model": True},
    "evaluation-by-steps": {"arguments": {"eval_strategy": "steps", "eval_steps": 5, "eval_on_start": True}},
    "checkpoints-by-epoch": {"arguments": {"eval_strategy": "epoch", "save_strategy": "epoch"}},
    "precision-bf16": {"arguments": {"bf16": True}},
    **({"precision-fp16": {"arguments": {"fp16": True}}} if DEVICE == "cuda" else {}),
    "wrapper-compile": {"arguments": {"torch_compile_backend": "eager", "remove_unused_columns": False}},
    "auto_find_batch_size": {"arguments": {"auto_find_batch_size": True}},
    "accumulation": {"arguments": {"gradient_accumulation_steps": 2}},
    "max_steps": {"arguments": {"max_steps": STEP_COUNT}},
    "iterable-dataset": {"is_iterable": True, "arguments": {"max_steps": STEP_COUNT}},
    "resume": {"resumes": True, "arguments": {"save_strategy": "steps", "save_steps": STEPS_PER_ROUND}},
}


class Model(workload.Network):
    def forward(self, tokens, labels):
        return {"loss": super().forward(tokens, labels)}


class Stream(torch.utils.data.IterableDataset):
    def __init__(self, samples):
        self.samples = samples

    def __iter__(self):
        return iter(self.samples * STEP_COUNT)


class Recorder(transformers.TrainerCallback):
    def __init__(self, trace, is_interrupted):
        self.trace, self.is_interrupted = trace, is_interrupted

    def on_step_begin(self, args, state, control, model, optimizer, **context):
        if self.is_interrupted and state.global_step == STEPS_PER_ROUND:
            raise workload.Interruption
        self.trace.record_step(state.global_step, model, optimizer)


class MovingAverage(transformers.TrainerCallback):
    """Evaluates an average of the weights in every fifth step, and restores the weights afterward."""

    def on_train_begin(self, args, state, control, model, **context):
        self.average = [parameter.detach().clone() for parameter in model.parameters()]

    def on_step_end(self, args, state, control, model, **context):
        for average, parameter in zip(self.average, model.parameters(), strict=True):
            average.lerp_(parameter.detach(), 0.1)
        if state.global_step % 5 == 0:
            control.should_evaluate = True
            self.on_evaluate(args, state, control, model)

    def on_evaluate(self, args, state, control, model, **context):
        for average, parameter in zip(self.average, model.parameters(), strict=True):
            values = parameter.detach().clone()
            parameter.data.copy_(average)
            average.copy_(values)


def create_model(case):
    return Model()


def train_model(case, trace, site_index, site_directory, output_directory):
    if case.get("resumes"):
        with contextlib.suppress(workload.Interruption):
            _run_trainer(case, Recorder(trace, True), site_index, site_directory, output_directory)
    _run_trainer(case, Recorder(trace, False), site_index, site_directory, output_directory)


def _run_trainer(case, recorder, site_index, site_directory, output_directory):
    defaults = {
        "learning_rate": workload.LEARNING_RATE,
        "num_train_epochs": EPOCH_COUNT,
        "per_device_train_batch_size": workload.BATCH_SIZE,
        "warmup_steps": 2,
        "save_strategy": "no",
        "use_cpu": DEVICE == "cpu",
        "disable_tqdm": True,
        "report_to": [],
    }
    arguments = transformers.TrainingArguments(output_directory, **defaults | case.get("arguments", {}))
    script_callbacks = [case["callback"]()] if "callback" in case else []
    if site_directory is not None:
        script_callbacks.append(SwarmCallback(site_directory, **workload.create_callback_options(site_index)))
    if "average_index" in case:
        script_callbacks.insert(case["average_index"], MovingAverage())

    class Trainer(transformers.Trainer):
        def create_scheduler(self, num_training_steps, optimizer=None):
            if "override" in case:
                self.lr_scheduler = workload.create_scheduler(case["override"], self.optimizer, num_training_steps)
            return super().create_scheduler(num_training_steps, optimizer)

    model = create_model(case).to(DEVICE)
    optimizer = workload.create_optimizer(case["optimizer"], model) if "optimizer" in case else None
    scheduler = workload.create_scheduler(case["scheduler"], optimizer, STEP_COUNT) if "scheduler" in case else None
    dataset = workload.create_dataset(site_index, arguments.gradient_accumulation_steps)
    trainer = Trainer(
        model,
        arguments,
        train_dataset=Stream(dataset) if case.get("is_iterable") else dataset,
        eval_dataset=workload.create_dataset(0),
        callbacks=[*script_callbacks, recorder],
        optimizers=(optimizer, scheduler),
    )
    trainer.train(resume_from_checkpoint=bool(case.get("resumes")) and not recorder.is_interrupted)
    recorder.trace.final_settings = {name: str(value) for name, value in vars(arguments).items() if "steps" in name}
    assert not any("_script_class" in dir(value) for value in [*script_callbacks, trainer.lr_scheduler])
    recorder.trace.final_weights = workload.copy_weights(model)
