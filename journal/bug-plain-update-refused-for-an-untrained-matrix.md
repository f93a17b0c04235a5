# A plain update was refused for a matrix that the removed site had not trained

- **Found by** a model acting as tester of secure aggregation. It is a regression of bug-plain-update-unmasks-one-matrix.md.
- **Symptom:** three sites trained one head deterministically, and a fourth froze it. The study removed the fourth, turned secure aggregation off and reverted. All three got `requirement_unmet`, whatever their seed.
- **Cause:** the repeat of one matrix needed the consent of every site in the masked list.
- **Fix:** it needs that of the sites which changed a repeated matrix by more than weight decay. The refusal remains if the removed site changed a vector (bug-plain-repeat-exposes-a-removed-sites-bias.md).
- **Test:** `test_plain_repeat_of_a_matrix_needs_no_consent_of_a_site_that_did_not_train_it`
