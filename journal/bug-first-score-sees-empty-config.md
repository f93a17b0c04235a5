# The first score of each start saw an empty `config`

**Found by** a model acting as tester of the connectors.

**Symptoms.** After a restart, `evaluate_model` read the default fold, and scored training data: 1.0 instead of about 0.7. A start after the finish replaced the final model's score in the same way.

**Cause.** `config`, `max_rounds` and `progress` were set after the evaluation, and not at all without an open round.

**Fix.** `_set_attributes` sets them before any of the script's functions runs. Without an open round, they come from the peer's status.

**Cost.** One more request after the finish.

**Test.** `test_every_evaluation_sees_the_attributes_of_its_model_also_after_a_restart`
