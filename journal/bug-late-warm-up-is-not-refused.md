# A warm-up constructed after the start is not refused

**Found by** a model acting as tester of the callbacks. A change of `max_rounds` raised a rate of 0.01 to 0.054.

**Cause.** Unattached schedulers were searched for only once.

**Fix.** The first step repeats the search, which costs one more pass over the process's objects.

**Open.** A scheduler constructed after the first step is not found.

**Test.** `test_unattached_warm_up_constructed_after_the_start_is_refused`.
