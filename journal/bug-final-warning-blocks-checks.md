# A tensor that the last round withheld failed every later check

Found by a model acting as tester of the operator's tools.

**Symptom.** `status --check` failed for good, so the site could never replace its disk.

**Cause.** The warning ends with the next merge, and a finished study has none.

**Fix.** After the finish, the warning fails no check, and a suspended study does not keep it. The status of the study's running peer still shows it.

**Test.** `test_tensor_that_the_last_round_withheld_fails_no_check`
