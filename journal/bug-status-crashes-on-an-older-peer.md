# `status` crashed while a peer of 0.4.0 still ran

- **Found by:** a model acting as tester of the operator's tools.
- **How it showed:** a `KeyError` with a traceback, between the installation and the peer's restart.
- **Cause:** that release's status lacks `agents`. It has every other field that the command requires.
- **Fix:** the field is optional. **Cost:** none.
- **Test:** `test_status_of_a_peer_of_release_0_4_prints_no_traceback` was an expected failure, and now requires the output.
