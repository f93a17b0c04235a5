# A script's own warm-up ended at 100 times the configured rate

**Found by** a model acting as tester of the clients, with an unattached `LinearLR` beside an attached scheduler.

**Cause.** The first replay resets the rate to `initial_lr`, which removes the start factor that the warm-up then divides out.

**Fix.** An unattached scheduler of that optimizer raises at its first step that changes a rate, with the call that attaches it. It follows the site's own steps, so no replay can give its rate. A refusal at the start would also hit a scheduler that the script has finished with.

**Cost.** Such a script ran under 0.3.0, and needs the upgrade step.

**Test.** `tests/client/test_learning_rates.py::test_unattached_warm_up_is_refused_at_its_first_step`.
