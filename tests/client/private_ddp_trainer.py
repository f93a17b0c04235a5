"""One of two ranks that train with Opacus until the budget is spent. Arguments: SITE_DIR RENDEZVOUS_FILE RANK MODE.

A further argument splits the samples, in epochs of a fixed length.
"""

import itertools
import sys

import torch
from opacus.distributed import DifferentiallyPrivateDistributedDataParallel

from tests.client.test_torch_privacy import BatchMemoryManager, Trainer, create_model


def shard_model(model):
    from torch.distributed.fsdp import fully_shard

    mesh = torch.distributed.device_mesh.init_device_mesh("cpu", (2,))
    for layer in (model[0], model[2], model):
        fully_shard(layer, mesh=mesh)
    return model


MODES = {
    "flat": (DifferentiallyPrivateDistributedDataParallel, {}),
    "per_layer": (DifferentiallyPrivateDistributedDataParallel, {"clipping": "per_layer", "max_grad_norm": [0.5] * 4}),
    "ghost": (DifferentiallyPrivateDistributedDataParallel, {"grad_sample_mode": "ghost"}),
    "ghost_ddp": (torch.nn.parallel.DistributedDataParallel, {"grad_sample_mode": "ghost"}),
    "ghost_fsdp": (shard_model, {"grad_sample_mode": "ghost_fsdp"}),
}

torch.distributed.init_process_group("gloo", init_method=f"file://{sys.argv[2]}", rank=int(sys.argv[3]), world_size=2)
wrap_model, options = MODES[sys.argv[4]]
trainer = Trainer(wrap_model(create_model()), **options)
trainer.begin_training(sys.argv[1], sync_frequency=10)
while sys.argv[5:] and not trainer.callback.should_stop:
    manager = BatchMemoryManager(data_loader=trainer.loader, max_physical_batch_size=5, optimizer=trainer.optimizer)
    with manager as loader:
        for batch in itertools.islice(loader, 7):
            if not trainer.callback.should_stop:
                trainer.take_step(batch)
    trainer.callback.on_epoch_end()
trainer.train_model()
