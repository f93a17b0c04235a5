"""A convolutional tumor detector in PyTorch. The lines marked `swarm` are all that a local script needs to add.

python examples/pytorch_cnn.py --write-initial-model initial.safetensors
python examples/pytorch_cnn.py SITE_DIR [--output final.safetensors]
"""

import argparse
from pathlib import Path

import torch
from torch import nn
from torch.utils.data import DataLoader, Subset, TensorDataset

from swarmledger.demo.model import compute_auc
from swarmledger.demo.scans import create_site_profile, generate_dataset, get_site_name
from swarmledger.torch import SwarmCallback, save_model  # swarm


def create_model():
    return nn.Sequential(
        nn.Conv2d(1, 16, kernel_size=5),
        nn.BatchNorm2d(16),
        nn.ReLU(),
        nn.Conv2d(16, 32, kernel_size=5, stride=2),
        nn.BatchNorm2d(32),
        nn.ReLU(),
        nn.AdaptiveMaxPool2d(1),
        nn.Flatten(),
        nn.Linear(32, 1),
    )


def load_dataset(site_name, split):
    """Generate synthetic scans. A real trainer reads its site's data here."""
    profile = create_site_profile(site_name)
    dataset = generate_dataset(profile, split, profile.sample_count if split == "train" else 200)
    return TensorDataset(torch.from_numpy(dataset.scans)[:, None], torch.from_numpy(dataset.labels))


def train_site(arguments):
    site_name = get_site_name(arguments.site_directory)
    dataset = load_dataset(site_name, "train")
    validation_scans, validation_labels = load_dataset(site_name, "validation").tensors
    model = create_model()
    optimizer = torch.optim.Adam(model.parameters(), lr=0.003)

    def compute_metrics(model):
        return {"auc": compute_auc(model(validation_scans)[:, 0].numpy(), validation_labels.numpy())}

    callback = SwarmCallback(  # swarm
        model,
        arguments.site_directory,
        sample_count=len(dataset),
        evaluate_model=compute_metrics,
        evaluation_sample_count=len(validation_labels),
        sync_frequency=arguments.sync_frequency,
        dry_run=arguments.dry_run,
    )
    callback.on_train_begin()  # swarm
    # The study of one fold in a cross-validation leaves out a fifth of the scans.
    indices = [index for index in range(len(dataset)) if index % 5 != callback.config.get("fold")]
    loader = DataLoader(Subset(dataset, indices), batch_size=16, shuffle=True, drop_last=True)
    reported_round = None
    while not callback.should_stop:  # swarm
        for scans, labels in loader:
            if callback.round not in (reported_round, None):
                reported_round = callback.round
                print(f"round {callback.round}: base AUC {callback.base_model_metrics['auc']:.3f}", flush=True)
            optimizer.zero_grad()
            nn.functional.binary_cross_entropy_with_logits(model(scans)[:, 0], labels).backward()
            optimizer.step()
            callback.on_batch_end()  # swarm
    callback.on_train_end()  # swarm
    if arguments.dry_run:
        return
    print(f"final model: AUC {callback.base_model_metrics['auc']:.3f}")
    if arguments.output:
        save_model(model, arguments.output)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("site_directory", nargs="?", type=Path, help="default: SWARMLEDGER_URL, which the agent sets")
    mode.add_argument("--write-initial-model", metavar="FILE", help="write the untrained model and exit")
    parser.add_argument("--output", metavar="FILE", help="write the final model")
    parser.add_argument("--sync-frequency", type=int, default=200, help="most batches per round (default: 200)")
    parser.add_argument("--dry-run", action="store_true", help="check one update and submit nothing")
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
