# A site that had just failed was removed without a verification of the models

**Found by** a model acting as tester of storage, with real processes.

**Symptom.** In a paused study, the site with the only intact copy of a model stopped responding just before the last approval of its removal. The removal applied without `--accept-model-loss`, and `model_lost` followed.

**Cause.** An online leaver hands its models over after the removal, so the leader awaits no verification. It counted as online because of a heartbeat from before the approval.

**Fix.** The leader proposes the entry only after a heartbeat of the leaver that arrived after the approval, or once the leaver is offline, which requires the verification.

**Cost.** The entry waits for one heartbeat, or for the detection of the failure.

**Still open.** A leaver that fails after that heartbeat, and before its handover ends, has the same effect. It never shows `removed`, and its directory keeps the model. Verifying before every removal would let a stolen key delay its own, so that was not tried.

**Test.** `tests/simulator/test_silent_leaver.py`, with an expected failure for the open part.
