# The upgrade from 0.3.0 undid a plateau scheduler's reductions

**Found by** a model acting as tester of the callbacks: a resumed trainer's rate rose from 0.00081 to 0.1.

**Cause.** The replay starts from the configured rate, and the rounds before the upgrade lack the metric.

**Fix.** If an optimizer has only plateau schedulers, and a checkpoint that never followed the ledger has a lower rate than the replay, that rate continues, with a warning. Later scores reduce it further. A key of the group marks the checkpoints that did follow it; a first version relied on `initial_lr`, which the script's own warm-up sets too.

Beside a step scheduler, the rates are compared when the replay passes the position in that scheduler's loaded state. A group that was added under 0.3.0 continues from its loaded rate at that position too, instead of decaying twice.

**No fix is possible** if the script loads the optimizer without the step scheduler. The rate then has no position: a low one may be a reduction or an early step of a warm-up, and an added group's may be its first or a decayed one. The replay's rate applies. 0.3.0 decayed every group of such a script twice.

**Cost.** Sites whose rates differed under 0.3.0 keep that ratio.

**Test.** `tests/client/test_learning_rates.py::test_checkpoint_keeps_reductions_that_the_ledger_lacks`, and those that use `create_unscheduled_checkpoint`.
