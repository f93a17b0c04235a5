# A scheduler inside a warm-up wrapper was replayed from its old position

**Found by** a model acting as tester of the callbacks: after one NaN batch, a site's rate was 0.000011 instead of 0.003773.

**Cause.** A replay reset only the schedulers in PyTorch's `_schedulers`, and not one in an attribute such as `after_scheduler`.

**Fix.** Every `LRScheduler` in an attribute of a scheduler, also in a list, counts as a part of it. A first version reset only its position, and a model acting as tester got 100 times the rate from a wrapped `LinearLR`. A replay now repeats each constructor's first step, the innermost first.

**Test.** `tests/client/test_learning_rates.py::test_wrapped_scheduler_is_replayed_from_its_start`.

**Cost.** A replay also resets the wrapped schedulers, which was not timed.
