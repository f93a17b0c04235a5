# Of two corrections of one request's keys, the second is not renewed

**Found by** a model acting as tester of proposals.

**How it showed.** A site requested `{rate=9, decay=9}`, `{rate=1}` and `{decay=1}`. The others applied the first, and the site renewed only `rate=1`.

**Cause.** The second request had withdrawn the mistake, and the third inherited mistakes only from corrections that it contradicted.

**Fix.** A request corrects every mistake in the site's record that it contradicts. A mistake that no correction lists any more is still forgotten, so a later entry with it counts as a new decision.

**Cost.** None.

**Test.** `test_corrections_of_two_keys_of_one_mistake_are_both_renewed`.

**Still open.** After `{rate=9, decay=9}`, `{rate=1}`, `{rate=9}` and `{decay=1}`, no correction lists the first request, so the last one is not renewed. Listing it in `{rate=9}` was considered and not tried: that would renew a value which is in effect, and such a proposal could later undo a change. `test_correction_of_a_second_key_is_renewed_after_the_first_was_taken_back` is expected to fail.
