# A stopped site's first score made a plateau scheduler reduce the rate

**Found by** a model acting as tester of the trainers' fixes.

**Symptoms.** One of three sites reported a perplexity of 50,000 and stopped. The others' fell from 20 by 0.5% per round, but a default `ReduceLROnPlateau` reduced the rate from 1e-2 to 1e-4 in 30 rounds. 0.5.0 kept it.

**Cause.** An absent member's latest score stayed in the mean without a limit, and diluted the others' progress below the relative threshold.

**Fix.** After three rounds without a score, a member leaves the mean, which is rescaled to keep its value. When it reports again, it returns with its old score, and then counts with the change. Leaving at once was rejected: the noise of a site that misses every other round would accumulate.

**Cost.** A scheduler with a `patience` below 3 can still reduce the rate in those three rounds.

**Test.** `test_large_score_of_a_stopped_site_does_not_hide_the_progress_of_the_others`, `test_site_that_returns_counts_with_the_change_of_its_score`
