# A large constant stopped a vector's training in secure rounds

**Found by** a model acting as tester of the data path.

**Symptom.** A bias disabled one class with `finfo(float32).min`. None of its 99 trained elements changed in any secure round, and nothing was withheld or reported.

**Cause.** A vector's step follows its peak, which included the dither of the unchanged elements. That of the constant was about 1e31, so every real change was truncated to 0.

**Fix.** The peak covers only the changed elements. The constant's dither is clamped, as that of an unchanged run already was, and still rounds to the constant. The codes at a given scale are the same, so the references and 0.5.0 compute the same model. A site of 0.5.0 still states the large peak, so all sites need the fix.

**Open.** If the mask value itself changes, as under weight decay, it sets the step again. The error is within the bound, which is relative to the largest change, but the other elements do not train. The leader cannot withhold such a vector, because a summary states only its largest change, and 0.5.0 would read any further flag as rounding noise.

**Cost.** None.

**Tests.** The tests with large constants in `tests/merge/test_invariants.py` cover every encoding and float dtype, for vectors and matrices. Only secure vectors failed them.
