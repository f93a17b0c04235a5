# A plain study, or a late switch, escaped the rule for first sums

Found by a model acting as tester of the operator's tools.

**Symptom.** After a secure study of a, b, c and d, three of them founded a plain study from the same model, and then turned secure aggregation on. The two first models gave the update of d with a relative error of 0.018.

**Cause.** The rule compared only studies whose genesis was secure. A plain sum can be subtracted just as well.

**Fix.** If two studies of a site share an initial model and either is secure, or has a proposal to become so, they take their first sums from the same sites. That holds in both orders and within a sweep. A site refuses to approve `secure_aggregation=true` before a study's first merge if another study has its initial model, unless the founders were already fixed.

**Cost.** A secure study after a plain pilot from the same model needs the pilot's sites, or another model.

**Tests.** `test_plain_study_follows_the_first_sum_of_a_secure_one_without_releasing_its_locks` and `test_secure_study_follows_the_first_sum_of_a_plain_one` in `tests/consortium/test_founding.py`
