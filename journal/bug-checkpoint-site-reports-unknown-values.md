# A site at a checkpoint reported two unknown values as known

**Found by** a model acting as tester of the operator's tools, as leads.

**How it showed.** `/metrics` had 0, which means never, as the last merged round of a member whose merges precede the checkpoint. `genesis --continue-from --allow-setting-changes` listed no missing consent to unmasked updates if the checkpoint had skipped the entry that turned secure aggregation off.

**Cause.** Both took an absent record for a negative one.

**Fix.** The metric has no sample for such a member, and `changed_settings` says that the consent is unknown.

**Cost.** None.

**Tests.** `tests/site/test_checkpoint_answers.py`.
