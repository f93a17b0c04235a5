# The trainer of a withheld matrix searches all plain rounds for every update (open)

- **Found by** a model acting as tester of secure aggregation. It is a regression of bug-gaps-in-the-comparison-with-plain-matrices.md.
- **Symptom:** after 2,500 plain rounds, the only trainer of a head needed 0.26 s per submission instead of 0.04 s, on a loaded machine. It was merged in 36 of 40 rounds of 0.5 s, and in 10 of 40 rounds of 0.25 s. Before that fix, it was merged in 40 and in 0. In a second run, a submission took 0.12 s instead of 0.015 s, and the site missed rounds only at an interval of 0.15 s.
- **Cause:** after any plain round, `resumes_unmerged_matrix` is true for every update with a withheld matrix, and the search visits each cached summary.
- **Not undone:** the earlier bug exposed a site's step, which is worse.
- **Not attempted:** an index of the plain rounds by digest, or fewer yields and NumPy calls per summary.
- **Expected failure:** `test_trainer_of_a_withheld_matrix_does_not_search_the_plain_rounds_for_every_update`
