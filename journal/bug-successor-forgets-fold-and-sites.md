# A successor silently trained another fold, and invited every site

Found by a model acting as tester of the operator's tools.

**Symptom.** The successor of fold 3 of a sweep trained with `fold = 0` from `study.toml`, and so validated on data that it had trained on. The successor of a study with `--members` gave that study's model to an uninvited site.

**Cause.** Swept values and invitations are not in `study.toml`, and the comparison with the predecessor covered only `study set`. `study create` also discarded its list of changed settings.

**Fix.** A change of a swept setting needs `--allow-setting-changes`, and the command prints every change. The successor of a restricted study needs `--members`. Approvers still do not see that a proposal is a successor.

**Test.** `tests/consortium/test_successors.py`
