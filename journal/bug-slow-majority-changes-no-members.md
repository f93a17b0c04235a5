# With a slow majority, an approved removal is not applied (open)

Found by a model acting as tester of the core.

**Trigger.** Three of five sites need more than one interval and two failure timeouts for a round's model: 4 MB at 1.2 Mbit/s with rounds of 10 s. No fault is needed.

**Symptom.** Five rounds committed without the approved removal, so the site kept its vote and the models. `deferral_reason` was null, and no warning appeared. With rounds of 40 s, the next round applied it. By the code, additions, replacements and a later `finish` wait too.

**Cause.** `EntryBuilder._build_entry` waits for the next majority's copies for a fixed time, whatever their progress. It then proposes the entry without the change, and waits for the same downloads as votes. `list_deferred_ids` calls `select_changes` with `allows_membership=True`, so it finds no reason.

**Proposed fix.** Give up only once a majority of the current members holds the model, or the downloads stop progressing. Report the reason.

**Test.** `test_removal_is_applied_although_a_majority_needs_several_intervals_for_a_model`, an expected failure. Its slow sites have no address. With addresses, the simulator applied the removal within three rounds in four of five seeds.
