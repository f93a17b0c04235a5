# A corrected score counted again when its key returned under another name

- **Found by** a model acting as tester of the core.
- **Symptom:** key B replaced key A and corrected its score. A then replaced B under another name, both scores were listed, and `log --best` named another round. A new key with another name could not correct a score either.
- **Cause:** only names created links, and a key's link was dropped on its return.
- **Fix:** the rule of bug-reused-name-misattributes-a-score.md.
- **Cost:** `member replace` always transfers the scores. To exchange a site for another one, remove it and add the other.
- **Tests:** `test_return_to_an_earlier_key_under_another_name_keeps_the_correction`, `test_replacement_with_another_name_corrects_the_score`
