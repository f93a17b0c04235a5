# Plateau schedulers gave the sites different rates, and a restart undid their reductions

**Found by** models acting as testers of the connectors and of the clients.

**Cause.** Each scheduler counted its own site's validation. A replay of an attached scheduler on the same optimizer started from `initial_lr`, without the reductions.

**Fix.** A plateau scheduler is part of the replayed schedule. Its scores are the weighted means of `base_model_metrics` in the committed entries. Evaluations were rejected as a source, because late and corrected ones change. The scores follow the model's ancestry, so a revert drops those of its rounds.

Only results of `evaluate_model` may reach the ledger, so a script whose function lacks the metric is refused before its first step. So is an unattached plateau scheduler beside an attached one. With `train_until_finished=False`, or with no attached scheduler, the script keeps its own rates.

**Cost.** A score counts one round later than a site's own validation. A starting trainer with such a scheduler reads every entry. A trainer with a schedule searches its process once for plateau schedulers. Not measured.

**Tests.** The plateau tests in `tests/client/test_learning_rates.py`, `test_lightning.py` and `test_transformers.py`, and the plateau cases of `tests/differential`.
