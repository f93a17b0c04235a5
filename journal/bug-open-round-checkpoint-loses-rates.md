# A 0.3.0 checkpoint from inside the open round loses its rates

**Found by** a model acting as tester of the callbacks. After an upgrade, a rate rose from 0.0008 to 0.082, and an added group decayed twice.

**Cause.** The restart repeats the round, so the replay ends before the checkpoint's position, and `advance` discards the loaded rate.

**Open.** No fix was attempted.

**Test.** `test_checkpoint_from_inside_the_open_round_keeps_its_reductions`.
