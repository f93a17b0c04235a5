# The last member of a finished study stayed `leaving`

**Found by** a model acting as tester of the entries after a finish.

**Symptom.** After all sites of a finished study had left the consortium, the last one listed the study as `leaving` for good. That state tells an operator to keep the peer running.

**Cause.** The site waited for the study to remove it, and no study removes its last member.

**Fix.** The only member waits for no removal, and lists the study as `finished`. `status --check` still says that it has the only copy.

**Test.** `test_last_member_of_a_finished_study_waits_for_no_removal` in `tests/simulator/test_finished_studies.py`.
