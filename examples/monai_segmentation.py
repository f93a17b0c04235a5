"""A MONAI U-Net with site-specific class weights, FedProx and a one-cycle schedule. Lines marked `swarm` are added.

python examples/monai_segmentation.py --write-initial-model initial.safetensors
python examples/monai_segmentation.py SITE_DIR [--output latest.safetensors]
"""

import argparse
import zlib
from pathlib import Path

import numpy as np
import torch
from monai.data import DataLoader, Dataset, create_test_image_2d
from monai.losses import DiceCELoss
from monai.metrics import compute_dice
from monai.networks.nets import UNet

from swarmledger.demo.scans import get_site_name
from swarmledger.torch import SwarmCallback, save_model  # swarm


def create_model():
    return UNet(spatial_dims=2, in_channels=1, out_channels=2, channels=(8, 16, 32), strides=(2, 2), num_res_units=1)


def load_dataset(site_name, split, scan_count):
    """Generate synthetic scans and masks. A real trainer reads its site's data here."""
    random_state = np.random.RandomState(zlib.crc32(f"{site_name}/{split}".encode()))
    options = {"num_objs": 3, "rad_min": 2, "rad_max": 6, "noise_max": 0.7, "num_seg_classes": 1}
    pairs = [create_test_image_2d(32, 32, random_state=random_state, **options) for _ in range(scan_count)]
    return Dataset([{"image": image[None].astype(np.float32), "label": mask[None]} for image, mask in pairs])


def train_site(arguments):
    site_name = get_site_name(arguments.site_directory)
    dataset = load_dataset(site_name, "train", 64)
    validation_batch = next(iter(DataLoader(load_dataset(site_name, "validation", 32), batch_size=32)))
    loader = DataLoader(dataset, batch_size=8, shuffle=True)
    model = create_model()
    lesion_fraction = float(np.mean([item["label"] for item in dataset]))
    class_weights = torch.tensor([lesion_fraction, 1 - lesion_fraction]).sqrt()
    loss_function = DiceCELoss(to_onehot_y=True, softmax=True, weight=class_weights)
    optimizer = torch.optim.AdamW(model.parameters())
    scheduler = torch.optim.lr_scheduler.OneCycleLR(optimizer, max_lr=0.01, total_steps=1000)

    def compute_metrics(model):
        predictions = model(validation_batch["image"]).argmax(dim=1, keepdim=True)
        return {"dice": compute_dice(predictions, validation_batch["label"]).nanmean()}

    def save_checkpoint(model, round_number):
        print(f"round {round_number}: Dice {callback.base_model_metrics['dice']:.3f}", flush=True)
        if arguments.output:
            save_model(model, arguments.output)

    callback = SwarmCallback(  # swarm
        model,
        arguments.site_directory,
        sample_count=len(dataset),
        evaluate_model=compute_metrics,
        evaluation_sample_count=len(validation_batch["label"]),
        on_merged_model=save_checkpoint,
        optimizer=optimizer,
        proximal_mu=0.01,
    )
    callback.attach_scheduler(scheduler)  # swarm
    callback.on_train_begin()  # swarm
    while not callback.should_stop:  # swarm
        for batch in loader:
            optimizer.zero_grad()
            loss_function(model(batch["image"]), batch["label"]).backward()
            optimizer.step()
            scheduler.step()
            callback.on_batch_end()  # swarm
    callback.on_train_end()  # swarm


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("site_directory", nargs="?", type=Path, help="default: SWARMLEDGER_URL, which the agent sets")
    mode.add_argument("--write-initial-model", metavar="FILE", help="write the untrained model and exit")
    parser.add_argument("--output", metavar="FILE", help="write each round's merged model")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    # The network is small, and a trial runs several trainers on one machine.
    torch.set_num_threads(1)
    if arguments.write_initial_model:
        save_model(create_model(), arguments.write_initial_model)
    else:
        train_site(arguments)


if __name__ == "__main__":
    main()
