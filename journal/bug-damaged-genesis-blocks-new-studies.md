# One damaged genesis kept a site out of all new studies

Found by a model acting as tester of the rule for first sums, whose extension to plain studies caused it.

**Symptom.** With an empty `genesis.json` in one study, the site could neither propose nor approve a plain study, even of another model.

**Cause.** Each proposal read every study's genesis, and the ledger of each study with its model.

**Fix.** The study's draft stands in for an unreadable genesis. The first sum of an unreadable study is unknown, which refuses a proposal of its model only if that proposal or the study's founding was secure.

**Follow-up.** An unreadable study that had turned secure aggregation on later counted as plain. The peer now records that switch, or its proposal, in the empty file `secure` of the study's directory. Counting every unreadable study as secure would have brought back the first symptom.

**Test.** `test_damaged_genesis_blocks_no_plain_study` and `test_unreadable_study_still_counts_as_secure_after_a_late_switch` in `tests/consortium/test_first_sums.py`
