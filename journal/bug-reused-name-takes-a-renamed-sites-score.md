# A reused name takes the score of a renamed site's removed key (open)

- **Found by** the model that fixed bug-reused-name-misattributes-a-score.md.
- **Symptom:** key A is removed. Its site is added with key B under the same name, and later takes another name. Key C of another site joins under the first name. A's scores then count for C, even if B has corrected them. They also count again if A itself is added under the first name.
- **Cause:** the membership changes equal those of that bug, in which C is A's site and B is not. Only `member replace` records that two keys are one site.
- **Failed attempt:** permanent links got this case right and the other wrong. No rule over the membership changes satisfies both. A fix needs an addition that names its former key.
- **Tests:** `test_removed_key_returns_after_the_next_holder_of_its_name[True]` and `test_removed_key_is_corrected_after_two_keys_have_taken_its_name[5]`, expected to fail
