# The return to a former key undoes the correction of a score

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A site's key was replaced, and later replaced by the first one again. The first key's old score then overrode the second key's correction. A new score of the first key counted in the API, but not in an audit bundle.

**Cause.** A site's evaluations were ordered by key. The ledger took the current key for the newest, and a bundle the last one that was admitted.

**Fix.** They are ordered by their sequence numbers, which start a higher range with each change of the members (`bug-reservation-misses-the-next-members.md`). A readmitted key reserves new ones. All studies now start above those of 0.3.0.

**What remains.** Two evaluations that were both signed under 0.3.0 keep the order of their keys, so a return reverses it. Their sequence numbers are the wall clocks of two machines, and ordering by those would let a wrong clock undo a correction after any single replacement. The entries that recorded them show the order, but stored reports and bundles do not name those. A new evaluation corrects the score. `test_return_to_a_former_key_keeps_a_correction_of_the_previous_release` is expected to fail.

**Cost.** A record's sequence number takes up to 8 more bytes.

**Test.** `test_last_score_counts_after_the_return_to_a_former_key`.
