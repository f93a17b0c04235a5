# `swarmledger_warnings` stayed 0 for a failed study

Found by a model acting as tester of the operator's tools.

**Symptom.** The manual's alert never fired while a study's peer could not start.

**Cause.** The metrics asked only running peers.

**Fix.** A study without a running peer contributes its runner's warnings, as a suspended one does.

**Test.** `test_metrics_warn_of_a_failed_study`
