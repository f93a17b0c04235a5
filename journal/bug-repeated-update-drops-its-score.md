# A second update with the same values got 202, and its score was dropped

**Found by** a model acting as tester of the client.

**Symptom.** The same weights with other metadata or with `base_model_metrics` got 202 with the first body's hash. The score never reached the ledger, and the same request got 409 after the commit.

**Cause.** Before the commit, a repeat was any update with the same values and count. After it, it was the same body.

**Fix.** One definition: the same body and the same parameters. Any other request gets `conflicting_update`, or `stale_round` after the commit.

**Cost.** A program that repeats an update with other metadata, another tensor order or other parameters now gets 409.

**Test.** `test_same_values_with_another_body_or_score_are_no_repeat` in `tests/api/test_updates.py`.
