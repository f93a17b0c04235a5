# `audit` omitted the scores of a model that a merge after a revert reproduced

- **Found by** a model acting as tester of the operator's tools.
- **Symptom:** round 5 had the bytes of the reverted round 2. The bundle was valid, and had none of the scores of round 2.
- **Cause:** an earlier fix made `audit` choose the first round that is not reverted, but the scores were still collected only after that round.
- **Fix:** they are collected from the first round with that hash. The verifier accepts the scores of the members from that round on, including those that have left since.
- **Cost:** verification keeps one hash per round in memory.
- **Test:** `test_audit_of_a_reproduced_model_has_the_scores_of_its_reverted_round`
