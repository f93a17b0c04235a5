# A closing entry revealed later results to removed keys

**Found by** a model acting as tester of the entries after a finish.

**Symptom.** A finished study removed an evaluator, and later recorded scores. After the next closing entry, the evaluator's peer fetched all of them. The automatic upgrade of a finished study did the same for a site that the consortium had removed in format 5. No release had this fault.

**Cause.** An entry repeats its round's decisions, and a former participant gets the entry of its last round. A finished study's round has no deadline, so that entry has every score and statistic up to the next change.

**Fix.**

- The members withhold a closing entry from a former evaluator if it has a result from after the removal.
- A decision's own certificate is gone after its entry, so an offline evaluator would then never learn of its removal. In format 6, the leader therefore ends the round right after the removal, with an entry that has no further command. With commands, a score that was sent at that moment got into it.
- The members withhold a finished study's upgrade entry, and its checkpoints, from a key that the consortium has removed in format 5. The upgrade needs a majority without such keys, so their removal needs none of their votes.

**Rejected.** Withholding the upgrade from every removed key: one that was removed in format 6 waits in `leaving` until it has the entry of its removal.

**Tests.** `test_closing_entry_sends_a_removed_evaluator_no_later_score` in `tests/simulator/test_closing_entries.py`, and `test_upgrade_sends_a_removed_site_no_later_score_of_a_finished_study` in `tests/consortium/test_former_members.py`, on real peers.

**Cost.** An evaluator's removal after the finish takes a round number. An evaluator that was offline from its removal in format 5 until the upgrade stays `finished` instead of `removed`, and is served no model.
