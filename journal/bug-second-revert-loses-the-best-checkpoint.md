# A revert that restored undone rounds did not restore their best checkpoints

**Found by** a model acting as tester of the clients, by reading, and reproduced for both Trainers.

**Cause.** Lightning's scores of undone rounds were deleted. Hugging Face's choice was revised only if the best model itself was undone.

**Fix.** Lightning's callback keeps those scores in its state, and both select among all files of the model's ancestry after each revert.

**Tests.** `test_second_revert_restores_*` in `tests/client/test_lightning.py` and `test_transformers.py`.

**Cost.** Lightning's checkpoints also hold the scores of undone rounds.
