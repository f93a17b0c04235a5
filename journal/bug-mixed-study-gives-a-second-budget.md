# A study with two releases gave a renamed key a second privacy budget

- **Found by** a model acting as tester of [the fix for its admission](bug-mixed-study-never-admits-renamed-key.md), which caused it.
- **Symptom:** a site on release 0.5.0 spent its ten steps, replaced its key under a new name, and spent ten more.
- **Cause:** the upgraded member approved the admission with a second account, although only a later release adds up both.
- **Fix:** it does so only once the new key has answered an `AdmissionRequest`, which 0.5.0 refuses.
- **Second case:** another model acting as tester followed the warning that asked the upgraded member to approve the waiting admission, and the site spent its 693 steps again. The peer now refuses that approval, and omits the warning (`tests/consortium/test_mixed_admission.py`). A request whose proposal has yet to reach the peer escapes the check.
- **Cost:** the admission otherwise waits for an upgrade, and `status` says so.
- **Limit:** members of 0.5.0 that are a majority admit the key by themselves.
- **Test:** the last assertion of `test_admission_by_an_earlier_release_is_approved_only_if_the_linked_one_cannot_get_a_majority`
