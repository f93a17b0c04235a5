# A closing entry revealed later results to removed keys

**Found by** a model acting as tester of the entries after a finish.

**Symptom.** A finished study removed an evaluator, and later recorded scores. After the next closing entry, the evaluator's peer fetched all of them. The automatic upgrade of a finished study did the same for a site that the consortium had removed in format 5. No release had this fault.

**Cause.** An entry repeats its round's decisions, and a former participant gets the entry of its last round. A finished study's round has no deadline, so that entry has every score and statistic up to the next change.

**Fix.**

- The members withhold a closing entry from a former evaluator if it has a result from after the removal.
- A decision's own certificate is gone after its entry, so an offline evaluator would then never learn of its removal. In format 6, the leader therefore ends the round right after the removal, with an entry that has no further command. With commands, a score that was sent at that moment got into it.
- The members withhold a finished study's upgrade entry, and its checkpoints, from a key that the consortium has removed in format 5. The upgrade needs a majority without such keys, so their removal needs none of their votes.

**A second test round** found two more faults, on real peers.

- In format 5, a removed site that kept running got the scores of the next seconds, and an upgrade entry of that time: its last idle heartbeat kept it online at the leader. It got them 2 to 6 s after its removal, and none after 14 s. The members now send no directive and no batch of commands to such a site. Test: `test_finished_study_sends_no_score_to_a_site_that_was_just_removed`, which failed in two of three runs without the fix.
- A site that had left in format 5 and was then admitted as an evaluator never got the upgrade entry, and could not score. A current evaluator now gets it. Test: `test_site_that_left_before_the_upgrade_can_evaluate_a_finished_study`.

**Rejected.** Withholding the upgrade from every removed key: one that was removed in format 6 waits in `leaving` until it has the entry of its removal.

**Tests.** `test_closing_entry_sends_a_removed_evaluator_no_later_score` in `tests/simulator/test_closing_entries.py`, and `test_upgrade_sends_a_removed_site_no_later_score_of_a_finished_study` in `tests/consortium/test_former_members.py`, on real peers.

**Cost.** An evaluator's removal after the finish takes a round number. An evaluator that was offline from its removal in format 5 until the upgrade stays `finished` instead of `removed`, and is served no model.
