# A large constant stopped a vector's training in secure rounds

**Found by** a model acting as tester of the data path.

**Symptom.** A bias disabled one class with `finfo(float32).min`. None of its 99 trained elements changed in any secure round, and nothing was withheld or reported.

**Cause.** A vector's step follows its peak, which included the dither of the unchanged elements. That of the constant was about 1e31, so every real change was truncated to 0.

**Fix.** The peak covers only the changed elements. The constant's dither is clamped, as that of an unchanged run already was, and still rounds to the constant. The codes at a given scale are the same, so the references and 0.5.0 compute the same model. A site of 0.5.0 still states the large peak, so all sites need the fix.

**A mask value that changes,** as under weight decay, sets the step again, and the other elements did not train. No step can serve both: a code has 82 bits, and changes of 3e35 and 1e-3 are 128 bits apart. So the site's own peer refuses the update, and names the tensor (`check_vector_resolution`). Only an element that is large in the base model counts, so a diverged update is still an outlier. The round in which all sites first set such a value loses that vector's other changes.

**Rejected.** The leader cannot withhold the vector, because a summary states only its largest change. Submitting the mask value unchanged would train the rest, but would silently drop a change that may be intended.

**Cost.** 0.006 ms for a vector of 1,024 elements. Such a trainer now stops with an error.

**Tests.** The tests with large constants in `tests/merge/test_invariants.py` cover every encoding and float dtype, for vectors and matrices. Only secure vectors failed them. `tests/peer/test_large_vector_values.py` has the refusal.

## The refusal stopped a valid training

A model acting as tester of secure sums found this before the release. BatchNorm on unnormalized features had variances of 1e10, and one feature was constant. Its variance decayed toward 0, so the peer refused the update of round 4, while 0.5.0 trained on. A statistic is now exempt if at least half of its elements are large. Exempting every statistic would let one huge feature silently stop the others' statistics. `tests/peer/test_large_vector_values.py` has both cases.

## Format 6 has no refusal

The elements above 2^24 in the base model get their own peak and their own step. Both kinds of element are then accurate beside mask values from 1e8 to 1e38 (`test_vector_with_a_decaying_mask_value_is_trained_in_a_secure_round`). A scale has the second steps only while a large value changes. A unit for each element, from its exponent, was rejected without a prototype: an ordinary element that jumps would then make the large ones inaccurate.
