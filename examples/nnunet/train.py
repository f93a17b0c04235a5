"""nnU-Net v2 through the agent. Lines marked `swarm` are added to nnU-Net's own training.

One site plans on its data, and writes plans.json beside this file. The plans are then a part of the approved code, so
every site preprocesses alike and builds the same network. They reveal that site's spacings and intensity statistics.

python train.py --plan Dataset001_Lesions --write-initial-model ../initial.safetensors
swarmledger study create SITE study.toml --model ../initial.safetensors --code . --sweep training.fold=0,1,2,3,4

Each site sets nnUNet_raw and nnUNet_preprocessed under [environment] in its agent.toml, and NNUNET_DATASET if its
dataset has another name. SWARMLEDGER_STATE_DIRECTORY gets the final checkpoint, for nnUNetv2_predict.
"""

import argparse
import fcntl
import json
import os
from pathlib import Path

import numpy as np
import torch
from nnunetv2.experiment_planning import plan_and_preprocess_api as planning
from nnunetv2.training.nnUNetTrainer.nnUNetTrainer import nnUNetTrainer
from nnunetv2.utilities.dataset_name_id_conversion import maybe_convert_to_dataset_name
from nnunetv2.utilities.label_handling.label_handling import determine_num_input_channels
from nnunetv2.utilities.plans_handling.plans_handler import PlansManager

from swarmledger import Client  # swarm
from swarmledger.preprocessing import hash_preprocessing  # swarm
from swarmledger.torch import SwarmCallback, save_model  # swarm

PLANS_PATH = Path(__file__).with_name("plans.json")
PROCESS_COUNT = int(os.environ.get("nnUNet_def_n_proc", 8))  # noqa: SIM112


def get_dataset_path(variable, dataset_name):
    return Path(os.environ[variable], dataset_name)


def get_dataset_id(dataset_name):
    return int(dataset_name.removeprefix("Dataset")[:3])


def read_dataset_json(dataset_name):
    return json.loads((get_dataset_path("nnUNet_raw", dataset_name) / "dataset.json").read_text())


def get_task(dataset_json):
    """Return what must be equal in every site's dataset.json."""
    return {key: dataset_json.get(key) for key in ("channel_names", "labels", "regions_class_order")}


def write_plans(dataset_name, configuration):
    planning.extract_fingerprint_dataset(get_dataset_id(dataset_name), num_processes=PROCESS_COUNT, verbose=False)
    plans, _ = planning.plan_experiment_dataset(get_dataset_id(dataset_name))
    if configuration not in plans["configurations"]:
        raise SystemExit(f"the plans have no configuration {configuration}, only {', '.join(plans['configurations'])}")
    shared = {"configuration": configuration, "task": get_task(read_dataset_json(dataset_name)), "plans": plans}
    PLANS_PATH.write_text(json.dumps(shared, indent=2))


def create_network(shared):
    plans = PlansManager(shared["plans"])
    configuration = plans.get_configuration(shared["configuration"])
    dataset_json = {key: value for key, value in shared["task"].items() if value is not None}
    channel_count = determine_num_input_channels(plans, configuration, dataset_json)
    head_count = plans.get_label_manager(dataset_json).num_segmentation_heads
    return nnUNetTrainer.build_network_architecture(plans, configuration, channel_count, head_count, True)


def preprocess_dataset(shared, dataset_name):
    """Return this site's plans. The folds of a sweep share one preprocessed copy, which the plans' hash names."""
    configuration, plans_name = shared["configuration"], f"swarm{hash_preprocessing(shared)[-16:]}"
    plans = shared["plans"] | {"dataset_name": dataset_name, "plans_name": plans_name}
    plans["configurations"][configuration]["data_identifier"] = f"{plans_name}_{configuration}"
    (directory := get_dataset_path("nnUNet_preprocessed", dataset_name)).mkdir(parents=True, exist_ok=True)
    with open(directory / "swarm.lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (marker_path := directory / f"{plans_name}.complete").exists():
            (directory / f"{plans_name}.json").write_text(json.dumps(plans))
            (directory / "dataset.json").write_text(json.dumps(read_dataset_json(dataset_name)))
            # The trainer copies the fingerprint to its results. The shared plans do not depend on it.
            options = {"num_processes": PROCESS_COUNT, "verbose": False, "clean": False}
            planning.extract_fingerprint_dataset(get_dataset_id(dataset_name), **options)
            planning.preprocess_dataset(get_dataset_id(dataset_name), plans_name, [configuration], [PROCESS_COUNT])
            marker_path.touch()
    return plans


def train_site():
    shared, config = json.loads(PLANS_PATH.read_text()), Client().get_status()["training"]  # swarm
    dataset_name = os.environ.get("NNUNET_DATASET", shared["plans"]["dataset_name"])
    if get_task(dataset_json := read_dataset_json(dataset_name)) != shared["task"]:
        raise SystemExit(f"dataset.json of {dataset_name} has {get_task(dataset_json)}, expected {shared['task']}")
    os.environ["nnUNet_results"] = os.environ["SWARMLEDGER_STATE_DIRECTORY"]  # noqa: SIM112
    plans = preprocess_dataset(shared, dataset_name) | {"continue_training": False}
    device = torch.device("cuda" if torch.cuda.is_available() else "cpu")
    trainer = nnUNetTrainer(plans, shared["configuration"], config["fold"], dataset_json, device)
    trainer.on_train_start()
    training_cases, validation_cases = trainer.do_split()

    def compute_metrics(network):
        batch_count = config.get("validation_batches", trainer.num_val_iterations_per_epoch)
        with torch.no_grad():
            outputs = [trainer.validation_step(next(trainer.dataloader_val)) for _ in range(batch_count)]
        true_positives, false_positives, false_negatives = (
            sum(output[key] for output in outputs) for key in ("tp_hard", "fp_hard", "fn_hard")
        )
        voxel_counts = 2 * true_positives + false_positives + false_negatives
        dice_scores = 2 * true_positives[voxel_counts > 0] / voxel_counts[voxel_counts > 0]
        loss = np.mean([output["loss"] for output in outputs])
        return {"loss": loss} | ({"dice": dice_scores.mean()} if len(dice_scores) else {})

    callback = SwarmCallback(  # swarm
        trainer.network,
        sample_count=len(training_cases),
        evaluate_model=compute_metrics,
        evaluation_sample_count=len(validation_cases),
        optimizer=trainer.optimizer,
    )
    # nnU-Net's own schedule, over the study's rounds instead of its epochs.
    callback.attach_scheduler(torch.optim.lr_scheduler.PolynomialLR(trainer.optimizer, 1000, power=0.9))  # swarm
    trainer.network.train()
    callback.on_train_begin()  # swarm
    while not callback.should_stop:  # swarm
        trainer.train_step(next(trainer.dataloader_train))
        callback.on_batch_end()  # swarm
    callback.on_train_end()  # swarm
    trainer.on_train_end()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--plan", metavar="DATASET", help="write plans.json for this dataset in nnUNet_raw")
    parser.add_argument("--configuration", default="3d_fullres", choices=["2d", "3d_fullres"], help="for --plan")
    parser.add_argument("--write-initial-model", metavar="FILE", help="write the untrained network of plans.json")
    arguments = parser.parse_args()
    if arguments.plan:
        write_plans(maybe_convert_to_dataset_name(arguments.plan), arguments.configuration)
    if arguments.write_initial_model:
        save_model(create_network(json.loads(PLANS_PATH.read_text())), arguments.write_initial_model)
    if not (arguments.plan or arguments.write_initial_model):
        train_site()


if __name__ == "__main__":
    main()
