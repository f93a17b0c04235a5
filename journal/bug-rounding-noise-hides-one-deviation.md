# Two models reveal one site's small change after a revert

**Found by** a model acting as tester of the fixes for near repeats. It is a regression of 60b7732.

**How it showed.** After a revert, three sites repeated their steps to within 1e-6, and the fourth left out one of 640 patients, which changed its step by 3%. The round merged, and the difference of the two models had a cosine similarity of 0.99 with that patient's input.

**Cause.** Steps within 5% count toward repeating a whole sum, so that replayed rounds do not stall as they drift. `_hides_deviations` then took every inexact repeat as hiding the others' deviations, however small it was.

**Fix.** Each record has a `deviation_level`, the binary logarithm of the relative distance. A deviation counts only within five levels of the largest, which is a factor of 32 to 64, like the limit of 50 for a matrix. The lowest level caused another bug (bug-lowest-deviation-level-hides-a-patient.md). One threshold for "negligible" was not built: it would split sites with nearly equal deviations. On four real peers with deviations of 1e-5 and 3%, the difference of the models had a correlation of 0.85 with the fourth site's deviation. That round is now refused, and the next one is reweighted and merged.

**What remains.** A deviation that exceeds the others by less than that factor still dominates the difference, and so can that of a far larger site, because the levels are relative. A smaller factor would stall *k* sites whose replayed steps drift apart unequally.

**Costs.** The level is public. A study of exactly *k* sites stalls in this case until its trainers change their seeds, as it does if the others repeat exactly.

**Tests.** `test_rounding_noise_does_not_hide_the_deviation_of_one_site`.
