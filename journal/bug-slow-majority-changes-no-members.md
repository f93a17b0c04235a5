# With a slow majority, an approved removal is not applied

Found by a model acting as tester of the core.

**Trigger.** Three of five sites need more than one interval and two failure timeouts for a round's model: 4 MB at 1.2 Mbit/s with rounds of 10 s. No fault is needed.

**Symptom.** Five rounds committed without the approved removal, so the site kept its vote and the models. `deferral_reason` was null, and no warning appeared. With rounds of 40 s, the next round applied it. By the code, additions, replacements and a later `finish` wait too.

**Cause.** `EntryBuilder._build_entry` waited for the next majority's copies for a fixed time, whatever their progress. It then proposed the entry without the change, and waited for the same downloads as votes. `list_deferred_ids` calls `select_changes` with `allows_membership=True`, so it finds no reason.

**Fix.** The wait counts from the last progress of a next member that lacks the model. Progress is a high-water mark, so a repeated download does not extend it. Counting from the moment when the current majority holds the model was rejected: it would still fail if the leaver is the fastest of that majority.

**Cost.** A round with a change lasts until the next majority has its model, as every later round does anyway.

**Test.** `test_removal_is_applied_although_a_majority_needs_several_intervals_for_a_model`. Its slow sites have no address. With addresses, the simulator applied the removal within three rounds in four of five seeds.
