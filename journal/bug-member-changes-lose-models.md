# A change of the members left retained models on a minority

- **Found by:** a model acting as tester of the consensus, and another of the clients' record.
- **How it showed:**
  - One entry replaced a member and added two. All 41 models were then on 2 of 5 members.
  - Two joiners were admitted on a count from before a member replaced its disk, with the same result.
  - One entry applied a revert and two removals, and the newest model was on nobody.
  - A publication committed with its publisher's removal, and no member got the file.
- **Cause:** the joiners and the remaining members each counted copies, against their own guess of the next members. Their results outlived a new disk, and stopped one round before the newest. Nobody counted for the set that the entry produced.
- **Fix:** the leader counts the heartbeats of that set, up to the newest round (`protocol/handover_copies.py`). An entry that changes the members carries no publication. A survey's result ends when the ledger records another disk or member. The simulator checks at each change of the members that no retained model drops from a majority to a minority.
- **Rounds that outrun a joiner:** an earlier prototype waited only for the entry's model, and subsecond rounds starved the admissions. Now a round lasts until its deadline if a needed site spends over half of it on the newest model (`replica/handover_delay.py`). A site whose download is stuck delays none. In the simulator, three joiners then needed 6 rounds instead of 46.
- **Failed attempt:** asking whether the site is downloading when the entry is ready. A round that closes early has already waited for that download, so the rounds ran in step with it, and left no time for older models.
- **Rejected, not built:** a status field for an active backfill, which would need a new protocol version. Deleting the joiner's `min_copy_count`, because only the survey finds damaged copies, and a leader of 0.5.0 relies on it.
- **Cost:** a study with `close_early` can run at the pace of its interval until such a site has its copies. An offline member's copies do not count.
- **Tests:** `tests/simulator/test_handover_copies.py`
