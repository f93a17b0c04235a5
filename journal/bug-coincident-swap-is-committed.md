# A swap beside a first permanent change is committed

**Found by** a model acting as tester of the callbacks. A Hugging Face trainer committed its EMA without a warning.

**Cause.** If two callbacks made their first change in one step, both counted as permanent.

**Fix.** A change is not recorded if the weights are again those from before its callback. That costs one more read of the sample per new change.

**Test.** `test_swap_in_the_step_of_a_first_permanent_change_is_not_submitted`.
