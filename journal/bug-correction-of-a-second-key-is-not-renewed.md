# Of two corrections of one request's keys, the second is not renewed

**Found by** a model acting as tester of proposals.

**How it showed.** A site requested `{rate=9, decay=9}`, `{rate=1}` and `{decay=1}`. The others applied the first, and the site renewed only `rate=1`.

**Cause.** The second request had withdrawn the mistake, and the third inherited mistakes only from corrections that it contradicted.

**Fix.** A request corrects every mistake in the site's record that it contradicts.

**Cost.** None.

**Test.** `test_corrections_of_two_keys_of_one_mistake_are_both_renewed`.

**A remaining case**, which another such tester found: after `{rate=9}`, `{rate=1, decay=1}` and `{decay=2}`, no correction listed the first request, so a following `{rate=2}` was not renewed. Listing it as replaced by `{decay=2}` would renew a request that agrees with it. It is now kept in `Correction.inherited`, which only later requests read. That costs one more field of the approval record. A mistake whose last correction was withdrawn is forgotten, so a later entry with it counts as a new decision. The test is `test_last_correction_is_renewed_after_a_request_that_agrees_with_the_mistake`.
