# A swap beside a first permanent change is committed

**Found by** a model acting as tester of the callbacks. A Hugging Face trainer committed its EMA without a warning.

**Cause.** If two callbacks made their first change in one step, both counted as permanent.

**Fix.** A change is not recorded if the values that it changed are again those from before its callback. A first version compared all values, and a model acting as tester of the clients showed that it still submitted the swap if the other callback came later. That costs two more reads of the sample per new change.

**Tests.** `test_swap_in_the_step_of_a_first_permanent_change_is_not_submitted`, `test_swap_before_a_first_permanent_change_of_another_layer_is_not_submitted`.
