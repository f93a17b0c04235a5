# Lightning: `evaluate_model` read another model's score from `trainer.callback_metrics`

**Found by** a model acting as tester of the clients: the ledger got 1.3275 for a model with a loss of 1.2627. The script ran with 0.3.0.

**Cause.** An [earlier fix](bug-lightning-log-replaces-the-monitored-score.md) dropped the validation's names from `log`, so the last validation's value stayed.

**Fix.** `evaluate_model` also logs into its own results, which the Trainer's metrics include until it returns. Values of one name are averaged, and weighted only by an explicit `batch_size`.

**Test.** `test_evaluate_model_reads_its_own_logged_score` in `tests/client/test_lightning.py`.
