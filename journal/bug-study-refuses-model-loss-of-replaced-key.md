# A study refused the `--accept-model-loss` that its own message prescribed

- **Found by** a model acting as tester of the fixes for a consortium's members.
- **Symptom:** a destroyed machine had the key and the only copy of a model. After `member replace`, the study's removal of that key waited, and its members sent no updates. `member remove STUDY_DIR NAME --accept-model-loss` was refused.
- **Cause:** the refusal of a study's own removal of a replaced key came before the acceptance.
- **Fix:** with that option, the request refers to the removal or replacement that the site already approves automatically. It thus does not become the study's own removal, which would exclude the new key.
- **Test:** `test_study_accepts_the_model_loss_of_a_replaced_key` in `tests/consortium/test_former_members.py`
