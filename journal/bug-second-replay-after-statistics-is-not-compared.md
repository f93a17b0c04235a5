# The second replay after a round of only statistics was not compared

- **Found by** a model acting as tester of secure aggregation.
- **Symptom:** after a revert, one round changed only BatchNorm statistics, and the next replayed round 1. The replay of round 2 lacked a site, and gave its step to 2.2%.
- **Cause:** `_find_original_models` looked for a repeated sum only in a round whose own base had been merged before.
- **Fix:** it also reads the following rounds, while they keep the matrices or declare earlier sums. A merge never counts as recreating its own base.
- **Cost:** a submission that looks for earlier sums reads those entries too.
- **Test:** `test_second_replay_after_a_round_of_only_statistics_is_compared`
