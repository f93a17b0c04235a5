# The offline commands showed outdated scores without a label

- **Found by** a model acting as tester of the clients.
- **Symptom:** a site was down while another corrected 0.99 to 0.1. Its `report` showed 0.99 without a note.
- **Cause:** the commands read only the disk.
- **Fix:** each command that shows scores first asks the directory's peer for `is_confirmed`, and labels them otherwise (`cli/score_confirmation.py`). A copy never asks, because the original's peer would answer.
- **Rejected:** a flag on the disk. A rollback restores it, and it stays set while a stopped site misses a correction.
- **Cost:** a stopped site always gets the note. A peer without a majority delays the command by 3 s and a hung one by 15 s, and the request resumes a suspended study.
- **A partitioned site** had no note, as a model acting as tester of this fix found: `is_confirmed` stays true after the first catch-up. The commands now also require a `quorum_margin` of at least 0, which a finished study with several groups does not report. The note also told the sites of a deleted study to repeat the command, which cannot help them.
- **Tests:** the last three of `tests/faults/test_score_reads.py`.
