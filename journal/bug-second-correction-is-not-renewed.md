# A site's last correction is dropped if the others apply both of its earlier values

**Found by** a model acting as tester of the core.

**How it showed.** A site requested 1, 2 and 3 for one setting. The others applied 1 and then 2, and one of them requested 3. That stayed pending, although it was the last request of a majority.

**Cause.** The entry with 1 also ended the replaced proposal of 2, so its next generation counted as a new decision.

**Fix.** A correction outlasts each replaced change once, in any later generation. That also holds if the site is offline during both entries. Any other change, or a second entry with the same one, still ends it.

**Cost.** None.

**Test.** `test_last_correction_outlasts_each_earlier_value_once`.
