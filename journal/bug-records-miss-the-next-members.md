# Acknowledged records do not reach the next members, or outlast a removal

**Found by** models acting as testers of proposals and of the core.

| How it showed | Cause | Fix |
|---|---|---|
| After a replacement and one failure, a withdrawn approval counted again, and a pending revert lost its model. | A majority of the next members need not include a holder, and a joiner counted as one. | An entry that changes the members carries all approval records and pending proposals. Peers add those at the commit and at each start. |
| Two of five members acknowledged a withdrawal or a score, and `approved` was said of a minority. | They were a majority of the members before an entry for which they had voted. | Such a voter counts only after that round's commit. A request awaits the entry, and the next majority stores its record. |
| A restored member revived a withdrawn approval of a readmitted site. | The site's newer record was discarded at its removal, which a checkpoint skipped. | A record names the counter of its key, which a removal raises. |
| A record of 0.3.0 could supersede the newer ones of a readmitted site. | Its sequence was a wall clock, and no majority had it any more. | Studies of that time continue above 2^42. |

**Rejected.** A joiner could read from a quorum before it counts as a holder, but rounds would then stall if one member fails at its admission. A change could wait until the next members have equal records, but a stolen key could then delay it by signing.

**What remains.** `bug-score-misses-a-proposed-change-of-members.md` has one case of scores.

**Cost.** Such an entry has up to twice as many approval records, and a site's removal of itself has all instead of one. A request or a score during the vote waits for the commit, and gets 503 if that is late. Entries and approval records each have one more field.

**Tests.** `tests/simulator/test_changed_majority.py`, and the readmission in `tests/protocol/test_proposal_rules.py`.
