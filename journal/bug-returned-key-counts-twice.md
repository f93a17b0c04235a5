# A corrected score counted again when its key returned under another name

- **Found by** a model acting as tester of the core.
- **Symptom:** key B replaced key A and corrected its score. A then replaced B under another name, both scores were listed, and `log --best` named another round.
- **Cause:** only names created links, and a key's link was dropped on its return.
- **Fix:** the rule of bug-reused-name-misattributes-a-score.md.
- **Abandoned attempt:** linking every replacement. A new key with another name is another site in the documented rule and in the checker, and it stays so.
- **Cost:** none was measured.
- **Test:** `test_return_to_an_earlier_key_under_another_name_keeps_the_correction`
