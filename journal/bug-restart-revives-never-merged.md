# A restart brought back a finished study's `never_merged`

Found by a model acting as tester of the checks of suspended studies, which caused it.

**Symptom.** `end-training` had ended the warning. After another site's restart, `status --check --no-verify` failed there with the same warning, which the manual's wait after a reboot relies on.

**Cause.** A peer knows of another site's `end-training` only from heartbeats. The check after a start hears no member, and stored the warning in the suspended study's summary.

**Fix.** The summary keeps `never_merged` only at a site that it names, which has its own statement on disk.

**Cost.** The other sites show the warning only while the study runs.

**Test.** `test_ended_training_clears_the_warning_through_restarts` in `tests/consortium/test_suspended_studies.py`
