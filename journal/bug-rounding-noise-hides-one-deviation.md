# Two models reveal one site's small change after a revert (open)

**Found by** a model acting as tester of the fixes for near repeats. It is a regression of 60b7732.

**How it showed.** After a revert, three sites repeated their steps to within 1e-6, and the fourth left out one of 640 patients, which changed its step by 3%. The round merged, and the difference of the two models had a cosine similarity of 0.99 with that patient's input.

**Cause.** Steps within 5% count toward repeating a whole sum, so that replayed rounds do not stall as they drift. `_hides_deviations` then takes every inexact repeat as hiding the others' deviations, however small it is.

**Fix.** None was tried yet. The record needs a level for negligible deviations, which must not count beside a similar one.

**Test.** `test_rounding_noise_does_not_hide_the_deviation_of_one_site` is expected to fail.
