# A large constant let a secure round publish one site's step

**Found by** a model acting as tester of the data path.

**Symptom.** One of four sites trained a vector that also held the constant -1e9. The round merged it, and another member computed that site's step with a relative error of 7e-8.

**Cause.** A vector that few sites change is merged if the changes are [rounding noise](bug-rounding-noise-withholds-vectors.md). The limit of that noise was the precision of the largest element, here 119.

**Fix.** An element's limit no longer grows with the others beyond a bound of its own. Above its own precision, noise is at most 2^-23, and at most 2^-13 of the element. The site that would be exposed sets the flag, so the fix also holds under a leader of 0.5.0.

**Rejected.**

- Taking the limit from the changed elements fails if a site moves the constant by its last bit.
- Withholding a vector also for noise changes the withheld set in most rounds of an ordinary CNN, and each change repeats all uploads.

**Cost.** A vector is now also withheld if only one or two sites move an element near zero by over 1,000 times its precision.

**Test.** `test_vector_that_one_site_trains_is_withheld_whatever_its_other_values` in `tests/merge/test_withheld_tensors.py`. `harness/withholding.py` checks the same rule.
