# Of two corrections of one request's keys, the second is not renewed

**Found by** a model acting as tester of proposals.

**How it showed.** A site requested `{rate=9, decay=9}`, `{rate=1}` and `{decay=1}`. The others applied the first, and the site renewed only `rate=1`.

**Cause.** The second request had withdrawn the mistake, and the third inherited mistakes only from corrections that it contradicted.

**Fix.** A request corrects every mistake in the site's record that it contradicts. A mistake that no correction lists any more is still forgotten, so a later entry with it counts as a new decision.

**Cost.** None.

**Test.** `test_corrections_of_two_keys_of_one_mistake_are_both_renewed`.
