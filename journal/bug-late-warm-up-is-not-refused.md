# A warm-up constructed after the start is not refused

**Found by** a model acting as tester of the callbacks. A change of `max_rounds` raised a rate of 0.01 to 0.054.

**Cause.** Unattached schedulers were searched for only once.

**Fix.** The first step repeats the search. So does the step after one in which a rate differs from the one that the schedule has set, at most once per round. Searching in the same step refused a scheduler that a Lightning script replaces in an epoch's last batch. A scheduler that this finds raises at its next change of a rate.

**Not a bug.** PyTorch's recipe for `SWALR` raises too if its first scheduler is attached, because each site would switch at its own epoch. The error advised to attach it, which starts it at step 0, and now names `SequentialLR`.

**Cost.** One pass over the process's objects at the first step, and in each round in which the script sets a rate itself.

**Tests.** `test_unattached_warm_up_constructed_after_the_start_is_refused`, `test_late_phase_of_swalr_is_refused_with_an_alternative_that_follows_the_study`.
