# An uncounted round undid a plateau scheduler's reduction

- **Found by** a model acting as tester of the trainers' fixes, with the tests' fake peer.
- **Symptom:** in format 6, two entries without updates followed a reduction at the end of a warm-up. The rate then rose from 0.5 to 1.
- **Cause:** each score's time omitted all uncounted rounds, including later ones. So the schedule was replayed with the reduction inside the warm-up, which overwrote it.
- **Fix:** only the uncounted rounds before a score shift its time. The trainer counts the later entries without updates, which it reads anyway.
- **Limit:** an upgraded study with rounds of statistics counts them as uncounted from the upgrade on, so its schedules go back once by those rounds, equally at all sites.
- **Test:** `test_uncounted_rounds_do_not_move_earlier_scores_into_the_warm_up`
