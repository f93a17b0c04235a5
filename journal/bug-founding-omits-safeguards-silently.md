# The founding did not mention two missing safeguards

- **Found by** a model that listed the limits in the manual.
- **Symptom:** without `preprocessing_fingerprint`, sites with different preprocessing merge a wrong model. Without `max_steps_per_round`, fast sites dominate it. Nothing said so before the training.
- **Cause:** both settings are optional.
- **Fix:** `genesis`, `cluster up` and `study create` print a warning for each, and their JSON has `missing_safeguards`. The warnings are on standard output, like those of secure aggregation.
- **No default is possible:** a peer sees neither the preprocessing nor the slowest site's speed before the training. Requiring the settings would refuse every `study.toml` and trainer of 0.5.0 that lacks them.
- **Tests:** `test_founding_warns_of_a_missing_safeguard` and `test_genesis_warns_of_each_missing_safeguard`.
