# `load_model` left trained local tensors at their initial values

**Found by** models acting as testers of the connectors and of the leads.

**Symptom.** The manual's final evaluation signed 0.416 for a round that had scored 0.977. Local BatchNorm statistics in a site's own checkpoint were skipped too.

**Cause.** `load_model` never loaded a local tensor, and each round overwrote the only file of them.

**Fix.** The trainer keeps the local tensors with which it first scored each model, until retention drops that model. It reports that first score again if the model meets later tensors, after a restart or a revert. `load_model` takes them from the checkpoint, or from the directory of `genesis_path` by the model's hash, and otherwise raises. Without a genesis, a differing local buffer in the file may be the founder's, so that raises too.

**Found in the fix** by models acting as testers: the history had the tensors from before `evaluate_model`, which may fit them, and a starting peer did not sync these files after a move.

**A former key's rounds** were refused, because the history's directory has the key in its name. The file of the last update now names the site's directories, also after it is renamed. A model that the trainer never loaded has no tensors of its own, so it is still refused, and the error says how to load the latest ones.

**A module that was frozen for inference** passed with the founder's values, as a model acting as tester of the clients showed. What the catalog lists as trainable is now required, whatever the module's flags.

**Cost.** A second write per round, and the local tensors' size per retained model. Near a full disk the copy is skipped, and `load_model` refuses that round. A script that wants its own head passes `keep_local_tensors=True`, as one existing test now does.

**Tests.** The tests of `load_model` and of scores in `tests/client/test_trained_local_tensors.py`.
