# A module with tied weights loaded an untied model, and dropped its output layer

**Found by** a model acting as tester of the callbacks: matrices at a relative distance of 0.77 were accepted. 0.3.0 refused them.

**Cause.** The tolerance for names that a lossy encoding rounds separately applied to every study.

**Fix.** Above 5% of the norm, the callback needs a lossy round in the ledger, and `load_model` a `genesis_path` with a lossy encoding. The warning gives the distance.

**Not covered.** An exported file does not name its encoding, so a distance below 5% is accepted with the warning. In a lossy study, a distance cannot tell rounding from separate training.

**Test.** `tests/client/test_torch_side_effects.py::test_distant_values_of_tied_tensors_need_a_lossy_study`.
