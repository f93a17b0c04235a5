# An evaluation changed the training, or a score or checkpoint had other weights

**Found by** models acting as testers of the connectors and of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A `loralib` backbone drifted | Modes were restored by assignment | `train()` switches them, and weights move in training mode |
| Under autocast, the local weights' score was signed | Cached casts | The cache is cleared around loads and evaluations |
| NumPy's and Python's random states advanced | Only PyTorch's was saved | All three are |
| `trainer.evaluate()` in `evaluate_model` cancelled the best model | It cleared the Trainer's flags, and logged | The flags are restored, and the call is hidden from logs and callbacks |
| `on_save_checkpoint`, `on_save` and an overridden `evaluate` saw local weights | Only inner methods held the committed model | The outer ones do |
| Early stopping ignored a second evaluation set | The first set spent the model's one call | Only a call with the metric counts |
| A Lightning hook after the callback's was missing from the update | Order of the hooks | They run before a submission |

**Hugging Face.** Its steps now end after all `on_step_end` hooks. A first attempt was removed, because a callback that swaps in an average for an evaluation had its average submitted, as one before this callback always did. If most sampled weights change in those hooks, the step now ends after the evaluation (`bug-swapped-average-is-submitted.md`). That evaluation scores the previous model, and a study that ends there costs one discarded step. During such a swap, `on_evaluate` runs after the committed model has left the module.

**`max_norm`.** A forward pass scales rows of such an embedding in place. After `evaluate_model`, `on_merged_model` therefore saved other bytes than the ledger's, and a module with no other shared parameter seemed to hold another model. Evaluations and hooks now restore the rows that were only scaled.

**`save_model`** wrote the folded weights of a `loralib` layer in evaluation mode, so the adapter was applied twice after a load. A model acting as tester of the clients found it. It now reads in training mode too.

**Regressions.** A model acting as tester of this fix found three, each now with a test: `train()` raised for a module of `torch.export`, the skipped Lightning hook made the module unpicklable, and a subset that `on_merged_model` drew from NumPy was the same in every round.

**Metrics of `on_evaluate`.** See `bug-hidden-evaluation-lacks-callback-metrics.md`.

**Cost.** Each Lightning checkpoint swaps the weights.

**Tests.** `tests/client/test_torch_side_effects.py`, `test_lightning.py` and `test_transformers.py`.
