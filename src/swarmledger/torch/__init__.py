"""The PyTorch adapter: `SwarmCallback`, `save_model`, `load_model` and `load_published_model`."""

try:
    import torch  # noqa: F401
except ModuleNotFoundError as error:
    raise ModuleNotFoundError("swarmledger.torch needs PyTorch: pip install 'swarmledger[torch]'") from error

from swarmledger.torch.callback import SwarmCallback
from swarmledger.torch.distributed_checkpoints import patch_distributed_checkpoints
from swarmledger.torch.model_file import load_model, save_model
from swarmledger.torch.published_model import load_published_model

__all__ = ["SwarmCallback", "load_model", "load_published_model", "save_model"]

patch_distributed_checkpoints()
