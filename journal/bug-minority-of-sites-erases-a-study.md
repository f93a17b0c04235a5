# Replacing a minority of the sites' disks erased a study

Found by a model acting as tester of the operator's tools.

**Symptom.** Two of five sites were a study's only members. Both passed `status --check`, and both replaced their disks at once.

**Cause.** The manual counted the consortium's sites, and the limit holds for each study.

**Fix.** The manual names a minority of every study's members. No check can know what another site's operator is about to do.

**Test.** None, because only the manual changed.
