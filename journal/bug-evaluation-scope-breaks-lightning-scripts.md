# Lightning: four regressions in `evaluate_model`

**Found by** a model acting as tester of the clients. The fixes for [stale scores](bug-evaluate-model-reads-stale-callback-metrics.md) and [TorchMetrics objects](bug-metric-object-counts-evaluate-model.md) caused them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The function's own confusion matrix was empty after `fit`. | Each validation reset it. | Its state returns if the validation's batches have not updated it. |
| `EarlyStopping` lacked a name that the function had assigned in `callback_metrics`. | The whole cache was restored. | Only logged names are restored. |
| Two hooks that log one name ended the trainer. | Both ran under one hook name. | Each set of options has its own entry. |
| DDP hung if only rank 0 evaluated. | `on_step` with `sync_dist` reduced in each `log`. | The function's entries are reduced when they are read. |

**Cost.** An object that both the function and `on_validation_epoch_end` update, but no batch, counted both until a [later fix](bug-validation-end-hook-counts-evaluate-model.md).

**Tests.** `test_metric_that_evaluate_model_assigns_stays` and the three after it in `tests/client/test_lightning.py`.
