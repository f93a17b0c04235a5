# A readmitted site on a slow link stayed a learner

Found by a model acting as tester of the core.

**Symptom.** With `close_early`, a site that was removed and added again with the same key was still a learner after 43 rounds. A new key was a member after one.

**Cause.** The leader waited for no download of a key that had ever left, although its readmission was approved.

**Fix.** It waits for every participant: the members and the approved joiners.

**Test.** `test_former_member_on_a_slow_link_is_admitted_again`
