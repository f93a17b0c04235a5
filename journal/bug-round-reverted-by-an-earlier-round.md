# `log` showed round 94 as reverted by round 45

**Found by** a model acting as tester of the operator's tools, as a lead.

**Symptom.** `reverted_by` of an entry named an earlier round than the entry's own.

**Cause.** Round 94 had restored a model that round 45 had undone, and a third revert undid it again. The note named the revert of the model's origin round.

**Fix.** It names the revert that undid the round itself.

**Cost.** None: only the round that is named changes.

**Test.** `test_round_that_restored_a_model_is_reverted_by_a_later_round` in `tests/ledger/test_score_identity.py`.
