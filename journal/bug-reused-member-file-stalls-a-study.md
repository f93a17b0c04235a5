# A study that was founded with another study's `member.json` never had a quorum

- **Cause:** that file names the incarnation of the first study's data directory, so every new directory counted as having lost state.
- **Rejected:** letting the new directory take that incarnation, because a wiped site could do the same and return as a voter. Refusing every founder without its incarnation would end the restore from `identity.key`.
- **Fix:** `join`, `cluster init` and `run` write the study's ID into `member.json`. `genesis` warns about such a file, and `join` refuses it for another study.
- **Limit:** a copy of the file from before the first `join` has no ID. With `identity.key`, it is also what a founder of the new study restores after losing its disk, so `join` cannot refuse it. It warns whenever a founder's data directory is not the recorded one. If a majority of the founders ignores that, the study stalls at round 1 with `lost_majority`.
- **Test:** `test_member_file_of_another_study_is_refused`
