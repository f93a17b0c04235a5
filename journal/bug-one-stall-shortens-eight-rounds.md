# One pause of a trainer cut its next eight updates to a single step

**Found by** a model acting as tester of the clients, with SIGSTOP during `evaluate_model`. 0.3.0 was not affected.

**Cause.** The callback reserved 1.5 times the longest preparation of an update in the last eight rounds, without a limit.

**Fix.** The longest of several takes at most half of a round, like an irregular pause. The second longest counts in full.

**Cost.** A site whose preparation grows to over half of a round can miss one more deadline. A stall in a trainer's first round still shortens its second.

**Test.** `test_only_a_repeated_long_preparation_takes_the_whole_round`.
