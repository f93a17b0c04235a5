# A delayed replacement was admitted without the models after its approval

**Found by** a model acting as tester of storage, with real processes.

**Symptom.** A replacement waited for its joiner's full disk while a member missed eight rounds. It then applied although only one of the next members held those models, and they were lost with that disk.

**Cause.** A joiner checked only the rounds up to the one that was open at its approval. The replaced member kept voting, so its copies also counted for later rounds.

**Fix.** The joiner's goal extends to every round before the newest, whose model the leader checks. Rounds that were found safe stay so.

**Cost.** A joiner that skips a round's model waits for a survey or a download of it.

**Test.** `tests/simulator/test_delayed_joiner.py`.
