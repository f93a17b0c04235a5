# A script's scheduler with an attribute `total_steps` gave the sites different rates

**Found by** a model acting as tester of the clients: round 2 had the rates 0.025, 0.085 and 0.098.

**Cause.** `total_steps` or `T_max` of any class counted as its length, although its warm-up need not scale with it.

**Fix.** Only the three documented classes and their subclasses have a length of their own.

**Test.** `tests/client/test_learning_rates.py::test_attribute_of_another_scheduler_is_not_taken_for_its_length`.

**Cost.** A script with another class of scheduler must pass `total_steps`.
