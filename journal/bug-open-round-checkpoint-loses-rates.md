# A 0.3.0 checkpoint from inside the open round loses its rates

**Found by** a model acting as tester of the callbacks. After an upgrade, a rate rose from 0.0008 to 0.082, and an added group decayed twice.

**Cause.** The restart repeats the round, so the replay ended before the checkpoint's position, and `advance` discarded the loaded rate. Beside a plateau scheduler, an added group also got an `initial_lr`, and so did not count as added.

**Fix.** After such a load, the schedule first advances to the end of the open round. The loaded rate then holds until the checkpoint's position. A group beyond a step scheduler's `base_lrs` counts as added. A checkpoint from beyond the open round, such as one of a pretraining, still does not move the schedule.

**Cost.** One more replay after that load.

**Test.** `test_checkpoint_from_inside_the_open_round_keeps_its_reductions`.
