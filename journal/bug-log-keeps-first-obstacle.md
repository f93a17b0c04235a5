# The log named only the first reason for which an automatic approval waited

Found by a model, from a failure of `test_replacement_continues_the_site_in_a_secure_study_of_three` in one of three CI runs.

**Symptom.** A new key logged that it waits for the study's open round, and never that its `peer.toml` refuses the study.

**Cause.** A proposal's obstacle was logged only if it had none before. The first one appears only if the new key asks before the members have seen the replacement.

**Fix.** A changed cause is logged too, unless only its figures differ.

**Test.** `tests/consortium/test_obstacle_log.py`
