# A finished study kept the keys that its consortium had removed

**Found by** models acting as testers of consortia.

**Symptom.** After a key replacement, `status --check` failed for good in each finished study, and the new key never got its models. A statistic that a removed site had left open blocked the same one under any name. Enough replacements cost the study its majority. It could not upgrade or change its retention, and a full log refused every further score.

**Cause.** Only an entry changes the members, and none followed the finish.

**Fix** (ledger format 6). [Closing entries](closing-entries.md), and an upgrade for the studies that have finished in format 5. `status --check` counts no copy of a removed key while its removal is pending, and that site shows the study as `leaving`.

**Tests.** The two former expected failures in `tests/simulator/test_open_consortium_bugs.py`, `tests/simulator/test_finished_studies.py`, `test_closing_entries.py` in `tests/ledger` and `tests/simulator`, `tests/consortium/test_finished_upgrades.py` with the real 0.5.0, and `spec/closing.pml`.

**What remains.** A study of format 5 that has already lost its majority cannot commit its upgrade. Neither can one with more than 96 MiB of decisions since its finish.
