"""One of two ranks. Its `evaluate_model` creates the submodule `average`, and it prints that bias."""

import sys

import torch
from torch import distributed, nn

from swarmledger.torch import SwarmCallback


def create_average(module):
    module.average = nn.Linear(1, 1)
    module.average.bias.data.fill_(9)
    return {}


if __name__ == "__main__":
    site_directory, store_uri, rank = sys.argv[1:]
    distributed.init_process_group("gloo", init_method=store_uri, rank=int(rank), world_size=2)
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(4, 2), nn.Linear(2, 1))
    callback = SwarmCallback(model, site_directory, sample_count=1, local_tensors="1.*", evaluate_model=create_average)
    callback.on_train_begin()
    callback.restore_added_submodules()
    bias = model.average.bias.item()
    callback.close()
    print(bias)
    distributed.barrier()
    distributed.destroy_process_group()
