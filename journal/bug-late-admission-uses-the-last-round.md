# A late site's admission finished the study before that site could train

- **Found by** a model acting as tester of [the admission without a running trainer](bug-late-site-with-agent-is-never-admitted.md), which extended the fault to ended trainers.
- **Symptom:** with `max_rounds = 1`, both founders had ended their training. The only site with data approved late, and the study finished with its initial model.
- **Cause:** the admission got an entry of its own, although that was the last round.
- **Fix:** in the last round it keeps waiting, with the deferral reason that names a higher `max_rounds`.
- **Test:** `tests/simulator/test_last_round_admission.py`
