# `trainer.evaluate()` in `evaluate_model` lacked the metrics of `on_evaluate`

**Found by** a model acting as tester of the clients: a KeyError at the start of a script that ran with 0.3.0.

**Cause.** The evaluation is hidden from all callbacks, so that none counts or saves the local weights as the best model.

**Fix.** A subscript with a missing name runs the script's `on_evaluate` hooks until one has added it. The first evaluation has the committed model. From then on, the callbacks that have added metrics run first, so the others do not see the local weights.

**Cost.** The preceding callbacks get that first evaluation. One that both adds the metric and saves the module sees the local weights with their score, as in 0.3.0. So do all callbacks if none adds the name.

**Other lookups.** `pop` without a default acts as a subscript. `get`, `in` and `pop` with a default tolerate a missing name, so they run all hooks only in the first evaluation. Later they run only the callbacks that have added metrics, and only for a name that one has added. They thus miss a metric that the first evaluation lacks (`test_get_returns_a_metric_that_on_evaluate_adds_only_later`, expected to fail). Running the hooks for each absent name would show them the local weights.

**Open.** An iteration or a copy runs no hook. Running them in `items()` was tried. A script that only filters the metrics then showed each round's local weights to a callback that adds one, and that may save them as the best (`test_callback_whose_metric_is_not_used_sees_no_local_weights`).

**Tests.** `test_evaluate_model_gets_a_metric_that_on_evaluate_adds` and the two after it in `tests/client/test_transformers.py`.
