# An adopted trainer without a majority kept its slot

- **Found by** a model acting as tester of the agent.
- **Symptom.** After the agent's restart, such a trainer stopped the site's other studies.
- **Cause.** A study without a current status made no slot request, and was exempt from preemption.
- **Fix.** An adopted run makes a request. It counts as viable for the usual 20 s, and afterward keeps only a slot that no viable study needs.
- **Test.** `test_adopted_trainer_of_a_study_without_a_majority_yields_its_slot` in `tests/agent/test_site_conditions.py`.
