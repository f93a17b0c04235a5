# Three tests rejected correct behavior on an overloaded machine

- **Found by** runs of the tests at a load average of 60 on 32 cores.
- **Symptom and cause:**
  - In `test_non_member_gets_no_model_and_a_leaver_no_later_one`, the entry that removed the site merged nothing. Its model was therefore that of the previous round too, and the test took the same bytes for a second readable model.
  - In `test_site_that_only_evaluates_needs_no_declaration`, the status request came after the deadline of round 6, to which the test submits nothing. The peer correctly warned that this round could not merge.
  - In `test_page_explains_a_missing_token_a_wrong_token_and_a_stopped_peer`, the page loaded after the deadline of a study without a trainer, and correctly showed `overdue` instead of `ready`.
- **Fix:** the first test compares models by hash, and requires that a later model exists. The second accepts only the warnings about round 6's missing updates, and only if the same status shows that round as overdue. The third has an interval of 600 s, like the other tests of an idle page.
- **Cost:** none; the product is unchanged.
