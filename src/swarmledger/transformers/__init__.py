"""The callback for Hugging Face's Trainer: `Trainer(..., callbacks=[SwarmCallback(site, sample_count=n)])`.

While it is active, the Trainer's evaluations and checkpoints use the last committed model, so a monitored score
describes the weights that are saved with it. `TrainingArguments` is never modified.
"""

from swarmledger.transformers.callback import SwarmCallback

__all__ = ["SwarmCallback"]
