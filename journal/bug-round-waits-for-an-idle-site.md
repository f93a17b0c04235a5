# A round waited forever for a site without a trainer

- **Found by:** a model acting as tester of secure aggregation.
- **Symptom:** `min_updates` updates had arrived, but one of them changed nothing. The round waited for a member that had ended its training, and the others could not submit again.
- **Cause:** `UpdateCollector._offer_base_model` waited for every online member without an update, with no limit.
- **Fix:** it waits only for members that are training, and for a limited time, because a site that never had a trainer counts as training too. The limit after the deadline is one interval, plus one for each round since the last merge.
- **Rejected:** a constant limit. A needed trainer that takes longer would be stale in every round, although it was merged before.
- **Cost:** such a trainer now loses its first rounds, until the limit has grown to its speed, and again after each merge.
- **Test:** `tests/peer/test_round_waits.py`
