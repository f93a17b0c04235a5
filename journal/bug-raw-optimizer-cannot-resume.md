# Lightning: a script with a raw optimizer could not resume beyond its `max_epochs`

**Found by** a model acting as tester of the clients. Every restart raised `MisconfigurationException`.

**Cause.** The limits were raised only for a `global_step` above 0, which does not count steps with `use_pl_optimizer=False`.

**Fix.** Any resumed checkpoint raises them.

**Cost.** None.

**Test.** `test_raw_optimizer_resumes_beyond_the_limit_of_epochs`.
