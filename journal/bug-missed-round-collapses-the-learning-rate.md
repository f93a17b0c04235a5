# One missed round made a plateau scheduler stop the training

**Found by** a model acting as tester of the clients.

**Symptoms.** After one round without the site with the highest loss, the rate fell from 5e-3 to 5e-9 at every site. The final loss was 0.849 instead of 0.242.

**Cause.** The score was the mean over whichever sites a round had merged. That round's low mean became the scheduler's `best`, which no later round could reach.

**Fix.** The score is the mean of each member's latest value. When the set of sites or their weights change, it is rescaled to continue from the value that the former set gives. Chaining the changes between consecutive rounds was rejected: it accumulates noise, and ignores a site that takes part in every other round.

**Cost.** After an absence, trainers of 0.5.0 compute other scores, so the sites' rates agree only if all trainers are upgraded. A revert fetches the remaining entries again.

**Open.** Trainers of both releases can agree only if the later ones use the old mean while an old one runs, and all switch in one round. The scores are replayed from the ledger, and no field of an update names the trainer's release. A peer's release does not tell its trainer's, and using the old mean in every format 5 study would restore this bug for all. [Format 6 does not help](format-6-merges.md#not-done).

**Test.** `test_round_without_the_hardest_site_reduces_no_rate`, `test_pooled_score_falls_while_each_sites_score_does_whoever_takes_part`
