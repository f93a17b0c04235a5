# A damaged write-ahead log hid a crashed site's newest entries (partly open)

- **Found by** a model acting as tester of the upgrade and the offline commands.
- **Symptom:** after SIGKILL and one flipped bit in the log, `verify` passed one round early, and a successor dropped the secure aggregation that this round had turned on.
- **Cause:** SQLite ignores a log from its first invalid frame on. The peer notices that by its marker, but the commands did not.
- **Fix:** `genesis --continue-from` treats the later settings as unknown if the marker has a later vote.
- **Still open:** `verify`, `log` and `export` answer as for a site that had stopped earlier, and so does every command after a reboot. The marker cannot tell this from a restore in place, after which `verify` must pass. A valid frame after an invalid one is no proof either: a power loss during an unsynced transaction leaves the same bytes. Two later commits would be a proof until the next start, but need a parser of the log, which was not written.
- **Tests:** `test_successor_needs_the_votes_that_a_damaged_log_hides`, and the expected failure `test_verify_fails_on_a_damaged_log`.
- **Cost:** a successor from a directory that was restored in place needs `--allow-setting-changes` until its peer has run.
