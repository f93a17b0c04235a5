# A revert kept Prodigy's step size

- **Found by** a model acting as tester of the clients, from an earlier tester's lead, on a real peer with `prodigyopt`.
- **Symptom:** three rounds had wrongly scaled labels, and the study reverted to round 0. The next round moved the weights by 10,222, where round 1 had moved them by 5.8.
- **Cause:** the reset cleared only `optimizer.state`. Prodigy keeps its step size and its step count in the parameter groups.
- **Fix:** the reset restores each number in `defaults` that no constructor takes and that is equal in all groups, except `lr`, `momentum` and `weight_decay`. The round after the revert now equals round 1 bit for bit.
- **Rejected:** finding the keys with trial steps of a second optimizer, which would run global hooks and collective operations.
- **Cost:** if a constructor has another name for an option, and the script sets that option to one other value in all groups, a reset undoes that.
- **Test:** `test_reset_restores_the_state_in_parameter_groups_and_keeps_their_options`
