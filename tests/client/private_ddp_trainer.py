"""One of two ranks that train with Opacus until the budget is spent. Arguments: SITE_DIR RENDEZVOUS_FILE RANK."""

import sys

import torch
from opacus.distributed import DifferentiallyPrivateDistributedDataParallel

from tests.client.test_torch_privacy import Trainer, create_model

torch.distributed.init_process_group("gloo", init_method=f"file://{sys.argv[2]}", rank=int(sys.argv[3]), world_size=2)
trainer = Trainer(DifferentiallyPrivateDistributedDataParallel(create_model()))
trainer.begin_training(sys.argv[1], sync_frequency=10)
trainer.train_model()
