# A masked list of format 2 ended the round's second leader

- **Found by:** a model acting as tester of the operator's tools.
- **Symptom:** a study of 0.2.0 was upgraded between a round's decision and its commit. If the leader then changed, the new one exited with "an update's summary expands to 246 bytes".
- **Cause:** it adopted the previous leader's directive before the decision, and fitted a scale to summaries of format 2.
- **Fix:** a scale of format 2 is never fitted again. The round then keeps its base model, as with the first leader.
- **Test:** `test_leader_that_adopts_a_list_of_format_2_keeps_its_scale`, without a network.
- **Cost:** The round that spans the upgrade merges nothing, as it does with its first leader.
