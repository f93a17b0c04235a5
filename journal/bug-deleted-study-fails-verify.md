# A deleted study that had lost a model failed `verify` for good

Found by a model acting as tester of the operator's tools.

**Symptom.** No later backup of the site could pass.

**Cause.** `verify` reported the stored list of lost models, although the deletion had made them unnecessary.

**Fix.** It ignores that list in a deleted study.

**Test.** `test_deleted_study_verifies_without_the_model_that_it_had_lost`
