# Ordinary training withheld vectors, and uploaded every update twice

**Found by** a model acting as tester of the encodings.

**Symptom.** Four sites trained a CNN whose convolutions have a bias in front of BatchNorm. 9 of 10 secure rounds withheld some of these biases and warned, and the uploads grew by 72%.

**Cause.** The new rule for vectors counted any change. Such a bias has no gradient, so rounding moves it at other sites in every round, and each change of the withheld set replaces all uploads.

**Fix.** A summary flags a vector whose change is rounding noise: no element moves by more than the dtype's epsilon times its magnitude, or float32's epsilon times the largest magnitude. A vector is withheld only if a site changes it by more. The codes are the same, so the error bound holds.

**Rejected.** Sending such a vector as unchanged would drop real steps of bfloat16 norm weights. Not counting its site would withhold a vector that one site moves by three last bits and the others by one.

**Cost.** The sum can show which elements one site moved by a last bit, which in bfloat16 can be the signs of real steps.

**Tests.** `tests/merge/test_withheld_tensors.py`.
