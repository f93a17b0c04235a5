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

**Open.** Running later `on_step_end` hooks early was written for Hugging Face too, and removed: a callback that swaps in an average for an evaluation there would have its average submitted. For the same reason `on_evaluate` runs after the committed model has left the module.

**Regressions.** A model acting as tester of this fix found three, each now with a test: `train()` raised for a module of `torch.export`, the skipped Lightning hook made the module unpicklable, and a subset that `on_merged_model` drew from NumPy was the same in every round.

**Cost.** Each Lightning checkpoint swaps the weights.

**Tests.** `tests/client/test_torch_side_effects.py`, `test_lightning.py` and `test_transformers.py`.
