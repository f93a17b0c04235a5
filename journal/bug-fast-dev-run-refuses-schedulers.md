# `fast_dev_run` refuses a step scheduler beside a plateau scheduler

**Found by** a model acting as tester of the callbacks. The dry run raised "shares its optimizer".

**Cause.** Only the plateau scheduler was attached.

**Fix.** Neither is attached, so that dry run does not check the plateau scheduler's metric.

**Cost.** None outside a dry run.

**Test.** `test_fast_dev_run_accepts_a_step_and_a_plateau_scheduler`.
