"""The callback for PyTorch Lightning: `Trainer(callbacks=[SwarmCallback(site, sample_count=n)])`.

While it is active, the Trainer's validation and checkpoints use the last committed model, so a monitored score
describes the weights that are saved with it. After `fit`, the Trainer has the script's settings again.
"""

from swarmledger.lightning.callback import SwarmCallback

__all__ = ["SwarmCallback"]
