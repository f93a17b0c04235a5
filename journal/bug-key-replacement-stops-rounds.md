# The manual's key replacement or removal stopped a study's rounds

Found by models acting as testers of maintenance, of the recorded load runs and of a user's first steps.

| Symptom | Cause | Fix |
|---|---|---|
| Two replacements in turn took a study's majority for good. | The new key had to approve each study, which the manual omitted. | It repeats the consent by itself, and the manual says to wait for its vote. |
| An offline new key stopped all updates. | The old key's removal became a replacement, which waits for the joiner. | The removal comes first, unless the study cannot continue without the key. |
| One operator's removal from the study split the approvals. | The two removals have different IDs, and either counted as done. | An approval without a majority yields if the consortium's removal needs it. |
| `--accept-model-loss` did not reach the studies. | It stayed in the consortium's peer, with one exact change. | It is kept by leaver, and each reconciler takes it over. |
| A `close_early` round waited for the removed site. | Its status announced a trainer whose updates its peer refused. | The status is `refused`. |
| The other members sent no update for the open round. | They noted the open round at the last poll before the removal, up to 0.5 s earlier. A new test showed this. | They note it when they first see the removal. |
| An offline joiner blocked `study finish`, and withdrawals were undone. | The finish waited for the automatic admission. | It waits for no admission to a consortium's study. Such a withdrawal is refused with the remedy. |

- **Rejected:** repeating the consent at once. A site that the study has removed would stay a learner for good, because a consent cannot be withdrawn. So the new key first asks a member (`AdmissionRequest`). Release 0.5.0 refuses that request, and the operator then approves as before.
- **Mixed releases:** 0.5.0 still prefers the replacement. In an even split neither proposal would get a majority, so the other members then approve the replacement while the new key is online.
- **Cost:** a replacement takes two entries of a study, and the new key misses at least one round.
- **Tests:** `tests/consortium/test_former_members.py`, `tests/consortium/test_membership_plan.py` and `tests/simulator/test_consortium_members.py`
