# `no_quorum` omitted a member whose disk had failed

- **Found by:** a model acting as tester, as a lead. Reproduced on real peers with an injected `EROFS`.
- **Symptom:** with one of three sites stopped and one read-only, the warning named only the stopped one.
- **Cause:** it listed the unreachable and the untrusted members, and that site is neither.
- **Fix:** `no_quorum` and `thin_quorum` also list the members with a stalled disk.
- **Cost:** none.
- **Test:** `test_no_quorum_names_a_member_whose_disk_has_failed`
