"""A tumor detector in PyTorch Lightning. Lines marked `swarm` are all that a local script needs to add.

python examples/lightning_classifier.py --write-initial-model initial.safetensors
python examples/lightning_classifier.py SITE_DIR [--devices 2] [--output final.safetensors]
"""

import argparse
import os
from pathlib import Path

import lightning
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from swarmledger.demo.model import compute_auc
from swarmledger.demo.scans import create_site_profile, generate_dataset, get_site_name
from swarmledger.lightning import SwarmCallback  # swarm
from swarmledger.torch import save_model  # swarm


class TumorDetector(lightning.LightningModule):
    def __init__(self, positive_weight=1.0):
        super().__init__()
        self.network = nn.Sequential(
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
        # The buffers of a loss stay at the site.
        self.loss = nn.BCEWithLogitsLoss(pos_weight=torch.tensor(positive_weight))

    def forward(self, scans):
        return self.network(scans)[:, 0]

    def training_step(self, batch, batch_index):
        return self.loss(self(batch[0]), batch[1])

    def validation_step(self, batch, batch_index):
        self.log("validation_loss", self.loss(self(batch[0]), batch[1]), sync_dist=True)

    def configure_optimizers(self):
        optimizer = torch.optim.Adam(self.parameters(), lr=0.005)
        return [optimizer], [torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, T_max=self.trainer.max_epochs)]


def load_dataset(site_name, split):
    """Generate synthetic scans. A real trainer reads its site's data here."""
    profile = create_site_profile(site_name)
    dataset = generate_dataset(profile, split, profile.sample_count if split == "train" else 200)
    return TensorDataset(torch.from_numpy(dataset.scans)[:, None], torch.from_numpy(dataset.labels))


def train_site(arguments):
    site_name = get_site_name(arguments.site_directory)
    dataset, validation_set = load_dataset(site_name, "train"), load_dataset(site_name, "validation")
    model = TumorDetector(positive_weight=float(1 / dataset.tensors[1].mean() - 1))

    def compute_metrics(model):
        scans, labels = validation_set.tensors
        return {"auc": compute_auc(model(scans.to(model.device)).cpu().numpy(), labels.numpy())}

    callback = SwarmCallback(  # swarm
        arguments.site_directory,
        sample_count=len(dataset),
        evaluate_model=compute_metrics,
        evaluation_sample_count=len(validation_set),
    )
    trainer = lightning.Trainer(
        max_epochs=10,
        devices=arguments.devices,
        default_root_dir=Path("lightning-runs") / site_name,
        enable_progress_bar=False,
        callbacks=[callback],  # swarm
    )
    trainer.fit(model, DataLoader(dataset, batch_size=16, shuffle=True), DataLoader(validation_set, batch_size=200))
    if trainer.is_global_zero:
        print(f"final model: AUC {callback.swarm.base_model_metrics['auc']:.3f}")
        if arguments.output:
            save_model(model, arguments.output)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("site_directory", nargs="?", type=Path, help="default: SWARMLEDGER_URL, which the agent sets")
    mode.add_argument("--write-initial-model", metavar="FILE", help="write the untrained model and exit")
    parser.add_argument("--devices", type=int, default=1, help="processes for DistributedDataParallel (default: 1)")
    parser.add_argument("--output", metavar="FILE", help="write the final model")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    # The network is small, and a trial runs several trainers on one machine.
    torch.set_num_threads(1)
    os.environ.setdefault("OMP_NUM_THREADS", "1")  # Otherwise, Lightning gives all cores to the ranks of DDP.
    if arguments.write_initial_model:
        save_model(TumorDetector(), arguments.write_initial_model)
    else:
        train_site(arguments)


if __name__ == "__main__":
    main()
