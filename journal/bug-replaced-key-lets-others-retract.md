# After a key replacement, any member could retract the site's model

- **Found by:** a model acting as tester of the results.
- **Cause:** `_check_publisher` permits everybody once the publisher's key is no member, and the state has no site IDs.
- **Fix:** a peer refuses to sign a retraction, or a new publication of a retracted model, while the publisher's site is a member under another key. A peer of 0.5.0 still signs it, until format 6 moves the rule into the ledger.
- **Test:** `test_scores_and_retraction_follow_the_site_after_a_key_replacement`, on real peers. It replaces the expected failure that applied the command to the ledger directly.
