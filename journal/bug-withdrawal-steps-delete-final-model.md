# The steps for a withdrawn consent deleted the unaffected final model

- **Found by** a model acting as tester of the audit's fixes.
- **Symptom:** a study had reverted a site's rounds, trained on and finished. The audit said that its newest model needed no revert, and printed a command to "delete the affected models" that removed that model too. The narrowed retention likewise dropped the older unaffected models without a word.
- **Cause:** format 5 cannot drop single models, and the steps did not account for what else each command deletes.
- **Fix:** the steps export the newest unaffected model before they delete all models, and each deleting step names its unaffected rounds.
- **Open:** the other unaffected models survive only as exports.
- **Test:** `test_printed_steps_keep_the_unaffected_final_model` in tests/cli/test_withdrawal_steps.py
