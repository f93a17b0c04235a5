"""Two ranks that train with Lightning's DDP, and save a checkpoint on an exception. As a script: `SITE_DIR`."""

import sys

import lightning
import torch
from lightning.pytorch.callbacks import OnExceptionCheckpoint

from swarmledger.lightning import SwarmCallback
from tests.client.test_lightning import LOADER, CounterModule

if __name__ == "__main__":
    torch.set_num_threads(1)
    callbacks = [SwarmCallback(sys.argv[1], sample_count=6), OnExceptionCheckpoint(sys.argv[1], "shutdown")]
    settings = {"accelerator": "cpu", "devices": 2, "max_epochs": 1, "logger": False, "default_root_dir": sys.argv[1]}
    lightning.Trainer(callbacks=callbacks, **settings).fit(CounterModule(), LOADER)
